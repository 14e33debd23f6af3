package com.sowatch.client;

import com.sowatch.client.logic.ViewerAgent;
import com.sowatch.client.logic.ViewerSettings;
import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.StateDirectory;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.source.http.PieceServer;
import com.sowatch.source.http.UploadAdmission;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.IoThreads;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Objects;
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
  private final int uploadPort;
  private volatile @Nullable OpenTitle openTitle;
  private boolean isClosed;

  private Viewer(ViewerBuilder options, CloseStack resources) throws IOException {
    this.options = options;
    this.resources = resources;
    recorder = new StatisticsRecorder(options.listener);
    StateDirectory state = resources.push(StateDirectory.open(options.stateDirectory));
    PieceCache cache = new PieceCache(state.getCacheDirectory());
    credentials =
        new CredentialRenewer(
            options.account,
            state,
            cache,
            new ElapsedClock(MonotonicClock::readMs, options.wallClockMs));
    long incarnation = new SecureRandom().nextLong();
    start = new ViewerAgent.Start(incarnation, credentials.isRestart(), state.readMapVersion());
    IoThreads threads =
        options.threads != null ? options.threads : resources.push(new IoThreads(1, 2));
    session = new ViewerSession(options, threads, state, cache, credentials, recorder);
    resources.<AutoCloseable>push(session::leave);
    admission =
        new UploadAdmission(
            incarnation, options.slotCount, credentials.getCredential().sessionKey());
    if (options.slotCount > 0) {
      InetAddress host =
          Objects.requireNonNullElse(options.localAddress, InetAddress.getLoopbackAddress());
      var address = new InetSocketAddress(host, options.uploadPort);
      var server =
          new PieceServer(
              address, options.slotCount, session, admission, threads, options.interceptor);
      uploadPort = resources.push(server).getAddress().getPort();
    } else {
      uploadPort = 0;
    }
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
    return CloseStack.createOrClose(resources -> new Viewer(options, resources));
  }

  /** Gets the title's descriptor and manifest and joins its swarm. It closes the previous title. */
  public synchronized OpenTitle openTitle(String name) throws IOException {
    if (isClosed) {
      throw new IllegalStateException("the viewer is closed");
    }
    var grant = new TitleGrant(options.selectAccount(), credentials, name);
    TitleDescriptor descriptor = grant.getDescriptor();
    closeTitle();
    var title =
        new OpenTitle(session, grant, session.loadManifest(descriptor), options.readTimeout);
    session.joinTitle(title, buildSettings(descriptor), start);
    openTitle = title;
    grant.startRenewals(() -> session.applyGrant(title), title::close);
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

  /** It changes if the key of the viewer's credential is removed before a renewal. */
  public long getPeerId() {
    return credentials.getPeerId();
  }

  public ViewerStatistics getStatistics() {
    return recorder.buildStatistics(admission.getStatistics());
  }

  /** Leaves the swarms and unlocks the state directory. Do not call it from a listener. */
  @Override
  public synchronized void close() {
    isClosed = true;
    closeTitle();
    resources.close();
  }

  private void closeTitle() {
    OpenTitle title = openTitle;
    if (title != null) {
      title.close();
    }
  }

  private ViewerSettings buildSettings(TitleDescriptor descriptor) {
    Endpoint tracker = descriptor.trackers().getRoute(0).replicas().get(0);
    boolean isReachable =
        options.localAddress != null
            || (tracker.toSocketAddress().getAddress().isLoopbackAddress()
                && tracker.getFamily()
                    == Endpoint.fromAddress(InetAddress.getLoopbackAddress(), 0).getFamily());
    if (!isReachable && options.slotCount > 0) {
      LOGGER.info("Offering no slots, because no local address is set for peers to connect to");
    }
    return new ViewerSettings(
        uploadPort,
        isReachable ? options.slotCount : 0,
        ViewerSettings.DEFAULT_SLOT_BITS_PER_SECOND,
        true);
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
