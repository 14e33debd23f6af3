package com.sowatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.client.storage.StateDirectory;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.CredentialGrant;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.wire.TrackerCodec;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.DatagramPacket;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The account client blocks and ignores interrupts, as one on {@link java.net.Socket} does. */
@Timeout(60)
class ViewerCloseTest extends ViewerFixture {
  @Test
  void withdrawalEndsTheDownloadOfAManifest() throws Exception {
    HttpServer server = MockServers.createServer();
    resources.<AutoCloseable>push(() -> server.stop(0));
    server.createContext("/", exchange -> isWithdrawn = true);
    server.start();
    servers.add(
        new ServerAddress(
            0, Endpoint.fromSocketAddress(server.getAddress()), MockServers.FINGERPRINT));
    Viewer viewer = startViewer();
    long startNs = System.nanoTime();

    assertThatThrownBy(() -> viewer.openTitle("title")).isInstanceOf(TitleWithdrawnException.class);

    // The download itself would time out after 20 s.
    assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isLessThan(Duration.ofSeconds(19));
  }

  @Test
  void replyToThePreviousProcessIsIgnored() throws Exception {
    startServer(Behavior.HONEST);
    var packet = new DatagramPacket(new byte[1_400], 1_400);
    try (Viewer previous = createBuilder().start()) {
      previous.openTitle("title");
      silentTracker.receive(packet);
    }
    var replyCount = new AtomicInteger();
    var interceptor =
        new ViewerInterceptor() {
          @Override
          public void interceptReply(Reply reply, Consumer<Reply> agent) {
            replyCount.incrementAndGet();
          }
        };
    var codec = new TrackerCodec(keyRing);
    var request = codec.openExchange(ByteBuffer.wrap(packet.getData(), 0, packet.getLength()), 0);
    Reply reply =
        Reply.refuse(request.getExchange(), new Refusal(RefusalReason.NO_QUORUM, 2_000), null);

    try (Viewer viewer =
        createBuilder().setUploadPort(packet.getPort()).setInterceptor(interceptor).start()) {
      ByteBuffer sealed =
          codec.sealReply(peerId, credentials.get(credentials.size() - 1).sessionKey(), reply);
      silentTracker.send(
          new DatagramPacket(sealed.array(), sealed.remaining(), packet.getSocketAddress()));

      // The event loop reads the datagram before it has downloaded the manifest.
      assertThat(readTitle(viewer)).isEqualTo(content);
    }
    assertThat(replyCount).hasValue(0);
  }

  private final CompletableFuture<Thread> blockedThread = new CompletableFuture<>();
  private final CompletableFuture<Boolean> response = new CompletableFuture<>();
  private volatile boolean isAccountSilent;

  @AfterEach
  void sendResponse() {
    response.complete(true);
  }

  @Test
  void closeEndsAnOpenTitleThatWaitsForItsDescriptor() throws Exception {
    Viewer viewer = startViewer();
    isAccountSilent = true;
    var opening = new FutureTask<>(() -> viewer.openTitle("title"));
    DaemonThreads.start("opener", opening);
    blockedThread.get();

    closeWithTimeout(viewer);

    assertThatThrownBy(opening::get).hasCauseInstanceOf(ClosedChannelException.class);
  }

  @Test
  void renewalNeitherDelaysCloseNorWritesAfterIt() throws Exception {
    Viewer viewer = startViewer();
    isAccountSilent = true;
    suspendedMs.addAndGet(validitySeconds * 1_000 / 2);
    Thread renewer = blockedThread.get();

    closeWithTimeout(viewer);
    sendResponse();
    renewer.join();

    assertThat(credentials).hasSize(2);
    try (StateDirectory state = StateDirectory.open(stateDirectory)) {
      assertThat(state.readCredential().toText()).isEqualTo(credentials.getFirst().toText());
    }
  }

  @Override
  public CredentialGrant fetchCredential(Credential previous) throws IOException {
    awaitResponse();
    return super.fetchCredential(previous);
  }

  @Override
  public TitleDescriptor fetchDescriptor(String titleName, Credential credential)
      throws IOException {
    awaitResponse();
    return super.fetchDescriptor(titleName, credential);
  }

  private void awaitResponse() {
    if (isAccountSilent) {
      blockedThread.complete(Thread.currentThread());
      response.join();
      Thread.interrupted();
    }
  }

  private static void closeWithTimeout(Viewer viewer) throws Exception {
    var closing = new FutureTask<>(viewer::close, true);
    DaemonThreads.start("closer", closing);
    closing.get(15, TimeUnit.SECONDS);
  }
}
