package com.sowatch.core.admission;

import java.util.HashSet;
import java.util.Set;

/**
 * Estimates the rate of a device that queues datagrams in front of the socket, such as a tunnel.
 * Such a queue loses nothing, but clients repeat what is late, which keeps it full. See
 * journal/hidden-queue.md.
 *
 * <p>The queue stands if every server's datagrams are late, and viewers' echoes and clocks do not
 * contradict that. The received rate is then the device's. Afterwards the estimate grows until it
 * is forgotten, or a queue forms again.
 */
final class QueueLimitEstimator {
  /** Well above the time for which a socket stays unread, and below a refresh's timeout. */
  static final int MIN_DELAY_MS = 200;

  // A period has this much evidence. Less may be a burst, reordering, or one server's own network.
  private static final int MIN_PERIOD_MS = 300;
  private static final int MIN_SAMPLE_COUNT = 8;
  private static final int MIN_SERVER_COUNT = 3;

  /** With more exchanges that were quicker, the delay is on the servers' side. */
  private static final double MAX_PROMPT_SHARE = 0.1;

  /** The same by viewers' clocks. It is high, since a fast clock hides a delay. */
  private static final double MAX_UNDELAYED_SHARE = 0.7;

  /** Servers send at least this often, so a longer gap is an outage. */
  private static final int MAX_GAP_MS = 2_000;

  /** Of the device's rate. The rest drains the queue. */
  private static final double USABLE_SHARE = 0.9;

  /** A pace acts about 10 s late, so a faster growth fills the queue for seconds. */
  private static final int DOUBLING_MS = 45_000;

  /** A rate of this many times the limit shows that the device has only stalled. */
  private static final double RECOVERY_FACTOR = 1.3;

  /** A limit of this many times the measured rate has no effect, and is forgotten. */
  private static final int MAX_HEADROOM = 3;

  private final MovingRate received = new MovingRate(500);
  private double limit = Double.POSITIVE_INFINITY;
  private double measuredRate;
  private int delayMs;
  private long updatedMs;

  // Of the current period, in which every server's datagram was late.
  private final Set<Long> serverIds = new HashSet<>();
  private int sampleCount;
  private long minDelayMs;
  private long periodStartMs;
  private long lastSampleMs;
  private long exchangeCount;
  private long promptCount;
  private long measuredCount;
  private long undelayedCount;

  /** The shortest delay of the previous period, whether or not viewers confirmed it. */
  private volatile int suspectedDelayMs;

  QueueLimitEstimator(long nowMs) {
    updatedMs = nowMs;
  }

  /** Returns datagrams a second, or infinity. */
  double getLimit() {
    return limit;
  }

  /** Returns how long datagrams wait in the queue, or 0. */
  int getDelayMs() {
    return delayMs;
  }

  /** Returns whether a datagram that was sent at most {@code ageMs} ago contradicts the servers. */
  boolean isPrompt(long ageMs) {
    return ageMs >= 0 && 2 * ageMs < suspectedDelayMs;
  }

  /** A retry may be late only because its first copy was lost, so it starts no queue. */
  void recordDelay(long serverId, boolean isRetry, long sampleMs, long nowMs) {
    if (sampleMs < MIN_DELAY_MS) {
      endQueue();
      return;
    }
    if (sampleCount++ == 0) {
      startPeriod(nowMs);
    }
    lastSampleMs = nowMs;
    minDelayMs = Math.min(minDelayMs, sampleMs);
    if (!isRetry && serverIds.size() < MIN_SERVER_COUNT) {
      serverIds.add(serverId);
    }
  }

  void addSample(TrafficSample sample, long nowMs) {
    long elapsedMs = Math.max(0, nowMs - updatedMs);
    updatedMs += elapsedMs;
    exchangeCount += sample.exchangeCount;
    promptCount += sample.promptCount;
    measuredCount += sample.measuredCount;
    undelayedCount += sample.undelayedCount;
    if (nowMs - lastSampleMs > MAX_GAP_MS) {
      endQueue();
    }
    if (sampleCount >= MIN_SAMPLE_COUNT
        && serverIds.size() >= MIN_SERVER_COUNT
        && lastSampleMs - periodStartMs >= MIN_PERIOD_MS) {
      endPeriod(nowMs);
    }
    received.addEvents(sample.exchangeCount, elapsedMs);
    if (delayMs == 0) {
      limit *= StrictMath.pow(2, (double) elapsedMs / DOUBLING_MS);
      if (received.getPerSecond() > RECOVERY_FACTOR * limit
          || limit > MAX_HEADROOM * measuredRate) {
        limit = Double.POSITIVE_INFINITY;
      }
    }
  }

  private void startPeriod(long nowMs) {
    minDelayMs = Integer.MAX_VALUE;
    periodStartMs = nowMs;
    exchangeCount = 0;
    promptCount = 0;
    measuredCount = 0;
    undelayedCount = 0;
  }

  private void endPeriod(long nowMs) {
    double rate = 1_000.0 * exchangeCount / (nowMs - periodStartMs);
    suspectedDelayMs = (int) minDelayMs;
    sampleCount = 0;
    if (promptCount > MAX_PROMPT_SHARE * exchangeCount
        || undelayedCount > MAX_UNDELAYED_SHARE * measuredCount
        || rate < PacketLimitEstimator.MIN_LIMIT) {
      delayMs = 0;
      return;
    }
    delayMs = suspectedDelayMs;
    measuredRate = rate;
    limit = USABLE_SHARE * rate;
  }

  private void endQueue() {
    serverIds.clear();
    sampleCount = 0;
    suspectedDelayMs = 0;
    delayMs = 0;
  }
}
