package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import org.jspecify.annotations.Nullable;

/**
 * Judges running transfers. It checks a transfer at the last moment at which another slot could
 * still fetch the rest, so a healthy transfer is checked once or twice.
 */
final class DeadlineMonitor {
  /** A connection, a request and the first bytes, with room for a slow path. */
  static final int FIRST_CHECK_MS = 700;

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

  /** Returns why the job's transfer should be replaced; or null, after setting its next check. */
  @Nullable FailureKind checkTransfer(
      PieceJob job, Transfer transfer, int receivedBytes, long nowMs) {
    if (receivedBytes == 0) {
      return FailureKind.UNREACHABLE;
    }
    int remainingBytes = transfer.getLength() - receivedBytes;
    double bytesPerMs =
        (double) (receivedBytes - job.lastReceivedBytes) / Math.max(1, nowMs - job.lastCheckMs);
    double remainingMs = remainingBytes == 0 ? 0 : remainingBytes / bytesPerMs;
    double alternativeBytesPerMs = slowSourceCount >= 2 ? slowBytesPerMs / 2 : slotBytesPerMs;
    if (nowMs + remainingMs > job.getDeadlineMs() - FINISH_MARGIN_MS
        && remainingMs > SWITCH_MS + remainingBytes / alternativeBytesPerMs) {
      if (bytesPerMs == 0) {
        return FailureKind.UNREACHABLE;
      }
      slowBytesPerMs = slowSourceCount++ == 0 ? bytesPerMs : Math.max(slowBytesPerMs, bytesPerMs);
      return FailureKind.SLOW;
    }
    long lastSafeMs =
        job.getDeadlineMs() - getSlotTimeMs(remainingBytes) - SWITCH_MS - 2 * MIN_CHECK_SPACING_MS;
    job.checkMs =
        Math.max(
            nowMs + (nowMs > job.getDeadlineMs() ? FIRST_CHECK_MS : MIN_CHECK_SPACING_MS),
            lastSafeMs);
    job.lastCheckMs = nowMs;
    job.lastReceivedBytes = receivedBytes;
    return null;
  }

  void onTransferFinished(Transfer transfer, long nowMs) {
    if (nowMs - transfer.startedMs <= getSlotTimeMs(transfer.getLength()) + SWITCH_MS) {
      slowSourceCount = 0;
    }
  }
}
