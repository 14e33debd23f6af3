package com.sowatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.PieceCache.PieceId;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.source.http.ByteRange;
import com.sowatch.source.runtime.IoThreads;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.lang.management.ManagementFactory;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a viewer keeps on disk and in memory. A title's name is its id, and its bytes are zeros. */
@Timeout(60)
class ViewerCacheTest extends ViewerFixture {
  private final Map<Integer, Manifest> manifests = new ConcurrentHashMap<>();
  private HttpServer server;
  private volatile int maxResponseBytes = Integer.MAX_VALUE;

  @BeforeEach
  void startLibraryServer() throws IOException {
    server = MockServers.createServer();
    resources.<AutoCloseable>push(() -> server.stop(0));
    server.start();
    servers.add(
        new ServerAddress(
            0, Endpoint.fromSocketAddress(server.getAddress()), MockServers.FINGERPRINT));
  }

  @Test
  void largerPiecesOfAnotherTitleEvictNothingBelowTheLimit() throws IOException {
    publishTitle(1, 8, 1_000);
    publishTitle(2, 1, 50_000);
    try (Viewer viewer = createBuilder().setCacheBytes(150_000).start()) {
      readTitle(viewer, 1);
      readTitle(viewer, 2);
    }
    assertThat(loadCachedPieces()).hasSize(9);
  }

  @Test
  void pieceWhoseWriteEndsAfterItsTimeoutIsCached() throws IOException {
    publishTitle(1, 1, 1_000);
    try (var threads = new IoThreads(1, 1);
        Viewer viewer = createBuilder().setThreads(threads).start()) {
      InputStream input = Channels.newInputStream(viewer.openTitle("1").openChannel());
      var diskRelease = new CompletableFuture<Boolean>();
      threads.getDiskExecutor().execute(diskRelease::join);
      try {
        assertThat(input.readAllBytes()).hasSize(1_000);
      } finally {
        diskRelease.complete(true);
      }
      CompletableFuture.runAsync(() -> {}, threads.getDiskExecutor()).join();
    }
    assertThat(loadCachedPieces()).hasSize(1);
  }

  @Test
  void piecesOfDifferentSizesTogetherStayWithinTheLimit() throws IOException {
    publishTitle(1, 8, 1_000);
    publishTitle(2, 1, 50_000);
    try (Viewer viewer = createBuilder().setCacheBytes(53_500).start()) {
      readTitle(viewer, 1);
      readTitle(viewer, 2);
    }
    assertThat(loadCachedPieces())
        .extracting(PieceId::titleId)
        .containsExactlyInAnyOrder(1, 1, 1, 2);
  }

  @Test
  void manifestsOfOtherTitlesCountTowardTheLimit() throws IOException {
    try (Viewer viewer = createBuilder().setCacheBytes(60_000).start()) {
      publishTitle(1, 40, 1_000);
      publishTitle(2, 20, 1_000);
      readTitle(viewer, 1);
      readTitle(viewer, 2);
    }
    assertThat(loadCachedPieces()).hasSize(59);
  }

  @Test
  void manifestsOfEvictedTitlesDisplaceNoPieces() throws IOException {
    var cache = new PieceCache(stateDirectory.resolve("cache"));
    createBuilder().start().close();
    for (int titleId = 1; titleId <= 10; titleId++) {
      publishTitle(titleId, 31, 1_000);
      cache.storePiece(new PieceId(titleId, 0), manifests.get(titleId), new byte[1_000]);
    }
    publishTitle(11, 1, 1_000);

    try (Viewer viewer = createBuilder().setCacheBytes(11_000).start()) {
      readTitle(viewer, 11);
    }

    assertThat(loadCachedPieces()).hasSize(6);
  }

  @ParameterizedTest
  @CsvSource({"2, 2", "4, 2", "5, 2", "6, 3"})
  void smallCacheKeepsTheNextPieceOfEachReader(int cachePieceCount, int readerCount)
      throws IOException {
    publishTitle(1, 300, 100_000);
    try (Viewer viewer = createBuilder().setCacheBytes(cachePieceCount * 100_000L).start()) {
      OpenTitle title = viewer.openTitle("1");
      List<InputStream> readers = new ArrayList<>();
      for (int index = 0; index < readerCount; index++) {
        readers.add(Channels.newInputStream(title.openChannel().position(index * 10_000_000L)));
      }
      for (int round = 0; round < 2; round++) {
        for (InputStream reader : readers) {
          reader.readNBytes(100_000);
        }
      }

      for (int index = 0; index < readerCount; index++) {
        int nextPiece = index * 100 + 2;
        await().untilAsserted(() -> assertThat(countVerifiedTransfers(nextPiece)).isOne());
      }
      for (int index = 0; index < readerCount; index++) {
        readers.get(index).readNBytes(100_000);
        assertThat(countVerifiedTransfers(index * 100 + 2)).isOne();
      }
    }
    assertThat(loadCachedPieces()).isNotEmpty();
  }

  @Test
  void manifestLeavesTheDiskWithItsLastPiece() throws IOException {
    IntStream.rangeClosed(1, 3).forEach(titleId -> publishTitle(titleId, 1, 1_000));
    try (Viewer viewer = createBuilder().setCacheBytes(1_000).start()) {
      readTitle(viewer, 1);
      viewer.openTitle("2");
      readTitle(viewer, 3);
    }
    assertThat(stateDirectory.resolve("cache").toFile().list()).containsExactly("3");
  }

