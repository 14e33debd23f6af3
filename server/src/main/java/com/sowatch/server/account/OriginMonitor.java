package com.sowatch.server.account;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.OriginFaults;
import com.sowatch.admin.TitleLocation;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.server.origin.OriginReader;
import com.sowatch.server.origin.OriginSigner;
import com.sowatch.source.origin.HostPolicy;
import com.sowatch.source.origin.OriginClient;
import com.sowatch.source.origin.OriginException;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a piece from each origin of a title when a viewer reports that one has failed, since the
 * fault may be the viewer's own. It reports what it finds to the trackers, and repeats the check
 * until that passes. Thread-safe.
 */
final class OriginMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(OriginMonitor.class);

  /** Between the checks of one title, so that viewers cannot direct much traffic at an origin. */
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

  private static final int MAX_CONCURRENT_CHECK_COUNT = 4;
  private static final int ATTEMPT_COUNT = 2;

  /** Returns where a title is now, or null if it is replaced or no longer delivered. */
  interface Locator {
    @Nullable TitleLocation findLocation(CatalogueEntry entry)
        throws IOException, InterruptedException;
  }

  /** {@code isSigned} if the reporting viewers' application signs the URLs itself. */
  private record Finding(int piece, boolean isSigned, List<OriginFaults.Fault> faults) {
    boolean hasOtherSource() {
      return faults.stream().allMatch(OriginFaults.Fault::hasOtherSource);
    }
  }

  private final AdminClient admin;
  private final String reporterId;
  private final Locator locator;
  private final MetadataCache metadata;
  private final OriginSigner signer;
  private final OriginClient.Settings settings;
  private final Map<CatalogueEntry, Finding> findings = new ConcurrentHashMap<>();
  private final Cache<CatalogueEntry, Boolean> checkedTitles =
      CacheBuilder.newBuilder().expireAfterWrite(CHECK_INTERVAL).build();
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_CHECK_COUNT);
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          MAX_CONCURRENT_CHECK_COUNT + 2,
          Thread.ofPlatform().name("origin-check").daemon().factory());
  private boolean hasReportedFaults;

  OriginMonitor(
      AdminClient admin,
      String reporterId,
      Locator locator,
      MetadataCache metadata,
      OriginSigner signer,
      OriginClient.Settings settings) {
    this.admin = admin;
    this.reporterId = reporterId;
    this.locator = locator;
    this.metadata = metadata;
    this.signer = signer;
    this.settings = settings;
    long intervalMs = CHECK_INTERVAL.toMillis();
    var _ =
        executor.scheduleWithFixedDelay(
            () ->
                findings.forEach(
                    (entry, finding) -> checkTitle(entry, finding.piece, finding.isSigned)),
            intervalMs,
            intervalMs,
            TimeUnit.MILLISECONDS);
    // By itself, since the checks of silent origins can outlast a report's lifetime.
    var _ =
        executor.scheduleWithFixedDelay(
            this::reportFaults, intervalMs, intervalMs, TimeUnit.MILLISECONDS);
  }

  /** Does nothing while too many checks run. Viewers repeat their reports. */
  void requestCheck(CatalogueEntry entry, int piece, boolean isSigned) {
    if (checkedTitles.getIfPresent(entry) == null && permits.tryAcquire()) {
      checkedTitles.put(entry, true);
      executor.execute(() -> {
        try {
          Finding previous = findings.get(entry);
          checkTitle(entry, piece, isSigned && (previous == null || previous.isSigned));
        } finally {
          permits.release();
        }
      });
    }
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void checkTitle(CatalogueEntry entry, int piece, boolean isSigned) {
    try {
      var finding = new Finding(piece, isSigned, findFaults(entry, piece, isSigned));
      Finding previous = findings.get(entry);
      // An intact piece says nothing about another one that was faulty.
      if (previous == null
          ? finding.faults.isEmpty() || !reserveCapacity(finding)
          : previous.equals(finding)
              || (previous.piece != piece && finding.faults.size() <= previous.faults.size())) {
        return;
      }
      if (finding.faults.isEmpty()) {
        findings.remove(entry);
        LOGGER.info("The origins of title {} are no longer faulty", entry.title().id());
      } else {
        findings.put(entry, finding);
        finding.faults.forEach(fault -> LOGGER.warn("Faulty origin: {}", fault.message()));
      }
      reportFaults();
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("Cannot check the origins of title {}", entry.title().id(), e);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  /** A title without any source displaces one that has another. */
  private boolean reserveCapacity(Finding finding) {
    return findings.size() < OriginFaults.MAX_FAULT_COUNT
        || (!finding.hasOtherSource()
            && findings.entrySet().stream()
                .filter(each -> each.getValue().hasOtherSource())
                .findAny()
                .map(each -> findings.remove(each.getKey()))
                .isPresent());
  }

  private List<OriginFaults.Fault> findFaults(CatalogueEntry entry, int piece, boolean isSigned)
      throws IOException, InterruptedException {
    TitleLocation location = locator.findLocation(entry);
    TitleOrigins origins = location == null ? null : location.origins();
    if (location == null || origins == null) {
      return List.of();
    }
    MetadataCache.Content content = metadata.loadContent(entry.manifestDigest());
    List<String> messages = new ArrayList<>();
    try (var client = new OriginClient(HostPolicy.forOrigins(origins), settings)) {
      for (URI url : origins.urls()) {
        try {
          var _ =
              new OriginReader(client, url, signer, ATTEMPT_COUNT)
                  .readPiece(content.manifest(), content.files(), piece);
        } catch (OriginException e) {
          // Without the application's signature, a healthy origin may refuse in any way.
          if (!isSigned || e.getFault() == OriginException.Fault.UNAVAILABLE) {
            messages.add("title \"%s\": its origin %s".formatted(entry.name(), e.getMessage()));
          }
        }
      }
    }
    boolean hasOtherSource =
        messages.size() < origins.urls().size() || !location.servers().isEmpty();
    return messages.stream()
        .map(message -> new OriginFaults.Fault(message, hasOtherSource))
        .toList();
  }

  private synchronized void reportFaults() {
    List<OriginFaults.Fault> faults =
        findings.values().stream()
            .flatMap(finding -> finding.faults.stream())
            .sorted(Comparator.comparing(OriginFaults.Fault::hasOtherSource))
            .limit(OriginFaults.MAX_FAULT_COUNT)
            .toList();
    try {
      if (hasReportedFaults || !faults.isEmpty()) {
        admin.sendUnguardedJson(
            "POST", OriginFaults.PATH, new OriginFaults(reporterId, faults), Boolean.class);
        hasReportedFaults = !faults.isEmpty();
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot report faulty origins", e);
    }
  }
}
