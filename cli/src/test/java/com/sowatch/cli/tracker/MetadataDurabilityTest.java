package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.MetadataClient;
import com.sowatch.cli.CommandRunner;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalTracker;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The trackers' copies of manifests and trees through faults, on real processes. */
@Timeout(300)
class MetadataDurabilityTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @TempDir Path directory;
  private RandomOrigin origin;
  private LocalCluster cluster;
  private CommandRunner runner;

  @BeforeEach
  void startCluster() throws Exception {
    origin = new RandomOrigin();
    cluster = LocalCluster.start(new LocalCluster.Settings(directory.resolve("cluster"), 3, 1));
    runner = CommandRunner.forCluster(cluster);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
    origin.close();
  }

  @Test
  void removalAndStatusWaitForTheCopiesOfANewTracker() throws Exception {
    origin.publishTitle(runner, "film");
    cluster.waitUntilReady();
    List<String> names = listNames(cluster.getTracker(1));
    LocalTracker added = cluster.addTracker();
    cluster.waitForStatus(status -> status.nodes().size() == 4 && status.isReady());
    breakDirectory(added);

    var refusal = runner.tryCommand("node", "remove", 1, "--wait=1");
    cluster.waitForStatus(status -> status.nodes().getFirst().replicaCount() == 0);
    var repetition = runner.tryCommand("node", "remove", 1, "--wait=3");

    assertThat(refusal.status()).isOne();
    assertThat(repetition.errors()).contains("node 4 cannot store its copies");
    assertThat(cluster.getAdminClient().getStatus().areTrackersReady()).isFalse();
    Files.delete(getMetadataDirectory(added));
    runner.runCommand("node", "remove", 1);
    assertThat(listNames(added)).hasSize(2).isEqualTo(names);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThatThrownBy(() ->
                    cluster
                        .getAdminClient()
                        .sendRequest(
                            cluster.getTracker(1).getAdminUrl(),
                            "/v1/titles/film/location?address=192.0.2.1",
                            _ -> {}))
                .hasMessageContaining("has been removed"));
  }

  @Test
  void failedDiskOfTheFirstTrackerStopsNoCommandAndDamageIsRepaired() throws Exception {
    origin.publishTitle(runner, "film");
    cluster.waitUntilReady();
    LocalTracker first = cluster.getTracker(1);
    breakDirectory(first);

    origin.publishTitle(runner, "sequel");
    runner.runCommand("backup", directory.resolve("backup.zip"));
    AdminClient admin = cluster.getAdminClient();
    String digest = admin.getTitle("film").manifestDigest();
    assertThat(new MetadataClient(admin).fetchManifest(digest).getDigest()).isEqualTo(digest);

    Files.delete(getMetadataDirectory(first));
    cluster.waitUntilReady();
    assertThat(listNames(first)).hasSize(4);
    for (String name : listNames(first)) {
      Files.writeString(getMetadataDirectory(first).resolve(name), "damaged");
    }
    for (String name : listNames(first)) {
      Path intactFile = getMetadataDirectory(cluster.getTracker(2)).resolve(name);
      await()
          .atMost(TIMEOUT)
          .until(() -> Files.mismatch(getMetadataDirectory(first).resolve(name), intactFile) < 0);
    }
  }

  /** With a regular file in the directory's place, every read and write of a copy fails. */
  private static void breakDirectory(LocalTracker tracker) throws IOException {
    Path path = getMetadataDirectory(tracker);
    tracker.pause();
    if (Files.exists(path)) {
      MoreFiles.deleteRecursively(path);
    }
    Files.createFile(path);
    tracker.resume();
  }

  private static Path getMetadataDirectory(LocalTracker tracker) {
    return tracker.getConfig().dataDirectory().resolve("metadata");
  }

  private static List<String> listNames(LocalTracker tracker) throws IOException {
    try (Stream<Path> paths = Files.list(getMetadataDirectory(tracker))) {
      return paths
          .map(path -> path.getFileName().toString())
          .filter(name -> !name.endsWith(".tmp"))
          .sorted()
          .toList();
    }
  }
}
