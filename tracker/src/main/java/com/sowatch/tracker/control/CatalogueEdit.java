package com.sowatch.tracker.control;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.protocol.Json;
import com.sowatch.protocol.Limits;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalogue within one attempt at a transaction. Reads see the attempt's own writes.
 *
 * <p>After a loss, a name must end as if the lost writes had preceded the new ones, in whatever
 * order followers return their records. Two rules achieve that:
 *
 * <ul>
 *   <li>A follower discards a record when it sees a higher version. So only an operator's change of
 *       the state gives an existing record the time as its version; other changes increment it.
 *   <li>The time of each operator's write is stored beside the records, and overrides the returned
 *       ones only in what that write decided.
 * </ul>
 */
final class CatalogueEdit {
  static final String NAME_PREFIX = "titles/name/";
  private static final String SUBJECT_PREFIX = "titles/";

  /** By id, the retention of a replaced title in seconds. */
  static final String RETENTION_PREFIX = "titles/retention/";

  static final String NEXT_ID_KEY = "titles/count";

  /** The control table's epoch in which the latest id was assigned; -1 if it was returned. */
  static final String EPOCH_KEY = "titles/epoch";

  /** By name, an operator's latest withdrawal or undo, and latest deletion. */
  static final String WITHDRAWAL_PREFIX = "titles/withdrawal/";

  static final String DELETION_PREFIX = "titles/deletion/";

  /** By name, the state and version of the latest returned record. */
  static final String RETURNED_PREFIX = "titles/returned/";

  /** By id, the latest {@link Publication}. */
  static final String PUBLICATION_PREFIX = "titles/publication/";

  /** By name, a returned id of version 0, whose time is unknown, that yielded to a publication. */
  static final String DISPLACED_PREFIX = "titles/displaced/";

  /** By id, marks a title that precedes its name's titles of lower ids. */
  static final String YIELDED_PREFIX = "titles/yielded/";

  /** By id, the version of a returned deletion whose signature is not valid. */
  static final String UNVERIFIED_PREFIX = "titles/unverified-deletion/";

  /** The epoch of the latest forced recovery, or 0. Valid in the epoch that wrote it. */
  static final String RECOVERY_EPOCH_KEY = "titles/recovery-epoch";

  /** For a title that turns out, after a restore, to have a successor under its name. */
  private static final Duration DEFAULT_RETENTION = Duration.ofDays(1);

  /** Lets an operator's replacement, with its retention, outrank one that a merge has inferred. */
  private static final int REPLACEMENT_VERSION_STEP = 10;

  private final ControlStore.Draft draft;
  private final CatalogueIndex index;
  private final long epoch;
  private final Instant now;
  private final Map<String, @Nullable String> writes = new HashMap<>();
  private final Map<Integer, TitleRecord> touchedRecords = new HashMap<>();
  private final PolicyMirror policy;
  final DecisionReader decisions;

  record Decision(TitleRecord.State state, long timeMs) {}

  /**
   * The times of a title's publications.
   *
   * @param claimMs when one last created the title or asked for a replacement
   * @param retentionSeconds what that one allowed a replaced title
   */
  record Publication(long timeMs, long claimMs, long retentionSeconds) {}

  CatalogueEdit(ControlStore.Draft draft, CatalogueIndex index, ControlTable table, Instant now) {
    this.now = now;
    this.draft = draft;
    this.index = index;
    draft.getValue(Transaction.EPOCH_KEY); // The transaction commits only in this epoch.
    epoch = ControlTable.getEpoch(table.getRevision());
    policy = new PolicyMirror(draft);
    decisions = new DecisionReader(this, index, epoch, now);
  }

  /** Runs {@code body}, and keeps the policy's list of withdrawals equal to the records. */
  <T> T applyBody(Function<CatalogueEdit, T> body) {
    policy.adoptWithdrawals(this);
    T result = body.apply(this);
    policy.writePolicy(touchedRecords.values());
    return result;
  }

