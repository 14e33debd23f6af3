package com.sowatch.tracker.map;

import static com.sowatch.tracker.map.TestCluster.NETWORK;
import static com.sowatch.tracker.map.TestCluster.createDocument;
import static com.sowatch.tracker.map.TestCluster.formatCosts;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.http.HttpError;
import com.sowatch.tracker.map.MapClient.ChangeOptions;
import com.sowatch.tracker.map.TestCluster.Node;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MapReplicationTest {
  private TestCluster cluster;
  private Node first;
  private Node second;
  private Node third;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, 3);
    first = cluster.nodes.get(0);
    second = cluster.nodes.get(1);
    third = cluster.nodes.get(2);
    first.pushFullMaps(3);
    cluster.assertConverges(1, 3);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void patchesAndRevertsOnAnyTrackerReachAllAndSurviveRestart() throws Exception {
    second.pushCostPatch(4);
    cluster.assertConverges(2, 4);
    third.client.revertMaps(1, new ChangeOptions(2L, null, "bad costs"));
    cluster.assertConverges(3, 3);

    cluster.nodes.forEach(Node::stopNode);
    first.startNode();

    cluster.assertConverges(3, 3);
    assertThat(first.client.listVersions())
        .extracting(VersionInfo::description)
        .containsExactly("push (operator)", "push (operator)", "revert to 1: bad costs");
    assertThat(first.client.listChanges(null, null, 5).formatLines())
        .endsWith("  a:1 to a:2: 4 -> 3");
    assertThat(first.client.getStatus().summary().costCount()).isEqualTo(4);
  }

  @Test
  void rejectedUpdatesLeaveTheVersionInForce() throws Exception {
    // The error must reach a client that is still sending.
    var invalid = createDocument(formatCosts(-1) + " ".repeat(8 << 20), false);
    var valid = createDocument(formatCosts(5), false);

    assertThatThrownBy(() -> first.client.pushMaps(null, invalid, null, ChangeOptions.NONE))
        .hasMessage("cost map: cost-map/a:1/a:2: '-1' is a negative cost");
    assertThatThrownBy(
            () -> first.client.pushMaps(null, valid, null, new ChangeOptions(0L, null, null)))
        .hasMessage("the current map version is 1, not 0");
    assertThatThrownBy(() -> first.client.revertMaps(9, ChangeOptions.NONE))
        .hasMessageContaining("version 9 is not in");
    cluster.assertConverges(1, 3);
  }

  @ParameterizedTest
  @CsvSource({
    "POST, ?costs=patch&if-version=0, if-version",
    "POST, ?costs=patch&ISP=a, ISP",
    "POST, /revert?to=1&if-version=0, if-version",
    "DELETE, /feed?isp=a&if-version=0, if-version",
    "PUT, /subscription?ISP=a, ISP",
    "DELETE, /subscription?ISP=a, ISP"
  })
  void changeWithAnUnknownParameterIsRefused(String method, String route, String name)
      throws Exception {
    var body = createDocument(formatCosts(5), true).body();

    assertThatThrownBy(() ->
            first.admin.sendRequest(
                AdminRoutes.PATH + route, request -> request.method(method, body)))
        .hasMessageContaining("the parameter '" + name + "' is unknown");
    cluster.assertConverges(1, 3);
  }

  @Test
  void updateWithoutAMajorityIsNeverActivated() throws Exception {
    second.stopNode();
    third.stopNode();

    assertThatThrownBy(() -> first.pushCostPatch(4)).hasMessageContaining("only 1 of 3 trackers");

    second.startNode();
    second.pushCostPatch(5);
    third.startNode();
    cluster.assertConverges(2, 5);
  }

  @Test
  void retryAfterALostCommitResponseAppliesThePatchOnce() throws Exception {
    cluster.afterCommit =
        () -> {
          throw new IOException("the response was lost");
        };
    var patch = createDocument("[{'op':'remove','path':'/cost-map/a:1/b'}]", true);
    var settings = new AdminSettings(List.of(first.url, second.url), null);

    try (AdminClient admin = new AdminClient(settings, () -> TestCluster.CREDENTIAL)) {
      assertThat(new MapClient(admin).pushMaps(null, patch, null, ChangeOptions.NONE).version())
          .isEqualTo(2);
    }

    assertThat(cluster.afterCommit).isNull();
    cluster.assertConverges(2, 3);
  }

  @Test
  void committedVersionSurvivesTheLossOfItsPublisher() throws Exception {
    third.stopNode();
    second.isControlUnreachable = true;
    cluster.afterCommit =
        () -> {
          second.stopNode();
          return null;
        };
    first.pushCostPatch(4);
    first.stopNode();

    second.isControlUnreachable = false;
    second.startNode();
    third.startNode();

    cluster.assertConverges(2, 4);
  }

  @Test
  void trackerCatchesUpBySnapshotWithoutTheControlGroup() throws Exception {
    third.stopNode();
    MoreFiles.deleteRecursively(third.directory);
    third.topologies.clear();
    for (int cost = 4; cost <= 22; cost++) {
      first.pushCostPatch(cost);
    }
    cluster.assertConverges(20, 22);

    third.isControlUnreachable = true;
    third.startNode();

    cluster.assertConverges(20, 22);
    assertThat(third.directory.resolve("20.snapshot")).exists();
    // It cannot yet know that its version is as new as those that it served before.
    assertThatThrownBy(() -> third.admin.sendRequest("/alto/cost-map", _ -> {}))
        .hasMessageContaining("control group");
  }

  @Test
  void corruptFileIsReplacedFromAPeerAndAnUnknownFormatIsRefused() throws Exception {
    third.stopNode();
    third.topologies.clear();
    Path file = third.directory.resolve("1.delta");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 10] ^= 1;
    Files.write(file, bytes);

    third.startNode();
    cluster.assertConverges(1, 3);
    assertThat(third.getTopology().getMaps()).isEqualTo(first.getTopology().getMaps());

    third.stopNode();
    bytes[7] = 99;
    Files.write(file, bytes);
    third.topologies.clear();
    third.startNode();
    cluster.assertConverges(1, 3);

    // With a valid checksum, the same header is another release's format.
    third.stopNode();
    var checksum = new CRC32C();
    checksum.update(bytes, 0, bytes.length - Integer.BYTES);
    ByteBuffer.wrap(bytes).putInt(bytes.length - Integer.BYTES, (int) checksum.getValue());
    Files.write(file, bytes);
    assertThatThrownBy(third::startNode).hasMessageContaining("1.delta has map format 99");
  }

  @Test
  void numberedPushRecoversFromTheLossOfEveryMapFile() throws Exception {
    for (Node node : cluster.nodes) {
      node.stopNode();
      MoreFiles.deleteRecursively(node.directory);
      node.topologies.clear();
    }
    first.startNode();
    second.startNode();
    var network = createDocument(NETWORK, false);
    var costs = createDocument(formatCosts(4), false);

    assertThatThrownBy(
            () -> first.client.pushMaps(network, costs, null, new ChangeOptions(null, 1L, null)))
        .hasMessageContaining("not above the current");
    first.client.pushMaps(network, costs, null, new ChangeOptions(null, 10L, null));
    second.pushCostPatch(5);
    third.startNode();

    cluster.assertConverges(11, 5);
  }

  @Test
  void concurrentPushesGiveOneHistory() throws Exception {
    List<Callable<Integer>> writers =
        cluster.nodes.stream().<Callable<Integer>>map(node -> () -> pushRepeatedly(node)).toList();
    int successCount = 0;
    try (var executor = Executors.newCachedThreadPool()) {
      for (Future<Integer> result : executor.invokeAll(writers)) {
        successCount += result.get();
      }
    }
    first.pushCostPatch(99);

    cluster.assertConverges(successCount + 2, 99);
    assertThat(successCount).isGreaterThanOrEqualTo(4);
    assertThat(second.client.listVersions()).isEqualTo(first.client.listVersions());
  }

  private static int pushRepeatedly(Node node) throws IOException {
    int successCount = 0;
    for (int index = 0; index < 4; index++) {
      try {
        node.pushCostPatch(10 * node.index + index);
        successCount++;
      } catch (HttpError e) {
        assertThat(e.getStatus()).as(e.getMessage()).isEqualTo(409);
      }
    }
    return successCount;
  }

  @Test
  void candidateThatWaitsForItsParentVersionDoesNotDeferTheCatchUp(@TempDir Path directory)
      throws Exception {
    var store = new MapStore(directory);
    var receiver = new CandidateReceiver(store, new MapReplica(store, _ -> {}));

    for (String tag : List.of("1-a", "2-a", "11-a")) {
      assertThatThrownBy(() ->
              receiver.receiveCandidate(
                  tag,
                  () -> {
                    throw new IOException("staging: " + receiver.isStagingNextVersion());
                  }))
          .hasMessage("staging: " + tag.equals("1-a"));
    }
  }

  @Test
  void feedOutlastsAPushOfTheOperatorsMaps() throws Exception {
    var feedCosts = createDocument(formatCosts(17), false);
    second.client.pushMaps(createDocument(NETWORK, false), feedCosts, "a", ChangeOptions.NONE);
    cluster.assertConverges(2, 9);

    third.pushFullMaps(12);
    cluster.assertConverges(3, 12);
    assertThat(first.getTopology().getCost(1, 0)).isEqualTo(6.5f);
    assertThat(first.client.getStatus().feeds().get("a").notes()).isEmpty();

    first.client.removeFeed("a", ChangeOptions.NONE);
    assertThat(first.getTopology().getCost(1, 0)).isEqualTo(9);
  }

  @Test
  void requestIsRecognizedAfterACatchUpBySnapshot() throws Exception {
    third.stopNode();
    sendRequestWithId(first);
    for (int cost = 5; cost <= 22; cost++) {
      first.pushCostPatch(cost);
    }
    third.startNode();
    cluster.assertConverges(20, 22);

    sendRequestWithId(third);

    cluster.assertConverges(20, 22);
  }

  @Test
  void oldRequestIdWithAnotherBodyIsRefused() throws Exception {
    sendRequestWithId(first);
    for (int cost = 5; cost <= 15; cost++) {
      first.pushCostPatch(cost);
    }

    assertThatThrownBy(() -> sendRequestWithId(second, 40)).hasMessageContaining("another body");
  }

  @Test
  void trackerWithoutALeaderTakesNoMapOfAnotherHistory() throws Exception {
    third.stopNode();
    third.isMember = false;
    first.pushCostPatch(4);
    cluster.assertConverges(2, 4);
    third.staleTable = Map.of();
    third.termId = 1;
    third.startNode();
    var client = new ReplicaClient(third.admin, third);

    assertThatThrownBy(() -> client.fetchUpdateOfOwnHistory(first.url, 1))
        .hasMessageContaining("another history");
    assertThat(third.getTopology().getVersion()).isOne();
    third.termId = 0;
    cluster.assertConverges(2, 4);
  }

  private static void sendRequestWithId(Node node) throws IOException {
    sendRequestWithId(node, 4);
  }

  private static void sendRequestWithId(Node node, int cost) throws IOException {
    node.admin
        .sendRequest(
            AdminRoutes.PATH + "?costs=full&request_id=4711",
            request -> request.POST(createDocument(formatCosts(cost), false).body()))
        .body()
        .close();
  }

  @Test
  void copyOnATrackerThatIsRemovedBeforeTheCommitDoesNotCount() throws Exception {
    third.stopNode();
    first.beforeTransaction = () -> second.isMember = false;

    assertThatThrownBy(() -> first.pushCostPatch(4)).hasMessageContaining("only 1 of 2 trackers");
    cluster.assertConverges(1, 3);
  }

  @Test
  void pushThatLosesARaceMakesOtherPublishersWait() throws Exception {
    var feedCosts = createDocument(formatCosts(17), false);
    try (var executor = Executors.newSingleThreadExecutor()) {
      // Unless it has to wait, a feed takes the version number before each commit of the push.
      first.beforeTransaction =
          () -> {
            if (!cluster.table.containsKey("maps/publisher")) {
              Futures.getUnchecked(
                  executor.submit(() ->
                      second.client.pushMaps(
                          createDocument(NETWORK, false), feedCosts, "a", ChangeOptions.NONE)));
            } else {
              Future<?> feed =
                  executor.submit(
                      () -> second.client.pushMaps(null, feedCosts, "a", ChangeOptions.NONE));
              assertThatThrownBy(() -> feed.get(500, TimeUnit.MILLISECONDS))
                  .isInstanceOf(TimeoutException.class);
            }
          };
      long version = first.pushCostPatch(4);
      assertThat(first.client.listVersions())
          .anyMatch(
              info -> info.version() == version && info.description().equals("push (operator)"));
    }
  }

  @Test
  void trackerThatCannotStoreAMapReportsThatAndPassesThePushOn() throws Exception {
    MoreFiles.deleteRecursively(first.directory);
    var settings = new AdminSettings(List.of(first.url, second.url), null);
    try (AdminClient admin = new AdminClient(settings, () -> TestCluster.CREDENTIAL)) {
      assertThatThrownBy(() -> first.pushCostPatch(4)).hasMessageContaining(first.url.toString());
      TestCluster.waitUntil(() -> first.problem.startsWith("cannot store map version 2"));
      assertThat(
              new MapClient(admin)
                  .pushMaps(null, createDocument(formatCosts(4), false), null, ChangeOptions.NONE)
                  .version())
          .isEqualTo(2);
    }
  }

  @Test
  void pushThatIsBlockedWhenTheDiskFailsIsPassedOn() throws Exception {
    var latch = new CountDownLatch(1);
    first.beforeTransaction =
        () -> {
          first.hasDiskFailure = true;
          Uninterruptibles.awaitUninterruptibly(latch);
        };
    try {
      assertThatThrownBy(() -> first.pushCostPatch(4)).hasMessageContaining("the disk has failed");
    } finally {
      latch.countDown();
    }
  }

  @Test
  void runningTrackerRepairsACorruptFileOfItsHistory() throws Exception {
    first.pushCostPatch(4);
    first.pushCostPatch(5);
    cluster.assertConverges(3, 5);
    Path file = first.directory.resolve("2.delta");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length - 12] ^= 1;
    Files.write(file, bytes);

    assertThatThrownBy(() -> first.client.revertMaps(2, ChangeOptions.NONE))
        .hasMessageContaining("no tracker could answer");
    TestCluster.waitUntil(() -> first.client.listVersions().size() == 3);
    first.client.revertMaps(2, ChangeOptions.NONE);
    cluster.assertConverges(4, 4);
  }

  @Test
  void exportsOfEarlierVersionsAreLimited() throws Exception {
    first.pushCostPatch(4);
    first.stopNode();
    var replica = new MapReplica(new MapStore(first.directory), _ -> {});

    assertThatThrownBy(() ->
            replica.useVersion(
                1, (_, _) -> replica.useVersion(1, (_, _) -> replica.useVersion(1, (_, _) -> {}))))
        .isInstanceOfSatisfying(
            HttpError.class, error -> assertThat(error.getStatus()).isEqualTo(503));
    replica.useVersion(1, (info, _) -> assertThat(info.version()).isEqualTo(1));
  }

  @Test
  void numberedPushAsksBeforeDroppingPrefixes() {
    var network = createDocument(NETWORK.replace("192.0.2", "198.51.100"), false);
    var costs = createDocument(formatCosts(4), false);
    assertThatThrownBy(() ->
            first.client.pushMapsWithinLimit(
                network, costs, null, new ChangeOptions(null, 10L, null), 50))
        .hasMessageContaining("drops 2 of the 2");
  }

  @Test
  void trackerWithoutTheControlGroupDoesNotShowItsMapsAsCurrent() {
    third.isControlUnreachable = true;
    assertThatThrownBy(third.client::getStatus).hasMessageContaining("control group");
    assertThatThrownBy(third.client::listVersions).hasMessageContaining("control group");
    assertThatThrownBy(() -> third.client.listChanges(null, null, 0))
        .hasMessageContaining("control group");
  }

  @Test
  void diffComparesANumberedPushWithThePreviousVersion() throws Exception {
    first.client.pushMaps(
        createDocument(NETWORK, false),
        createDocument(formatCosts(4), false),
        null,
        new ChangeOptions(null, 10L, null));

    assertThat(first.client.listChanges(null, null, 5))
        .isEqualTo(first.client.listChanges(1L, 10L, 5));
  }

  @Test
  void endOfASubscriptionOfAnUnknownIspIsRejected() {
    assertThatThrownBy(() -> first.client.setSubscription("A", null))
        .hasMessageContaining("has no PID");
  }

  @Test
  void trackerThatReachesOnlyTheControlGroupReportsThat() {
    second.stopNode();
    third.stopNode();

    assertThatThrownBy(() -> first.pushCostPatch(4)).hasMessageContaining("only 1 of 3 trackers");
    TestCluster.waitUntil(() -> first.problem.startsWith("cannot send map version 2"));
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void trackerThatReachesAMinorityReportsThatIfAMajorityRuns(
      boolean hasRunningMajority, @TempDir Path directory) throws Exception {
    try (var largeCluster = new TestCluster(directory, 5)) {
      Node sender = largeCluster.nodes.getFirst();
      largeCluster.hasRunningMajority = hasRunningMajority;
      largeCluster.nodes.subList(2, 5).forEach(Node::stopNode);

      assertThatThrownBy(() -> sender.pushFullMaps(3)).hasMessageContaining("of 5 trackers");
      if (hasRunningMajority) {
        TestCluster.waitUntil(() -> sender.problem.startsWith("cannot send map version 1"));
      } else {
        Thread.sleep(500);
        assertThat(sender.problem).isEmpty();
      }
    }
  }

  @Test
  void onlyOneTrackerReportsThatItCannotSendAVersion() throws Exception {
    second.stopNode();
    third.stopNode();
    assertThatThrownBy(() -> first.pushCostPatch(4)).hasMessageContaining("only 1 of 3 trackers");
    first.stopNode();
    second.startNode();

    assertThatThrownBy(() -> second.pushCostPatch(4)).hasMessageContaining("only 1 of 3 trackers");
    Thread.sleep(500);
    assertThat(second.problem).isEmpty();
  }

  @Test
  void trackerThatMissedThePreviousVersionDoesNotCompareWithAnOlderOne() throws Exception {
    third.stopNode();
    first.pushCostPatch(4);
    first.client.pushMaps(
        createDocument(NETWORK, false),
        createDocument(formatCosts(3), false),
        null,
        new ChangeOptions(null, 100L, null));
    // A peer that is still at version 2 would send it.
    TestCluster.waitUntil(() -> second.getTopology().getVersion() == 100);
    third.copiesHistory = false;
    third.startNode();
    cluster.assertConverges(100, 3);

    assertThatThrownBy(() -> third.client.listChanges(null, null, 5))
        .hasMessageContaining("version 2 is not in this tracker's history");
  }

  @Test
  void slowBackupsDoNotEachKeepAVersion() throws Exception {
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    List<Future<?>> backups = new ArrayList<>();
    try {
      for (int cost = 4; cost < 10; cost++) {
        MapService.Snapshot snapshot = first.service.readSnapshot();
        var input = new PipedInputStream(1);
        var output = new PipedOutputStream(input);
        backups.add(
            executor.submit(() -> {
              snapshot.content().writeTo(output);
              return null;
            }));
        TestCluster.waitUntil(() -> input.available() > 0);
        first.pushCostPatch(cost);
      }

      assertThatThrownBy(() -> backups.get(1).get(10, TimeUnit.SECONDS))
          .hasCauseInstanceOf(InterruptedIOException.class);
      assertThat(backups.getFirst()).isNotDone();
      assertThat(backups.getLast()).isNotDone();
    } finally {
      executor.shutdownNow();
    }
  }
}
