package com.sowatch.tracker.control;

import com.sowatch.core.routing.TitleSplit;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.replication.Replica;
import com.sowatch.replication.ReplicationException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Applies a second founding's shard count, nodes and pinned splits to the first's layout. The
 * control leader then carries them out as it does an operator's commands.
 */
final class LayoutMerger {
  private final ControlTable source;
  private final Layout sourceLayout;
  private final ControlTable target;

  LayoutMerger(ControlTable source, Layout sourceLayout, ControlTable target) {
    this.source = source;
    this.sourceLayout = sourceLayout;
    this.target = target;
  }

  /**
   * Throws {@link ReplicationException} while {@code layout} cannot grow. No added shard is placed
   * on {@code downIds}.
   */
  Layout mergeShardCount(Layout layout, Set<Integer> downIds) {
    int shardCount = sourceLayout.getShards().size();
    if (sourceLayout.addedShardCount() == 0 || shardCount <= layout.getShards().size()) {
      return layout;
    }
    List<Integer> hostIds =
        layout.getMembers().stream()
            .filter(node -> node.state() == TrackerNode.State.ACTIVE)
            .map(TrackerNode::id)
            .filter(nodeId -> !downIds.contains(nodeId))
            .toList();
    try {
      return Operations.addShards(layout, shardCount, hostIds);
    } catch (IllegalArgumentException e) {
      throw new ReplicationException(
          SecondFounding.REFUSAL_PREFIX + "it has " + shardCount + " shards, and " + e.getMessage(),
          e);
    }
  }

  /** A tracker that joined only the second founding becomes a member, and so is told to rejoin. */
  Layout mergeNodes(Layout layout) {
    Layout result = layout;
    for (TrackerNode node : sourceLayout.nodes().values()) {
      TrackerNode known = layout.nodes().get(node.id());
      String subject = "nodes/" + node.id();
      if (known == null) {
        result = result.withNode(node);
      } else if (known.state() != TrackerNode.State.REMOVED
          && WriteGuard.findWriteTimeMs(source, subject)
              > WriteGuard.findWriteTimeMs(target, subject)) {
        // The node may still have replicas in the first cluster.
        boolean isRemoved = node.state() == TrackerNode.State.REMOVED;
        result =
            result.withNode(known.withState(isRemoved ? TrackerNode.State.REMOVING : node.state()));
      }
    }
    return result;
  }

  /**
   * As in a restore, a split has at most as many partitions as there are announced shards. Its
   * boundaries are still those of the second founding's map.
   */
  Layout mergeSplits(Layout layout, IntUnaryOperator mergedTitleIds) {
    TrackerDirectory directory = layout.createRouting(0, _ -> Replica.NO_LEADER).directory();
    Map<Integer, TitleSplit> splits = new HashMap<>(layout.splits());
    Map<Integer, Long> pinsMs = new HashMap<>(layout.splitPinsMs());
    sourceLayout
        .splitPinsMs()
        .forEach((sourceId, untilMs) -> {
          int titleId = mergedTitleIds.applyAsInt(sourceId);
          TitleSplit split = sourceLayout.splits().get(sourceId);
          if (split != null
              && directory.getShardCount() > 1
              && WriteGuard.findWriteTimeMs(source, "splits/" + sourceId)
                  >= WriteGuard.findWriteTimeMs(target, "splits/" + titleId)) {
            splits.put(titleId, placeSplit(split, titleId, directory));
            pinsMs.put(titleId, untilMs);
          }
        });
    return layout.withSplits(splits, pinsMs);
  }

  private static TitleSplit placeSplit(TitleSplit split, int titleId, TrackerDirectory directory) {
    return new TitleSplit(
        IntStream.range(0, Math.min(split.partitions().size(), directory.getShardCount()))
            .mapToObj(rank ->
                new TitleSplit.Partition(
                    split.partitions().get(rank).firstKey(), directory.findShard(titleId, rank)))
            .toList());
  }
}
