package com.sowatch.server.account;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleLocation;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.source.net.LogThrottle;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the trackers where a title is, and answers from its last result while they cannot. It also
 * locates each title of the catalogue once, so an outage does not hide one that nobody had watched.
 */
final class LocationCache implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocationCache.class);

  /** How long a request waits for the trackers when it has a cached answer. */
  private static final int FRESH_TIMEOUT_MS = 500;

  /** After a failure, cached titles are answered without asking for this long. */
  private static final int OUTAGE_BACKOFF_MS = 3_000;

  /** Covers the time that servers take to report a title that has just been published. */
  private static final int SERVER_WAIT_MS = 8_000;

  private static final int WARMING_INTERVAL_SECONDS = 30;

  /**
   * The mean interval between queries for one title. A query runs on the serving thread of the
   * title's shard, so a crowd's further viewers get the latest answer for another viewer.
   */
  private static final int QUERY_INTERVAL_MS = 5;

  /** Below the mean rate, a burst of this many queries passes. */
  private static final int MAX_QUERY_BURST = 20;

  private record CachedTitle(
      CatalogueEntry entry, List<ServerAddress> servers, AtomicLong nextQueryMs) {
    boolean tryAcquireQuery(long nowMs) {
      long earliestMs = nowMs - (MAX_QUERY_BURST - 1) * QUERY_INTERVAL_MS;
      long dueMs = nextQueryMs.get();
      return dueMs <= nowMs
          && nextQueryMs.compareAndSet(dueMs, Math.max(dueMs, earliestMs) + QUERY_INTERVAL_MS);
    }
  }

  private final AdminClient admin;
  private final LongSupplier clockMs;
  private final Map<String, CachedTitle> titles = new ConcurrentHashMap<>();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private final LogThrottle throttle = new LogThrottle();
  private volatile @Nullable TrackerDirectory directory;
  private volatile long nextAttemptMs;

  LocationCache(AdminClient admin, LongSupplier clockMs) {
    this.clockMs = clockMs;
    this.admin = admin;
    executor.execute(this::warmUntilInterrupted);
  }

  /** Throws {@link HttpError} 404 or 410 as the catalogue does, or 503 if no server is known. */
  TitleLocation locateTitle(String name, InetAddress viewerAddress)
      throws IOException, InterruptedException {
    long nowMs = clockMs.getAsLong();
    CachedTitle known = titles.get(name);
    if (known != null && nowMs >= nextAttemptMs && known.tryAcquireQuery(nowMs)) {
      Future<TitleLocation> fresh = executor.submit(() -> fetchLocation(name, viewerAddress));
      try {
        TitleLocation location = fresh.get(FRESH_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        if (!location.servers().isEmpty()) {
          return location;
        }
      } catch (ExecutionException | TimeoutException e) {
        // A title that the catalogue refused has left the cache; that is no outage.
        if (titles.containsKey(name)) {
          nextAttemptMs = clockMs.getAsLong() + OUTAGE_BACKOFF_MS;
          logOutage(e);
        }
      }
    }
    CachedTitle cached = titles.get(name);
    return cached == null
        ? waitForServers(name, viewerAddress)
        : new TitleLocation(cached.entry(), Objects.requireNonNull(directory), cached.servers());
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private TitleLocation waitForServers(String name, InetAddress viewerAddress)
      throws IOException, InterruptedException {
    long deadlineMs = clockMs.getAsLong() + SERVER_WAIT_MS;
    do {
      TitleLocation location = fetchLocation(name, viewerAddress);
      if (!location.servers().isEmpty()) {
        return location;
      }
      Thread.sleep(200);
    } while (clockMs.getAsLong() < deadlineMs);
    throw new HttpError(503, "no server has reported this title");
  }

  private TitleLocation fetchLocation(String name, InetAddress viewerAddress) throws HttpError {
    try {
      TitleLocation location = admin.locateTitle(name, viewerAddress);
      directory = location.directory();
      if (!location.servers().isEmpty()) {
        titles.compute(
            name,
            (_, old) ->
                new CachedTitle(
                    location.entry(),
                    location.servers(),
                    old == null ? new AtomicLong() : old.nextQueryMs()));
      }
      return location;
    } catch (IOException e) {
      if (e instanceof HttpError error && (error.getStatus() == 404 || error.getStatus() == 410)) {
        titles.remove(name);
        throw error;
      }
      logOutage(e);
      throw new HttpError(503, "the trackers cannot locate this title now");
    }
  }

  private void warmUntilInterrupted() {
    while (!Thread.currentThread().isInterrupted()) {
      try {
        for (CatalogueEntry entry : admin.listTitles()) {
          warmTitle(entry.name());
        }
      } catch (IOException e) {
        LOGGER.debug("Cannot warm the cache of title locations", e);
      }
      LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(WARMING_INTERVAL_SECONDS));
    }
  }

  private void warmTitle(String name) throws HttpError {
    try {
      if (!titles.containsKey(name)) {
        fetchLocation(name, InetAddress.getLoopbackAddress());
      }
    } catch (HttpError e) {
      if (e.getStatus() == 503) {
        throw e;
      }
    }
  }

  private void logOutage(Exception cause) {
    if (throttle.tryAcquire()) {
      LOGGER.warn(
          "The trackers do not answer, so only cached titles can start: {}", cause.toString());
    }
  }
}
