package com.sowatch.cli.stored;

import static com.sowatch.cli.stored.ReleasedCluster.TIMEOUT;
import static com.sowatch.cli.stored.ReleasedDataTest.readPieces;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.MetadataClient;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.TitleWithdrawnException;
import com.sowatch.client.Viewer;
import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.StateDirectory;
import com.sowatch.launcher.Directories;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.content.TreeHeader;
import com.sowatch.protocol.content.TreeRoot;
import com.sowatch.protocol.io.Json;
import com.sowatch.server.catalogue.CatalogueFile;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.source.runtime.CloseStack;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Opens every format that release 92c502a9 added. A change of format must keep this passing. */
@Timeout(240)
class FourthReleaseDataTest {
  private static final List<String> BACKED_UP_ORIGIN_TITLES =
      List.of("remote", "show", "mirrored", "moved", "edition");
  private static final int REPLACED_TITLE_ID = 7;

  private final CloseStack resources = new CloseStack();
  @TempDir Path directory;
  private ReleasedCluster cluster;
  private ReleasedFollowers followers;

  @BeforeEach
  void extractData() throws IOException {
    ReleasedData.extractArchive(ReleasedData.FOURTH_ARCHIVE, directory);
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
        ReleasedData.FOURTH_ARCHIVE,
        "2a58f4c7dd9fbf523aaa1d436974fa7b6f1a4c35a0f0f977d7f50a95531e2495");
  }

  @Test
  void currentProcessesServeTheStoredStateWithoutDivergence() throws Exception {
    cluster.startTrackers();
    long viewerId;
    try (var state = StateDirectory.open(directory.resolve("viewer"))) {
      viewerId = state.readCredential().token().peerId();
    }
    int shardId = readDescriptor("remote").trackers().findShard(0, 0);
    assertThat(cluster.auditSource(Role.VIEWER, viewerId, shardId).storedHoldings())
        .containsExactly(new Holding(0, RangeSet.of(0, 7)));
    followers.startServer(1);
    var account = new HttpAccountClient(followers.startAccountService().getUri());
    cluster.waitUntilReady();

    checkRecords(true);
    assertThat(cluster.client.getJson("/v1/policy", JsonNode.class))
        .isEqualTo(readServedJson("policy"));
    ReleasedDataTest.checkServedMaps(cluster, directory, false);
    assertThat(runJsonCommand("map", "history")).isEqualTo(readServedJson("map-history"));
    assertThat(listRevokedSubjects()).containsExactly("eve", "mallory");
    var metadata = new MetadataClient(cluster.client);
    for (String name : List.of("remote", "show", "mirrored", "moved", "edition", "late")) {
      TitleDescriptor expected = checkOrigins(account, name);
      assertThat(metadata.fetchManifest(expected.manifestDigest()).getDigest())
          .isEqualTo(expected.manifestDigest());
      TreeRoot tree = expected.tree();
      assertThat(fetchDescriptor(account, name).tree()).isEqualTo(tree);
      var header = tree.locateHeader();
      byte[] bytes =
          metadata.fetchTreeBytes(expected.manifestDigest(), header.offset(), header.length());
      assertThat(TreeHeader.decode(tree, bytes).manifestDigest())
          .isEqualTo(expected.manifestDigest());
    }
    Viewer viewer =
        resources.push(Viewer.createBuilder(account, directory.resolve("new-viewer")).start());
    try (var title = viewer.openTitle("film");
        var stream = Channels.newInputStream(title.openChannel())) {
      assertThat(stream.readAllBytes()).isEqualTo(readFilm());
    }
    assertThatThrownBy(() -> viewer.openTitle("recalled"))
        .isInstanceOf(TitleWithdrawnException.class);
    // The confirmation shows that both followers have compared their stored copies.
    assertThat(cluster.runner.tryCommand("policy", "withdraw-title", "late", "--wait=60"))
        .matches(result -> result.status() == 0 && !result.errors().contains("server-1"));
    assertThat(cluster.client.getStatus().catalogue().divergedTitleNames()).isEmpty();
    // That release's followers stored no origins.
    ReleasedData.extractArchive(ReleasedData.FOURTH_ARCHIVE, directory.resolve("second"));
    Path file = directory.resolve("second/account-state/.catalogue-127.0.0.1-9420.gz");
    String clusterId = cluster.client.getStatus().clusterId();
    assertThat(CatalogueFile.readRecords(file, clusterId)).allMatch(each -> each.origins() == null);
    try (var follower = new CatalogueFollower(cluster.client, "upgraded", file)) {
      follower.startPolling(TIMEOUT);
      await()
          .atMost(TIMEOUT)
          .until(() ->
              follower
                      .getEffectiveRecords()
                      .findOriginRecord(follower.getCopy().findFollowedRecord(4).entry())
                  != null);
    }
    assertThat(CatalogueFile.readRecords(file, clusterId))
        .filteredOn(each -> each.origins() != null)
        .extracting(each -> each.record().entry().name())
        .containsAll(BACKED_UP_ORIGIN_TITLES);
  }

  @Test
  void backupFoundsAClusterAndFollowersReturnTheLaterWrites() throws Exception {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      Directories.deleteTree(directory.resolve("tracker-" + nodeId));
    }
    cluster.startTrackers();
    cluster.runner.runCommand("cluster", "init", "--from", directory.resolve("backup.zip"));

    checkRecords(false);
    assertThat(listRevokedSubjects()).containsExactly("mallory");
    assertThat(cluster.client.getJson("/alto/cost-map", JsonNode.class).path("cost-map"))
        .isEqualTo(readServedJson("cost-map").path("cost-map"));
    var account = new HttpAccountClient(followers.startAccountService().getUri());
    for (String name : BACKED_UP_ORIGIN_TITLES) {
      String digest = checkOrigins(account, name).manifestDigest();
      assertThat(new MetadataClient(cluster.client).fetchManifest(digest).getDigest())
          .isEqualTo(digest);
    }

    followers.startServer(1);

    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> {
          assertThat(listRevokedSubjects()).containsExactly("eve", "mallory");
          assertThat(cluster.client.getStatus().catalogue().divergedTitleNames())
              .containsExactly("late");
        });
  }

  @Test
  void accountServiceLocatesOriginsWithoutTrackers() throws Exception {
    var account = new HttpAccountClient(followers.startAccountService().getUri());

    for (String name : BACKED_UP_ORIGIN_TITLES) {
      checkOrigins(account, name);
    }
  }

  @Test
  void viewerKeepsItsCache() throws IOException {
    try (var state = StateDirectory.open(directory.resolve("viewer"))) {
      assertThat(state.readMapVersion()).isEqualTo(3);
      var cache = new PieceCache(state.getCacheDirectory());
      assertThat(cache.loadPieces()).hasSize(7);
      assertThat(readPieces(piece -> cache.findPiece(0, piece))).isEqualTo(readFilm());
    }
  }

  /** Returns the descriptor that the release served. */
  private TitleDescriptor checkOrigins(HttpAccountClient account, String name) {
    TitleDescriptor expected = readDescriptor(name);
    TitleDescriptor actual = fetchDescriptor(account, name);
    assertThat(actual.title()).isEqualTo(expected.title());
    assertThat(actual.manifestDigest()).isEqualTo(expected.manifestDigest());
    assertThat(actual.origins().urls()).isEqualTo(expected.origins().urls());
    assertThat(actual.origins().allowedHosts()).isEqualTo(expected.origins().allowedHosts());
    return expected;
  }

  private static TitleDescriptor fetchDescriptor(HttpAccountClient account, String name) {
    return await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> account.fetchDescriptor(name, account.fetchCredential(null).credential()),
            _ -> true);
  }

  /** The replaced title expires by the wall clock, so only its entry is compared. */
  private void checkRecords(boolean includesLate) throws IOException {
    JsonNode records = cluster.client.getJson("/v1/catalogue/records", JsonNode.class);
    List<JsonNode> expected =
        readServedJson("records")
            .valueStream()
            .filter(record -> includesLate || !record.at("/entry/name").asString().equals("late"))
            .toList();
    assertThat(records.valueStream().map(FourthReleaseDataTest::describeRecord))
        .containsExactlyInAnyOrderElementsOf(
            expected.stream().map(FourthReleaseDataTest::describeRecord).toList());
  }

  private static List<JsonNode> describeRecord(JsonNode record) {
    return record.at("/entry/title/id").asInt() == REPLACED_TITLE_ID
        ? List.of(record.path("entry"))
        : List.of(record.path("entry"), record.path("state"), record.path("deletion_epoch_second"));
  }

  private List<String> listRevokedSubjects() throws IOException {
    return runJsonCommand("subject", "list")
        .path("subjects")
        .valueStream()
        .map(JsonNode::asString)
        .toList();
  }

  private JsonNode runJsonCommand(String group, String command) {
    return Json.MAPPER.readTree(cluster.runner.runCommand(group, command, "--json"));
  }

  private TitleDescriptor readDescriptor(String name) {
    return Json.MAPPER.treeToValue(readServedJson("descriptor-" + name), TitleDescriptor.class);
  }

  private JsonNode readServedJson(String name) {
    return Json.MAPPER.readTree(directory.resolve("served-" + name + ".json"));
  }

  private byte[] readFilm() throws IOException {
    return Files.readAllBytes(directory.resolve("videos/film"));
  }
}
