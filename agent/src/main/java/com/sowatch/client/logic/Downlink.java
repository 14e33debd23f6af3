package com.sowatch.client.logic;

import com.sowatch.protocol.Timing;

/**
 * Estimates what the viewer's own link carries, from the transfers that it completes. A transfer
 * that shared the link with others counts only its share of the time.
 */
final class Downlink {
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

  /** Below this share of the slot rate, a link is too slow to judge a source by. */
  private static final double MIN_FAST_SHARE = 0.85;

  /** The estimate falls by at most this factor with each sample, which may be of a slow source. */
  static final double DECAY_FACTOR = 0.9;

  /** Concurrent transfers must together end within this share of the deadline. */
  private static final double MAX_DEADLINE_SHARE = 0.85;

  /** Above this ratio of the total rate to its own, a transfer has overlapped with another. */
  private static final double MIN_OVERLAP_FACTOR = 1.3;

  /** Before the first sample, the link is taken to carry this many slots. */
  private static final int ASSUMED_SLOT_COUNT = 2;

  private static final int MAX_IDLE_MS = 60_000;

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

  Downlink(long slotBitsPerSecond) {
    slotBytesPerMs = slotBitsPerSecond / 8_000.0;
  }

  /** Returns how long a slot may take for {@code byteCount} bytes. */
  long getSlotTimeMs(int byteCount) {
    return (long) (byteCount / slotBytesPerMs);
  }

  int getTransferCount() {
    return transferCount;
  }

  void onTransferStarted(PieceJob job, long nowMs) {
    advanceTime(nowMs);
    transferCount++;
    job.startSharedMs = sharedMs;
    job.latestAttemptMs = nowMs;
  }

  long getEndedTransferBytes() {
    return endedTransferBytes;
  }

  void onTransferEnded(int receivedBytes, long nowMs) {
    endedTransferBytes += receivedBytes;
    advanceTime(nowMs);
    transferCount--;
  }

  /** Returns the mean rates of the job's running transfer, which has {@code receivedBytes}. */
  Sample measureTransfer(PieceJob job, int receivedBytes, long nowMs) {
    advanceTime(nowMs);
    return new Sample(
        (double) receivedBytes / Math.max(1, nowMs - job.latestAttemptMs),
        receivedBytes / Math.max(1, sharedMs - job.startSharedMs));
  }

  /**
   * As {@link #measureTransfer}, with the {@code otherBytes} that other transfers received
   * meanwhile. They share a full link unequally, so the fastest one would overstate its rate.
   */
  Sample measureLink(PieceJob job, int receivedBytes, long otherBytes, long nowMs) {
    Sample sample = measureTransfer(job, receivedBytes, nowMs);
    double linkBytesPerMs =
        (double) (receivedBytes + otherBytes) / Math.max(1, nowMs - job.latestAttemptMs);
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

  double getExpectedBytesPerMs() {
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

  private void advanceTime(long nowMs) {
    if (transferCount > 0) {
      sharedMs += (double) (nowMs - updatedMs) / transferCount;
    }
    updatedMs = nowMs;
  }
}
