package com.sowatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.client.ViewerListener.Outcome;
import com.sowatch.client.ViewerListener.TransferReport;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.content.CredentialGrant;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.source.http.ByteRange;
import com.sowatch.source.runtime.CloseStack;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A viewer whose tracker never answers, on the direct path to mock servers that misbehave. */
@Timeout(60)
class ViewerTest implements AccountClient, ViewerListener {
  private static final int PIECE_BYTES = 3_000_000;

  private enum Behavior {
    HONEST,
    DISCONNECT_HALFWAY,
    STALL_HALFWAY,
    CORRUPT,
    CORRUPT_THEN_DISCONNECT,
    WRONG_LENGTH,
    WRONG_MANIFEST
  }

  private final KeyRing keyRing = KeyRing.generate();
  private final byte[] content = new byte[PIECE_BYTES];
  private final List<TransferReport> transfers = new CopyOnWriteArrayList<>();
  private final List<ServerAddress> servers = new ArrayList<>();
  private final CloseStack resources = new CloseStack();
  private final AtomicInteger descriptorCount = new AtomicInteger();
  @TempDir private Path stateDirectory;
  private Manifest manifest;
  private DatagramSocket silentTracker;
  private long peerId = 1;
  private long validitySeconds = 3_600;

  @BeforeEach
  void createTitle() throws IOException {
    new Random(1).nextBytes(content);
    manifest = createManifest(content);
    silentTracker = resources.push(new DatagramSocket(0, InetAddress.getLoopbackAddress()));
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @ParameterizedTest
  @CsvSource({
    "DISCONNECT_HALFWAY, FAILED VERIFIED, 3000000",
    "STALL_HALFWAY, CANCELLED VERIFIED, 3000000",
    "WRONG_LENGTH, FAILED VERIFIED, 3000000",
    "CORRUPT, REJECTED VERIFIED, 6000000",
    "CORRUPT_THEN_DISCONNECT, FAILED REJECTED VERIFIED, 6000000"
  })
  void recoversFromFaultyServer(Behavior behavior, String expectedOutcomes, long expectedBytes)
      throws IOException {
    startServer(behavior);
    startServer(Behavior.HONEST);
    startServer(Behavior.HONEST);
    Viewer viewer = startViewer();

    assertThat(readTitle(viewer)).isEqualTo(content);
    assertThat(transfers.stream().map(transfer -> transfer.outcome().name()))
        .containsExactly(expectedOutcomes.split(" "));
    assertThat(viewer.getStatistics().directBytes()).isEqualTo(expectedBytes);
  }

  @Test
  void acceptsOnlyTheDescriptorsManifest() throws IOException {
    startServer(Behavior.WRONG_MANIFEST);
    Viewer viewer = startViewer();
    assertThatThrownBy(() -> viewer.openTitle("title")).hasMessageContaining("CORRUPT");

    startServer(Behavior.HONEST);
    assertThat(readTitle(viewer)).isEqualTo(content);
  }

  @Test
  void readTimesOutInsteadOfReturningCorruptBytes() throws IOException {
    startServer(Behavior.CORRUPT);
    Viewer viewer = resources.push(createBuilder().setReadTimeout(Duration.ofSeconds(2)).start());

    assertThatThrownBy(() -> readTitle(viewer))
        .hasMessageContaining("piece 0")
        .hasMessageContaining("timed out");
    assertThat(stateDirectory.resolve("cache/5/0")).doesNotExist();
  }

  @Test
  void closingTheViewerEndsABlockedRead() throws Exception {
    startServer(Behavior.STALL_HALFWAY);
    Viewer viewer = startViewer();
    SeekableByteChannel channel = viewer.openTitle("title").openChannel();
    Future<Integer> read =
        resources
            .push(Executors.newVirtualThreadPerTaskExecutor())
            .submit(() -> channel.read(ByteBuffer.allocate(1)));
    while (transfers.isEmpty()) {
      Thread.sleep(10);
    }

    viewer.close();

    assertThatThrownBy(read::get).hasCauseInstanceOf(ClosedChannelException.class);
  }

  @Test
  void cacheSurvivesRestartUnlessDamagedOrOfAnotherPeerId() throws IOException {
    startServer(Behavior.HONEST);
    assertThat(countFetchedPiecesAfterRestart()).isEqualTo(1);
    assertThat(countFetchedPiecesAfterRestart()).isZero();

    Files.write(stateDirectory.resolve("cache/5/0"), new byte[PIECE_BYTES]);
    assertThat(countFetchedPiecesAfterRestart()).isEqualTo(1);

    peerId = 2;
    assertThat(countFetchedPiecesAfterRestart()).isEqualTo(1);
  }

  @Test
  void refetchesPieceThatIsDamagedWhileRunning() throws IOException {
    startServer(Behavior.HONEST);
    Viewer viewer = startViewer();
    readTitle(viewer);

    Files.write(stateDirectory.resolve("cache/5/0"), new byte[PIECE_BYTES]);

    assertThat(readTitle(viewer)).isEqualTo(content);
    assertThat(transfers)
        .extracting(TransferReport::outcome)
        .containsExactly(Outcome.VERIFIED, Outcome.VERIFIED);
  }

  @Test
  void readFailsIfTheCacheCannotBeWritten() throws IOException {
    startServer(Behavior.HONEST);
    SeekableByteChannel channel = startViewer().openTitle("title").openChannel();
    Path obstacle = Files.createDirectory(stateDirectory.resolve("cache/5/incoming"));

    assertThatThrownBy(() -> channel.read(ByteBuffer.allocate(1)))
        .hasMessageContaining("cannot write the cache");
    Files.delete(obstacle);
    assertThat(Channels.newInputStream(channel).readAllBytes()).isEqualTo(content);
  }

  @Test
  void renewsCredentialAndDescriptor() throws Exception {
    startServer(Behavior.HONEST);
    validitySeconds = 1;
    Viewer viewer = startViewer();
    String firstCredential = Files.readString(stateDirectory.resolve("credential"));
    viewer.openTitle("title");

    while (descriptorCount.get() < 3) {
      Thread.sleep(10);
    }

    assertThat(Files.readString(stateDirectory.resolve("credential")))
        .isNotEqualTo(firstCredential);
  }

  @Test
  void refusesLockedForeignAndUnknownStateDirectories() throws IOException {
    try (Viewer _ = startViewer()) {
      assertThatThrownBy(this::startViewer).hasMessageContaining("in use");
    }
    Files.writeString(stateDirectory.resolve("format"), "sowatch-viewer-state/2\n");
    assertThatThrownBy(this::startViewer).hasMessageContaining("sowatch-viewer-state/2");
    Files.delete(stateDirectory.resolve("format"));
    assertThatThrownBy(this::startViewer).hasMessageContaining("neither empty nor");
  }

  @Override
  public CredentialGrant fetchCredential(Credential previous) {
    Instant expiry = previous == null ? Instant.now() : previous.token().getExpiry();
    Credential credential =
        keyRing.issueCredential(Role.VIEWER, peerId, expiry.plusSeconds(validitySeconds), null);
    return new CredentialGrant(credential, validitySeconds);
  }

  @Override
  public TitleDescriptor fetchDescriptor(String titleName, Credential credential) {
    descriptorCount.incrementAndGet();
    Endpoint tracker =
        Endpoint.fromAddress(silentTracker.getLocalAddress(), silentTracker.getLocalPort());
    return new TitleDescriptor(
        titleName,
        new Title(5, PIECE_BYTES, PIECE_BYTES, 4_000),
        manifest.getDigest(),
        new TrackerDirectory(1, List.of(List.of(tracker))),
        List.of(),
        servers,
        "pass");
  }

  @Override
  public void onTransferEnded(TransferReport transfer) {
    transfers.add(transfer);
  }

  private static Manifest createManifest(byte[] bytes) {
    return Manifest.fromHashes(
        bytes.length, bytes.length, Manifest.hashBytes(ByteBuffer.wrap(bytes)));
  }

  private ViewerBuilder createBuilder() {
    return Viewer.createBuilder(this, stateDirectory).setListener(this);
  }

  private Viewer startViewer() throws IOException {
    return resources.push(createBuilder().start());
  }

  private static byte[] readTitle(Viewer viewer) throws IOException {
    return Channels.newInputStream(viewer.openTitle("title").openChannel()).readAllBytes();
  }

  private long countFetchedPiecesAfterRestart() throws IOException {
    try (Viewer viewer = startViewer()) {
      assertThat(readTitle(viewer)).isEqualTo(content);
      return viewer.getStatistics().pieceCount();
    }
  }

  private void startServer(Behavior behavior) throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    resources.<AutoCloseable>push(() -> server.stop(0));
    server.createContext("/v1/titles/5/manifest", exchange -> sendManifest(exchange, behavior));
    server.createContext("/v1/titles/5/pieces/0", exchange -> sendPiece(exchange, behavior));
    server.start();
    servers.add(new ServerAddress(servers.size(), Endpoint.fromSocketAddress(server.getAddress())));
  }

