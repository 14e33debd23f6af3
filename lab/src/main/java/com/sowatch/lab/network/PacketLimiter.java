package com.sowatch.lab.network;

/** A token bucket that drops datagrams above a rate, as a network policer does. Not thread-safe. */
public final class PacketLimiter {
  private static final double BURST_SECONDS = 0.2;

  private double tokens;
  private long refilledMs;

  /** Returns false if the datagram that arrives at run time {@code nowMs} is dropped. */
  public boolean tryPassPacket(double packetsPerSecond, long nowMs) {
    tokens =
        Math.min(
            1 + packetsPerSecond * BURST_SECONDS,
            tokens + packetsPerSecond * (nowMs - refilledMs) / 1_000);
    refilledMs = nowMs;
    if (tokens < 1) {
      return false;
    }
    tokens--;
    return true;
  }
}
