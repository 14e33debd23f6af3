package com.sowatch.cli.stored;

import static com.sowatch.cli.stored.ReleasedCluster.TIMEOUT;
import static com.sowatch.cli.stored.ReleasedDataTest.readPieces;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.TitleWithdrawnException;
import com.sowatch.client.Viewer;
import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.StateDirectory;
import com.sowatch.launcher.Directories;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.io.Json;
import com.sowatch.source.runtime.CloseStack;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Opens every format that release dc6fd203 added. A change of format must keep this passing. */
@Timeout(240)
class ThirdReleaseDataTest {
  private static final long VIEWER_ID = 863580129374885762L;
  private static final String SERVER_FINGERPRINT = "2R6qLDpSAJ90PCGKRBh4bu4FUkFPcPRLgYugj6VzZlw=";
  private static final int REPLACED_TITLE_ID = 5;

  private final CloseStack resources = new CloseStack();
  @TempDir Path directory;
  private ReleasedCluster cluster;
  private ReleasedFollowers followers;

  @BeforeEach
  void extractData() throws IOException {
    ReleasedData.extractArchive(ReleasedData.THIRD_ARCHIVE, directory);
    cluster = resources.push(new ReleasedCluster(directory));
    followers = resources.push(new ReleasedFollowers(directory, cluster));
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void archiveIsUnchanged() throws Exception {
    ReleasedDataTest.checkDigest(
        ReleasedData.THIRD_ARCHIVE,
        "3059c7712bb81637550c4793b5b6a7a1d466993bc778c9590b8b62b4a3e501ef");
  }

  @Test
  void currentProcessesServeTheStoredStateWithoutDivergence() throws Exception {
    cluster.startTrackers();
    assertThat(cluster.auditSource(Role.VIEWER, VIEWER_ID, 0).storedHoldings())
        .containsExactly(new Holding(0, RangeSet.of(0, 6)));
    cluster.runner.runCommand("title", "list");
    checkRecords(readRecords("records"));
    checkPolicy();
    ReleasedDataTest.checkServedMaps(cluster, directory, false);

    assertThat(followers.startServer(1).getKeyFingerprint()).hasToString(SERVER_FINGERPRINT);
    Viewer viewer = startViewer();

    checkPlayback(viewer, "film", "film");
    checkPlayback(viewer, "twin", "twin-2");
    checkPlayback(viewer, "edition", "edition-2");
    checkPlayback(viewer, "Ame\u0301lie", "amelie");
    checkWithdrawn(viewer, "recalled", "early-recalled");
    // The confirmation shows that both followers have compared their stored copies.
    assertThat(cluster.runner.tryCommand("policy", "withdraw-title", "late", "--wait=60"))
        .matches(result -> result.status() == 0 && !result.errors().contains("server-1"));
    assertThat(listDivergedNames()).isEmpty();
  }

  @Test
  void filesUnderTheOldIdsOfRenumberedTitlesAreServed() throws Exception {
    cluster.startTrackers();
    followers.startServer(3);
    Viewer viewer = startViewer();

    waitUntilDiverged("twin");
    checkPlayback(viewer, "early", "early");
    checkWithdrawn(viewer, "early-recalled");
    cluster.runner.runCommand("catalogue", "discard");

    await().atMost(TIMEOUT).until(() -> Files.exists(directory.resolve("content-3/88997.title")));
    checkPlayback(viewer, "early", "early");
    checkFilesHaveVideos("content-3", "early", "early-recalled", "twin-1");
  }

  @Test
  void inactiveRecordIsReportedAndItsFileIsKept() throws Exception {
    cluster.startTrackers();
    followers.startServer(2);
    waitUntilDiverged("twin");

    assertThat(cluster.runner.runCommand("catalogue", "import")).contains("conflict", "twin");

    waitUntilDiverged();
    checkRecords(readRecords("records"));
    checkFilesHaveVideos("content-2", "early", "early-recalled", "twin-1");
  }

  @Test
  void writesThatOnlyAServerHasAreImported() throws Exception {
    cluster.startTrackers();
    followers.startServer(4);
    waitUntilDiverged("late", "only-on-server");

    cluster.runner.runCommand("catalogue", "import");

    checkRecords(readRecords("later-records"));
    Viewer viewer = startViewer();
    checkPlayback(viewer, "only-on-server", "only-on-server");
    checkWithdrawn(viewer, "late");
  }

  @Test
  void backupFoundsACluster() throws Exception {
    foundCluster(directory.resolve("backup.zip"));

    checkRecords(
        readRecords("records").stream()
            .filter(record -> !record.entry().name().equals("late"))
            .toList());
    checkPolicy();
    assertThat(cluster.client.getJson("/alto/cost-map", JsonNode.class).path("cost-map"))
        .isEqualTo(readServedJson("cost-map").path("cost-map"));
  }

  @Test
  void discardedFoundingFoundsACluster() throws Exception {
    foundCluster(directory.resolve("discarded-b857c57d-8165-45bb-b34f-6f686eef7102"));

    assertThat(cluster.client.listTitles())
        .extracting(CatalogueEntry::name)
        .containsExactly("after-restart");
  }

  @Test
  void accountServiceLocatesTitlesWithoutTrackers() throws Exception {
    var account = new HttpAccountClient(followers.startAccountService().getUri());

    var descriptor = account.fetchDescriptor("film", account.fetchCredential(null).credential());

    assertThat(descriptor.servers())
        .map(server -> String.valueOf(server.keyFingerprint()))
        .containsExactly(SERVER_FINGERPRINT);
  }

  @Test
  void viewerKeepsItsIdentityAndCache() throws IOException {
    try (var state = StateDirectory.open(directory.resolve("viewer"))) {
      assertThat(state.readCredential().token().peerId()).isEqualTo(VIEWER_ID);
      assertThat(state.readMapVersion()).isEqualTo(1799535650646L);
      var cache = new PieceCache(state.getCacheDirectory());
      assertThat(cache.loadPieces()).hasSize(6);
      assertThat(readPieces(piece -> cache.findPiece(0, piece))).isEqualTo(readVideo("film"));
    }
  }

  private void foundCluster(Path backup) throws IOException {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      Directories.deleteTree(directory.resolve("tracker-" + nodeId));
    }
    cluster.startTrackers();
    cluster.runner.runCommand("cluster", "init", "--from", backup);
  }

