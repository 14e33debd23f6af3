package com.sowatch.source.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.ViewerIds;
import com.sowatch.protocol.auth.AccessKeys;
import com.sowatch.protocol.auth.ContentTag;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RevokedSubjects;
import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.auth.TicketSigner;
import com.sowatch.protocol.auth.TicketSubjects;
import com.sowatch.protocol.auth.TicketText;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.net.TcpListener;
import com.sowatch.source.runtime.IoThreads;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.runtime.SourceInterceptor;
import com.sowatch.source.storage.StoredPiece;
import com.sowatch.source.tls.PinnedTls;
import com.sowatch.source.tls.SourceIdentity;
import com.sowatch.testing.ExpectedFailure;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.WeakReference;
import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class PieceServerTest {
  private static final int TITLE_ID = 7;
  private static final long INCARNATION = 99;

  /** Exceeds the socket buffers, so an upload that is not read keeps its slot. */
  private static final int PIECE_BYTES = 2_000_000;

  private final KeyRing keyRing = KeyRing.generate();
  private final Instant expiry = Instant.now().plusSeconds(3_600);
  private final SessionKey sessionKey =
      keyRing.issueCredential(Role.SERVER, 1, expiry, null).sessionKey();
  private final UploadAdmission admission = new UploadAdmission(INCARNATION, 1, sessionKey);
  private final byte[] content = new byte[PIECE_BYTES];
  private final List<Integer> damagedPieces = new CopyOnWriteArrayList<>();
  private final SourceIdentity identity = SourceIdentity.derive(sessionKey.deriveTlsSeed());
  private final SSLContext tlsContext = PinnedTls.createJdkContext(identity.getFingerprint());
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).sslContext(tlsContext).build();
  private final List<Socket> sockets = new ArrayList<>();
  private volatile boolean hasReadError;
  private Path file;
  private Manifest manifest;
  private volatile Supplier<Manifest> manifestLoader = () -> manifest;
  private PieceStore store;
  private IoThreads threads;
  private PieceServer server;
  private TcpListener listener;
  private final SourceIdentity namedIdentity = SourceIdentity.generate();

  @BeforeEach
  void startServer(@TempDir Path directory) throws IOException {
    new Random(1).nextBytes(content);
    file = Files.write(directory.resolve("piece"), content);
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    manifest =
        Manifest.fromHashes(PIECE_BYTES, PIECE_BYTES, Manifest.hashBytes(ByteBuffer.wrap(content)));
    store =
        new PieceStore() {
          @Override
          public String findDigest(int titleId) {
            return manifest.getDigest();
          }

          @Override
          public Manifest findManifest(int titleId) {
            return manifestLoader.get();
          }

          @Override
          public StoredPiece findPiece(int titleId, int piece) {
            if (hasReadError) {
              return new StoredPiece(
                  0,
                  PIECE_BYTES,
                  file,
                  0,
                  (_, _) -> {
                    throw new IOException("Input/output error");
                  });
            }
            return piece == 0 ? new StoredPiece(manifest, 0, file, 0) : null;
          }

          @Override
          public void onPieceDamaged(int titleId, int piece) {
            damagedPieces.add(piece);
          }
        };
    admission.setAccessKeys(keyRing.deriveAccessKeys());
    bindServer(2);
  }

  @AfterEach
  void stopServer() throws IOException {
    for (Socket socket : sockets) {
      socket.close();
    }
    client.shutdownNow();
    listener.close();
    server.close();
    threads.close();
  }

  @Test
  void servesPiecesRangesAndManifests() throws Exception {
    assertThat(fetchPiece(createTicket(1, 30_000)).body()).isEqualTo(content);

    var partial = fetchPath("pieces/0", createPass(), "Range", "bytes=1500000-");
    assertThat(partial.statusCode()).isEqualTo(206);
    assertThat(partial.headers().firstValue("Content-Range"))
        .hasValue("bytes 1500000-1999999/2000000");
    assertThat(partial.body()).isEqualTo(Arrays.copyOfRange(content, 1_500_000, PIECE_BYTES));
    assertThat(fetchPath("pieces/0", createPass(), "Range", "bytes=2000000-").statusCode())
        .isEqualTo(416);
    assertThat(fetchPath("pieces/1", createPass()).statusCode()).isEqualTo(404);
    assertThat(Manifest.decode(fetchPath("manifest", createPass()).body()).getDigest())
        .isEqualTo(manifest.getDigest());
    assertThat(admission.getStatistics().byteCount()).isEqualTo(2_500_000);
  }

  @Test
  void unreadResponseKeepsNoManifestInTheHeapAndIsCompletedLater() throws Exception {
    int pieceCount = 400_000;
    Supplier<Manifest> factory =
        () -> Manifest.fromHashes(pieceCount * 4_096L, 4_096, new byte[pieceCount * 32]);
    var copies = new CopyOnWriteArrayList<WeakReference<byte[]>>();
    manifestLoader =
        () -> {
          Manifest copy = factory.get();
          copies.add(new WeakReference<>(readEncodingArray(copy)));
          return copy;
        };
    Socket socket = openSocket();
    String request = "GET /v1/titles/7/manifest HTTP/1.1\r\nConnection: close\r\nAuthorization: ";
    socket.getOutputStream().write((request + createPass() + "\r\n\r\n").getBytes(UTF_8));
    assertThat(socket.getInputStream().read()).isEqualTo('H');

    await()
        .atMost(Duration.ofSeconds(20))
        .until(() -> {
          System.gc();
          return copies.stream().allMatch(copy -> copy.get() == null);
        });

    byte[] response = socket.getInputStream().readAllBytes();
    ByteBuffer expected = factory.get().getEncoding();
    assertThat(ByteBuffer.wrap(response).position(response.length - expected.remaining()))
        .isEqualTo(expected);
  }

  private static byte[] readEncodingArray(Manifest copy) {
    try {
      Field field = Manifest.class.getDeclaredField("encoding");
      field.setAccessible(true);
      return (byte[]) field.get(copy);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Manifest has no field encoding", e);
    }
  }

  @Test
  void blocksAreAlignedWithTlsRecords() throws IOException {
    // One read of an SSLSocket returns at most one record.
    InputStream input = startUnreadUpload(createPass()).getInputStream();
    byte[] buffer = new byte[PIECE_BYTES];

    assertThat(new String(buffer, 0, input.read(buffer), UTF_8)).endsWith("\r\n\r\n");
  }

  @Test
  void servesNothingInClearText() throws IOException {
    Socket socket = openSocket(new Socket());
    String request = "GET /v1/titles/7/pieces/0 HTTP/1.1\r\nAuthorization: " + createPass();
    socket.getOutputStream().write((request + "\r\n\r\n").getBytes(UTF_8));

    assertThat(socket.getInputStream().readAllBytes()).hasSizeLessThan(8);
    assertThat(admission.getStatistics().directCount()).isZero();
  }

  @Test
  void keyDependsOnTheSeedAlone() {
    SessionKey otherKey = keyRing.issueCredential(Role.SERVER, 2, expiry, null).sessionKey();

    assertThat(SourceIdentity.derive(sessionKey.deriveTlsSeed()).getFingerprint())
        .isEqualTo(identity.getFingerprint())
        .isNotEqualTo(SourceIdentity.derive(otherKey.deriveTlsSeed()).getFingerprint());
  }

  @Test
  void refusesInvalidTicketsAndPasses() throws Exception {
    long validMs = MonotonicClock.readMs() + 30_000;
    AccessKeys keys = keyRing.deriveAccessKeys();
    List<String> invalidHeaders =
        List.of(
            "Bearer x",
            PieceProtocol.TICKET_PREFIX + "!",
            PieceProtocol.TICKET_PREFIX
                + TicketText.formatTicket(new Ticket(1, 2, TITLE_ID, INCARNATION, validMs, 0, 0)),
            createTicket(1, 0),
            signTicket(new Ticket(1, 2, TITLE_ID + 1, INCARNATION, validMs, 0, 0)),
            signTicket(new Ticket(1, 2, TITLE_ID, INCARNATION + 1, validMs, 0, 0)),
            PieceProtocol.PASS_PREFIX + keys.issuePass(2, TITLE_ID + 1, expiry),
            PieceProtocol.PASS_PREFIX + keys.issuePass(2, TITLE_ID, Instant.now().minusSeconds(1)),
            PieceProtocol.PASS_PREFIX
                + KeyRing.generate().deriveAccessKeys().issuePass(2, TITLE_ID, expiry));

    for (String header : invalidHeaders) {
      assertThat(fetchPiece(header).statusCode()).as(header).isEqualTo(403);
    }
    assertThat(fetchPath("manifest", createTicket(1, 30_000)).statusCode()).isEqualTo(403);
    assertThat(admission.getStatistics().peakActiveCount()).isZero();
  }

  @Test
  void passAndTicketOpenOnlyTheirContent() throws Exception {
    for (String digest : List.of(manifest.getDigest(), "ab".repeat(32))) {
      int expectedStatus = digest.equals(manifest.getDigest()) ? 200 : 403;
      String pass =
          PieceProtocol.PASS_PREFIX
              + keyRing.deriveAccessKeys().issuePass(2, TITLE_ID, digest, expiry);
      long subject = ContentTag.fromDigest(digest).toTicketSubject();
      long expiryMs = MonotonicClock.readMs() + 30_000;
      String ticket = signTicket(new Ticket(1, subject, TITLE_ID, INCARNATION, expiryMs, 0, 0));

      assertThat(fetchPath("manifest", pass).statusCode()).isEqualTo(expectedStatus);
      assertThat(fetchPiece(pass).statusCode()).isEqualTo(expectedStatus);
      assertThat(fetchPiece(ticket).statusCode()).isEqualTo(expectedStatus);
    }
  }

  @Test
  void ticketThatNamesItsViewerIsRefusedForARevocationOrOtherContent() throws Exception {
    admission.setRevokedSubjects(() -> new RevokedSubjects(List.of("revoked")));
    for (String user : List.of("revoked", "other")) {
      for (String digest : List.of(manifest.getDigest(), "ab".repeat(32))) {
        long subject =
            TicketSubjects.addViewer(
                ContentTag.fromDigest(digest).toTicketSubject(),
                RevokedSubjects.NONE.selectSubjectKey(user) + 5);
        long expiryMs = MonotonicClock.readMs() + 30_000;
        String ticket = signTicket(new Ticket(1, subject, TITLE_ID, INCARNATION, expiryMs, 0, 0));

        assertThat(fetchPiece(ticket).statusCode())
            .isEqualTo(user.equals("other") && digest.equals(manifest.getDigest()) ? 200 : 403);
      }
    }
  }

  @Test
  void invalidTicketLearnsNothingAboutTheHeldPieces() throws Exception {
    long expiryMs = MonotonicClock.readMs() + 30_000;
    for (String ticket :
        List.of(
            signTicket(new Ticket(1, 2, TITLE_ID + 1, INCARNATION, expiryMs, 0, 0)),
            signTicket(new Ticket(1, 2, TITLE_ID, INCARNATION + 1, expiryMs, 0, 0)),
            createTicket(1, -1))) {
      HttpResponse<byte[]> held = fetchPath("pieces/0", ticket);
      HttpResponse<byte[]> absent = fetchPath("pieces/1", ticket);

      assertThat(absent.statusCode()).isEqualTo(held.statusCode()).isEqualTo(403);
      assertThat(absent.body()).isEqualTo(held.body());
    }
  }

  @Test
  @ExpectedFailure("pass-reuse")
  void viewersIdPassOpensNoLaterContentUnderItsId() throws Exception {
    // The pass is issued for a title that is then lost, and this server's title reuses the id.
    String pass = keyRing.deriveAccessKeys().issuePass(ViewerIds.MIN_VIEWER_ID, TITLE_ID, expiry);

    assertThat(fetchPiece(PieceProtocol.PASS_PREFIX + pass).statusCode()).isEqualTo(403);
  }

  @Test
  void onlyAPassForViewerZeroGetsTheRevocations() throws Exception {
    String servicePass =
        PieceProtocol.PASS_PREFIX + keyRing.deriveAccessKeys().issuePass(0, TITLE_ID, expiry);

    assertThat(fetchPath("revocations", servicePass).statusCode()).isEqualTo(200);
    assertThat(fetchPath("revocations", createPass()).statusCode()).isEqualTo(403);
    assertThat(fetchPath("revocations", createTicket(1, 30_000)).statusCode()).isEqualTo(403);
  }

  @Test
  void ticketPreemptsDirectUploadButNotAnotherTicket() throws Exception {
    Socket direct = startUnreadUpload(createPass());
    assertThat(fetchPiece(createPass()).statusCode()).isEqualTo(503);

    startUnreadUpload(createTicket(1, 30_000));

    assertThat(direct.getInputStream().readAllBytes().length).isLessThan(PIECE_BYTES);
    assertThat(fetchPiece(createTicket(2, 30_000)).statusCode()).isEqualTo(503);
    assertThat(admission.getStatistics().peakActiveCount()).isEqualTo(1);
  }

  @Test
  void answerForAMissingPieceStatesTheLoad() throws Exception {
    startUnreadUpload(createPass());
    URI uri =
        URI.create(
            "https://"
                + Endpoint.fromSocketAddress(listener.getAddress())
                + PieceProtocol.formatPiecePath(TITLE_ID, 1));
    var request = HttpRequest.newBuilder(uri).header("Authorization", createPass()).build();

    var response = client.send(request, HttpResponse.BodyHandlers.discarding());

    assertThat(response.headers().firstValue(PieceProtocol.LOAD_HEADER)).contains("100");
  }

  @Test
  void oneViewerGetsAtMostEightDirectSlots() throws Exception {
    admission.setSlotCount(20);
    for (int i = 0; i < 8; i++) {
      startUnreadUpload(createPass());
    }

    assertThat(fetchPiece(createPass()).statusCode()).isEqualTo(429);
    assertThat(fetchPiece(createTicket(1, 30_000)).statusCode()).isEqualTo(200);
    String otherPass = keyRing.deriveAccessKeys().issuePass(3, TITLE_ID, expiry);
    assertThat(fetchPiece(PieceProtocol.PASS_PREFIX + otherPass).statusCode()).isEqualTo(200);

    sockets.getFirst().close();
    while (admission.getStatistics().activeCount() > 7) {
      Thread.sleep(20);
    }
    assertThat(fetchPiece(createPass()).statusCode()).isEqualTo(200);
  }

  @Test
  void uploadEndsWithItsLease() throws Exception {
    InputStream response = startUnreadUpload(createTicket(1, 2_000)).getInputStream();

    // Reads too slowly to finish within the lease, and too often to count as stalled.
    int receivedBytes = 0;
    for (int length; (length = response.readNBytes(20_000).length) > 0; ) {
      receivedBytes += length;
      Thread.sleep(admission.getStatistics().activeCount() * 100L);
    }

    assertThat(receivedBytes).isLessThan(PIECE_BYTES);
    assertThat(admission.getStatistics().abortedCount()).isEqualTo(1);
  }

  @Test
  void stalledReaderLosesItsSlot() throws Exception {
    startUnreadUpload(createTicket(1, 3_600_000));

    while (admission.getStatistics().activeCount() > 0) {
      Thread.sleep(20);
    }

    assertThat(fetchPiece(createPass()).body()).isEqualTo(content);
  }

  @Test
  void neverServesPieceThatWasDamagedAfterItsCheck() throws Exception {
    assertThat(fetchPiece(createPass()).statusCode()).isEqualTo(200);
    content[1_000] ^= 1;
    Files.write(file, content);

    assertThat(fetchPiece(createPass()).statusCode()).isEqualTo(404);
    assertThat(damagedPieces).containsExactly(0);
    assertThat(admission.getStatistics().activeCount()).isZero();
  }

  @Test
  void readErrorIsReportedToTheStore() throws Exception {
    hasReadError = true;

    assertThat(fetchPiece(createPass()).statusCode()).isEqualTo(500);
    assertThat(damagedPieces).containsExactly(0);
  }

  @Test
  void idleConnectionsAreEvictedAtTheLimit() throws Exception {
    listener.close();
    server.close();
    threads.close();
    // Only a single event loop registers connections in the order in which they were opened.
    bindServer(1);
    for (int i = 0; i < 300; i++) {
      openSocket(new Socket());
    }

    assertThat(fetchPiece(createPass()).body()).isEqualTo(content);
    // At most a TLS alert precedes the end of the stream.
    assertThat(sockets.getFirst().getInputStream().readAllBytes()).hasSizeLessThan(8);
  }

  @ParameterizedTest
  @CsvSource({
    "nonsense, 400",
    "GET /v1/titles/7/pieces/../../x HTTP/1.1, 404",
    "GET /v1/titles/7/pieces/99999999999 HTTP/1.1, 404",
    "PUT /v1/titles/7/pieces/0 HTTP/1.1, 405"
  })
  void refusesMalformedRequests(String requestLine, int expectedStatus) throws Exception {
    assertThat(sendRawRequest(openSocket(), requestLine + "\r\n\r\n")).isEqualTo(expectedStatus);
    assertThat(fetchPiece(createPass()).statusCode()).isEqualTo(200);
  }

  @Test
  void serverLimitsUnsentBytesButNotThoseInFlight() throws IOException {
    assumeTrue(Epoll.isAvailable(), "needs epoll");
    var socket = new EpollSocketChannel();
    int defaultBytes = socket.config().getSendBufferSize();

    server.limitSendBuffer(socket);

    assertThat(socket.config().getSendBufferSize()).isEqualTo(defaultBytes);
    assertThat(socket.config().getTcpNotSentLowAt()).isBetween(1L, PIECE_BYTES / 4L);
    socket.fd().close();
  }

  @Test
  void clientWithAServerNameGetsTheNamedCertificate() throws IOException {
    SSLContext context = PinnedTls.createJdkContext(namedIdentity.getFingerprint());
    var socket = (SSLSocket) openSocket(context.getSocketFactory().createSocket());
    SSLParameters parameters = socket.getSSLParameters();
    parameters.setServerNames(List.of(new SNIHostName("s1.video.example")));
    socket.setSSLParameters(parameters);

    socket.startHandshake();

    assertThat(socket.getSession().getPeerCertificates())
        .containsExactly(namedIdentity.getCertificate());
  }

  private void bindServer(int eventLoopCount) throws IOException {
    threads = new IoThreads(eventLoopCount, 2);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    server =
        new PieceServer(1, store, admission, threads.getDiskExecutor(), SourceInterceptor.NONE);
    listener = new TcpListener(threads.getEventLoops(), address);
    server.serveTcp(
        listener,
        new ServerTls(identity.createServerContext(), namedIdentity.createServerContext(), false));
  }

  private String createPass() {
    return PieceProtocol.PASS_PREFIX + keyRing.deriveAccessKeys().issuePass(2, TITLE_ID, expiry);
  }

  private String createTicket(long leaseId, long validityMs) {
    return signTicket(
        new Ticket(leaseId, 2, TITLE_ID, INCARNATION, MonotonicClock.readMs() + validityMs, 0, 0));
  }

  private String signTicket(Ticket ticket) {
    return PieceProtocol.TICKET_PREFIX
        + TicketText.formatTicket(new TicketSigner().signTicket(sessionKey, ticket));
  }

  private HttpResponse<byte[]> fetchPiece(String authorization) throws Exception {
    return fetchPath("pieces/0", authorization);
  }

  private HttpResponse<byte[]> fetchPath(String path, String authorization, String... headers)
      throws Exception {
    Endpoint address = Endpoint.fromSocketAddress(listener.getAddress());
    var request = HttpRequest.newBuilder(URI.create("https://" + address + "/v1/titles/7/" + path));
    if (headers.length > 0) {
      request.headers(headers);
    }
    return client.send(
        request.header("Authorization", authorization).build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }

  private Socket openSocket() throws IOException {
    return openSocket(tlsContext.getSocketFactory().createSocket());
  }

  private Socket openSocket(Socket socket) throws IOException {
    sockets.add(socket);
    socket.setReceiveBufferSize(32_768);
    socket.setSoTimeout(15_000);
    socket.connect(listener.getAddress());
    return socket;
  }

  private Socket startUnreadUpload(String authorization) throws IOException {
    Socket socket = openSocket();
    String request =
        "GET /v1/titles/7/pieces/0 HTTP/1.1\r\nAuthorization: " + authorization + "\r\n\r\n";
    assertThat(sendRawRequest(socket, request)).isEqualTo(200);
    return socket;
  }

  private static int sendRawRequest(Socket socket, String request) throws IOException {
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return Integer.parseInt(new String(socket.getInputStream().readNBytes(12), UTF_8).substring(9));
  }
}
