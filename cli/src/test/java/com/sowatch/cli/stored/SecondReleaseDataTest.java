package com.sowatch.cli.stored;

import static com.sowatch.cli.stored.ReleasedDataTest.checkSource;
import static com.sowatch.cli.stored.ReleasedDataTest.readPieces;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.TitleRecord;
import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.StateDirectory;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.launcher.Directories;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.RetentionValue;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.AccountKeys;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.io.Json;
import com.sowatch.server.ServerConfig;
import com.sowatch.server.account.AccountConfig;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.content.ContentDirectory;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Opens every format that release ec8b68cd added. A change of format must keep this passing. */
@Timeout(180)
class SecondReleaseDataTest {
  /** Before any stored credential expires. */
  private static final Instant STORED_AT = Instant.parse("2027-01-09T05:05:00Z");

  private static final long VIEWER_ID = 7430953802710771637L;
  private static final long FIRST_PEER_ID = (1L << 62) + 11;
  private static final int REPLACED_TITLE_ID = 4;
  private static final int LATE_TITLE_ID = 6;

  @TempDir Path directory;

  @BeforeEach
  void extractData() throws IOException {
    ReleasedData.extractArchive(ReleasedData.SECOND_ARCHIVE, directory);
  }

  @Test
  void archiveIsUnchanged() throws Exception {
    ReleasedDataTest.checkDigest(
        ReleasedData.SECOND_ARCHIVE,
        "cb03fe5970def9ca2bf8790446b8b13c477df7c0c9eacf75b9e4d482baaac815");
  }

  @Test
  void trackersServeTheStoredState() throws Exception {
    try (var cluster = new ReleasedCluster(directory)) {
      cluster.startTrackers();
      // First, because an inherited lease expires 30 s after the election.
      checkPeer(cluster, 0, 1, new Holding(LATE_TITLE_ID, RangeSet.of(0, 1)));
      checkPeer(cluster, 1, 0, new Holding(4, RangeSet.of(0, 1)));
      checkPeer(cluster, 2, 0, new Holding(5, RangeSet.of(0, 1)));
      checkPeer(cluster, 3, 0, new Holding(0, RangeSet.of(1, 3)));
      cluster.runner.runCommand("title", "list");
      checkRecords(cluster.client.listTitleRecords(), readServedRecords());
      checkPolicy(cluster);
      ReleasedDataTest.checkServedMaps(cluster, directory, false);
      assertThat(cluster.client.getDirectory().getShardCount()).isEqualTo(3);
    }
  }

