package com.sowatch.replication.raft;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Limits the rate at which a host sends snapshots and old entries. At the network's own rate, they
 * fill its queue, which then drops commits and replies. Thread-safe. See journal/large-clusters.md.
 */
public final class CatchUpThrottle {
  /** About ten times what the shards of a busy tracker write, so that a follower catches up. */
  static final int BYTES_PER_SECOND = 25_000_000;

  /** A busy tracker's replies leave no room for the full rate. See journal/busy-moves.md. */
  static final int CONGESTED_BYTES_PER_SECOND = BYTES_PER_SECOND / 4;

  static final Duration CONGESTION_MEMORY = Duration.ofSeconds(5);

  private long nextSendNanos = System.nanoTime();
  private long congestionEndNanos = nextSendNanos;

  /** Lowers the rate for {@link #CONGESTION_MEMORY}. */
  public synchronized void recordCongestion() {
    congestionEndNanos = System.nanoTime() + CONGESTION_MEMORY.toNanos();
  }

  /** Blocks until the earlier callers' bytes have had their time. Idle time allows no burst. */
  void awaitSendTime(int byteCount) {
    long sendNanos = reserveSendTime(byteCount, System.nanoTime());
    while (sendNanos - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(sendNanos - System.nanoTime());
    }
  }

  synchronized long reserveSendTime(int byteCount, long nowNanos) {
    int rate = nowNanos - congestionEndNanos < 0 ? CONGESTED_BYTES_PER_SECOND : BYTES_PER_SECOND;
    long sendNanos = nowNanos + Math.max(0, nextSendNanos - nowNanos);
    nextSendNanos = sendNanos + TimeUnit.SECONDS.toNanos(byteCount) / rate;
    return sendNanos;
  }
}
