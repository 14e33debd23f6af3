package com.sowatch.server.account;

import com.google.common.util.concurrent.RateLimiter;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleLocation;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.io.Json;
import com.sowatch.server.catalogue.DirectClient;
import com.sowatch.server.catalogue.RevocationFollower;
import com.sowatch.source.http.AnnouncedAddresses;
import com.sowatch.source.http.PieceProtocol;
import com.sowatch.source.http.SubjectStates;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks a title's servers whether it is withdrawn, and for their later revocations, while this
 * service cannot follow the catalogue. It cannot tell a partition from an outage of all trackers,
 * but the servers' answers can. Thread-safe.
 */
final class WithdrawalProbe implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WithdrawalProbe.class);
  private static final int INTERVAL_MS = 5_000;
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** After this time from a probe's start, requests use the previous result. */
  private static final int MAX_WAIT_MS = 500;

  private static final int SERVER_COUNT = 3;

  /** Perhaps only one server knows, so a probe asks this many while the extra rate allows. */
  private static final int MAX_SERVER_COUNT = 32;

  private static final int EXTRA_REQUESTS_PER_SECOND = 200;
  private static final int MAX_CONCURRENT_PROBE_COUNT = 256;

  /** For this long, all titles prefer the same servers, and so share their connections. */
  private static final int SELECTION_INTERVAL_MS = 10_000;

  private record Probe(long startMs, ProbeAnswers answers, CountDownLatch completion) {
    Probe(long startMs, @Nullable Probe previous) {
      this(
          startMs, previous == null ? new ProbeAnswers() : previous.answers, new CountDownLatch(1));
    }
  }

  // These use the same requests and connections.
  private final ServerLoadProbe loadProbe;
  private final MovedServers movedServers;

  private final Function<CatalogueEntry, String> passIssuer;
  private final LongSupplier clockMs;
  private final DirectClient client = new DirectClient(TIMEOUT);
  private final Map<CatalogueEntry, Probe> probesByEntry = new ConcurrentHashMap<>();
  private final RateLimiter extraRequests = RateLimiter.create(EXTRA_REQUESTS_PER_SECOND);
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_PROBE_COUNT);

  /** A silent server would hold every permit, so one probe at a time asks it. */
  private final Set<ServerAddress> silentServers = ConcurrentHashMap.newKeySet();

  private final Set<ServerAddress> retriedServers = ConcurrentHashMap.newKeySet();

  /** When a current tracker last confirmed each server's states, which covers all of its titles. */
  private final Map<ServerAddress, Long> confirmationTimesMs = new ConcurrentHashMap<>();

  /** The revocations of one server at a time are fetched, since a list may have a megabyte. */
  private final Semaphore fetchPermit = new Semaphore(1);

  private volatile @Nullable RevocationFollower revocations;
  private volatile long fetchedVersion;
  private volatile boolean hasCompletedProbe;

  WithdrawalProbe(Function<CatalogueEntry, String> passIssuer, LongSupplier clockMs) {
    this.passIssuer = passIssuer;
    this.clockMs = clockMs;
    loadProbe = new ServerLoadProbe(this::fetchLoadPercent, clockMs);
    movedServers = new MovedServers(this::isAnswering, clockMs);
  }

  /** Passes on to {@code follower} what the probed servers know of revocations. */
  void followRevocations(RevocationFollower follower) {
    revocations = follower;
  }

  TitleRecord.State findState(TitleLocation location) throws InterruptedException {
    return findState(location, location.servers());
  }

  /**
   * Returns {@code AVAILABLE} unless a server has said otherwise. Servers outside {@code
   * namedServers} may be gone, so they do not displace those from a sample.
   */
  TitleRecord.State findState(TitleLocation location, List<ServerAddress> namedServers)
      throws InterruptedException {
    long nowMs = clockMs.getAsLong();
    Probe probe = renewProbe(location, namedServers, nowMs);
    if (probe == null) {
      return TitleRecord.State.AVAILABLE;
    }
    // A process that has just started is slow, and its stored locations may be of any age.
    long waitMs = hasCompletedProbe ? MAX_WAIT_MS : TIMEOUT.toMillis();
    var _ = probe.completion.await(probe.startMs + waitMs - nowMs, TimeUnit.MILLISECONDS);
    return probe.answers.findState(location.version());
  }

  /** Returns the servers at their latest addresses, those with a free slot first. */
  List<ServerAddress> listServers(TitleLocation location) {
    CatalogueEntry entry = location.entry();
    return loadProbe.sortServers(movedServers.updateAddresses(location.servers(), entry), entry);
  }

  /** Starts a probe if one is due, without waiting for it. */
  void requestProbe(TitleLocation location) {
    renewProbe(location, location.servers(), clockMs.getAsLong());
  }

  private @Nullable Probe renewProbe(
      TitleLocation location, List<ServerAddress> namedServers, long nowMs) {
    return probesByEntry.compute(
        location.entry(),
        (_, old) ->
            (old == null || nowMs >= old.startMs + INTERVAL_MS) && permits.tryAcquire()
                ? startProbe(location, namedServers, new Probe(nowMs, old))
                : old);
  }

  /** Call it while the catalogue is current. */
  void discardResults() {
    loadProbe.discardResults();
    movedServers.discardResults();
    if (!probesByEntry.isEmpty()) {
      probesByEntry.clear();
      confirmationTimesMs.clear();
      fetchedVersion = 0;
    }
  }

  @Override
  public void close() {
    client.close();
  }

  private Probe startProbe(TitleLocation location, List<ServerAddress> namedServers, Probe probe) {
    Thread.startVirtualThread(() -> {
      try {
        List<ServerAddress> omitted = new ArrayList<>(location.servers());
        omitted.removeAll(Set.copyOf(namedServers));
        Set<ServerAddress> selected = new HashSet<>(probe.answers.getRefusingServers());
        selected.addAll(selectServers(namedServers, probe));
        selected.addAll(selectServers(omitted, probe));
        selectLatestServer(location.servers()).ifPresent(selected::add);
        CompletableFuture.allOf(
                selected.stream()
                    .map(server -> askServer(server, location.entry(), probe))
                    .toArray(CompletableFuture<?>[]::new))
            .join();
      } finally {
        hasCompletedProbe = true;
        probe.completion.countDown();
        permits.release();
      }
    });
    return probe;
  }

  /** Returns the server that has heard from the trackers last, and so knows the most. */
  private Optional<ServerAddress> selectLatestServer(List<ServerAddress> servers) {
    return servers.stream()
        .filter(
            server -> confirmationTimesMs.containsKey(server) && !silentServers.contains(server))
        .max(
            Comparator.comparingLong(
                server -> confirmationTimesMs.getOrDefault(server, Long.MIN_VALUE)));
  }

  /** Consecutive intervals select consecutive servers, so that no server is missed for long. */
  private List<ServerAddress> selectServers(List<ServerAddress> servers, Probe probe) {
    List<ServerAddress> ordered =
        servers.stream()
            .filter(server -> server.keyFingerprint() != null)
            .sorted(Comparator.comparingLong(ServerAddress::serverId))
            .collect(Collectors.toCollection(ArrayList::new));
    int interval = (int) (probe.startMs / SELECTION_INTERVAL_MS);
    Collections.rotate(
        ordered, -interval * (ordered.size() > MAX_SERVER_COUNT ? MAX_SERVER_COUNT : 1));
    Map<Boolean, List<ServerAddress>> serversBySilence =
        ordered.stream().collect(Collectors.partitioningBy(silentServers::contains));
    // Silent servers are asked in addition, so that they displace none that may answer.
    List<ServerAddress> selected = new ArrayList<>();
    serversBySilence.getOrDefault(true, List.of()).stream()
        .filter(retriedServers::add)
        .limit(SERVER_COUNT)
        .forEach(selected::add);
    List<ServerAddress> answering = serversBySilence.getOrDefault(false, List.of());
    int count = Math.min(answering.size(), MAX_SERVER_COUNT);
    if (count > SERVER_COUNT && !extraRequests.tryAcquire(count - SERVER_COUNT)) {
      count = SERVER_COUNT;
    }
    selected.addAll(answering.subList(0, count));
    return selected;
  }

  private boolean isAnswering(ServerAddress server, CatalogueEntry entry) {
    return server.keyFingerprint() != null
        && requestStatus(server, entry).handle((_, failure) -> failure == null).join();
  }

  /** Blocks, and throws if {@code server} does not answer. One that states no load counts as 0. */
  private long fetchLoadPercent(ServerAddress server, CatalogueEntry entry) {
    HttpResponse<String> response = requestStatus(server, entry).join();
    return response.headers().firstValueAsLong(PieceProtocol.LOAD_HEADER).orElse(0);
  }

  /** No title has the requested piece, so the answer is 404 or 410, and takes no slot. */
  private CompletableFuture<HttpResponse<String>> requestStatus(
      ServerAddress server, CatalogueEntry entry) {
    String path = PieceProtocol.formatPiecePath(entry.title().id(), Limits.MAX_PIECE_COUNT);
    var request = DirectClient.createRequest(server, path, passIssuer.apply(entry));
    return client
        .sendRequest(server, request.timeout(TIMEOUT).build(), BodyHandlers.ofString())
        .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenApply(response -> {
          response
              .headers()
              .firstValue(PieceProtocol.ADDRESS_HEADER)
              .map(AnnouncedAddresses::parseEntries)
              .ifPresent(movedServers::recordReports);
          return response;
        });
  }

  private CompletableFuture<?> askServer(ServerAddress server, CatalogueEntry entry, Probe probe) {
    return requestStatus(server, entry)
        .handle((response, failure) -> {
          if (failure == null) {
            silentServers.remove(server);
            recordAnswer(server, response, probe);
          } else {
            silentServers.add(server);
          }
          retriedServers.remove(server);
          return failure == null
              ? response.headers().firstValueAsLong(PieceProtocol.REVOCATION_HEADER).orElse(0)
              : 0;
        })
        .thenCompose(version -> fetchRevocations(server, entry, version));
  }

  private CompletableFuture<Void> fetchRevocations(
      ServerAddress server, CatalogueEntry entry, long version) {
    RevocationFollower follower = revocations;
    if (follower == null || version <= Math.max(follower.getPolledSequence(), fetchedVersion)) {
      return CompletableFuture.allOf();
    }
    String path = PieceProtocol.formatRevocationsPath(entry.title().id());
    var request = DirectClient.createRequest(server, path, passIssuer.apply(entry)).build();
    if (!fetchPermit.tryAcquire()) {
      return CompletableFuture.allOf();
    }
    return client
        .sendRequest(server, request, BodyHandlers.ofByteArray())
        .orTimeout(FETCH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenAccept(response -> {
          SubjectStates received = Json.MAPPER.readValue(response.body(), SubjectStates.class);
          follower.applyStates(received.states(), false);
          fetchedVersion = received.version();
        })
        .whenComplete((_, _) -> fetchPermit.release())
        .exceptionally(failure -> {
          LOGGER.warn(
              "Cannot fetch the revocations of {}: {}", server.endpoint(), failure.toString());
          return null;
        });
  }

  private void recordAnswer(ServerAddress server, HttpResponse<String> response, Probe probe) {
    TitleRecord.State state;
    if (response.statusCode() == 404) {
      state = TitleRecord.State.AVAILABLE;
    } else if (response.statusCode() == 410) {
      boolean isDeleted = response.body().startsWith(PieceProtocol.DELETED_MESSAGE);
      state = isDeleted ? TitleRecord.State.DELETED : TitleRecord.State.WITHDRAWN;
    } else {
      return;
    }
    response
        .headers()
        .firstValueAsLong(PieceProtocol.AGE_HEADER)
        .ifPresent(
            seconds -> confirmationTimesMs.put(server, clockMs.getAsLong() - 1_000 * seconds));
    boolean wasAvailable = probe.answers.findState() == TitleRecord.State.AVAILABLE;
    probe.answers.recordAnswer(
        server, state, response.headers().firstValueAsLong(PieceProtocol.VERSION_HEADER));
    if (wasAvailable && probe.answers.findState() != TitleRecord.State.AVAILABLE) {
      probe.completion.countDown();
    }
  }
}
