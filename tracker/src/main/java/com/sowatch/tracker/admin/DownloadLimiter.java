package com.sowatch.tracker.admin;

import com.sowatch.admin.CataloguePoll;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.heap.HeapBudget;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Bounds the large downloads that followers run at once, so that those finish, and other requests
 * find free cores, heap and bandwidth. A download keeps its slot between its pages, since followers
 * of 92c502a9 discard all pages after a refusal. Thread-safe.
 */
public final class DownloadLimiter {
  /** A slot ends this long after the start or the end of its latest page. */
  static final int SLOT_TIMEOUT_MS = 10_000;

  private static final int MAX_SLOT_COUNT = 64;

  /** With this much for each slot, the reserved ones too fit the polls' part of the buffers. */
  private static final int RESPONSE_BYTES_PER_SLOT = 4 << 20;

  private final int slotCount;
  private final LongSupplier clockMs;
  private final Map<Object, Long> expiryMsByDownloadId = new HashMap<>();

  /** One page's response. */
  @FunctionalInterface
  interface PageSender {
    void sendPage() throws IOException, InterruptedException;
  }

  public DownloadLimiter() {
    this(
        Math.clamp(
            HttpCall.computeMaxResponseBytes(HeapBudget.PROCESS.heapBytes())
                / RESPONSE_BYTES_PER_SLOT,
            4,
            MAX_SLOT_COUNT),
        MonotonicClock::readMs);
  }

  DownloadLimiter(int slotCount, LongSupplier clockMs) {
    this.slotCount = slotCount;
    this.clockMs = clockMs;
  }

  /**
   * Runs {@code sender}, or throws 503 if the download has no slot and none is free.
   *
   * @param hasPriority whether it may take one of the reserved slots, which are half as many again
   */
  void sendPage(Object downloadId, boolean hasPriority, boolean isLast, PageSender sender)
      throws IOException, InterruptedException {
    acquireSlot(downloadId, hasPriority);
    boolean continues = false;
    try {
      sender.sendPage();
      continues = !isLast;
    } finally {
      finishPage(downloadId, continues);
    }
  }

  private synchronized void acquireSlot(Object downloadId, boolean hasPriority) throws HttpError {
    long nowMs = clockMs.getAsLong();
    expiryMsByDownloadId.values().removeIf(expiryMs -> nowMs >= expiryMs);
    if (!expiryMsByDownloadId.containsKey(downloadId)
        && expiryMsByDownloadId.size() >= (hasPriority ? slotCount * 3 / 2 : slotCount)) {
      throw HttpError.createOverloadError(CataloguePoll.NO_FREE_SLOT);
    }
    expiryMsByDownloadId.put(downloadId, nowMs + SLOT_TIMEOUT_MS);
  }

  private synchronized void finishPage(Object downloadId, boolean continues) {
    if (continues) {
      expiryMsByDownloadId.put(downloadId, clockMs.getAsLong() + SLOT_TIMEOUT_MS);
    } else {
      expiryMsByDownloadId.remove(downloadId);
    }
  }
}
