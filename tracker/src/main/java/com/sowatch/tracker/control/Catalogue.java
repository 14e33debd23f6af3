package com.sowatch.tracker.control;

import com.google.common.collect.Sets;
import com.sowatch.admin.CatalogueChanges;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.Json;
import com.sowatch.protocol.auth.DocumentSigner;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The registered titles. An id names one content forever; a name refers to its latest id. Servers
 * and account services keep signed records, and return those that a restore has lost.
 */
public final class Catalogue {
  /** By id, the epoch second in which a successor was first located. Its name never goes back. */
  public static final String SERVED_PREFIX = "titles/served/";

  private static final Logger LOG = LoggerFactory.getLogger(Catalogue.class);
  private static final int PAGE_RECORD_COUNT = 2_000;

  private final ControlStore store;
  private final CatalogueIndex index;
  private final InstantSource clock;
  private final ReentrantLock mergeLock = new ReentrantLock(true);

  public Catalogue(ControlStore store) {
    this(store, InstantSource.system());
  }

  Catalogue(ControlStore store, InstantSource clock) {
    this.store = store;
    this.clock = clock;
    index = store.getCatalogueIndex();
  }

  /**
   * Returns the entry under each registration's name: a new one, or one that existed before.
   *
   * @param retention if set, a differing title replaces the name's, which is deleted this much
   *     later. The new title inherits a withdrawal
   */
  public List<CatalogueEntry> registerTitles(
      WriteGuard guard, List<TitleRegistration> registrations, @Nullable Duration retention)
      throws InterruptedException {
    return runEdit(edit -> {
      List<CatalogueEntry> entries = new ArrayList<>();
      Map<Integer, Integer> successorIds = new LinkedHashMap<>();
      for (TitleRegistration registration : registrations) {
        TitleRecord previous = edit.findCurrentRecord(registration.name());
        entries.add(registerTitle(edit, guard, registration, retention));
        TitleRecord current = edit.findCurrentRecord(registration.name());
        if (previous != null && current != null && current.getId() != previous.getId()) {
          successorIds.put(previous.getId(), current.getId());
        }
      }
      SplitInheritor.inheritSplits(store, edit.getDraft(), successorIds);
      return entries;
    });
  }

  /** A refused registration claims nothing, or its repetition would count as committed. */
  private CatalogueEntry registerTitle(
      CatalogueEdit edit,
      WriteGuard guard,
      TitleRegistration registration,
      @Nullable Duration retention) {
    String name = registration.name();
    if (edit.hasClaimedName(guard, name)) {
      return findRegisteredEntry(registration);
    }
    CatalogueEntry entry = edit.registerTitle(registration, retention);
    if (entry.equals(registration.createEntry(entry.title().id()))) {
      edit.claimName(guard, name);
    }
    return entry;
  }

  /** The result of a request that has already committed, whatever became of the name since. */
  private CatalogueEntry findRegisteredEntry(TitleRegistration registration) {
    List<TitleRecord> records = index.listRecords(registration.name());
    return records.reversed().stream()
        .filter(record -> record.entry().equals(registration.createEntry(record.getId())))
        .findFirst()
        .orElseGet(records::getLast)
        .entry();
  }

  /**
   * Changes the state of a name's title and of those that it replaced. Returns their records, or
   * none if the name has no title. A deleted name may be deleted again.
   */
  public List<TitleRecord> changeState(WriteGuard guard, String name, TitleRecord.State state)
      throws InterruptedException {
    boolean isKnown =
        runEdit(edit -> {
          if (edit.hasClaimedName(guard, name)) {
            return true;
          }
          TitleRecord current = edit.findCurrentRecord(name);
          if (current == null
              && (state != TitleRecord.State.DELETED || listRecords(name).isEmpty())) {
            return false;
          }
          for (TitleRecord replaced : listReplacedRecords(name)) {
            changeState(edit, replaced.getId(), state);
          }
          if (current != null) {
            edit.renewState(current, state);
          } else {
            // Followers must store a repeated deletion too, since it ends the name's lost titles.
            edit.renewState(
                Objects.requireNonNull(edit.findRecord(listRecords(name).getLast().getId())),
                state);
          }
          edit.claimName(guard, name);
          edit.recordDecision(name, state);
          return true;
        });
    return isKnown ? listRecords(name) : List.of();
  }

  /** Commits a request's change of the policy's {@code subject} at most once. */
  public ShardPolicy updatePolicy(
      WriteGuard guard, String subject, UnaryOperator<ShardPolicy> change)
      throws InterruptedException {
    return runEdit(edit -> {
      PolicyMirror policy = edit.getPolicy();
      if (edit.getDraft().claimSubject(guard, "policy/" + subject)) {
        policy.checkEarlierRelease(guard);
        policy.setPolicy(change.apply(policy.getPolicy()));
      }
      return policy.getPolicy();
    });
  }

