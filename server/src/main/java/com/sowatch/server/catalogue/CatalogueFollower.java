package com.sowatch.server.catalogue;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueDownloader;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.CataloguePosition;
import com.sowatch.admin.CatalogueUpdate;
import com.sowatch.admin.FollowerState;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.auth.AccessKeys;
import com.sowatch.source.net.LogThrottle;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link CatalogueCopy} up to date by polling the trackers, and stores it. Each poll
 * confirms the withdrawals and revocations that are stored. Thread-safe.
 */
public final class CatalogueFollower implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogueFollower.class);

  /** With the 30 s that an admitted upload may last, well within a withdrawal's 60 s. */
  private static final int MAX_POLL_INTERVAL_MS = 5_000;

  /** Trackers that have lost records delay registrations only briefly for their report. */
  private static final int MAX_RETRY_INTERVAL_MS = 1_000;

  private static final int MIN_POLL_INTERVAL_MS = 500;

  /** After a key rotation, every follower needs new signatures. The downloads spread over this. */
  private static final int RESIGNING_SPREAD_MS_PER_RECORD = 15;

  private final AdminClient admin;
  private final LongSupplier clockMs;
  private final @Nullable StoredCopy<CatalogueFile.Content> file;
  private final AtomicReference<CatalogueCopy> copy;
  private final Semaphore pollRequests = new Semaphore(0);
  private volatile CountDownLatch nextPoll = new CountDownLatch(1);
  private volatile long currentUntilMs = Long.MIN_VALUE;
  private volatile long answerMs;
  private final AtomicLong startedPollCount = new AtomicLong();
  private volatile long confirmedPollNumber;
  private volatile boolean isClusterDiverged;
  private volatile boolean isCredentialRejected;
  private volatile int activeKeyId;
  private volatile @Nullable String samplePass;
  private volatile boolean isResigningSpread = true;
  private volatile Supplier<String> revocationVersion = () -> "";
  private volatile List<String> instanceIds = List.of();
  private final LogThrottle throttle = new LogThrottle();
  private final Thread thread = Thread.ofVirtual().unstarted(this::pollUntilInterrupted);

  // Owned by the polling thread.
  private final CatalogueDownloader downloader;
  private final PollBackoff backoff = new PollBackoff();
  private final VersionWitness witness;
  private final PolicyFollower policy;
  private final DivergenceReporter reporter;
  private CatalogueCopy savedCopy;
  private long resigningMs = Long.MAX_VALUE;

  /**
   * Creates a follower that has not polled yet.
   *
   * @param followerId names this process to operators, and is the same after a restart
   * @param storedCopy if set, keeps the records across restarts
   */
  public CatalogueFollower(AdminClient admin, String followerId, @Nullable Path storedCopy) {
    this(admin, followerId, storedCopy, MonotonicClock::readMs);
  }

  CatalogueFollower(
      AdminClient admin, String followerId, @Nullable Path storedCopy, LongSupplier clockMs) {
    this.admin = admin;
    downloader = new CatalogueDownloader(admin, followerId);
    this.clockMs = clockMs;
    answerMs = clockMs.getAsLong();
    reporter = new DivergenceReporter(admin, followerId);
    witness = new VersionWitness(admin, storedCopy);
    policy = new PolicyFollower(admin, storedCopy);
    file = storedCopy == null ? null : CatalogueFile.createCopy(storedCopy);
    CatalogueFile.Content content = file == null ? null : file.readOrQuarantine();
    savedCopy = new CatalogueCopy(Objects.requireNonNullElse(content, CatalogueFile.Content.EMPTY));
    copy = new AtomicReference<>(savedCopy);
    if (file != null) {
      file.setWriteListener(pollRequests::release);
    }
  }

  /** Lets the polls confirm what {@code revocations} has stored. */
  public void confirmRevocations(RevocationFollower revocations) {
    revocationVersion = revocations::getStoredVersion;
    revocations.setStorageListener(pollRequests::release);
  }

  /** Sets this process's instance id, followed by its predecessors'. Call it before polling. */
  public void setInstanceIds(List<String> ids) {
    instanceIds = ids;
  }

  /**
   * Gets new signatures at the first poll after a key rotation. Account services are few enough for
   * that, and an import needs only one follower's signatures.
   */
  public void disableResigningSpread() {
    isResigningSpread = false;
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

  /** Returns a test of whether a current tracker has confirmed the records since this call. */
  BooleanSupplier requestConfirmation() {
    long pollNumber = getStartedPollNumber();
    requestPoll(Duration.ZERO);
    return () -> isConfirmedAfter(pollNumber);
  }

  /** Returns the number of the latest poll that has started. */
  public long getStartedPollNumber() {
    return startedPollCount.get();
  }

  /** Returns whether a current tracker has answered a later poll than {@code pollNumber}. */
  public boolean isConfirmedAfter(long pollNumber) {
    return confirmedPollNumber > pollNumber;
  }

  /** Returns whether a tracker that follows the control leader has answered recently. */
  public boolean isCurrent() {
    return clockMs.getAsLong() < currentUntilMs;
  }

  /** Returns the time since any tracker answered a poll, or since the start. */
  public Duration getSilence() {
    return Duration.ofMillis(clockMs.getAsLong() - answerMs);
  }

  /** Returns whether the trackers answer, but send other followers' downloads first. */
  public boolean isWaitingForSlot() {
    return downloader.isWaitingForSlot();
  }

  /** Returns the time by which the records' retentions end. */
  public Instant readTrackerTime() {
    return admin.getClock().instant();
  }

  public CatalogueCopy getCopy() {
    return Objects.requireNonNull(copy.get());
  }

  public EffectiveRecords getEffectiveRecords() {
    return getCopy().getEffectiveRecords();
  }

  /** Returns the titles that follow a replaced title of their name whose retention has ended. */
  public Set<CatalogueEntry> findSuccessors() {
    long nowSecond = readTrackerTime().getEpochSecond();
    List<TitleRecord> records =
        getCopy().getFollowedRecords().stream()
            .filter(record -> record.state() != TitleRecord.State.DELETED)
            .toList();
    Map<String, Integer> expiredIds =
        records.stream()
            .filter(record -> !record.isCurrent() && record.deletionEpochSecond() <= nowSecond)
            .collect(
                Collectors.toMap(record -> record.entry().name(), TitleRecord::getId, Math::min));
    return records.stream()
        .filter(record -> {
          Integer expiredId = expiredIds.get(record.entry().name());
          return expiredId != null && (record.isCurrent() || expiredId < record.getId());
        })
        .map(TitleRecord::entry)
        .collect(Collectors.toSet());
  }

  public int countDivergedRecords() {
    return getCopy().getDivergedRecords().size();
  }

  /** Returns whether this or another follower has records that await the operator's decision. */
  public boolean isDiverged() {
    return isClusterDiverged || countDivergedRecords() > 0;
  }

  /** Call once the files of these discarded titles have been renamed. */
  void removeDiscardedEntries(Set<CatalogueEntry> entries) {
    copy.updateAndGet(old -> old.removeDiscardedEntries(entries));
  }

  public boolean isCredentialRejected() {
    return isCredentialRejected;
  }

  /** Returns the id of the trackers' active key, or 0 until one has answered. */
  public int getActiveKeyId() {
    return activeKeyId;
  }

  /** Returns false if {@code keys} are known to lack the trackers' active key. */
  public boolean includesActiveKey(AccessKeys keys) {
    String pass = samplePass;
    return pass != null
        ? keys.matchesSamplePass(pass)
        : activeKeyId == 0 || keys.containsKey(activeKeyId);
  }

  @Override
  public void close() {
    thread.interrupt();
    try {
      thread.join();
      saveRecords(StoredCopy::flushContent);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the longest delay before the next poll. */
  private int pollChanges() throws IOException {
    long pollNumber = startedPollCount.incrementAndGet();
    CataloguePosition position = getCopy().getContent().position();
    CatalogueUpdate update = fetchUpdate(position);
    if (!update.isCurrent()) {
      return MAX_RETRY_INTERVAL_MS;
    }
    confirmedPollNumber = pollNumber;
    witness.mergeVersions(update.versions());
    Set<SignedTitleRecord> resolved =
        reporter.reportRecords(getCopy(), update, clockMs.getAsLong());
    // An imported withdrawal must arrive as the trackers' record before the diverged one goes.
    if (!resolved.isEmpty() && continuesHistory(fetchUpdate(update.position()))) {
      copy.updateAndGet(old -> old.removeDivergedRecords(resolved));
      LOGGER.info("{} diverged title records are resolved", resolved.size());
    }
    if (isResigningDue(update)) {
      fetchUpdate(null);
    }
    boolean hasPolicyBacklog = policy.followPolicy(update, clockMs.getAsLong());
    // The next poll confirms the new position.
    return hasPolicyBacklog
            || reporter.hasBacklog()
            || !Objects.equals(position, getCopy().getContent().position())
        ? MAX_RETRY_INTERVAL_MS
        : MAX_POLL_INTERVAL_MS;
  }

  /** Without a file, a restarted process has no title to deliver until it has polled. */
  private FollowerState describeStoredState() {
    CatalogueFile.Content stored = file == null ? getCopy().getContent() : file.getDurableContent();
    List<String> ids = instanceIds;
    return new FollowerState(
        stored == null ? null : stored.position(),
        revocationVersion.get(),
        ids.isEmpty() ? null : ids.getFirst(),
        ids.isEmpty() ? null : ids.subList(1, ids.size()),
        stored == null ? null : hashDivergedWithdrawals(stored));
  }

  /** The trackers ask about the first names. */
  private static List<Integer> hashDivergedWithdrawals(CatalogueFile.Content content) {
    return content.inactiveRecords().stream()
        .filter(inactive -> inactive.belongsTo(content.clusterId()))
        .map(inactive -> inactive.signed().record())
        .filter(record -> !record.isAvailable())
        .sorted(Comparator.comparing(record -> record.entry().name()))
        .limit(FollowerState.MAX_HASH_COUNT)
        .map(FollowerState::hashRecord)
        .toList();
  }

  private static boolean continuesHistory(CatalogueUpdate update) {
    return update.isCurrent() && !update.isSnapshot();
  }

  /** Applies the update too, unless it is a snapshot that a stale tracker has sent. */
  private CatalogueUpdate fetchUpdate(@Nullable CataloguePosition position) throws IOException {
    CatalogueUpdate update = downloader.fetchUpdate(position, describeStoredState());
    answerMs = clockMs.getAsLong();
    isCredentialRejected = false;
    CatalogueCopy previous = getCopy();
    if (position != null && !update.isSnapshot() && previous.isForeign(update)) {
      return fetchUpdate(null); // That cluster was founded from a backup of this copy's.
    }
    if (update.isCurrent()) {
      isClusterDiverged = update.isDiverged();
    }
    if (update.isCurrent()
        || !update.isSnapshot()
        || previous.getContent().equals(CatalogueFile.Content.EMPTY)) {
      if (previous.isForeign(update)) {
        LOGGER.warn(
            "The trackers have cluster_id {}, so the records of {} no longer apply",
            update.clusterId(),
            previous.getContent().clusterId());
      }
      copy.updateAndGet(old -> old.applyUpdate(update));
    }
    if (update.isCurrent()) {
      currentUntilMs = answerMs + 2 * MAX_POLL_INTERVAL_MS;
      activeKeyId = update.keyId();
      samplePass = update.samplePass();
    } else {
      admin.preferNextTracker();
    }
    return update;
  }

  /** Trackers import only records whose signatures they can verify, and need their origins. */
  private boolean isResigningDue(CatalogueUpdate update) {
    CatalogueFile.Content content = getCopy().getContent();
    long nowMs = clockMs.getAsLong();
    if (update.keyId() == content.keyId()
        && (content.includesOrigins() || !update.includesOrigins())) {
      resigningMs = Long.MAX_VALUE;
    } else if (resigningMs == Long.MAX_VALUE) {
      long spreadMs =
          isResigningSpread ? (long) RESIGNING_SPREAD_MS_PER_RECORD * content.records().size() : 0;
      // Polls are spread already.
      resigningMs =
          nowMs + ThreadLocalRandom.current().nextLong(spreadMs + 1) - MAX_POLL_INTERVAL_MS;
    }
    return nowMs >= resigningMs;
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
        long minDelayMs = MIN_POLL_INTERVAL_MS;
        try {
          maxDelayMs = pollChanges();
          backoff.recordSuccess();
        } catch (IOException | RuntimeException e) {
          minDelayMs = Math.max(minDelayMs, backoff.computeDelayMs(e));
          if (e instanceof HttpError error && error.getStatus() == 401) {
            isCredentialRejected = true;
          }
          if (!thread.isInterrupted() && throttle.tryAcquire()) {
            LOGGER.warn("Cannot learn of withdrawn titles: {}", e.getMessage());
          }
        }
        poll.countDown();
        saveRecords(StoredCopy::startFlush);
        int delayMs = ThreadLocalRandom.current().nextInt(maxDelayMs * 3 / 5, maxDelayMs);
        Thread.sleep(minDelayMs);
        var _ = pollRequests.tryAcquire(delayMs - minDelayMs, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      LOGGER.debug("The polls of the catalogue have ended");
    }
  }

  private void saveRecords(Consumer<StoredCopy<?>> flush) {
    witness.saveVersions(flush);
    policy.saveWrites(flush);
    CatalogueCopy latest = getCopy();
    if (file != null) {
      if (!latest.equals(savedCopy)) {
        file.setPendingContent(latest.getContent());
        savedCopy = latest;
      }
      flush.accept(file);
    }
  }
}
