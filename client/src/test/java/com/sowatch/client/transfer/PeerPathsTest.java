package com.sowatch.client.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.logic.Path;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.IoThreads;
import com.sowatch.source.tls.SourceIdentity;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers between two real transports on loopback. */
@Timeout(60)
class PeerPathsTest {
  private final CloseStack resources = new CloseStack();
  private TestPeer viewer;
  private TestPeer source;
  private TestPeer relay;

  @BeforeEach
  void startPeers(@TempDir java.nio.file.Path directory) throws IOException {
    IoThreads threads = resources.push(new IoThreads(2, 1));
    viewer = resources.push(new TestPeer(threads, directory.resolve("viewer")));
    source = resources.push(new TestPeer(threads, directory.resolve("source")));
    relay = resources.push(new TestPeer(threads, directory.resolve("relay")));
  }

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peersFetchPiecesAndRangesFromEachOther(boolean isTcp) {
    Path forward = viewer.openPath(source.getEndpoint(isTcp), source.getFingerprint(), isTcp);
    Path backward = source.openPath(viewer.getEndpoint(isTcp), viewer.getFingerprint(), isTcp);

    // More requests than one connection may have open at once.
    for (int i = 0; i < 40; i++) {
      int offset = i == 0 ? 0 : TestPeer.PIECE_BYTES - i * i;
      TestPeer.Fetch fromSource = viewer.startFetch(forward, source.createTicket(1), offset);
      TestPeer.Fetch fromViewer = source.startFetch(backward, viewer.createTicket(1), 0);

      assertThat(fromSource.awaitFailure()).isNull();
      assertThat(Arrays.copyOfRange(fromSource.getBytes(), offset, TestPeer.PIECE_BYTES))
          .isEqualTo(Arrays.copyOfRange(source.content, offset, TestPeer.PIECE_BYTES));
      assertThat(fromViewer.awaitFailure()).isNull();
      assertThat(fromViewer.getBytes()).isEqualTo(viewer.content);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sourceWithAnotherKeyOrNoneGetsNoRequest(boolean isTcp) {
    KeyFingerprint otherKey = SourceIdentity.generate().getFingerprint();
    // An earlier handshake with the right key must not be resumed for the wrong one.
    viewer.openPath(source.getEndpoint(isTcp), source.getFingerprint(), isTcp);

    for (KeyFingerprint key : Arrays.asList(otherKey, null)) {
      Path path = viewer.startOpening(source.getEndpoint(isTcp), key, isTcp);

      await().until(() -> viewer.failedPaths.contains(path));
      assertThat(viewer.startFetch(path, source.createTicket(1), 0).awaitFailure())
          .isEqualTo(FailureKind.UNREACHABLE);
    }
    assertThat(source.admission.getStatistics().ticketedCount()).isZero();
  }

  @Test
  void relayForwardsPiecesAndCountsThemAsUploads() {
    Path path = viewer.openRelayedPath(source, relay, relay.getEndpoint(true));

    for (int i = 0; i < 3; i++) {
      TestPeer.Fetch fetch = viewer.startFetch(path, source.createTicket(1), 0);
      assertThat(fetch.awaitFailure()).isNull();
      assertThat(fetch.getBytes()).isEqualTo(source.content);
    }
    await().until(() -> relay.admission.getStatistics().byteCount() > 2.9 * TestPeer.PIECE_BYTES);
  }

  @Test
  void bytesThatARelayAltersEndThePathAndNeverArrive() throws IOException {
    ServerSocket proxy = resources.push(new ServerSocket(0, 1, InetAddress.getLoopbackAddress()));
    Thread.startVirtualThread(() -> forwardAndAlter(proxy, 1_000_000));
    Path path =
        viewer.openRelayedPath(
            source, relay, relay.getEndpoint(true).withPort(proxy.getLocalPort()));

    TestPeer.Fetch fetch = viewer.startFetch(path, source.createTicket(1), 0);

    assertThat(fetch.awaitFailure()).isEqualTo(FailureKind.UNREACHABLE);
    int receivedBytes = fetch.download().getReceivedBytes();
    assertThat(receivedBytes).isBetween(900_000, 1_000_000);
    assertThat(Arrays.copyOf(fetch.getBytes(), receivedBytes))
        .isEqualTo(Arrays.copyOf(source.content, receivedBytes));
    await().until(() -> viewer.failedPaths.contains(path));
  }

  @Test
  void refusalsLeaveTheConnectionUsable() {
    Path path = viewer.openPath(source.getEndpoint(false), source.getFingerprint(), false);
    source.admission.setSlotCount(0);

    for (int i = 0; i < 40; i++) {
      TestPeer.Fetch busy = viewer.startFetch(path, source.createTicket(1), 0);
      assertThat(busy.awaitFailure()).isEqualTo(FailureKind.REFUSED);
      assertThat(busy.download().isRetryInvited()).isTrue();
    }
    assertThat(viewer.startFetch(path, viewer.createTicket(1), 0).awaitFailure())
        .isEqualTo(FailureKind.REFUSED);

    source.admission.setSlotCount(1);
    assertThat(viewer.startFetch(path, source.createTicket(1), 0).awaitFailure()).isNull();
  }

  @Test
  void requestsWaitForTheSourceToAllowMoreStreams() {
    Path path = viewer.openPath(source.getEndpoint(false), source.getFingerprint(), false);
    source.admission.setSlotCount(0);
    List<TestPeer.Fetch> fetches = new ArrayList<>();

    // No packet is read within one task, so the source cannot raise its limit meanwhile.
    viewer.runOnLoop(() -> {
      for (int i = 0; i < 40; i++) {
        fetches.add(viewer.startFetch(path, source.createTicket(1), 0));
      }
    });

    assertThat(fetches).extracting(TestPeer.Fetch::awaitFailure).containsOnly(FailureKind.REFUSED);
  }

  @Test
  void eitherEndAbortsAnUploadAndKeepsTheConnection() throws IOException {
    UdpRelay relay = resources.push(new UdpRelay(source.getEndpoint(false)));
    Path path = viewer.openPath(relay.getEndpoint(), source.getFingerprint(), false);

    TestPeer.Fetch cancelled = startSlowFetch(relay, path);
    viewer.runOnLoop(cancelled.download()::cancel);
    await().until(() -> source.admission.getStatistics().abortedCount() == 1);

    TestPeer.Fetch aborted = startSlowFetch(relay, path);
    source.admission.setSlotCount(0);
    assertThat(aborted.awaitFailure()).isEqualTo(FailureKind.UNREACHABLE);

    relay.setSlow(false);
    source.admission.setSlotCount(1);
    assertThat(viewer.startFetch(path, source.createTicket(1), 0).awaitFailure()).isNull();
    assertThat(viewer.failedPaths).isEmpty();
  }

  @Test
  void connectionSurvivesAChangeOfTheViewersMappingAndIsEncrypted() throws IOException {
    UdpRelay relay = resources.push(new UdpRelay(source.getEndpoint(false)));
    Path path = viewer.openPath(relay.getEndpoint(), source.getFingerprint(), false);
    TestPeer.Fetch interrupted = startSlowFetch(relay, path);

    relay.changeMapping();
    relay.setSlow(false);
    // The library is slow to resend what was lost on the old path. Viewers start a new transfer.
    viewer.runOnLoop(interrupted.download()::cancel);
    TestPeer.Fetch fetch = viewer.startFetch(path, source.createTicket(1), 0);

    assertThat(fetch.awaitFailure()).isNull();
    assertThat(fetch.getBytes()).isEqualTo(source.content);
    assertThat(relay.getTraffic())
        .doesNotContain(fetch.download().authorization.substring(20))
        .doesNotContain(new String(source.content, 0, 32, StandardCharsets.ISO_8859_1));
  }

  @Test
  void transferEndsAfterAChangeOfTheViewersMapping() throws IOException {
    UdpRelay relay = resources.push(new UdpRelay(source.getEndpoint(false)));
    Path path = viewer.openPath(relay.getEndpoint(), source.getFingerprint(), false);
    TestPeer.Fetch interrupted = startSlowFetch(relay, path);

    relay.changeMapping();
    relay.setSlow(false);

    assertThat(interrupted.awaitFailure()).isIn(null, FailureKind.UNREACHABLE);
  }

  @Test
  void silentSourceFailsItsTransferAndItsPath() throws IOException {
    UdpRelay relay = resources.push(new UdpRelay(source.getEndpoint(false)));
    Path path = viewer.openPath(relay.getEndpoint(), source.getFingerprint(), false);
    TestPeer.Fetch fetch = startSlowFetch(relay, path);

    relay.close();

    assertThat(fetch.awaitFailure()).isEqualTo(FailureKind.UNREACHABLE);
    await().until(() -> viewer.failedPaths.contains(path));
  }

  @Test
  void closingAPathEndsItsHandshake() throws IOException {
    try (var silent = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
      var endpoint = Endpoint.fromAddress(silent.getLocalAddress(), silent.getLocalPort());

      viewer.closePath(viewer.startOpening(endpoint, source.getFingerprint(), false));

      // A marker after the last packet so far. The library would repeat its first after 1 s.
      silent.send(new DatagramPacket(new byte[1], 1, endpoint.toSocketAddress()));
      var packet = new DatagramPacket(new byte[2], 2);
      do {
        packet.setLength(2);
        silent.receive(packet);
      } while (packet.getLength() != 1);
      silent.setSoTimeout(1_500);
      assertThatThrownBy(() -> silent.receive(packet)).isInstanceOf(SocketTimeoutException.class);
    }
    assertThat(viewer.failedPaths).isEmpty();
  }

  @Test
  void otherDatagramsPassAndMalformedPacketsAreIgnored() throws IOException {
    Path path = viewer.openPath(source.getEndpoint(false), source.getFingerprint(), false);
    var random = new Random(1);
    try (var socket = new DatagramSocket()) {
      Endpoint target = source.getEndpoint(false);
      for (int i = 0; i < 50; i++) {
        byte[] bytes = new byte[10 + random.nextInt(1_300)];
        random.nextBytes(bytes);
        bytes[0] |= 0x40;
        socket.send(new DatagramPacket(bytes, bytes.length, target.toSocketAddress()));
      }
      socket.send(new DatagramPacket(new byte[] {2, 2}, 2, target.toSocketAddress()));
    }

    await().until(() -> source.otherDatagramCount.get() > 0);
    assertThat(viewer.startFetch(path, source.createTicket(1), 0).awaitFailure()).isNull();
    assertThat(source.otherDatagramCount).hasValue(1);
  }

  private TestPeer.Fetch startSlowFetch(UdpRelay relay, Path path) {
    relay.setSlow(true);
    TestPeer.Fetch fetch = viewer.startFetch(path, source.createTicket(1), 0);
    await().until(() -> fetch.download().getReceivedBytes() > 0);
    return fetch;
  }

  /**
   * Connects the proxy's one client to the relay, and inverts the relay's byte at {@code offset}.
   */
  private void forwardAndAlter(ServerSocket proxy, int offset) {
    try (Socket client = proxy.accept();
        var upstream =
            new Socket(InetAddress.getLoopbackAddress(), relay.getEndpoint(true).port())) {
      Thread.startVirtualThread(
          new FutureTask<>(() -> client.getInputStream().transferTo(upstream.getOutputStream())));
      byte[] buffer = new byte[8_192];
      for (int remaining = offset; remaining > 0; ) {
        int count = upstream.getInputStream().read(buffer, 0, Math.min(remaining, buffer.length));
        client.getOutputStream().write(buffer, 0, count);
        remaining -= count;
      }
      client.getOutputStream().write(~upstream.getInputStream().read());
      upstream.getInputStream().transferTo(client.getOutputStream());
    } catch (IOException _) {
      // The viewer has closed the connection.
    }
  }
}
