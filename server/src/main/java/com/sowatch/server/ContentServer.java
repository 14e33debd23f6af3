package com.sowatch.server;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TrackerClock;
import com.sowatch.admin.TrackerDiscovery;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.auth.AccessKeys;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.server.catalogue.CatalogueFile;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.catalogue.OriginDownload;
import com.sowatch.server.catalogue.RevocationFollower;
import com.sowatch.server.catalogue.TitleSynchronizer;
import com.sowatch.server.content.ContentDirectory;
import com.sowatch.server.content.TitleCopier;
import com.sowatch.source.http.PieceServer;
import com.sowatch.source.http.ServerTls;
import com.sowatch.source.http.TitleStatus;
import com.sowatch.source.http.UploadAdmission;
import com.sowatch.source.net.LogThrottle;
import com.sowatch.source.net.TcpListener;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.IoThreads;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.runtime.SourceInterceptor;
import com.sowatch.source.storage.ReloadingSecret;
import com.sowatch.source.tls.SourceIdentity;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The process behind {@code sowatch server}. It serves its content directory from the start, with
 * or without trackers, and reports its titles, slots and load to every shard.
 */
public final class ContentServer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(ContentServer.class);
  private static final int MIN_SCAN_INTERVAL_MS = 250;

  /** Scans take at most this fraction of one core, however many titles there are. */
  private static final int SCAN_TIME_DIVISOR = 20;

  private static final Duration DISCOVERY_INTERVAL = Duration.ofSeconds(10);
  private static final Duration CONFIRMATION_INTERVAL = Duration.ofSeconds(2);

  /** A title may have been withdrawn while the server was down. */
  private static final Duration FIRST_POLL_TIMEOUT = Duration.ofSeconds(3);

  /** By then a total outage has made the shards silent too. */
  private static final Duration MAX_CATALOGUE_SILENCE = Duration.ofSeconds(45);

  private final ServerConfig config;
  private final CloseStack resources;
  private final SecureRandom random = new SecureRandom();
  private final ReloadingSecret<Credential> credential;
  private final ReloadingSecret<AccessKeys> accessKeys;
  private final TrackerClock clock;
  private final TrackerDiscovery discovery;
  private final ContentDirectory content;
  private final ContentScanner scanner;
  private final TitleReadPool readPool;
  private final TitleReadPool verifier;
  private final CatalogueFollower catalogue;
  private final RevocationFollower revocations;
  private final TitleReport report;
  private final WithdrawalFallback withdrawalFallback;
  private final UploadAdmission admission;
  private final SourceIdentity identity;
  private final TcpListener listener;
  private final TrackerSession session;
  private final LogThrottle throttle = new LogThrottle();

  /** Only the thread that joins the trackers writes it. */
  private volatile boolean isContentWritable = true;

  private volatile @Nullable RouteMonitor routes;

  private volatile @Nullable String joinFailure;

  private ContentServer(ServerConfig config, SourceInterceptor interceptor, CloseStack resources)
      throws IOException {
    this.config = config;
    this.resources = resources;
    credential = new ReloadingSecret<>(config.credentialFile(), ContentServer::parseCredential);
    accessKeys = new ReloadingSecret<>(config.accessKeysFile(), AccessKeys::parse);
    int eventLoopCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
    IoThreads threads = resources.push(new IoThreads(eventLoopCount, 1));
    readPool = resources.push(new TitleReadPool(MonotonicClock::readMs));
    // On a virtual thread, which is not preempted, hashing could keep the scans from running.
    verifier = resources.push(new TitleReadPool(1, MonotonicClock::readMs));
    Files.createDirectories(config.contentDirectory());
    AdminClient admin =
        resources.push(
            new AdminClient(
                config.trackers().shuffleUrls(), () -> credential.readValue().toText()));
    clock = admin.getClock();
    admission = createAdmission();
    discovery = resources.push(new TrackerDiscovery(admin, DISCOVERY_INTERVAL));
    long serverId = credential.readValue().token().peerId();
    Path catalogueFile = CatalogueFile.resolvePath(config.contentDirectory(), serverId);
    catalogue = resources.push(new CatalogueFollower(admin, "server-" + serverId, catalogueFile));
    revocations = resources.push(RevocationFollower.start(admin, catalogueFile));
    admission.setRevokedSubjects(revocations::getSubjects);
    admission.setSubjectStates(revocations::getSubjectStates);
    catalogue.confirmRevocations(revocations);
    catalogue.startPolling(FIRST_POLL_TIMEOUT);
    content = new ContentDirectory(config.contentDirectory(), verifier, this::findDigest);
    scanner = resources.push(new ContentScanner(content));
    scanner.scanFiles();
    report = new TitleReport(content, catalogue);
    withdrawalFallback = resources.push(createWithdrawalFallback(admin, serverId));
    InetSocketAddress address = config.listenAddress().toSocketAddress();
    EventLoop eventLoop = threads.getEventLoops().next();
    session =
        resources.push(
            new TrackerSession(
                eventLoop,
                address.getAddress(),
                credential.readValue(),
                interceptor,
                withdrawalFallback));
    runStep(
        "learn of withdrawals before serving",
        () -> withdrawalFallback.runStartSteps(session::sendQuery));
    awaitRevocations();
    identity = loadIdentity();
    var tls =
        new ServerTls(
            identity.createServerContext(),
            config.webTls() == null ? null : config.webTls().createServerContext(null),
            address.getAddress().isLoopbackAddress());
    var pieceServer =
        resources.push(
            new PieceServer(config.slotCount(), content, admission, readPool, interceptor));
    listener = resources.push(new TcpListener(threads.getEventLoops(), address));
    pieceServer.serveTcp(listener, tls);
    HttpService health =
        resources.push(
            new HttpService(
                config.healthAddress().toSocketAddress(), config.healthTls(), _ -> null));
    HealthRoutes.addRoutes(
        health,
        config,
        content,
        report,
        catalogue,
        admission,
        session,
        credential::readValue,
        clock,
        this::findUnreadiness,
        startSynchronizer(admin, serverId));
    health.start();
    startTasks(admin);
    resources.<AutoCloseable>push(Thread.startVirtualThread(() -> joinTrackers(admin))::interrupt);
    LOGGER.info("Serving {} on {}", config.contentDirectory(), getAddress());
  }

  public static ContentServer start(ServerConfig config) throws IOException {
    return start(config, SourceInterceptor.NONE);
  }

  public static ContentServer start(ServerConfig config, SourceInterceptor interceptor)
      throws IOException {
    return CloseStack.createOrClose(resources -> new ContentServer(config, interceptor, resources));
  }

  /** See {@link TrackerDiscovery#setUrlReader}. */
  public void setTrackerUrlReader(TrackerDiscovery.UrlReader reader) {
    discovery.setUrlReader(reader, catalogue::isCurrent);
  }

  public Endpoint getAddress() {
    return Endpoint.fromSocketAddress(listener.getAddress());
  }

  public KeyFingerprint getKeyFingerprint() {
    return identity.getFingerprint();
  }

  /** Stops once no lease and no upload is left, or after {@code drainSeconds}. */
  @Override
  public void close() {
    long deadlineMs = MonotonicClock.readMs() + config.drainSeconds() * 1_000L;
    try {
      if (!session.drainViewers(Duration.ofSeconds(config.drainSeconds()))) {
        LOGGER.warn("Stopping before every shard has confirmed that no lease is left");
      }
      while (admission.getStatistics().activeCount() > 0 && MonotonicClock.readMs() < deadlineMs) {
        Thread.sleep(50);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    resources.close();
  }

  private static Credential parseCredential(String text) {
    Credential parsed = Credential.parse(text);
    if (parsed.token().role() != Role.SERVER) {
      throw new IllegalArgumentException("role is " + parsed.token().role() + "; expected SERVER");
    }
    return parsed;
  }

  private UploadAdmission createAdmission() {
    var created =
        new UploadAdmission(
            random.nextLong(), config.slotCount(), credential.readValue().sessionKey());
    created.setAccessKeys(accessKeys.readValue());
    created.setClock(clock);
    created.setStatusReader(this::readStatus);
    return created;
  }

  private WithdrawalFallback createWithdrawalFallback(AdminClient admin, long serverId) {
    return new WithdrawalFallback(
        catalogue,
        revocations,
        this::findRecord,
        admin,
        accessKeys::readValue,
        selectStateDirectory().resolve(".withdrawals-" + serverId + ".gz"));
  }

  private Path selectStateDirectory() {
    Path stateDirectory = StateDirectory.resolvePath(config.credentialFile());
    return Files.isWritable(stateDirectory) ? stateDirectory : config.contentDirectory();
  }

  /** Servers have to serve through an outage, so the wait is bounded. */
  private void awaitRevocations() {
    try {
      var _ = revocations.awaitFirstUpdate();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private SourceIdentity loadIdentity() throws IOException {
    var seed =
        resources.push(
            new TlsSeed(
                StateDirectory.resolvePath(config.credentialFile()),
                config.contentDirectory(),
                credential.readValue(),
                accessKeys::readValue));
    startTask("store the TLS seed again", Duration.ofSeconds(2), seed::storeMissingFiles);
    return SourceIdentity.derive(seed.getSeed());
  }

  private TitleSynchronizer startSynchronizer(AdminClient admin, long serverId) throws IOException {
    var settings =
        new TitleSynchronizer.Settings(
            config.compileCopiedTitles(),
            serverId,
            Objects.requireNonNullElse(
                    credential.readValue().token().attestedAddress(), config.listenAddress())
                .toSocketAddress()
                .getAddress(),
            accessKeys::readValue,
            content::findUndamagedVersion,
            content::isScanned,
            OriginDownload.Settings.load(config.originSigning(), config.originTrustFile()));
    return resources.push(
        new TitleSynchronizer(
            catalogue, admin, new TitleCopier(config.contentDirectory()), settings));
  }

  private @Nullable String findDigest(int titleId) {
    TitleRecord record = findRecord(titleId);
    return record == null ? null : record.entry().manifestDigest();
  }

  /** Returns why this server is not ready, or null. */
  private @Nullable String findUnreadiness() {
    String problem = findProblem();
    if (problem != null || session.isRegistered()) {
      return problem;
    }
    // With a clock that is far off, the trackers' certificates are invalid.
    return routes == null && joinFailure != null
        ? "not registered at %s by this host's clock: %s".formatted(Instant.now(), joinFailure)
        : "the server is draining, or not registered with every shard";
  }

  /** If diverged histories have different titles under the id, the file selects one. */
  private @Nullable TitleRecord findRecord(int titleId) {
    ContentDirectory.FileVersion file = content.findVersion(titleId);
    return catalogue
        .getEffectiveRecords()
        .findFileRecord(titleId, file == null ? null : file.digest());
  }

  /** Returns why this server needs an operator, or null. An outage of all trackers is no reason. */
  private @Nullable String findProblem() {
    if (credential.readValue().token().isExpired(clock.instant().getEpochSecond())) {
      return "the credential has expired; replace credential_file";
    }
    if (catalogue.isCredentialRejected()) {
      return "the trackers reject the credential; replace credential_file";
    }
    if (!content.isReadable()) {
      return "content_directory " + config.contentDirectory() + " cannot be read";
    }
    if (!config.copiedTitles().isEmpty() && !isContentWritable) {
      return "copied_titles is set, but content_directory %s cannot be written; under systemd, add it to ReadWritePaths"
          .formatted(config.contentDirectory());
    }
    RouteMonitor monitor = routes;
    if (monitor != null
        && !monitor.hasSilentShard(MonotonicClock.readMs())
        && !catalogue.isWaitingForSlot()
        && catalogue.getSilence().compareTo(MAX_CATALOGUE_SILENCE) > 0) {
      return "the shards answer, but no withdrawal can be learned from trackers.urls";
    }
    int keyId = catalogue.getActiveKeyId();
    return catalogue.includesActiveKey(accessKeys.readValue())
        ? null
        : "access_keys_file lacks the active key %d, so new passes are refused; run `sowatch keys access` again"
            .formatted(keyId);
  }

  private TitleStatus readStatus(int titleId) {
    TitleStatus status = withdrawalFallback.readStatus(titleId);
    if (!status.isAvailable()) {
      catalogue.requestPoll(Duration.ZERO);
    }
    return status;
  }

  /** Registers with the trackers, and again whenever they have moved out of reach of its routes. */
  private void joinTrackers(AdminClient admin) {
    while (!Thread.currentThread().isInterrupted()) {
      try {
        if (routes == null || routes.hasSilentShard(MonotonicClock.readMs())) {
          TrackerDirectory directory = config.selectTrackers(admin.getDirectory());
          if (routes == null || routes.isOutdatedBy(directory, MonotonicClock.readMs())) {
            routes = startIncarnation(directory);
          }
        }
      } catch (IOException | RuntimeException e) {
        joinFailure = e.getMessage();
        if (throttle.tryAcquire()) {
          LOGGER.warn("Serving the direct path only, until a tracker answers: {}", e.getMessage());
        }
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(routes == null ? 500 : 5_000));
    }
  }

  private RouteMonitor startIncarnation(TrackerDirectory directory) {
    long incarnation = random.nextLong();
    admission.setIncarnation(incarnation);
    return session.startAgent(
        incarnation,
        getAddress().port(),
        config.alternateAddress(),
        getKeyFingerprint(),
        config.slotCount(),
        config.slotMbit(),
        directory);
  }

  private void scanUntilInterrupted() {
    while (!Thread.currentThread().isInterrupted()) {
      long startMs = MonotonicClock.readMs();
      runStep("scan " + config.contentDirectory(), scanner::scanFiles);
      runStep("report to the trackers", this::reportState);
      long scanMs = content.isLatestScanAbandoned() ? 0 : MonotonicClock.readMs() - startMs;
      long delayMs = Math.clamp(scanMs * SCAN_TIME_DIVISOR, MIN_SCAN_INTERVAL_MS, 10_000);
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(delayMs));
    }
  }

  private synchronized void reportState() {
    Credential current = credential.readValue();
    admission.setSessionKey(current.sessionKey());
    admission.setAccessKeys(accessKeys.readValue());
    session.setCredential(current);
    session.reportState(
        report.selectTitleIds(
            titleId -> withdrawalFallback.checkTitle(titleId) || readPool.isBlocked(titleId)),
        admission.getLoadPercent());
    String problem = findProblem();
    if (problem != null && throttle.tryAcquire()) {
      LOGGER.error("Not ready: {}", problem);
    }
  }

  private void startTasks(AdminClient admin) {
    startTask(
        "replace blocked disk threads",
        Duration.ofSeconds(1),
        () -> List.of(readPool, verifier).forEach(TitleReadPool::replaceBlockedThreads));
    resources.<AutoCloseable>push(
        Thread.ofPlatform().name("scan-scheduler").daemon().start(this::scanUntilInterrupted)
            ::interrupt);
    startTask(
        "report while a scan is blocked",
        Duration.ofSeconds(1),
        () -> {
          if (content.isScanOverdue()) {
            reportState();
          }
        });
    startTask(
        "check write access",
        Duration.ofSeconds(1),
        () -> isContentWritable = Files.isWritable(config.contentDirectory()));
    startTask("repair block hashes", Duration.ofMillis(250), content::repairTrees);
    startTask("delete unused block hashes", Duration.ofSeconds(15), content::deleteUnusedTrees);
    startTask(
        "confirm the successors of replaced titles",
        CONFIRMATION_INTERVAL,
        new SuccessorVerifier(content, catalogue, admin)::confirmSuccessors);
    startTask(
        "learn of withdrawals without the catalogue",
        WithdrawalFallback.STEP_INTERVAL,
        () -> withdrawalFallback.runStep(session::sendQuery));
    var announcer =
        resources.push(
            new AddressAnnouncer(
                credential.readValue().token().peerId(),
                getAddress(),
                admin,
                catalogue,
                accessKeys::readValue,
                selectStateDirectory()));
    startTask(
        "announce the address without trackers",
        AddressAnnouncer.STEP_INTERVAL,
        () -> announcer.runStep(content::getIntactTitleIds));
  }

  /** Repeats {@code step} on a platform thread until the server closes. */
  private void startTask(String description, Duration interval, Step step) {
    Runnable loop =
        () -> {
          while (!Thread.currentThread().isInterrupted()) {
            runStep(description, step);
            LockSupport.parkNanos(interval.toNanos());
          }
        };
    resources.<AutoCloseable>push(
        Thread.ofPlatform().name(description).daemon().start(loop)::interrupt);
  }

  /** Only an {@link Error} ends the calling loop, and the process with it. */
  private void runStep(String description, Step step) {
    try {
      step.run();
    } catch (IOException | RuntimeException e) {
      if (throttle.tryAcquire()) {
        LOGGER.error("Cannot {}: {}", description, e.toString());
      }
    }
  }

  private interface Step {
    void run() throws IOException;
  }
}
