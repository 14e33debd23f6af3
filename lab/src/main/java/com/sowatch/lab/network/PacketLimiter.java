package com.sowatch.lab.network;

import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.Trackers;
import org.jspecify.annotations.Nullable;

/**
 * Applies a scenario's limit on datagrams to one tracker, with a token bucket as a network policer
 * does. Not thread-safe.
 */
public final class PacketLimiter {
  private static final double RECEIVE_BURST_SECONDS = 0.2;

  /** A device's queue of 2,000 packets, at the rate of a busy tracker. */
  private static final double SEND_BURST_SECONDS = 0.04;

  private final Trackers settings;
  private final @Nullable Double limit;
  private final double burstSeconds;
  private final long startMs;
  private double tokens;
  private long refilledMs;

  /** Applies {@code packet_limit}. */
  public PacketLimiter(Scenario scenario) {
    this(scenario, scenario.trackers().packetLimit(), RECEIVE_BURST_SECONDS);
  }

  /** Applies {@code send_limit}. */
  public static PacketLimiter createForSending(Scenario scenario) {
    return new PacketLimiter(scenario, scenario.trackers().sendLimit(), SEND_BURST_SECONDS);
  }

  private PacketLimiter(Scenario scenario, @Nullable Double limit, double burstSeconds) {
    this.limit = limit;
    this.burstSeconds = burstSeconds;
    settings = scenario.trackers();
    startMs = scenario.getWarmUpMs();
  }

  /**
   * Returns false if the datagram that arrives at run time {@code nowMs} is dropped.
   *
   * @param steadyRate the busiest tracker's datagrams a second; 0 until that is known
   */
  public boolean tryPassPacket(double steadyRate, long nowMs) {
    if (limit == null || steadyRate == 0) {
      return true;
    }
    double packetsPerSecond = steadyRate * settings.applyLimitRamp(limit, nowMs - startMs);
    tokens =
        Math.min(
            1 + packetsPerSecond * burstSeconds,
            tokens + packetsPerSecond * (nowMs - refilledMs) / 1_000);
    refilledMs = nowMs;
    if (tokens < 1) {
      return false;
    }
    tokens--;
    return true;
  }
}