  /** Adopts what a tracker of an earlier release has written to the policy, if anything. */
  public void adoptEarlierRelease() throws InterruptedException {
    if (PolicyMirror.isOutdated(store.getCopy())) {
      runEdit(_ -> true);
    }
  }

  /** Lists in the policy the withdrawals that earlier releases stored only as records. */
  public void mirrorWithdrawals() throws InterruptedException {
    runEdit(edit -> {
      Sets.symmetricDifference(findWithdrawnIds(), edit.getPolicy().getPolicy().withdrawnTitleIds())
          .forEach(edit::mirrorRecord);
      return true;
    });
  }

  /** Deletes replaced titles, by id. */
  public void deleteRecords(List<TitleRecord> records) throws InterruptedException {
    runEdit(edit -> {
      for (TitleRecord record : records) {
        if (record.equals(edit.findRecord(record.getId()))) {
          UntimedWrites.recordDecisions(edit, listRecords(record.entry().name()));
          edit.changeState(record, TitleRecord.State.DELETED);
        }
      }
      return true;
    });
  }

  /** Returns 0 for a title that an earlier release, or a cluster before a restore, has replaced. */
  public long findRetentionSeconds(int titleId) {
    String text = store.getValue(CatalogueEdit.RETENTION_PREFIX + titleId);
    return text == null ? 0 : Long.parseLong(text);
  }

  /** Returns all titles that are replaced and not deleted yet, by id, from the local copy. */
  public List<TitleRecord> listAllReplacedRecords() {
    return index.listReplacedRecords();
  }

  public CatalogueChanges readChanges(
      long afterRevision, DocumentSigner signer, String clusterId, String samplePass) {
    boolean isCurrent = store.isFollowingLeader();
    CatalogueIndex.Page page = index.readPage(afterRevision, PAGE_RECORD_COUNT);
    List<SignedTitleRecord> records =
        page.changes().stream()
            .map(change ->
                new SignedTitleRecord(
                    change.record(),
                    signer.signText(formatSignedText(change.record())),
                    RecordHistories.signHistory(change, store.getCopy(), signer)))
            .toList();
    return new CatalogueChanges(
        records,
        page.endRevision(),
        page.isLast(),
        page.checksum(),
        signer.getKeyId(),
        isCurrent,
        clusterId,
        page.publicationChecksum(),
        samplePass,
        VersionTimes.signTime(store, signer));
  }

  /**
   * Adopts the records that are new here. Returns the ids of forged and conflicting ones, and of
   * deletions that a later publication supersedes. See {@link ReusedIds} for conflicting ones.
   */
  public List<Integer> mergeRecords(List<SignedTitleRecord> records, DocumentSigner signer)
      throws InterruptedException {
    // Every follower returns the same records, and other writes must wait for at most one of them.
    mergeLock.lockInterruptibly();
    try {
      List<SignedTitleRecord> newRecords =
          records.stream().filter(signed -> !containsRecord(signed, signer)).toList();
      return newRecords.isEmpty() ? List.of() : commitRecords(newRecords, signer);
    } finally {
      mergeLock.unlock();
    }
  }

  private boolean containsRecord(SignedTitleRecord signed, DocumentSigner signer) {
    return signed.record().equals(index.findRecord(signed.record().getId()))
        && RecordHistories.containsHistory(store.getCopy(), signed)
        && signer.isAuthentic(formatSignedText(signed.record()), signed.signature());
  }

  private List<Integer> commitRecords(List<SignedTitleRecord> records, DocumentSigner signer)
      throws InterruptedException {
    List<Integer> rejectedIds =
        runEdit(edit -> {
          List<Integer> ids = new ArrayList<>();
          for (SignedTitleRecord signed : records) {
            if (!mergeRecord(edit, signed, signer)) {
              ids.add(signed.record().getId());
            }
          }
          return ids;
        });
    LOG.info(
        "{} lost title records were returned; {} of them were rejected",
        records.size(),
        rejectedIds.size());
    return rejectedIds;
  }

  private static boolean mergeRecord(
      CatalogueEdit edit, SignedTitleRecord signed, DocumentSigner signer) {
    TitleRecord record = signed.record();
    boolean isDeletion = record.state() == TitleRecord.State.DELETED;
    if (!signer.isAuthentic(formatSignedText(record), signed.signature())) {
      if (isDeletion) {
        edit.recordUnverifiedDeletion(record);
      }
      return false;
    }
    TitleRecord merged =
        RecordHistories.mergeRecord(edit, signed, signer) ? edit.findRecord(record.getId()) : null;
    return merged != null && (!isDeletion || merged.state() == TitleRecord.State.DELETED);
  }

