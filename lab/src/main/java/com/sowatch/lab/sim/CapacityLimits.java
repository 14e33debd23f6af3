package com.sowatch.lab.sim;

import com.sowatch.lab.network.PacketLimiter;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.Trackers;

/** One simulated tracker's CPU cost and packet limit. The limits start with the scoring. */
final class CapacityLimits {
  private final Trackers settings;
  private final double exchangeCostMs;
  private final long startMs;
  private final PacketLimiter packetLimiter;

  // The steady exchanges a second of the busiest tracker and thread; 0 during the warm-up.
  private double trackerRate;
  private double threadRate;

  private long compiledMs = Long.MIN_VALUE;

  CapacityLimits(Scenario scenario) {
    settings = scenario.trackers();
    exchangeCostMs = settings.timing().exchangeMicroseconds() / 1_000;
    startMs = scenario.getWarmUpMs();
    packetLimiter = new PacketLimiter(scenario);
  }

  void setSteadyRates(double newTrackerRate, double newThreadRate) {
    trackerRate = newTrackerRate;
    threadRate = newThreadRate;
  }

  /** Returns a serving thread's time for one acknowledged exchange. */
  double getExchangeCostMs(long nowMs) {
    Trackers.Timing timing = settings.timing();
    double coldShare =
        nowMs < compiledMs ? (double) (compiledMs - nowMs) / timing.compileTime().toMillis() : 0;
    return getWarmCostMs(nowMs) * (1 + coldShare * (timing.coldCostFactor() - 1));
  }

  void recordRestart(long nowMs) {
    compiledMs = nowMs + settings.timing().compileTime().toMillis();
  }

  private double getWarmCostMs(long nowMs) {
    return settings.cpuLimit() == null || threadRate == 0
        ? exchangeCostMs
        : 1_000 / (threadRate * settings.applyLimitRamp(settings.cpuLimit(), nowMs - startMs));
  }

  /** Returns false if the network drops a datagram that arrives now. */
  boolean tryPassPacket(long nowMs) {
    return packetLimiter.tryPassPacket(trackerRate, nowMs);
  }
}
