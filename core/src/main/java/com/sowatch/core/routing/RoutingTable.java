package com.sowatch.core.routing;

import com.sowatch.protocol.TrackerDirectory;
import java.util.Map;

/**
 * Which shard hosts each swarm. Safety never depends on it: any shard can host any swarm.
 *
 * @param splits by title id, the titles that are not hosted whole by their home shard
 */
public record RoutingTable(TrackerDirectory directory, Map<Integer, TitleSplit> splits) {
  public RoutingTable {
    splits = Map.copyOf(splits);
  }

  public int findShard(int titleId, long localityKey) {
    TitleSplit split = splits.get(titleId);
    return split == null ? directory.findShard(titleId, 0) : split.findShard(localityKey);
  }
}
