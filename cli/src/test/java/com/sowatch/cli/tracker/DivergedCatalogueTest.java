package com.sowatch.cli.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.CatalogueStatus;
import com.sowatch.admin.RegistrationBatch;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.OpenTitle;
import com.sowatch.client.TitleWithdrawnException;
import com.sowatch.client.Viewer;
import com.sowatch.launcher.PortBlock;
import com.sowatch.server.ContentServer;
import com.sowatch.server.account.AccountService;
import com.sowatch.server.catalogue.CatalogueFile;
import com.sowatch.source.runtime.CloseStack;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A tracker that has lost writes, real followers that have them, and the operator's commands. */
@Timeout(180)
@Execution(ExecutionMode.CONCURRENT)
class DivergedCatalogueTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private final CloseStack resources = new CloseStack();
  @TempDir private Path directory;
  private SingleTracker single;
  private Path content;
  private PortBlock accountPort;

  @BeforeEach
  void startTracker() throws Exception {
    single = resources.push(new SingleTracker(directory, false));
    content = directory.resolve("content");
    accountPort = resources.push(PortBlock.reserve());
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void viewersPlayAndWithdrawalsBindUntilAndAfterAnImport() throws Exception {
    publishTitle("film", "film");
    Path backup = createBackup();
    publishTitle("later", "later");
    publishTitle("recalled", "recalled");
    startServer();
    Viewer viewer = startViewer(startAccountService());
    assertThat(single.runner.tryCommand("policy", "withdraw-title", "film", "--wait=60").errors())
        .isEmpty();

    single.restoreBackup(backup);
    single.awaitDivergence("film", "later", "recalled");

    var status = single.runner.tryCommand("status");
    assertThat(status.status()).isEqualTo(3);
    assertThat(status.output()).contains("diverged", "sowatch catalogue import");
    try (var metrics = single.client.sendRequest("/metrics", _ -> {}).body()) {
      assertThat(metrics.readAllBytes()).asString().contains("sowatch_tracker_diverged_titles 3");
    }
    assertThat(single.runner.runCommand("catalogue", "diff"))
        .contains("withdrawn on followers, and available on the trackers");
    assertThat(single.runner.runCommand("title", "list", "--withdrawn"))
        .contains("withdrawn on followers", "film");
    assertThat(single.runner.tryCommand("title", "delete", "film").errors())
        .contains("diverged", "sowatch catalogue discard");
    assertThat(readTitle(viewer.openTitle("later"))).isEqualTo("later");
    assertThat(
            single.runner.tryCommand("policy", "withdraw-title", "recalled", "--wait=60").errors())
        .isEmpty();
    assertWithdrawn(viewer, "film", "recalled");

    assertThat(single.runner.runCommand("catalogue", "import")).contains("3; with conflicts: 0");

    assertWithdrawn(viewer, "film", "recalled");
    assertThat(single.runner.runCommand("title", "list", "--withdrawn"))
        .contains("film", "recalled")
        .doesNotContain("later");
    assertThat(readTitle(viewer.openTitle("later"))).isEqualTo("later");
    single.waitUntilReady();
  }

  @Test
  void drillsDeletionNeitherStopsNorDeletesProductionsTitle() throws Exception {
    publishTitle("film", "film");
    Path backup = createBackup();
    single.restoreBackup(backup);
    single.runner.runCommand("title", "delete", "film");
    var drillRecords = single.client.pollCatalogue("server-9", null).records();
    single.restoreBackup(backup);
    startServer();
    Viewer viewer = startViewer(startAccountService());

    single.client.reportDivergedRecords("server-9", drillRecords);

    single.awaitDivergence("film");
    assertThat(readTitle(viewer.openTitle("film"))).isEqualTo("film");
    assertThat(single.runner.runCommand("catalogue", "discard", "--follower=server-9"))
        .contains("discarded: \"film\"", "deleted on followers");
    assertThat(single.client.reportDivergedRecords("server-8", drillRecords)).isEmpty();
    assertThat(single.client.listTitleRecords()).singleElement().matches(TitleRecord::isAvailable);
    assertThat(content.resolve("0.title")).exists();
  }

  @Test
  void titleWhoseIdWasReusedIsPublishedAgainByThePrintedCommand() throws Exception {
    publishTitle("film", "first");
    storeServersCopy();
    CatalogueEntry episode = reuseFirstId();
    startServer();
    single.awaitDivergence("film");
    assertThat(locateServers("episode")).isEmpty();

    List<String> command =
        single
            .runner
            .runCommand("catalogue", "import")
            .lines()
            .map(line -> List.of(line.strip().split(" ")))
            .filter(words -> words.getFirst().equals("sowatch"))
            .findFirst()
            .orElseThrow();

    assertThat(command.subList(1, 3)).containsExactly("publish", "--name=film");
    Path file = content.resolve(command.getLast());
    await().atMost(TIMEOUT).until(() -> Files.exists(file));
    single.runner.runCommand("publish", "--name=film", file, "--content-directory", content);
    assertThat(readTitle(startViewer(startAccountService()).openTitle("film"))).isEqualTo("first");
    assertThat(single.client.getTitle("episode")).isEqualTo(episode);
    assertThat(locateServers("episode")).isEmpty();
  }

  @Test
  void withdrawalStopsAViewerOfATitleWhoseIdWasReused() throws Exception {
    publishTitle("film", "first");
    OpenTitle title;
    try (var _ = startServer();
        var service = startAccountService()) {
      title = startViewer(service).openTitle("film");
      assertThat(readTitle(title)).isEqualTo("first");
      await().atMost(TIMEOUT).until(() -> CatalogueFile.findHighestRecord(content).isPresent());
    }
    reuseFirstId();
    startServer();
    startAccountService();
    single.awaitDivergence("film");
    assertThat(readTitle(title)).isEqualTo("first");

    single.runner.runCommand("policy", "withdraw-title", "film", "--wait=0");

    await()
        .atMost(TIMEOUT)
        .untilAsserted(() ->
            assertThatThrownBy(() -> readTitle(title)).isInstanceOf(TitleWithdrawnException.class));
  }

  @Test
  void importAdoptsNeitherAnOlderRecordNorAnAlteredOne() throws Exception {
    publishTitle("film", "film");
    SignedTitleRecord old = single.client.pollCatalogue("test", null).records().getFirst();
    single.runner.runCommand("policy", "withdraw-title", "film", "--wait=0");
    var altered =
        new SignedTitleRecord(
            new TitleRecord(old.record().entry(), TitleRecord.State.DELETED, 0, Long.MAX_VALUE),
            old.signature(),
            List.of("altered"));

    assertThat(single.client.reportDivergedRecords("test", List.of(old, altered)))
        .containsExactly(altered);
    assertThat(single.runner.runCommand("catalogue", "import")).contains("conflict", "no key");
    assertThat(single.client.listTitleRecords())
        .extracting(TitleRecord::state)
        .containsExactly(TitleRecord.State.WITHDRAWN);
  }

  @Test
  void fileOfAStoppedServerIsImported() throws Exception {
    publishTitle("film", "first");
    List<CatalogueEntry> titles = single.client.listTitles();
    storeServersCopy();
    single.emptyDisk();
    single.foundCluster();
    Path damaged = Files.writeString(directory.resolve("damaged.gz"), "text");

    assertThat(single.runner.tryCommand("catalogue", "import", damaged).errors())
        .contains("damaged.gz");
    single.runner.runCommand("catalogue", "import", CatalogueFile.resolvePath(content, 1));

    assertThat(single.client.listTitles()).isEqualTo(titles);
  }

  @Test
  void reportedWithdrawalBindsAFollowerThatLackedIt() throws Exception {
    publishTitle("film", "film");
    Path backup = createBackup();
    single.runner.runCommand("policy", "withdraw-title", "film", "--wait=0");
    var lostRecords = single.client.pollCatalogue("server-9", null).records();
    single.restoreBackup(backup);
    startServer();
    await().atMost(TIMEOUT).until(() -> !locateServers("film").isEmpty());

    single.client.reportDivergedRecords("server-9", lostRecords);

    assertThatThrownBy(() -> locateServers("film")).hasMessageContaining("is withdrawn");
    await().atMost(TIMEOUT).until(() -> listUnconfirmedIds().isEmpty());
    assertThat(single.runner.runCommand("catalogue", "diff")).doesNotContain("withdraw-title");
  }

  @Test
  void followerThatLacksAReportedDeletionIsNamedUntilAWithdrawal() throws Exception {
    publishTitle("film", "film");
    Path backup = createBackup();
    single.runner.runCommand("title", "delete", "film");
    var lostRecords = single.client.pollCatalogue("server-9", null).records();
    single.restoreBackup(backup);
    startServer();
    single.client.reportDivergedRecords("server-9", lostRecords);

    await().atMost(TIMEOUT).until(this::listUnconfirmedIds, List.of("server-1")::equals);
    assertThat(single.runner.runCommand("catalogue", "diff"))
        .contains("run `sowatch policy withdraw-title film`");
    single.runner.runCommand("policy", "withdraw-title", "film", "--wait=60");
    assertThat(listUnconfirmedIds()).isEmpty();
  }

  @Test
  void followerThatHasAReportedDeletionIsNotNamedAfterEightOthers() throws Exception {
    publishTitle("film", "film");
    Path backup = createBackup();
    single.runner.runCommand("title", "delete", "film");
    try (var _ = startServer()) {
      await().atMost(TIMEOUT).until(() -> CatalogueFile.findHighestRecord(content).isPresent());
    }
    var lostRecords = single.client.pollCatalogue("server-9", null).records();
    single.restoreBackup(backup);
    for (int i = 0; i < 8; i++) {
      single.client.reportDivergedRecords("account-" + i, lostRecords);
    }
    single.client.pollCatalogue("server-1", null);
    assertThat(listUnconfirmedIds()).containsExactly("server-1");

    startServer();

    await().atMost(TIMEOUT).until(this::listUnconfirmedIds, List::isEmpty);
  }

  @Test
  void publicationSkipsTheIdsOfAStoppedServersDivergedTitles() throws Exception {
    publishTitle("film", "film");
    try (var _ = startServer()) {
      await().atMost(TIMEOUT).until(() -> CatalogueFile.findHighestRecord(content).isPresent());
      single.emptyDisk();
      single.foundCluster();
      single.awaitDivergence("film");
    }
    single.emptyDisk();
    single.foundCluster();

    publishTitle("series", "series");

    assertThat(single.client.getTitle("series").title().id()).isPositive();
  }

  @Test
  void silentFollowersAreNamedUntilTheyConfirmOrAreForgotten() throws Exception {
    publishTitle("film", "film");
    publishTitle("series", "series");
    try (var _ = startServer();
        var _ = startAccountService()) {
      single.runner.runCommand("policy", "withdraw-title", "series", "--wait=60");
    }
    single.stopTracker();
    single.startTracker();
    await().atMost(TIMEOUT).ignoreExceptions().until(() -> listUnconfirmedIds().isEmpty());

    var withdrawal = single.runner.tryCommand("policy", "withdraw-title", "film", "--wait=1");

    assertThat(withdrawal.status()).isZero();
    assertThat(withdrawal.errors()).contains("server-1 has not confirmed", "account-");
    assertThat(single.runner.tryCommand("status").output())
        .contains("server-1 has not confirmed the withdrawal of \"film\", and");
    startServer();
    await().atMost(TIMEOUT).until(() -> listUnconfirmedIds().size() == 1);
    single.runner.runCommand("catalogue", "forget", listUnconfirmedIds().getFirst());
    assertThat(listUnconfirmedIds()).isEmpty();
    assertThat(single.runner.tryCommand("catalogue", "forget", "typo").errors())
        .contains("no follower");
  }

  @Test
  void followerIsNamedFromItsFirstAnsweredPoll() throws Exception {
    publishTitle("film", "film");
    single.runner.runCommand("policy", "withdraw-title", "film", "--wait=0");

    // A single poll could be saved in time by chance.
    for (int i = 0; i < 8; i++) {
      single.client.pollCatalogue("account-" + i, null);
      assertThat(listUnconfirmedIds()).contains("account-" + i);
    }
  }

  @Test
  void importWaitsForTheRestOfALargeReport() throws Exception {
    Path backup = createBackup();
    single.client.registerTitles(
        new RegistrationBatch(
            IntStream.range(0, 301)
                .mapToObj(index -> ControlFailureTest.createRegistration("film-" + index))
                .toList(),
            null));
    var records = single.client.pollCatalogue("server-9", null).records();
    single.restoreBackup(backup);
    single.client.reportDivergedRecords("server-9", records.subList(0, 300));

    var output =
        CompletableFuture.supplyAsync(() -> single.runner.runCommand("catalogue", "import"));
    await().atMost(TIMEOUT).until(() -> single.client.listTitles().size() == 300);
    await().during(Duration.ofSeconds(1)).atMost(TIMEOUT).until(() -> !output.isDone());
    single.client.reportDivergedRecords("server-9", records.subList(300, 301));

    assertThat(output.get()).contains("titles resolved: 301");
  }

  @Test
  void importOfOneTitleDoesNotRestartALargeReport() throws Exception {
    Path backup = createBackup();
    single.client.registerTitles(
        new RegistrationBatch(
            IntStream.range(0, 301)
                .mapToObj(index -> ControlFailureTest.createRegistration("film-" + index))
                .toList(),
            null));
    var records = single.client.pollCatalogue("server-9", null).records();
    single.restoreBackup(backup);
    single.client.reportDivergedRecords("server-9", records.subList(0, 300));
    var update = single.client.pollCatalogue("server-9", null);
    String option = "--title=" + records.getLast().record().entry().name();

    var output =
        CompletableFuture.supplyAsync(
            () -> single.runner.runCommand("catalogue", "import", option));
    await()
        .during(Duration.ofSeconds(3))
        .atMost(TIMEOUT)
        .until(
            () -> single.client.pollCatalogue("server-9", update.position()).resolutionId(),
            update.resolutionId()::equals);
    single.client.reportDivergedRecords("server-9", records.subList(300, 301));

    assertThat(output.get()).contains("titles resolved: 1");
  }

  @Test
  void mistypedAndReservedNamesAreRefused() throws Exception {
    publishTitle("film", "film");

    single.runner.runCommand("catalogue", "import", "--title=film");
    assertThat(single.runner.tryCommand("catalogue", "import", "--title=flim").status()).isOne();
    assertThat(single.runner.tryCommand("catalogue", "discard", "--title=flim").status()).isOne();
    assertThatThrownBy(
            () -> single.client.registerTitle(ControlFailureTest.createRegistration("(total)")))
        .hasMessageContaining("reserved");
  }

  private List<String> listUnconfirmedIds() throws IOException {
    return single.client.getStatus().catalogue().unconfirmedFollowers().stream()
        .map(CatalogueStatus.UnconfirmedFollower::followerId)
        .toList();
  }

  private static void assertWithdrawn(Viewer viewer, String... names) {
    Stream.of(names)
        .forEach(name ->
            assertThatThrownBy(() -> viewer.openTitle(name))
                .isInstanceOf(TitleWithdrawnException.class));
  }

  /**
   * Founds an empty cluster, and registers "episode" as title 0. No viewer reaches it until then,
   * since a pass would reserve that id.
   */
  private CatalogueEntry reuseFirstId() throws IOException {
    single.emptyDisk();
    single.stopTracker();
    try (var ports = PortBlock.reserve()) {
      single.startTracker(
          Map.of("SOWATCH_TRACKER_DATAGRAM_ADDRESS", ports.getAddress(0).toString()));
      single.foundCluster();
      var episode = single.client.registerTitle(ControlFailureTest.createRegistration("episode"));
      assertThat(episode.title().id()).isZero();
      single.stopTracker();
      single.startTracker();
      single.waitUntilReady();
      return episode;
    }
  }

  private void storeServersCopy() throws IOException {
    try (var _ = startServer()) {
      await().atMost(TIMEOUT).until(() -> CatalogueFile.findHighestRecord(content).isPresent());
    }
  }

  private List<?> locateServers(String name) throws IOException {
    return single.client.locateTitle(name, InetAddress.getLoopbackAddress()).servers();
  }

  private Path createBackup() {
    Path backup = directory.resolve("backup.zip");
    single.runner.runCommand("backup", backup);
    return backup;
  }

  private void publishTitle(String name, String text) throws IOException {
    Path file = Files.writeString(directory.resolve(name), text);
    single.runner.runCommand("publish", file, "--content-directory", content);
  }

  private ContentServer startServer() throws IOException {
    return resources.push(new SingleTrackerRoles(single).startServer());
  }

  /** Only a service with a fixed port stores its state. */
  private AccountService startAccountService() throws IOException {
    var overrides = Map.of("SOWATCH_ACCOUNT_LISTEN_ADDRESS", accountPort.getAddress(0).toString());
    return resources.push(new SingleTrackerRoles(single).startAccountService("", overrides));
  }

  private Viewer startViewer(AccountService service) throws IOException {
    var account = new HttpAccountClient(service.getUri());
    return resources.push(Viewer.createBuilder(account, directory.resolve("viewer")).start());
  }

  private static String readTitle(OpenTitle title) throws IOException {
    try (var stream = Channels.newInputStream(title.openChannel())) {
      return new String(stream.readAllBytes(), UTF_8);
    }
  }
}
