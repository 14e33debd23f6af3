package com.sowatch.client;

import java.util.random.RandomGenerator;

/**
 * Decides when a viewer that gets no authenticated reply renews its credential. A tracker cannot
 * answer under a key that has been removed, so that looks like an outage. In a real one every
 * viewer renews, which is why the timeouts are long, random and growing.
 */
final class SilenceTimer {
  private static final int MIN_TIMEOUT_MS = 20_000;
  private static final int MAX_TIMEOUT_MS = 140_000;
  private static final int MAX_BACKOFF_EXPONENT = 6;
  private static final long NEVER = Long.MAX_VALUE;

  private final RandomGenerator random;
  private long expiryMs = NEVER;
  private int backoffExponent;

  SilenceTimer(RandomGenerator random) {
    this.random = random;
  }

  /** Returns whether the credential is to be renewed now. */
  boolean recordExchange(long nowMs) {
    boolean isExpired = nowMs >= expiryMs;
    if (isExpired) {
      backoffExponent = Math.min(backoffExponent + 1, MAX_BACKOFF_EXPONENT);
    }
    if (isExpired || expiryMs == NEVER) {
      expiryMs = nowMs + (random.nextLong(MIN_TIMEOUT_MS, MAX_TIMEOUT_MS) << backoffExponent);
    }
    return isExpired;
  }

  void recordReply() {
    expiryMs = NEVER;
    backoffExponent = 0;
  }
}
