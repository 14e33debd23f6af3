package com.sowatch.source.relay;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.auth.TicketSigner;
import com.sowatch.protocol.auth.TicketText;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.http.PieceServer;
import com.sowatch.source.http.PieceStore;
import com.sowatch.source.http.UploadAdmission;
import com.sowatch.source.net.TcpListener;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.IoThreads;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.runtime.SourceInterceptor;
import com.sowatch.source.storage.StoredPiece;
import com.sowatch.source.tls.SourceIdentity;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plain sockets stand for the two ends of a relay with one slot. */
@Timeout(60)
class RelayServerTest {
  private static final long INCARNATION = 99;
  private static final int RATE_KILOBITS_PER_SECOND = 8_000;
  private static final int PIECE_BYTES = 500_000;

  private final SessionKey sessionKey =
      KeyRing.generate()
          .issueCredential(Role.VIEWER, 1, Instant.now().plusSeconds(3_600), null)
          .sessionKey();
  private final UploadAdmission admission = new UploadAdmission(INCARNATION, 1, sessionKey);
  private final CloseStack resources = new CloseStack();
  private final byte[] piece = new byte[PIECE_BYTES];
  private TcpListener listener;

  @BeforeEach
  void startRelay() throws IOException {
    new Random(1).nextBytes(piece);
    IoThreads threads = resources.push(new IoThreads(1, 1));
    var server =
        resources.push(
            new PieceServer(
                1, new EmptyStore(), admission, threads.getDiskExecutor(), SourceInterceptor.NONE));
    listener =
        resources.push(
            new TcpListener(
                threads.getEventLoops(),
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0)));
    new RelayServer(server, admission, SourceInterceptor.NONE)
        .serveTcp(listener, SourceIdentity.generate().createServerContext());
  }

  @AfterEach
  void stopRelay() {
    resources.close();
  }

  @Test
  void forwardsBothWaysAtNoMoreThanTheTicketsRate() throws IOException {
    Socket viewer = dialRelay(createTicket(1, Relay.VIEWER_END, 30_000, LeaseWindow.WHOLE));
    sendFrame(viewer, RelayEncoder.DATA_FRAME, new byte[] {42});
    Socket source = dialRelay(createTicket(1, Relay.SOURCE_END, 30_000, LeaseWindow.WHOLE));
    assertThat(source.getInputStream().read()).isEqualTo(42);
    long startMs = MonotonicClock.readMs();

    sendPiece(source);

    assertThat(viewer.getInputStream().readNBytes(PIECE_BYTES)).isEqualTo(piece);
    // 500 ms at the rate, less the burst and one frame.
    assertThat(MonotonicClock.readMs() - startMs).isGreaterThan(400);
    assertThat(admission.getStatistics().peakActiveCount()).isOne();
  }

  @Test
  void endsOfDifferentLeasesAreNotJoined() throws IOException {
    Socket viewer = dialRelay(createTicket(1, Relay.VIEWER_END, 30_000, LeaseWindow.WHOLE));
    sendPiece(dialRelay(createTicket(2, Relay.SOURCE_END, 30_000, LeaseWindow.WHOLE)));

    assertThat(countBytesUntilClosed(viewer)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"forged", "expired", "for a title", "other incarnation", "uploads off"})
  void invalidTicketGetsNothing(String defect) throws IOException {
    Ticket valid = createTicket(1, Relay.VIEWER_END, 30_000, LeaseWindow.WHOLE);
    Ticket ticket =
        switch (defect) {
          case "forged" -> valid.withMac(0, 0);
          case "expired" -> createTicket(1, Relay.VIEWER_END, -1, LeaseWindow.WHOLE);
          case "for a title" -> createTicket(1, 7, 30_000, LeaseWindow.WHOLE);
          case "other incarnation" ->
              signTicket(
                  new Ticket(1, valid.subject(), Relay.VIEWER_END, 98, valid.expiryMs(), 0, 0));
          default -> valid;
        };
    admission.setSlotCount(defect.equals("uploads off") ? 0 : 1);
    sendPiece(dialRelay(createTicket(1, Relay.SOURCE_END, 30_000, LeaseWindow.WHOLE)));

    assertThat(countBytesUntilClosed(dialRelay(ticket))).isZero();
  }

  @Test
  void pieceDoesNotPassOutsideItsWindow() throws IOException {
    // It has just closed, and opens again in 7 s.
    var window = new LeaseWindow(LeaseWindow.findCell(MonotonicClock.readMs() - 1_000), 4);
    Socket viewer = dialRelay(createTicket(1, Relay.VIEWER_END, 30_000, window));
    sendPiece(dialRelay(createTicket(1, Relay.SOURCE_END, 30_000, window)));

    assertThat(countBytesUntilClosed(viewer)).isLessThanOrEqualTo(8 << 10);
  }

  @Test
  void pieceDoesNotPassWithoutAFreeSlot() throws IOException {
    assertThat(
            admission.admitCircuit(
                () -> {}, createTicket(2, Relay.VIEWER_END, 30_000, LeaseWindow.WHOLE)))
        .isPositive();
    Socket viewer = dialRelay(createTicket(1, Relay.VIEWER_END, 30_000, LeaseWindow.WHOLE));
    sendPiece(dialRelay(createTicket(1, Relay.SOURCE_END, 30_000, LeaseWindow.WHOLE)));

    assertThat(countBytesUntilClosed(viewer)).isLessThanOrEqualTo(8 << 10);
  }

  @Test
  void viewerCanSendOnlyRequests() throws IOException {
    Socket source = dialRelay(createTicket(1, Relay.SOURCE_END, 30_000, LeaseWindow.WHOLE));
    sendPiece(dialRelay(createTicket(1, Relay.VIEWER_END, 30_000, LeaseWindow.WHOLE)));

    assertThat(countBytesUntilClosed(source)).isLessThanOrEqualTo(64 << 10);
  }

  @Test
  void reconnectionDoesNotRestoreTheViewersAllowance() throws IOException {
    Ticket viewerTicket = createTicket(1, Relay.VIEWER_END, 30_000, LeaseWindow.WHOLE);
    Ticket sourceTicket = createTicket(1, Relay.SOURCE_END, 30_000, LeaseWindow.WHOLE);
    Socket source = dialRelay(sourceTicket);
    sendFrame(dialRelay(viewerTicket), RelayEncoder.DATA_FRAME, new byte[10_000]);
    assertThat(source.getInputStream().readNBytes(10_000)).hasSize(10_000);
    source.shutdownOutput();
    assertThat(countBytesUntilClosed(source)).isZero();

    Socket secondSource = dialRelay(sourceTicket);
    Socket secondViewer = dialRelay(viewerTicket);
    for (int count = 0; count < 5; count++) {
      sendFrame(secondViewer, RelayEncoder.DATA_FRAME, new byte[10_000]);
      assertThat(secondSource.getInputStream().readNBytes(10_000)).hasSize(10_000);
    }
    sendFrame(secondViewer, RelayEncoder.DATA_FRAME, new byte[10_000]);

    assertThat(secondSource.getInputStream().read()).isEqualTo(-1);
  }

  @Test
  void forwardingEndsAtTheQuota() throws IOException {
    admission.setQuotaBytes(100_000);
    Socket viewer = dialRelay(createTicket(1, Relay.VIEWER_END, 10_000, LeaseWindow.WHOLE));
    sendPiece(dialRelay(createTicket(1, Relay.SOURCE_END, 10_000, LeaseWindow.WHOLE)));

    assertThat(countBytesUntilClosed(viewer)).isEqualTo(100_000);
    assertThat(admission.isQuotaExhausted()).isTrue();
  }

  @Test
  void circuitLastsUntilTheViewersLatestTicketExpires() throws IOException, InterruptedException {
    Socket viewer = dialRelay(createTicket(1, Relay.VIEWER_END, 2_000, LeaseWindow.WHOLE));
    Socket source = dialRelay(createTicket(1, Relay.SOURCE_END, 2_000, LeaseWindow.WHOLE));
    sendTicket(viewer, createTicket(1, Relay.VIEWER_END, 6_000, LeaseWindow.WHOLE));
    Thread.sleep(2_200);

    sendPiece(source);

    assertThat(countBytesUntilClosed(viewer)).isEqualTo(PIECE_BYTES);
  }

  private Ticket createTicket(long leaseId, int end, int validityMs, LeaseWindow window) {
    return signTicket(
        new Ticket(
            leaseId,
            RATE_KILOBITS_PER_SECOND,
            end,
            INCARNATION,
            MonotonicClock.readMs() + validityMs,
            window,
            0,
            0));
  }

  private Ticket signTicket(Ticket ticket) {
    return new TicketSigner().signTicket(sessionKey, ticket);
  }

  private Socket dialRelay(Ticket ticket) throws IOException {
    Socket socket =
        resources.push(
            new Socket(InetAddress.getLoopbackAddress(), listener.getAddress().getPort()));
    socket.setSoTimeout(20_000);
    sendTicket(socket, ticket);
    return socket;
  }

  private static void sendTicket(Socket socket, Ticket ticket) throws IOException {
    sendFrame(
        socket,
        RelayEncoder.TICKET_FRAME,
        TicketText.formatTicket(ticket).getBytes(StandardCharsets.US_ASCII));
  }

  private static void sendFrame(Socket socket, byte type, byte[] payload) throws IOException {
    ByteBuffer frame = ByteBuffer.allocate(RelayEncoder.HEADER_BYTES + payload.length);
    socket
        .getOutputStream()
        .write(frame.put(type).putShort((short) payload.length).put(payload).array());
  }

  private void sendPiece(Socket socket) {
    Thread.startVirtualThread(() -> {
      try {
        for (int offset = 0; offset < PIECE_BYTES; offset += 10_000) {
          sendFrame(
              socket, RelayEncoder.DATA_FRAME, Arrays.copyOfRange(piece, offset, offset + 10_000));
        }
      } catch (IOException _) {
        // The relay has ended the circuit, which the other end shows.
      }
    });
  }

  private static int countBytesUntilClosed(Socket socket) throws IOException {
    var received = new ByteArrayOutputStream();
    try {
      socket.getInputStream().transferTo(received);
    } catch (SocketException _) {
      // A close with unread input is a reset.
    }
    return received.size();
  }

  private static final class EmptyStore implements PieceStore {
    @Override
    public String findDigest(int titleId) {
      return null;
    }

    @Override
    public Manifest findManifest(int titleId) {
      return null;
    }

    @Override
    public StoredPiece findPiece(int titleId, int piece) {
      return null;
    }

    @Override
    public void onPieceDamaged(int titleId, int piece) {}
  }
}
