package com.sowatch.lab.sim;

import com.sowatch.core.admission.SendThrottle;
import com.sowatch.lab.network.PacketLimiter;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.Trackers;

/** One simulated tracker's CPU cost and packet limit. The limits start with the scoring. */
final class CapacityLimits {
  static final long DROPPED = -1;

  /** TCP's retransmissions delay a commit by this much times the square of the loss (measured). */
  private static final int RETRANSMISSION_DELAY_MS = 6_000;

  private static final double SEND_LOSS_WINDOW_MS = 300;

  private final Trackers settings;
  private final double exchangeCostMs;
  private final long startMs;
  private final PacketLimiter packetLimiter;
  private final PacketLimiter sendLimiter;
  private long sentCount;
  private long droppedCount;
  private long lastSendMs;
  private double recentSendCount;
  private double recentDropCount;

  // The steady exchanges a second of the busiest tracker and thread; 0 during the warm-up.
  private double trackerRate;
  private double threadRate;

  private long compiledMs = Long.MIN_VALUE;
  private double throttledShare = 1;
  private long throttleEndMs = Long.MIN_VALUE;

  /** When the packets that wait in front of the packet limit will have passed. */
  private double queueEndMs;

  CapacityLimits(Scenario scenario) {
    settings = scenario.trackers();
    exchangeCostMs = settings.timing().exchangeMicroseconds() / 1_000;
    startMs = scenario.getWarmUpMs();
    packetLimiter = new PacketLimiter(scenario);
    sendLimiter = PacketLimiter.createForSending(scenario);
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
    return getWarmCostMs(nowMs) * (1 + coldShare * (timing.coldCostFactor() - 1)) / getShare(nowMs);
  }

  void throttleCapacity(double share, long endMs) {
    throttledShare = share;
    throttleEndMs = endMs;
  }

  private double getShare(long nowMs) {
    return nowMs < throttleEndMs ? throttledShare : 1;
  }

  void recordRestart(long nowMs) {
    compiledMs = nowMs + settings.timing().compileTime().toMillis();
  }

  private double getWarmCostMs(long nowMs) {
    return settings.cpuLimit() == null || threadRate == 0
        ? exchangeCostMs
        : 1_000 / (threadRate * settings.applyLimitRamp(settings.cpuLimit(), nowMs - startMs));
  }

  /** Returns how long the network holds a datagram that arrives now, or {@link #DROPPED}. */
  long enqueuePacket(long nowMs) {
    double rate = trackerRate * getShare(Math.max(nowMs, (long) queueEndMs));
    Double limit = settings.packetLimit();
    long maxDelayMs = settings.timing().packetQueue().toMillis();
    if (maxDelayMs == 0 || limit == null || rate == 0) {
      return packetLimiter.tryPassPacket(rate, nowMs) ? 0 : DROPPED;
    }
    double delayMs = Math.max(0, queueEndMs - nowMs);
    if (delayMs > maxDelayMs) {
      return DROPPED;
    }
    queueEndMs = nowMs + delayMs + 1_000 / (rate * settings.applyLimitRamp(limit, nowMs - startMs));
    return (long) delayMs;
  }

  /** Returns false if the network device drops a datagram that the tracker sends now. */
  boolean trySendPacket(long nowMs) {
    if (settings.sendLimit() == null) {
      return true;
    }
    // Each thread has a time of its own.
    double decay = StrictMath.exp(-Math.max(0, nowMs - lastSendMs) / SEND_LOSS_WINDOW_MS);
    lastSendMs = Math.max(lastSendMs, nowMs);
    int dropCount = sendLimiter.tryPassPacket(trackerRate * getShare(nowMs), lastSendMs) ? 0 : 1;
    sentCount += 1 - dropCount;
    droppedCount += dropCount;
    recentSendCount = recentSendCount * decay + 1;
    recentDropCount = recentDropCount * decay + dropCount;
    return dropCount == 0;
  }

  /** Passes the device's counts since the previous call to {@code throttle}. */
  void reportSendLoss(SendThrottle throttle) {
    throttle.recordLoss(sentCount, settings.timing().measuresSendLoss() ? droppedCount : 0);
    sentCount = 0;
    droppedCount = 0;
  }

  /** Returns what the device's drops add to a commit. */
  long getRetransmissionDelayMs() {
    double loss = recentDropCount / Math.max(1, recentSendCount);
    return Math.round(RETRANSMISSION_DELAY_MS * loss * loss);
  }
}
