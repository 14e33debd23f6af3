package com.sowatch.client.logic;

import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Timing;

/**
 * Estimates the throughput of the viewer's own link, and the round trip to a source that it has not
 * used yet. Throughput comes from completed transfers, each counting only its share of the time.
 * The trackers' replies give the link's delay, and late first bytes give that of distant sources.
 */
final class LinkEstimator {
  /**
   * The rates of one completed transfer.
   *
   * @param totalBytesPerMs the rate of all transfers together
   * @param concurrency the mean number of transfers, including this one
   */
  record Sample(double bytesPerMs, double totalBytesPerMs, double concurrency) {
    /** For transfers that all ran equally fast. */
    Sample(double bytesPerMs, double totalBytesPerMs) {
      this(bytesPerMs, totalBytesPerMs, totalBytesPerMs / bytesPerMs);
    }
  }

  /**
   * The state of the link when a transfer began.
   *
   * @param sharedMs the integral over time of the inverse of the number of transfers
   * @param otherBytes what all other transfers had received
   */
  record Mark(long timeMs, double sharedMs, long otherBytes) {}

  static final int MAX_ROUND_TRIP_MS = 1_250;

  /** Above this round trip, a transfer is limited by its congestion window and not by a link. */
  static final int MAX_SHORT_ROUND_TRIP_MS = 200;

  /** Up to this round trip, a new connection's slow start takes little of a deadline. */
  static final int MAX_FAST_START_ROUND_TRIP_MS = 100;

  /** TCP, TLS and the request. */
  static final int FIRST_BYTE_ROUND_TRIP_COUNT = 3;

  /** RFC 6928. */
  static final int INITIAL_WINDOW_BYTES = 14_600;

  /** Below this share of the slot rate, a link is too slow to judge a source by. */
  static final double MIN_FAST_SHARE = 0.85;

  /** The estimate falls by at most this factor with each sample, which may be of a slow source. */
  static final double DECAY_FACTOR = 0.9;

  /** Concurrent transfers must together end within this share of the deadline. */
  private static final double MAX_DEADLINE_SHARE = 0.85;

  /** Above this ratio of the total rate to its own, a transfer has overlapped with another. */
  private static final double MIN_OVERLAP_FACTOR = 1.3;

  /** Before the first sample, the link is taken to carry this many slots. */
  static final int ASSUMED_SLOT_COUNT = 2;

  private static final int MAX_IDLE_MS = 60_000;

  /** On a full link, a transfer's rate varies by this factor around an equal share. */
  private static final double MAX_SHARE_VARIATION = 1.5;

  /** A reply's delay includes retransmissions and commits, so only a persistent increase counts. */
  private static final int MAX_ROUND_TRIP_INCREASE_MS = 10;

  /** A late first byte may come from a paused source, and must not lengthen every later timeout. */
  private static final int MAX_SOURCE_ROUND_TRIP_MS = 500;

  /** A long round trip to sources decays over about this many transfers. */
  private static final int ROUND_TRIP_DECAY_TRANSFER_COUNT = 32;

  /** Assumed until a server has delivered, since a rescue's one server may be distant. */
  private static final int INITIAL_SERVER_ROUND_TRIP_MS = 330;

  private static final int LONG_ROUND_TRIP_MS = 400;

  /** A repair request, a connection and a request. */
  private static final int MIN_SWITCH_MS = 400;

  /** What a paced sender was measured to need beyond a doubling in each round trip. */
  private static final int PACING_ROUND_TRIP_COUNT = 2;

  private static final int SLOW_START_VALIDITY_MS = 300_000;

  /** A transfer that lasts this many round trips has left slow start, whatever its length. */
  private static final int MIN_SAMPLE_ROUND_TRIP_COUNT = 12;

  private static final int MIN_SAMPLE_MS = 600;

  private final double slotBytesPerMs;
  private int transferCount;
  private long endedTransferBytes;

  /** The integral over time of 1 / {@link #transferCount}. */
  private double sharedMs;

  private long updatedMs;

  /** The latest transfer that ran beside another was below the slot rate. */
  private boolean isOverlapSlow;

  /** 0 before the first sample. */
  private double totalBytesPerMs;

  private double peakBytesPerMs;

  private double latestArrivalBytesPerMs;

  /** The lower of the last two. One alone may be of bytes that had queued behind a lost packet. */
  private double arrivalBytesPerMs;

  // The sources in a row that were replaced as slow, and the best rate among them.
  private int slowSourceCount;
  private double slowBytesPerMs;

  private int trackerRoundTripMs = -1;
  private int sourceRoundTripMs;

  /** Kept apart, because transfers from near peers say nothing about the servers. */
  private int serverRoundTripMs = -1;

  private boolean isServerDistant;
  private int latestFirstByteMs;

