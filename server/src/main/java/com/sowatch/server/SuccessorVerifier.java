package com.sowatch.server;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.protocol.Timing;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.content.ContentDirectory;
import com.sowatch.server.content.ContentDirectory.FileVersion;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Hashes the successors of expired titles, and confirms the intact ones to the trackers, which
 * delete no replaced title before that. A seal does not reveal decay on disk. Not thread-safe.
 */
final class SuccessorVerifier {
  private static final Duration MAX_RESULT_AGE = Duration.ofHours(1);

  /** After this time, a round starts no further file, so that its results are sent. */
  private static final Duration MAX_ROUND_DURATION = Duration.ofSeconds(10);

  /** A file that yields no piece for this long is skipped until its hashing has ended. */
  private static final int PIECE_TIMEOUT_MS = Timing.PIECE_DEADLINE_MS;

  private final ContentDirectory content;
  private final CatalogueFollower catalogue;
  private final AdminClient admin;
  private final Cache<CatalogueEntry, FileVersion> verifiedFiles =
      CacheBuilder.newBuilder().expireAfterWrite(MAX_RESULT_AGE).build();

  /** The threads that have timed out, by title id. */
  private final Map<Integer, Thread> blockedThreads = new HashMap<>();

  SuccessorVerifier(ContentDirectory content, CatalogueFollower catalogue, AdminClient admin) {
    this.content = content;
    this.catalogue = catalogue;
    this.admin = admin;
  }

  /** Runs one round. Trackers keep a confirmation only briefly, so each round repeats it. */
  void confirmSuccessors() throws IOException {
    if (catalogue.isDiverged()) {
      return; // A confirmation leads to a deletion.
    }
    long deadlineNs = System.nanoTime() + MAX_ROUND_DURATION.toNanos();
    List<CatalogueEntry> confirmed = new ArrayList<>();
    blockedThreads.values().removeIf(thread -> !thread.isAlive());
    BitSet intactIds = content.getIntactTitleIds();
    for (CatalogueEntry entry : catalogue.findSuccessors()) {
      FileVersion file = content.findVersion(entry.title().id());
      if (file == null || !intactIds.get(entry.title().id())) {
        continue;
      }
      if (!file.equals(verifiedFiles.getIfPresent(entry))
          && System.nanoTime() - deadlineNs < 0
          && !blockedThreads.containsKey(entry.title().id())) {
        verifyFile(entry, file);
      }
      if (file.equals(verifiedFiles.getIfPresent(entry))) {
        confirmed.add(entry);
      }
    }
    for (List<CatalogueEntry> batch :
        Lists.partition(confirmed, SignedTitleRecord.MAX_BATCH_SIZE)) {
      admin.confirmIntactTitles(batch);
    }
  }

  /** Hashes on another thread, so that a hung file delays no other title's confirmation. */
  private void verifyFile(CatalogueEntry entry, FileVersion file) throws InterruptedIOException {
    int titleId = entry.title().id();
    var hasProgress = new AtomicBoolean(true);
    Thread thread =
        Thread.ofPlatform()
            .name("successor-verifier")
            .daemon()
            .start(() -> {
              if (content.verifyTitle(titleId, () -> hasProgress.set(true))) {
                verifiedFiles.put(entry, file);
              }
            });
    try {
      while (hasProgress.getAndSet(false)) {
        if (thread.join(Duration.ofMillis(PIECE_TIMEOUT_MS))) {
          return;
        }
      }
      blockedThreads.put(titleId, thread);
    } catch (InterruptedException e) {
      // Interrupting a blocked channel would block this thread too.
      Thread.ofPlatform().daemon().start(thread::interrupt);
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while hashing title " + titleId);
    }
  }
}
