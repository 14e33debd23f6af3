package com.sowatch.protocol;

/**
 * A leader's proof of time, which clients echo. Only that leader may list the source, and only for
 * {@link Timing#STAMP_VALIDITY_MS} after {@code timeMs}.
 *
 * @param term the leader's Raft term
 * @param timeMs the leader's monotonic time
 * @param cookie binds the stamp to the address that it was sent to
 */
public record Stamp(long term, long timeMs, long cookie) {
  /** Echoed before the first reply. No leader has term 0. */
  public static final Stamp NONE = new Stamp(0, 0, 0);
}
