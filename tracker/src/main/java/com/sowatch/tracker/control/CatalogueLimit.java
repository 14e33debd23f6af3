package com.sowatch.tracker.control;

import com.sowatch.core.ShardCapacity;
import com.sowatch.core.member.TitleSet;
import com.sowatch.http.HttpError;
import com.sowatch.tracker.heap.HeapBudget;
import java.io.UncheckedIOException;

/** Keeps the catalogue, and the shards' copies of the servers' titles, within the heap. */
record CatalogueLimit(ControlStore store, HeapBudget budget) {
  /** Throws an {@link UncheckedIOException} with a 413 if the table has no room for a new title. */
  void checkRoom() {
    if (store.estimateHeapBytes() >= budget.getMaxTableBytes()) {
      throw new UncheckedIOException(
          new HttpError(
              413,
              ("the catalogue is full: with its deleted titles it takes %d MiB of this tracker's"
                      + " heap of %d MiB; raise -Xmx on every tracker to add titles")
                  .formatted(store.estimateHeapBytes() >> 20, budget.heapBytes() >> 20)));
    }
  }

  /**
   * Throws an {@link IllegalArgumentException} if the servers' titles do not fit {@code layout}
   * with the shards' share of {@code shardHeapBytes}, so that a shard would refuse servers.
   */
  void checkShards(Layout layout, long shardHeapBytes) {
    int serverCount = store.getValues(ControlPlane.SERVER_KEY_PREFIX).size();
    int titleCount = store.getCatalogueIndex().listRecords().size();
    long replicaBytes = TitleSet.computeEncodedLength(titleCount) * serverCount;
    // Half of the heap leaves room for the replicas of a lost zone.
    long maxBytes =
        Math.min(
            budget.heapBytes() / 2 / ShardCapacity.TITLE_SET_COPY_COUNT,
            new ShardCapacity(shardHeapBytes).getMaxTitleSetBytes());
    long maxCount = maxBytes / Math.max(1, replicaBytes);
    long replicaCount =
        layout.getMemberIds().stream().mapToLong(layout::countShards).max().orElse(0);
    if (replicaCount > maxCount) {
      throw new IllegalArgumentException(
          ("a tracker would have %d replicas, but with %d servers and %d titles its heap of %d MiB"
                  + " holds %d; add trackers, or raise -Xmx on every tracker")
              .formatted(
                  replicaCount, serverCount, titleCount, budget.heapBytes() >> 20, maxCount));
    }
  }
}
