package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Judges running transfers. It checks a transfer at the last moment at which another slot could
 * still fetch the rest, so a healthy transfer is checked once or twice.
 */
final class DeadlineMonitor {
  /** A connection, a request and the first bytes, with room for a slow path. */
  private static final int FIRST_VERDICT_MS = 700;

  /** A rate that grows by this factor between checks says nothing yet about the source's link. */
  private static final double SLOW_START_GROWTH = 1.6;

  /** Enough for a round trip of 200 ms. */
  private static final int MAX_SLOW_START_MS = 1_400;

  /** A repair request, a connection and a request. */
  private static final int SWITCH_MS = 400;

  private static final int MIN_CHECK_SPACING_MS = 250;
  private static final int FINISH_MARGIN_MS = 150;

  private final double slotBytesPerMs;

  /** Two slow sources in a row suggest that the viewer's own link is the slow one. */
  private int slowSourceCount;

  private double slowBytesPerMs;

  DeadlineMonitor(long slotBitsPerSecond) {
    slotBytesPerMs = slotBitsPerSecond / 8_000.0;
  }

  /** Returns how long a slot may take for {@code byteCount} bytes. */
  long getSlotTimeMs(int byteCount) {
    return (long) (byteCount / slotBytesPerMs);
  }

  /**
   * The first check cannot fail the transfer. It starts the interval that the next one measures,
   * which so excludes the handshake and most of TCP's slow start.
   */
  void onTransferStarted(PieceJob job, long nowMs) {
    // Once the piece is late, a very slow path must get the time to deliver something.
    int factor = nowMs > job.getDeadlineMs() + Timing.PIECE_DEADLINE_MS ? 4 : 1;
    job.firstVerdictMs = nowMs + (long) factor * FIRST_VERDICT_MS;
    job.checkMs = job.firstVerdictMs - (long) factor * MIN_CHECK_SPACING_MS;
    recordSample(job, 0, 0, nowMs);
  }

  /** Returns why the job's transfer should be replaced; or null, after setting its next check. */
  @Nullable FailureKind checkTransfer(
      PieceJob job, Transfer transfer, int receivedBytes, long nowMs) {
    int remainingBytes = transfer.getLength() - receivedBytes;
    double bytesPerMs =
        (double) (receivedBytes - job.lastReceivedBytes) / Math.max(1, nowMs - job.lastCheckMs);
    double remainingMs = remainingBytes == 0 ? 0 : remainingBytes / bytesPerMs;
    double alternativeBytesPerMs = slowSourceCount >= 2 ? slowBytesPerMs / 2 : slotBytesPerMs;
    boolean isTooSlow =
        nowMs + remainingMs > job.getDeadlineMs() - FINISH_MARGIN_MS
            && remainingMs > SWITCH_MS + remainingBytes / alternativeBytesPerMs;
    boolean isInSlowStart =
        nowMs - transfer.startedMs < MAX_SLOW_START_MS
            && bytesPerMs > SLOW_START_GROWTH * job.lastBytesPerMs;
    if (!isTooSlow) {
      long lastSafeMs =
          job.getDeadlineMs()
              - getSlotTimeMs(remainingBytes)
              - SWITCH_MS
              - 2 * MIN_CHECK_SPACING_MS;
      job.checkMs =
          Math.max(
              nowMs + (nowMs > job.getDeadlineMs() ? FIRST_VERDICT_MS : MIN_CHECK_SPACING_MS),
              lastSafeMs);
    } else if (nowMs < job.firstVerdictMs) {
      job.checkMs = job.firstVerdictMs;
    } else if (isInSlowStart) {
      job.checkMs = nowMs + MIN_CHECK_SPACING_MS;
    } else if (bytesPerMs == 0) {
      return FailureKind.UNREACHABLE;
    } else {
      slowBytesPerMs = slowSourceCount++ == 0 ? bytesPerMs : Math.max(slowBytesPerMs, bytesPerMs);
      return FailureKind.SLOW;
    }
    recordSample(job, receivedBytes, bytesPerMs, nowMs);
    return null;
  }

  void onTransferFinished(Transfer transfer, long nowMs) {
    if (nowMs - transfer.startedMs <= getSlotTimeMs(transfer.getLength()) + SWITCH_MS) {
      slowSourceCount = 0;
    }
  }

  private static void recordSample(PieceJob job, int receivedBytes, double bytesPerMs, long nowMs) {
    job.lastCheckMs = nowMs;
    job.lastReceivedBytes = receivedBytes;
    job.lastBytesPerMs = bytesPerMs;
  }
}
