package com.sowatch.client;

import com.sowatch.client.logic.PieceInventory;
import com.sowatch.client.logic.SharingMode;
import com.sowatch.client.logic.Transfer;
import com.sowatch.client.logic.ViewerAgent;
import com.sowatch.client.logic.ViewerSettings;
import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.PieceCache.PieceId;
import com.sowatch.client.storage.StateDirectory;
import com.sowatch.client.transfer.Downloader;
import com.sowatch.client.transfer.PeerPaths;
import com.sowatch.client.transfer.TitleStatusProbe;
import com.sowatch.protocol.CacheAdvice;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.TrackerMessage;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.source.TrackerTransport;
import com.sowatch.source.http.PieceServer;
import com.sowatch.source.http.PieceStore;
import com.sowatch.source.http.UploadAdmission;
import com.sowatch.source.net.FallbackTransport;
import com.sowatch.source.net.ReplyListener;
import com.sowatch.source.runtime.AgentDriver;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.storage.StoredPiece;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects a {@link ViewerAgent} to the network and the disk. Its state belongs to one event loop;
 * its package-private methods are for all other threads.
 */
final class ViewerSession
    implements DownloadEnvironment,
        PeerPathEnvironment,
        PieceTransfers.Receiver,
        PieceStore,
        ReplyListener {
  final DiagnosticsCollector diagnostics;
  private final ViewerBuilder options;
  private final StateWriter stateWriter;
  private final PieceCache cache;
  private final CredentialRenewer credentials;
  private final ViewerListener listener;
  private final EventLoop eventLoop;
  private final AgentDriver driver;
  private final PieceInventory inventory = new PieceInventory(Integer.MAX_VALUE);
  private final CacheReader cacheReader;
  private final CacheWriter cacheWriter;
  private final Downloader downloader;
  private final MetadataProvider metadataProvider;
  private final PeerSockets sockets;
  private final LocalDiscovery discovery;
  private final PeerNetwork network;
  private final PeerPaths paths;
  private final PieceServer server;
  private final Uploader uploader;
  private final PieceTransfers transfers;
  private final CopyGrants copyGrants;
  private final FallbackTransport transport;
  private final TrackerTransport agentTransport;
  private volatile double downlinkLimitBytesPerMs = Double.POSITIVE_INFINITY;
  private final SilenceTimer silenceTimer = new SilenceTimer(new SplittableRandom());

  /** Null until the first descriptor names the trackers. */
  private @Nullable ViewerAgent agent;

  private @Nullable Playback playing;
  private @Nullable Endpoint anyTracker;
  private int loadPercent;
  private SharingMode sharingMode;
  private boolean areUploadsEnabled = true;
  private long highestSentSequence;

  /** The peer id of the latest grant. Another id may be another cluster's. */
  private long grantedPeerId;

  /** Exchanges from this one on carry the pass of the playing title. */
  private long firstTitleSequence;

  ViewerSession(
      ViewerBuilder options,
      Executor diskExecutor,
      PeerNetwork network,
      UploadAdmission admission,
      StateDirectory state,
      PieceCache cache,
      CredentialRenewer credentials,
      ViewerListener listener)
      throws IOException {
    this.options = options;
    stateWriter = new StateWriter(state);
    this.cache = cache;
    this.credentials = credentials;
    grantedPeerId = credentials.getPeerId();
    this.listener = listener;
    cacheReader = new CacheReader(cache, options.stateDirectory);
    cacheReader.loadInventory(inventory, options.diskTimeoutMs);
    sockets = network.sockets();
    discovery = new LocalDiscovery(sockets, credentials::getPeerId, this::onPunch);
    eventLoop = sockets.eventLoop();
    driver = new AgentDriver(eventLoop, this::pollAgent);
    cacheWriter =
        new CacheWriter(cache, state::restoreFiles, inventory, options.cacheBytes, diskExecutor);
    // The agent replaces this listener at the first title.
    inventory.setListener(this::onPieceEvicted);
    downloader = new Downloader(eventLoop, options.localAddress);
    metadataProvider =
        new MetadataProvider(
            eventLoop,
            downloader,
            options.createOriginConnections(eventLoop),
            cache,
            cacheReader,
            cacheWriter);
    paths =
        new PeerPaths(
            eventLoop,
            downloader,
            network.quic(),
            path -> {
              options.interceptor.onPathOpened(path);
              driver.postEvent(nowMs -> getAgent().onPathOpened(path, nowMs));
            },
            path -> driver.postEvent(nowMs -> getAgent().onPathFailed(path, nowMs)));
    transfers =
        new PieceTransfers(
            driver, downloader, paths, cacheWriter, listener, options.interceptor, this);
    server = new PieceServer(options.slotCount, this, admission, diskExecutor, options.interceptor);
    uploader =
        new Uploader(
            network,
            server,
            admission,
            state.getOfferLog(),
            diskExecutor,
            options.slotCount,
            options.interceptor,
            this::offerSlots);
    sharingMode = options.sharingMode;
    diagnostics = new DiagnosticsCollector(driver, () -> agent, () -> sharingMode);
    uploader.setQuotaBytes(options.uploadQuotaBytes);
    uploader.setEnabled(sharingMode == SharingMode.FULL);
    this.network = network;
    copyGrants = new CopyGrants(options.selectAccount(), metadataProvider::loadManifest, eventLoop);
    transport =
        new FallbackTransport(
            sockets.udp(),
            credentials.getCredential(),
            options.account::getHttpClient,
            MonotonicClock::readMs,
            this);
    agentTransport = options.interceptor.wrapTransport(transport, eventLoop);
  }

  TitleStatusProbe createStatusProbe() {
    return new TitleStatusProbe(eventLoop, downloader);
  }

  MetadataProvider getMetadataProvider() {
    return metadataProvider;
  }

  /** Joins the swarm of {@code title}. The previous title must have been closed. */
  void joinTitle(
      OpenTitle title,
      ViewerSettings settings,
      ViewerAgent.Start start,
      KeyFingerprint fingerprint) {
    driver.postEvent(nowMs -> {
      TitleDescriptor descriptor = title.getDescriptor();
      if (agent == null) {
        var random = new SplittableRandom(start.incarnation());
        agent =
            new ViewerAgent(settings, start, descriptor.trackers(), inventory, this, random, nowMs);
        agent.setLoadPercent(loadPercent);
        agent.setSharingMode(sharingMode);
        agent.setPieceLog(diagnostics.pieceLog);
        agent.setKeyFingerprint(fingerprint);
        agent.enableRelayedPaths();
        agent.enableRelaying();
        agent.setSlotRate(
            Math.max(
                settings.slotBitsPerSecond(),
                ViewerSettings.estimateSlotRate(options.uplinkBitsPerSecond, options.slotCount)));
        agent.setStartDirect(options.isStartFromServer);
        if (network.quic().join().isEmpty()) {
          agent.disableUdpTransfers();
        }
        uploader.onTitleJoined();
      }
      useGrant(title.getGrant(), nowMs);
      firstTitleSequence = highestSentSequence + 1;
      cacheWriter.preparePlayback(descriptor.title(), descriptor.manifestDigest());
      playing =
          new Playback(
              title,
              agent,
              driver,
              eventLoop,
              transfers,
              cacheWriter,
              inventory,
              piece -> reportPiece(descriptor.title().id(), piece, false),
              nowMs);
    });
  }

  void closeTitle(OpenTitle title) {
    driver.postEvent(nowMs -> {
      if (playing != null && playing.title == title) {
        playing.close(nowMs);
        playing = null;
        transport.setAccessPass(null);
        evictUnconfirmedTitles();
      }
    });
  }

  void playByClock(OpenTitle title, int piece) {
    driver.postEvent(nowMs -> {
      if (playing != null && playing.title == title) {
        playing.reads.playByClock(piece, nowMs);
        options.interceptor.onPlay(title.getTitle(), piece);
      }
    });
  }

  /** See {@link ReadScheduler#requestBytes}. */
  void requestBytes(OpenTitle title, ReadScheduler.Read read) {
    CompletableFuture<?> result = read.result();
    var unused =
        driver
            .submitEvent(nowMs -> {
              if (playing != null && playing.title == title && !title.getGrant().isDenied()) {
                playing.reads.requestBytes(read, nowMs);
              } else {
                result.completeExceptionally(new ClosedChannelException());
              }
            })
            .exceptionally(error -> {
              result.completeExceptionally(error);
              return null;
            });
  }

  /** Runs {@code event} with the time, unless {@code title} has been closed. */
  void postRead(OpenTitle title, ObjLongConsumer<ReadScheduler> event) {
    driver.postEvent(nowMs -> {
      if (playing != null && playing.title == title) {
        event.accept(playing.reads, nowMs);
      }
    });
  }

  /** Returns nothing if the piece is gone or damaged; the next request then fetches it again. */
  Optional<byte[]> readCachedPiece(int titleId, Manifest manifest, int piece) {
    Optional<byte[]> bytes = cacheReader.readPiece(new PieceId(titleId, piece), manifest);
    if (bytes.isEmpty() && !Thread.currentThread().isInterrupted()) {
      onPieceDamaged(titleId, piece);
    }
    return bytes;
  }

  void setLoadPercent(int newLoadPercent) {
    driver.postEvent(ignored -> {
      loadPercent = newLoadPercent;
      if (agent != null) {
        agent.setLoadPercent(loadPercent);
      }
    });
  }

  void setUploadsEnabled(boolean isEnabled) {
    driver.postEvent(ignored -> updateSharing(sharingMode, isEnabled));
  }

  void setSharingMode(SharingMode mode) {
    driver.postEvent(ignored -> updateSharing(mode, areUploadsEnabled));
  }

  void setUploadQuotaBytes(long byteCount) {
    driver.postEvent(ignored -> uploader.setQuotaBytes(byteCount));
  }

  void applyCredential(Credential credential, boolean isNewPeerId) {
    driver.postEvent(nowMs -> {
      if (isNewPeerId && agent != null) {
        agent.holdSlots(nowMs);
      }
      evictUnconfirmedTitles();
      transport.setCredential(credential);
    });
  }

  /** Adopts the renewed descriptor of {@code title}. */
  void applyGrant(OpenTitle title) {
    driver.postEvent(nowMs -> {
      if (playing != null && playing.title == title) {
        useGrant(title.getGrant(), nowMs);
        title.getMetadata().origins.updateSignatures();
      }
    });
  }

  /** Tells the trackers that the viewer is leaving, and waits for its disk writes. */
  void leave() {
    driver.stop(nowMs -> {
      options.interceptor.onLeave();
      if (agent != null) {
        agent.leave(nowMs);
      }
      cacheWriter.abandonStores();
      downloader.closeIdleConnections();
      metadataProvider.origins.close();
      paths.closePaths();
      discovery.setLocalEndpoint(null);
      server.close();
    });
    transport.close();
    cacheWriter.awaitTasks();
  }

  @Override
  public void send(Endpoint tracker, Exchange exchange) {
    if (silenceTimer.recordExchange(MonotonicClock.readMs())) {
      credentials.requestRenewal();
    }
    highestSentSequence = Math.max(highestSentSequence, exchange.sequence());
    copyGrants.recordExchange(exchange);
    if (playing != null) {
      playing.title.getGrant().recordExchange(exchange.sequence());
    }
    uploader.onExchangeSent(tracker, exchange, transfers.isIdle());
    agentTransport.send(tracker, exchange);
  }

  @Override
  public void onReply(Reply reply) {
    if (agent == null) {
      return; // It answers an earlier process on the same port.
    }
    silenceTimer.recordReply();
    uploader.onReply(reply, transfers.isIdle());
    if (playing != null
        && reply.sequence() >= firstTitleSequence
        && !copyGrants.mayAnswerCopy(reply)) {
      playing.title.getGrant().recordReply(reply);
      if (TitleGrant.isStaleWithdrawal(reply)) {
        return; // As after a lost reply, the agent asks the other replicas.
      }
    }
    options.interceptor.interceptReply(
        reply, passed -> driver.postEvent(nowMs -> applyReply(passed, nowMs)));
  }

  @Override
  public void onTraversalMessage(TrackerMessage message) {
    if (agent != null) {
      driver.postEvent(nowMs -> getAgent().onTrackerMessage(message, nowMs));
    }
  }

  @Override
  public void onPunch(long leaseId, Endpoint origin) {
    if (agent != null) {
      driver.postEvent(nowMs -> getAgent().onPunch(leaseId, origin, nowMs));
    }
  }

  @Override
  public void sendProbe(Endpoint tracker, Probe probe) {
    transport.sendProbe(tracker, probe);
  }

  @Override
  public PathParts getPathParts() {
    return new PathParts(sockets, discovery, paths, uploader, options.interceptor);
  }

  @Override
  public @Nullable Endpoint getLocalEndpoint() {
    return anyTracker == null ? null : sockets.findLocalEndpoint(anyTracker);
  }

  @Override
  public void onCredentialRejected() {
    credentials.recordRejection();
  }

  /** Blocks the event loop for one sync in each map version; the list is not used if it fails. */
  @Override
  public void persistMapVersion(long mapVersion) {
    stateWriter.writeMapVersion(mapVersion);
  }

  @Override
  public void startTransfer(Transfer transfer) {
    if (transfer.isCopy()) {
      CopyGrants.Grant grant = copyGrants.getGrant();
      transfers.startCopy(transfer, grant.manifest(), grant.descriptor().accessPass());
      return;
    }
    Playback playback = Objects.requireNonNull(playing);
    transfers.startTransfer(transfer, playback.blocks, playback.title.getDescriptor().accessPass());
  }

  @Override
  public void requestCopyGrant(int titleId) {
    copyGrants.requestGrant(
        titleId,
        credentials.getCredential(),
        grant ->
            driver.postEvent(nowMs -> {
              transport.setCopyPass(grant.pass());
              cacheWriter.prepareTitle(titleId, grant.manifest());
              getAgent().onCopyGranted(grant.descriptor().title(), nowMs);
            }));
  }

  @Override
  public void requestDescriptor() {
    Objects.requireNonNull(playing).title.getGrant().requestUrgentRenewal();
  }

  @Override
  public void cancelTransfer(Transfer transfer) {
    transfers.cancelTransfer(transfer);
  }

  @Override
  public void onTransferFailed(Transfer transfer, FailureKind failure, long nowMs) {
    getAgent().onTransferFailed(transfer, failure, nowMs);
    if (playing != null) {
      playing.failUnobtainableReads(transfer, nowMs);
    }
  }

  @Override
  public void onTransferFinished(Transfer transfer, boolean isVerified, long nowMs) {
    getAgent().onTransferFinished(transfer, isVerified, nowMs);
    if (playing != null) {
      playing.recordVerification(transfer, isVerified, nowMs);
    }
  }

  @Override
  public void onPieceAccepted(Transfer transfer, boolean isLate) {
    options.interceptor.onPieceAccepted(transfer);
    reportPiece(transfer.getTitle().id(), transfer.getPiece(), isLate);
    Objects.requireNonNull(playing).recordAcceptance(transfer);
  }

  private void reportPiece(int titleId, int piece, boolean isLate) {
    uploader.onPieceAccepted();
    listener.onPieceAccepted(titleId, piece, isLate);
  }

  @Override
  public void onBlocksVerified(int piece) {
    if (playing != null) {
      playing.reads.serveReads(piece);
    }
  }

  @Override
  public void onPieceMissed(int titleId, int piece) {
    listener.onPieceMissed(titleId, piece);
  }

  @Override
  public void onTitleWithdrawn(int titleId) {
    if (playing != null && playing.title.getTitle().id() == titleId) {
      playing.title.getGrant().recordWithdrawal();
    }
  }

  @Override
  public void onPieceEvicted(int titleId, int piece) {
    options.interceptor.onPieceEvicted(titleId, piece);
    cacheWriter.deleteIfUnused(new PieceId(titleId, piece));
  }

  @Override
  public @Nullable Manifest findManifest(int titleId) {
    return cache.findManifest(titleId);
  }

  @Override
  public @Nullable String findDigest(int titleId) {
    return cache.findDigest(titleId);
  }

  @Override
  public @Nullable StoredPiece findPiece(int titleId, int piece) {
    return cache.findPiece(titleId, piece);
  }

  @Override
  public void onPieceDamaged(int titleId, int piece) {
    driver.postEvent(ignored -> {
      inventory.removePiece(titleId, piece);
      cacheWriter.deleteIfUnused(new PieceId(titleId, piece));
    });
  }

  private void applyReply(Reply reply, long nowMs) {
    getAgent().onReply(reply, nowMs);
    CacheAdvice advice = reply.cacheAdvice();
    if (advice != null && !advice.retentionValues().isEmpty()) {
      cacheWriter.storeRetentionValues();
    }
  }

  private void useGrant(TitleGrant grant, long nowMs) {
    TitleDescriptor descriptor = grant.getDescriptor();
    if (grant.getPass().viewerId() != grantedPeerId) {
      grantedPeerId = grant.getPass().viewerId();
      inventory.evictTitles(titleId -> titleId != descriptor.title().id());
      getAgent().resetCluster(descriptor.trackers());
    }
    transport.setAccessPass(grant.getPass());
    anyTracker = descriptor.trackers().getRoute(0).replicas().get(0);
    transport.setUrls(descriptor.exchangeUrls());
    transport.setTrackers(descriptor.trackers());
    getAgent()
        .applyDescriptor(
            descriptor.trackers(),
            descriptor.servers(),
            descriptor.origins() == null ? 0 : descriptor.origins().urls().size());
    getAgent().delayJoin(descriptor.joinDelayMs(), nowMs);
  }

  /** Under a new peer id, the cache's title ids may name other content. */
  private void evictUnconfirmedTitles() {
    if (credentials.getPeerId() != grantedPeerId) {
      int playingTitleId = playing == null ? -1 : playing.title.getTitle().id();
      inventory.evictTitles(titleId -> titleId != playingTitleId);
    }
  }

  private void updateSharing(SharingMode mode, boolean isUploadEnabled) {
    sharingMode = mode;
    areUploadsEnabled = isUploadEnabled;
    uploader.setEnabled(isUploadEnabled && mode == SharingMode.FULL);
    if (agent != null) {
      agent.setSharingMode(mode);
    }
  }

  private void offerSlots(int slotCount) {
    getAgent().setSlotCount(slotCount, MonotonicClock.readMs());
    driver.postEvent(ignored -> {});
  }

  private ViewerAgent getAgent() {
    return Objects.requireNonNull(agent);
  }

  double getDownlinkLimitBytesPerMs() {
    return downlinkLimitBytesPerMs;
  }

  private long pollAgent(long nowMs) {
    if (agent == null) {
      return Long.MAX_VALUE;
    }
    uploader.updateOffer();
    downlinkLimitBytesPerMs = agent.getDownlinkLimitBytesPerMs(nowMs);
    return playing == null ? agent.poll(nowMs) : playing.pollAgent(nowMs);
  }
}
