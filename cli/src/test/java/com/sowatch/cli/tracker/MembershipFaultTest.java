package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.MetadataClient;
import com.sowatch.admin.MetadataFile;
import com.sowatch.cli.CommandRunner;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalTracker;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.map.MapClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Faults during recoveries, on real processes. */
@Timeout(300)
class MembershipFaultTest {

  @TempDir Path directory;
  private LocalCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster =
        LocalCluster.start(
            new LocalCluster.Settings(directory, 3, 1),
            _ -> Map.of("replacement_timeout_seconds", 3));
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void recoveryNeedsEveryCopyThatIsNotLostAndRaisesMapVersion() throws Exception {
    addFourthTracker();
    var maps = new MapClient(cluster.getAdminClient());
    long survivingVersion = MapWriteTest.pushMaps(maps, 50, false);
    cluster.waitForStatus(
        s -> s.nodes().stream().allMatch(n -> n.mapVersion() == survivingVersion));
    cluster.getTracker(3).stop();
    long lostVersion = MapWriteTest.pushMaps(maps, 60, false);
    cluster.getTrackers().forEach(LocalTracker::kill);
    cluster.getTracker(3).start();
    cluster.waitForStatus(
        s -> s.groups().stream().allMatch(group -> "recovering".equals(group.roles().get(3))));
    var runner = CommandRunner.forCluster(cluster);

    assertThat(runner.tryCommand("node", "recover", 1, 2, "--accept-data-loss").errors())
        .contains("node 4 may have the latest catalogue");
    ControlFailureTest.assertRecoveryIsUnavailable(cluster);
    assertThat(runner.runCommand("node", "recover", 1, 2, 4, "--accept-data-loss"))
        .contains("[shard-0, control]");

    // Viewers refuse a list from a lower version than they have seen.
    await()
        .atMost(Duration.ofSeconds(30))
        .ignoreExceptions()
        .until(() -> maps.getActiveVersion().version() > lostVersion);
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void restartedSoleSurvivorNamesTheCommandThatStartsIt() throws Exception {
    var maps = new MapClient(cluster.getAdminClient());
    long version = MapWriteTest.pushMaps(maps, 50, false);
    cluster.waitForStatus(s -> s.nodes().stream().allMatch(n -> n.mapVersion() == version));
    cluster.getTracker(1).kill();
    cluster.getTracker(2).kill();
    var runner = CommandRunner.forCluster(cluster);
    runner.runCommand("node", "recover", 1, 2, "--accept-data-loss");
    await().atMost(Duration.ofSeconds(30)).until(() -> maps.getActiveVersion().version() > version);
    LocalTracker survivor = cluster.getTracker(3);
    cluster.waitUntilReady();
    survivor.stop();
    survivor.saveDisk();
    survivor.start();

    recoverSoleSurvivor(runner);
    long lostVersion = MapWriteTest.pushMaps(maps, 60, false);
    survivor.kill();
    survivor.restoreDisk();
    survivor.start();
    recoverSoleSurvivor(runner);

    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> maps.getActiveVersion().version() > lostVersion);
  }

  private void recoverSoleSurvivor(CommandRunner runner) throws Exception {
    await()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(() ->
            assertThat(runner.tryCommand("status").output())
                .contains("run `sowatch node recover --accept-data-loss`"));
    assertThat(runner.runCommand("node", "recover", "--accept-data-loss"))
        .contains("[shard-0, control]");
    cluster.waitUntilReady();
  }

