package com.sowatch.tracker.control;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells a tracker whose addresses have changed from a second process with a running tracker's node
 * id. The two would replace each other's addresses without end, and both vote. A stored layout
 * proves nothing, since this process may have been replaced while it was down. Thread-safe.
 */
final class DuplicateIdDetector {
  static final Duration INTERVAL = Duration.ofMillis(500);

  /** Above the duration of a check in which members do not answer. */
  private static final Duration RESULT_VALIDITY = Duration.ofSeconds(6);

  private static final NodeRpc.Method<Integer, TrackerNode> DESCRIBE_NODE =
      new NodeRpc.Method<>(
          "node.describe", Integer.class, TrackerNode.class, Duration.ofSeconds(2));

  private final TrackerNode self;
  private final Setting<Layout> layout;
  private final BooleanSupplier isLayoutConfirmed;
  private final NodeRpc rpc;
  private volatile @Nullable Result result;

  /**
   * The outcome of one check.
   *
   * @param layoutEntry what the layout had for this node id
   * @param isConclusive false if no member answered
   */
  private record Result(
      @Nullable TrackerNode layoutEntry, boolean isConclusive, String problem, long timeNs) {
    boolean permits(@Nullable TrackerNode currentEntry) {
      return problem.isEmpty() && Objects.equals(layoutEntry, currentEntry);
    }
  }

  DuplicateIdDetector(
      TrackerNode self, Setting<Layout> layout, BooleanSupplier isLayoutConfirmed, NodeRpc rpc) {
    this.self = self;
    this.layout = layout;
    this.isLayoutConfirmed = isLayoutConfirmed;
    this.rpc = rpc;
    rpc.registerHandler(
        DESCRIBE_NODE,
        nodeId -> nodeId == self.id() ? self : rpc.callNode(nodeId, DESCRIBE_NODE, nodeId));
  }

  /** Unless a confirmed layout describes this process, asks the members which one they reach. */
  void checkNodeId() throws InterruptedException {
    if (!layout.hasValue()) {
      return;
    }
    boolean isConfirmed = isLayoutConfirmed.getAsBoolean();
    Layout current = layout.getValue();
    List<Integer> otherIds =
        isConfirmed && matchesLayout(current)
            ? List.of()
            : current.getMemberIds().stream().filter(nodeId -> nodeId != self.id()).toList();
    // A member that reaches no such process fails the second request, as one that is down does.
    Set<Integer> runningIds = rpc.callEachNode(otherIds, DESCRIBE_NODE, nodeId -> nodeId).keySet();

    String problem =
        rpc.callNodes(runningIds, DESCRIBE_NODE, self.id()).values().stream()
            .filter(node -> !node.equals(self))
            .map(node -> "the tracker at " + node.adminUrl() + " already has node_id " + self.id())
            .findFirst()
            .orElse("");
    result =
        new Result(
            findLayoutEntry(current),
            otherIds.isEmpty() || !runningIds.isEmpty(),
            problem,
            System.nanoTime());
  }

  /** Returns whether this process may take the node id from any other that has it. */
  boolean ownsNodeId() {
    // First, so that the layout is at least as new as the confirmation.
    boolean isConfirmed = isLayoutConfirmed.getAsBoolean();
    Layout current = layout.getValue();
    Result last = result;
    return (isConfirmed && matchesLayout(current))
        || (last != null
            && last.isConclusive
            && last.permits(findLayoutEntry(current))
            && System.nanoTime() - last.timeNs < RESULT_VALIDITY.toNanos());
  }

  /** A forced recovery needs running replicas, even if no member is left to ask. */
  boolean mayStartReplicas(Layout current) {
    Result last = result;
    return matchesLayout(current) || (last != null && last.permits(findLayoutEntry(current)));
  }

  /** Names the other process, or returns an empty string. */
  String findProblem() {
    Result last = result;
    return last == null ? "" : last.problem;
  }

  private boolean matchesLayout(Layout current) {
    TrackerNode known = findLayoutEntry(current);
    return known == null || known.equals(self);
  }

  private @Nullable TrackerNode findLayoutEntry(Layout current) {
    TrackerNode known = current.nodes().get(self.id());
    return known == null ? null : known.withState(self.state());
  }
}
