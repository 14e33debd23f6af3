package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.tracker.admin.BackupRoutes;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class VersionTimeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @Test
  void restoreWithSlowClocksExceedsTheVersionsThatARunningFollowerHasSeen(@TempDir Path directory)
      throws Exception {
    try (var single = new SingleTracker(directory, false);
        var follower = new CatalogueFollower(single.client, null)) {
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("backup", backup);
      var body = BodyPublishers.ofFile(backup);
      long firstMs = System.currentTimeMillis() + 3_600_000;
      single
          .client
          .sendWrite(
              "/v1/restore",
              request -> request.POST(body).header(BackupRoutes.TIME_HEADER, "" + firstMs))
          .body()
          .close();
      long lostVersion =
          await()
              .atMost(TIMEOUT)
              .until(
                  () -> single.client.getDirectory().routingVersion(),
                  version -> version > firstMs);
      single.client.registerTitle(ControlFailureTest.createRegistration("film"));
      follower.startPolling(TIMEOUT);
      await().atMost(TIMEOUT).until(follower::isCurrent);
      single.stopTracker();
      Files.move(directory.resolve("data"), directory.resolve("lost"));
      single.startTracker();
      single.waitUntilReady();
      await().atMost(TIMEOUT).until(() -> !single.client.listTitles().isEmpty());

      single.runner.runCommand("restore", backup);

      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> {
            assertThat(single.client.getDirectory().routingVersion()).isGreaterThan(lostVersion);
            assertThat(single.client.getStatus().nodes().getFirst().mapVersion())
                .isGreaterThan(firstMs);
          });
    }
  }
}
