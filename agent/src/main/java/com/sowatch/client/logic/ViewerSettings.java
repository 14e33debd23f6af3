package com.sowatch.client.logic;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Limits;

/**
 * A viewer's fixed parameters.
 *
 * @param uploadPort the port on which it serves peers; unused without slots
 * @param slotCount the concurrent uploads that it offers at first
 * @param slotBitsPerSecond the rate that every source's slot promises
 * @param sharesCachedTitles whether it also serves titles that it no longer watches
 * @param copyBytesPerHour what it may download to copy pieces inside its ISP, if the operator asks
 */
public record ViewerSettings(
    int uploadPort,
    int slotCount,
    long slotBitsPerSecond,
    boolean sharesCachedTitles,
    long copyBytesPerHour) {
  public static final long DEFAULT_SLOT_BITS_PER_SECOND = 8_000_000;

  public ViewerSettings {
    Arguments.checkRange("slotCount", slotCount, 0, Limits.MAX_SLOT_COUNT);
    Arguments.checkRange("uploadPort", uploadPort, slotCount > 0 ? 1 : 0, 65_535);
    Arguments.checkRange("slotBitsPerSecond", slotBitsPerSecond, 8_000, Long.MAX_VALUE);
    Arguments.checkRange("copyBytesPerHour", copyBytesPerHour, 0, Long.MAX_VALUE);
  }

  /** Creates the settings of a viewer that copies nothing. */
  public ViewerSettings(
      int uploadPort, int slotCount, long slotBitsPerSecond, boolean sharesCachedTitles) {
    this(uploadPort, slotCount, slotBitsPerSecond, sharesCachedTitles, 0);
  }

  /**
   * Returns the rate that an upload can expect of an uplink with {@code slotCount} slots. Leases
   * idle when their viewers change or vanish, or need less than whole pieces, so an upload runs
   * beside about half of the slots. If it is slower, the viewers' measurements lengthen their
   * windows. See journal/slot-time.md.
   */
  public static long estimateSlotRate(long uplinkBitsPerSecond, int slotCount) {
    return (long) (uplinkBitsPerSecond / Math.max(1, Math.min(slotCount, slotCount / 2.0 + 1)));
  }
}
