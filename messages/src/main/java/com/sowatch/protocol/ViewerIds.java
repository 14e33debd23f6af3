package com.sowatch.protocol;

/**
 * The layout of viewers' peer ids. An id from {@link #MIN_SUBJECT_ID} has a hash of its login's
 * subject above {@link #DEVICE_BITS} random bits, so no message or table needs another field. See
 * journal/login.md.
 */
public final class ViewerIds {
  /** Smaller ids are left to servers and operators. */
  public static final long MIN_VIEWER_ID = 1L << 32;

  public static final long MIN_SUBJECT_ID = 1L << 62;
  public static final int DEVICE_BITS = 34;
  public static final int SUBJECT_HASH_BITS = 28;

  private ViewerIds() {}

  /** Returns the value that all ids of one subject share. Any other id is its own key. */
  public static long getSubjectKey(long peerId) {
    return peerId < MIN_SUBJECT_ID ? peerId : peerId >>> DEVICE_BITS << DEVICE_BITS;
  }

  public static long createSubjectKey(int subjectHash) {
    return MIN_SUBJECT_ID | (long) subjectHash << DEVICE_BITS;
  }

  /** {@code peerId} must be at least {@link #MIN_SUBJECT_ID}. */
  public static int getSubjectHash(long peerId) {
    return (int) ((peerId - MIN_SUBJECT_ID) >>> DEVICE_BITS);
  }

  public static boolean haveSameSubject(long firstId, long secondId) {
    return getSubjectKey(firstId) == getSubjectKey(secondId);
  }
}
