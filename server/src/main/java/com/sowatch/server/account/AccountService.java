package com.sowatch.server.account;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.JoinDemand;
import com.sowatch.admin.JoinLimiter;
import com.sowatch.admin.JoinRateCache;
import com.sowatch.admin.TitleLocation;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.admin.TrackerDiscovery;
import com.sowatch.http.Access;
import com.sowatch.http.HttpCall;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.AccountKeys;
import com.sowatch.protocol.auth.ContentTag;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.Token;
import com.sowatch.protocol.content.CredentialGrant;
import com.sowatch.protocol.content.JoinGrant;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.protocol.wire.ExchangeJson;
import com.sowatch.server.FollowerHealth;
import com.sowatch.server.account.AccessPolicy.Entitlement;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.catalogue.RevocationFollower;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.storage.ReloadingSecret;
import java.io.IOException;
import java.net.InetAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The process behind {@code sowatch account}. It issues the credentials and descriptors that its
 * {@link AccessPolicy} allows. It stores only caches, so any number can run.
 */
public final class AccountService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(AccountService.class);

  /** How long after its expiry a credential still proves its peer id. */
  private static final Duration RENEWAL_GRACE = Duration.ofDays(30);

  private static final Duration DISCOVERY_INTERVAL = Duration.ofSeconds(2);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  /** The first poll waits until the trackers have registered this instance. */
  private static final Duration FIRST_POLL_TIMEOUT = Duration.ofSeconds(2);

  /** A login token may list about 2,000 titles. */
  private static final int MAX_LOGIN_HEADER_BYTES = 64 << 10;

  /** Tells a deleted title from one that was never published, which a page may load by itself. */
  private static final String TITLE_DELETED_CODE = "title_deleted";

  private final AccountConfig config;
  private final CloseStack resources;
  private final StateFiles stateFiles;
  private final ReloadingSecret<AccountKeys> keys;
  private final AdminClient admin;
  private final ViewerAuthenticator authenticator;
  private final AccessPolicy access;
  private final @Nullable GrantHistory grants;
  private final CatalogueFollower catalogue;
  private final RevocationFollower revocations;
  private final LocationCache locations;
  private final WithdrawalProbe withdrawalProbe;
  private final OriginRoutes origins;
  private final JoinRateCache joinRates;
  private final JoinLimiter joinLimiter = new JoinLimiter(1);
  private final TrustedProxies proxies;
  private final HttpService http;

  private AccountService(AccountConfig config, CloseStack resources) throws IOException {
    this.config = config;
    this.resources = resources;
    stateFiles = StateFiles.fromConfig(config);
    keys =
        new ReloadingSecret<>(Objects.requireNonNull(config.accountKeysFile()), AccountKeys::parse);
    admin = resources.push(new AdminClient(config.trackers(), this::issueOwnCredential));
    var trackers = resources.push(new TrackerDiscovery(admin, DISCOVERY_INTERVAL));
    proxies = new TrustedProxies(config.trustedProxies(), config.forwardedHeader());
    authenticator = new ViewerAuthenticator(keys::readValue, admin);
    Path catalogueFile = stateFiles.findPath("catalogue");
    catalogue = resources.push(new CatalogueFollower(admin, findFollowerId(), catalogueFile));
    revocations = resources.push(RevocationFollower.start(admin, catalogueFile));
    LoginConfig login = config.login();
    JwksCache jwks =
        login == null ? null : resources.push(JwksCache.start(login, stateFiles.findPath("jwks")));
    access =
        login == null || jwks == null
            ? new PublicAccessPolicy(revocations::getSubjects)
            : new LoginAccessPolicy(login, jwks, revocations::getSubjects, admin.getClock());
    grants = login == null ? null : new GrantHistory();
    startPolling(catalogue, revocations);
    int serviceId = new SecureRandom().nextInt();
    joinRates =
        new JoinRateCache(
            () ->
                admin.fetchJoinShare(
                    new JoinDemand(serviceId, joinLimiter.measureDemand(MonotonicClock.readMs()))),
            Thread::startVirtualThread,
            MonotonicClock::readMs);
    locations =
        resources.push(
            new LocationCache(
                admin, catalogue, MonotonicClock::readMs, stateFiles.findPath("locations")));
    origins =
        resources.push(
            new OriginRoutes(
                config,
                findFollowerId(),
                admin,
                catalogue,
                locations,
                () -> keys.readValue().getAccessKeys(),
                revocations::getSubjects));
    withdrawalProbe =
        resources.push(new WithdrawalProbe(this::issueOwnPass, MonotonicClock::readMs));
    withdrawalProbe.followRevocations(revocations);
    http =
        resources.push(
            new HttpService(config.listenAddress().toSocketAddress(), config.tls(), _ -> null));
    var metrics =
        new AccountMetrics(trackers, admin.getClock(), catalogue, config.tls(), config.healthTls());
    if (jwks != null) {
      metrics.addJwksGauge(jwks);
      http.setMaxHeaderBytes(MAX_LOGIN_HEADER_BYTES);
    }
    http.addRoute(
        "POST",
        "/v1/credentials",
        Access.PUBLIC,
        metrics.measureHandler("credentials", this::sendCredential));
    http.addRoute(
        "GET",
        "/v1/descriptor",
        Access.PUBLIC,
        metrics.measureHandler("descriptor", this::sendDescriptor));
    origins.addRoutes(http, metrics);
    FollowerHealth.addRoute(http, catalogue);
    Optional.ofNullable(config.web()).ifPresent(web -> web.addRoutes(http));
    if (config.healthAddress() != null) {
      HttpService health =
          resources.push(
              new HttpService(
                  config.healthAddress().toSocketAddress(), config.healthTls(), _ -> null));
      metrics.addRoute(health);
      health.start();
    }
    http.start();
    LOGGER.info("Issuing credentials and descriptors at {}", getUri());
  }

  public static AccountService start(AccountConfig config) throws IOException {
    return CloseStack.createOrClose(resources -> new AccountService(config, resources));
  }

  public URI getUri() {
    String scheme = config.tls() == null ? "http://" : "https://";
    return URI.create(scheme + Endpoint.fromSocketAddress(http.getLocalAddress()));
  }

  @Override
  public void close() {
    resources.close();
  }

  private void startPolling(CatalogueFollower follower, RevocationFollower revocationFollower) {
    follower.confirmRevocations(revocationFollower);
    follower.setInstanceIds(InstanceIds.drawId(stateFiles.findPath("instances")));
    follower.disableResigningSpread();
    follower.startPolling(FIRST_POLL_TIMEOUT);
  }

  /** A wildcard or loopback address is the same on every host, so the host's name is added. */
  private String findFollowerId() {
    return "account-%s-%s".formatted(readHostName(), config.listenAddress());
  }

  /** Trackers and servers judge expiries by the trackers' time. */
  private Instant readTime() {
    return admin.getClock().instant();
  }

  /** {@link InetAddress#getLocalHost} fails for a name that does not resolve. */
  private static String readHostName() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    } catch (IOException _) {
      return "localhost";
    }
  }

  private String issueOwnPass(CatalogueEntry entry) {
    return keys.readValue()
        .getAccessKeys()
        .issuePass(0, entry.title().id(), entry.manifestDigest(), readTime().plusSeconds(600));
  }

  private String issueOwnCredential() {
    Instant expiry = readTime().plusSeconds(config.credentialSeconds());
    return keys.readValue().issueCredential(Role.ACCOUNT, 0, expiry, null).toText();
  }

  /** Only the session key of an earlier credential can claim a peer id. */
  private void sendCredential(HttpCall call) throws IOException, InterruptedException {
    forbidCaching(call);
    String address = call.getQueryParameter("address");
    if (address != null && !config.attestsRequestedAddresses()) {
      throw new HttpError(403, "address is not allowed: attests_requested_addresses is false");
    }
    Endpoint attested =
        address == null ? null : Endpoint.fromAddress(InetAddress.ofLiteral(address), 0);
    Instant now = readTime();
    Token previous =
        authenticator.findViewerToken(call.findBearerCredential(), now.minus(RENEWAL_GRACE));
    if (!catalogue.isCurrent()) {
      markStale(call); // This service may have missed a key rotation.
    }
    Entitlement entitlement = authorizeCredential(call, previous);
    Instant expiry = now.plusSeconds(config.credentialSeconds());
    Credential credential =
        keys.readValue().issueCredential(Role.VIEWER, entitlement.peerId(), expiry, attested);
    var grant = new CredentialGrant(credential, config.credentialSeconds());
    call.sendBytes(
        200,
        "application/json",
        new JoinGrant(grant, findFirstDescriptor(call, credential.token(), entitlement)).toJson());
  }

  /** A browser loads from its origin after a 429 or 503, so a refusal takes precedence. */
  private Entitlement authorizeCredential(HttpCall call, @Nullable Token previous)
      throws HttpError, InterruptedException {
    try {
      return access.authorizeCredential(call, previous);
    } catch (HttpError e) {
      if (e.getStatus() == 429 && call.getQueryParameter("title") != null) {
        String name = findGrantedName(call, access.authorizeTitles(call));
        var title = new TitleSelector(name, parseTitleId(call));
        checkNotStopped(call, title);
        throw markIfDeleted(e, title);
      }
      if (e.getStatus() == 503 && previous != null) {
        checkNotRevoked(previous);
      }
      throw e;
    }
  }

  /** Leaves every error, wait and doubt to the request for the descriptor that then follows. */
  private @Nullable TitleDescriptor findFirstDescriptor(
      HttpCall call, Token viewer, Entitlement entitlement)
      throws IOException, InterruptedException {
    if (!config.includesDescriptors()
        || call.getQueryParameter("title") == null
        || !catalogue.isCurrent()) {
      return null;
    }
    try {
      String name = findGrantedName(call, entitlement);
      var title = new TitleSelector(name, parseTitleId(call));
      return locations.isCached(title) && findStoppedRecord(title) == null
          ? createDescriptor(call, name, viewer, entitlement)
          : null;
    } catch (HttpError _) {
      return null;
    }
  }

  private void sendDescriptor(HttpCall call) throws IOException, InterruptedException {
    forbidCaching(call);
    Token viewer = authenticator.findViewerToken(call.findBearerCredential(), readTime());
    if (!catalogue.isCurrent()) {
      markStale(call); // Also a 401, since this service may have missed a key rotation.
    }
    if (viewer == null) {
      call.setResponseHeader("WWW-Authenticate", "Bearer");
      throw new HttpError(401, "an unexpired viewer credential is required");
    }
    Entitlement entitlement;
    try {
      entitlement = access.authorizeDescriptor(call, viewer);
    } catch (HttpError e) {
      if (e.getStatus() == 503 || ServiceRequests.LOGIN_REJECTED_CODE.equals(e.getCode())) {
        checkEarlierGrant(call, viewer);
      } else if (e.getStatus() == 403) {
        requestUndoProbe(call);
      }
      throw e;
    }
    String name = findGrantedName(call, entitlement);
    call.sendBytes(
        200, "application/json", createDescriptor(call, name, viewer, entitlement).toJson());
  }

  /**
   * A viewer keeps its pass after a failed login, so that renewal must show a withdrawal or a
   * revocation. Only a caller that proves an earlier grant of the title learns its state.
   */
  private void checkEarlierGrant(HttpCall call, Token viewer)
      throws HttpError, InterruptedException {
    String name = call.getQueryParameter("title");
    Integer titleId = parseTitleId(call);
    if (name != null && !name.isEmpty() && titleId != null) {
      var title = new TitleSelector(name, titleId);
      TitleRecord record = title.findRecord(catalogue);
      if (access.hasGrantedTitle(call, name)
          || (record != null && hasGrantedContent(call, viewer, record.entry().manifestDigest()))) {
        checkNotStopped(call, title);
        TitleLocation location = locations.findCachedLocation(title);
        if (location != null) {
          checkWithServers(title, location);
        }
      }
    }
    checkNotRevoked(viewer);
  }

  /** The parameter {@code digest} is optional, and viewers of release 0.4.0 omit it. */
  private boolean hasGrantedContent(HttpCall call, Token viewer, String digest) {
    return digest.equals(call.getQueryParameter("digest"))
        || (grants != null && grants.containsGrant(viewer.peerId(), ContentTag.fromDigest(digest)));
  }

  /** Without trackers, only servers can tell that a revocation was undone. */
  private void requestUndoProbe(HttpCall call) throws HttpError {
    String name = call.getQueryParameter("title");
    if (name != null && !catalogue.isCurrent()) {
      Optional.ofNullable(locations.findCachedLocation(new TitleSelector(name, parseTitleId(call))))
          .ifPresent(withdrawalProbe::requestProbe);
    }
  }

  private void checkNotRevoked(Token viewer) throws HttpError {
    if (revocations.getSubjects().containsPeer(viewer.peerId())) {
      throw AccessPolicy.rejectRevokedUser();
    }
  }

  private TitleDescriptor createDescriptor(
      HttpCall call, String name, Token viewer, Entitlement entitlement)
      throws IOException, InterruptedException {
    Endpoint attested = viewer.attestedAddress();
    InetAddress address =
        attested != null
            ? attested.toSocketAddress().getAddress()
            : proxies.findClientAddress(
                call.getRemoteAddress().getAddress(), call::findRequestHeader);
    var title = new TitleSelector(name, parseTitleId(call));
    TitleLocation location;
    try {
      location = locateTitle(call, title, address);
    } catch (HttpError e) {
      throw markIfDeleted(e, title);
    }
    // A new service can locate a title before it has polled them.
    if (!revocations.awaitFirstUpdate()) {
      throw new HttpError(503, "this service has not received the revocations yet");
    }
    long revocationVersion = revocations.getSubjectStates().version(); // Before the check.
    if (revocations.getSubjects().containsPeer(viewer.peerId())) {
      access.authorizeDescriptor(call, viewer); // A viewer stops for its 403, and not for a 401.
      throw AccessPolicy.rejectRevokedId();
    }
    CatalogueEntry entry = location.entry();
    entitlement.checkTitle(entry.name()); // The request's id may be another title's.
    long expiryEpochSecond =
        Math.min(
            viewer.expiryEpochSecond(), readTime().plus(AccessPass.MAX_VALIDITY).getEpochSecond());
    ContentTag tag = ContentTag.fromDigest(entry.manifestDigest());
    if (grants != null) {
      grants.recordGrant(viewer.peerId(), tag);
    }
    AccessPass pass =
        keys.readValue()
            .getAccessKeys()
            .createSigner()
            .signPass(viewer.peerId(), entry.title().id(), tag, expiryEpochSecond);
    var descriptor =
        new TitleDescriptor(
            entry.name(),
            entry.title(),
            entry.manifestDigest(),
            location.directory(),
            config.exchangeUrls().stream()
                .map(url -> URI.create(ExchangeJson.resolveBaseUrl(url, pass.deriveExchangePass())))
                .toList(),
            catalogue.isCurrent() ? location.servers() : withdrawalProbe.listServers(location),
            pass.toText(),
            joinLimiter.drawJoinDelayMs(
                joinRates.getRates(),
                entry.title().id(),
                location.directory().findShard(entry.title().id(), 0),
                ThreadLocalRandom.current(),
                MonotonicClock.readMs()),
            findStateVersion(location),
            location.tree(),
            origins.grantAccess(location, expiryEpochSecond),
            revocationVersion);
    return descriptor.selectFamily(parseFamily(call, address));
  }

  /** A cached location may predate both a withdrawal and its undo. */
  private long findStateVersion(TitleLocation location) {
    TitleRecord record = catalogue.getEffectiveRecords().findRecord(location.entry());
    return Math.max(
        location.version(), record != null && record.isAvailable() ? record.version() : 0);
  }

  /** The 403 for a title outside {@code entitlement} is the same whether or not it exists. */
  private String findGrantedName(HttpCall call, Entitlement entitlement) throws HttpError {
    String name = call.getQueryParameter("title");
    Integer titleId = parseTitleId(call);
    if (name != null && !name.isEmpty()) {
      try {
        name = catalogue.getEffectiveRecords().resolveName(name, titleId);
        TitleRegistration.checkName(name);
      } catch (IllegalArgumentException e) {
        throw new HttpError(404, "no title has that name: " + e.getMessage());
      }
      entitlement.checkTitle(name);
      return name;
    }
    if (titleId == null) {
      throw new HttpError(400, "the query parameter title is missing");
    }
    if (!config.grantsCopies()) {
      throw new HttpError(403, "an id without a title needs grants_copies, which is false");
    }
    TitleRecord record = catalogue.getEffectiveRecords().findRecord(titleId);
    // The pattern * matches the empty name, and no prefix or name of a title does.
    entitlement.checkTitle(record == null ? "" : record.entry().name());
    if (record == null) {
      throw new HttpError(404, "no title has the id " + titleId);
    }
    return record.entry().name();
  }

  private static AddressFamily parseFamily(HttpCall call, InetAddress viewer) throws HttpError {
    return switch (call.getQueryParameter("family")) {
      case null -> Endpoint.fromAddress(viewer, 0).getFamily();
      case "ipv4" -> AddressFamily.IPV4;
      case "ipv6" -> AddressFamily.IPV6;
      default -> throw new HttpError(400, "the query parameter family is neither ipv4 nor ipv6");
    };
  }

  private static @Nullable Integer parseTitleId(HttpCall call) throws HttpError {
    String text = call.getQueryParameter("id");
    if (text != null && !text.matches("[0-9]{1,7}")) {
      throw new HttpError(400, "the query parameter id is not a title id");
    }
    Integer titleId = text == null ? null : Integer.valueOf(text);
    if (titleId != null && titleId > Limits.MAX_TITLE_ID) {
      throw new HttpError(404, "no title has the id " + titleId);
    }
    return titleId;
  }

  /** A cached location, or a restored tracker's, may be that of a withdrawn title. */
  private TitleLocation locateTitle(HttpCall call, TitleSelector title, InetAddress address)
      throws IOException, InterruptedException {
    checkNotStopped(call, title);
    TitleLocation location = locations.locateTitle(title, address);
    checkAvailable(location.entry());
    checkWithServers(title, location);
    return location;
  }

  /** While no tracker confirms the catalogue, the title's servers may know of later changes. */
  private void checkWithServers(TitleSelector title, TitleLocation location)
      throws HttpError, InterruptedException {
    if (catalogue.isCurrent()) {
      withdrawalProbe.discardResults();
      return;
    }
    TitleRecord.State state =
        withdrawalProbe.findState(location, locations.removeOmittedServers(location).servers());
    if (state == TitleRecord.State.DELETED && title.titleId() == null) {
      throw new HttpError(503, "the title is deleted, and the trackers cannot name a successor now")
          .withCode(TITLE_DELETED_CODE);
    }
    if (state != TitleRecord.State.AVAILABLE) {
      throw new HttpError(410, new TitleRecord(location.entry(), state, 0, 0).describeState());
    }
  }

  private HttpError markIfDeleted(HttpError error, TitleSelector title) {
    TitleRecord record = title.findRecord(catalogue);
    return record != null && record.state() == TitleRecord.State.DELETED
        ? error.withCode(TITLE_DELETED_CODE)
        : error;
  }

  private void checkNotStopped(HttpCall call, TitleSelector title) throws HttpError {
    TitleRecord record = findStoppedRecord(title);
    if (record != null) {
      catalogue.requestPoll(POLL_TIMEOUT);
      record = findStoppedRecord(title);
    }
    if (record != null) {
      if (catalogue.getSilence().compareTo(POLL_TIMEOUT) >= 0) {
        markStale(call); // The unanswered poll might have shown an undo.
      }
      throw new HttpError(410, record.describeState());
    }
  }

  private @Nullable TitleRecord findStoppedRecord(TitleSelector title) {
    TitleRecord record = title.findRecord(catalogue);
    // The name of a deleted title may just have been reused, which only the trackers know.
    return record == null
            || record.isAvailable()
            || (title.titleId() == null && record.state() == TitleRecord.State.DELETED)
        ? null
        : record;
  }

  private void checkAvailable(CatalogueEntry entry) throws HttpError {
    TitleRecord record = catalogue.getEffectiveRecords().findRecord(entry);
    if (record != null && !record.isAvailable()) {
      catalogue.requestPoll(POLL_TIMEOUT);
      record = catalogue.getEffectiveRecords().findRecord(entry);
    }
    if (record != null && !record.isAvailable()) {
      throw new HttpError(410, record.describeState());
    }
  }

  private static void markStale(HttpCall call) {
    call.setResponseHeader(ServiceRequests.STALE_HEADER, "true");
  }

  /** Grants have secrets, and an undo ends a refusal. */
  static void forbidCaching(HttpCall call) {
    call.setResponseHeader("Cache-Control", "no-store");
  }
}
