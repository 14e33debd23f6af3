package com.sowatch.cli.stored;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.TitleRegistration;
import com.sowatch.launcher.Directories;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.map.MapClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Restores the released data's backup, and backups of the result, into new clusters. */
@Timeout(180)
class RestoreTest {
  @TempDir Path directory;

  @BeforeEach
  void extractData() throws IOException {
    ReleasedData.extractTo(directory);
  }

  @Test
  void newClusterServesABackupAboveEveryVersionThatClientsHaveSeen() throws Exception {
    Path archive = directory.resolve("backup.zip");
    String policy;
    long lastMapVersion;
    int lastTitleId;
    try (var cluster = startEmptyCluster()) {
      assertThat(
              cluster.runner.runCommand("cluster", "init", "--from", directory.resolve("backup")))
          .contains("restored 3 titles");
      checkRestoredState(cluster);
      policy = cluster.runner.runCommand("policy", "show");
      assertThat(policy).contains("3.5", "4611686018427387905", "gamma", "beta:east:d");
      cluster.runner.runCommand("backup", archive);

      assertThat(cluster.runner.tryCommand("backup", archive).errors()).contains("already exists");
      assertThat(cluster.runner.tryCommand("cluster", "init", "--from", archive).errors())
          .contains("already initialized");
      var maps = new MapClient(cluster.client);
      lastMapVersion = maps.removeFeed("acme", MapClient.ChangeOptions.NONE).version();
      lastTitleId = cluster.client.registerTitle(createRegistration("later")).title().id();
      assertThat(lastTitleId)
          .as("ids 3 and 4 were given out after the first backup")
          .isGreaterThan(4);
    }

    try (var cluster = startEmptyCluster()) {
      checkDamagedArchivesAreRefused(cluster, archive);
      cluster.runner.runCommand("cluster", "init", "--from", archive);

      checkRestoredState(cluster);
      assertThat(cluster.runner.runCommand("policy", "show").lines())
          .containsExactlyInAnyOrderElementsOf(policy.lines().toList());
      await()
          .atMost(ReleasedCluster.TIMEOUT)
          .untilAsserted(() ->
              assertThat(cluster.client.getStatus().nodes())
                  .allMatch(node -> node.mapVersion() > lastMapVersion));
    }
  }

  @Test
  void clusterOfAnEarlierReleaseNeedsNoInitAndRefusesIt() throws Exception {
    try (var cluster = new ReleasedCluster(directory)) {
      cluster.startTrackers();
      cluster.waitUntilReady();
      cluster.runner.runCommand("policy", "withdraw-title", "series", "--wait=0");

      assertThat(
              cluster
                  .runner
                  .tryCommand("cluster", "init", "--from", directory.resolve("backup"))
                  .errors())
          .contains("already initialized");
      assertThat(cluster.runner.runCommand("title", "list", "--withdrawn"))
          .contains("series", "recalled");
      assertThat(cluster.client.getTitle("last").title().id()).isEqualTo(4);
    }
  }

  @Test
  void mapsThatWereCopiedBeforeTheTableAreRestored() throws Exception {
    Files.delete(directory.resolve("backup/maps/7.delta"));
    try (var cluster = startEmptyCluster()) {
      assertThat(
              cluster.runner.runCommand("cluster", "init", "--from", directory.resolve("backup")))
          .contains("restored 3 titles", "map version 6 is published", "up to version 7");
    }
  }

  private ReleasedCluster startEmptyCluster() throws IOException {
    Path clusterDirectory = Files.createTempDirectory(directory, "cluster");
    ReleasedData.extractTo(clusterDirectory);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      Directories.deleteTree(clusterDirectory.resolve("tracker-" + nodeId));
    }
    var cluster = new ReleasedCluster(clusterDirectory);
    cluster.startTrackers();
    return cluster;
  }

  private void checkRestoredState(ReleasedCluster cluster) throws IOException {
    cluster.waitUntilReady();
    assertThat(cluster.client.getTitle("series").title().id()).isOne();
    assertThat(cluster.runner.runCommand("title", "list", "--withdrawn"))
        .contains("recalled")
        .doesNotContain("series");
    assertThat(cluster.client.getJson("/alto/cost-map", JsonNode.class).path("cost-map"))
        .isEqualTo(
            Json.MAPPER.readTree(directory.resolve("served-cost-map.json")).path("cost-map"));
    assertThat(cluster.client.getDirectory().routingVersion())
        .as("above that of the backup's cluster")
        .isGreaterThan(1L << 32);
  }

  private void checkDamagedArchivesAreRefused(ReleasedCluster cluster, Path archive)
      throws IOException {
    byte[] bytes = Files.readAllBytes(archive);
    byte[] altered = bytes.clone();
    altered[bytes.length / 4] ^= 1;
    for (byte[] content :
        List.of(Arrays.copyOf(bytes, bytes.length * 3 / 4), altered, new byte[] {1})) {
      Path file = Files.write(directory.resolve("damaged.zip"), content);
      assertThat(cluster.runner.tryCommand("cluster", "init", "--from", file).errors())
          .contains("the backup is unusable");
    }
    Files.delete(directory.resolve("backup/maps/6.delta"));
    assertThat(
            cluster
                .runner
                .tryCommand("cluster", "init", "--from", directory.resolve("backup"))
                .errors())
        .contains("map version 7 is missing");
    assertThat(cluster.runner.tryCommand("status").errors()).contains("cluster init");
  }

  private static TitleRegistration createRegistration(String name) {
    return new TitleRegistration(name, "0".repeat(64), 5_000, 1_000, 2_000);
  }
}
