package com.sowatch.client.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.logic.Path;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.auth.TicketSigner;
import com.sowatch.protocol.auth.TicketText;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.http.PieceProtocol;
import com.sowatch.source.http.PieceServer;
import com.sowatch.source.http.PieceStore;
import com.sowatch.source.http.UploadAdmission;
import com.sowatch.source.net.TcpListener;
import com.sowatch.source.net.UdpSocket;
import com.sowatch.source.quic.QuicLibrary;
import com.sowatch.source.quic.QuicSocket;
import com.sowatch.source.relay.RelayDialer;
import com.sowatch.source.relay.RelayServer;
import com.sowatch.source.runtime.IoThreads;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.runtime.SourceInterceptor;
import com.sowatch.source.storage.StoredPiece;
import com.sowatch.source.tls.SourceIdentity;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** A peer's transport, without its logic. It has one slot and one piece. */
final class TestPeer implements PieceStore, AutoCloseable {
  static final int PIECE_BYTES = 2_000_000;
  private static final int TITLE_ID = 7;
  private static final long INCARNATION = 9;

  record Fetch(Download download, CompletableFuture<FailureKind> failure) {
    FailureKind awaitFailure() {
      return failure.orTimeout(20, TimeUnit.SECONDS).join();
    }

    byte[] getBytes() {
      return download.getBytes();
    }
  }

  private final SessionKey sessionKey =
      KeyRing.generate()
          .issueCredential(Role.VIEWER, 1, Instant.now().plusSeconds(3_600), null)
          .sessionKey();
  private final SourceIdentity identity = SourceIdentity.generate();
  private final List<Path> openedPaths = new CopyOnWriteArrayList<>();
  private final EventLoop loop;
  private final UdpSocket udp;
  private final TcpListener tcp;
  private final PieceServer server;
  private final PeerPaths paths;
  private final RelayDialer relayDialer;
  private final Manifest manifest;
  private final java.nio.file.Path file;

  final byte[] content = new byte[PIECE_BYTES];
  final UploadAdmission admission = new UploadAdmission(INCARNATION, 1, sessionKey);
  final List<Path> failedPaths = new CopyOnWriteArrayList<>();
  final AtomicInteger otherDatagramCount = new AtomicInteger();

  TestPeer(IoThreads threads, java.nio.file.Path file) throws IOException {
    new Random(file.getFileName().hashCode()).nextBytes(content);
    this.file = Files.write(file, content);
    manifest =
        Manifest.fromHashes(PIECE_BYTES, PIECE_BYTES, Manifest.hashBytes(ByteBuffer.wrap(content)));
    loop = threads.getEventLoops().next();
    // The wildcard, as by default.
    udp = UdpSocket.bind(loop, new InetSocketAddress(0), UdpSocket.Capacity.MEDIUM);
    tcp = new TcpListener(loop, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    server = new PieceServer(1, this, admission, threads.getDiskExecutor(), SourceInterceptor.NONE);
    SslContext tlsContext = identity.createServerContext();
    new RelayServer(server, admission, SourceInterceptor.NONE).serveTcp(tcp, tlsContext);
    relayDialer =
        new RelayDialer(loop, null, connection -> server.serveRelayed(connection, tlsContext));
    assertThat(QuicLibrary.tryLoad()).isTrue();
    var quic = new CompletableFuture<Optional<QuicSocket>>();
    runOnLoop(() -> {
      var socket = new QuicSocket(udp.getChannel());
      server.serveQuic(socket, QuicLibrary.createServerContext(identity));
      quic.complete(Optional.of(socket));
    });
    udp.startReceiving((_, _) -> otherDatagramCount.incrementAndGet());
    paths =
        new PeerPaths(loop, new Downloader(loop, null), quic, openedPaths::add, failedPaths::add);
  }

  Endpoint getEndpoint(boolean isTcp) {
    return Endpoint.fromAddress(
        InetAddress.getLoopbackAddress(),
        (isTcp ? tcp.getAddress() : udp.getLocalAddress()).getPort());
  }

  KeyFingerprint getFingerprint() {
    return identity.getFingerprint();
  }

  String createTicket(long leaseId) {
    var ticket =
        new Ticket(leaseId, 2, TITLE_ID, INCARNATION, MonotonicClock.readMs() + 60_000, 0, 0);
    return PieceProtocol.TICKET_PREFIX
        + TicketText.formatTicket(new TicketSigner().signTicket(sessionKey, ticket));
  }

  Path startOpening(Endpoint endpoint, KeyFingerprint fingerprint, boolean isTcp) {
    var path = new Path(1, endpoint, fingerprint, isTcp);
    runOnLoop(() -> paths.openPath(path));
    return path;
  }

  Path openPath(Endpoint endpoint, KeyFingerprint fingerprint, boolean isTcp) {
    Path path = startOpening(endpoint, fingerprint, isTcp);
    await().until(() -> openedPaths.contains(path));
    return path;
  }

  /** The viewer dials {@code endpoint}, which leads to {@code relay}. */
  Path openRelayedPath(TestPeer source, TestPeer relay, Endpoint endpoint) {
    var path = new Path(1, endpoint, source.getFingerprint(), true);
    path.setRelay(new Relay(2, relay.createRelayTicket(Relay.VIEWER_END)));
    runOnLoop(() -> paths.openPath(path));
    source.runOnLoop(() ->
        source.relayDialer.dialRelay(
            relay.getEndpoint(true), relay.createRelayTicket(Relay.SOURCE_END)));
    await().until(() -> openedPaths.contains(path));
    return path;
  }

  private Ticket createRelayTicket(int end) {
    var ticket = new Ticket(5, 100_000, end, INCARNATION, MonotonicClock.readMs() + 60_000, 0, 0);
    return new TicketSigner().signTicket(sessionKey, ticket);
  }

  void closePath(Path path) {
    runOnLoop(() -> paths.closePath(path));
  }

  Fetch startFetch(Path path, String authorization, int offset) {
    var failure = new CompletableFuture<FailureKind>();
    var download =
        new Download(
            PeerPaths.getAddress(path),
            PieceProtocol.formatPiecePath(TITLE_ID, 0),
            authorization,
            offset,
            PIECE_BYTES,
            failure::complete);
    runOnLoop(() -> paths.startDownload(path, download));
    return new Fetch(download, failure);
  }

  void runOnLoop(Runnable task) {
    CompletableFuture.runAsync(task, loop.inEventLoop() ? Runnable::run : loop).join();
  }

  @Override
  public String findDigest(int titleId) {
    return findManifest(titleId).getDigest();
  }

  @Override
  public Manifest findManifest(int titleId) {
    return manifest;
  }

  @Override
  public StoredPiece findPiece(int titleId, int piece) {
    return new StoredPiece(manifest, 0, file, 0);
  }

  @Override
  public void onPieceDamaged(int titleId, int piece) {
    throw new AssertionError("piece " + piece + " is damaged");
  }

  @Override
  public void close() {
    runOnLoop(paths::closePaths);
    server.close();
    tcp.close();
    udp.close();
  }
}
