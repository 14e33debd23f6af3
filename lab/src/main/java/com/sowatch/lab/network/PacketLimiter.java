package com.sowatch.lab.network;

import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.Trackers;

/**
 * Applies a scenario's {@code packet_limit} to one tracker, with a token bucket as a network
 * policer does. Not thread-safe.
 */
public final class PacketLimiter {
  private static final double BURST_SECONDS = 0.2;

  private final Trackers settings;
  private final long startMs;
  private double tokens;
  private long refilledMs;

  public PacketLimiter(Scenario scenario) {
    settings = scenario.trackers();
    startMs = scenario.getWarmUpMs();
  }

  /**
   * Returns false if the datagram that arrives at run time {@code nowMs} is dropped.
   *
   * @param steadyRate the busiest tracker's datagrams a second; 0 until that is known
   */
  public boolean tryPassPacket(double steadyRate, long nowMs) {
    if (settings.packetLimit() == null || steadyRate == 0) {
      return true;
    }
    double packetsPerSecond =
        steadyRate * settings.applyLimitRamp(settings.packetLimit(), nowMs - startMs);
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
