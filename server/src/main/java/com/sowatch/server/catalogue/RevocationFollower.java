package com.sowatch.server.catalogue;

import com.google.common.collect.Lists;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.Revocation;
import com.sowatch.admin.RevocationPoll;
import com.sowatch.admin.RevocationUpdate;
import com.sowatch.protocol.TitleState;
import com.sowatch.protocol.auth.RevokedSubjects;
import com.sowatch.server.catalogue.RevocationCopy.Content;
import com.sowatch.source.http.SubjectStates;
import com.sowatch.source.net.LogThrottle;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a stored copy of the revoked subjects. It drops a revocation only after returning it to the
 * trackers, which restore it unless it was undone. While its polls fail, it takes the states that
 * arrive on the paths of withdrawals. Thread-safe.
 */
public final class RevocationFollower implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(RevocationFollower.class);
  private static final int MIN_POLL_INTERVAL_MS = 3_000;
  private static final int MAX_POLL_INTERVAL_MS = 5_000;

  /** Until the first update, and before the poll that confirms a stored copy to an operator. */
  private static final int SHORT_POLL_INTERVAL_MS = 500;

  private static final int FIRST_UPDATE_TIMEOUT_MS = 2_000;

  private final AdminClient admin;
  private final @Nullable StoredCopy<Content> file;
  private final LogThrottle throttle = new LogThrottle();
  private final Thread thread = Thread.ofVirtual().unstarted(this::pollUntilInterrupted);
  private final CountDownLatch firstUpdate = new CountDownLatch(1);
  private final boolean hasCopy;
  private volatile RevocationCopy copy;
  private volatile long currentUntilMs = Long.MIN_VALUE;
  private volatile Runnable storageListener = () -> {};

  // Owned by the polling thread.
  private final PollBackoff backoff = new PollBackoff();
  private String checkedVersion = "";

  private RevocationFollower(AdminClient admin, @Nullable Path catalogueFile) {
    this.admin = admin;
    file =
        catalogueFile == null
            ? null
            : new StoredCopy<>(
                catalogueFile.resolveSibling(catalogueFile.getFileName() + ".revocations"),
                "sowatch-revocations/1",
                Content.class);
    Content stored = file == null ? null : file.readOrQuarantine();
    hasCopy = stored != null;
    copy = new RevocationCopy(Objects.requireNonNullElse(stored, Content.EMPTY));
  }

  /** Starts polling. The copy is stored beside {@code catalogueFile}, if that is set. */
  public static RevocationFollower start(AdminClient admin, @Nullable Path catalogueFile) {
    var follower = new RevocationFollower(admin, catalogueFile);
    follower.thread.start();
    return follower;
  }

  public RevokedSubjects getSubjects() {
    return copy.subjects;
  }

  public SubjectStates getSubjectStates() {
    return copy.subjectStates;
  }

  /** Returns the sequence of the latest write that a poll has brought. */
  public long getPolledSequence() {
    return copy.content.sequence();
  }

  /** Returns whether a tracker that follows the control leader has answered recently. */
  public boolean isCurrent() {
    return MonotonicClock.readMs() < currentUntilMs;
  }

  /**
   * Applies states from outside the polls. {@code isCurrent} says that a current tracker sent them.
   */
  public void applyStates(List<TitleState> states, boolean isCurrent) {
    updateCopy(old -> old.applyStates(states, isCurrent));
  }

  /**
   * Waits briefly for the first update since the start, and returns whether grants may go ahead.
   * They may if no tracker has been reached, or with a stored copy, for which no caller waits
   * again.
   */
  public boolean awaitFirstUpdate() throws InterruptedException {
    if (!admin.hasReachedTracker()
        || firstUpdate.await(FIRST_UPDATE_TIMEOUT_MS, TimeUnit.MILLISECONDS)) {
      return true;
    }
    if (hasCopy) {
      firstUpdate.countDown();
    }
    return hasCopy;
  }

  /** Returns the version of the list that a restart would read; without a file, the current one. */
  String getStoredVersion() {
    Content stored = file == null ? copy.content : file.getDurableContent();
    return stored == null ? "" : stored.version();
  }

  /** {@code listener} runs when {@link #getStoredVersion} may have changed. */
  void setStorageListener(Runnable listener) {
    if (file == null) {
      storageListener = listener;
    } else {
      file.setWriteListener(listener);
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    try {
      thread.join();
      if (file != null) {
        file.flushContent();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void pollUntilInterrupted() {
    try {
      while (true) {
        Content previous = copy.content;
        long minDelayMs = 0;
        try {
          pollRevocations();
          backoff.recordSuccess();
          firstUpdate.countDown();
        } catch (IOException | RuntimeException e) {
          minDelayMs = backoff.computeDelayMs(e);
          if (!thread.isInterrupted() && throttle.tryAcquire()) {
            LOGGER.warn("Cannot learn of revoked subjects: {}", e.getMessage());
          }
        }
        boolean isChanged = !copy.content.equals(previous);
        if (file != null) {
          file.startFlush();
        }
        int delayMs =
            isChanged || firstUpdate.getCount() > 0
                ? SHORT_POLL_INTERVAL_MS
                : ThreadLocalRandom.current().nextInt(MIN_POLL_INTERVAL_MS, MAX_POLL_INTERVAL_MS);
        Thread.sleep(Math.max(delayMs, minDelayMs));
      }
    } catch (InterruptedException e) {
      LOGGER.debug("The polls of the revocations have ended");
    }
  }

  private void pollRevocations() throws IOException {
    boolean isStored = file != null && !file.hasPendingContent();
    Content known = copy.content;
    RevocationUpdate update =
        admin.pollRevocations(new RevocationPoll(known.version(), isStored, List.of()));
    List<Revocation> received = update.revocations();
    if (received != null && (update.isCurrent() || update.sequence() > known.sequence())) {
      applyList(known, update, received);
    }
    if (update.isCurrent()) {
      updateCopy(RevocationCopy::discardLaterStates);
      currentUntilMs = MonotonicClock.readMs() + 2 * MAX_POLL_INTERVAL_MS;
      firstUpdate.countDown();
      reportLostUndos(update.version());
    }
  }

  private void applyList(Content known, RevocationUpdate update, List<Revocation> received)
      throws IOException {
    Set<String> receivedIds = new HashSet<>(Lists.transform(received, Revocation::id));
    List<Revocation> missing =
        known.revocations().stream().filter(each -> !receivedIds.contains(each.id())).toList();
    if (update.isCurrent() && missing.isEmpty()) {
      updateCopy(old -> old.replaceList(update.version(), update.sequence(), received));
      return;
    }
    // New revocations bind even if the trackers cannot decide about the missing ones now.
    Map<String, Revocation> union = new LinkedHashMap<>();
    List.of(missing, received).forEach(list -> list.forEach(each -> union.put(each.id(), each)));
    long sequence = Math.max(known.sequence(), update.sequence());
    updateCopy(old -> old.replaceList("", sequence, List.copyOf(union.values())));
    if (update.isCurrent()) {
      Set<String> pendingIds = new HashSet<>();
      for (List<Revocation> batch : Lists.partition(missing, RevocationPoll.MAX_MISSING_COUNT)) {
        pendingIds.addAll(returnRevocations(batch));
      }
      // The operator's decision changes the version, and they are then returned again.
      if (pendingIds.size() == missing.size()) {
        updateCopy(old ->
            old.replaceList(update.version(), update.sequence(), List.copyOf(union.values())));
      }
    }
  }

  /** Drops those of {@code batch} that have ended, and returns the ids that await a decision. */
  private List<String> returnRevocations(List<Revocation> batch) throws IOException {
    RevocationUpdate update = admin.pollRevocations(new RevocationPoll("", false, batch));
    if (!update.isCurrent()) {
      return List.of();
    }
    if (!update.rejectedSubjects().isEmpty()) {
      LOGGER.warn(
          "These revocations of another cluster_id or a removed key end: {}",
          update.rejectedSubjects());
    }
    Set<String> endedIds = new HashSet<>(Lists.transform(batch, Revocation::id));
    Objects.requireNonNull(update.revocations()).forEach(each -> endedIds.remove(each.id()));
    update.pendingIds().forEach(endedIds::remove);
    updateCopy(old -> old.endRevocations(endedIds));
    return update.pendingIds();
  }

  /** The trackers only mark these for the operator, since a follower must end no revocation. */
  private void reportLostUndos(String version) throws IOException {
    if (!version.equals(checkedVersion)) {
      for (List<String> ids :
          Lists.partition(copy.findRevivedIds(), RevocationPoll.MAX_MISSING_COUNT)) {
        admin.reportLostUndos(ids);
      }
      checkedVersion = version;
    }
  }

  private synchronized void updateCopy(UnaryOperator<RevocationCopy> change) {
    RevocationCopy previous = copy;
    RevocationCopy changed = change.apply(previous);
    copy = changed;
    if (changed.content.equals(previous.content)) {
      return;
    }
    if (file == null) {
      storageListener.run();
    } else if (changed.subjectStates.version() + previous.subjectStates.version() > 0) {
      file.setPendingContent(changed.content);
      file.startFlush();
    }
  }
}
