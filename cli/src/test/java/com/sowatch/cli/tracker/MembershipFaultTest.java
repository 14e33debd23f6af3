package com.sowatch.cli.tracker;

import static com.sowatch.cli.tracker.ControlFailureTest.createRegistration;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.cli.CommandRunner;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalTracker;
import com.sowatch.testing.ExpectedFailure;
import com.sowatch.tracker.map.MapClient;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Faults during foundings and recoveries, on real processes. */
@Timeout(300)
class MembershipFaultTest {
  /** Puts the three founders in one zone, and each later tracker in its own. */
  private static final String ZONES_TAG = "zones";

  @TempDir Path directory;
  private LocalCluster cluster;

  @BeforeEach
  void startCluster(TestInfo test) throws Exception {
    boolean hasZones = test.getTags().contains(ZONES_TAG);
    cluster =
        LocalCluster.start(
            new LocalCluster.Settings(directory, 3, 1),
            nodeId ->
                hasZones
                    ? Map.of("zone", "zone-" + Math.max(3, nodeId))
                    : Map.of("replacement_timeout_seconds", 3));
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  @ExpectedFailure("control-1")
  void foundingsWithoutZonesOrQuorumKeepBothTitles() throws Exception {
    cluster.getAdminClient().registerTitle(createRegistration("first"));
    addFourthTracker();
    restartFoundersEmpty();
    cluster.waitUntilReady();
    cluster.getAdminClient().registerTitle(createRegistration("second"));

    cluster.getTracker(4).start();

    assertThatNoException()
        .isThrownBy(() ->
            await()
                .atMost(Duration.ofSeconds(25))
                .ignoreExceptions()
                .until(() -> cluster.getAdminClient().listTitles().size() == 2));
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void secondFoundingIsReportedAndRefusesWrites() throws Exception {
    cluster.getAdminClient().registerTitle(createRegistration("first"));
    addFourthTracker();
    restartFoundersEmpty();
    cluster.waitUntilReady();

    cluster.getTracker(4).start();

    cluster.waitForStatus(
        s -> s.nodes().stream().allMatch(node -> node.health().contains("founded twice")));
    assertThatIOException()
        .isThrownBy(() -> cluster.getAdminClient().registerTitle(createRegistration("second")));
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  @Tag(ZONES_TAG)
  void secondFoundingRejoinsFirstWithItsTitles() throws Exception {
    CatalogueEntry first = cluster.getAdminClient().registerTitle(createRegistration("first"));
    MapWriteTest.pushMaps(new MapClient(cluster.getAdminClient()), 50, false);
    cluster.addTracker();
    cluster.addTracker();
    waitForTrackers(5);
    restartFoundersEmpty();
    waitForTrackers(3);
    CatalogueEntry second = cluster.getAdminClient().registerTitle(createRegistration("second"));
    var runner = CommandRunner.forCluster(cluster);
    runner.runCommand("policy", "block-peer", "5000000002", "--force");
    var maps = new MapClient(cluster.getAdminClient());
    MapWriteTest.pushMaps(maps, 60, false);
    long secondVersion = MapWriteTest.pushMaps(maps, 70, true);

    cluster.getTracker(4).start();
    cluster.getTracker(5).start();

    waitForTrackers(5);
    cluster.waitForStatus(s -> s.nodes().stream().allMatch(n -> n.mapVersion() > secondVersion));
    assertThat(runner.runCommand("policy", "show")).contains("5000000002");
    var networkMap = new ByteArrayOutputStream();
    maps.exportMap("network-map", maps.getActiveVersion().version(), null, networkMap);
    assertThat(networkMap.toString(StandardCharsets.UTF_8)).contains("0.0.0.0/0");
    MapWriteTest.pushMaps(maps, 80, true);
    // No revision of the second founding's only epoch reaches this.
    assertThat(cluster.waitUntilReady().routingVersion()).isGreaterThan(1L << 32);
    for (LocalTracker tracker : cluster.getTrackers()) {
      try (AdminClient client = createClient(tracker)) {
        assertThat(client.listTitles()).containsExactly(first, second);
      }
    }
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  @Tag(ZONES_TAG)
  void secondFoundingRejoinsFirstWithItsLayout() throws Exception {
    cluster.addTracker();
    cluster.addTracker();
    waitForTrackers(5);
    var runner = CommandRunner.forCluster(cluster);
    runner.runCommand("shard", "grow", 2);
    waitForTrackers(5);
    restartFoundersEmpty();
    waitForTrackers(3);
    cluster.getAdminClient().registerTitle(createRegistration("second"));
    runner.runCommand("shard", "grow", 3);
    waitForTrackers(3);
    runner.runCommand("title", "split", "second", "--partitions", 2);
    runner.runCommand("node", "drain", 2);

    cluster.getTracker(4).start();
    cluster.getTracker(5).start();

    waitForTrackers(5);
    ClusterStatus status = cluster.waitUntilReady();
    assertThat(status.groups()).hasSize(4);
    assertThat(status.nodes().get(1).state()).isEqualTo("draining");
    assertThat(status.hotTitles()).singleElement().matches(title -> title.partitionCount() == 2);
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  @Tag(ZONES_TAG)
  void mapRequestsWaitForTheMergeOfTheMaps() throws Exception {
    MapWriteTest.pushMaps(new MapClient(cluster.getAdminClient()), 50, false);
    cluster.addTracker();
    cluster.addTracker();
    waitForTrackers(5);
    restartFoundersEmpty();
    waitForTrackers(3);
    var maps = new MapClient(cluster.getAdminClient());
    MapWriteTest.pushMaps(maps, 60, false);
    long secondVersion = MapWriteTest.pushMaps(maps, 70, true);
    cluster.waitForStatus(s -> s.nodes().stream().allMatch(n -> n.mapVersion() == secondVersion));
    // Without their files, the founders rejoin but cannot merge the maps.
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      Files.move(getDataDirectory(nodeId).resolve("maps"), directory.resolve("maps-" + nodeId));
    }

    cluster.getTracker(4).start();
    cluster.getTracker(5).start();
    waitForTrackers(5);

    assertThat(sendRequest("DELETE", "/v1/maps/subscription", 30)).isEqualTo(503);
    assertThat(sendRequest("GET", "/v1/maps/version", 30)).isEqualTo(503);
    for (String path : List.of("/v1/maps", "/alto/network-map")) {
      assertThatThrownBy(() -> sendRequest("GET", path, 2))
          .isInstanceOf(HttpTimeoutException.class);
    }

    cluster.getTracker(2).kill();
    try (var discarded = Files.newDirectoryStream(getDataDirectory(2), "discarded-*")) {
      Path mapDirectory = discarded.iterator().next().resolve("maps");
      Files.move(directory.resolve("maps-2"), mapDirectory, StandardCopyOption.REPLACE_EXISTING);
    }
    cluster.getTracker(2).start();
    cluster.waitForStatus(s -> s.nodes().stream().allMatch(n -> n.mapVersion() > secondVersion));
    assertThat(maps.getActiveVersion().version()).isGreaterThan(secondVersion);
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
      lost.forEach(LocalTracker::kill);
      assertThatIOException()
          .isThrownBy(() ->
              client.sendUnguardedJson(
                  "PUT", "/v1/policy/server-price", Map.of("server_price", 7), Map.class));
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

  private Path getDataDirectory(int nodeId) {
    return cluster.getTracker(nodeId).getConfig().dataDirectory();
  }

  /** Returns the status of tracker 1's response. */
  private int sendRequest(String method, String path, int timeoutSeconds) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(cluster.getTracker(1).getAdminUrl().resolve(path))
            .method(method, HttpRequest.BodyPublishers.noBody())
            .header(
                "Authorization", "Bearer " + Files.readString(cluster.getCredentialFile()).strip())
            .timeout(Duration.ofSeconds(timeoutSeconds))
            .build();
    try (var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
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

  private void restartFoundersEmpty() throws Exception {
    cluster.getTracker(4).stop();
    cluster.getTrackers().forEach(LocalTracker::kill);
    for (LocalTracker tracker : cluster.getTrackers().subList(0, 3)) {
      tracker.emptyDisk();
      tracker.start();
    }
  }
}