  PolicyMirror getPolicy() {
    return policy;
  }

  ControlStore.Draft getDraft() {
    return draft;
  }

  /** Makes the policy list {@code titleId} if it is withdrawn, and only then. */
  void mirrorRecord(int titleId) {
    TitleRecord record = findRecord(titleId);
    if (record != null) {
      touchedRecords.put(titleId, record);
    }
  }

  /** Gives a title, and those that it replaced, the state that release 0.1 has set. */
  void adoptState(int titleId, TitleRecord.State state) {
    TitleRecord adopted = findRecord(titleId);
    if (adopted == null) {
      return;
    }
    for (TitleRecord each : index.listRecords(adopted.entry().name())) {
      TitleRecord record = findRecord(each.getId());
      if (record != null
          && record.state() != TitleRecord.State.DELETED
          && !decisions.precedesDeletion(record)
          && (adopted.isCurrent() || record.getId() == titleId)) {
        putRecord(createNextRecord(record, state));
      }
    }
    if (adopted.isCurrent()) {
      recordDecision(adopted.entry().name(), state);
    }
  }

  /** Protects an operator's decision against records that are returned later. */
  void recordDecision(String name, TitleRecord.State state) {
    writeValue(
        (state == TitleRecord.State.DELETED ? DELETION_PREFIX : WITHDRAWAL_PREFIX) + name,
        Json.toText(new Decision(state, decisions.findNextTimeMs(name))));
  }

  /** Keeps registrations from taking any id up to {@code maxTitleId}. */
  void reserveIds(int maxTitleId) {
    if (maxTitleId >= readNumber(NEXT_ID_KEY)) {
      writeValue(NEXT_ID_KEY, Long.toString(maxTitleId + 1L));
    }
  }

  /** An id beyond the count proves a loss, which may include later ids, so a block is skipped. */
  void reserveLostIds(int usedTitleId) {
    if (usedTitleId >= readNumber(NEXT_ID_KEY)) {
      writeValue(EPOCH_KEY, "-1");
      reserveIds(usedTitleId);
    }
  }

  /** Call in the transaction that starts a restore's epoch, which loses no decision. */
  void retainDecisions() {
    writeValue(RECOVERY_EPOCH_KEY, Long.toString(decisions.findRecoveryEpoch()));
  }

  boolean hasClaimedName(WriteGuard guard, String name) {
    return guard.hasClaimed(draft, SUBJECT_PREFIX + name);
  }

  /** See {@link ControlStore.Draft#claimSubject}. Earlier releases write without a claim. */
  void claimName(WriteGuard guard, String name) {
    draft.claimSubject(guard, SUBJECT_PREFIX + name);
    long revision = draft.getEntry(CatalogueIndex.ENTRY_PREFIX + name).revision();
    for (TitleRecord record : index.listRecords(name)) {
      if (record.isCurrent()) {
        revision =
            Math.max(
                revision, draft.getEntry(CatalogueIndex.RECORD_PREFIX + record.getId()).revision());
      }
    }
    guard.checkData(draft, SUBJECT_PREFIX + name, revision);
    policy.checkEarlierRelease(guard);
  }

  @Nullable TitleRecord findRecord(int titleId) {
    // The index is at least as new as these reads, and a newer one fails the transaction.
    readValue(NAME_PREFIX + titleId);
    readValue(CatalogueIndex.RECORD_PREFIX + titleId);
    TitleRecord touched = touchedRecords.get(titleId);
    return touched != null ? touched : index.findRecord(titleId);
  }

  @Nullable TitleRecord findCurrentRecord(String name) {
    String text = readValue(CatalogueIndex.ENTRY_PREFIX + name);
    return text == null
        ? null
        : findRecord(Json.MAPPER.readValue(text, CatalogueEntry.class).title().id());
  }

