package com.sowatch.tracker.heap;

import com.google.common.primitives.Longs;
import com.sowatch.core.ShardCapacity;
import com.sowatch.core.member.TitleSet;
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

  private static final long STATE_PERCENT = new ShardCapacity(100).getMaxStateBytes(true);

  /** What viewers may add while evicted dormant peers expire. */
  private static final long BORROWED_PERCENT =
      new ShardCapacity(100).computeBorrowedBytes(100, 100);

  /**
   * What the versions of a map take: at rest, during a change, and during a change while readers
   * hold earlier versions.
   */
  public record MapBytes(long activeBytes, long changeBytes, long peakBytes) {}

  public long getMaxMapBytes() {
    return heapBytes / 2;
  }

  /** Returns the size of the control table from which new titles are refused. */
  public long getMaxTableBytes() {
    return Math.clamp(SMALL_HEAP_TABLE_BYTES, heapBytes / 3, heapBytes / 2);
  }

  /**
   * Returns the most replicas whose servers' titles fit in half of the heap. Every shard has all
   * servers, each with up to {@code titleCount} titles.
   */
  public long computeMaxReplicaCount(int serverCount, int titleCount) {
    long replicaBytes =
        ShardCapacity.TITLE_SET_COPY_COUNT
            * TitleSet.computeEncodedLength(titleCount)
            * serverCount;
    return heapBytes / 2 / Math.max(1, replicaBytes);
  }

  /** Returns the limit of the signed and encoded title records that are kept for followers. */
  public long getMaxRecordCacheBytes() {
    return heapBytes / 64;
  }

  /**
   * Returns the shards' share: what the active map and the table leave. State never fills a share,
   * and its room for garbage also takes what is short-lived: responses, and the other versions of
   * the map. The share is smaller only if those would not fit there.
   */
  public long computeShardBytes(MapBytes map, long tableBytes) {
    long freeBytes =
        heapBytes
            - Math.min(IDLE_BYTES, heapBytes / 4)
            - tableBytes
            - Math.min(getMaxRecordCacheBytes(), tableBytes / TABLE_BYTES_PER_CACHED_BYTE);
    long maxStateBytes = freeBytes - map.peakBytes - HttpCall.computeMaxResponseBytes(heapBytes);
    long shareBytes =
        Longs.min(
            freeBytes - map.activeBytes,
            maxStateBytes / STATE_PERCENT * 100,
            (freeBytes - map.changeBytes) / (STATE_PERCENT + BORROWED_PERCENT) * 100);
    // A table above its limit, as after an upgrade, still leaves the shards some heap.
    return Math.max(heapBytes / 16, shareBytes);
  }
}
