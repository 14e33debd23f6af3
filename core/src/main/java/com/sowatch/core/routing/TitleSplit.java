package com.sowatch.core.routing;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.sowatch.protocol.Arguments;
import java.util.List;

/**
 * A hot title's viewers, divided by {@link LocalityKey}.
 *
 * @param partitions in ascending order of {@code firstKey}, starting at 0
 */
public record TitleSplit(List<Partition> partitions) {
  /**
   * The viewers from {@code firstKey} up to the next partition's, and the shard that hosts them.
   */
  public record Partition(
      @JsonFormat(shape = JsonFormat.Shape.STRING) long firstKey, int shardId) {}

  public TitleSplit {
    partitions = List.copyOf(partitions);
    if (partitions.isEmpty() || partitions.getFirst().firstKey() != 0) {
      throw new IllegalArgumentException("the first partition must have firstKey 0");
    }
    for (int i = 1; i < partitions.size(); i++) {
      Arguments.checkRange(
          "firstKey",
          partitions.get(i).firstKey(),
          partitions.get(i - 1).firstKey() + 1,
          Long.MAX_VALUE);
    }
  }

  /** Returns the split that keeps all viewers together, on {@code shardId}. */
  static TitleSplit createWhole(int shardId) {
    return new TitleSplit(List.of(new Partition(0, shardId)));
  }

  boolean containsShard(int shardId) {
    return partitions.stream().anyMatch(partition -> partition.shardId() == shardId);
  }

  TitleSplit replaceShard(int oldShardId, int newShardId) {
    return new TitleSplit(
        partitions.stream()
            .map(each ->
                each.shardId() == oldShardId ? new Partition(each.firstKey(), newShardId) : each)
            .toList());
  }

  public int findShard(long localityKey) {
    int index = partitions.size() - 1;
    while (partitions.get(index).firstKey() > localityKey) {
      index--;
    }
    return partitions.get(index).shardId();
  }
}
