package com.sowatch.tracker.heap;

import com.sowatch.core.ShardCapacity;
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

  /** A title counts 4.7 kB in the table, and about 0.5 kB in the cache of encoded records. */
  private static final int TABLE_BYTES_PER_CACHED_BYTE = 8;

  /** What the versions of a map take without readers: at rest, and during a change. */
  public record MapBytes(long activeBytes, long changeBytes) {}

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

  /**
   * Returns the shards' share: what the active map and the table leave. State never fills a share,
   * and its room for garbage also takes what is short-lived: responses, and a change of the map.
   * The share is smaller only if those would not fit there.
   */
  public long computeShardBytes(MapBytes map, long tableBytes) {
    long shareBytes =
        Math.min(
            computeFreeBytes(tableBytes) - map.activeBytes,
            computeReaderBytes(map, tableBytes, 0) / ShardCapacity.MAX_USED_PERCENT * 100);
    // A table above its limit, as after an upgrade, still leaves the shards some heap.
    return Math.max(heapBytes / 16, shareBytes);
  }

  /**
   * Returns what is left for readers of earlier map versions while the shards use {@code
   * usedShardBytes}. They have no reserve, since only they can be disconnected at any time.
   */
  public long computeReaderBytes(MapBytes map, long tableBytes, long usedShardBytes) {
    return Math.max(
        0,
        computeFreeBytes(tableBytes)
            - HttpCall.computeMaxResponseBytes(heapBytes)
            - map.changeBytes
            - usedShardBytes);
  }

  private long computeFreeBytes(long tableBytes) {
    return heapBytes
        - Math.min(IDLE_BYTES, heapBytes / 4)
        - tableBytes
        - Math.min(getMaxRecordCacheBytes(), tableBytes / TABLE_BYTES_PER_CACHED_BYTE);
  }
}