  /** The shorter of the last two delays. Unlike one, they cannot be a source's pause. */
  private int repeatedFirstByteMs;

  private long slowStartExpiryMs = Long.MIN_VALUE;

  LinkEstimator(long slotBitsPerSecond) {
    slotBytesPerMs = slotBitsPerSecond / 8_000.0;
  }

  /** Returns how long a slot may take for {@code byteCount} bytes. */
  long getSlotTimeMs(int byteCount) {
    return (long) (byteCount / slotBytesPerMs);
  }

  /** Returns what a slot carries in the link's round trip. */
  int estimateRoundTripBytes() {
    return (int) (slotBytesPerMs * getTrackerRoundTripMs());
  }

  int getTransferCount() {
    return transferCount;
  }

  Mark onTransferStarted(long otherBytes, long nowMs) {
    advanceTime(nowMs);
    transferCount++;
    return new Mark(nowMs, sharedMs, otherBytes);
  }

  long getEndedTransferBytes() {
    return endedTransferBytes;
  }

  void onTransferEnded(int receivedBytes, long nowMs) {
    endedTransferBytes += receivedBytes;
    advanceTime(nowMs);
    transferCount--;
  }

  /** Returns the mean rates of a running transfer that has {@code receivedBytes}. */
  Sample measureTransfer(Mark start, int receivedBytes, long nowMs) {
    advanceTime(nowMs);
    return new Sample(
        (double) receivedBytes / Math.max(1, nowMs - start.timeMs()),
        receivedBytes / Math.max(1, sharedMs - start.sharedMs()));
  }

  /**
   * As {@link #measureTransfer}, with the {@code otherBytes} that all other transfers have received
   * by now. They share a full link unequally, so the fastest one would overstate its rate.
   */
  Sample measureLink(Mark start, int receivedBytes, long otherBytes, long nowMs) {
    Sample sample = measureTransfer(start, receivedBytes, nowMs);
    double linkBytesPerMs =
        (double) (receivedBytes + otherBytes - start.otherBytes())
            / Math.max(1, nowMs - start.timeMs());
    return isSlotRate(linkBytesPerMs)
        ? sample
        : new Sample(sample.bytesPerMs(), linkBytesPerMs, sample.concurrency());
  }

  void recordSample(Sample sample) {
    totalBytesPerMs = Math.max(sample.totalBytesPerMs(), DECAY_FACTOR * totalBytesPerMs);
    peakBytesPerMs = Math.max(peakBytesPerMs, totalBytesPerMs);
    if (sample.concurrency() > MIN_OVERLAP_FACTOR) {
      isOverlapSlow = !isSlotRate(sample.bytesPerMs());
    }
  }

  /** As {@link #recordSample}, for a few blocks, whose time may be mostly that of round trips. */
  void recordShortSample(Sample sample, long durationMs) {
    if (hasLeftSlowStart(durationMs)
        || (sample.totalBytesPerMs() > totalBytesPerMs
            && (isMeasured() || isSlotRate(sample.totalBytesPerMs())))) {
      recordSample(sample);
    }
  }

  boolean hasLeftSlowStart(long durationMs) {
    return durationMs
        >= Math.max(MIN_SAMPLE_MS, MIN_SAMPLE_ROUND_TRIP_COUNT * getTrackerRoundTripMs());
  }

  /** Returns what the link is known to carry. Sources at the slot rate hide any more. */
  double getCapacityBytesPerMs() {
    return isSlow() ? totalBytesPerMs : peakBytesPerMs;
  }

  /** Takes the {@link TransferEnvironment#getArrivalBytesPerMs} of a completed transfer. */
  void recordArrivalRate(double bytesPerMs) {
    arrivalBytesPerMs = Math.min(latestArrivalBytesPerMs, bytesPerMs);
    latestArrivalBytesPerMs = bytesPerMs;
  }

  /** Returns whether one more transfer, which playback does not need, would delay none. */
  boolean hasSpareCapacity(int pieceBytes) {
    return transferCount
        < Math.max(canOverlap(pieceBytes) ? 2 : 1, countTimelyTransfers(pieceBytes));
  }

  /**
   * Returns whether two pieces at once may both be on time. Sources at the slot rate hide what the
   * link carries, so its peak counts until an overlap has been slow.
   */
  boolean canOverlap(int pieceBytes) {
    return countTimelyTransfers(pieceBytes) > 1
        || (!isOverlapSlow && peakBytesPerMs >= slotBytesPerMs);
  }

  /** On a link that has not carried the slot rate, overlapping prefetches would both be late. */
  boolean canOverlapPrefetches(int pieceBytes) {
    return isFast() && canOverlap(pieceBytes);
  }

