package com.sowatch.source.relay;

import com.sowatch.protocol.LeaseWindow;

/**
 * What a relay may still forward for one lease: outside the window, and at the lease's rate. It
 * outlives the lease's circuits, so that connecting again gains nothing.
 */
final class LeaseAllowance {
  /** What may pass in each frame outside the window: a TLS handshake, or refusals. */
  private static final int SOURCE_BYTES = 8 << 10;

  /** The requests of a frame, for the smallest pieces. */
  private static final int VIEWER_BYTES = 64 << 10;

  /** The rate may be exceeded by what it allows in this time. */
  private static final int BURST_MS = 50;

  private int sourceBytes;
  private int viewerBytes;
  private long frameEndMs = Long.MIN_VALUE;

  /** The generic cell rate algorithm's state: when the bytes so far have passed at the rate. */
  private double drainedMs;

  /** Restores both directions' bytes if their frame has ended. */
  void restoreBytes(long nowMs) {
    if (nowMs >= frameEndMs) {
      frameEndMs = nowMs + LeaseWindow.FRAME_MS;
      sourceBytes = SOURCE_BYTES;
      viewerBytes = VIEWER_BYTES;
    }
  }

  boolean tryChargeSource(int byteCount) {
    boolean isAllowed = byteCount <= sourceBytes;
    sourceBytes -= isAllowed ? byteCount : 0;
    return isAllowed;
  }

  void chargeViewer(int byteCount) {
    viewerBytes = Math.max(-1, viewerBytes - byteCount);
  }

  boolean isViewerExhausted() {
    return viewerBytes < 0;
  }

  /** Returns the earliest time at which the rate lets more bytes pass. */
  long getNextSendMs() {
    return (long) Math.ceil(drainedMs) - BURST_MS;
  }

  /** Records bytes that take {@code durationMs} at the lease's rate. */
  void chargeRate(double durationMs, long nowMs) {
    drainedMs = Math.max(drainedMs, (double) nowMs) + durationMs;
  }

  /** Returns whether a new allowance would be no larger. */
  boolean hasLapsed(long nowMs) {
    return nowMs >= frameEndMs && nowMs >= drainedMs;
  }
}
