package com.sowatch.cli.tracker;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.admin.Deadline;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import com.sowatch.tracker.admin.ClusterRoutes;
import com.sowatch.tracker.control.TrackerNode;
import com.sowatch.tracker.control.WriteGuard;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Changes the cluster's membership. A tracker is added by starting it. */
@Command(
    name = "node",
    description = "Drain, resume or remove a tracker, or recover a lost quorum.")
public final class NodeCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int CONFIRMATION_COUNT = 5;

  /** The options of a change that the cluster carries out in the background. */
  static final class ChangeOptions {
    @Parameters(paramLabel = "NODE_ID", description = "The tracker's node_id.")
    int nodeId;

    @Option(
        names = "--wait",
        paramLabel = "SECONDS",
        description = "How long to wait for the change; 0 only requests it. Default: 600.")
    int timeoutSeconds = 600;

    @Mixin final AdminOptions admin = new AdminOptions();
    @Mixin final OutputOptions output = new OutputOptions();
  }

  private record Change(int nodeId, TrackerNode.State state, boolean isComplete) {}

  @Command(
      name = "drain",
      description = "Move a tracker's leaderships away, and its replicas if others can take them.")
  void drainNode(@Mixin ChangeOptions options) throws IOException, InterruptedException {
    changeState(options, TrackerNode.State.DRAINING, "drained");
  }

  @Command(name = "resume", description = "Let a drained tracker take replicas and lead again.")
  void resumeNode(@Mixin ChangeOptions options) throws IOException, InterruptedException {
    changeState(options, TrackerNode.State.ACTIVE, "active");
  }

  @Command(
      name = "remove",
      description = "Rebuild a running or dead tracker's replicas elsewhere, and retire its id.")
  void removeNode(@Mixin ChangeOptions options) throws IOException, InterruptedException {
    changeState(options, TrackerNode.State.REMOVING, "removed, and its process can be stopped");
  }

  @Command(
      name = "recover",
      description = {
        "Restart groups that lost their quorum, from the surviving replicas.",
        "Reports, admin writes and map pushes that only the lost trackers held are lost.",
        "Never start those trackers again."
      })
  void recoverQuorum(
      @Parameters(arity = "0..*", paramLabel = "LOST_NODE_ID", description = "The lost trackers.")
          @Nullable List<Integer> lostIds,
      @Option(names = "--accept-data-loss", required = true, description = "Confirm the above.")
          boolean isConfirmed,
      @Mixin AdminOptions admin,
      @Mixin OutputOptions output)
      throws IOException {
    if (!isConfirmed) {
      throw new IllegalArgumentException("a forced recovery requires --accept-data-loss");
    }
    try (AdminClient client = admin.createClient()) {
      var request =
          new ClusterRoutes.RecoveryRequest(lostIds == null ? Set.of() : Set.copyOf(lostIds));
      List<String> groupIds = client.forceRecovery(request);
      output.printResult(
          groupIds,
          groupIds.isEmpty()
              ? "every group has a quorum; none was forced"
              : "recovered groups %s; start a new tracker for each lost one, and repeat the writes that only those had"
                  .formatted(groupIds));
    }
  }

  private static void changeState(ChangeOptions options, TrackerNode.State state, String outcome)
      throws IOException, InterruptedException {
    int nodeId = options.nodeId;
    try (AdminClient client = options.admin.createClient()) {
      var request = new ClusterRoutes.StateRequest(state);
      client.sendJson("PUT", "/v1/nodes/" + nodeId + "/state", request, TrackerNode.class);
      boolean waits = options.timeoutSeconds > 0;
      if (waits) {
        awaitChange(client, nodeId, state, options.timeoutSeconds);
      }
      options.output.printResult(
          new Change(nodeId, state, waits),
          "node " + nodeId + (waits ? " is " + outcome : ": the change has started"));
    }
  }

  static void awaitChange(
      AdminClient client, int nodeId, TrackerNode.State state, int timeoutSeconds)
      throws IOException, InterruptedException {
    var deadline = Deadline.after(Duration.ofSeconds(timeoutSeconds));
    ClusterStatus status = client.getStatus();
    int completeCount = 0;
    int pollCount = 0;
    while (true) {
      if (state == TrackerNode.State.REMOVING && isComplete(status, nodeId, state)) {
        // A tracker that is behind may never have heard of the node. This one is then current.
        var _ = client.getJson(WriteGuard.BASE_PATH, Long.class);
        status = client.getStatus();
      }
      completeCount = isComplete(status, nodeId, state) ? completeCount + 1 : 0;
      // No move is due to a tracker that has missed a poll, although it may answer the next.
      boolean isConclusive =
          state != TrackerNode.State.DRAINING
              || status.nodes().stream().allMatch(node -> node.health().equals("ready"));
      if (completeCount >= (isConclusive ? 1 : CONFIRMATION_COUNT)) {
        return;
      }
      // Each status makes the trackers check their copies.
      Thread.sleep(POLL_INTERVAL.multipliedBy(Math.clamp(++pollCount / 10, 1, 6)));
      try {
        status = completeCount > 0 ? client.getStatus() : deadline.runRequest(client::getStatus);
      } catch (TimeoutException _) {
        throw new IOException(
            "node %d is still changing after %d s; see `sowatch status`%s"
                .formatted(
                    nodeId,
                    timeoutSeconds,
                    status.warnings().stream()
                        .map(text -> "\n" + text)
                        .collect(Collectors.joining())));
      }
    }
  }

  private static boolean isComplete(ClusterStatus status, int nodeId, TrackerNode.State state) {
    Optional<ClusterStatus.Node> node =
        status.nodes().stream().filter(each -> each.id() == nodeId).findAny();
    return switch (state) {
      case ACTIVE -> status.isBalanced();
      case DRAINING ->
          status.isBalanced()
              && node.stream().noneMatch(each -> each.state().equals("active")) // A stale layout.
              && status.groups().stream().noneMatch(group -> mayLeadGroup(nodeId, group));
      case REMOVING, REMOVED -> node.isEmpty();
    };
  }

  /** A leader that has missed the poll shows as none. */
  private static boolean mayLeadGroup(int nodeId, ClusterStatus.Group group) {
    return group.leaderId() == nodeId
        || (group.leaderId() < 0 && "unreachable".equals(group.roles().get(nodeId)));
  }
}