  /** Returns whether the running transfers would end in time beside one of {@code addedBytes}. */
  boolean canAddBytes(int pieceBytes, int addedBytes) {
    return (long) transferCount * pieceBytes + Math.min(addedBytes, pieceBytes)
        <= totalBytesPerMs * MAX_DEADLINE_SHARE * Timing.PIECE_DEADLINE_MS;
  }

  /** Returns whether {@code bytesPerMs} is about what a source promises, or more. */
  boolean isSlotRate(double bytesPerMs) {
    return bytesPerMs >= MIN_FAST_SHARE * slotBytesPerMs;
  }

  /** Returns whether the link has recently carried about the slot rate. */
  boolean isFast() {
    return isSlotRate(totalBytesPerMs);
  }

  /** Returns whether the link has been measured, and has carried less than the slot rate. */
  boolean isSlow() {
    return isMeasured() && !isFast();
  }

  boolean isMeasured() {
    return totalBytesPerMs > 0;
  }

  /** Returns how long a healthy source may take to deliver {@code byteCount} over this link. */
  long estimateTimeMs(int byteCount) {
    return (long) (byteCount / getExpectedBytesPerMs());
  }

  /** Returns how long the link itself takes for {@code byteCount}, as far as is known. */
  long estimateBestTimeMs(int byteCount) {
    return (long)
        (byteCount / (isMeasured() ? totalBytesPerMs : ASSUMED_SLOT_COUNT * slotBytesPerMs));
  }

  /**
   * Returns the rate of a slow link, or infinity. Without transfers it cannot be known for long.
   * The wait for each first byte does not count: a reader that is paced at a single transfer's rate
   * never waits, and so never gets the second slot that would fill that time.
   */
  double getLimitBytesPerMs(long nowMs) {
    boolean isCurrent = transferCount > 0 || nowMs - updatedMs < MAX_IDLE_MS;
    double bytesPerMs = Math.max(totalBytesPerMs, arrivalBytesPerMs);
    return isMeasured() && isCurrent && !isSlotRate(bytesPerMs)
        ? bytesPerMs
        : Double.POSITIVE_INFINITY;
  }

  private double getExpectedBytesPerMs() {
    return isSlow() ? totalBytesPerMs : slotBytesPerMs;
  }

  /**
   * Returns whether the link is below the slot rate and still carries {@code pieceBytes} in {@code
   * intervalMs}. Overlapping transfers would then only make each other late.
   */
  boolean isSerial(int pieceBytes, double intervalMs) {
    return !isFast() && totalBytesPerMs * intervalMs >= pieceBytes;
  }

  /** Returns how many pieces can be fetched at once, each by its deadline. */
  int countTimelyTransfers(int pieceBytes) {
    double bytesPerMs =
        totalBytesPerMs == 0 ? ASSUMED_SLOT_COUNT * slotBytesPerMs : totalBytesPerMs;
    return Math.max(
        1, (int) (bytesPerMs * MAX_DEADLINE_SHARE * Timing.PIECE_DEADLINE_MS / pieceBytes));
  }

  /** Returns whether several transfers compete for a slow link. */
  boolean isContended() {
    return transferCount > 1 && isSlow();
  }

  /**
   * Returns an equal share of a slow link, or 0 if the link is not known to be slow. Until it is
   * measured, the rate of the sources that were replaced as slow stands for its own.
   */
  double estimateShareBytesPerMs() {
    double linkBytesPerMs = isSlow() ? totalBytesPerMs : 0;
    if (!isMeasured() && slowSourceCount > 0) {
      linkBytesPerMs = slowBytesPerMs;
    }
    return linkBytesPerMs / Math.max(1, transferCount);
  }

  /** Returns whether the link is slow, and {@code bytesPerMs} is about its equal share or more. */
  boolean isFairShare(double bytesPerMs) {
    double shareBytesPerMs = estimateShareBytesPerMs();
    return shareBytesPerMs > 0 && bytesPerMs >= shareBytesPerMs / MAX_SHARE_VARIATION;
  }

  /** After two slow sources in a row, the viewer's own link is probably the slow one. */
  double estimateReplacementBytesPerMs() {
    return slowSourceCount >= 2 ? slowBytesPerMs / 2 : getExpectedBytesPerMs();
  }

  void recordSlowSource(double bytesPerMs) {
    slowBytesPerMs = slowSourceCount++ == 0 ? bytesPerMs : Math.max(slowBytesPerMs, bytesPerMs);
  }

