package com.sowatch.core.routing;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.TrackerDirectory;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Which shard hosts each swarm. Safety never depends on it: any shard can host any swarm.
 *
 * @param splits by title id, the titles that are not hosted whole by their home shard
 * @param migration null unless titles are moving to added shards
 * @param createdShardCount includes added shards that the directory does not announce yet
 */
public record RoutingTable(
    TrackerDirectory directory,
    Map<Integer, TitleSplit> splits,
    @Nullable Migration migration,
    int createdShardCount) {
  /**
   * Keeps titles on the shards from before an addition, so that viewers move a few at a time.
   *
   * @param movedPercent the share of titles that no longer use {@code previousDirectory}
   */
  public record Migration(TrackerDirectory previousDirectory, int movedPercent) {}

  public RoutingTable {
    splits = ImmutableMap.copyOf(splits);
  }

  public RoutingTable(TrackerDirectory directory, Map<Integer, TitleSplit> splits) {
    this(directory, splits, null, directory.getShardCount());
  }

  public int findShard(int titleId, long localityKey) {
    TitleSplit split = splits.get(titleId);
    return split == null ? findHomeShard(titleId) : split.findShard(localityKey);
  }

  /** Returns the distinct shards of each title in {@link #splits}, by title id. */
  public Map<Integer, List<Integer>> listSplitShardIds() {
    return ImmutableMap.copyOf(
        Maps.transformValues(
            splits,
            split ->
                split.partitions().stream()
                    .map(TitleSplit.Partition::shardId)
                    .distinct()
                    .toList()));
  }

  TitleSplit getSplit(int titleId) {
    TitleSplit split = splits.get(titleId);
    return split == null ? TitleSplit.createWhole(findHomeShard(titleId)) : split;
  }

  RoutingTable withSplits(Map<Integer, TitleSplit> newSplits) {
    return new RoutingTable(directory, newSplits, migration, createdShardCount);
  }

  /** Returns the shard of a title while it is not split. */
  public int findHomeShard(int titleId) {
    return migration != null
            && Math.floorMod(Hashing.mixBits(titleId), 100) >= migration.movedPercent
        ? migration.previousDirectory.findShard(titleId, 0)
        : directory.findShard(titleId, 0);
  }
}
