package com.sowatch.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.admin.TrackerConnections.Target;
import com.sowatch.http.HttpError;
import com.sowatch.http.IdleWatchdog;
import com.sowatch.protocol.TitleStatePage;
import com.sowatch.protocol.TitleStateQuery;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.io.Json;
import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.protocol.tls.ClientTls;
import com.sowatch.source.net.MultiAddressClient;
import com.sowatch.source.runtime.MonotonicClock;
import io.netty.handler.codec.DateFormatter;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Date;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * A client of the admin API. It keeps to one tracker while that answers, and tries the others when
 * it does not. Thread-safe. A tracker's refusal is thrown as {@link HttpError}.
 */
public final class AdminClient implements AutoCloseable {
  public static final String REQUEST_ID_HEADER = "Sowatch-Request-Id";
  public static final String BASE_REVISION_HEADER = "Sowatch-Base-Revision";

  private static final SecureRandom RANDOM = new SecureRandom();
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);

  /** A tracker waits 8 s for the control group. */
  private static final Duration REVISION_TIMEOUT = Duration.ofSeconds(10);

  /** A write that conflicted after this long may have waited in a paused tracker. */
  private static final Duration MAX_CONCURRENT_ATTEMPT = Duration.ofSeconds(10);

  private static final int MAX_CONFLICT_COUNT = 200;
  private static final int MAX_RECOVERY_CONFLICT_COUNT = 3;

  private final Supplier<String> credential;
  private final TrackerConnections connections;
  private final TrackerClock clock =
      new TrackerClock(InstantSource.system(), MonotonicClock::readMs);
  private volatile List<URI> urls;
  private volatile URI preferredUrl;
  private volatile boolean hasReachedTracker;

  /** Creates a client that asks {@code credential} for the bearer text of each request. */
  public AdminClient(AdminSettings settings, Supplier<String> credential) throws IOException {
    this(settings, credential, InetAddress::getAllByName);
  }

  AdminClient(
      AdminSettings settings, Supplier<String> credential, MultiAddressClient.Resolver resolver)
      throws IOException {
    this.credential = credential;
    urls = settings.urls();
    preferredUrl = urls.getFirst();
    HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT)
            .sslContext(ClientTls.createContext(settings.trustFile()))
            .build();
    connections = new TrackerConnections(client, resolver);
  }

  /** Registers a title, or returns its entry. Other content under a used name gives status 409. */
  public CatalogueEntry registerTitle(TitleRegistration registration) throws IOException {
    return sendJson("POST", "/v1/titles", registration, CatalogueEntry.class);
  }

  public List<CatalogueEntry> listTitles() throws IOException {
    return List.of(getJson("/v1/titles", CatalogueEntry[].class));
  }

  /** Returns a title's entry, which is possibly stale without a quorum; status 404 if none. */
  public CatalogueEntry getTitle(String name) throws IOException {
    return getJsonOrStale("/v1/titles/" + encodeText(name), CatalogueEntry.class, () -> {});
  }

  /** Locates a title for a viewer; status 404 if it is unknown, and 410 if it is withdrawn. */
  public TitleLocation locateTitle(String name, InetAddress viewerAddress) throws IOException {
    return getJson(
        "/v1/titles/%s/location?address=%s"
            .formatted(encodeText(name), encodeText(viewerAddress.getHostAddress())),
        TitleLocation.class);
  }

  /** Like {@link #locateTitle}, for one id of the name, which may have been replaced. */
  public TitleLocation locateTitle(String name, int titleId, InetAddress viewerAddress)
      throws IOException {
    return getJson(
        "/v1/titles/%s/location?id=%d&address=%s"
            .formatted(encodeText(name), titleId, encodeText(viewerAddress.getHostAddress())),
        TitleLocation.class);
  }

  /**
   * Returns the entry that each name has afterwards. It differs from a conflicting registration.
   */
  public List<CatalogueEntry> registerTitles(RegistrationBatch batch) throws IOException {
    return List.of(sendJson("POST", "/v1/catalogue/registrations", batch, CatalogueEntry[].class));
  }

  /** Like {@link #locateTitle(String, int, InetAddress)}, with the drained servers too. */
  public TitleLocation locateAllCopies(CatalogueEntry entry, InetAddress address)
      throws IOException {
    return getJson(
        "/v1/titles/%s/location?id=%d&address=%s&include_drained=true"
            .formatted(
                encodeText(entry.name()), entry.title().id(), encodeText(address.getHostAddress())),
        TitleLocation.class);
  }

  /** Returns the record of every title id, by name and then by id. */
  public List<TitleRecord> listTitleRecords() throws IOException {
    return List.of(getJson("/v1/catalogue/records", TitleRecord[].class));
  }

  /** Returns the record of every id that {@code name} has had, as {@link #getJsonOrStale} does. */
  public List<TitleRecord> listTitleRecords(String name, Runnable staleListener)
      throws IOException {
    String path = "/v1/catalogue/records?name=" + encodeText(name);
    return List.of(getJsonOrStale(path, TitleRecord[].class, staleListener));
  }

  /** Returns what has changed since {@code position}, or a snapshot. */
  public CatalogueUpdate pollCatalogue(String followerId, @Nullable CataloguePosition position)
      throws IOException {
    return new CatalogueDownloader(this, followerId)
        .fetchUpdate(position, FollowerState.fromPosition(position));
  }

  CatalogueUpdate fetchCataloguePage(CataloguePoll poll, FollowerState state) throws IOException {
    Consumer<HttpRequest.Builder> customizer =
        request ->
            request.setHeader(FollowerState.HEADER, Json.toText(state)).timeout(READ_TIMEOUT);
    return readJson(
        sendRequest("/v1/catalogue/polls", createJsonRequest("POST", poll).andThen(customizer)),
        CatalogueUpdate.class);
  }

  public RevocationUpdate pollRevocations(RevocationPoll poll) throws IOException {
    return readJson(
        sendRequest(
            "/v1/revocations/polls",
            createJsonRequest("POST", poll).andThen(request -> request.timeout(READ_TIMEOUT))),
        RevocationUpdate.class);
  }

  /**
   * Reports {@code records} that the catalogue does not include, and returns those that await the
   * operator's decision. The others are resolved.
   */
  public List<SignedTitleRecord> reportDivergedRecords(
      String followerId, List<SignedTitleRecord> records) throws IOException {
    List<SignedTitleRecord> pending = new ArrayList<>();
    for (List<SignedTitleRecord> batch : DivergenceReport.partitionRecords(records)) {
      var report = new DivergenceReport(followerId, batch);
      for (int index :
          sendUnguardedJson("POST", "/v1/catalogue/diverged-records", report, int[].class)) {
        pending.add(batch.get(index));
      }
    }
    return pending;
  }

  /**
   * Returns the withdrawn and deleted ids. {@code accessPass} takes the credential's place. The ids
   * of {@code withdrawn} are included unless they have a later version.
   */
  public Set<Integer> fetchUnavailableIds(String accessPass, List<TitleRecord> withdrawn)
      throws IOException {
    String path =
        withdrawn.stream()
            .map(record -> record.getId() + "." + record.version())
            .collect(Collectors.joining(",", "/v1/catalogue/unavailable-ids?withdrawn=", ""));
    return Set.of(fetchWithPass(path, accessPass, Integer[].class));
  }

  /** Names revocations that are in force although the trackers had ended them. */
  public void reportLostUndos(List<String> revocationIds) throws IOException {
    sendUnguardedJson("POST", "/v1/revocations/lost-undos", revocationIds, Boolean.class);
  }

  /** Returns changes of the revocations. {@code accessPass} takes the credential's place. */
  public TitleStatePage fetchSubjectStates(String accessPass, TitleStateQuery query)
      throws IOException {
    String path =
        "/v1/revocations/states?after_revision=%s&after_title_id=%s"
            .formatted(query.afterRevision(), query.afterTitleId());
    return fetchWithPass(path, accessPass, TitleStatePage.class);
  }

  private <T> T fetchWithPass(String path, String accessPass, Class<T> type) throws IOException {
    Consumer<HttpRequest.Builder> customizer =
        request -> request.setHeader("Authorization", "Bearer " + accessPass).timeout(READ_TIMEOUT);
    return readJson(sendRequest(path, customizer), type);
  }

  /** Tells a tracker that the caller has hashed these titles, so their predecessors may expire. */
  public void confirmIntactTitles(List<CatalogueEntry> entries) throws IOException {
    sendUnguardedJson("POST", "/v1/catalogue/intact-titles", entries, Boolean.class);
  }

  /** As {@link #confirmIntactTitles}, after hashing the titles on their origins. */
  public void confirmIntactOrigins(List<CatalogueEntry> entries) throws IOException {
    sendUnguardedJson("POST", "/v1/catalogue/intact-origins", entries, Boolean.class);
  }

  /** Keeps new titles from taking an id up to the record's. Returns whether it is authentic. */
  public boolean reserveIds(SignedTitleRecord record) throws IOException {
    return sendUnguardedJson("POST", "/v1/catalogue/reservations", record, Boolean.class);
  }

  /** Returns whether {@code credential} is an authentic viewer's, whatever its expiry. */
  public boolean verifyViewerCredential(String credential) throws IOException {
    return sendUnguardedJson(
        "POST", "/v1/viewer-verifications", new ViewerVerification(credential), Boolean.class);
  }

  /** Makes the next request start at another tracker. */
  public void preferNextTracker() {
    connections.preferNextTarget(preferredUrl);
    List<URI> current = urls;
    preferredUrl = current.get((current.indexOf(preferredUrl) + 1) % current.size());
  }

  /** Returns whether any request has succeeded. */
  public boolean hasReachedTracker() {
    return hasReachedTracker;
  }

  /** Returns the trackers' time, as this client's responses have shown it. */
  public TrackerClock getClock() {
    return clock;
  }

  /** Returns the number of URLs that a request tries. */
  public int countTrackers() {
    return urls.size();
  }

  List<URI> getUrls() {
    return urls;
  }

  void setUrls(List<URI> newUrls) {
    urls = newUrls;
  }

  /** Returns the routes to all shards, with the current leaders first. */
  public TrackerDirectory getDirectory() throws IOException {
    return getJson("/v1/directory", TrackerDirectory.class);
  }

  public JoinRates getJoinRates() throws IOException {
    return getJson("/v1/join-rates", JoinRates.class);
  }

  /** Returns the caller's share of the rates. */
  public JoinRates fetchJoinShare(JoinDemand demand) throws IOException {
    return readJson(
        sendRequest(
            "/v1/join-rates",
            createJsonRequest("POST", demand).andThen(request -> request.timeout(READ_TIMEOUT))),
        JoinRates.class);
  }

  public ClusterStatus getStatus() throws IOException {
    return getJson("/v1/status", ClusterStatus.class);
  }

  /** Also asks the next tracker if one fails within its response. */
  public <T> T getJson(String path, Class<T> type) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      HttpResponse<InputStream> response =
          sendRequest(path, request -> request.timeout(READ_TIMEOUT));
      try {
        return readJson(response, type);
      } catch (IOException e) {
        if (attemptCount >= countTrackers() || Thread.currentThread().isInterrupted()) {
          throw e;
        }
        preferNextTracker();
      }
    }
  }

  /**
   * Like {@link #getJson}. If no tracker can confirm its copy, this returns what one of them has
   * stored, and runs {@code staleListener}.
   */
  public <T> T getJsonOrStale(String path, Class<T> type, Runnable staleListener)
      throws IOException {
    try {
      return getJson(path, type);
    } catch (HttpError e) {
      if (e.getStatus() != 503) {
        throw e;
      }
      T result = getJson(path + (path.contains("?") ? "&" : "?") + "allow_stale=true", type);
      staleListener.run();
      return result;
    }
  }

  /** Sends a write with {@link #sendWrite}. */
  public <T> T sendJson(String method, String path, Object body, Class<T> type) throws IOException {
    return readJson(sendWrite(path, createJsonRequest(method, body)), type);
  }

  /** Sends a request that needs no quorum, or that is harmless if it runs late or twice. */
  public <T> T sendUnguardedJson(String method, String path, Object body, Class<T> type)
      throws IOException {
    return readJson(sendRequest(path, createJsonRequest(method, body)), type);
  }

  /**
   * Like {@link #sendRequest(String, Consumer)}, for a write. All attempts have one id and one base
   * revision, so at most one takes effect, and none after a later write to the same subject. A
   * write that only lost against a concurrent one starts again.
   */
  public HttpResponse<InputStream> sendWrite(String path, Consumer<HttpRequest.Builder> customizer)
      throws IOException {
    for (int conflictCount = 1; ; conflictCount++) {
      Consumer<HttpRequest.Builder> guarded = customizer.andThen(fetchGuardHeaders("/v1/revision"));
      long deadlineNs = System.nanoTime() + MAX_CONCURRENT_ATTEMPT.toNanos();
      List<String> failures = new ArrayList<>();
      try {
        return sendToEachTracker(path, guarded, failures);
      } catch (HttpError e) {
        // After a failed attempt, the conflicting write may be a reaction to that failure.
        if (!e.isRetryable()
            || !failures.isEmpty()
            || conflictCount == MAX_CONFLICT_COUNT
            || System.nanoTime() - deadlineNs > 0) {
          throw e;
        }
      }
    }
  }

  /**
   * Returns the ids of the forced groups. A recovery plans from the current state, so it starts
   * again after any conflict, which may be with its own earlier attempt.
   */
  public List<String> forceRecovery(Object request) throws IOException {
    for (int conflictCount = 1; ; conflictCount++) {
      var guarded =
          createJsonRequest("POST", request).andThen(fetchGuardHeaders("/v1/recovery/revision"));
      try {
        return List.of(readJson(sendRequest("/v1/recovery", guarded), String[].class));
      } catch (HttpError e) {
        if (!e.isRetryable() || conflictCount == MAX_RECOVERY_CONFLICT_COUNT) {
          throw e;
        }
      }
    }
  }

  /** Returns what adds the two headers of one write, with the base at {@code revisionPath}. */
  public Consumer<HttpRequest.Builder> fetchGuardHeaders(String revisionPath) throws IOException {
    return fetchGuardHeaders(revisionPath, createRequestId());
  }

  Consumer<HttpRequest.Builder> fetchGuardHeaders(String revisionPath, String requestId)
      throws IOException {
    long baseRevision =
        readJson(
            sendRequest(revisionPath, request -> request.timeout(REVISION_TIMEOUT)), Long.class);
    return request ->
        request
            .header(REQUEST_ID_HEADER, requestId)
            .header(BASE_REVISION_HEADER, Long.toString(baseRevision));
  }

  public static String createRequestId() {
    return Long.toUnsignedString(RANDOM.nextLong(), Character.MAX_RADIX);
  }

  /**
   * Sends a request to each tracker in turn until one answers with a status other than 401, 500 or
   * 503.
   *
   * @param path the encoded path and query
   * @param customizer sets the method, body, headers and timeout; by default a GET without timeout
   * @return a response with a status below 400, whose body the caller must close
   */
  public HttpResponse<InputStream> sendRequest(
      String path, Consumer<HttpRequest.Builder> customizer) throws IOException {
    return sendToEachTracker(path, customizer, new ArrayList<>());
  }

  private HttpResponse<InputStream> sendToEachTracker(
      String path, Consumer<HttpRequest.Builder> customizer, List<String> failures)
      throws IOException {
    List<URI> candidates = new ArrayList<>(urls);
    Collections.rotate(candidates, -Math.max(0, candidates.indexOf(preferredUrl)));
    HttpError missingRoute = null;
    HttpError rejection = null;
    boolean isAuthenticated = false;
    Duration retryDelay = Duration.ZERO;
    Set<URI> rejectingUrls = new HashSet<>();
    int urlCount = candidates.size();
    // Further addresses come last, since they may belong to a tracker that has just failed.
    Queue<Target> furtherTargets = new ArrayDeque<>();
    while (!candidates.isEmpty() || !furtherTargets.isEmpty()) {
      List<Target> targets =
          candidates.isEmpty()
              ? List.of(furtherTargets.remove())
              : connections.listTargets(candidates.removeFirst());
      Target target = targets.getFirst();
      furtherTargets.addAll(targets.subList(1, targets.size()));
      try {
        HttpResponse<InputStream> response = sendToTarget(target, path, customizer);
        preferredUrl = target.url();
        return response;
      } catch (IOException e) {
        if (e instanceof HttpError error && HttpError.NO_ROUTE.equals(error.getMessage())) {
          missingRoute = error; // During a rolling upgrade, another tracker may have it.
          continue;
        }
        if (e instanceof HttpError error && error.getStatus() == 401) {
          rejection = error; // This tracker may have missed a key rotation.
          rejectingUrls.add(target.url());
          continue;
        }
        isAuthenticated |= e instanceof HttpError;
        if (Thread.currentThread().isInterrupted()
            || (e instanceof HttpError error && !isTrackerFailure(error))) {
          throw e;
        }
        retryDelay = Collections.max(List.of(retryDelay, HttpError.findRetryDelay(e)));
        failures.add(target + ": " + ServiceRequests.describeFailure(e));
      }
    }
    if (missingRoute != null) {
      throw missingRoute;
    }
    if (rejection != null && failures.isEmpty()) {
      throw rejection;
    }
    if (rejection != null) {
      failures.add(rejectingUrls + ": " + rejection.getMessage());
    }
    boolean isRejected = !isAuthenticated && 2 * rejectingUrls.size() >= urlCount;
    throw new HttpError(
            isRejected ? 401 : 503, "no tracker could answer (" + String.join("; ", failures) + ")")
        .withRetryDelay(retryDelay.isZero() ? null : retryDelay);
  }

  /** Status 500 is any error that a route did not expect, such as one of its disk. */
  private static boolean isTrackerFailure(HttpError error) {
    return error.getStatus() == 500 || error.getStatus() == 503;
  }

  /** Like {@link #sendRequest(String, Consumer)}, to the one tracker at {@code url}. */
  public HttpResponse<InputStream> sendRequest(
      URI url, String path, Consumer<HttpRequest.Builder> customizer) throws IOException {
    IOException failure = null;
    for (Target target : connections.listTargets(url)) {
      try {
        return sendToTarget(target, path, customizer);
      } catch (HttpError e) {
        throw e;
      } catch (IOException e) {
        if (Thread.currentThread().isInterrupted()) {
          connections.preferNextTarget(url); // The caller's timeout may be shorter than ours.
          throw e;
        }
        // A rejected certificate, for example, explains more than an address without a listener.
        failure = failure == null || failure instanceof ConnectException ? e : failure;
      }
    }
    throw Objects.requireNonNull(failure);
  }

  private HttpResponse<InputStream> sendToTarget(
      Target target, String path, Consumer<HttpRequest.Builder> customizer) throws IOException {
    URI url = target.url();
    ServiceRequests.checkConfidential(url);
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url.resolve(path))
            .header("Authorization", "Bearer " + credential.get());
    customizer.accept(request);
    try {
      long sentMs = MonotonicClock.readMs();
      HttpResponse<InputStream> response = connections.sendRequest(target, request.build());
      AdminResponses.checkCertificate(response);
      response
          .headers()
          .firstValue("Date")
          .map(DateFormatter::parseHttpDate)
          .map(Date::toInstant)
          .ifPresent(date -> clock.recordDate(url, date, sentMs));
      if (response.statusCode() >= 400) {
        throw AdminResponses.readError(response, READ_TIMEOUT);
      }
      connections.preferTarget(target);
      hasReachedTracker = true;
      return response;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + url);
    }
  }

  /** Encodes {@code text} as one path segment or query value. */
  public static String encodeText(String text) {
    return URLEncoder.encode(text, UTF_8).replace("+", "%20").replace(".", "%2E");
  }

  @Override
  public void close() {
    connections.close();
  }

  private static Consumer<HttpRequest.Builder> createJsonRequest(String method, Object body) {
    return request ->
        request
            .method(method, BodyPublishers.ofByteArray(Json.toBytes(body)))
            .header("Content-Type", "application/json")
            .timeout(WRITE_TIMEOUT);
  }

  static <T> T readJson(HttpResponse<InputStream> response, Class<T> type) throws IOException {
    try (InputStream body = IdleWatchdog.guardInput(response.body(), READ_TIMEOUT)) {
      return Json.MAPPER.readValue(body, type);
    } catch (JacksonException e) {
      throw new IOException(response.uri() + ": invalid response: " + Json.describeError(e), e);
    }
  }
}
