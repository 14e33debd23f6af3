package com.sowatch.cli.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.ClusterStatus;
import com.sowatch.admin.DivergedTitle;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.cli.CommandRunner;
import com.sowatch.launcher.ChildProcess;
import com.sowatch.launcher.Directories;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import com.sowatch.launcher.LocalTracker;
import com.sowatch.server.catalogue.CatalogueFile;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The admin history through the faults that {@link AdminWriteRunner}'s clients would not survive.
 * Every acknowledged title write is present or reported as diverged, and no title file is
 * destroyed. All parties are real processes.
 */
@Timeout(400)
class LostHistoryTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private LocalCluster cluster;
  private LocalDelivery delivery;
  private CommandRunner runner;
  private TitleLedger ledger;

  /** How all trackers lose their latest writes. */
  enum Loss {
    ROLLED_BACK,
    EMPTIED_AND_RESTORED,
    EMPTIED
  }

  @BeforeEach
  void startCluster() throws Exception {
    cluster = LocalCluster.start(new LocalCluster.Settings(directory, 3, 1));
    delivery = LocalDelivery.start(cluster, List.of(InetAddress.getLoopbackAddress()), 4);
    runner = CommandRunner.forCluster(cluster);
    ledger = new TitleLedger(runner, directory, delivery.getContentDirectory());
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void removalAndRecoveryKeepEveryAcknowledgedWrite() throws Exception {
    cluster.addTracker();
    cluster.waitForStatus(s -> s.nodes().size() == 4 && s.areTrackersReady() && s.isBalanced());
    runner = CommandRunner.forCluster(cluster);
    ledger = new TitleLedger(runner, directory, delivery.getContentDirectory());
    var isRunning = new AtomicBoolean(true);
    var acknowledgedPrice = new AtomicInteger();
    try (var executor = Executors.newCachedThreadPool()) {
      List<Future<?>> clients =
          List.of(
              executor.submit(() -> publishUntilStopped(isRunning)),
              executor.submit(() -> raisePriceUntilStopped(isRunning, acknowledgedPrice)));
      try {
        awaitMoreWrites(acknowledgedPrice);
        runner.runCommand("node", "remove", 1);
        cluster.waitForStatus(s -> s.nodes().size() == 3 && s.areTrackersReady());
        cluster.getTracker(1).stop();
        awaitMoreWrites(acknowledgedPrice);
        loseQuorum();
        awaitMoreWrites(acknowledgedPrice);
      } finally {
        isRunning.set(false);
      }
      for (Future<?> client : clients) {
        client.get();
      }
    }

    assertThat(readValues()).isEqualTo(ledger.expectedValues);
    assertThat(readPrice()).isGreaterThanOrEqualTo(acknowledgedPrice.get());
    ledger.checkFiles();
  }

  @ParameterizedTest
  @EnumSource
  void lostWritesAreReportedAndImported(Loss loss) throws Exception {
    ledger.publishTitles("kept", "withdrawn", "replaced", "deleted", "contested");
    Path backup = saveState();
    ledger.publishTitles("new", "replaced");
    ledger.withdrawTitle("withdrawn");
    ledger.deleteTitle("deleted");
    ledger.withdrawTitle("contested");
    awaitConfirmations();

    // Until the followers return, the trackers cannot know of the loss, and accept writes.
    setFollowersPaused(true);
    switch (loss) {
      case ROLLED_BACK -> restoreDisks();
      case EMPTIED_AND_RESTORED -> foundAgain(backup);
      case EMPTIED -> foundAgain(null);
    }
    ledger.expectedValues.remove("contested");
    ledger.publishTitles("later", "contested");
    setFollowersPaused(false);

    await().atMost(TIMEOUT).untilAsserted(this::checkPresentOrReported);
    assertThat(listDivergedNames()).doesNotContain("later");
    assertThat(runner.tryCommand("status").status()).isEqualTo(3);
    ledger.checkFiles();

    runner.runCommand("catalogue", "import");

    // Both sides wrote to this name, so it has the later content and the lost withdrawal.
    ledger.expectedValues.compute(
        "contested", (_, value) -> value.replace("available", "withdrawn"));
    awaitSettlement();
    assertThat(readValues()).isEqualTo(ledger.expectedValues);
    ledger.checkFiles();
  }

  @Test
  void serverOfADrillChangesNothingInProduction() throws Exception {
    ledger.publishTitles("deleted", "replaced", "withdrawn");
    Path backup = directory.resolve("backup.zip");
    runner.runCommand("backup", backup);
    ledger.publishTitles("production");
    awaitConfirmations();
    setFollowersPaused(true);
    saveDisks();
    // The drill has production's keys, cluster id and addresses, and a copy of its files.
    foundAgain(backup);
    Path drillDirectory = directory.resolve("drill");
    Directories.copyTree(delivery.getContentDirectory(), drillDirectory);
    delivery.addServer(drillDirectory);
    var drill = new TitleLedger(runner, directory, drillDirectory);
    drill.publishTitles("drill", "replaced");
    drill.deleteTitle("deleted");
    runner.runCommand("policy", "withdraw-title", "withdrawn", "--wait=0");
    await().atMost(TIMEOUT).until(() -> hasWithdrawal(drillDirectory, "withdrawn"));

    restoreDisks();
    setFollowersPaused(false);

    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() ->
            assertThat(listDivergedNames())
                .containsExactlyInAnyOrder("drill", "replaced", "deleted", "withdrawn"));
    assertThat(readValues()).isEqualTo(ledger.expectedValues);
    runner.runCommand("catalogue", "discard");
    awaitSettlement();
    assertThat(readValues()).isEqualTo(ledger.expectedValues);
    ledger.checkFiles();
    drill.checkFiles();
  }

  private void publishUntilStopped(AtomicBoolean isRunning) {
    for (int number = 0; isRunning.get(); number++) {
      ledger.tryPublishTitle("title-" + number);
    }
  }

  private void raisePriceUntilStopped(AtomicBoolean isRunning, AtomicInteger acknowledgedPrice) {
    for (int thousandths = 1; isRunning.get(); thousandths++) {
      if (runner.tryCommand("policy", "server-price", thousandths / 1e3).status() == 0) {
        acknowledgedPrice.set(thousandths);
      }
    }
  }

  private void awaitMoreWrites(AtomicInteger acknowledgedPrice) {
    int titleCount = ledger.expectedValues.size();
    int price = acknowledgedPrice.get();
    await()
        .atMost(TIMEOUT)
        .until(() ->
            ledger.expectedValues.size() > titleCount + 3 && acknowledgedPrice.get() > price + 3);
  }

  /** Only the leader is sure to have every acknowledged write, so it is the survivor. */
  private void loseQuorum() throws Exception {
    int leaderId = cluster.waitUntilReady().groups().getLast().leaderId();
    List<Integer> lostIds = Stream.of(2, 3, 4).filter(id -> id != leaderId).toList();
    lostIds.forEach(id -> cluster.getTracker(id).kill());
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            runner.runCommand(
                "node", "recover", lostIds.getFirst(), lostIds.getLast(), "--accept-data-loss"));
  }

  /** Returns a backup of the state that the saved disks have too. */
  private Path saveState() throws Exception {
    Path backup = directory.resolve("backup.zip");
    runner.runCommand("backup", backup);
    saveDisks();
    startTrackers();
    cluster.waitUntilReady();
    return backup;
  }

  private void saveDisks() throws IOException {
    cluster.getTrackers().forEach(LocalTracker::kill);
    for (LocalTracker tracker : cluster.getTrackers()) {
      tracker.saveDisk();
    }
  }

  private void restoreDisks() throws Exception {
    cluster.getTrackers().forEach(LocalTracker::kill);
    for (LocalTracker tracker : cluster.getTrackers()) {
      tracker.restoreDisk();
    }
    startTrackers();
    cluster.waitUntilReady();
  }

  private void foundAgain(Path backup) throws Exception {
    cluster.getTrackers().forEach(LocalTracker::kill);
    for (LocalTracker tracker : cluster.getTrackers()) {
      tracker.emptyDisk();
    }
    startTrackers();
    cluster.foundCluster(backup);
  }

  private void startTrackers() throws IOException {
    for (LocalTracker tracker : cluster.getTrackers()) {
      tracker.start();
    }
  }

  private void setFollowersPaused(boolean isPaused) throws IOException {
    for (ChildProcess follower : List.of(delivery.getServer(1), delivery.getAccountService())) {
      if (isPaused) {
        follower.pause();
      } else {
        follower.resume();
      }
    }
  }

  /** A write that no follower has yet is lost with the trackers, and nobody can report it. */
  private void awaitConfirmations() {
    ledger.publishTitles("barrier");
    ledger.withdrawTitle("barrier");
    await().atMost(TIMEOUT).until(() -> readUnconfirmedFollowers().equals("[]"));
  }

  /** Waits until every follower has acted on the operator's decision. */
  private void awaitSettlement() throws Exception {
    cluster.waitForStatus(ClusterStatus::isReady);
    ledger.publishTitles("settled");
    ledger.withdrawTitle("settled");
    await().atMost(TIMEOUT).until(() -> readUnconfirmedFollowers().equals("[]"));
    Thread.sleep(5_000); // Two scans of a content directory.
    assertThat(listDivergedNames()).isEmpty();
  }

  private void checkPresentOrReported() throws IOException {
    Map<String, String> values = readValues();
    List<String> missingNames = new ArrayList<>(ledger.expectedValues.keySet());
    missingNames.removeIf(name -> values.get(name).equals(ledger.expectedValues.get(name)));
    assertThat(listDivergedNames()).containsAll(missingNames).contains("contested");
  }

  private static boolean hasWithdrawal(Path drillDirectory, String name) throws IOException {
    Path file = CatalogueFile.resolvePath(drillDirectory, 2);
    return Files.exists(file)
        && CatalogueFile.readRecords(file, "sowatch").stream()
            .map(SignedTitleRecord::record)
            .anyMatch(record ->
                record.entry().name().equals(name)
                    && record.state() == TitleRecord.State.WITHDRAWN);
  }

  private String readUnconfirmedFollowers() throws IOException {
    return cluster.getAdminClient().getJson("/v1/catalogue/unconfirmed", List.class).toString();
  }

  private List<String> listDivergedNames() throws IOException {
    return Stream.of(
            cluster.getAdminClient().getJson("/v1/catalogue/divergence", DivergedTitle[].class))
        .map(DivergedTitle::name)
        .toList();
  }

  private Map<String, String> readValues() throws IOException {
    return ledger.parseValues(cluster.getAdminClient().listTitleRecords());
  }

  private long readPrice() throws IOException {
    Object price = cluster.getAdminClient().getJson("/v1/policy", Map.class).get("server_price");
    return Math.round(1e3 * ((Number) price).doubleValue());
  }
}
