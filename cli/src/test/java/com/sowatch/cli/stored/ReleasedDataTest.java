package com.sowatch.cli.stored;

import static com.sowatch.cli.CommandRunner.runLocal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.StateDirectory;
import com.sowatch.configuration.ConfigLoader;
import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.AccessKeys;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.Token;
import com.sowatch.protocol.io.Json;
import com.sowatch.server.ServerConfig;
import com.sowatch.server.content.ContentDirectory;
import com.sowatch.source.storage.StoredPiece;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Opens every format that release 0.1 stored. A change of format must keep this passing. */
@Timeout(180)
class ReleasedDataTest {
  private static final String ARCHIVE_SHA256 =
      "b4154bc1700c7dc804ff68f585193c6731bfc772822b1d364e766ed1f1378b87";

  /** Before any stored credential expires. */
  private static final Instant STORED_AT = Instant.parse("2027-01-08T15:36:00Z");

  private static final long VIEWER_ID = 862904268260856719L;
  private static final long FIRST_PEER_ID = (1L << 62) + 11;
  private static final List<String> TITLE_NAMES =
      List.of("film", "series", "recalled", "late", "last");

  @TempDir Path directory;

  @BeforeEach
  void extractData() throws IOException {
    ReleasedData.extractTo(directory);
  }

  @Test
  void archiveIsUnchanged() throws Exception {
    checkDigest(ReleasedData.ARCHIVE, ARCHIVE_SHA256);
  }

