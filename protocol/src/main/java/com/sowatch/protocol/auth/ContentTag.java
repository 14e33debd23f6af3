package com.sowatch.protocol.auth;

import com.sowatch.protocol.Arguments;
import java.util.HexFormat;

/**
 * The first 48 bits of a title's registered manifest digest. Passes and tickets carry it, because a
 * title id can name other content after the trackers have lost writes. See journal/pass-binding.md.
 */
public record ContentTag(long value) {
  static final int BITS = 48;

  static final long MAX_VALUE = (1L << BITS) - 1;

  /** The upper 16 bits of a ticket's subject that is a tag. */
  static final long SUBJECT_PREFIX = Long.MIN_VALUE;

  public ContentTag {
    Arguments.checkRange("content tag", value, 0, MAX_VALUE);
  }

  public static ContentTag fromDigest(String manifestDigest) {
    return new ContentTag(HexFormat.fromHexDigitsToLong(manifestDigest, 0, BITS / 4));
  }

  public long toTicketSubject() {
    return SUBJECT_PREFIX | value;
  }
}
