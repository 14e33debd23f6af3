package com.sowatch.protocol.auth;

import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.ViewerIds;

/**
 * The forms of a {@link Ticket#subject}: a viewer id, a {@link ContentTag}, or the combination of a
 * subject hash with the first 32 bits of a tag.
 */
public final class TicketSubjects {
  private static final int PREFIX_SHIFT = Integer.SIZE + ViewerIds.SUBJECT_HASH_BITS;
  private static final long COMBINED_PREFIX = 0x9;
  private static final int OMITTED_TAG_BITS = ContentTag.BITS - Integer.SIZE;

  private TicketSubjects() {}

  /** Returns a subject from which a source can also tell whether {@code viewerId} is revoked. */
  public static long addViewer(long subject, long viewerId) {
    return isTag(subject) && viewerId >= ViewerIds.MIN_SUBJECT_ID
        ? COMBINED_PREFIX << PREFIX_SHIFT
            | (long) ViewerIds.getSubjectHash(viewerId) << Integer.SIZE
            | (subject & ContentTag.MAX_VALUE) >>> OMITTED_TAG_BITS
        : subject;
  }

  /** Returns an id with the subject key of the ticket's viewer, or 0 if the ticket names none. */
  public static long findViewerId(long subject) {
    if (isCombined(subject)) {
      int hashMask = (1 << ViewerIds.SUBJECT_HASH_BITS) - 1;
      return ViewerIds.createSubjectKey((int) (subject >>> Integer.SIZE) & hashMask);
    }
    return isTag(subject) ? 0 : subject;
  }

  /** Returns false if the subject names other content than that of {@code tag}. */
  public static boolean opensContent(long subject, ContentTag tag) {
    if (isCombined(subject)) {
      return (int) subject == (int) (tag.value() >>> OMITTED_TAG_BITS);
    }
    return !isTag(subject) || subject == tag.toTicketSubject();
  }

  private static boolean isTag(long subject) {
    return (subject & ~ContentTag.MAX_VALUE) == ContentTag.SUBJECT_PREFIX;
  }

  private static boolean isCombined(long subject) {
    return subject >>> PREFIX_SHIFT == COMBINED_PREFIX;
  }
}
