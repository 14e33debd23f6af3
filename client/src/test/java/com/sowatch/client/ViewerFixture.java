package com.sowatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.ViewerListener.TransferReport;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.auth.AccessPass;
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
import com.sowatch.source.tls.PinnedTls;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A mock account service, a silent tracker and mock servers. */
abstract class ViewerFixture implements AccountClient, ViewerListener {
  static final int PIECE_BYTES = 3_000_000;

  enum Behavior {
    HONEST,
    DISCONNECT_HALFWAY,
    STALL_HALFWAY,
    CORRUPT,
    CORRUPT_THEN_DISCONNECT,
    WRONG_LENGTH,
    WRONG_MANIFEST
  }

  final KeyRing keyRing = KeyRing.generate();
  final byte[] content = new byte[PIECE_BYTES];
  final List<TransferReport> transfers = new CopyOnWriteArrayList<>();
  final List<ServerAddress> servers = new ArrayList<>();
  final CloseStack resources = new CloseStack();
  final AtomicInteger descriptorCount = new AtomicInteger();
  final List<Credential> credentials = new CopyOnWriteArrayList<>();
  final AtomicLong suspendedMs = new AtomicLong();
  @TempDir Path stateDirectory;
  Manifest manifest;
  DatagramSocket silentTracker;
  volatile boolean isWithdrawn;
  volatile boolean isAccountStale;
  volatile long stateVersion;
  volatile long revocationVersion;
  volatile int serverStatus = 404;
  volatile long serverVersion;
  volatile long serverAgeSeconds = 1_000;
  volatile long peerId = 1;
  long validitySeconds = 3_600;
  volatile boolean isAccountReachable = true;
  volatile Credential descriptorCredential;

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

  @Override
  public CredentialGrant fetchCredential(Credential previous) throws IOException {
    checkAccountReachable();
    Instant expiry = Instant.now().plusMillis(suspendedMs.get()).plusSeconds(credentials.size());
    Credential credential =
        keyRing.issueCredential(Role.VIEWER, peerId, expiry.plusSeconds(validitySeconds), null);
    credentials.add(credential);
    return new CredentialGrant(credential, validitySeconds);
  }

  @Override
  public TitleDescriptor fetchDescriptor(String titleName, Credential credential)
      throws IOException {
    checkAccountReachable();
    descriptorCredential = credential;
    descriptorCount.incrementAndGet();
    if (isWithdrawn) {
      throw new TitleWithdrawnException("withdrawn", isAccountStale);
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
        keyRing
            .deriveAccessKeys()
            .issuePass(credential.token().peerId(), 5, credential.token().getExpiry()),
        0,
        stateVersion,
        null,
        null,
        revocationVersion);
  }

  @Override
  public void onTransferEnded(TransferReport transfer) {
    transfers.add(transfer);
  }

  /** Returns once the viewer has applied the credential, which it does before the descriptor. */
  void renewCredential() {
    Credential previous = descriptorCredential;
    suspendedMs.addAndGet(validitySeconds * 1_000 / 2);
    await().until(() -> !descriptorCredential.equals(previous));
  }

  void checkAccountReachable() throws IOException {
    if (!isAccountReachable) {
      throw new IOException("cannot connect");
    }
  }

  /** Answers the viewer's next exchange that has no demand, and returns the pass that it had. */
  AccessPass refuseIdleExchange(RefusalReason reason) throws Exception {
    var codec = new TrackerCodec(keyRing);
    while (true) {
      var packet = new DatagramPacket(new byte[1_400], 1_400);
      silentTracker.receive(packet);
      var request = codec.openExchange(ByteBuffer.wrap(packet.getData(), 0, packet.getLength()), 0);
      if (request.getExchange().demand() == null) {
        Reply reply = Reply.refuse(request.getExchange(), new Refusal(reason, 2_000), null);
        ByteBuffer sealed = codec.sealReply(peerId, request.getCredential().sessionKey(), reply);
        silentTracker.send(
            new DatagramPacket(sealed.array(), sealed.remaining(), packet.getSocketAddress()));
        return request.getAccessPass();
      }
    }
  }

