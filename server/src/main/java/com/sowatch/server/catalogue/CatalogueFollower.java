package com.sowatch.server.catalogue;

import static com.sowatch.server.catalogue.CataloguePages.EPOCH_SHIFT;
import static com.sowatch.server.catalogue.CataloguePages.fetchChanges;
import static com.sowatch.server.catalogue.CataloguePages.fetchCurrentCatalogue;
import static com.sowatch.server.catalogue.CataloguePages.indexRecords;
import static com.sowatch.server.catalogue.RecordConflicts.isConflict;
import static com.sowatch.server.catalogue.RecordConflicts.listOverwritten;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.SetMultimap;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueChanges;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleHistory;
import com.sowatch.admin.TitleRecord;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.auth.AccessKeys;
import com.sowatch.server.catalogue.CatalogueFile.Hold;
import com.sowatch.server.catalogue.CatalogueFile.InactiveRecord;
import com.sowatch.source.net.LogThrottle;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the trackers for the catalogue's changes. A record never goes back to an older version, and
 * what a restored catalogue lacks is returned to it. A record that the catalogue contradicts or
 * rejects, or that is from another cluster, is kept inactive for a later restore of its own
 * cluster. Thread-safe.
 */
public final class CatalogueFollower implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogueFollower.class);

  /** With the 30 s that an admitted upload may last, well within a withdrawal's 60 s. */
  private static final int MAX_POLL_INTERVAL_MS = 5_000;

  /** The trackers may be returning from a restore, and wait only briefly for lost records. */
  private static final int MAX_RETRY_INTERVAL_MS = 1_000;

  private static final int MIN_POLL_INTERVAL_MS = 500;

  /** After a key rotation, every follower needs new signatures. The downloads spread over this. */
  private static final int RESIGNING_SPREAD_MS_PER_RECORD = 15;

  /** The trackers may get the key that signed a rejected record. */
  private static final int REJECTED_RETRY_INTERVAL_MS = 10_000;

  private static final int MAX_REJECTED_RETRY_INTERVAL_MS = 3_600_000;

  /** Long enough for a restore, and too short for a drill's records to meet a later one. */
  private static final Duration HOLD_DURATION = Duration.ofDays(1);

  /** A restore's epoch counts hours, but repeated restores and forced recoveries each add one. */
  private static final int MAX_EPOCH_LEAD = 24;

  private final AdminClient admin;
  private final LongSupplier clockMs;
  private final @Nullable StoredCopy<CatalogueFile.Content> file;
  private final Map<Integer, SignedTitleRecord> records = new ConcurrentHashMap<>();
  private final Map<Integer, TitleRecord> unverifiedWithdrawals = new ConcurrentHashMap<>();
  private final SetMultimap<String, Integer> idsByName = HashMultimap.create();
  private final Semaphore pollRequests = new Semaphore(0);
  private volatile CountDownLatch nextPoll = new CountDownLatch(1);
  private volatile long currentUntilMs = Long.MIN_VALUE;
  private volatile long answerMs;
  private volatile long revision;
  private final AtomicLong startedPollCount = new AtomicLong();
  private volatile long confirmedPollNumber;
  private volatile boolean isCredentialRejected;
  private volatile int activeKeyId;
  private volatile @Nullable String samplePass;
  private volatile boolean isResigningSpread = true;
  private volatile FormerIds formerIds = new FormerIds(List.of());
  private final LogThrottle throttle = new LogThrottle();
  private final Thread thread = Thread.ofVirtual().unstarted(this::pollUntilInterrupted);

  // Owned by the polling thread.
  private final SequencedSet<InactiveRecord> inactiveRecords = new LinkedHashSet<>();
  private final VersionTimeHolder versionTime = new VersionTimeHolder();
  private final RestoreTimer restoreTimer = new RestoreTimer();
  private @Nullable String clusterId;
  private int checksum;
  private long publicationChecksum;
  private int keyId;
  private long reconciliationMs = Long.MAX_VALUE;
  private long rejectedRetryDelayMs = REJECTED_RETRY_INTERVAL_MS;
  private long epoch;
  private boolean isResigning;
  private boolean isChanged;

  /** {@code storedCopy}, if set, keeps the records across restarts. */
  public CatalogueFollower(AdminClient admin, @Nullable Path storedCopy) {
    this(admin, storedCopy, MonotonicClock::readMs);
  }

  CatalogueFollower(AdminClient admin, @Nullable Path storedCopy, LongSupplier clockMs) {
    this.admin = admin;
    this.clockMs = clockMs;
    answerMs = clockMs.getAsLong();
    file = storedCopy == null ? null : CatalogueFile.createCopy(storedCopy);
    CatalogueFile.Content content = file == null ? null : file.readContent();
    if (content != null) {
      content.records().forEach(this::mergeRecord);
      revision = content.revision();
      keyId = content.keyId();
      clusterId = content.clusterId();
      inactiveRecords.addAll(Objects.requireNonNullElse(content.inactiveRecords(), List.of()));
      inactiveRecords.forEach(this::enforceWithdrawal);
      reconciliationMs = inactiveRecords.isEmpty() ? Long.MAX_VALUE : Long.MIN_VALUE;
      isChanged = false;
    }
  }

  /**
   * Gets new signatures at the first poll after a key rotation. Account services are few enough for
   * that, and one follower suffices to return the records.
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
    long pollCount = startedPollCount.get();
    requestPoll(Duration.ZERO);
    return () -> confirmedPollNumber > pollCount;
  }

  /** Returns whether a tracker that follows the control leader has answered recently. */
  public boolean isCurrent() {
    return clockMs.getAsLong() < currentUntilMs;
  }

  /** Returns the time since any tracker answered a poll, or since the start. */
  public Duration getSilence() {
    return Duration.ofMillis(clockMs.getAsLong() - answerMs);
  }

  public long getRevision() {
    return revision;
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

  public @Nullable TitleRecord findRecord(int titleId) {
    SignedTitleRecord signed = records.get(titleId);
    if (signed == null) {
      return null;
    }
    TitleRecord withdrawal = unverifiedWithdrawals.get(titleId);
    return withdrawal != null
            && withdrawal.entry().equals(signed.record().entry())
            && signed.record().isAvailable()
            && withdrawal.version() > signed.record().version()
        ? withdrawal
        : signed.record();
  }

  public @Nullable TitleHistory findHistory(int titleId) {
    SignedTitleRecord signed = records.get(titleId);
    return signed == null ? null : signed.history();
  }

  Set<Integer> findFormerIds(int titleId) {
    return formerIds.findIds(records.get(titleId));
  }

  /** Returns the record of the last title that had {@code name}, in any state. */
  public @Nullable TitleRecord findLatestRecord(String name) {
    synchronized (idsByName) {
      // After two restores of one backup, the current title may not have the highest id.
      return idsByName.get(name).stream()
          .map(this::findRecord)
          .filter(Objects::nonNull)
          .max(Comparator.comparing(TitleRecord::isCurrent).thenComparingInt(TitleRecord::getId))
          .orElse(null);
    }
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
      saveRecords(StoredCopy::flushContent);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns whether the tracker that answered is current. */
  private boolean pollChanges() throws IOException {
    long pollNumber = startedPollCount.incrementAndGet();
    boolean isComplete = revision == 0 && records.isEmpty();
    CatalogueChanges changes = fetchChanges(admin, revision);
    answerMs = clockMs.getAsLong();
    isCredentialRejected = false;
    if (!changes.isCurrent()) {
      // Its withdrawals still bind, but its history may be one that the cluster has abandoned.
      if (isOwnCluster(changes.clusterId())) {
        changes.records().stream()
            .filter(signed -> !isConflict(signed, records))
            .filter(signed -> !RecordConflicts.erasesWithdrawal(signed, records))
            .forEach(this::mergeRecord);
      }
      admin.preferNextTracker();
      return false;
    }
    if (changes.revision() >>> EPOCH_SHIFT < getMinOwnEpoch()
        && changes.checksum() != 0
        && isOwnCluster(changes.clusterId())) {
      changes = fetchCurrentCatalogue(admin);
      holdRecords(changes);
    }
    adoptChanges(changes);
    long nowMs = clockMs.getAsLong();
    currentUntilMs = nowMs + 2 * MAX_POLL_INTERVAL_MS;
    versionTime.mergeTime(admin, changes.versionTime());
    activeKeyId = changes.keyId();
    samplePass = changes.samplePass();
    if (isComplete) {
      keyId = changes.keyId();
    } else if (changes.keyId() != keyId && !isResigning) {
      isResigning = true;
      long spreadMs =
          isResigningSpread ? (long) RESIGNING_SPREAD_MS_PER_RECORD * records.size() : 0;
      // Polls are spread already.
      reconciliationMs =
          Math.min(
              reconciliationMs,
              nowMs + ThreadLocalRandom.current().nextLong(spreadMs + 1) - MAX_POLL_INTERVAL_MS);
    }
    if (changes.checksum() != checksum
        || Objects.requireNonNullElse(changes.publicationChecksum(), publicationChecksum)
            != publicationChecksum
        || nowMs >= reconciliationMs) {
      reconcileRecords();
    }
    formerIds = new FormerIds(inactiveRecords);
    confirmedPollNumber = pollNumber;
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
        Thread.sleep(MIN_POLL_INTERVAL_MS);
        var _ = pollRequests.tryAcquire(delayMs - MIN_POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      LOGGER.debug("The polls of the catalogue have ended");
    }
  }

  private void saveRecords(Consumer<StoredCopy<?>> flush) {
    if (file != null && isChanged) {
      List<SignedTitleRecord> active = List.copyOf(records.values());
      file.setPendingContent(
          new CatalogueFile.Content(
              revision, keyId, active, clusterId, List.copyOf(inactiveRecords)));
      isChanged = false;
    }
    Optional.ofNullable(file).ifPresent(flush);
  }

  /**
   * A catalogue with titles and an earlier epoch is either the original of the restored cluster
   * that these records are from, such as a drill's, or a new cluster to which other followers have
   * begun to return theirs. Only the second is about to be restored, which raises its epoch. Until
   * then, no record that leads to the deletion of a file is returned.
   */
  private void holdRecords(CatalogueChanges all) {
    var hold = new Hold(getMinOwnEpoch(), Instant.now().plus(HOLD_DURATION).getEpochSecond());
    Map<Integer, SignedTitleRecord> remote = indexRecords(all);
    for (SignedTitleRecord signed : RecordConflicts.listDestructive(records.values(), remote)) {
      var inactive = new InactiveRecord(clusterId, signed, false, hold);
      inactiveRecords.addLast(inactive);
      enforceWithdrawal(inactive);
      replaceRecord(signed.record().getId(), remote.get(signed.record().getId()));
    }
    LOGGER.warn(
        "The catalogue's epoch has decreased, so deletions and replacements await its restore");
  }

  private long getMinOwnEpoch() {
    return (revision >>> EPOCH_SHIFT) - MAX_EPOCH_LEAD;
  }

  /** Compares the whole catalogue, since a restore has made revisions meaningless. */
  private void reconcileRecords() throws IOException {
    reconciliationMs = Long.MIN_VALUE; // Until it has succeeded.
    CatalogueChanges all = fetchCurrentCatalogue(admin);
    adoptChanges(all);
    Map<Integer, SignedTitleRecord> remote = indexRecords(all);
    Set<Integer> ambiguousIds =
        RecordConflicts.findAmbiguousIds(records, listOwnInactiveRecords(), remote);
    ambiguousIds.forEach(titleId -> deactivateRecord(titleId, null));
    returnActiveRecords(remote, keyId != all.keyId());
    long nowMs = clockMs.getAsLong();
    long waitEndMs = restoreTimer.startWait(nowMs);
    boolean isWaiting = nowMs < waitEndMs && !ambiguousIds.isEmpty();
    boolean hasRejection = !returnInactiveRecords(remote, isWaiting ? ambiguousIds : Set.of());
    restoreTimer.setWaiting(isWaiting);
    isChanged |= keyId != all.keyId();
    keyId = all.keyId();
    isResigning = false;
    reconciliationMs =
        Math.min(
            hasRejection ? nowMs + rejectedRetryDelayMs : Long.MAX_VALUE,
            isWaiting ? waitEndMs : Long.MAX_VALUE);
    rejectedRetryDelayMs =
        hasRejection
            ? Math.min(2 * rejectedRetryDelayMs, MAX_REJECTED_RETRY_INTERVAL_MS)
            : REJECTED_RETRY_INTERVAL_MS;
  }

  /** Returns the highest id first, so that the catalogue at once stops assigning the others. */
  private void returnActiveRecords(Map<Integer, SignedTitleRecord> remote, boolean isKeyRotated)
      throws IOException {
    NavigableMap<Integer, SignedTitleRecord> lost = new TreeMap<>(records);
    lost.entrySet().removeAll(remote.entrySet());
    while (!lost.isEmpty()) {
      List<SignedTitleRecord> batch =
          lost.descendingMap().values().stream().limit(SignedTitleRecord.MAX_BATCH_SIZE).toList();
      lost.tailMap(batch.getLast().record().getId()).clear();
      Set<Integer> rejectedIds = returnBatch(batch, remote);
      for (SignedTitleRecord signed : batch) {
        TitleRecord record = signed.record();
        if (rejectedIds.contains(record.getId())) {
          LOGGER.error("{}", RecordConflicts.describeRejection(record));
          var inactive = new InactiveRecord(clusterId, signed, isKeyRotated, null);
          inactiveRecords.addLast(inactive);
          enforceWithdrawal(inactive);
          replaceRecord(record.getId(), remote.get(record.getId()));
        }
      }
      if (!lost.isEmpty()) {
        // Other followers return the same records, and withdrawals must bind meanwhile.
        CatalogueChanges changes = CataloguePages.fetchInSameEpoch(admin, revision, clusterId);
        answerMs = clockMs.getAsLong();
        adoptChanges(changes);
        remote.putAll(indexRecords(changes));
        indexRecords(changes).forEach(lost::remove);
      }
    }
  }

  /** Returns false if a retry may help. Of two titles with one id, the later one keeps it. */
  private boolean returnInactiveRecords(
      Map<Integer, SignedTitleRecord> remote, Set<Integer> withheldIds) throws IOException {
    List<SignedTitleRecord> returned =
        listOwnInactiveRecords().reversed().stream()
            .filter(signed -> !RecordConflicts.hasAnyId(signed, withheldIds))
            .toList();
    boolean isAccepted = true;
    for (List<SignedTitleRecord> batch :
        Iterables.partition(returned, SignedTitleRecord.MAX_BATCH_SIZE)) {
      isAccepted &= RecordConflicts.areAllConflicts(returnBatch(batch, remote), batch, remote);
    }
    return isAccepted;
  }

  /**
   * Returns the rejected ids, except those of deletions that a later write has superseded. Such a
   * record is discarded, and the catalogue's applies.
   */
  private Set<Integer> returnBatch(
      List<SignedTitleRecord> batch, Map<Integer, SignedTitleRecord> remote) throws IOException {
    Set<Integer> rejectedIds = new HashSet<>(admin.returnRecords(batch));
    Map<Integer, SignedTitleRecord> changed =
        rejectedIds.isEmpty() ? Map.of() : indexRecords(fetchChanges(admin, revision));
    for (SignedTitleRecord signed : batch) {
      int titleId = signed.record().getId();
      SignedTitleRecord latest = changed.getOrDefault(titleId, remote.get(titleId));
      if (latest != null
          && RecordConflicts.supersedesDeletion(latest.record(), signed.record())
          && rejectedIds.remove(titleId)) {
        isChanged |= inactiveRecords.removeIf(inactive -> inactive.signed().equals(signed));
        replaceRecord(titleId, latest);
      }
    }
    return rejectedIds;
  }

  private List<SignedTitleRecord> listOwnInactiveRecords() {
    return inactiveRecords.stream()
        .filter(inactive -> isOwnCluster(inactive.clusterId()))
        .filter(inactive -> inactive.hold() == null || inactive.hold().minEpoch() <= epoch)
        .map(InactiveRecord::signed)
        .toList();
  }

  /**
   * The trackers cannot verify a removed key's record, but this follower got it from them. A
   * deletion binds as a withdrawal, which the operator can undo.
   */
  private void enforceWithdrawal(InactiveRecord inactive) {
    TitleRecord record = inactive.signed().record();
    if ((Objects.equals(inactive.hasRemovedKey(), true) || inactive.hold() != null)
        && isOwnCluster(inactive.clusterId())
        && !record.isAvailable()) {
      unverifiedWithdrawals.merge(
          record.getId(),
          record.withState(TitleRecord.State.WITHDRAWN),
          (old, added) -> old.version() > added.version() ? old : added);
    }
  }

  private void deactivateRecord(int titleId, @Nullable SignedTitleRecord replacement) {
    SignedTitleRecord signed = records.get(titleId);
    if (signed != null) {
      inactiveRecords.addLast(new InactiveRecord(clusterId, signed, false, null));
    }
    replaceRecord(titleId, replacement);
  }

  private void adoptChanges(CatalogueChanges changes) throws IOException {
    if (!isOwnCluster(changes.clusterId())) {
      LOGGER.warn(
          "The trackers have cluster_id {}, so the records of {} no longer apply",
          changes.clusterId(),
          clusterId);
      unverifiedWithdrawals.clear();
      List.copyOf(records.keySet()).forEach(titleId -> deactivateRecord(titleId, null));
      reconciliationMs = Long.MIN_VALUE;
    }
    if (changes.clusterId() != null && !changes.clusterId().equals(clusterId)) {
      clusterId = changes.clusterId();
      isChanged = true;
    }
    List<SignedTitleRecord> overwritten = listOverwritten(changes.records(), records);
    for (var batch : Iterables.partition(overwritten, SignedTitleRecord.MAX_BATCH_SIZE)) {
      admin.returnRecords(batch);
    }
    changes.records().forEach(this::mergeRecord);
    if (inactiveRecords.removeIf(this::isSuperseded)) {
      isChanged = true;
      unverifiedWithdrawals
          .keySet()
          .retainAll(
              inactiveRecords.stream()
                  .map(inactive -> inactive.signed().record().getId())
                  .collect(Collectors.toSet()));
    }
    revision = changes.revision();
    if (revision >>> EPOCH_SHIFT != epoch) {
      epoch = revision >>> EPOCH_SHIFT;
      restoreTimer.recordEpoch(epoch, clockMs.getAsLong());
      if (!inactiveRecords.isEmpty()) {
        reconciliationMs = Long.MIN_VALUE;
      }
    }
  }

  /** Earlier releases neither send nor store a cluster id. */
  private boolean isOwnCluster(@Nullable String otherId) {
    return clusterId == null || otherId == null || clusterId.equals(otherId);
  }

  private boolean isSuperseded(InactiveRecord inactive) {
    Hold hold = inactive.hold();
    return (hold != null && Instant.now().getEpochSecond() >= hold.expiryEpochSecond())
        || (isOwnCluster(inactive.clusterId()) && RecordConflicts.isSuperseded(inactive, records));
  }

  private void mergeRecord(SignedTitleRecord signed) {
    TitleRecord record = signed.record();
    SignedTitleRecord known = records.get(record.getId());
    if (known != null && isConflict(signed, records)) {
      LOGGER.error(
          "The catalogue has given title id {} of \"{}\" to \"{}\"",
          record.getId(),
          known.record().entry().name(),
          record.entry().name());
      deactivateRecord(record.getId(), signed);
      reconciliationMs = Long.MIN_VALUE; // The trackers give a returned title a new id.
    } else if (known == null || !known.record().isNewerThan(record)) {
      replaceRecord(record.getId(), signed);
    }
  }

  private void replaceRecord(int titleId, @Nullable SignedTitleRecord signed) {
    SignedTitleRecord previous =
        signed == null ? records.remove(titleId) : records.put(titleId, signed);
    synchronized (idsByName) {
      if (previous != null) {
        idsByName.remove(previous.record().entry().name(), titleId);
        checksum -= previous.record().computeChecksum();
        publicationChecksum -= previous.getPublicationMs();
      }
      if (signed != null) {
        idsByName.put(signed.record().entry().name(), titleId);
        checksum += signed.record().computeChecksum();
        publicationChecksum += signed.getPublicationMs();
      }
    }
    isChanged |= signed == null || !signed.equals(previous);
  }
}