  /** The survivor's saved disk stands for a leader that was cut off while the others went on. */
  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void recoveryKeepsAcknowledgedWriteThatOnlyCopyHas() throws Exception {
    addFourthTracker();
    LocalTracker survivor =
        cluster.getTracker(cluster.waitUntilReady().groups().getLast().leaderId());
    List<LocalTracker> voters = cluster.getTrackers().subList(0, 3);
    List<LocalTracker> lost = voters.stream().filter(each -> !each.equals(survivor)).toList();
    try (AdminClient client = createClient(survivor)) {
      var headers = client.fetchGuardHeaders("/v1/revision");
      var body = HttpRequest.BodyPublishers.ofString("{\"server_price\": 7}");
      lost.forEach(LocalTracker::kill);
      assertThatIOException()
          .isThrownBy(() ->
              client.sendRequest(
                  "/v1/policy/server-price", headers.andThen(request -> request.PUT(body))));
    }
    survivor.kill();
    survivor.saveDisk();
    survivor.emptyDisk();
    for (LocalTracker voter : voters) {
      voter.start();
    }
    cluster.waitUntilReady();
    var runner = CommandRunner.forCluster(cluster);
    runner.runCommand("policy", "block-peer", "5000000001", "--force");
    try (AdminClient client = createClient(cluster.getTracker(4))) {
      assertThat(client.getJson("/v1/policy", Map.class).toString()).contains("5000000001");
    }
    voters.forEach(LocalTracker::kill);
    survivor.restoreDisk();
    survivor.start();
    await()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(() ->
            runner.runCommand(
                "node",
                "recover",
                lost.getFirst().getConfig().nodeId(),
                lost.getLast().getConfig().nodeId(),
                "--accept-data-loss"));

    // A write makes every tracker parse the policy again.
    runner.runCommand("policy", "copy-budget", 5);
    for (LocalTracker tracker : List.of(survivor, cluster.getTracker(4))) {
      try (AdminClient client = createClient(tracker)) {
        assertThat(client.getJson("/v1/policy", Map.class).toString())
            .contains("5000000001", "server_price=2.0");
      }
    }
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void trackerRestartsWhileSeedDoesNotResolve() throws Exception {
    LocalTracker tracker = cluster.getTracker(1);
    Path file = tracker.getLogFile().resolveSibling("tracker.yaml");
    tracker.kill();
    // An invalid literal fails to resolve without a DNS query.
    Files.writeString(
        file,
        Files.readString(file).replace(tracker.getConfig().seeds().get(3), "'[1::2::3]:7401'"));

    tracker.start();

    assertThat(cluster.waitUntilReady().nodes()).allMatch(node -> node.health().equals("ready"));
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void copyThatIsAheadOfRolledBackVotersIsSavedAndNotMerged() throws Exception {
    addFourthTracker();
    var runner = CommandRunner.forCluster(cluster);
    var maps = new MapClient(cluster.getAdminClient());
    MapWriteTest.pushMaps(maps, 50, false);
    cluster.getTrackers().forEach(LocalTracker::kill);
    for (LocalTracker tracker : cluster.getTrackers()) {
      tracker.saveDisk();
      tracker.start();
    }
    waitForTrackers(4);
    long lostVersion = MapWriteTest.pushMaps(maps, 60, false);
    for (int percent = 1; percent <= 20; percent++) {
      runner.runCommand("policy", "copy-budget", percent);
    }
    LocalTracker ahead = cluster.getTracker(4);
    cluster.waitForStatus(s -> s.nodes().stream().allMatch(n -> n.mapVersion() == lostVersion));
    assertThat(readPolicy(ahead)).contains("copy_budget_percent=20");
    String digest = storeManifest(ahead);
    ahead.stop();
    List<LocalTracker> voters = cluster.getTrackers().subList(0, 3);
    voters.forEach(LocalTracker::kill);
    for (LocalTracker voter : voters) {
      voter.restoreDisk();
      voter.start();
    }
    await()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(() -> runner.runCommand("policy", "server-price", 7));

    ahead.start();

    cluster.waitForStatus(s ->
        s.warnings().toString().contains("diverged-")
            && s.nodes().stream().allMatch(node -> node.mapVersion() > lostVersion));
    for (LocalTracker tracker : cluster.getTrackers()) {
      assertThat(readPolicy(tracker)).contains("server_price=7", "copy_budget_percent=0");
    }
    assertThat(exportCosts(maps)).contains(":50").doesNotContain(":60");
    cluster.getTrackers().forEach(LocalTracker::kill);
    for (LocalTracker voter : voters) {
      voter.emptyDisk();
      voter.start();
    }
    try (var saved = Files.newDirectoryStream(ahead.getConfig().dataDirectory(), "diverged-*")) {
      runner.runCommand("cluster", "init", "--from", saved.iterator().next());
    }
    assertThat(readPolicy(voters.getFirst())).contains("copy_budget_percent=20");
    assertThat(exportCosts(maps)).contains(":60");
    assertThat(new MetadataClient(cluster.getAdminClient()).fetchManifest(digest).getDigest())
        .isEqualTo(digest);
  }

  /** Returns the digest. */
  private String storeManifest(LocalTracker tracker) throws IOException {
    Manifest manifest = Manifest.fromHashes(1, 1, new byte[Manifest.HASH_BYTES]);
    byte[] content = new byte[manifest.compressEncoding().remaining()];
    manifest.compressEncoding().get(content);
    cluster
        .getAdminClient()
        .sendRequest(
            tracker.getAdminUrl(),
            MetadataFile.forManifest(manifest.getDigest()).getPath(),
            request -> request.PUT(BodyPublishers.ofByteArray(content)))
        .body()
        .close();
    return manifest.getDigest();
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void emptiedControlGroupWaitsForEveryCopyOrARecovery() throws Exception {
    cluster.addTracker();
    cluster.addTracker();
    waitForTrackers(5);
    var runner = CommandRunner.forCluster(cluster);
    runner.runCommand("policy", "server-price", 7);
    assertThat(readPolicy(cluster.getTracker(4))).contains("server_price=7");
    cluster.getTracker(4).stop();
    cluster.getTrackers().forEach(LocalTracker::kill);
    for (LocalTracker tracker : cluster.getTrackers().subList(0, 3)) {
      tracker.emptyDisk();
      tracker.start();
    }
    cluster.getTracker(4).start();
    cluster.waitForStatus(status -> status.groups().getLast().leaderId() > 0);

    try (AdminClient client = createClient(cluster.getTracker(1))) {
      assertThatIOException().isThrownBy(() -> client.getJson("/v1/policy", Map.class));
    }
    await()
        .atMost(Duration.ofSeconds(90))
        .untilAsserted(() -> runner.runCommand("node", "recover", 5, "--accept-data-loss"));

    runner.runCommand("policy", "copy-budget", 5);
    assertThat(readPolicy(cluster.getTracker(1))).contains("server_price=7");
  }

  private String readPolicy(LocalTracker tracker) throws IOException {
    try (AdminClient client = createClient(tracker)) {
      return client.getJson("/v1/policy", Map.class).toString();
    }
  }

  private String exportCosts(MapClient maps) throws IOException {
    var costs = new ByteArrayOutputStream();
    maps.exportMap("cost-map", maps.getStatus().active().version(), null, costs);
    return Json.MAPPER.readTree(costs.toByteArray()).get("cost-map").toString();
  }

  private AdminClient createClient(LocalTracker tracker) throws IOException {
    String credential = Files.readString(cluster.getCredentialFile());
    return new AdminClient(
        new AdminSettings(List.of(tracker.getAdminUrl()), null), () -> credential);
  }

  private void addFourthTracker() throws Exception {
    cluster.addTracker();
    waitForTrackers(4);
  }

  private void waitForTrackers(int count) throws Exception {
    cluster.waitForStatus(s ->
        s.nodes().size() == count
            && s.areTrackersReady()
            && s.isBalanced()
            && s.nodes().stream().allMatch(node -> node.health().equals("ready")));
  }
}