  Exchange receiveOffer() throws IOException, RejectedException {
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
  static int fetchFromViewer(Exchange exchange, Credential sourceCredential)
      throws IOException, InterruptedException {
    long expiryMs = exchange.offer().clockMs() + 60_000;
    Ticket ticket =
        new TicketSigner()
            .signTicket(
                sourceCredential.sessionKey(),
                new Ticket(1, 2, 5, exchange.incarnation(), expiryMs, 0, 0));
    URI uri = URI.create("https://127.0.0.1:" + exchange.offer().port() + "/v1/titles/5/pieces/0");
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .header("Authorization", PieceProtocol.TICKET_PREFIX + TicketText.formatTicket(ticket))
            .build();
    try (HttpClient client =
        HttpClient.newBuilder()
            .sslContext(PinnedTls.createJdkContext(exchange.connectivity().keyFingerprint()))
            .version(HttpClient.Version.HTTP_1_1)
            .build()) {
      return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }

  static Manifest createManifest(byte[] bytes) {
    return Manifest.fromHashes(
        bytes.length, bytes.length, Manifest.hashBytes(ByteBuffer.wrap(bytes)));
  }

  ViewerBuilder createBuilder() {
    ViewerBuilder builder = Viewer.createBuilder(this, stateDirectory).setListener(this);
    builder.wallClockMs = () -> System.currentTimeMillis() + suspendedMs.get();
    return builder;
  }

  Viewer startViewer() throws IOException {
    return resources.push(createBuilder().start());
  }

  SeekableByteChannel openCachedTitle(Viewer viewer) throws IOException {
    startServer(Behavior.HONEST);
    SeekableByteChannel channel = viewer.openTitle("title").openChannel();
    assertThat(readFirstByte(channel)).isEqualTo(content[0]);
    return channel;
  }

  static byte readFirstByte(SeekableByteChannel channel) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(1);
    channel.position(0).read(buffer);
    return buffer.get(0);
  }

  static byte[] readTitle(Viewer viewer) throws IOException {
    return Channels.newInputStream(viewer.openTitle("title").openChannel()).readAllBytes();
  }

  long countFetchedPiecesAfterRestart() throws IOException {
    try (Viewer viewer = startViewer()) {
      assertThat(readTitle(viewer)).isEqualTo(content);
      return viewer.getStatistics().pieceCount();
    }
  }

  void startServer(Behavior behavior) throws IOException {
    HttpServer server = MockServers.createServer();
    resources.<AutoCloseable>push(() -> server.stop(0));
    server.createContext("/v1/titles/5/manifest", exchange -> sendManifest(exchange, behavior));
    server.createContext("/v1/titles/5/pieces/0", exchange -> sendPiece(exchange, behavior));
    server.createContext("/v1/titles/5/pieces/1", this::sendTitleStatus);
    server.start();
    servers.add(
        new ServerAddress(
            servers.size(),
            Endpoint.fromSocketAddress(server.getAddress()),
            MockServers.FINGERPRINT));
  }

  void sendTitleStatus(HttpExchange exchange) throws IOException {
    exchange.getResponseHeaders().set(PieceProtocol.VERSION_HEADER, "" + serverVersion);
    exchange.getResponseHeaders().set(PieceProtocol.AGE_HEADER, "" + serverAgeSeconds);
    exchange.sendResponseHeaders(serverStatus, -1);
    exchange.close();
  }

  void sendManifest(HttpExchange exchange, Behavior behavior) throws IOException {
    Manifest sent =
        behavior == Behavior.WRONG_MANIFEST ? createManifest(new byte[PIECE_BYTES]) : manifest;
    exchange.sendResponseHeaders(200, sent.getEncoding().remaining());
    Channels.newChannel(exchange.getResponseBody()).write(sent.getEncoding());
    exchange.close();
  }

  void sendPiece(HttpExchange exchange, Behavior behavior) throws IOException {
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