  @Test
  void backupRestores() throws Exception {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      Directories.deleteTree(directory.resolve("tracker-" + nodeId));
    }
    try (var cluster = new ReleasedCluster(directory)) {
      cluster.startTrackers();

      cluster.runner.runCommand("cluster", "init", "--from", directory.resolve("backup.zip"));

      checkRecords(
          cluster.client.listTitleRecords(),
          readServedRecords().stream().filter(record -> getId(record) != LATE_TITLE_ID).toList());
      checkPolicy(cluster);
      assertThat(cluster.client.getJson("/alto/cost-map", JsonNode.class).path("cost-map"))
          .isEqualTo(readServedJson("cost-map").path("cost-map"));
    }
  }

  @Test
  void serverReadsItsCatalogueWithoutTrackers() throws IOException {
    var settings = new AdminSettings(List.of(URI.create("http://127.0.0.1:1")), null);
    try (var admin = new AdminClient(settings, () -> "");
        var follower =
            new CatalogueFollower(
                admin, "follower", directory.resolve("content/.catalogue-1.gz"))) {
      assertThat(follower.getEffectiveRecords().listRecords())
          .containsExactlyInAnyOrderElementsOf(readServedRecords());
    }
  }

  @Test
  void titleFilesHaveTheirContent() throws IOException {
    var content = new ContentDirectory(directory.resolve("content"), Runnable::run);
    content.scanFiles();
    assertThat(content.getIntactTitleIds().stream()).containsExactly(0, 1, 2, 4, 5, 6);
    var names = Map.of(0, "film", 2, "recalled", 4, "edition-1", 5, "edition-2", 6, "late");
    for (int titleId : names.keySet()) {
      assertThat(readPieces(piece -> content.findPiece(titleId, piece)))
          .isEqualTo(readVideo(names.get(titleId)));
    }
    assertThat(readPieces(piece -> content.findPiece(1, piece)))
        .containsSequence(readVideo("show/video0.ts"))
        .containsSequence(readVideo("show/video2.ts"));
    assertThat(content.findManifest(1).findFileIndex()).isNotNull();
    assertThat(content.findManifest(1).getDigest())
        .isEqualTo("8cfadb7043b203907e627dd574c34cb4cb060b119760094e59b3249c9d8fd909");
  }

  @Test
  void viewerKeepsItsIdentityCacheAndRetentionValues() throws IOException {
    try (var state = StateDirectory.open(directory.resolve("viewer"))) {
      assertThat(state.readCredential().token().peerId()).isEqualTo(VIEWER_ID);
      assertThat(state.readMapVersion()).isEqualTo(2);
      var cache = new PieceCache(state.getCacheDirectory());
      assertThat(cache.loadPieces()).hasSize(6);
      assertThat(readPieces(piece -> cache.findPiece(0, piece))).isEqualTo(readVideo("film"));
      assertThat(cache.loadRetentionValues())
          .containsExactly(new RetentionValue(0, 0, 1 << 20, 192));
    }
  }

  @Test
  void accountKeysVerifyTheStoredCredential() throws Exception {
    AccountKeys keys = AccountKeys.parse(readText("account.keys"));
    assertThat(keys.toText())
        .isEqualTo(KeyRing.parse(readText("cluster.keys")).deriveAccountKeys().toText());
    assertThat(
            keys.verifyCredential(readText("viewer/credential").strip(), STORED_AT)
                .token()
                .peerId())
        .isEqualTo(VIEWER_ID);
  }

  @Test
  void configurationsLoad() throws IOException {
    Path file = directory.resolve("server-1.yaml");
    assertThat(ConfigLoader.loadConfig(file, ServerConfig.ROLE, ServerConfig.class).slotCount())
        .isEqualTo(20);
    file = directory.resolve("account.yaml");
    assertThat(
            ConfigLoader.loadConfig(file, AccountConfig.ROLE, AccountConfig.class)
                .accountKeysFile())
        .isEqualTo(directory.resolve("account.keys"));
  }

  private static void checkPeer(
      ReleasedCluster cluster, int index, int expectedLeaseCount, Holding expectedHolding) {
    checkSource(
        cluster.auditSource(Role.VIEWER, FIRST_PEER_ID + index, 1),
        expectedLeaseCount,
        List.of(expectedHolding));
  }

  /** The replaced title expires by the wall clock, so only its entry is compared. */
  private static void checkRecords(List<TitleRecord> records, List<TitleRecord> expected) {
    assertThat(records)
        .map(TitleRecord::entry)
        .containsExactlyInAnyOrderElementsOf(expected.stream().map(TitleRecord::entry).toList());
    assertThat(records)
        .containsAll(
            expected.stream().filter(record -> getId(record) != REPLACED_TITLE_ID).toList());
  }

  private static int getId(TitleRecord record) {
    return record.entry().title().id();
  }

  private void checkPolicy(ReleasedCluster cluster) throws IOException {
    assertThat(cluster.client.getJson("/v1/policy", JsonNode.class))
        .isEqualTo(ReleasedCluster.addDefaultPeers(readServedJson("policy")));
  }

  private List<TitleRecord> readServedRecords() {
    return List.of(Json.MAPPER.treeToValue(readServedJson("records"), TitleRecord[].class));
  }

  private JsonNode readServedJson(String name) {
    return Json.MAPPER.readTree(directory.resolve("served-" + name + ".json"));
  }

  private byte[] readVideo(String name) throws IOException {
    return Files.readAllBytes(directory.resolve("videos").resolve(name));
  }

  private String readText(String name) throws IOException {
    return Files.readString(directory.resolve(name));
  }
}
