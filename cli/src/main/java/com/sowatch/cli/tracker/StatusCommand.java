package com.sowatch.cli.tracker;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueStatus;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.admin.FleetStatus;
import com.sowatch.cli.AdminOptions;
import com.sowatch.cli.OutputOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Prints the cluster's status. */
@Command(
    name = "status",
    description = {
      "Show trackers, shards, servers and hot titles.",
      "Exits with 3 if a replica is not ready or missing, if the control group cannot commit, if"
          + " the trackers' clocks differ, if a title has lost all its servers or origins, if a"
          + " manifest is missing, or if the catalogue has diverged."
    })
public final class StatusCommand implements Callable<Integer> {
  private static final int NOT_READY_STATUS = 3;
  private static final int MAX_FOLLOWER_COUNT = 20;

  @Option(names = "--all-servers", description = "List every server, not only the first 20.")
  boolean listsAllServers;

  @Mixin final AdminOptions admin = new AdminOptions();
  @Mixin final OutputOptions output = new OutputOptions();

  @Override
  public Integer call() throws IOException {
    try (AdminClient client = admin.createClient()) {
      ClusterStatus status = client.getStatus();
      if (listsAllServers) {
        status = status.withFleet(client.getJson("/v1/servers", FleetStatus.class));
      }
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
              "\n",
              summary + formatWarnings(status, listsAllServers),
              formatNodes(status),
              formatGroups(status) + formatClients(status),
              formatFleet(status.fleet()),
              formatTitles(status)));
      return status.isReady() ? 0 : NOT_READY_STATUS;
    }
  }

  private static String formatWarnings(ClusterStatus status, boolean listsAllServers) {
    List<String> warnings = new ArrayList<>(status.warnings());
    FleetStatus fleet = status.fleet();
    if (fleet.unservedTitleCount() > 0) {
      warnings.addFirst(
          "titles without a live server: %d, such as %s"
              .formatted(
                  fleet.unservedTitleCount(), String.join(", ", fleet.unservedTitleNames())));
    }
    CatalogueStatus catalogue = status.catalogue();
    if (catalogue.divergedTitleCount() > 0) {
      warnings.addFirst(
          ("the catalogue has diverged. Titles with writes that the trackers lack: %d, such as %s,"
                  + " on %s. List them with `sowatch catalogue diff`, then run `sowatch catalogue"
                  + " import` or `sowatch catalogue discard`. A lost withdrawal binds only the"
                  + " followers that have it, until you import or repeat it")
              .formatted(
                  catalogue.divergedTitleCount(),
                  String.join(", ", catalogue.divergedTitleNames()),
                  String.join(", ", catalogue.divergedFollowerIds())));
    }
    int followerCount = catalogue.unconfirmedFollowers().size();
    int listedCount = listsAllServers ? followerCount : Math.min(followerCount, MAX_FOLLOWER_COUNT);
    catalogue.unconfirmedFollowers().subList(0, listedCount).stream()
        .map(UnconfirmedFollowers::describeFollower)
        .forEach(warnings::add);
    if (listedCount < followerCount) {
      warnings.add(
          "nor have %d more followers; see --all-servers".formatted(followerCount - listedCount));
    }
    return warnings.stream().map(text -> "warning: " + text + "\n").collect(Collectors.joining());
  }

  private static String formatClients(ClusterStatus status) {
    String counts =
        status.sumClientCounts().entrySet().stream()
            .map(entry -> entry.getValue() + " " + entry.getKey())
            .collect(Collectors.joining(", "));
    return counts.isEmpty() ? "" : "\nclients by reachability: " + counts + "\n";
  }

  private static String formatFleet(FleetStatus fleet) {
    if (fleet.isUnknown()) {
      return "servers: unknown while no shard has a leader\n";
    }
    int omittedCount =
        fleet.liveCount() + fleet.downCount() + fleet.drainedCount() - fleet.servers().size();
    return "servers: %d live, %d down, %d drained; %d of %d slots are leased%s\n"
            .formatted(
                fleet.liveCount(),
                fleet.downCount(),
                fleet.drainedCount(),
                fleet.leaseCount(),
                fleet.slotCount(),
                fleet.omittedShardCount() == 0
                    ? ""
                    : ", without the leases of %d shards that did not answer"
                        .formatted(fleet.omittedShardCount()))
        + formatServers(fleet.servers())
        + (omittedCount > 0 ? "and " + omittedCount + " more; see --all-servers\n" : "");
  }

  static String formatServers(List<FleetStatus.Server> servers) {
    var table = new TextTable("SERVER", "STATE", "ADDRESS", "GROUP", "SLOTS", "LEASES", "TITLES");
    for (FleetStatus.Server server : servers) {
      table.addRow(
          server.id(),
          server.state().name().toLowerCase(Locale.ROOT),
          server.address(),
          server.group(),
          server.slotCount(),
          server.leaseCount(),
          server.titleCount());
    }
    return servers.isEmpty() ? "" : table.toString();
  }

  private static String formatNodes(ClusterStatus status) {
    var table =
        new TextTable(
            "NODE",
            "ZONE",
            "STATE",
            "ADMIN",
            "VERSION",
            "REPLICAS",
            "LEADS",
            "MAP",
            "KEYS",
            "HEALTH");
    for (ClusterStatus.Node node : status.nodes()) {
      table.addRow(
          node.id(),
          Objects.requireNonNullElse(node.zone(), "-"),
          node.state(),
          node.adminUrl(),
          Objects.requireNonNullElse(node.version(), "-"),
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
