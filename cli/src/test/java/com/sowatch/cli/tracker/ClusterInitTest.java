package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.Founding;
import com.sowatch.admin.FoundingClient;
import com.sowatch.cli.CommandRunner;
import com.sowatch.http.HttpError;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalTracker;
import com.sowatch.tracker.map.MapClient;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** {@code cluster init}, on real trackers. */
@Timeout(240)
class ClusterInitTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void emptyTrackerWaitsAndNamesTheCommand() throws Exception {
    try (var single = SingleTracker.startUnfounded(directory)) {
      Thread.sleep(3_000); // Longer than a lone tracker needs to elect itself.

      single.client.sendRequest("/health", _ -> {}).body().close();
      for (String path : List.of("/ready", "/v1/titles", "/v1/revision", "/v1/maps/version")) {
        assertThatIOException()
            .isThrownBy(() -> single.client.sendRequest(path, _ -> {}))
            .withMessageContaining("sowatch cluster init");
      }
      CommandRunner.Result status = single.runner.tryCommand("status");
      assertThat(status.status()).isOne();
      assertThat(status.errors()).contains("sowatch cluster init --from BACKUP");
    }
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void repetitionSucceedsUntilTheFirstWriteAndChangesNothing() throws Exception {
    try (var single = SingleTracker.startUnfounded(directory)) {
      String first = single.runner.runCommand("cluster", "init", "--json");
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("backup", backup);

      assertThat(single.runner.runCommand("cluster", "init", "--json")).isEqualTo(first);
      assertThat(single.runner.tryCommand("cluster", "init", "--from", backup).errors())
          .contains("already initialized");
      single.runner.runCommand("policy", "server-price", 7);
      assertThat(single.runner.tryCommand("cluster", "init").errors())
          .contains("already initialized");
      assertThat(single.runner.runCommand("policy", "show")).contains("server_price: 7");
    }
  }