  Set<Integer> listTitleIds(String name) {
    return Stream.concat(index.listRecords(name).stream(), touchedRecords.values().stream())
        .filter(record -> record.entry().name().equals(name))
        .map(TitleRecord::getId)
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** See {@link Catalogue#registerTitles}. */
  CatalogueEntry registerTitle(TitleRegistration registration, @Nullable Duration retention) {
    String name = registration.name();
    TitleRecord existing = findCurrentRecord(name);
    if (existing != null
        && decisions.findPublication(existing).timeMs == 0
        && decisions.findLatestDecision(name).timeMs == 0) {
      recordReturnedState(existing); // An earlier release stored its decisions only in the record.
    }
    UntimedWrites.recordDecisions(this, index.listRecords(name));
    if (existing != null && existing.entry().equals(registration.createEntry(existing.getId()))) {
      recordPublication(existing, retention);
      supersedeDeletion(existing, readNumber(UNVERIFIED_PREFIX + existing.getId()));
      return existing.entry();
    }
    if (existing != null && retention == null) {
      return existing.entry();
    }
    var record =
        new TitleRecord(
            registration.createEntry(allocateId()),
            existing == null ? TitleRecord.State.AVAILABLE : existing.state(),
            0,
            existing == null && index.listRecords(name).isEmpty()
                ? 0
                : decisions.findNextTimeMs(name));
    if (existing != null) {
      markReplaced(existing, Objects.requireNonNull(retention), REPLACEMENT_VERSION_STEP);
      writeValue(RETENTION_PREFIX + existing.getId(), Long.toString(retention.toSeconds()));
    }
    putRecord(record);
    recordPublication(record, Objects.requireNonNullElse(retention, DEFAULT_RETENTION));
    return record.entry();
  }

  /** Claims the name if {@code retention} is set. */
  private void recordPublication(TitleRecord record, @Nullable Duration retention) {
    long nowMs = decisions.findNextTimeMs(record.entry().name());
    Publication claim =
        retention == null
            ? decisions.findPublication(record)
            : new Publication(nowMs, nowMs, retention.toSeconds());
    // As a guard value, so that concurrent publications of the same content do not conflict.
    draft.putGuardValue(
        PUBLICATION_PREFIX + record.getId(),
        Json.toText(new Publication(nowMs, claim.claimMs, claim.retentionSeconds)));
    if (retention != null) {
      clearValue(DISPLACED_PREFIX + record.entry().name());
    }
  }

  void changeState(TitleRecord record, TitleRecord.State state) {
    if (record.state() != state
        && record.state() != TitleRecord.State.DELETED
        && (state != TitleRecord.State.AVAILABLE || !decisions.precedesDeletion(record))) {
      putRecord(createNextRecord(record, state));
    }
  }

  /** Writes a new version even for the same state, which a follower may know otherwise. */
  void renewState(TitleRecord record, TitleRecord.State state) {
    putRecord(createNextRecord(record, state));
  }

  /**
   * Adopts a record that a restore has lost, except the deletion of a title that has been published
   * again since. Returns false if its id names another title.
   */
  boolean mergeRecord(TitleRecord returned) {
    return mergeRecord(returned, false);
  }

  /** {@code hasDecisions} is whether the caller also restores the writes that led to the record. */
  boolean mergeRecord(TitleRecord returned, boolean hasDecisions) {
    TitleRecord known = findRecord(returned.getId());
    if (known != null && !known.entry().equals(returned.entry())) {
      return false;
    }
    reserveLostIds(returned.getId());
    if (known == null || returned.isNewerThan(known)) {
      if (!hasDecisions) {
        recordReturnedState(returned);
      }
      if (known != null
          && returned.state() == TitleRecord.State.DELETED
          && decisions.findPublication(known).timeMs > returned.version()) {
        supersedeDeletion(known, returned.version());
      } else {
        adoptRecord(applyDecisions(returned, known), known != null && known.isCurrent());
      }
      updateLaterPublications(returned);
    } else if (!hasDecisions) {
      mergeOverwrittenRecord(returned, known);
    }
    return true;
  }

  private void mergeOverwrittenRecord(TitleRecord returned, TitleRecord known) {
    String key = RETENTION_PREFIX + known.getId();
    long remainingSeconds = returned.deletionEpochSecond() - now.getEpochSecond();
    if (known.state() == TitleRecord.State.DELETED && readValue(key) != null) {
      // The title has expired here, but its successor still inherits its state.
      recordReturnedState(returned);
      updateLaterPublications(returned);
    } else if (known.isCurrent() && remainingSeconds > readNumber(key)) {
      writeValue(key, Long.toString(remainingSeconds)); // For when its successor is returned.
    }
  }

  /** Applies restored decisions to the titles of one name, some of which were returned before. */
  void reapplyDecisions(String name, Set<Integer> titleIds) {
    for (int titleId : titleIds) {
      TitleRecord known = Objects.requireNonNull(findRecord(titleId));
      TitleRecord record = applyDecisions(known, known);
      if (!record.equals(known)) {
        putRecord(record);
      }
    }
    TitleRecord claimant =
        listLiveRecords(titleIds).stream()
            .filter(decisions::hasLaterClaim)
            .max(Comparator.comparingLong(record -> decisions.findPublication(record).claimMs))
            .orElse(null);
    TitleRecord rival = findCurrentRecord(name);
    if (claimant != null && (rival == null || decisions.hasLaterClaim(claimant, rival))) {
      if (rival != null) {
        displaceRecord(rival, claimant);
      }
      putRecord(deriveRecord(claimant, claimant.state(), 0));
    }
    updateLaterPublications(name, titleIds);
    listLiveRecords(titleIds).forEach(this::markIfYielded);
  }

  private List<TitleRecord> listLiveRecords(Collection<Integer> titleIds) {
    return titleIds.stream()
        .map(this::findRecord)
        .filter(Objects::nonNull)
        .filter(record -> record.state() != TitleRecord.State.DELETED)
        .toList();
  }

  /**
   * Notes a deletion whose signature is invalid, as after a key's removal. Its holder refuses the
   * title until the version is higher, which a later publication must therefore achieve.
   */
  void recordUnverifiedDeletion(TitleRecord deletion) {
    TitleRecord known = findRecord(deletion.getId());
    if (known == null || !known.entry().equals(deletion.entry())) {
      return;
    }
    String key = UNVERIFIED_PREFIX + known.getId();
    if (decisions.findPublication(known).timeMs > deletion.version()) {
      supersedeDeletion(known, deletion.version());
    } else if (deletion.version() > readNumber(key) && deletion.version() <= now.toEpochMilli()) {
      writeValue(key, Long.toString(deletion.version()));
    }
  }

  /** A follower discards a rejected deletion once the title has a higher version. */
  private void supersedeDeletion(TitleRecord record, long deletionVersion) {
    if (deletionVersion > 0 && deletionVersion >= record.version()) {
      putRecord(
          new TitleRecord(
              record.entry(), record.state(), record.deletionEpochSecond(), deletionVersion + 1));
    }
  }

  void recordReturnedState(TitleRecord returned) {
    String name = returned.entry().name();
    if (!DecisionReader.mayBeExpiry(returned)
        && returned.version() > decisions.findDecision(RETURNED_PREFIX, name).timeMs) {
      writeValue(
          RETURNED_PREFIX + name, Json.toText(new Decision(returned.state(), returned.version())));
    }
  }

  void adoptRecord(TitleRecord record, boolean wasCurrent) {
    if (record.isCurrent()) {
      mergeCurrentRecord(record);
    } else if (wasCurrent
        && record.state() != TitleRecord.State.DELETED
        && decisions.hasLaterClaim(record)) {
      putRecord(deriveRecord(record, record.state(), 0));
    } else {
      putRecord(record);
      if (wasCurrent) {
        promoteDisplacedRecord(record.entry().name());
      }
    }
  }

  /** Ids order one history. A publication after a loss may have a lower one than a lost title. */
  private void mergeCurrentRecord(TitleRecord record) {
    String name = record.entry().name();
    TitleRecord rival = findCurrentRecord(name);
    if (rival == null || rival.getId() == record.getId()) {
      putRecord(record);
    } else if (decisions.hasLaterClaim(rival, record)) {
      displaceRecord(record, rival);
    } else if (ReusedIds.hasHigherOriginalId(this, rival, record)
        && !decisions.hasLaterClaim(record, rival)) {
      inferReplacement(record, 0);
    } else {
      inferReplacement(rival, readNumber(RETENTION_PREFIX + rival.getId()));
      putRecord(record);
    }
  }

  private void displaceRecord(TitleRecord record, TitleRecord claimant) {
    inferReplacement(record, decisions.findPublication(claimant).retentionSeconds);
    if (record.version() == 0 && record.getId() > claimant.getId()) {
      String key = DISPLACED_PREFIX + record.entry().name();
      writeValue(key, Long.toString(Math.max(readNumber(key), record.getId())));
    }
  }

  /** The name's title ended in the lost history, so its publication was no later decision. */
  private void promoteDisplacedRecord(String name) {
    String idText = readValue(DISPLACED_PREFIX + name);
    TitleRecord displaced = idText == null ? null : findRecord(Integer.parseInt(idText));
    if (displaced != null && displaced.state() != TitleRecord.State.DELETED) {
      putRecord(deriveRecord(displaced, displaced.state(), 0));
    }
    clearValue(DISPLACED_PREFIX + name);
  }

  private void markIfYielded(TitleRecord record) {
    TitleRecord current = findCurrentRecord(record.entry().name());
    if (current != null && current.getId() < record.getId() && decisions.hasLaterClaim(current)) {
      writeValue(YIELDED_PREFIX + record.getId(), "");
    }
  }

  private void updateLaterPublications(TitleRecord returned) {
    String name = returned.entry().name();
    updateLaterPublications(
        name,
        index.listRecords(name).stream()
            .filter(record -> record.state() != TitleRecord.State.DELETED)
            .map(TitleRecord::getId)
            .toList());
    markIfYielded(returned);
  }

  /**
   * Titles that were published after all returned records inherit the name's latest state. If the
   * name was deleted before, the last of them has it.
   */
  private void updateLaterPublications(String name, Collection<Integer> titleIds) {
    Decision latest = decisions.findLatestDecision(name);
    if (latest.timeMs == 0) {
      return;
    }
    TitleRecord.State state =
        latest.state == TitleRecord.State.DELETED ? TitleRecord.State.AVAILABLE : latest.state;
    List<TitleRecord> published =
        listLiveRecords(titleIds).stream()
            .filter(record ->
                decisions.findPublication(record).timeMs > decisions.findSupersedingTimeMs(name))
            .sorted(Comparator.comparingLong(record -> decisions.findPublication(record).timeMs))
            .toList();
    for (TitleRecord record : published.reversed()) {
      boolean takesName = decisions.followsLostDeletion(record) && findCurrentRecord(name) == null;
      if (takesName || record.state() != state) {
        putRecord(deriveRecord(record, state, takesName ? 0 : record.deletionEpochSecond()));
      }
    }
  }

  void clearValue(String key) {
    if (readValue(key) != null) {
      writeValue(key, null);
    }
  }

  /** A deletion frees the name but only withdraws an id that it did not name. */
  private TitleRecord applyDecisions(TitleRecord returned, @Nullable TitleRecord known) {
    if (returned.state() == TitleRecord.State.DELETED) {
      return returned;
    }
    long deletionEpochSecond =
        known != null
                && known.deletionEpochSecond() != 0
                && readValue(RETENTION_PREFIX + known.getId()) != null
            ? Math.max(known.deletionEpochSecond(), returned.deletionEpochSecond())
            : returned.deletionEpochSecond();
    if (decisions.findLaterDecision(DELETION_PREFIX, returned) != null) {
      return deriveRecord(
          returned,
          TitleRecord.State.WITHDRAWN,
          deletionEpochSecond == 0
              ? now.plus(DEFAULT_RETENTION).getEpochSecond()
              : deletionEpochSecond);
    }
    return deriveRecord(
        returned,
        Objects.requireNonNullElse(
            decisions.findLaterDecision(WITHDRAWAL_PREFIX, returned), returned.state()),
        deletionEpochSecond);
  }

  private TitleRecord createNextRecord(TitleRecord record, TitleRecord.State state) {
    long version = Math.max(record.version() + 1, decisions.findNextTimeMs(record.entry().name()));
    return new TitleRecord(record.entry(), state, record.deletionEpochSecond(), version);
  }

  /** Returns {@code record} itself if nothing changes. */
  private static TitleRecord deriveRecord(
      TitleRecord record, TitleRecord.State state, long deletionEpochSecond) {
    return state == record.state() && deletionEpochSecond == record.deletionEpochSecond()
        ? record
        : new TitleRecord(record.entry(), state, deletionEpochSecond, record.version() + 1);
  }

  private void inferReplacement(TitleRecord record, long retentionSeconds) {
    markReplaced(
        record, Duration.ofSeconds(Math.max(retentionSeconds, DEFAULT_RETENTION.toSeconds())), 1);
  }

  private void markReplaced(TitleRecord record, Duration retention, int versionStep) {
    long deletionEpochSecond = now.plus(retention).getEpochSecond();
    putRecord(
        new TitleRecord(
            record.entry(), record.state(), deletionEpochSecond, record.version() + versionStep));
  }

  private void putRecord(TitleRecord record) {
    int titleId = record.getId();
    String name = record.entry().name();
    TitleRecord current = findCurrentRecord(name);
    boolean isNamed = current != null && current.getId() == titleId;
    if (record.isCurrent() != isNamed) {
      writeValue(CatalogueIndex.ENTRY_PREFIX + name, isNamed ? null : Json.toText(record.entry()));
    }
    if (record.version() != 0) {
      writeValue(CatalogueIndex.RECORD_PREFIX + titleId, Json.toText(record));
    }
    if (readValue(NAME_PREFIX + titleId) == null) {
      writeValue(NAME_PREFIX + titleId, name);
      reserveIds(titleId);
    }
    touchedRecords.put(titleId, record);
  }

  /**
   * A new epoch means a restore or a forced recovery, which may have lost ids that only viewers'
   * caches remember.
   */
  int allocateId() {
    int titleId = (int) readNumber(NEXT_ID_KEY);
    if (readNumber(EPOCH_KEY) != epoch) {
      titleId += TitleIdGaps.drawAfterLoss(titleId);
      writeValue(EPOCH_KEY, Long.toString(epoch));
    } else if (readValue(TitleIdGaps.COLD_START_KEY) != null) {
      titleId += TitleIdGaps.drawAfterColdStart(titleId);
    }
    clearValue(TitleIdGaps.COLD_START_KEY);
    if (titleId > Limits.MAX_TITLE_ID) {
      throw new IllegalArgumentException(
          "the catalogue has used every title id up to " + Limits.MAX_TITLE_ID);
    }
    return titleId;
  }

  private long readNumber(String key) {
    return Long.parseLong(Objects.requireNonNullElse(readValue(key), "0"));
  }

  @Nullable String readValue(String key) {
    return writes.containsKey(key) ? writes.get(key) : draft.getValue(key);
  }

  void writeValue(String key, @Nullable String value) {
    writes.put(key, value);
    draft.putValue(key, value);
  }
}
