package com.sowatch.client;

import com.sowatch.client.logic.ViewerSettings;
import com.sowatch.client.storage.OfferLog;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Ticket;
import com.sowatch.source.http.PieceServer;
import com.sowatch.source.http.UploadAdmission;
import com.sowatch.source.net.TcpListener;
import com.sowatch.source.quic.QuicLibrary;
import com.sowatch.source.relay.RelayDialer;
import com.sowatch.source.relay.RelayServer;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.tls.SourceIdentity;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.quic.QuicSslContext;
import io.netty.handler.ssl.SslContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides how many slots a viewer offers, and starts its server. Confined to the event loop. */
final class Uploader {
  private static final Logger LOGGER = LoggerFactory.getLogger(Uploader.class);

  /** The certificate costs a second of CPU and holds up class loading, so the player goes first. */
  private static final int SERVING_DELAY_MS = 250;

  /** A viewer that plays from its cache accepts no first piece. */
  private static final int MAX_SERVING_DELAY_MS = 2_000;

  private record Heartbeat(Endpoint tracker, long sequence, long sentMs, boolean wasUploading) {}

  private final PeerNetwork network;
  private final PieceServer server;
  private final UploadAdmission admission;
  private final OfferLog offerLog;
  private final Executor diskExecutor;
  private final int maxSlotCount;
  private final ViewerInterceptor interceptor;
  private final IntConsumer offerListener;
  private final UplinkMonitor uplink;
  private @Nullable Heartbeat heartbeat;
  private @Nullable RelayDialer relayDialer;
  private long highestSequence;
  private boolean isYielding;
  private boolean isStarted;
  private boolean isServing;
  private boolean isEnabled = true;
  private int offeredSlotCount;

  /** {@code offerListener} gets each change of the slots to offer, which start at 0. */
  Uploader(
      PeerNetwork network,
      PieceServer server,
      UploadAdmission admission,
      OfferLog offerLog,
      Executor diskExecutor,
      int maxSlotCount,
      ViewerInterceptor interceptor,
      IntConsumer offerListener) {
    this.interceptor = interceptor;
    this.network = network;
    this.server = server;
    this.admission = admission;
    this.offerLog = offerLog;
    this.diskExecutor = diskExecutor;
    this.maxSlotCount = maxSlotCount;
    this.offerListener = offerListener;
    uplink = new UplinkMonitor(maxSlotCount * ViewerSettings.DEFAULT_SLOT_BITS_PER_SECOND);
  }

  void onTitleJoined() {
    scheduleServing(MAX_SERVING_DELAY_MS);
  }

  void onPieceAccepted() {
    scheduleServing(SERVING_DELAY_MS);
  }

  private void scheduleServing(int delayMs) {
    if (!isStarted) {
      var unused =
          network
              .sockets()
              .eventLoop()
              .schedule(this::startServing, delayMs, TimeUnit.MILLISECONDS);
    }
  }

  /** Makes the certificate on another thread, then accepts connections and offers slots. */
  private void startServing() {
    TcpListener listener = network.sockets().tcp();
    if (isStarted || listener == null) {
      return;
    }
    isStarted = true;
    EventLoop eventLoop = network.sockets().eventLoop();
    var unused =
        network
            .quic()
            .thenAcceptAsync(
                quic -> {
                  SourceIdentity identity = network.identity().join();
                  SslContext tcpContext = identity.createServerContext();
                  if (quic.isPresent() && interceptor.acceptsConnections()) {
                    QuicSslContext quicContext = QuicLibrary.createServerContext(identity);
                    eventLoop.execute(() -> server.serveQuic(quic.get(), quicContext));
                  }
                  eventLoop.execute(() -> {
                    if (interceptor.acceptsConnections()) {
                      new RelayServer(server, admission, interceptor)
                          .serveTcp(listener, tcpContext);
                      relayDialer =
                          new RelayDialer(
                              eventLoop,
                              network.sockets().findLocalAddress(),
                              connection -> server.serveRelayed(connection, tcpContext));
                    }
                    isServing = true;
                    extendOfferLog();
                  });
                },
                PeerNetwork::startThread)
            .exceptionally(error -> {
              if (network.sockets().udp().getChannel().isOpen()) {
                LOGGER.error("Offering no slots, because the upload server cannot start", error);
              }
              return null;
            });
  }

  void dialRelay(Endpoint relay, Ticket ticket) {
    if (relayDialer != null) {
      relayDialer.dialRelay(relay, ticket);
    }
  }

  /** Turning uploads off also aborts those that are running. */
  void setEnabled(boolean isNowEnabled) {
    isEnabled = isNowEnabled;
    admission.setSlotCount(isEnabled ? maxSlotCount : 0);
    updateOffer();
  }

  void setQuotaBytes(long byteCount) {
    admission.setQuotaBytes(byteCount);
    updateOffer();
  }

  /** A download would delay the reply in the downlink's queue, so it spoils the sample. */
  void onExchangeSent(Endpoint tracker, Exchange exchange, boolean isDownlinkIdle) {
    // The reply to a repeated exchange could be for either copy.
    boolean isNew = exchange.sequence() > highestSequence;
    highestSequence = Math.max(highestSequence, exchange.sequence());
    heartbeat =
        isNew && isDownlinkIdle && exchange.purpose() == Purpose.HEARTBEAT
            ? new Heartbeat(tracker, exchange.sequence(), MonotonicClock.readMs(), isUploading())
            : null;
  }

  void onReply(Reply reply, boolean isDownlinkIdle) {
    if (heartbeat == null || heartbeat.sequence() != reply.sequence() || !isDownlinkIdle) {
      return;
    }
    long nowMs = MonotonicClock.readMs();
    uplink.recordRoundTrip(
        heartbeat.tracker(),
        nowMs - heartbeat.sentMs(),
        heartbeat.wasUploading() || isUploading(),
        new UplinkMonitor.UploadTotals(
            admission.getStatistics().byteCount(), admission.getBusyMs()),
        nowMs);
    heartbeat = null;
    if (!isYielding && uplink.isYielding(nowMs)) {
      LOGGER.info("Offering no slots while other traffic fills the uplink");
      updateYielding();
    }
  }

  /** The admission keeps its slots, so that viewers can finish while the tracker moves them. */
  private void updateYielding() {
    isYielding = uplink.isYielding(MonotonicClock.readMs());
    updateOffer();
    if (isYielding && network.sockets().udp().getChannel().isOpen()) {
      var unused =
          network.sockets().eventLoop().schedule(this::updateYielding, 1, TimeUnit.SECONDS);
    }
  }

  private boolean isUploading() {
    return admission.getStatistics().activeCount() > 0;
  }

  private void extendOfferLog() {
    EventLoop eventLoop = network.sockets().eventLoop();
    if (network.sockets().udp().getChannel().isOpen()) {
      var unused =
          CompletableFuture.runAsync(offerLog::extendRecord, diskExecutor)
              .thenRunAsync(
                  () -> {
                    updateOffer();
                    var unusedTimer =
                        eventLoop.schedule(
                            this::extendOfferLog, OfferLog.INTERVAL_MS, TimeUnit.MILLISECONDS);
                  },
                  eventLoop);
    }
  }

  /** Call before each poll of the agent too, since the {@link OfferLog} may have fallen behind. */
  void updateOffer() {
    int slotCount =
        isServing
                && isEnabled
                && !isYielding
                && !admission.isQuotaExhausted()
                && offerLog.isOfferAllowed()
            ? maxSlotCount
            : 0;
    if (slotCount != offeredSlotCount) {
      offeredSlotCount = slotCount;
      offerListener.accept(slotCount);
    }
  }
}
