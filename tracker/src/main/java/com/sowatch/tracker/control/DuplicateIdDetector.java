package com.sowatch.tracker.control;

import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tells a tracker whose addresses have changed from a second process with a running tracker's node
 * id. The two would replace each other's addresses without end, and both vote. Thread-safe.
 */
final class DuplicateIdDetector {
  private static final NodeRpc.Method<Integer, TrackerNode> DESCRIBE_NODE =
      new NodeRpc.Method<>(
          "node.describe", Integer.class, TrackerNode.class, Duration.ofSeconds(2));

  private final TrackerNode self;
  private final NodeRpc rpc;

  /** Null before the first check. */
  private volatile @Nullable String problem;

  DuplicateIdDetector(TrackerNode self, NodeRpc rpc) {
    this.self = self;
    this.rpc = rpc;
    rpc.registerHandler(
        DESCRIBE_NODE,
        nodeId -> nodeId == self.id() ? self : rpc.callNode(nodeId, DESCRIBE_NODE, nodeId));
  }

  /** Unless {@code layout} describes this process, asks the members which one they reach. */
  void checkNodeId(Layout layout) throws InterruptedException {
    List<Integer> nodeIds = matchesLayout(layout) ? List.of() : layout.getMemberIds();
    problem =
        rpc.callNodes(nodeIds, DESCRIBE_NODE, self.id()).values().stream()
            .filter(node -> !node.equals(self))
            .map(node -> "the tracker at " + node.adminUrl() + " already has node_id " + self.id())
            .findFirst()
            .orElse("");
  }

  /** Returns whether this process may announce its addresses and start replicas. */
  boolean ownsNodeId(Layout layout) {
    return matchesLayout(layout) || "".equals(problem);
  }

  /** Names the other process, or returns an empty string. */
  String findProblem() {
    return Objects.requireNonNullElse(problem, "");
  }

  private boolean matchesLayout(Layout layout) {
    TrackerNode known = layout.nodes().get(self.id());
    return known == null || known.equals(self.withState(known.state()));
  }
}