  /** Call when {@code attempt} has received its last byte. */
  void recordCompletion(Attempt attempt, boolean isTimelyFirstAttempt, long nowMs) {
    Transfer transfer = attempt.getTransfer();
    boolean isServer = transfer.getSource().isServer();
    if (isServer) {
      isServerDistant = attempt.getServerRoundTripMs() > MAX_SHORT_ROUND_TRIP_MS;
    }
    // The first byte came before the sample that followed the last silent one.
    long delayMs = attempt.getSilentUntilMs() - transfer.startedMs + Attempt.MIN_SAMPLE_INTERVAL_MS;
    int roundTripMs = attempt.getPathRoundTripMs(this);
    if (roundTripMs < MAX_ROUND_TRIP_MS) {
      // The path does not explain a longer delay, so the source had paused.
      delayMs = Math.min(delayMs, 4L * Math.max(TransferTimeouts.MIN_TIMEOUT_MS, roundTripMs));
    }
    recordFirstByteDelay(delayMs, isServer);
    if (isTimelyFirstAttempt
        || nowMs - transfer.startedMs <= getSlotTimeMs(transfer.getLength()) + estimateSwitchMs()) {
      slowSourceCount = 0;
    }
  }

  void recordTrackerRoundTrip(long sampleMs) {
    int limitMs =
        trackerRoundTripMs < 0
            ? MAX_ROUND_TRIP_MS
            : trackerRoundTripMs + MAX_ROUND_TRIP_INCREASE_MS;
    trackerRoundTripMs = Numbers.clamp(sampleMs, 0, limitMs);
  }

  /** A first byte takes one round trip on an open connection and three on a new one: about two. */
  void recordFirstByteDelay(long delayMs, boolean isServer) {
    repeatedFirstByteMs = (int) Math.min(delayMs, latestFirstByteMs);
    latestFirstByteMs = Numbers.clamp(delayMs, 0, Integer.MAX_VALUE);
    sourceRoundTripMs = updateRoundTrip(sourceRoundTripMs, delayMs / 2);
    if (isServer) {
      serverRoundTripMs = updateRoundTrip(serverRoundTripMs, delayMs / 2);
    }
  }

  int getTrackerRoundTripMs() {
    return Math.max(0, trackerRoundTripMs);
  }

  int getSourceRoundTripMs() {
    return sourceRoundTripMs;
  }

  int getRoundTripMs() {
    return Math.min(Math.max(trackerRoundTripMs, sourceRoundTripMs), MAX_ROUND_TRIP_MS);
  }

  /** The estimate is coarse: this holds once a first byte has taken 0.7 s. */
  boolean isPathLong() {
    return getRoundTripMs() > LONG_ROUND_TRIP_MS;
  }

  /** Returns whether the latest server to complete a piece had a long round trip. */
  boolean isServerDistant() {
    return isServerDistant;
  }

  /** Returns how long a new connection needs for its first byte. */
  int estimateFirstByteMs(boolean isServer) {
    int roundTripMs = getRoundTripMs();
    if (isServer) {
      roundTripMs =
          Math.max(
              roundTripMs,
              serverRoundTripMs < 0 ? INITIAL_SERVER_ROUND_TRIP_MS : serverRoundTripMs);
    }
    return Math.max(
        Math.max(2 * roundTripMs, repeatedFirstByteMs),
        FIRST_BYTE_ROUND_TRIP_COUNT * trackerRoundTripMs);
  }

  /** Returns the time from the replacement of a transfer to the next one's first byte. */
  int estimateSwitchMs() {
    return Math.max(MIN_SWITCH_MS, FIRST_BYTE_ROUND_TRIP_COUNT * getRoundTripMs());
  }

  /** A transfer has shown slow start on a long path. */
  void recordSlowStart(long nowMs) {
    slowStartExpiryMs = nowMs + SLOW_START_VALIDITY_MS;
  }

  /** Returns whether a new connection is expected to lose much of a deadline in slow start. */
  boolean hasSlowStart(long nowMs) {
    return nowMs < slowStartExpiryMs;
  }

  static double estimateSlowStartBytes(long elapsedMs, int roundTripMs) {
    return INITIAL_WINDOW_BYTES * Math.pow(2, (double) elapsedMs / roundTripMs);
  }

  /** Returns how long a new connection needs for {@code byteCount}, however fast its source is. */
  static long estimateNewConnectionMs(int byteCount, int roundTripMs) {
    double doublingCount = Math.log1p((double) byteCount / INITIAL_WINDOW_BYTES) / Math.log(2);
    return (long)
        ((FIRST_BYTE_ROUND_TRIP_COUNT + doublingCount + PACING_ROUND_TRIP_COUNT) * roundTripMs);
  }

  private static int updateRoundTrip(int previousMs, long sampleMs) {
    return Numbers.clamp(
        sampleMs,
        previousMs - previousMs / ROUND_TRIP_DECAY_TRANSFER_COUNT,
        MAX_SOURCE_ROUND_TRIP_MS);
  }

  private void advanceTime(long nowMs) {
    if (transferCount > 0) {
      sharedMs += (double) (nowMs - updatedMs) / transferCount;
    }
    updatedMs = nowMs;
  }
}
