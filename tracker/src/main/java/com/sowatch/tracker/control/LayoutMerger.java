package com.sowatch.tracker.control;

import com.sowatch.core.routing.TitleSplit;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.replication.Replica;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a second founding's shard count, nodes and pinned splits to the first's layout. The
 * control leader then carries them out as it does an operator's commands.
 */
final class LayoutMerger {
  private static final Logger LOG = LoggerFactory.getLogger(LayoutMerger.class);
  private static final String PENDING_SHARD_COUNT_KEY = "control/pending-shard-count";

  private final ControlTable source;
  private final Layout sourceLayout;
  private final ControlTable target;

  LayoutMerger(ControlTable source, Layout sourceLayout, ControlTable target) {
    this.source = source;
    this.sourceLayout = sourceLayout;
    this.target = target;
  }

  /** No added shard is placed on {@code downIds}. */
  Layout mergeShardCount(ControlStore.Draft draft, Layout layout, Set<Integer> downIds) {
    int shardCount = sourceLayout.addedShardCount() == 0 ? 0 : sourceLayout.getShards().size();
    return addShardsOrDefer(draft, layout, shardCount, downIds);
  }

  /** On the control leader, starts an addition of shards that a merge has had to defer. */
  static void addPendingShards(ControlStore store, Setting<Layout> layout, Set<Integer> downIds)
      throws InterruptedException {
    if (store.getValue(PENDING_SHARD_COUNT_KEY) != null && layout.getValue().addition() == null) {
      store.runTransaction(draft ->
          layout.applyChange(draft, current -> addShardsOrDefer(draft, current, 0, downIds)));
    }
  }

  /** The merge cannot wait: an earlier addition may need the trackers that it lets rejoin. */
  private static Layout addShardsOrDefer(
      ControlStore.Draft draft, Layout layout, int minShardCount, Set<Integer> downIds) {
    String text = draft.getValue(PENDING_SHARD_COUNT_KEY);
    int pendingCount = text == null ? 0 : Integer.parseInt(text);
    int shardCount = Math.max(layout.getShards().size(), Math.max(minShardCount, pendingCount));
    List<Integer> hostIds =
        layout.getMembers().stream()
            .filter(node -> node.state() == TrackerNode.State.ACTIVE)
            .map(TrackerNode::id)
            .filter(nodeId -> !downIds.contains(nodeId))
            .toList();
    try {
      Layout result = Operations.addShards(layout, shardCount, hostIds);
      if (text != null) {
        draft.putValue(PENDING_SHARD_COUNT_KEY, null);
      }
      return result;
    } catch (IllegalArgumentException e) {
      if (shardCount != pendingCount) {
        LOG.warn("the second founding's {} shards are deferred: {}", shardCount, e.getMessage());
        draft.putValue(PENDING_SHARD_COUNT_KEY, Integer.toString(shardCount));
      }
      return layout;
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
