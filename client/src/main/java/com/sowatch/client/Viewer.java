package com.sowatch.client;

import com.sowatch.client.logic.SharingMode;
import com.sowatch.client.logic.ViewerAgent;
import com.sowatch.client.logic.ViewerSettings;
import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.StateDirectory;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.source.http.UploadAdmission;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.IoThreads;
import com.sowatch.source.runtime.MonotonicClock;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The SDK's entry point: one peer, which watches one title at a time and serves its cache to other
 * viewers until it is closed. Thread-safe.
 *
 * {@snippet :
 * try (Viewer viewer = Viewer.createBuilder(new HttpAccountClient(uri), stateDirectory).start();
 *     SeekableByteChannel channel = viewer.openTitle("film.mp4").openChannel()) {
 *   channel.position(50_000_000).read(buffer);
 * }
 * }
 */
public final class Viewer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Viewer.class);

  private final ViewerBuilder options;
  private final CloseStack resources;
  private final StatisticsRecorder recorder;
  private final CredentialRenewer credentials;
  private final ViewerAgent.Start start;
  private final ViewerSession session;
  private final UploadAdmission admission;
  private final PeerNetwork network;
  private volatile @Nullable OpenTitle openTitle;
  private volatile @Nullable Future<TitleGrant> grantFetch;
  private volatile boolean isClosed;

  private Viewer(ViewerBuilder options, CloseStack resources) throws IOException {
    this.options = options;
    this.resources = resources;
    recorder = new StatisticsRecorder(options.listener);
    var disk = new DiskCalls(options.stateDirectory, options.diskTimeoutMs);
    StateDirectory state = openStateDirectory(disk);
    IoThreads threads =
        options.threads != null ? options.threads : resources.push(new IoThreads(1, 2));
    var address = new InetSocketAddress(options.localAddress, options.uploadPort);
    EventLoop eventLoop = threads.getEventLoops().next();
    network =
        PeerNetwork.startLoading(
            resources.push(PeerSockets.bind(eventLoop, address, options.slotCount > 0)));
    PieceCache cache = new PieceCache(state.getCacheDirectory());
    credentials =
        new CredentialRenewer(
            options.account,
            state,
            cache,
            disk,
            new ElapsedClock(MonotonicClock::readMs, options.wallClockMs));
    long incarnation = new SecureRandom().nextLong();
    start =
        new ViewerAgent.Start(
            incarnation,
            credentials.isRestart(),
            state.readMapVersion(),
            state.getOfferLog().getOfflineMs());
    admission =
        new UploadAdmission(
            incarnation, options.slotCount, credentials.getCredential().sessionKey());
    session =
        new ViewerSession(
            options,
            threads.getDiskExecutor(),
            network,
            admission,
            state,
            cache,
            credentials,
            recorder);
    resources.<AutoCloseable>push(session::leave);
    resources.push(credentials).startRenewals(this::applyCredential);
  }

  /**
   * Begins the creation of a viewer.
   *
   * @param stateDirectory holds the viewer's identity and cache; one viewer uses it at a time
   */
  public static ViewerBuilder createBuilder(AccountClient account, Path stateDirectory) {
    return new ViewerBuilder(account, stateDirectory);
  }

  static Viewer start(ViewerBuilder options) throws IOException {
    var resources = new CloseStack();
    try {
      return new Viewer(options, resources);
    } catch (IOException | RuntimeException e) {
      closeResources(
          resources, e instanceof DiskCalls.HungDiskException ? 0 : options.diskTimeoutMs);
      throw e;
    }
  }

  /** A directory that opens after the caller has given up is unlocked again. */
  private StateDirectory openStateDirectory(DiskCalls disk) throws IOException {
    var opened = new CompletableFuture<StateDirectory>();
    resources.<AutoCloseable>push(() -> {
      if (!opened.cancel(false)) {
        opened.join().close();
      }
    });
    return disk.runCall(() -> {
      StateDirectory state = StateDirectory.open(options.stateDirectory);
      if (!opened.complete(state)) {
        state.close();
      }
      return state;
    });
  }

  /** Returns false if that takes over {@code timeoutMs}. It then continues on another thread. */
  private static boolean closeResources(CloseStack resources, int timeoutMs) {
    var closed = new CompletableFuture<Boolean>();
    DaemonThreads.start(
        "sowatch-close",
        () -> {
          resources.close();
          closed.complete(true);
        });
    return closed.completeOnTimeout(false, timeoutMs, TimeUnit.MILLISECONDS).join();
  }

  /**
   * Gets the title's descriptor and the start of its hashes, and joins its swarm. It closes the
   * previous title.
   */
  public synchronized OpenTitle openTitle(String name) throws IOException {
    if (isClosed) {
      throw new IllegalStateException("the viewer is closed");
    }
    TitleGrant grant = fetchGrant(name);
    closeTitle();
    var title = new OpenTitle(session, grant, openMetadata(grant), options.readTimeout);
    // The first exchange says whether the viewer has QUIC, which has usually loaded by now.
    network.quic().join();
    session.joinTitle(title, buildSettings(), start, network.identity().join().getFingerprint());
    openTitle = title;
    grant.startRenewals(() -> session.applyGrant(title), title::onAccessDenied);
    return title;
  }

  /**
   * Tells the trackers how busy this device is apart from its uploads, for example with other
   * traffic or a low battery. They prefer sources with less load. It takes effect with the next
   * heartbeat.
   *
   * @param loadPercent 0, the initial value, to 100
   */
  public void setLoadPercent(int loadPercent) {
    Arguments.checkRange("loadPercent", loadPercent, 0, 100);
    session.setLoadPercent(loadPercent);
  }

  /**
   * Turns uploads off, as on a metered link, or on again. Running uploads end at once, and their
   * viewers move to other sources. They are on at the start.
   */
  public void setUploadsEnabled(boolean isEnabled) {
    session.setUploadsEnabled(isEnabled);
  }

  /**
   * Chooses whether the viewer fetches from peers and uploads to them. Running uploads end at once,
   * and a running download finishes its piece. Uploads also need {@link #setUploadsEnabled}.
   */
  public void setSharingMode(SharingMode mode) {
    session.setSharingMode(mode);
  }

  /**
   * Lets the viewer upload or relay {@code byteCount} bytes from now on, in place of any earlier
   * quota. Each slot finishes the upload that it is running when the quota is reached.
   */
  public void setUploadQuotaBytes(long byteCount) {
    Arguments.checkRange("uploadQuotaBytes", byteCount, 0, Long.MAX_VALUE);
    session.setUploadQuotaBytes(byteCount);
  }

  /** It changes if the key of the viewer's credential is removed before a renewal. */
  public long getPeerId() {
    return credentials.getPeerId();
  }

  public ViewerStatistics getStatistics() {
    return recorder.buildStatistics(admission.getStatistics());
  }

  /** Returns the record of recent pieces. The future fails if the viewer is closed. */
  public CompletableFuture<ViewerDiagnostics> collectDiagnostics() {
    return session.diagnostics.collectDiagnostics(getPeerId(), getStatistics());
  }

  /**
   * Leaves the swarms and unlocks the state directory. It waits at most 20 s for the disk. Do not
   * call it from a listener.
   */
  @Override
  public void close() {
    // A running openTitle holds the monitor for as long as its descriptor and manifest take.
    isClosed = true;
    Future<TitleGrant> fetch = grantFetch;
    if (fetch != null) {
      fetch.cancel(true);
    }
    session.getMetadataProvider().abortFetches();
    synchronized (this) {
      closeTitle();
      if (!closeResources(resources, options.diskTimeoutMs)) {
        LOGGER.warn("{} stays locked until its disk answers", options.stateDirectory);
      }
    }
  }

  /** Uses another thread, because an application's account client may ignore interrupts. */
  private TitleGrant fetchGrant(String name) throws IOException {
    var fetch =
        new FutureTask<>(() ->
            new TitleGrant(
                options.selectAccount(), credentials, session.createStatusProbe(), name));
    grantFetch = fetch;
    if (isClosed) {
      throw new ClosedChannelException();
    }
    DaemonThreads.start("sowatch-grant", fetch);
    try {
      return fetch.get();
    } catch (CancellationException e) {
      throw new ClosedChannelException();
    } catch (InterruptedException e) {
      fetch.cancel(true);
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while fetching the descriptor");
    } catch (ExecutionException e) {
      throw Futures.unwrapFailure(e);
    }
  }

  /** Starts the renewals of {@code grant}, and closes it after a failure. */
  private TitleMetadata openMetadata(TitleGrant grant) throws IOException {
    try {
      return TitleMetadata.open(session.getMetadataProvider(), grant, options.readTimeout);
    } catch (IOException | RuntimeException e) {
      grant.close();
      throw e;
    }
  }

  private void closeTitle() {
    OpenTitle title = openTitle;
    if (title != null) {
      title.close();
    }
  }

  /** The session offers the slots once it can serve them. */
  private ViewerSettings buildSettings() {
    return new ViewerSettings(
        network.sockets().getPort(),
        0,
        ViewerSettings.DEFAULT_SLOT_BITS_PER_SECOND,
        true,
        options.copyBytesPerHour);
  }

  private void applyCredential(Credential credential, boolean isNewPeerId) {
    admission.setSessionKey(credential.sessionKey());
    session.applyCredential(credential, isNewPeerId);
    OpenTitle title = openTitle;
    if (title != null && title.isOpen()) {
      title.getGrant().requestImmediateRenewal();
    }
  }
}
