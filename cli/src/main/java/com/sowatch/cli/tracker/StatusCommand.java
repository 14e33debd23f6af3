package com.sowatch.cli.tracker;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Prints the cluster's status. */
@Command(
    name = "status",
    description = "Show nodes, shards and hot titles. Exits with 3 unless every replica is ready.")
public final class StatusCommand implements Callable<Integer> {
  private static final int NOT_READY_STATUS = 3;

  @Mixin final AdminOptions admin = new AdminOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    try (AdminClient client = admin.createClient()) {
      ClusterStatus status = client.getStatus();
      String summary =
          "cluster %s is %s%s (as seen by node %d)\n"
              .formatted(
                  status.clusterId(),
                  status.isReady() ? "ready" : "DEGRADED",
                  status.isBalanced() ? "" : ", and rebalancing",
                  status.reportingNodeId());
      output.printResult(
          status,
          String.join(
              "\n", summary, formatNodes(status), formatGroups(status), formatTitles(status)));
      return status.isReady() ? 0 : NOT_READY_STATUS;
    }
  }

  private static String formatNodes(ClusterStatus status) {
    var table =
        new TextTable(
            "NODE", "ZONE", "STATE", "ADMIN", "REPLICAS", "LEADS", "MAP", "KEYS", "HEALTH");
    for (ClusterStatus.Node node : status.nodes()) {
      table.addRow(
          node.id(),
          Objects.requireNonNullElse(node.zone(), "-"),
          node.state(),
          node.adminUrl(),
          node.replicaCount(),
          node.leaderCount(),
          formatOptional(node.mapVersion()),
          node.keyIds(),
          node.health());
    }
    return table.toString();
  }

  private static String formatGroups(ClusterStatus status) {
    var table =
        new TextTable("GROUP", "LEADER", "SUCCESSOR", "TERM", "VIEWERS", "LEASES", "REPLICAS");
    for (ClusterStatus.Group group : status.groups()) {
      table.addRow(
          group.id(),
          formatOptional(group.leaderId()),
          formatOptional(group.successorId()),
          group.term(),
          group.viewerCount(),
          group.leaseCount(),
          group.roles().entrySet().stream()
              .map(role ->
                  role.getKey()
                      + ":"
                      + role.getValue()
                      + (group.voterIds().isEmpty() || group.voterIds().contains(role.getKey())
                          ? ""
                          : ",non-voting"))
              .collect(Collectors.joining(" ")));
    }
    return table.toString();
  }

  private static String formatTitles(ClusterStatus status) {
    var table = new TextTable("TITLE", "VIEWERS", "JOINS/S", "PARTITIONS", "NAME");
    for (ClusterStatus.HotTitle title : status.hotTitles()) {
      table.addRow(
          title.id(),
          title.viewerCount(),
          Math.round(title.joinsPerSecond()),
          title.partitionCount(),
          Objects.requireNonNullElse(title.name(), "-"));
    }
    return status.hotTitles().isEmpty() ? "" : table.toString();
  }

  private static String formatOptional(long value) {
    return value < 0 ? "-" : Long.toString(value);
  }
}
