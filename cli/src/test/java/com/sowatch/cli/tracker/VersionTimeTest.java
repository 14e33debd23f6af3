package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.FoundingClient;
import com.sowatch.server.catalogue.CatalogueFollower;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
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
        var follower = new CatalogueFollower(single.client, "follower", null)) {
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("backup", backup);
      long firstMs = System.currentTimeMillis() + 3_600_000;
      single.emptyDisk();
      foundCluster(single, backup, firstMs);
      long lostVersion =
          await()
              .atMost(TIMEOUT)
              .until(
                  () -> single.client.getDirectory().routingVersion(),
                  version -> version > firstMs);
      follower.startPolling(TIMEOUT);
      await().atMost(TIMEOUT).until(follower::isCurrent);
      single.restoreBackup(backup);

      await()
          .atMost(TIMEOUT)
          .untilAsserted(() -> {
            assertThat(single.client.getDirectory().routingVersion()).isGreaterThan(lostVersion);
            assertThat(single.client.getStatus().nodes().getFirst().mapVersion())
                .isGreaterThan(firstMs);
          });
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