  @Test
  void manifestOfAClosedTitleLeavesMemoryWhileItsPiecesStay() throws IOException {
    publishTitle(1, 1, 1_000);
    publishTitle(2, 1, 1_000);
    Viewer viewer = startViewer();
    var firstManifest = new WeakReference<>(readTitle(viewer, 1));
    readTitle(viewer, 2);
    await()
        .until(() -> {
          ManagementFactory.getMemoryMXBean().gc();
          return firstManifest.refersTo(null);
        });
    readTitle(viewer, 1);
    assertThat(viewer.getStatistics().pieceCount()).isEqualTo(2);
  }

  @Test
  void newPeerIdEvictsTheTitlesThatAreNotPlaying() throws IOException {
    publishTitle(1, 1, 1_000);
    publishTitle(2, 1, 1_000);
    try (Viewer viewer = createBuilder().start()) {
      readTitle(viewer, 1);
      readTitle(viewer, 2);
      peerId = 2;
      renewCredential();
    }
    assertThat(loadCachedPieces()).containsExactly(new PieceId(2, 0));
  }

  @Test
  void newPeerIdBeforeTheFirstTitleDeletesTheCachedFiles() throws IOException {
    publishTitle(1, 1, 1_000);
    try (Viewer viewer = createBuilder().start()) {
      readTitle(viewer, 1);
    }
    startViewer();

    peerId = 2;
    suspendedMs.addAndGet(validitySeconds * 1_000 / 2);

    await().until(() -> Files.notExists(stateDirectory.resolve("cache/1/0")));
  }

  @Test
  void interruptedVerificationDeletesNothing() throws IOException {
    publishTitle(1, 1, 1_000);
    try (Viewer viewer = createBuilder().start()) {
      readTitle(viewer, 1);
    }
    Thread.currentThread().interrupt();
    Throwable failure = catchThrowable(this::loadCachedPieces);
    assertThat(Thread.interrupted()).isTrue();
    assertThat(loadCachedPieces()).hasSize(1);
    assertThat(failure).isInstanceOf(InterruptedIOException.class);
  }

  @Test
  void attemptsAtOnePieceKeepOnlyTheBytesThatTheyReceived() throws IOException {
    publishTitle(1, 1, Title.MAX_PIECE_BYTES);
    maxResponseBytes = 100_000;
    OpenTitle title = startViewer().openTitle("1");
    long initialBytes = measureHeapBytes();
    title.playByClock(0);
    await().atMost(Duration.ofSeconds(40)).until(() -> transfers.size() >= 8);
    assertThat(measureHeapBytes() - initialBytes).isLessThan(4L * Title.MAX_PIECE_BYTES);
  }

  @Override
  public TitleDescriptor fetchDescriptor(String titleName, Credential credential)
      throws IOException {
    TitleDescriptor template = super.fetchDescriptor(titleName, credential);
    int titleId = Integer.parseInt(titleName);
    Manifest published = manifests.get(titleId);
    return new TitleDescriptor(
        titleName,
        new Title(titleId, published.getByteCount(), published.getPieceBytes(), 1),
        published.getDigest(),
        template.trackers(),
        List.of(),
        servers,
        keyRing
            .deriveAccessKeys()
            .issuePass(credential.token().peerId(), titleId, credential.token().getExpiry()));
  }

  private void publishTitle(int titleId, int pieceCount, int pieceBytes) {
    ByteBuffer hashes = ByteBuffer.allocate(Manifest.HASH_BYTES * pieceCount);
    while (hashes.hasRemaining()) {
      hashes.put(Manifest.hashBytes(ByteBuffer.allocate(pieceBytes)));
    }
    Manifest published =
        Manifest.fromHashes((long) pieceCount * pieceBytes, pieceBytes, hashes.array());
    manifests.put(titleId, published);
    server.createContext(
        "/v1/titles/" + titleId + "/manifest",
        exchange -> {
          exchange.sendResponseHeaders(200, published.getEncoding().remaining());
          Channels.newChannel(exchange.getResponseBody()).write(published.getEncoding());
          exchange.close();
        });
    server.createContext(
        "/v1/titles/" + titleId + "/pieces/",
        exchange -> {
          ByteRange range =
              ByteRange.parseHeader(exchange.getRequestHeaders().getFirst("Range"), pieceBytes);
          exchange.sendResponseHeaders(range.status(), range.length());
          exchange
              .getResponseBody()
              .write(new byte[(int) Math.min(range.length(), maxResponseBytes)]);
          exchange.getResponseBody().flush();
          if (range.length() > maxResponseBytes) {
            throw new IOException("this makes the mock server close the connection");
          }
          exchange.close();
        });
  }

  private static Manifest readTitle(Viewer viewer, int titleId) throws IOException {
    OpenTitle title = viewer.openTitle(Integer.toString(titleId));
    assertThat(Channels.newInputStream(title.openChannel()).readAllBytes())
        .hasSize((int) title.getTitle().byteCount());
    return title.getManifest();
  }

  private long countVerifiedTransfers(int piece) {
    return transfers.stream()
        .filter(report -> report.piece() == piece)
        .filter(report -> report.outcome() == ViewerListener.Outcome.VERIFIED)
        .count();
  }

  private List<PieceId> loadCachedPieces() throws IOException {
    return new PieceCache(stateDirectory.resolve("cache")).loadPieces();
  }

  private static long measureHeapBytes() {
    ManagementFactory.getMemoryMXBean().gc();
    return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
  }
}
