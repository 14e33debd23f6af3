package com.sowatch.lab.network;

import com.sowatch.lab.workload.PeerIds;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The upload rates of the sources that would serve every valid ticket. A protocol viewer computes a
 * transfer from such a rate, and sends the source no message. From any other source it fetches as a
 * full viewer does, so failures have one model. Thread-safe. See journal/protocol-viewers.md.
 */
public final class SourceRates {
  private static final int PAGE_LENGTH = 1 << 16;

  /** This many consecutive host groups use the table. */
  final int groupCount;

  private final AtomicReferenceArray<AtomicIntegerArray> pages =
      new AtomicReferenceArray<>(Math.ceilDiv(Integer.MAX_VALUE, PAGE_LENGTH));

  public SourceRates(int groupCount) {
    this.groupCount = groupCount;
  }

  /** Returns 0 if the source has no rate. */
  int getBytesPerMs(long sourceId) {
    int serial = PeerIds.getSerial(sourceId);
    AtomicIntegerArray page = pages.get(serial / PAGE_LENGTH);
    return page == null ? 0 : page.get(serial % PAGE_LENGTH);
  }

  void putBytesPerMs(long sourceId, int bytesPerMs) {
    int serial = PeerIds.getSerial(sourceId);
    pages
        .updateAndGet(
            serial / PAGE_LENGTH, page -> page == null ? new AtomicIntegerArray(PAGE_LENGTH) : page)
        .set(serial % PAGE_LENGTH, bytesPerMs);
  }
}
