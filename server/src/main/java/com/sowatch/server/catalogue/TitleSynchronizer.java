package com.sowatch.server.catalogue;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleLocation;
import com.sowatch.admin.TitleNames;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.auth.AccessKeys;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.server.content.ContentDirectory.FileVersion;
import com.sowatch.server.content.TitleCopier;
import com.sowatch.source.net.LogThrottle;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.storage.FileStamp;
import java.io.IOException;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a server's content directory in line with the catalogue: it deletes the files of deleted
 * titles, and copies the selected titles that it lacks from other servers or from origins. While
 * the catalogue has diverged, it only adds files, and an imported deletion only renames one.
 */
public final class TitleSynchronizer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TitleSynchronizer.class);

  /** A server allows one requester 8 direct uploads. */
  private static final int COPY_THREAD_COUNT = 4;

  private static final int ROUND_INTERVAL_MS = 1_000;
  private static final int CLEANUP_ROUND_COUNT = 10;
  private static final int MIN_BACKOFF_MS = 2_000;
  private static final int MAX_BACKOFF_MS = 120_000;

  /** The timeout doubles with a copy's failures, so that a slow path eventually succeeds. */
  private static final int MIN_TIMEOUT_MS = 4_000;

  private static final int MAX_TIMEOUT_MS = 32_000;

  /**
   * The server's part in copying.
   *
   * @param namePattern matches the NFC names of the titles to copy
   * @param address locates the server, so that it copies from the nearest others
   * @param fileVersions the file that is known under a title id, or null. A damaged one has no
   *     digest
   * @param isScanned false for a title whose file could block a copying thread
   */
  public record Settings(
      Pattern namePattern,
      long serverId,
      InetAddress address,
      Supplier<AccessKeys> accessKeys,
      IntFunction<@Nullable FileVersion> fileVersions,
      IntPredicate isScanned,
      OriginDownload.Settings origins) {}

  /** A completed deletion. It is repeated for a file that appears or changes. */
  private record Deletion(CatalogueEntry entry, @Nullable FileVersion file, boolean keepsFile) {}

  private record Confirmation(Deletion deletion, BooleanSupplier isComplete) {}

  private record Backoff(long endMs, int durationMs) {}

  private final CatalogueFollower catalogue;
  private final AdminClient admin;
  private final TitleCopier copier;
  private final Settings settings;
  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("title-copier").daemon().factory());
  private final LogThrottle throttle = new LogThrottle();

  /** The newest title goes first, so a premiere does not wait for a back catalogue. */
  private final PriorityBlockingQueue<Integer> queue =
      new PriorityBlockingQueue<>(16, Comparator.<Integer>reverseOrder());

  private final Set<Integer> pendingIds = ConcurrentHashMap.newKeySet();

  private final Map<Integer, Backoff> backoffs = new ConcurrentHashMap<>();
  private final Map<Integer, Deletion> deletions = new ConcurrentHashMap<>();
  private final Map<Integer, Confirmation> unconfirmedDeletions = new HashMap<>();
  private final AtomicBoolean isCleaningUp = new AtomicBoolean();
  private final UnavailableOriginLimiter originLimiter = new UnavailableOriginLimiter();
  private final UnusedFiles unusedFiles;

  public TitleSynchronizer(
      CatalogueFollower catalogue, AdminClient admin, TitleCopier copier, Settings settings) {
    this.catalogue = catalogue;
    this.admin = admin;
    this.copier = copier;
    this.settings = settings;
    unusedFiles = new UnusedFiles(catalogue, copier.createRenamer(), settings, this::startTask);
    executor.execute(this::planUntilInterrupted);
    for (int i = 0; i < COPY_THREAD_COUNT; i++) {
      executor.execute(this::copyUntilInterrupted);
    }
  }

  /** Returns the number of titles whose copy or deletion has failed, and is still due. */
  public long countFailedTitles() {
    return backoffs.keySet().stream().filter(this::isOutstanding).count();
  }

  private boolean isOutstanding(int titleId) {
    TitleRecord record = findRecord(titleId);
    FileVersion file = settings.fileVersions.apply(titleId);
    boolean isDeleted = record != null && record.state() == TitleRecord.State.DELETED;
    return isDeleted ? file != null : (isSelected(record) && !isComplete(record, file));
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void planUntilInterrupted() {
    try {
      for (long round = 0; ; round++) {
        if (round % CLEANUP_ROUND_COUNT == 0 && isCleaningUp.compareAndSet(false, true)) {
          startTask(() -> {
            deleteOrphanedFiles();
            isCleaningUp.set(false);
          });
        }
        Set<Integer> busyIds = unusedFiles.renameFiles(round % CLEANUP_ROUND_COUNT == 0);
        for (TitleRecord record : catalogue.getCopy().getFollowedRecords()) {
          if (!busyIds.contains(record.getId())) {
            planTitle(record, settings.fileVersions.apply(record.getId()));
          }
        }
        Thread.sleep(ROUND_INTERVAL_MS);
      }
    } catch (InterruptedException e) {
      LOGGER.debug("The synchronization of titles has ended");
    }
  }

  private void planTitle(TitleRecord record, @Nullable FileVersion file) {
    int titleId = record.getId();
    if (pendingIds.contains(titleId) || isBackingOff(titleId)) {
      return;
    }
    CatalogueEntry entry = record.entry();
    if (record.state() == TitleRecord.State.DELETED) {
      var deletion = new Deletion(entry, file, catalogue.getCopy().keepsFile(titleId));
      if (!deletion.equals(deletions.get(titleId))
          && !catalogue.isDiverged()
          && isConfirmed(deletion, record)) {
        unconfirmedDeletions.remove(titleId);
        startDeletion(deletion);
      }
      return;
    }
    unconfirmedDeletions.remove(titleId);
    if (!isComplete(record, file)
        && isSelected(record)
        && settings.isScanned.test(titleId)
        && (file == null || !catalogue.isDiverged())) {
      pendingIds.add(titleId);
      queue.add(titleId);
    }
  }

  static boolean isComplete(@Nullable TitleRecord record, @Nullable FileVersion file) {
    return record != null && file != null && record.entry().manifestDigest().equals(file.digest());
  }

  private boolean isSelected(@Nullable TitleRecord record) {
    return record != null
        && record.isAvailable()
        && settings.namePattern.matcher(TitleNames.normalizeName(record.entry().name())).matches();
  }

  private @Nullable TitleRecord findRecord(int titleId) {
    return catalogue.getCopy().findFollowedRecord(titleId);
  }

  private void deleteOrphanedFiles() {
    try {
      copier.deleteOrphanedFiles(
          titleId -> isComplete(findRecord(titleId), settings.fileVersions.apply(titleId)),
          titleId -> isSelected(findRecord(titleId)));
    } catch (IOException | RuntimeException e) {
      if (!executor.isShutdown() && throttle.tryAcquire()) {
        LOGGER.warn("Cannot delete the files of interrupted copies: {}", e.toString());
      }
    }
  }

  /** A stored deletion may be one that the trackers have lost. */
  private boolean isConfirmed(Deletion deletion, TitleRecord record) {
    Confirmation confirmation = unconfirmedDeletions.get(record.getId());
    if (confirmation == null || !confirmation.deletion.equals(deletion)) {
      confirmation = new Confirmation(deletion, catalogue.requestConfirmation());
      unconfirmedDeletions.put(record.getId(), confirmation);
    }
    return confirmation.isComplete.getAsBoolean()
        && !catalogue.isDiverged()
        && record.equals(findRecord(record.getId()));
  }

  private void startDeletion(Deletion deletion) {
    int titleId = deletion.entry().title().id();
    pendingIds.add(titleId);
    startTask(() -> {
      deleteTitle(deletion);
      pendingIds.remove(titleId);
    });
  }

  /** Waits only briefly, so that a hung file delays no other title. */
  private void startTask(Runnable task) {
    var ended = new CountDownLatch(1);
    try {
      executor.execute(() -> {
        task.run();
        ended.countDown();
      });
      var _ = ended.await(ROUND_INTERVAL_MS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException | RejectedExecutionException _) {
      Thread.currentThread().interrupt();
    }
  }

  private void deleteTitle(Deletion deletion) {
    CatalogueEntry entry = deletion.entry();
    int titleId = entry.title().id();
    try {
      Backoff backoff = backoffs.get(titleId);
      if (backoff != null && backoff.durationMs > 2 * MIN_BACKOFF_MS) {
        copier.quarantineUnreadableFile(entry); // The first read errors may be transient.
      }
      if (deletion.keepsFile) {
        copier.createRenamer().discardFile(entry, false);
      } else if (copier.deleteTitle(entry)) {
        LOGGER.info("Deleted the file of title {}", titleId);
      }
      deletions.put(titleId, deletion);
    } catch (IOException | RuntimeException e) {
      recordFailure("delete", titleId, e);
    }
  }

  private void copyUntilInterrupted() {
    try {
      while (true) {
        int titleId = queue.take();
        try {
          copyTitle(titleId);
          backoffs.remove(titleId);
        } catch (IOException | RuntimeException e) {
          recordFailure("copy", titleId, e);
        }
        pendingIds.remove(titleId);
      }
    } catch (InterruptedException e) {
      LOGGER.debug("The copying of titles has ended");
    }
  }

  private void copyTitle(int titleId) throws IOException, InterruptedException {
    TitleRecord record = findRecord(titleId);
    FileVersion file = settings.fileVersions.apply(titleId);
    FileStamp damagedStamp = file != null && file.digest() == null ? file.stamp() : null;
    if (record == null
        || !record.isAvailable()
        || copier.hasFile(record.entry(), damagedStamp)
        || (catalogue.isDiverged() && copier.isPathUsed(titleId))) {
      return;
    }
    CatalogueEntry entry = record.entry();
    Backoff backoff = backoffs.get(titleId);
    // The first failure is routine, so a drained server is asked only after two.
    TitleLocation location =
        backoff != null && backoff.durationMs > MIN_BACKOFF_MS
            ? admin.locateAllCopies(entry, settings.address)
            : admin.locateTitle(entry.name(), titleId, settings.address);
    List<ServerAddress> servers =
        location.servers().stream()
            .filter(server -> server.serverId() != settings.serverId)
            .toList();
    TitleOrigins origins = location.origins();
    // An origin's bytes cost more. After a failure, attempts choose between the two at random.
    if (origins != null
        && (servers.isEmpty() || (backoff != null && ThreadLocalRandom.current().nextBoolean()))) {
      originLimiter.runCopy(
          origins,
          () -> {
            try (var download = new OriginDownload(admin, entry, origins, settings.origins)) {
              copier.copyTitle(titleId, download.getManifest(), damagedStamp, download::fetchPiece);
            }
          });
      return;
    }
    Duration timeout =
        Duration.ofMillis(
            Math.clamp(
                backoff == null ? 0 : 2L * backoff.durationMs, MIN_TIMEOUT_MS, MAX_TIMEOUT_MS));
    try (var download = new TitleDownload(entry, servers, () -> issuePass(titleId), timeout)) {
      Manifest manifest = download.fetchManifest();
      copier.copyTitle(
          titleId, manifest, damagedStamp, piece -> download.fetchPiece(manifest, piece));
    }
  }

  private String issuePass(int titleId) {
    return settings
        .accessKeys
        .get()
        .issuePass(settings.serverId, titleId, admin.getClock().instant().plusSeconds(600));
  }

  private boolean isBackingOff(int titleId) {
    Backoff backoff = backoffs.get(titleId);
    return backoff != null && MonotonicClock.readMs() < backoff.endMs;
  }

  /** The first failure is routine: a title is registered before any server reports it. */
  private void recordFailure(String action, int titleId, Exception failure) {
    Backoff previous = backoffs.get(titleId);
    int durationMs =
        previous == null ? MIN_BACKOFF_MS : Math.min(MAX_BACKOFF_MS, 2 * previous.durationMs);
    long endMs =
        MonotonicClock.readMs() + ThreadLocalRandom.current().nextInt(durationMs / 2, durationMs);
    backoffs.put(titleId, new Backoff(endMs, durationMs));
    if (previous != null && !executor.isShutdown() && throttle.tryAcquire()) {
      LOGGER.warn("Cannot {} title {}; retrying: {}", action, titleId, failure.getMessage());
    }
  }
}