  private Viewer startViewer() throws IOException {
    var account = new HttpAccountClient(followers.startAccountService().getUri());
    return resources.push(Viewer.createBuilder(account, directory.resolve("new-viewer")).start());
  }

  private List<String> listDivergedNames() throws IOException {
    return cluster.client.getStatus().catalogue().divergedTitleNames();
  }

  private void waitUntilDiverged(String... expectedNames) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(
            () -> assertThat(listDivergedNames()).containsExactlyInAnyOrder(expectedNames));
  }

  private void checkPlayback(Viewer viewer, String name, String videoName) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> {
          try (var title = viewer.openTitle(name);
              var stream = Channels.newInputStream(title.openChannel())) {
            assertThat(stream.readAllBytes()).isEqualTo(readVideo(videoName));
          }
        });
  }

  private static void checkWithdrawn(Viewer viewer, String... names) {
    for (String name : names) {
      assertThatThrownBy(() -> viewer.openTitle(name)).isInstanceOf(TitleWithdrawnException.class);
    }
  }

  /** Retries, since the server may rename a file after it has been listed. */
  private void checkFilesHaveVideos(String contentDirectory, String... videoNames) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .untilAsserted(() -> {
          try (Stream<Path> paths = Files.list(directory.resolve(contentDirectory))) {
            List<Path> files = paths.filter(Files::isRegularFile).toList();
            for (String videoName : videoNames) {
              byte[] video = readVideo(videoName);
              assertThat(files)
                  .anySatisfy(file -> assertThat(Files.readAllBytes(file)).endsWith(video));
            }
          }
        });
  }

  /** The replaced title expires by the wall clock, so only its entry is compared. */
  private void checkRecords(List<TitleRecord> expected) throws IOException {
    List<TitleRecord> records = cluster.client.listTitleRecords();
    assertThat(records)
        .map(TitleRecord::entry)
        .containsExactlyInAnyOrderElementsOf(expected.stream().map(TitleRecord::entry).toList());
    for (TitleRecord record : expected) {
      if (record.entry().title().id() != REPLACED_TITLE_ID) {
        assertThat(records)
            .usingRecursiveFieldByFieldElementComparatorIgnoringFields("version")
            .contains(record);
      }
    }
  }

  private void checkPolicy() throws IOException {
    assertThat(
            Json.MAPPER.convertValue(
                cluster.client.getJson("/v1/policy", JsonNode.class), Object.class))
        .usingRecursiveComparison()
        .ignoringCollectionOrder()
        .isEqualTo(
            Json.MAPPER.convertValue(
                ReleasedCluster.addDefaultPeers(readServedJson("policy")), Object.class));
  }

  private List<TitleRecord> readRecords(String name) {
    return List.of(Json.MAPPER.treeToValue(readServedJson(name), TitleRecord[].class));
  }

  private JsonNode readServedJson(String name) {
    return Json.MAPPER.readTree(directory.resolve("served-" + name + ".json"));
  }

  private byte[] readVideo(String name) throws IOException {
    return Files.readAllBytes(directory.resolve("videos").resolve(name));
  }
}
