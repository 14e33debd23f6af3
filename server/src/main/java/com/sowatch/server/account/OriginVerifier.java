package com.sowatch.server.account;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.catalogue.OriginDownload;
import com.sowatch.source.net.LogThrottle;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hashes the successors of expired titles on their origins, one at a time, and confirms the intact
 * ones to the trackers, which delete no replaced title before a confirmation. Thread-safe.
 */
final class OriginVerifier implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(OriginVerifier.class);

  /** Trackers keep a confirmation for 5 s. */
  private static final int ROUND_INTERVAL_MS = 1_000;

  private static final Duration MAX_RESULT_AGE = Duration.ofSeconds(20);
  private static final long MIN_BACKOFF_MS = 10_000;
  private static final long MAX_BACKOFF_MS = 6 * 3_600_000;

  /** A move starts a new verification. */
  private record Successor(CatalogueEntry entry, TitleOrigins origins) {}

  private record Backoff(long endMs, long durationMs) {}

  private final AdminClient admin;
  private final CatalogueFollower catalogue;
  private final OriginDownload.Settings settings;
  private final LogThrottle throttle = new LogThrottle();
  private final Cache<Successor, Boolean> intactSuccessors =
      CacheBuilder.newBuilder().expireAfterWrite(MAX_RESULT_AGE).build();
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().name("origin-verifier").daemon().factory());
  private volatile Set<Successor> successors = Set.of();

  /** Owned by {@link #verifySuccessors}. */
  private final Map<Successor, Backoff> backoffs = new HashMap<>();

  OriginVerifier(AdminClient admin, CatalogueFollower catalogue, OriginDownload.Settings settings) {
    this.admin = admin;
    this.catalogue = catalogue;
    this.settings = settings;
    for (Runnable task : List.<Runnable>of(this::confirmSuccessors, this::verifySuccessors)) {
      var _ =
          executor.scheduleWithFixedDelay(
              task, ROUND_INTERVAL_MS, ROUND_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void confirmSuccessors() {
    try {
      // A confirmation leads to a deletion.
      successors = catalogue.isDiverged() ? Set.of() : findSuccessors();
      List<CatalogueEntry> entries =
          intactSuccessors.asMap().keySet().stream()
              .filter(successors::contains)
              .map(Successor::entry)
              .toList();
      for (List<CatalogueEntry> batch :
          Iterables.partition(entries, SignedTitleRecord.MAX_BATCH_SIZE)) {
        admin.confirmIntactOrigins(batch);
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("Cannot confirm intact origins", e);
    }
  }

  private Set<Successor> findSuccessors() {
    return catalogue.findSuccessors().stream()
        .map(catalogue.getEffectiveRecords()::findOriginRecord)
        .filter(Objects::nonNull)
        .map(each -> new Successor(each.record().entry(), Objects.requireNonNull(each.origins())))
        .collect(Collectors.toSet());
  }

  private void verifySuccessors() {
    backoffs.keySet().retainAll(successors);
    for (Successor successor : successors) {
      Backoff backoff = backoffs.get(successor);
      if (executor.isShutdown() || !catalogue.isCurrent()) {
        return;
      }
      if ((backoff == null || MonotonicClock.readMs() >= backoff.endMs)
          && intactSuccessors.getIfPresent(successor) == null) {
        verifySuccessor(successor);
        // Also after a success, since the trackers may count a retention from a later time.
        long durationMs =
            backoff == null ? MIN_BACKOFF_MS : Math.min(MAX_BACKOFF_MS, 2 * backoff.durationMs);
        backoffs.put(successor, new Backoff(MonotonicClock.readMs() + durationMs, durationMs));
      }
    }
  }

  private void verifySuccessor(Successor successor) {
    if (!successors.contains(successor)) {
      return;
    }
    try (var download = new OriginDownload(admin, successor.entry, successor.origins, settings)) {
      for (int piece = 0; piece < download.getManifest().getPieceCount(); piece++) {
        if (!successors.contains(successor)) {
          return; // Another follower has confirmed it, or the catalogue has changed.
        }
        var _ = download.fetchPiece(piece);
      }
      intactSuccessors.put(successor, true);
    } catch (IOException | RuntimeException e) {
      if (!executor.isShutdown() && throttle.tryAcquire()) {
        LOGGER.warn(
            "Cannot verify title \"{}\" on its origins, so the title that it replaced stays: {}",
            successor.entry.name(),
            e.getMessage());
      }
    }
  }
}
