package com.sowatch.cli.tracker;

import static com.sowatch.cli.tracker.ControlFailureTest.createRegistration;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.cli.CommandRunner;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalTracker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Faults that end without an operator, on real processes. Each test leaves the cluster ready. */
@Timeout(300)
class AutomaticRecoveryTest {
  private static final List<CatalogueEntry> ACKNOWLEDGED_ENTRIES = new ArrayList<>();
  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    // The replacement timeout also bounds the wait before a replica is fenced.
    cluster =
        LocalCluster.start(
            new LocalCluster.Settings(directory.resolve("cluster"), 3, 3),
            nodeId -> Map.of("zone", "zone-" + nodeId, "replacement_timeout_seconds", 2));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @AfterEach
  void assertNothingWasLost() throws Exception {
    ClusterStatus status = cluster.waitUntilReady();
    registerTitle();

    assertThat(status.groups()).allMatch(group -> group.voterIds().size() == 3);
    assertThat(cluster.getAdminClient().listTitles()).containsAll(ACKNOWLEDGED_ENTRIES);
  }

  @Test
  void trackerRestartsWhileAnotherIsDead() throws Exception {
    cluster.getTracker(3).kill();
    cluster.waitForStatus(
        s -> s.groups().stream().allMatch(group -> group.voterIds().equals(List.of(1, 2))));
    registerTitle();
    assertThat(CommandRunner.forCluster(cluster).tryCommand("status").output())
        .contains("zone-3", "3:unreachable,non-voting");

    cluster.getTracker(2).kill();
    cluster.getTracker(2).start();

    cluster.waitForStatus(s -> s.nodes().get(1).health().equals("ready"));
    registerTitle();
    cluster.getTracker(3).start();
  }

  @Test
  void trackerRestartsAsAnotherDies() throws Exception {
    cluster.getTracker(2).kill();
    cluster.getTracker(3).kill();

    cluster.getTracker(2).start();

    cluster.waitForStatus(
        s -> s.groups().stream().allMatch(group -> group.voterIds().equals(List.of(1, 2))));
    registerTitle();
    cluster.getTracker(3).start();
  }

  /** A tracker that returns from a lost history leaves these files. */
  @Test
  void shardWhoseReplicasWereAllDiscardedStartsAgain() throws Exception {
    for (LocalTracker tracker : cluster.getTrackers()) {
      tracker.kill();
    }

    for (LocalTracker tracker : cluster.getTrackers()) {
      Path groups = tracker.getConfig().dataDirectory().resolve("replication/groups");
      Files.move(groups.resolve("shard-1"), groups.resolve("shard-1.corrupt"));
      Files.write(groups.resolve("shard-1.discarded"), new byte[0]);
      tracker.start();
    }
  }

  @Test
  void everyDiskIsFullForAWhile() throws Exception {
    for (LocalTracker tracker : cluster.getTrackers()) {
      limitFileSize(tracker, "0");
    }

    // A write makes the control group's replicas fail.
    var write =
        Thread.startVirtualThread(() ->
            catchThrowable(() ->
                cluster.getAdminClient().registerTitle(createRegistration("unknown outcome"))));
    cluster.waitForStatus(s -> s.groups().getLast().roles().containsValue("quarantined"));

    for (LocalTracker tracker : cluster.getTrackers()) {
      limitFileSize(tracker, "unlimited");
    }
    write.join();
  }

  @Test
  void leaderThatCannotStoreMapHandsOverAndIsNotReady() throws Exception {
    Path maps = cluster.getTracker(3).getConfig().dataDirectory().resolve("maps");
    Path movedMaps = Files.move(maps, maps.resolveSibling("unavailable"));
    assertThat(cluster.getAdminClient().getStatus().nodes().get(2).leaderCount()).isPositive();

    pushMaps();

    ClusterStatus status = cluster.waitForStatus(s -> s.nodes().get(2).leaderCount() == 0);
    assertThat(status.isReady()).isFalse();
    assertThat(status.nodes().get(2).health()).contains("has map version 0 of 1");
    Files.move(movedMaps, maps);
  }

  @Test
  void emptyDiskFindsClusterWhoseSeedsAreGone() throws Exception {
    LocalTracker tracker = cluster.getTracker(3);
    Path configFile = tracker.getLogFile().resolveSibling("tracker.yaml");
    String seeds = "seeds: {9: '" + cluster.reservePorts().getAddress(0) + "'}\n";
    String config = Files.readString(configFile).replaceFirst("seeds:\n(  .*\n)+", seeds);
    assertThat(config).contains(seeds);
    tracker.kill();
    tracker.emptyDisk();
    Files.writeString(configFile, config);

    tracker.start();

    cluster.waitForStatus(s -> s.nodes().get(2).health().equals("ready"));
  }

  private static void registerTitle() throws IOException {
    var registration = createRegistration("title " + ACKNOWLEDGED_ENTRIES.size());
    ACKNOWLEDGED_ENTRIES.add(cluster.getAdminClient().registerTitle(registration));
  }

  private static void pushMaps() throws IOException {
    Path table =
        Files.writeString(
            directory.resolve("prefixes.csv"), "prefix,group,metro,isp\n127.0.1.0/24,a,a,a\n");
    Path maps = directory.resolve("maps");
    CommandRunner.runLocal("map", "import", table, "--output-directory", maps);
    CommandRunner.forCluster(cluster)
        .runCommand("map", "push", maps.resolve("network-map.json"), maps.resolve("cost-map.json"));
  }

  /** With a limit of 0 bytes, every write to a file fails. Unlike a mount, it needs no root. */
  private static void limitFileSize(LocalTracker tracker, String limit) throws Exception {
    String processId = Long.toString(tracker.getProcess().getProcessId());
    var command = new ProcessBuilder("prlimit", "--pid", processId, "--fsize=" + limit + ":");
    assertThat(command.start().waitFor()).isZero();
  }
}
