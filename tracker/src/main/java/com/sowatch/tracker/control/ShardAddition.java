package com.sowatch.tracker.control;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The progress of added shards. Their groups are created first. Once the earlier shards have logged
 * the new count, they are announced so that servers register with them, and only then given titles,
 * a few at a time.
 *
 * @param previousCount the number of shards before the addition
 * @param isAnnounced whether clients are told of the added shards
 * @param movedPercent the share of titles that are hashed over all shards
 */
public record ShardAddition(int previousCount, boolean isAnnounced, int movedPercent) {
  /** Covers a server's heartbeat and registration, and most of a viewer's refresh interval. */
  static final Duration STEP_INTERVAL = Duration.ofSeconds(15);

  /** A viewer that moves sends to two shards for a while. */
  private static final int STEP_PERCENT = 10;

  static ShardAddition start(int previousCount) {
    return new ShardAddition(previousCount, false, 0);
  }

  /** Returns whether each of the earlier shards has committed the new number of shards. */
  boolean isCountLogged(ClusterView view) {
    int shardCount = view.layout().getShards().size();
    return view.findLedShards().headMap(previousCount).values().stream()
            .filter(shard -> shard.statistics().loggedShardCount() >= shardCount)
            .count()
        == previousCount;
  }

  /** Returns the next step, or null after the last. Without much load, all titles move at once. */
  @Nullable ShardAddition advanceStep(boolean hasLargeShard) {
    if (!isAnnounced) {
      return new ShardAddition(previousCount, true, 0);
    }
    return hasLargeShard && movedPercent + STEP_PERCENT < 100
        ? new ShardAddition(previousCount, true, movedPercent + STEP_PERCENT)
        : null;
  }
}
