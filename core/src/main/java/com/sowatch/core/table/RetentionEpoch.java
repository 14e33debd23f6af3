package com.sowatch.core.table;

import com.sowatch.protocol.Timing;

/**
 * Gives a new leader a lower bound on each source's silence, although heartbeats are not logged.
 *
 * <p>An epoch is a sequence of terms. A source's record carries the number of the epoch in which it
 * was last acknowledged, so a record with an earlier number has been silent throughout the current
 * epoch. The leaders log the epoch's duration, each adding what its own monotonic clock measures.
 * Their intervals are disjoint, because an entry is inherited only after it was written.
 *
 * <p>An epoch ends at the first election after it has lasted a whole retention period. Under a
 * stable leader it never ends, so no record is rewritten for its number.
 *
 * <p>Leases have shorter epochs of the same kind, which bound the time since their last renewal.
 */
public final class RetentionEpoch {
  /** Numbers wrap around, which can only make a record seem more recent. */
  public static final int NUMBER_BITS = 6;

  private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;
  private static final int LOG_INTERVAL_MS = 1_000;

  /** Longer than a lease, so that the leases of earlier epochs are gone by the end of this one. */
  private static final int LEASE_EPOCH_MS = Timing.LEASE_MS + Timing.DRIFT_MARGIN_MS + 5_000;

  /** An epoch's number and duration. */
  private static final int EPOCH_BYTES = Byte.BYTES + Integer.BYTES;

  private final RecordWriter writer;
  private final int inheritedLeaseDurationMs;
  private final int inheritedDurationMs;
  private int number;

  /** The logged duration, at most {@link Timing#HOLDINGS_RETENTION_MS}. */
  private int durationMs;

  private int leaseNumber;
  private int leaseDurationMs = LEASE_EPOCH_MS;
  private long loggedAtMs;

  public RetentionEpoch(ShardTable table, RecordWriter writer, long nowMs) {
    this.writer = writer;
    loggedAtMs = nowMs;
    table.forEachRecord(
        ShardTable.Kind.RETENTION_EPOCH,
        (_, value) -> {
          // Release 0.1 stored only the number and the duration.
          if (value.remaining() > EPOCH_BYTES) {
            value.position(value.position() + EPOCH_BYTES);
            leaseNumber = Byte.toUnsignedInt(value.get());
            leaseDurationMs = value.getInt();
          }
          number = value.get();
          durationMs = value.getInt();
        });

    if (durationMs == Timing.HOLDINGS_RETENTION_MS) {
      number = (number + 1) & NUMBER_MASK;
      durationMs = 0;
    }
    if (leaseDurationMs == LEASE_EPOCH_MS) {
      leaseNumber = (leaseNumber + 1) & 0xff;
      leaseDurationMs = 0;
    }
    writeRecord();
    inheritedLeaseDurationMs = leaseDurationMs;
    inheritedDurationMs = durationMs;
  }

  public int getNumber() {
    return number;
  }

  /**
   * Returns how long a source whose record has {@code recordNumber} had been silent, at least, at
   * the term's start.
   */
  public int getInheritedSilenceMs(int recordNumber) {
    return switch ((number - recordNumber) & NUMBER_MASK) {
      case 0 -> 0;
      case 1 -> inheritedDurationMs;
      default -> Timing.HOLDINGS_RETENTION_MS;
    };
  }

  /** From 0 to 255. */
  public int getLeaseNumber() {
    return leaseNumber;
  }

  /**
   * Returns how long a lease whose record has {@code recordNumber} had not been renewed, at least,
   * at the term's start.
   */
  public int getInheritedLeaseAgeMs(int recordNumber) {
    return recordNumber == leaseNumber ? 0 : inheritedLeaseDurationMs;
  }

  public void logDuration(long nowMs) {
    if (!isComplete() && nowMs - loggedAtMs >= LOG_INTERVAL_MS) {
      durationMs = (int) Math.min(durationMs + nowMs - loggedAtMs, Timing.HOLDINGS_RETENTION_MS);
      leaseDurationMs = (int) Math.min(leaseDurationMs + nowMs - loggedAtMs, LEASE_EPOCH_MS);
      loggedAtMs = nowMs;
      writeRecord();
    }
  }

  private boolean isComplete() {
    return durationMs == Timing.HOLDINGS_RETENTION_MS && leaseDurationMs == LEASE_EPOCH_MS;
  }

  /** The stored format has unused bytes at both ends. */
  private void writeRecord() {
    writer
        .putRecord(ShardTable.Kind.RETENTION_EPOCH, 0, 3 * EPOCH_BYTES + Byte.BYTES)
        .put(new byte[EPOCH_BYTES])
        .put((byte) leaseNumber)
        .putInt(leaseDurationMs)
        .put((byte) number)
        .putInt(durationMs)
        .put((byte) 0);
  }
}
