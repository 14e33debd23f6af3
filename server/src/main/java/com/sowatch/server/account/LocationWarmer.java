package com.sowatch.server.account;

import com.google.common.collect.Sets;
import com.sowatch.admin.TitleRecord;
import com.sowatch.http.HttpError;
import com.sowatch.server.catalogue.CatalogueFollower;
import java.net.InetAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Locates every available title of the catalogue, replaced ones too, and slowly refreshes the
 * results, so that the {@link LocationCache} is complete and recent when an outage begins.
 */
final class LocationWarmer {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocationWarmer.class);
  private static final int ROUND_INTERVAL_MS = 500;
  private static final int MAX_RETRY_INTERVAL_MS = 20_000;
  private static final int MIN_REFRESH_AGE_MS = 20_000;

  /** A catalogue of 40,000 titles is refreshed in about half an hour. */
  private static final int MAX_REFRESH_COUNT_PER_ROUND = 10;

  /** Later titles, such as a premiere, need not wait until a whole catalogue has been located. */
  private static final int MAX_MISS_COUNT_PER_ROUND = 2_000;

  /** A query mostly waits for the next cycle of a serving thread. */
  private static final int CONCURRENT_QUERY_COUNT = 16;

  private record Attempt(long timeMs, int retryIntervalMs, boolean hasServers) {}

  private static final Attempt NO_ATTEMPT = new Attempt(Long.MIN_VALUE, 0, false);

  private final CatalogueFollower catalogue;
  private final LocationCache cache;
  private final LongSupplier clockMs;
  private final Map<TitleSelector, Attempt> attempts = new ConcurrentHashMap<>();
  private Set<TitleSelector> previousTitles;

  LocationWarmer(
      CatalogueFollower catalogue,
      LocationCache cache,
      LongSupplier clockMs,
      Set<TitleSelector> cachedTitles) {
    previousTitles = cachedTitles;
    this.catalogue = catalogue;
    this.cache = cache;
    this.clockMs = clockMs;
  }

  void warmUntilInterrupted() {
    while (!Thread.currentThread().isInterrupted()) {
      try {
        boolean _ =
            listDueTitles().stream()
                .gather(Gatherers.mapConcurrent(CONCURRENT_QUERY_COUNT, this::tryWarmTitle))
                .allMatch(isAnswered -> isAnswered);
      } catch (RuntimeException e) {
        LOGGER.debug("Cannot warm the cache of title locations", e);
      }
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(ROUND_INTERVAL_MS));
    }
  }

  private List<TitleSelector> listDueTitles() {
    Set<TitleSelector> titles =
        catalogue.getEffectiveRecords().listRecords().stream()
            .filter(TitleRecord::isAvailable)
            .map(record -> new TitleSelector(record.entry().name(), record.getId()))
            .collect(Collectors.toSet());
    // A stored location may be newer than the stored catalogue.
    if (catalogue.isCurrent()) {
      Sets.difference(previousTitles, titles).forEach(cache::evictTitle);
      previousTitles = titles;
      cache.discardDeletedTitles();
    }
    attempts.keySet().retainAll(titles);
    long nowMs = clockMs.getAsLong();
    Map<TitleSelector, Long> missing = new HashMap<>();
    Map<TitleSelector, Long> stale = new HashMap<>();
    // A server may be about to report a title that has only origins so far. The newest goes first.
    Map<TitleSelector, Long> withoutServers = new HashMap<>();
    for (TitleSelector title : titles) {
      Attempt attempt = attempts.getOrDefault(title, NO_ATTEMPT);
      boolean isCached = cache.isCached(title);
      long ageMs = attempt.equals(NO_ATTEMPT) ? Long.MAX_VALUE : nowMs - attempt.timeMs();
      if (!isCached) {
        if (ageMs >= attempt.retryIntervalMs()) {
          missing.put(title, attempt.timeMs());
        }
      } else if (ageMs >= MIN_REFRESH_AGE_MS) {
        stale.put(title, attempt.timeMs());
      } else if (!attempt.hasServers() && ageMs >= attempt.retryIntervalMs()) {
        withoutServers.put(title, ageMs);
      }
    }
    return Stream.of(
            selectLowest(missing, MAX_MISS_COUNT_PER_ROUND),
            selectLowest(withoutServers, MAX_REFRESH_COUNT_PER_ROUND),
            selectLowest(stale, MAX_REFRESH_COUNT_PER_ROUND))
        .flatMap(selected -> selected)
        .toList();
  }

  private static Stream<TitleSelector> selectLowest(
      Map<TitleSelector, Long> timesMs, int maxCount) {
    return timesMs.entrySet().stream()
        .sorted(Map.Entry.comparingByValue())
        .limit(maxCount)
        .map(Map.Entry::getKey);
  }

  /** Returns false during an outage, which ends the round. */
  private boolean tryWarmTitle(TitleSelector title) {
    int retryIntervalMs =
        Math.clamp(
            2L * attempts.getOrDefault(title, NO_ATTEMPT).retryIntervalMs(),
            ROUND_INTERVAL_MS,
            MAX_RETRY_INTERVAL_MS);
    boolean hasServers = attempts.getOrDefault(title, NO_ATTEMPT).hasServers();
    try {
      hasServers =
          !cache.fetchLocation(title, InetAddress.getLoopbackAddress()).servers().isEmpty();
      if (hasServers) {
        retryIntervalMs = ROUND_INTERVAL_MS;
      }
      return true;
    } catch (HttpError e) {
      return e.getStatus() != 503;
    } finally {
      attempts.put(title, new Attempt(clockMs.getAsLong(), retryIntervalMs, hasServers));
    }
  }
}
