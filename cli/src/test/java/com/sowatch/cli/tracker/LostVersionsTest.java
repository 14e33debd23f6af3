package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.FoundingClient;
import com.sowatch.launcher.Directories;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.testing.ExpectedFailure;
import com.sowatch.tracker.map.MapClient;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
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

  static void pollCatalogue(SingleTracker single) {
    pollCatalogue(single, "server-1", "copy.gz");
  }

  static void pollCatalogue(SingleTracker single, String followerId, String fileName) {
    try (var follower =
        new CatalogueFollower(single.client, followerId, single.directory.resolve(fileName))) {
      follower.startPolling(TIMEOUT);
      await().atMost(TIMEOUT).until(follower::isCurrent);
      // The start of another poll shows that the first one has ended.
      long pollNumber = follower.getStartedPollNumber();
      follower.requestPoll(TIMEOUT);
      await().atMost(TIMEOUT).until(() -> follower.isConfirmedAfter(pollNumber));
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
