package com.sowatch.server.catalogue;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueChanges;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.source.net.LogThrottle;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the trackers for the catalogue's changes. A record never goes back to an older version, and
 * what a restored catalogue lacks is returned to it. Thread-safe.
 */
public final class CatalogueFollower implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogueFollower.class);

  /** With the 30 s that an admitted upload may last, well within a withdrawal's 60 s. */
  private static final int MAX_POLL_INTERVAL_MS = 5_000;

  /** The trackers may be returning from a restore, and wait only briefly for lost records. */
  private static final int MAX_RETRY_INTERVAL_MS = 1_000;

  private static final int MIN_POLL_INTERVAL_MS = 500;

  /** After a key rotation, every follower needs new signatures. They spread over this time. */
  private static final int RESIGNING_SPREAD_MS = 600_000;

  private final AdminClient admin;
  private final @Nullable CatalogueFile file;
  private final Map<Integer, SignedTitleRecord> records = new ConcurrentHashMap<>();
  private final Semaphore pollRequests = new Semaphore(0);
  private volatile CountDownLatch nextPoll = new CountDownLatch(1);
  private final LogThrottle throttle = new LogThrottle();
  private final Thread thread = Thread.ofVirtual().unstarted(this::pollUntilInterrupted);

  // Owned by the polling thread.
  private long revision;
  private int checksum;
  private int keyId;
  private long resigningMs = Long.MAX_VALUE;
  private boolean isChanged;

  /** {@code storedCopy}, if set, keeps the records across restarts. */
  public CatalogueFollower(AdminClient admin, @Nullable Path storedCopy) {
    this.admin = admin;
    file = storedCopy == null ? null : new CatalogueFile(storedCopy);
    CatalogueFile.Content content = file == null ? null : file.readContent();
    if (content != null) {
      content.records().forEach(this::mergeRecord);
      revision = content.revision();
      keyId = content.keyId();
      isChanged = false;
    }
  }

  /** Starts polling, and waits at most {@code timeout} for the first poll to succeed or fail. */
  public void startPolling(Duration timeout) {
    CountDownLatch firstPoll = nextPoll;
    thread.start();
    awaitPoll(firstPoll, timeout);
  }

  /**
   * Polls within a second, and waits at most {@code timeout} for it. A withdrawal may have been
   * undone.
   */
  public void requestPoll(Duration timeout) {
    CountDownLatch poll = nextPoll;
    if (pollRequests.availablePermits() == 0) {
      pollRequests.release();
    }
    awaitPoll(poll, timeout);
  }

  public @Nullable TitleRecord findRecord(int titleId) {
    SignedTitleRecord signed = records.get(titleId);
    return signed == null ? null : signed.record();
  }

  /** Returns whether the title is known to be withdrawn or deleted. */
  public boolean isUnavailable(int titleId) {
    TitleRecord record = findRecord(titleId);
    return record != null && !record.isAvailable();
  }

  public List<TitleRecord> listRecords() {
    return records.values().stream().map(SignedTitleRecord::record).toList();
  }

  @Override
  public void close() {
    thread.interrupt();
    try {
      thread.join();
      saveRecords();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns whether the tracker that answered is current. */
  private boolean pollChanges() throws IOException {
    CatalogueChanges last = fetchChanges(revision, this::mergeRecord);
    if (!last.isCurrent()) {
      admin.preferNextTracker();
      return false;
    }
    long nowMs = MonotonicClock.readMs();
    if (revision == 0) {
      keyId = last.keyId();
    } else if (last.keyId() != keyId && resigningMs == Long.MAX_VALUE) {
      resigningMs = nowMs + ThreadLocalRandom.current().nextInt(RESIGNING_SPREAD_MS);
    }
    revision = last.revision();
    if (last.checksum() != checksum || nowMs >= resigningMs) {
      reconcileRecords();
    }
    return true;
  }

  private static void awaitPoll(CountDownLatch poll, Duration timeout) {
    try {
      var _ = poll.await(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void pollUntilInterrupted() {
    try {
      while (true) {
        CountDownLatch poll = nextPoll;
        nextPoll = new CountDownLatch(1);
        pollRequests.drainPermits();
        int maxDelayMs = MAX_RETRY_INTERVAL_MS;
        try {
          maxDelayMs = pollChanges() ? MAX_POLL_INTERVAL_MS : maxDelayMs;
        } catch (IOException | RuntimeException e) {
          if (!thread.isInterrupted() && throttle.tryAcquire()) {
            LOGGER.warn("Cannot learn of withdrawn titles: {}", e.getMessage());
          }
        }
        poll.countDown();
        saveRecords();
        int delayMs = ThreadLocalRandom.current().nextInt(maxDelayMs * 3 / 5, maxDelayMs);
        Thread.sleep(MIN_POLL_INTERVAL_MS);
        var _ = pollRequests.tryAcquire(delayMs - MIN_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      LOGGER.debug("The polls of the catalogue have ended");
    }
  }

  private void saveRecords() {
    if (file != null && isChanged) {
      file.writeContent(new CatalogueFile.Content(revision, keyId, List.copyOf(records.values())));
      isChanged = Thread.currentThread().isInterrupted();
    }
  }

  /** Compares the whole catalogue, since a restore has made revisions meaningless. */
  private void reconcileRecords() throws IOException {
    Map<Integer, SignedTitleRecord> remote = new HashMap<>();
    CatalogueChanges last = fetchChanges(0, signed -> remote.put(signed.record().getId(), signed));
    remote.values().forEach(this::mergeRecord);
    List<SignedTitleRecord> lost = new ArrayList<>(records.values());
    lost.removeIf(signed -> signed.equals(remote.get(signed.record().getId())));
    lost.sort(Comparator.comparingInt(signed -> signed.record().getId()));
    for (int start = 0; start < lost.size(); start += SignedTitleRecord.MAX_BATCH_SIZE) {
      int end = Math.min(lost.size(), start + SignedTitleRecord.MAX_BATCH_SIZE);
      for (int rejectedId : admin.returnRecords(lost.subList(start, end))) {
        // The record is from another cluster, or from a key that has been removed.
        replaceRecord(rejectedId, remote.get(rejectedId));
      }
    }
    revision = last.revision();
    keyId = last.keyId();
    resigningMs = Long.MAX_VALUE;
  }

  /** Returns the last page. */
  private CatalogueChanges fetchChanges(long afterRevision, Consumer<SignedTitleRecord> consumer)
      throws IOException {
    CatalogueChanges page = null;
    do {
      page = admin.fetchCatalogueChanges(page == null ? afterRevision : page.revision());
      page.records().forEach(consumer);
    } while (!page.isLast());
    return page;
  }

  private void mergeRecord(SignedTitleRecord signed) {
    TitleRecord record = signed.record();
    TitleRecord known = findRecord(record.getId());
    if (known == null || !known.isNewerThan(record) || !known.entry().equals(record.entry())) {
      replaceRecord(record.getId(), signed);
    }
  }

  private void replaceRecord(int titleId, @Nullable SignedTitleRecord signed) {
    SignedTitleRecord previous =
        signed == null ? records.remove(titleId) : records.put(titleId, signed);
    checksum += computeChecksum(signed) - computeChecksum(previous);
    if (signed == null || !signed.equals(previous)) {
      isChanged = true;
    }
  }

  private static int computeChecksum(@Nullable SignedTitleRecord signed) {
    return signed == null ? 0 : signed.record().computeChecksum();
  }
}
