package com.sowatch.server.web;

/**
 * Spaces one event loop's handshakes. Each costs as much as 14 exchanges, so the browsers of a
 * failed gateway would otherwise delay those of this one. See journal/web-gateway.md.
 */
final class HandshakePacer {
  static final long REFUSED = -1;

  private static final long MAX_DELAY_NS = 2_000_000_000;

  private final long spacingNs;
  private long nextStartNs = Long.MIN_VALUE;

  HandshakePacer(int handshakesPerSecond) {
    spacingNs = 1_000_000_000 / handshakesPerSecond;
  }

  /** Returns the nanoseconds until a new connection's handshake may start, or {@link #REFUSED}. */
  long reserveStart(long nowNs) {
    long startNs = Math.max(nextStartNs, nowNs);
    if (startNs - nowNs > MAX_DELAY_NS) {
      return REFUSED;
    }
    nextStartNs = startNs + spacingNs;
    return startNs - nowNs;
  }
}
