package com.sowatch.client.logic;

import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Title;

/**
 * How many transfers a viewer can forward for others. Each takes a slot's rate from its downlink,
 * which must still carry its own playback. The fastest transfer so far is a lower bound on that
 * link.
 */
final class RelayCapacity {
  /** Playback needs room to catch up. */
  private static final double PLAYBACK_FACTOR = 2;

  /** A shorter transfer mostly measures round trips. */
  private static final int MIN_SAMPLE_BYTES = 500_000;

  private double peakBytesPerMs;
  private double playbackBytesPerMs;
  private double slotBytesPerMs;
  private boolean isEnabled;

  /** Only a server is fast enough to show that the downlink has no room for one transfer. */
  private boolean isMeasured;

  void enable() {
    isEnabled = true;
  }

  void setSlotRate(long bitsPerSecond) {
    slotBytesPerMs = bitsPerSecond / 8_000.0;
  }

  /** {@code transfer} has completed a piece. */
  void recordTransfer(Transfer transfer, boolean isLinkSlow, long nowMs) {
    recordRate(
        transfer.getTitle(),
        (double) transfer.getLength() / Math.max(1, nowMs - transfer.startedMs),
        transfer.getSource().isServer() && transfer.getLength() >= MIN_SAMPLE_BYTES,
        isLinkSlow);
  }

  /** A slow link outdates the earlier measurements. */
  void recordRate(Title title, double bytesPerMs, boolean isDownlinkRate, boolean isLinkSlow) {
    peakBytesPerMs = isLinkSlow ? 0 : Math.max(peakBytesPerMs, bytesPerMs);
    isMeasured |= isLinkSlow || isDownlinkRate;
    playbackBytesPerMs = (double) title.pieceBytes() / title.pieceDurationMs();
  }

  int getSlotCount() {
    double spareBytesPerMs = peakBytesPerMs - PLAYBACK_FACTOR * playbackBytesPerMs;
    return isEnabled
        ? Numbers.clamp(
            (long) (spareBytesPerMs / slotBytesPerMs),
            isMeasured ? 0 : 1,
            Connectivity.MAX_RELAY_SLOT_COUNT)
        : 0;
  }
}