  /** Keeps registrations from taking an id up to the record's. Returns whether it is authentic. */
  public boolean reserveIds(SignedTitleRecord signed, DocumentSigner signer)
      throws InterruptedException {
    return signer.isAuthentic(formatSignedText(signed.record()), signed.signature())
        && runEdit(edit -> {
          edit.reserveLostIds(signed.record().getId());
          return true;
        });
  }

  /** Returns the ids that viewers may play, from the local copy. */
  public BitSet findAvailableIds() {
    var ids = new BitSet();
    index.listRecords().stream()
        .filter(TitleRecord::isAvailable)
        .forEach(record -> ids.set(record.getId()));
    return ids;
  }

  /** Returns a title's entry or null. Only a miss needs the control group. */
  public @Nullable CatalogueEntry findTitle(String name) throws InterruptedException {
    if (store.getValue(CatalogueIndex.ENTRY_PREFIX + name) == null) {
      store.confirmCopy();
    }
    String text = store.getValue(CatalogueIndex.ENTRY_PREFIX + name);
    return text == null ? null : Json.MAPPER.readValue(text, CatalogueEntry.class);
  }

  /** As {@link #findTitle}, by id. */
  public @Nullable TitleRecord findRecord(int titleId) throws InterruptedException {
    if (index.findRecord(titleId) == null) {
      store.confirmCopy();
    }
    return index.findRecord(titleId);
  }

  /** Returns the withdrawal or deletion that covers {@code name} under a reused id, or null. */
  public @Nullable TitleRecord findStoppedFormerRecord(String name, int formerId) {
    return index.findStoppedFormerRecord(name, formerId);
  }

  public @Nullable String findName(int titleId) {
    return store.getValue(CatalogueEdit.NAME_PREFIX + titleId);
  }

  /** Returns the record of every id, by name and then by id. */
  public List<TitleRecord> listRecords() {
    return index.listRecords().stream()
        .sorted(
            Comparator.comparing((TitleRecord record) -> record.entry().name())
                .thenComparingInt(TitleRecord::getId))
        .toList();
  }

  /** Returns the record of every id that {@code name} has had, by id. */
  public List<TitleRecord> listRecords(String name) {
    return index.listRecords(name);
  }

  /** Returns a name's titles in the order in which they had it: by id, except after a loss. */
  public List<TitleRecord> listSuccession(String name) {
    return index.listRecords(name).stream()
        .sorted(
            Comparator.comparing(TitleRecord::isCurrent)
                .thenComparing(
                    record -> store.getValue(CatalogueEdit.YIELDED_PREFIX + record.getId()) == null)
                .thenComparingInt(record -> ReusedIds.findOriginalId(record, store::getValue)))
        .toList();
  }

  /** Returns the earlier titles of a name that are not deleted yet, by id. */
  public List<TitleRecord> listReplacedRecords(String name) {
    return index.listReplacedRecords().stream()
        .filter(record -> record.entry().name().equals(name))
        .toList();
  }

  public Set<Integer> findWithdrawnIds() {
    return index.listRecords().stream()
        .filter(record -> record.state() == TitleRecord.State.WITHDRAWN)
        .map(TitleRecord::getId)
        .collect(Collectors.toSet());
  }

  /** Returns whether this tracker learnt of an undone withdrawal less than {@code age} ago. */
  public boolean hasRecentUndo(int titleId, Duration age) {
    Long undoNs = index.findUndoTimeNs(titleId);
    return undoNs != null && System.nanoTime() - undoNs < age.toNanos();
  }

  /** Returns the withdrawn and the deleted ids. */
  public Set<Integer> getUnavailableIds() {
    return index.getUnavailableIds();
  }

  private static void changeState(CatalogueEdit edit, int titleId, TitleRecord.State state) {
    TitleRecord record = edit.findRecord(titleId);
    if (record != null) {
      edit.changeState(record, state);
    }
  }

  /** Signatures are stored, so this form must never change. */
  static String formatSignedText(TitleRecord record) {
    CatalogueEntry entry = record.entry();
    return List.of(
            record.getId(),
            entry.title().byteCount(),
            entry.title().pieceBytes(),
            entry.title().pieceDurationMs(),
            record.state(),
            record.deletionEpochSecond(),
            record.version(),
            entry.manifestDigest(),
            entry.name())
        .toString();
  }

  <T> T runEdit(Function<CatalogueEdit, T> body) throws InterruptedException {
    return store.runTransaction(
        draft -> new CatalogueEdit(draft, index, store.getCopy(), clock.instant()).applyBody(body));
  }
}