  private void sendManifest(HttpExchange exchange, Behavior behavior) throws IOException {
    Manifest sent =
        behavior == Behavior.WRONG_MANIFEST ? createManifest(new byte[PIECE_BYTES]) : manifest;
    exchange.sendResponseHeaders(200, sent.getEncoding().remaining());
    Channels.newChannel(exchange.getResponseBody()).write(sent.getEncoding());
    exchange.close();
  }

  private void sendPiece(HttpExchange exchange, Behavior behavior) throws IOException {
    ByteRange range =
        ByteRange.parseHeader(exchange.getRequestHeaders().getFirst("Range"), PIECE_BYTES);
    byte[] body =
        Arrays.copyOfRange(
            content,
            (int) range.offset(),
            PIECE_BYTES + (behavior == Behavior.WRONG_LENGTH ? 1 : 0));
    if (behavior == Behavior.CORRUPT || behavior == Behavior.CORRUPT_THEN_DISCONNECT) {
      body[0] ^= 1;
    }
    boolean isDisconnected =
        behavior == Behavior.DISCONNECT_HALFWAY || behavior == Behavior.CORRUPT_THEN_DISCONNECT;
    boolean isPartial = isDisconnected || behavior == Behavior.STALL_HALFWAY;
    exchange.sendResponseHeaders(range.status(), body.length);
    exchange.getResponseBody().write(body, 0, isPartial ? body.length / 2 : body.length);
    exchange.getResponseBody().flush();
    if (isDisconnected) {
      throw new IOException("this makes the mock server close the connection");
    }
    if (!isPartial) {
      exchange.close();
    }
  }
}
