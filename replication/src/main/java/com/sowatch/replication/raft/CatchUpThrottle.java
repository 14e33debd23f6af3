package com.sowatch.replication.raft;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Limits the rate at which a host sends snapshots and old entries. At the network's own rate, they
 * fill its queue, which then drops commits and replies. Thread-safe. See journal/large-clusters.md.
 */
public final class CatchUpThrottle {
  /** About ten times what the shards of a busy tracker write, so that a follower catches up. */
  static final int BYTES_PER_SECOND = 25_000_000;

  private long nextSendNanos = System.nanoTime();

  /** Blocks until the earlier callers' bytes have had their time. Idle time allows no burst. */
  void awaitSendTime(int byteCount) {
    long sendNanos = reserveSendTime(byteCount);
    while (sendNanos - System.nanoTime() > 0 && !Thread.currentThread().isInterrupted()) {
      LockSupport.parkNanos(sendNanos - System.nanoTime());
    }
  }

  private synchronized long reserveSendTime(int byteCount) {
    long nowNanos = System.nanoTime();
    long sendNanos = nowNanos + Math.max(0, nextSendNanos - nowNanos);
    nextSendNanos = sendNanos + TimeUnit.SECONDS.toNanos(byteCount) / BYTES_PER_SECOND;
    return sendNanos;
  }
}
