package com.sowatch.tracker.heap;

import com.sowatch.http.HttpCall;

/**
 * The shares of a tracker's heap. Maps and the control table take what their sizes need, up to a
 * limit, and the shards get the rest. See journal/heap-budget.md.
 */
public record HeapBudget(long heapBytes) {
  public static final HeapBudget PROCESS = new HeapBudget(Runtime.getRuntime().maxMemory());

  /** What a tracker needs without a map, a title or a member. */
  private static final long IDLE_BYTES = 64 << 20;

  /** Covers the planned 40,000 titles, for which a third of a 512 MiB heap is too small. */
  private static final long SMALL_HEAP_TABLE_BYTES = 256 << 20;

  public long getMaxMapBytes() {
    return heapBytes / 2;
  }

  /** Returns the size of the control table from which new titles are refused. */
  public long getMaxTableBytes() {
    return Math.clamp(SMALL_HEAP_TABLE_BYTES, heapBytes / 3, heapBytes / 2);
  }

  /** Returns the limit of the signed and encoded title records that are kept for followers. */
  public long getMaxRecordCacheBytes() {
    return heapBytes / 64;
  }

  /** A table above its limit, as after an upgrade, still leaves the shards some heap. */
  public long computeShardBytes(long mapBytes, long tableBytes) {
    long fixedBytes =
        Math.min(IDLE_BYTES, heapBytes / 4) + HttpCall.computeMaxResponseBytes(heapBytes);
    return Math.max(heapBytes / 16, heapBytes - fixedBytes - mapBytes - tableBytes);
  }
}