  /** slow-founding: the first answer is a timeout, and a write precedes the client's retry. */
  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void retryOfTheFoundingRequestSucceedsAfterAnotherWrite() throws Exception {
    try (var single = SingleTracker.startUnfounded(directory)) {
      single.foundCluster();
      Path backup = directory.resolve("backup.zip");
      single.runner.runCommand("backup", backup);
      single.emptyDisk();
      var client = new FoundingClient(single.client);
      Founding founding = client.foundCluster(backup, TIMEOUT);
      single.runner.runCommand("policy", "server-price", 7);

      assertThat(client.foundCluster(backup, TIMEOUT)).isEqualTo(founding);
      assertThat(single.runner.tryCommand("cluster", "init", "--from", backup).errors())
          .contains("an earlier request founded it from this backup");
      assertThat(single.runner.runCommand("policy", "show")).contains("server_price: 7");
    }
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void delayedRequestDoesNotFoundOnATrackerThatWasEmptiedLater() throws Exception {
    try (var single = SingleTracker.startUnfounded(directory)) {
      Consumer<HttpRequest.Builder> delayed =
          single
              .client
              .fetchGuardHeaders(FoundingClient.BASE_PATH)
              .andThen(request -> request.POST(BodyPublishers.noBody()));
      single.foundCluster();
      single.emptyDisk();

      assertThatThrownBy(() -> single.client.sendRequest(FoundingClient.PATH, delayed))
          .isInstanceOfSatisfying(
              HttpError.class, error -> assertThat(error.getStatus()).isEqualTo(409));
      assertThat(single.runner.tryCommand("status").errors()).contains("cluster init");
    }
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void trackerWhoseOnlyDataIsDamagedIsNotEmpty() throws Exception {
    Path file = Files.createDirectory(directory.resolve("data")).resolve("control-table.gz");
    Files.writeString(file, "damaged");
    try (var single = SingleTracker.startUnfounded(directory)) {
      assertThat(single.runner.tryCommand("cluster", "init").errors()).contains("has data in");
      assertThat(file).hasContent("damaged");
    }
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void oneOfConcurrentFoundingsSucceedsOnceEverySeedAnswers() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalCluster.Settings(directory, 3, 1))) {
      var runner = CommandRunner.forCluster(cluster);
      long lostVersion = MapWriteTest.pushMaps(new MapClient(cluster.getAdminClient()), 50, false);
      List<Callable<Integer>> foundings = new ArrayList<>();
      for (LocalTracker tracker : cluster.getTrackers()) {
        int price = tracker.getConfig().nodeId();
        Path backup = directory.resolve(price + ".zip");
        runner.runCommand("policy", "server-price", price);
        runner.runCommand("backup", backup);
        var own =
            new CommandRunner(List.of(tracker.getAdminUrl()), cluster.getCredentialFile(), null);
        foundings.add(
            () -> own.tryCommand("cluster", "init", "--from", backup).status() == 0 ? price : 0);
      }
      emptyDisks(cluster.getTrackers());
      cluster.getTracker(1).start();
      cluster.getTracker(2).start();
      await()
          .atMost(TIMEOUT)
          .until(() ->
              runner
                  .tryCommand("cluster", "init", "--timeout=0")
                  .errors()
                  .contains("every seed must answer, but node 3"));

      cluster.getTracker(3).start();
      List<Integer> prices;
      try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
        prices =
            executor.invokeAll(foundings).stream()
                .map(Future::resultNow)
                .filter(price -> price > 0)
                .toList();
      }

      assertThat(prices).hasSize(1);
      cluster.waitForStatus(status ->
          status.areTrackersReady()
              && status.nodes().stream().allMatch(node -> node.mapVersion() > lostVersion));
      assertThat(runner.runCommand("policy", "show"))
          .contains("server_price: " + prices.getFirst());
    }
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void emptiedFoundersAcknowledgeNothingAndRejoinTheirCluster() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalCluster.Settings(directory, 3, 1))) {
      CatalogueEntry first = registerTitle(cluster.getAdminClient(), "first");
      LocalTracker survivor = loseFounders(cluster);
      awaitEmptyTrackers(cluster);

      assertThatIOException()
          .isThrownBy(() -> registerTitle(cluster.getAdminClient(), "second"))
          .withMessageContaining("cluster init");
      survivor.start();

      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(() -> cluster.getAdminClient().listTitles().equals(List.of(first)));
      assertThat(CommandRunner.forCluster(cluster).tryCommand("cluster", "init").errors())
          .contains("already initialized");
    }
  }

  @Test
  @Execution(ExecutionMode.CONCURRENT)
  void leftoverTrackerKeepsItsDataAndIsReportedUntilItStops() throws Exception {
    try (LocalCluster cluster = LocalCluster.start(new LocalCluster.Settings(directory, 3, 1))) {
      CatalogueEntry first = registerTitle(cluster.getAdminClient(), "first");
      LocalTracker leftover = loseFounders(cluster);
      AdminClient client = cluster.getAdminClient();
      cluster.foundCluster(null);
      CatalogueEntry second = registerTitle(client, "second");
      MapWriteTest.pushMaps(new MapClient(client), 50, false);
      Path copyFile = leftover.getConfig().dataDirectory().resolve("control-table.gz");
      byte[] copy = Files.readAllBytes(copyFile);

      leftover.start();

      var runner = CommandRunner.forCluster(cluster);
      await()
          .atMost(TIMEOUT)
          .until(() ->
              runner.tryCommand("policy", "server-price", 3).errors().contains("another founding"));
      CommandRunner.Result status = runner.tryCommand("status");
      assertThat(status.status()).isEqualTo(3);
      assertThat(status.output()).contains("nodes [4] belong to another founding");
      assertThatIOException()
          .isThrownBy(() -> client.sendRequest(leftover.getAdminUrl(), "/ready", _ -> {}))
          .withMessageContaining("another founding");
      assertThat(client.listTitles()).containsExactly(second);

      leftover.stop();
      assertThat(copyFile).hasBinaryContent(copy);
      assertThat(leftover.getConfig().dataDirectory().resolve("maps")).isEmptyDirectory();
      await()
          .atMost(TIMEOUT)
          .until(() -> runner.tryCommand("policy", "server-price", 3).status() == 0);

      // The operator may decide for the earlier founding instead.
      emptyDisks(cluster.getTrackers().subList(0, 3));
      for (LocalTracker tracker : cluster.getTrackers().subList(0, 3)) {
        tracker.start();
      }
      runner.runCommand("cluster", "init", "--from", leftover.getConfig().dataDirectory());
      assertThat(client.listTitles()).containsExactly(first);
    }
  }

  /** Adds a tracker, stops it, and restarts the founders with empty disks. Returns that tracker. */
  private static LocalTracker loseFounders(LocalCluster cluster) throws Exception {
    LocalTracker added = cluster.addTracker();
    cluster.waitForStatus(
        status -> status.nodes().size() == 4 && status.areTrackersReady() && status.isBalanced());
    added.stop();
    List<LocalTracker> founders = cluster.getTrackers().subList(0, 3);
    emptyDisks(founders);
    for (LocalTracker tracker : founders) {
      tracker.start();
    }
    return added;
  }

  private static void awaitEmptyTrackers(LocalCluster cluster) throws InterruptedException {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(() -> cluster.getAdminClient().getJson(FoundingClient.BASE_PATH, Long.class) >= 0);
    Thread.sleep(4_000); // Long enough for an election.
  }

  private static void emptyDisks(List<LocalTracker> trackers) throws IOException {
    trackers.forEach(LocalTracker::kill);
    for (LocalTracker tracker : trackers) {
      tracker.emptyDisk();
    }
  }

  private static CatalogueEntry registerTitle(AdminClient client, String name) throws IOException {
    return client.registerTitle(ControlFailureTest.createRegistration(name));
  }
}
