package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.FoundingClient;
import com.sowatch.core.PeerPolicy;
import com.sowatch.core.ShardPolicy;
import com.sowatch.launcher.Directories;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.testing.ExpectedFailure;
import com.sowatch.tracker.map.MapClient;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(180)
class LostVersionsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** The follower is stopped during the loss. The first restore has a clock an hour ahead. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void versionsRiseAboveThoseThatAFollowerHasSeen(boolean isRollback, @TempDir Path directory)
      throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      var maps = new MapClient(single.client);
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("backup", backup);
      single.emptyDisk();
      foundCluster(single, backup, System.currentTimeMillis() + 3_600_000);
      single.stopTracker();
      Directories.copyTree(directory.resolve("data"), directory.resolve("saved"));
      single.startTracker();
      single.waitUntilReady();
      long lostMapVersion = MapWriteTest.pushMaps(maps, 50, false);
      for (int count = 0; count < 10; count++) {
        single.runner.runCommand("node", "drain", 1, "--wait=0");
        single.runner.runCommand("node", "resume", 1, "--wait=0");
      }
      long lostRoutingVersion = single.client.getStatus().routingVersion();
      pollCatalogue(single);

      if (isRollback) {
        single.stopTracker();
        Directories.copyTree(directory.resolve("saved"), directory.resolve("data"));
        single.startTracker();
      } else {
        single.restoreBackup(backup);
      }
      single.waitUntilReady();
      assertThat(maps.getActiveVersion().version()).isLessThan(lostMapVersion);
      assertThat(single.client.getStatus().routingVersion()).isLessThan(lostRoutingVersion);
      pollCatalogue(single);

      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> {
            assertThat(single.client.getDirectory().routingVersion())
                .isGreaterThan(lostRoutingVersion);
            assertThat(maps.getActiveVersion().version()).isGreaterThan(lostMapVersion);
          });
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostRestrictionOfPeersReturnsUnlessTheOperatorHasDecidedSince(
      boolean isDecided, @TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("backup", backup);
      single.runner.runCommand("policy", "peers", "off");
      single.runner.runCommand("policy", "rollout", 10);
      pollCatalogue(single);
      single.emptyDisk();
      assertThat(single.runner.runCommand("cluster", "init", "--from", backup))
          .containsPattern("since \\d{4}-\\S+Z are lost");
      single.waitUntilReady();
      single.runner.runCommand("policy", "server-price", 3);
      if (isDecided) {
        single.runner.runCommand("policy", "peers", "on");
      }

      pollCatalogue(single);

      await()
          .atMost(TIMEOUT)
          .untilAsserted(() ->
              assertThat(single.client.getJson("/v1/policy", ShardPolicy.class).peers())
                  .isEqualTo(new PeerPolicy(isDecided, 10)));
      assertThat(single.client.getStatus().warnings())
          .anyMatch(text -> text.contains("lost writes to the policy"));
      single.runner.runCommand("policy", "rollout", 100);
      pollCatalogue(single);
      assertThat(single.client.getStatus().warnings())
          .noneMatch(text -> text.contains("lost writes to the policy"));
    }
  }

  @Test
  void followerOfATestClusterDoesNotTurnPeersOff(@TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      Path backup = directory.resolve("backup.zip");
      Path dataDirectory = directory.resolve("data");
      Path productionDirectory = directory.resolve("production-data");
      single.runner.runCommand("policy", "peers", "on");
      single.runner.runCommand("backup", backup);
      single.stopTracker();
      Files.move(dataDirectory, productionDirectory);
      single.startTracker();
      single.runner.runCommand("cluster", "init", "--from", backup);
      single.waitUntilReady();
      single.runner.runCommand("policy", "peers", "off");
      pollCatalogue(single);
      long testVersion = new MapClient(single.client).getActiveVersion().version();
      single.stopTracker();
      Directories.deleteTree(dataDirectory);
      Files.move(productionDirectory, dataDirectory);
      single.startTracker();
      single.waitUntilReady();

      pollCatalogue(single);

      // The rise of the map version shows that the follower has returned its record.
      await()
          .atMost(TIMEOUT)
          .until(() -> new MapClient(single.client).getActiveVersion().version() > testVersion);
      assertThat(single.client.getJson("/v1/policy", ShardPolicy.class).peers().isEnabled())
          .isTrue();
      assertThat(single.client.getStatus().warnings())
          .noneMatch(text -> text.contains("lost writes to the policy"));
    }
  }

  @Test
  @ExpectedFailure("drill-policy")
  void followerOfAnOlderTestClusterDoesNotTurnPeersOff(@TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      single.runner.runCommand("policy", "peers", "off");
      pollCatalogue(single);
      single.emptyDisk();
      single.foundCluster();
      single.waitUntilReady();

      pollCatalogue(single);

      assertThat(single.client.getJson("/v1/policy", ShardPolicy.class).peers().isEnabled())
          .isTrue();
    }
  }

  @Test
  @ExpectedFailure("lost-policy")
  void laterLostWriteReplacesAnEarlierOneThatReturnedFirst(@TempDir Path directory)
      throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("backup", backup);
      single.runner.runCommand("policy", "rollout", 10);
      pollCatalogue(single, "server-2", "old-copy.gz");
      single.runner.runCommand("policy", "rollout", 50);
      pollCatalogue(single);
      single.restoreBackup(backup);

      pollCatalogue(single, "server-2", "old-copy.gz");
      pollCatalogue(single);

      assertThat(single.client.getJson("/v1/policy", ShardPolicy.class).peers().rolloutPercent())
          .isEqualTo(50);
    }
  }

  @Test
  @ExpectedFailure("lost-policy")
  void writesAfterTheBackupOutlastARestore(@TempDir Path directory) throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("backup", backup);
      single.runner.runCommand("policy", "server-price", 3);
      pollCatalogue(single);

      single.restoreBackup(backup);
      single.waitUntilReady();
      pollCatalogue(single);

      assertThat(single.client.getJson("/v1/policy", ShardPolicy.class).serverPrice()).isEqualTo(3);
    }
  }

  @Test
  @ExpectedFailure("leftover-writes")
  void clusterWhoseBackupWasRestoredElsewhereRefusesWrites(
      @TempDir Path directory, @TempDir Path newDirectory) throws Exception {
    try (var leftover = new SingleTracker(directory, false);
        var restored = new SingleTracker(newDirectory, false)) {
      Path backup = directory.resolve("backup.zip");
      leftover.runner.runCommand("backup", backup);

      restored.restoreBackup(backup);

      assertThat(leftover.runner.tryCommand("policy", "peers", "off").status()).isNotZero();
    }
  }

  @Test
  @ExpectedFailure("K8")
  void mapVersionRisesAfterARestoreWithASlowClockAndNoFollower(@TempDir Path directory)
      throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      var maps = new MapClient(single.client);
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("backup", backup);
      single.emptyDisk();
      foundCluster(single, backup, System.currentTimeMillis() + 3_600_000);
      long lostVersion = MapWriteTest.pushMaps(maps, 50, false);

      single.restoreBackup(backup);
      single.waitUntilReady();

      assertThat(maps.getActiveVersion().version()).isGreaterThan(lostVersion);
    }
  }

  private static void pollCatalogue(SingleTracker single) {
    pollCatalogue(single, "server-1", "copy.gz");
  }

  private static void pollCatalogue(SingleTracker single, String followerId, String fileName) {
    try (var follower =
        new CatalogueFollower(single.client, followerId, single.directory.resolve(fileName))) {
      follower.startPolling(TIMEOUT);
      await().atMost(TIMEOUT).until(follower::isCurrent);
    }
  }

  /** Founds the cluster as a client does whose clock shows {@code timeMs}. */
  static void foundCluster(SingleTracker single, Path backup, long timeMs) throws IOException {
    var body = BodyPublishers.ofFile(backup);
    single
        .client
        .sendRequest(
            FoundingClient.PATH,
            single
                .client
                .fetchGuardHeaders(FoundingClient.BASE_PATH)
                .andThen(
                    request -> request.POST(body).header(FoundingClient.TIME_HEADER, "" + timeMs)))
        .body()
        .close();
    single.waitUntilReady();
  }
}
