package com.sowatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.client.ViewerListener.Outcome;
import com.sowatch.client.ViewerListener.TransferReport;
import com.sowatch.client.logic.Transfer;
import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.StateDirectory;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.TicketSigner;
import com.sowatch.protocol.auth.TicketText;
import com.sowatch.protocol.content.CredentialGrant;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.wire.TrackerCodec;
import com.sowatch.source.http.ByteRange;
import com.sowatch.source.http.PieceProtocol;
import com.sowatch.source.runtime.CloseStack;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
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
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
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
  private final List<Credential> credentials = new CopyOnWriteArrayList<>();
  private final Semaphore credentialPermits = new Semaphore(1_000);
  @TempDir private Path stateDirectory;
  private Manifest manifest;
  private DatagramSocket silentTracker;
  private volatile boolean isWithdrawn;
  private volatile long peerId = 1;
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
  void opensTitleWhoseFirstServersAreSilent() throws IOException {
    var silent = resources.push(new ServerSocket(0, 64, InetAddress.getLoopbackAddress()));
    while (servers.size() < 45) {
      servers.add(
          new ServerAddress(
              servers.size(),
              Endpoint.fromAddress(silent.getInetAddress(), silent.getLocalPort())));
    }
    startServer(Behavior.HONEST);

    OpenTitle title = startViewer().openTitle("title");

    assertThat(title.getManifest().getDigest()).isEqualTo(manifest.getDigest());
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
  void interceptorSeesTheDepartureOnTheThreadThatAcceptsPieces() throws IOException {
    startServer(Behavior.HONEST);
    List<Thread> threads = new CopyOnWriteArrayList<>();
    var interceptor =
        new ViewerInterceptor() {
          @Override
          public void onPieceAccepted(Transfer transfer) {
            threads.add(Thread.currentThread());
          }

          @Override
          public void onLeave() {
            threads.add(Thread.currentThread());
          }
        };

    try (Viewer viewer = createBuilder().setInterceptor(interceptor).start()) {
      assertThat(readTitle(viewer)).isEqualTo(content);
    }

    assertThat(threads).hasSize(2).containsOnly(threads.getFirst());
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
  void ticketSurvivesOneCredentialRenewal() throws Exception {
    startServer(Behavior.HONEST);
    validitySeconds = 1;
    credentialPermits.drainPermits();
    credentialPermits.release();
    readTitle(startViewer());
    Exchange exchange = receiveOffer();

    renewCredential();
    assertThat(fetchFromViewer(exchange, credentials.get(0))).isEqualTo(200);
    assertThat(fetchFromViewer(exchange, credentials.get(1))).isEqualTo(200);

    renewCredential();
    assertThat(fetchFromViewer(exchange, credentials.get(0))).isEqualTo(403);
    assertThat(fetchFromViewer(exchange, credentials.get(2))).isEqualTo(200);
  }

  @Test
  void runningViewerAdoptsANewPeerIdWithoutStoringIt() throws Exception {
    startServer(Behavior.HONEST);
    validitySeconds = 1;
    credentialPermits.drainPermits();
    credentialPermits.release();
    Viewer viewer = startViewer();
    readTitle(viewer);

    peerId = 2;
    renewCredential();

    assertThat(viewer.getPeerId()).isEqualTo(2);
    assertThat(fetchFromViewer(receiveOffer(), credentials.get(1))).isEqualTo(200);
    assertThat(Files.readString(stateDirectory.resolve("credential")))
        .contains(credentials.get(0).toText());
  }

  @Test
  void offersCarryTheLoad() throws Exception {
    startServer(Behavior.HONEST);
    Viewer viewer = startViewer();
    viewer.setLoadPercent(40);
    readTitle(viewer);
    assertThat(receiveOffer().offer().loadPercent()).isEqualTo(40);

    viewer.setLoadPercent(90);
    while (receiveOffer().offer().loadPercent() != 90) {
      // The pending exchange is retransmitted unchanged before a new one replaces it.
    }
    assertThatThrownBy(() -> viewer.setLoadPercent(101)).hasMessageContaining("loadPercent is 101");
  }

  @Test
  void withdrawalSeenAtARenewalEndsABlockedRead() throws IOException {
    startServer(Behavior.STALL_HALFWAY);
    validitySeconds = 1;
    SeekableByteChannel channel = startViewer().openTitle("title").openChannel();
    isWithdrawn = true;

    assertThatThrownBy(() -> channel.read(ByteBuffer.allocate(1)))
        .isInstanceOf(TitleWithdrawnException.class);
  }

  /** A change of format must keep this passing. */
  @Test
  void opensAStateDirectoryOfVersion1() throws IOException {
    Files.writeString(stateDirectory.resolve("format"), "sowatch-viewer-state/1\n");
    Files.writeString(stateDirectory.resolve("map-version"), "4\n");
    Files.writeString(
        stateDirectory.resolve("credential"),
        "sowatch1.AAAAAAAAA-l3NZQAAAEAACuWyGe-gSBPV9TCRCYFlO9kGDNzyF08dDYhmwvHtJQG");
    Path titleDirectory = Files.createDirectories(stateDirectory.resolve("cache/7"));
    Files.write(
        titleDirectory.resolve("manifest"),
        HexFormat.of()
            .parseHex(
                "53574d4600000001000000000000000300000003"
                    + "ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"));
    Files.writeString(titleDirectory.resolve("0"), "abc");

    try (StateDirectory state = StateDirectory.open(stateDirectory)) {
      assertThat(state.readCredential().token().peerId()).isEqualTo(1001);
      assertThat(state.readMapVersion()).isEqualTo(4);
      assertThat(new PieceCache(state.getCacheDirectory()).loadPieces())
          .containsExactly(new PieceCache.PieceId(7, 0));
    }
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
  public CredentialGrant fetchCredential(Credential previous) throws IOException {
    try {
      credentialPermits.acquire();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    Instant expiry = previous == null ? Instant.now() : previous.token().getExpiry();
    Credential credential =
        keyRing.issueCredential(Role.VIEWER, peerId, expiry.plusSeconds(validitySeconds), null);
    credentials.add(credential);
    return new CredentialGrant(credential, validitySeconds);
  }

  @Override
  public TitleDescriptor fetchDescriptor(String titleName, Credential credential)
      throws IOException {
    descriptorCount.incrementAndGet();
    if (isWithdrawn) {
      throw new TitleWithdrawnException("withdrawn");
    }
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

  /** Returns once the viewer has applied the credential, which it does before the descriptor. */
  private void renewCredential() throws InterruptedException {
    int previousCount = descriptorCount.get();
    credentialPermits.release();
    while (descriptorCount.get() == previousCount) {
      Thread.sleep(10);
    }
  }

  private Exchange receiveOffer() throws IOException, RejectedException {
    silentTracker.setSoTimeout(30_000);
    Exchange exchange;
    do {
      var packet = new DatagramPacket(new byte[1_400], 1_400);
      silentTracker.receive(packet);
      ByteBuffer datagram = ByteBuffer.wrap(packet.getData(), 0, packet.getLength());
      exchange = new TrackerCodec(keyRing).openExchange(datagram, 0).getExchange();
    } while (exchange.offer() == null);
    return exchange;
  }

  /** Returns the status of a request whose ticket is signed for {@code sourceCredential}. */
  private static int fetchFromViewer(Exchange exchange, Credential sourceCredential)
      throws IOException, InterruptedException {
    long expiryMs = exchange.offer().clockMs() + 60_000;
    Ticket ticket =
        new TicketSigner()
            .signTicket(
                sourceCredential.sessionKey(),
                new Ticket(1, 2, 5, exchange.incarnation(), expiryMs, 0, 0));
    URI uri = URI.create("http://127.0.0.1:" + exchange.offer().port() + "/v1/titles/5/pieces/0");
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("Authorization", PieceProtocol.TICKET_PREFIX + TicketText.formatTicket(ticket))
            .build();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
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
