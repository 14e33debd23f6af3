package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.cli.CommandRunner;
import com.sowatch.http.HttpError;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalTracker;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Loses the control group and quorums, on real processes. */
@Timeout(300)
class ControlFailureTest {
  @TempDir Path directory;
  private LocalCluster cluster;

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void catalogueSurvivesCrashesAndForcedRecovery() throws Exception {
    // Trackers 1 to 3 form the control group and shard 0; shard 1 is on trackers 4, 1 and 2.
    cluster = LocalCluster.start(new LocalCluster.Settings(directory, 4, 2));
    List<CatalogueEntry> entries = registerConcurrently();
    assertThat(entries.stream().map(entry -> entry.title().id()).distinct().sorted())
        .containsExactlyElementsOf(IntStream.range(0, 10).boxed().toList());
    assertThat(Set.copyOf(entries)).hasSize(10);

    long earlyRevision = cluster.getAdminClient().getJson("/v1/recovery/revision", Long.class);

    // Tracker 3 misses a title, which tracker 4 has only in its copy.
    cluster.getTracker(3).kill();
    try (AdminClient client = createClient(4)) {
      assertThat(client.registerTitle(createRegistration("late")).title().id()).isEqualTo(10);
    }
    cluster.getTracker(1).kill();
    cluster.getTracker(2).kill();
    cluster.getTracker(4).stop();
    cluster.getTracker(4).start();
    cluster.waitForStatus(status -> status.reportingNodeId() == 4);
    assertThat(cluster.getAdminClient().getTitle("late").title().id()).isEqualTo(10);
    long oldRoutingVersion = cluster.getAdminClient().getDirectory().routingVersion();

    var runner = CommandRunner.forCluster(cluster);
    assertThat(runner.tryCommand("node", "recover", 1, 2, "--accept-data-loss").errors())
        .contains("node 3 has a replica of shard-0 but does not answer");
    assertRecoveryIsUnavailable(cluster);
    cluster.getTracker(3).start();
    cluster.waitForStatus(status ->
        status.groups().getLast().roles().get(3).equals("recovering")
            && status.groups().getFirst().roles().get(3).equals("recovering"));
    assertThatThrownBy(() ->
            cluster
                .getAdminClient()
                .sendRequest(
                    "/v1/recovery",
                    request ->
                        request
                            .header(AdminClient.REQUEST_ID_HEADER, AdminClient.createRequestId())
                            .header(AdminClient.BASE_REVISION_HEADER, Long.toString(earlyRevision))
                            .POST(BodyPublishers.ofString("{\"lost_node_ids\": [1, 2]}"))))
        .hasMessageContaining("has changed since this recovery");
    CommandRunner.Result degraded = runner.tryCommand("status");
    assertThat(degraded.status()).isEqualTo(3);
    assertThat(degraded.output())
        .contains("servers: unknown")
        .doesNotContain("without a live server");
    assertThat(runner.runCommand("node", "recover", 1, 2, "--accept-data-loss"))
        .contains("[shard-0, shard-1, control]");

    // A recovery may have lost titles, so at least a sixteenth of the free ids is skipped.
    int nextId = cluster.getAdminClient().registerTitle(createRegistration("next")).title().id();
    assertThat(nextId).isBetween(65_000, 132_000);
    cluster.addTracker();
    ClusterStatus status =
        cluster.waitForStatus(
            s -> s.isReady() && s.groups().stream().allMatch(group -> group.roles().size() == 3));
    assertThat(status.nodes()).extracting(ClusterStatus.Node::id).containsExactly(3, 4, 5);
    assertThat(status.routingVersion()).isGreaterThan(oldRoutingVersion);
    try (AdminClient client = createClient(5)) {
      assertThat(client.listTitles()).hasSize(12).containsAll(entries);
    }

    restoreFromBackup(List.of(3, 4, 5));
    assertThat(cluster.getAdminClient().registerTitle(createRegistration("last")).title().id())
        .isBetween(nextId + 57_000, nextId + 124_000);
  }

  /** Loses every disk, of a cluster whose groups have left their founders. */
  private void restoreFromBackup(List<Integer> nodeIds) throws Exception {
    cluster.getTrackers().forEach(LocalTracker::kill);
    byte[] backup = Files.readAllBytes(getCopyFile(nodeIds.getLast()));
    for (int nodeId : nodeIds) {
      cluster.getTracker(nodeId).emptyDisk();
      Files.createDirectories(getCopyFile(nodeId).getParent());
      Files.write(getCopyFile(nodeId), backup);
      cluster.getTracker(nodeId).start();
    }
    cluster.waitForStatus(
        s -> s.groups().stream().noneMatch(group -> group.roles().containsValue("unreachable")));
    CommandRunner.forCluster(cluster).runCommand("node", "recover", "--accept-data-loss");
    cluster.waitForStatus(ClusterStatus::isReady);
  }

  private Path getCopyFile(int nodeId) {
    return cluster.getTracker(nodeId).getConfig().dataDirectory().resolve("control-table.gz");
  }

  /** Registers the same ten titles through every tracker at once. */
  private List<CatalogueEntry> registerConcurrently() throws Exception {
    List<Callable<List<CatalogueEntry>>> tasks = new ArrayList<>();
    for (int id = 1; id <= 4; id++) {
      int nodeId = id;
      tasks.add(() -> {
        List<CatalogueEntry> entries = new ArrayList<>();
        try (AdminClient client = createClient(nodeId)) {
          for (int i = 0; i < 10; i++) {
            entries.add(client.registerTitle(createRegistration("title " + (i + 3 * nodeId) % 10)));
          }
        }
        return entries;
      });
    }
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      return executor.invokeAll(tasks).stream().flatMap(task -> task.resultNow().stream()).toList();
    }
  }

  private AdminClient createClient(int nodeId) throws IOException {
    String credential = Files.readString(cluster.getCredentialFile());
    var settings = new AdminSettings(List.of(cluster.getTracker(nodeId).getAdminUrl()), null);
    return new AdminClient(settings, () -> credential);
  }

  static TitleRegistration createRegistration(String name) {
    return new TitleRegistration(name, "0".repeat(64), 5_000, 1_000, 2_000);
  }

  /** After a 503, the command tries another tracker, which may reach the silent node. */
  static void assertRecoveryIsUnavailable(LocalCluster cluster) {
    var body = BodyPublishers.ofString("{\"lost_node_ids\": [1, 2]}");
    assertThatThrownBy(() ->
            cluster
                .getAdminClient()
                .sendRequest(
                    "/v1/recovery",
                    cluster
                        .getAdminClient()
                        .fetchGuardHeaders("/v1/recovery/revision")
                        .andThen(request -> request.POST(body))))
        .hasMessageContaining("does not answer")
        .isInstanceOfSatisfying(
            HttpError.class, error -> assertThat(error.getStatus()).isEqualTo(503));
  }
}