  static void checkDigest(Path archive, String expectedSha256) throws Exception {
    byte[] digest = MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(archive));
    assertThat(HexFormat.of().formatHex(digest))
        .as("released data is never regenerated; write a migration instead")
        .isEqualTo(expectedSha256);
  }

  @Test
  void trackersServeTheStoredState() throws Exception {
    try (var cluster = new ReleasedCluster(directory)) {
      cluster.startTrackers();
      // First, because an inherited lease expires 30 s after the election.
      checkHoldingsAndLeases(cluster);
      cluster.waitUntilReady();
      checkCatalogueAndPolicy(cluster);
      checkMaps(cluster);
    }
  }

  @Test
  void titleFilesHaveTheirContent() throws IOException {
    var content = new ContentDirectory(directory.resolve("content"), Runnable::run);
    content.scanFiles();
    assertThat(content.getIntactTitleIds().stream()).containsExactly(0, 1, 2, 3, 4);
    for (String name : TITLE_NAMES) {
      assertThat(readPieces(piece -> content.findPiece(TITLE_NAMES.indexOf(name), piece)))
          .isEqualTo(readVideo(name));
    }
  }

  @Test
  void viewerKeepsItsIdentityMapVersionAndCache() throws IOException {
    try (var state = StateDirectory.open(directory.resolve("viewer"))) {
      assertThat(state.readCredential().token().peerId()).isEqualTo(VIEWER_ID);
      assertThat(state.readMapVersion()).isEqualTo(7);
      var cache = new PieceCache(state.getCacheDirectory());
      assertThat(cache.loadPieces()).hasSize(6);
      assertThat(readPieces(piece -> cache.findPiece(0, piece))).isEqualTo(readVideo("film"));
    }
  }

  @Test
  void keyRingVerifiesTheCredentialsAndDerivesTheAccessKeys() throws Exception {
    KeyRing keyRing = KeyRing.parse(readText("cluster.keys"));
    assertThat(keyRing.getKeyIds()).containsExactly(1, 2);
    assertThat(keyRing.getActiveKeyId()).isEqualTo(2);
    assertThat(List.of("operator.credential", "server-2.credential", "viewer/credential"))
        .map(name -> keyRing.verifyCredential(readText(name).strip(), STORED_AT).token())
        .extracting(Token::role, Token::peerId)
        .containsExactly(
            tuple(Role.OPERATOR, 0L), tuple(Role.SERVER, 2L), tuple(Role.VIEWER, VIEWER_ID));
    assertThat(AccessKeys.parse(readText("access.keys")).toText())
        .isEqualTo(keyRing.deriveAccessKeys().toText());
  }

  @Test
  void serverConfigurationLoads() throws IOException {
    Path file = directory.resolve("server-1.yaml");
    assertThat(ConfigLoader.loadConfig(file, ServerConfig.ROLE, ServerConfig.class).slotCount())
        .isEqualTo(20);
  }

  @Test
  void labReportRenders() {
    Path page = directory.resolve("report.html");
    runLocal("lab", "compare", directory.resolve("report.json"), "--page", page);
    assertThat(page).content().contains("steady");
  }

  private static void checkHoldingsAndLeases(ReleasedCluster cluster) {
    List<Holding> allTitles = List.of(new Holding(0, RangeSet.of(0, 5)));
    for (int shardId = 0; shardId < 2; shardId++) {
      // The first two peers are in the snapshots. The third, the last title and the leases are in
      // the logs after them.
      checkSource(
          cluster.auditSource(Role.VIEWER, FIRST_PEER_ID, shardId),
          shardId == 0 ? 1 : 0,
          List.of(new Holding(0, RangeSet.of(0, 2, 4, 6)), new Holding(1, RangeSet.of(0, 3))));
      checkSource(
          cluster.auditSource(Role.VIEWER, FIRST_PEER_ID + 1, shardId),
          0,
          List.of(new Holding(1, RangeSet.of(1, 2))));
      checkSource(
          cluster.auditSource(Role.VIEWER, FIRST_PEER_ID + 2, shardId),
          shardId == 1 ? 1 : 0,
          List.of(new Holding(0, RangeSet.of(1, 6))));
      checkSource(cluster.auditSource(Role.SERVER, 1, shardId), shardId == 0 ? 1 : 0, allTitles);
      checkSource(cluster.auditSource(Role.SERVER, 2, shardId), 0, allTitles);
    }
    checkSource(
        cluster.auditSource(Role.VIEWER, VIEWER_ID, 0),
        0,
        List.of(new Holding(0, RangeSet.of(0, 6))));
  }

  static void checkSource(
      Acknowledgement audit, int expectedLeaseCount, List<Holding> expectedHoldings) {
    assertThat(audit.storedHoldings()).isEqualTo(expectedHoldings);
    assertThat(audit.leaseCount()).isEqualTo(expectedLeaseCount);
  }

  private static void checkCatalogueAndPolicy(ReleasedCluster cluster) throws IOException {
    for (String name : TITLE_NAMES) {
      assertThat(cluster.client.getTitle(name).title().id()).isEqualTo(TITLE_NAMES.indexOf(name));
    }
    assertThat(cluster.client.getTitle("film").manifestDigest())
        .isEqualTo("628206100ed1edf153a49a68bf1ee6a0a63a75533faff158c78c50097da1a212");
    assertThatThrownBy(() ->
            cluster.client.getJson(
                "/v1/titles/recalled/location?address=192.0.2.1", JsonNode.class))
        .hasMessageContaining("withdrawn");
    JsonNode policy = cluster.client.getJson("/v1/policy", JsonNode.class);
    assertThat(policy.path("server_price").asDouble()).isEqualTo(3.5);
    assertThat(policy.path("excluded_source_ids"))
        .map(JsonNode::asString)
        .containsExactlyInAnyOrder("2", "4611686018427387905");
    assertThat(policy.path("server_only_isps")).map(JsonNode::asString).containsExactly("gamma");
    assertThat(policy.path("drained_group_names"))
        .map(JsonNode::asString)
        .containsExactly("beta:east:d");
  }

  private void checkMaps(ReleasedCluster cluster) throws IOException {
    checkServedMaps(cluster, directory, true);
    assertThat(cluster.client.getJson("/v1/maps/history", JsonNode.class))
        .map(version -> version.path("version").asInt())
        .containsExactly(1, 5, 6, 7, 8);
    assertThat(cluster.client.getJson("/v1/maps", JsonNode.class).path("feeds").propertyNames())
        .containsExactly("acme");
  }

  /** With {@code hasFeed}, expects the same maps under the next version and a tag of its own. */
  static void checkServedMaps(ReleasedCluster cluster, Path directory, boolean hasFeed) {
    for (String name : List.of("network-map", "cost-map")) {
      JsonNode expected = Json.MAPPER.readTree(directory.resolve("served-" + name + ".json"));
      await()
          .atMost(ReleasedCluster.TIMEOUT)
          .ignoreExceptions()
          .untilAsserted(() -> {
            JsonNode served = cluster.client.getJson("/alto/" + name, JsonNode.class);
            assertThat(served).isEqualTo(hasFeed ? advanceVersion(expected, served) : expected);
          });
    }
  }

  /** A cost map's tag has a random part, which is taken from {@code served}. */
  private static JsonNode advanceVersion(JsonNode document, JsonNode served) {
    JsonNode result = document.deepCopy();
    ObjectNode meta = result.withObject("/meta");
    int version = meta.path("sowatch-version").asInt(0) + 1;
    if (meta.has("sowatch-version")) {
      meta.put("sowatch-version", version);
    }
    if (document.has("cost-map")) {
      String tag = served.at("/meta/vtag/tag").asString();
      assertThat(tag).startsWith(version + "-");
      meta.withObject("/vtag").put("tag", tag);
    }
    return result;
  }

  static byte[] readPieces(IntFunction<StoredPiece> pieces) throws IOException {
    var bytes = new ByteArrayOutputStream();
    for (int index = 0; pieces.apply(index) != null; index++) {
      bytes.write(pieces.apply(index).readVerifiedBytes());
    }
    return bytes.toByteArray();
  }

  private byte[] readVideo(String name) throws IOException {
    return Files.readAllBytes(directory.resolve("videos").resolve(name));
  }

  private String readText(String name) throws IOException {
    return Files.readString(directory.resolve(name));
  }
}
