package com.sowatch.protocol;

/**
 * The durations that safety depends on. Trackers, sources and viewers must agree on them, so they
 * are part of the protocol. Each is measured on one monotonic clock.
 */
public final class Timing {
  /** A piece is late this long after the earlier of its first fetch attempt and its turn. */
  public static final int PIECE_DEADLINE_MS = 4_000;

  /** A leader may list a source until this long after it issued the stamp that was echoed. */
  public static final int STAMP_VALIDITY_MS = 15_000;

  /** A viewer may use an assignment until this long after it first sent the exchange. */
  public static final int LEASE_MS = 30_000;

  /** A viewer asks for a fresh list when its list is about this old. */
  public static final int REFRESH_MS = 20_000;

  /** Covers clocks whose rates differ by up to 4% over a stamp's validity and a lease. */
  public static final int DRIFT_MARGIN_MS = 2_000;

  /** A source reclaims an unconfirmed budget this long after it received the last stamp. */
  public static final int BUDGET_RECLAIM_MS = STAMP_VALIDITY_MS + LEASE_MS + DRIFT_MARGIN_MS;

  /**
   * Trackers discard a reply this long after deciding it, and clients this long after first sending
   * its exchange. With the stamp's validity, this keeps a list within 20 s of a source's last
   * message.
   */
  public static final int REPLY_TIMEOUT_MS = 3_000;

  /** A pace up to this long does not delay a viewer that has no source for a due piece. */
  public static final int MAX_SHORT_PACE_MS = 6_000;

  /** From this interval on, a link is sparse: it has too few heartbeats to leave a loss to them. */
  public static final int MIN_SPARSE_INTERVAL_MS = 6_000;

  /** The time between a sparse link's datagrams to a silent shard: about its normal rate. */
  public static final int SPARSE_SPACING_MS = 10_000;

  /** A shard keeps the holdings of a silent source for at least this long. */
  public static final int HOLDINGS_RETENTION_MS = 330_000;

  /** A dormant peer that has no idle slot time when it is woken may come this much later. */
  public static final int WAKE_REQUEST_MS = 90_000;

  /** Two peers between which no path has opened are not paired again for this long. */
  public static final int FAILED_PAIR_MS = 600_000;

  private Timing() {}

  /** Returns a duration that has passed on every clock when {@code durationMs} has on this one. */
  public static long discountDrift(long durationMs) {
    return durationMs * 15 / 16;
  }
}
