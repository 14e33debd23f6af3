package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.google.common.io.MoreFiles;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.admin.RegistrationBatch;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.http.HttpError;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalTracker;
import com.sowatch.tracker.map.MapClient;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Writes through a tracker whose map or catalogue is behind the cluster's. */
@Timeout(180)
class StaleTrackerWriteTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @TempDir private Path directory;

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void trackerWithoutTheCommittedMapDoesNotDenyItsPid() throws Exception {
    try (var single = new SingleTracker(directory, false)) {
      MapWriteTest.pushMaps(new MapClient(single.client), 50, false);
      single.stopTracker();
      MoreFiles.deleteRecursively(directory.resolve("data/maps"));
      single.startTracker();
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> single.client.getJson("/v1/revision", Long.class) > 0);

      assertThatIOException()
          .isThrownBy(() ->
              single.client.sendJson("PUT", "/v1/policy/drained-groups/p0", Map.of(), Object.class))
          .withMessageContainingAll("no tracker could answer", "does not have map version");
    }
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void splitDoesNotApplyToAReplacedId() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalCluster.Settings(directory, 3, 2))) {
      AdminClient client = cluster.getAdminClient();
      LocalTracker stale = cluster.getTracker(3);
      URI url = stale.getAdminUrl();
      client.registerTitle(ControlFailureTest.createRegistration("film"));
      waitForRoute(client, url, "/v1/titles/film");
      stale.stop();
      var successor = new TitleRegistration("film", "1".repeat(64), 5_000, 1_000, 2_000);
      client.registerTitles(new RegistrationBatch(List.of(successor), 3_600));
      var headers = client.fetchGuardHeaders("/v1/revision");
      cluster.getTracker(1).pause();
      cluster.getTracker(2).pause();
      stale.start();
      waitForRoute(client, url, "/v1/titles/film?allow_stale=true");

      var split =
          new FutureTask<>(
              () ->
                  await()
                      .atMost(TIMEOUT)
                      .ignoreException(HttpError.class)
                      .untilAsserted(() -> sendSplit(client, url, headers)),
              true);
      Thread.startVirtualThread(split);
      Thread.sleep(Duration.ofSeconds(1)); // The request must arrive while the copy is stale.
      cluster.getTracker(1).resume();
      cluster.getTracker(2).resume();
      split.get();

      assertThat(cluster.waitForStatus(status -> !status.hotTitles().isEmpty()).hotTitles())
          .extracting(ClusterStatus.HotTitle::id)
          .containsExactly(1);
    }
  }

  private static void waitForRoute(AdminClient client, URI url, String path) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> client.sendRequest(url, path, _ -> {}).body().close());
  }

  private static void sendSplit(AdminClient client, URI url, Consumer<HttpRequest.Builder> headers)
      throws IOException {
    var body = BodyPublishers.ofString("{\"partition_count\": 2, \"hour_count\": 1}");
    client
        .sendRequest(url, "/v1/titles/film/split", headers.andThen(request -> request.PUT(body)))
        .body()
        .close();
  }
}
