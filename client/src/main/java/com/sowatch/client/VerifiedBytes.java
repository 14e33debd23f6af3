package com.sowatch.client;

/** Consecutive verified bytes of a title, from {@code position}. Nothing may change them. */
@SuppressWarnings("ArrayRecordComponent")
record VerifiedBytes(long position, byte[] bytes) {
  static final VerifiedBytes NONE = new VerifiedBytes(0, new byte[0]);

  boolean containsPosition(long otherPosition) {
    return position <= otherPosition && otherPosition < position + bytes.length;
  }
}
