package com.sowatch.server.account;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleLocation;
import com.sowatch.admin.TitleRecord;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.catalogue.StoredCopy;
import com.sowatch.source.net.LogThrottle;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the trackers where a title is, and answers from its last result while they cannot. It also
 * locates each title of the catalogue in the background, so an outage does not hide one that nobody
 * had watched. Requests for a title that is not cached share one query. Queries and waiting
 * requests are bounded, so that demand for one title cannot use up the trackers or this service's
 * connections.
 */
final class LocationCache implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocationCache.class);
  private static final String NO_SERVER_MESSAGE = "no server has reported this title";
  private static final String OUTAGE_MESSAGE = "the trackers cannot locate this title now";

  /** How long a request waits for the trackers when it has a cached answer. */
  private static final int FRESH_TIMEOUT_MS = 500;

  /** After a failure, cached titles are answered without asking for this long. */
  private static final int OUTAGE_BACKOFF_MS = 3_000;

  /** Covers the time that servers take to report a title that has just been published. */
  private static final int SERVER_WAIT_MS = 8_000;

  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(2);

  /** An answer without servers is shared for this long. */
  private static final int POLL_INTERVAL_MS = 200;

  /** For cached titles, and as many again for the others. */
  private static final int MAX_CONCURRENT_QUERY_COUNT = 16;

  /** For a query's answer, and as many again for a server to report a title. */
  private static final int MAX_WAITER_COUNT = 512;

  private static final int MAX_WAITER_COUNT_PER_TITLE = 256;

  private static final Duration MIN_SAVE_INTERVAL = Duration.ofSeconds(1);

  /** Saving takes at most this fraction of one core. */
  private static final int SAVE_TIME_DIVISOR = 20;

  private record ServerKey(long serverId, AddressFamily family) {
    ServerKey(ServerAddress server) {
      this(server.serverId(), server.endpoint().getFamily());
    }
  }

  private final AdminClient admin;
  private final CatalogueFollower catalogue;
  private final LongSupplier clockMs;
  private final LocationMerger merger;

  /** By name and then by id. */
  private final Map<String, NavigableMap<Integer, CachedTitle>> titles = new ConcurrentHashMap<>();

  /** For a replaced title, a later id that a server has had. Only its id selects it then. */
  private final Map<CatalogueEntry, Integer> servedIds = new ConcurrentHashMap<>();

  private final Map<TitleSelector, CompletableFuture<TitleLocation>> lookups =
      new ConcurrentHashMap<>();
  private final Semaphore refreshPermits = new Semaphore(MAX_CONCURRENT_QUERY_COUNT);
  private final Semaphore lookupPermits = new Semaphore(MAX_CONCURRENT_QUERY_COUNT, true);
  private final WaiterLimit lookupWaiters =
      new WaiterLimit(MAX_WAITER_COUNT, MAX_WAITER_COUNT_PER_TITLE);
  private final WaiterLimit serverWaiters =
      new WaiterLimit(MAX_WAITER_COUNT, MAX_WAITER_COUNT_PER_TITLE);
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  /** A server's new address or key, from any answer, applies to all of its cached titles. */
  private final Map<ServerKey, ServerAddress> serverAddresses = new ConcurrentHashMap<>();

  private final @Nullable LocationFile file;
  private final CountDownLatch closed = new CountDownLatch(1);

  /** A hung disk must block neither a carrier of virtual threads nor the exit. */
  private final Thread saver =
      Thread.ofPlatform().name("location-saver").daemon().unstarted(this::saveUntilClosed);

  private final AtomicBoolean isChanged = new AtomicBoolean();
  private final LogThrottle throttle = new LogThrottle();
  private volatile @Nullable TrackerDirectory directory;
  private volatile long nextAttemptMs;

  LocationCache(AdminClient admin, CatalogueFollower catalogue, LongSupplier clockMs) {
    this(admin, catalogue, clockMs, null);
  }

  /** {@code storedCopy}, if set, keeps the locations across restarts. */
  LocationCache(
      AdminClient admin,
      CatalogueFollower catalogue,
      LongSupplier clockMs,
      @Nullable Path storedCopy) {
    this.clockMs = clockMs;
    this.admin = admin;
    this.catalogue = catalogue;
    merger = new LocationMerger(catalogue, clockMs);
    file = storedCopy == null ? null : new LocationFile(storedCopy);
    Set<TitleSelector> storedTitles = new HashSet<>();
    if (file != null) {
      for (TitleLocation location : file.readLocations(catalogue)) {
        storeLocation(location.entry().name(), location);
        storedTitles.add(new TitleSelector(location.entry().name(), location.entry().title().id()));
      }
      saver.start();
    }
    executor.execute(
        new LocationWarmer(catalogue, this, clockMs, storedTitles)::warmUntilInterrupted);
  }

  /** Throws {@link HttpError} 404 or 410 as the catalogue does, or 503 if no server is known. */
  TitleLocation locateTitle(TitleSelector requested, InetAddress viewerAddress)
      throws IOException, InterruptedException {
    TitleSelector title = selectTitle(requested, viewerAddress);
    try {
      TitleLocation location = queryOrReadCache(title, viewerAddress);
      // A late answer, or a stale tracker's, must not take a name back to a replaced title.
      CachedTitle latest = findCachedTitle(title);
      return latest != null && latest.entry().title().id() > location.entry().title().id()
          ? createLocation(latest)
          : location;
    } catch (HttpError e) {
      if (!isContradicted(title, e)) {
        throw e;
      }
      catalogue.requestPoll(POLL_TIMEOUT); // The title may just have been deleted.
      if (!isContradicted(title, e)) {
        throw e;
      }
      CachedTitle cached = findCachedTitle(title);
      if (cached == null) {
        throw new HttpError(503, OUTAGE_MESSAGE);
      }
      return createLocation(cached);
    }
  }

  /** Returns {@code location} with only the servers that the trackers named last. */
  TitleLocation removeOmittedServers(TitleLocation location) {
    CatalogueEntry entry = location.entry();
    CachedTitle cached = findCachedTitle(new TitleSelector(entry.name(), entry.title().id()));
    return cached == null ? location : createLocation(cached, Long.MIN_VALUE);
  }

  boolean isCached(TitleSelector title) {
    return findCachedTitle(title) != null;
  }

  @Override
  public void close() {
    executor.shutdownNow();
    if (file != null) {
      closed.countDown();
      Uninterruptibles.joinUninterruptibly(saver, StoredCopy.FLUSH_TIMEOUT);
    }
  }

  private void saveUntilClosed() {
    while (closed.getCount() > 0) {
      long startNs = System.nanoTime();
      saveLocations();
      long delayNs =
          Math.max(MIN_SAVE_INTERVAL.toNanos(), SAVE_TIME_DIVISOR * (System.nanoTime() - startNs));
      var _ = Uninterruptibles.awaitUninterruptibly(closed, Duration.ofNanos(delayNs));
    }
    saveLocations();
  }

  private void saveLocations() {
    TrackerDirectory savedDirectory = directory;
    if (file != null && savedDirectory != null && isChanged.getAndSet(false)) {
      Stream<TitleLocation> locations =
          titles.values().stream()
              .flatMap(byId -> byId.values().stream())
              // Loading both lists in this order restores which servers are omitted.
              .flatMap(cached ->
                  LongStream.of(Long.MAX_VALUE, Long.MIN_VALUE)
                      .mapToObj(timeMs -> createLocation(cached, timeMs))
                      .distinct());
      if (!file.writeLocations(savedDirectory, locations)) {
        isChanged.set(true);
      }
    }
  }

  /** A diverged successor takes its name, as any other, only once a server has had it. */
  private TitleSelector selectTitle(TitleSelector requested, InetAddress viewerAddress)
      throws InterruptedException {
    TitleSelector diverged = requested.resolveDivergedId(catalogue);
    if (diverged.equals(requested) || isCached(diverged)) {
      return diverged;
    }
    try (var _ = lookupWaiters.addWaiter(diverged.name(), OUTAGE_MESSAGE)) {
      awaitLookup(diverged, viewerAddress);
    } catch (HttpError e) {
      LOGGER.debug("Cannot locate the diverged title {}", diverged, e);
    }
    return !isCached(diverged) && isCached(requested) ? requested : diverged;
  }

  /**
   * Returns whether the trackers deny a known title: it is not restored yet, or one missed an undo.
   */
  private boolean isContradicted(TitleSelector title, HttpError error) {
    TitleRecord record = title.findRecord(catalogue);
    return record != null
        && (error.getStatus() == 404 || (error.getStatus() == 410 && record.version() > 0))
        && record.isAvailable();
  }

  private TitleLocation queryOrReadCache(TitleSelector title, InetAddress viewerAddress)
      throws IOException, InterruptedException {
    long nowMs = clockMs.getAsLong();
    CachedTitle known = findCachedTitle(title);
    if (known != null
        && nowMs >= nextAttemptMs
        && known.tryAcquireQuery(nowMs)
        && refreshPermits.tryAcquire()) {
      Future<TitleLocation> fresh =
          executor.submit(() -> fetchAndRelease(title, viewerAddress, refreshPermits));
      try {
        TitleLocation location = fresh.get(FRESH_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        if (location.hasSource()) {
          return location;
        }
      } catch (ExecutionException | TimeoutException e) {
        if (e.getCause() instanceof HttpError error && error.getStatus() != 503) {
          throw error;
        }
        nextAttemptMs = clockMs.getAsLong() + OUTAGE_BACKOFF_MS;
        logOutage(e);
      }
    }
    TitleLocation cached = findCachedLocation(title);
    return cached == null ? waitForServers(title, viewerAddress) : cached;
  }

  private NavigableMap<Integer, CachedTitle> selectCachedTitles(TitleSelector title) {
    NavigableMap<Integer, CachedTitle> titlesById =
        titles.getOrDefault(title.name(), new TreeMap<>());
    Integer titleId = title.titleId();
    return titleId == null ? titlesById : titlesById.subMap(titleId, true, titleId, true);
  }

  /** For a name, returns its latest title that a server has reported and that is not deleted. */
  private @Nullable CachedTitle findCachedTitle(TitleSelector title) {
    TitleRecord latest =
        title.titleId() == null
            ? catalogue.getEffectiveRecords().findLatestRecord(title.name())
            : null;
    // After two restores of one backup, a replaced title can have a higher id than the current one.
    int maxKnownId = latest == null ? Integer.MAX_VALUE : latest.getId();
    for (CachedTitle cached : selectCachedTitles(title).descendingMap().values()) {
      if (title.titleId() == null && isSuperseded(cached.entry(), maxKnownId)) {
        continue;
      }
      TitleRecord record = findRecord(cached.entry());
      if (record == null
          || (record.entry().equals(cached.entry())
              && record.getId() <= maxKnownId
              && record.state() != TitleRecord.State.DELETED)) {
        return cached;
      }
    }
    return null;
  }

  /** After a restore, a title can take its name back from a successor that was served. */
  private boolean isSuperseded(CatalogueEntry entry, int currentId) {
    Integer servedId = servedIds.get(entry);
    return servedId != null
        && ((servedId <= currentId && entry.title().id() != currentId)
            || catalogue.getEffectiveRecords().findRecord(servedId) == null);
  }

  @Nullable TitleLocation findCachedLocation(TitleSelector title) {
    CachedTitle cached = findCachedTitle(title);
    return cached == null ? null : createLocation(cached);
  }

  private TitleLocation createLocation(CachedTitle cached) {
    return createLocation(cached, clockMs.getAsLong());
  }

  private TitleLocation createLocation(CachedTitle cached, long timeMs) {
    return merger.applyFollowedOrigins(
        new TitleLocation(
            cached.entry(),
            Objects.requireNonNull(directory),
            cached.servers().listServers(this::findLatestAddress, timeMs),
            cached.version(),
            servedIds.get(cached.entry()),
            cached.tree(),
            cached.origins()));
  }

  private ServerAddress findLatestAddress(ServerAddress server) {
    return serverAddresses.getOrDefault(new ServerKey(server), server);
  }

  private TitleLocation waitForServers(TitleSelector title, InetAddress viewerAddress)
      throws IOException, InterruptedException {
    long deadlineMs = clockMs.getAsLong() + SERVER_WAIT_MS;
    TitleLocation location;
    try (var _ =
        lookupWaiters.addWaiter(title.name(), "too many requests are waiting for the trackers")) {
      location = awaitLookup(title, viewerAddress);
    }
    if (location.hasSource()) {
      return location;
    }
    try (var _ = serverWaiters.addWaiter(title.name(), NO_SERVER_MESSAGE)) {
      while (!location.hasSource()) {
        if (clockMs.getAsLong() >= deadlineMs) {
          throw new HttpError(503, NO_SERVER_MESSAGE);
        }
        Thread.sleep(POLL_INTERVAL_MS);
        location = Objects.requireNonNullElse(findCachedLocation(title), location);
        // Repeated queries leave half of the permits to titles that have not been asked for yet.
        if (!location.hasSource()
            && lookupPermits.availablePermits() > MAX_CONCURRENT_QUERY_COUNT / 2) {
          location = awaitLookup(title, viewerAddress);
        }
      }
    }
    return location;
  }

  /** Joins the title's current query, or starts one. */
  private TitleLocation awaitLookup(TitleSelector title, InetAddress viewerAddress)
      throws HttpError, InterruptedException {
    var created = new CompletableFuture<TitleLocation>();
    CompletableFuture<TitleLocation> running = lookups.putIfAbsent(title, created);
    if (running == null) {
      executor.execute(() -> runLookup(title, viewerAddress, created));
    }
    try {
      return Objects.requireNonNullElse(running, created).get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof HttpError error) {
        throw error;
      }
      throw new IllegalStateException("the lookup of a title failed", e);
    }
  }

  private void runLookup(
      TitleSelector title, InetAddress viewerAddress, CompletableFuture<TitleLocation> result) {
    try {
      if (!lookupPermits.tryAcquire(SERVER_WAIT_MS, TimeUnit.MILLISECONDS)) {
        throw new HttpError(503, OUTAGE_MESSAGE);
      }
      TitleLocation location = fetchAndRelease(title, viewerAddress, lookupPermits);
      if (!location.hasSource()) {
        result.complete(location);
        Thread.sleep(POLL_INTERVAL_MS);
      }
      lookups.remove(title);
      result.complete(location);
    } catch (HttpError | InterruptedException | RuntimeException e) {
      lookups.remove(title);
      result.completeExceptionally(e);
    }
  }

  private TitleLocation fetchAndRelease(
      TitleSelector title, InetAddress viewerAddress, Semaphore permits) throws HttpError {
    try {
      return fetchLocation(title, viewerAddress);
    } finally {
      permits.release();
    }
  }

  /** Asks the trackers, and updates the cache. */
  TitleLocation fetchLocation(TitleSelector title, InetAddress viewerAddress) throws HttpError {
    try {
      TitleLocation location =
          title.titleId() == null
              ? admin.locateTitle(title.name(), viewerAddress)
              : admin.locateTitle(title.name(), title.titleId(), viewerAddress);
      CachedTitle cached = storeLocation(title.name(), merger.applyFollowedOrigins(location));
      // The cache may have later origins than this answer, and servers that it lacks.
      return cached == null || cached.origins() == null
          ? location
          : createLocation(
                  cached, location.servers().isEmpty() ? clockMs.getAsLong() : Long.MIN_VALUE)
              .withServedId(location.servedId());
    } catch (IOException e) {
      if (e instanceof HttpError error && (error.getStatus() == 404 || error.getStatus() == 410)) {
        if (!isContradicted(title, error)) {
          evictTitle(title);
        }
        throw error;
      }
      logOutage(e);
      throw new HttpError(503, OUTAGE_MESSAGE);
    }
  }

  void evictTitle(TitleSelector title) {
    Map<Integer, CachedTitle> selected = selectCachedTitles(title);
    if (!selected.isEmpty()) {
      List<CachedTitle> evicted = List.copyOf(selected.values());
      evicted.forEach(merger::retainFormerServers);
      selected.clear();
      evicted.forEach(cached -> servedIds.remove(cached.entry()));
      isChanged.set(true);
    }
  }

  void discardDeletedTitles() {
    merger.discardDeletedTitles();
  }

  private @Nullable CachedTitle storeLocation(String name, TitleLocation location) {
    TrackerDirectory previousDirectory = directory;
    directory = location.directory();
    boolean hasNewAddress =
        location.servers().stream()
            .anyMatch(server -> !server.equals(serverAddresses.get(new ServerKey(server))));
    // Titles share the instances, since each names up to 512 of the same servers.
    List<ServerAddress> servers =
        location.servers().stream()
            .map(server ->
                serverAddresses.merge(
                    new ServerKey(server), server, (old, _) -> old.equals(server) ? old : server))
            .toList();
    NavigableMap<Integer, CachedTitle> titlesById =
        titles.computeIfAbsent(name, _ -> new ConcurrentSkipListMap<>());
    int titleId = location.entry().title().id();
    CachedTitle previous = titlesById.get(titleId);
    recordServedId(location, titlesById);
    CachedTitle stored =
        titlesById.compute(titleId, (_, old) -> merger.mergeLocation(old, location, servers));
    if (hasNewAddress
        || (stored != null
            && (previous == null
                || !Objects.equals(previous.tree(), stored.tree())
                || !Objects.equals(previous.origins(), stored.origins())))
        || !location.directory().equals(previousDirectory)
        || !new HashSet<>(previous == null ? List.of() : previous.servers().named())
            .containsAll(servers)) {
      isChanged.set(true);
    }
    return stored;
  }

  private void recordServedId(TitleLocation location, Map<Integer, CachedTitle> titlesById) {
    TitleRecord current = catalogue.getEffectiveRecords().findLatestRecord(location.entry().name());
    for (CachedTitle cached : titlesById.values()) {
      int titleId = cached.entry().title().id();
      // A lost title that has yielded to a lower id must not follow it after the next replacement.
      if (current != null
          && titleId > current.getId()
          && merger.isReplaced(cached.entry())
          && servedIds.putIfAbsent(cached.entry(), current.getId()) == null) {
        isChanged.set(true);
      }
    }
    Integer servedId = location.servedId();
    if (servedId != null) {
      Stream.concat(
              Stream.of(location.entry()), titlesById.values().stream().map(CachedTitle::entry))
          .filter(entry -> entry.title().id() < servedId && !servedIds.containsKey(entry))
          .forEach(entry -> {
            servedIds.put(entry, servedId);
            isChanged.set(true);
          });
    }
  }

  private @Nullable TitleRecord findRecord(CatalogueEntry entry) {
    return catalogue.getEffectiveRecords().findRecord(entry);
  }

  private void logOutage(Exception cause) {
    if (throttle.tryAcquire()) {
      LOGGER.warn(
          "The trackers do not answer, so only cached titles can start: {}", cause.toString());
    }
  }
}
