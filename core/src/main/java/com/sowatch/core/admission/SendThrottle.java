package com.sowatch.core.admission;

/**
 * Holds a tracker's replies to the rate that its network device carries. Thread-safe. See
 * journal/send-throttle.md.
 *
 * <p>A device that drops replies drops replication's packets too. Commits then outlast the clients'
 * timeouts, every client repeats every exchange, and each late commit releases another burst. So
 * replies wait here instead, and requests are discarded while they wait long. That looks like a
 * limit in front of the socket, for which {@link PacketLimitEstimator} paces the viewers.
 */
public final class SendThrottle {
  /** How often {@link #recordLoss} must be called. */
  public static final int PERIOD_MS = 100;

  /** TCP repairs this much loss without a timeout. */
  private static final double TOLERATED_LOSS = 0.02;

  /** Keeps a stray drop on an idle device from counting as a loss. */
  private static final int MIN_PACKET_COUNT = 100;

  /** A stall of the device drops everything for a period, whatever the rate. */
  private static final double MAX_DECREASE = 0.15;

  // The increase of a period grows with the time since the last decrease.
  private static final double INCREASE_STEP = 0.002;
  private static final double MAX_INCREASE = 0.05;

  /** Of the device's packets. Below it, fewer replies would only leave room for a bulk transfer. */
  private static final double MIN_REPLY_SHARE = 0.7;

  /** Over the sent rate, at a loss. If only bursts caused it, spacing them is enough. */
  private static final double MAX_HEADROOM = 1.5;

  /** Datagrams a second. An idle tracker's rate says nothing about its device. */
  private static final int MIN_RATE = 200;

  /** Of the received rate. It bounds the harm if the drops have another cause than the rate. */
  private static final double MIN_RATE_SHARE = 0.4;

  // Between these waits, the discarded share rises from 0 to 1. The batches of one tick take up to
  // 40 ms without any excess, and a refresh is repeated at 250.
  private static final int MIN_DISCARD_WAIT_MS = 60;
  private static final int MAX_DISCARD_WAIT_MS = 200;

  /** A rate that the device has carried in one of this many periods is not the cause of a loss. */
  private static final int CARRIED_PERIOD_COUNT = 15;

  private static final int RATE_WINDOW_MS = 500;

  private final MovingRate sentRate = new MovingRate(RATE_WINDOW_MS);
  private final MovingRate receivedRate = new MovingRate(RATE_WINDOW_MS);
  private final double[] carriedRates = new double[CARRIED_PERIOD_COUNT];
  private int periodIndex;
  private int periodSentCount;
  private int periodReceivedCount;
  private double increase;
  private volatile long saturatedUntilMs = Long.MIN_VALUE;
  private double maxPerSecond = Double.POSITIVE_INFINITY;

  /** When the reserved datagrams will have left. */
  private double idleMs = Double.NEGATIVE_INFINITY;

  /** Call with the device's packet counts since the previous call. */
  public synchronized void recordLoss(long sentCount, long droppedCount) {
    sentRate.addEvents(periodSentCount, PERIOD_MS);
    receivedRate.addEvents(periodReceivedCount, PERIOD_MS);
    double periodRate = 1_000.0 * periodSentCount / PERIOD_MS;
    double rate = Math.max(sentRate.getPerSecond(), periodRate);
    periodSentCount = 0;
    periodReceivedCount = 0;
    double loss = (double) droppedCount / Math.max(MIN_PACKET_COUNT, sentCount + droppedCount);
    boolean isCongested =
        loss > TOLERATED_LOSS
            && rate * PERIOD_MS / 1_000 >= MIN_REPLY_SHARE * (sentCount + droppedCount);
    increase = isCongested ? 0 : Math.min(increase + INCREASE_STEP, MAX_INCREASE);
    double newRate =
        isCongested
            ? Math.min(maxPerSecond, MAX_HEADROOM * rate) * (1 - Math.min(loss, MAX_DECREASE))
            : maxPerSecond * (1 + increase);
    periodIndex = (periodIndex + 1) % CARRIED_PERIOD_COUNT;
    carriedRates[periodIndex] = Math.min(periodRate, maxPerSecond) * (1 - loss);
    double minRate = Math.max(MIN_RATE, MIN_RATE_SHARE * receivedRate.getPerSecond());
    for (double carriedRate : carriedRates) {
      minRate = Math.max(minRate, carriedRate);
    }
    maxPerSecond = Math.max(newRate, minRate);
  }

  /** Returns in how many milliseconds {@code datagramCount} datagrams may be sent together. */
  public synchronized long reserveDatagrams(int datagramCount, long nowMs) {
    periodSentCount += datagramCount;
    if (maxPerSecond == Double.POSITIVE_INFINITY) {
      return 0;
    }
    double startMs = Math.max(idleMs, (double) nowMs);
    idleMs = startMs + 1_000.0 * datagramCount / maxPerSecond;
    return (long) (startMs - nowMs);
  }

  /** Call with the requests of each read, discarded ones included. */
  public synchronized void recordReceipts(int datagramCount) {
    periodReceivedCount += datagramCount;
  }

  /** Returns the share of the viewers' requests to discard now. */
  public synchronized double getDiscardedShare(long nowMs) {
    double share =
        (idleMs - nowMs - MIN_DISCARD_WAIT_MS) / (MAX_DISCARD_WAIT_MS - MIN_DISCARD_WAIT_MS);
    if (share > 0) {
      saturatedUntilMs = nowMs + RATE_WINDOW_MS;
    }
    return Math.clamp(share, 0, 1);
  }

  /** Returns whether requests have just been discarded. */
  public boolean isSaturated(long nowMs) {
    return nowMs < saturatedUntilMs;
  }
}
