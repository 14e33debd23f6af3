package com.sowatch.tracker.control;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.protocol.Json;
import com.sowatch.protocol.Limits;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The catalogue within one attempt at a transaction. Reads see the attempt's own writes. */
final class CatalogueEdit {
  static final String NAME_PREFIX = "titles/name/";
  private static final String SUBJECT_PREFIX = "titles/";

  /** By id, the retention of a replaced title in seconds. */
  static final String RETENTION_PREFIX = "titles/retention/";

  private static final String NEXT_ID_KEY = "titles/count";

  /** The control table's epoch in which the latest id was assigned; -1 if it was returned. */
  private static final String EPOCH_KEY = "titles/epoch";

  /** By name, an operator's latest withdrawal or undo, and latest deletion. */
  private static final String WITHDRAWAL_PREFIX = "titles/withdrawal/";

  private static final String DELETION_PREFIX = "titles/deletion/";

  /** By name, the latest registration after a loss. Its id may be lower than a lost one. */
  private static final String REGISTRATION_PREFIX = "titles/registration/";

  /** By name, a returned id that yielded to such a registration. */
  private static final String DISPLACED_PREFIX = "titles/displaced/";

  /** The epoch of the latest forced recovery, or 0. Valid in the epoch that wrote it. */
  private static final String RECOVERY_EPOCH_KEY = "titles/recovery-epoch";

  /** For a title that turns out, after a restore, to have a successor under its name. */
  private static final Duration DEFAULT_RETENTION = Duration.ofDays(1);

  private final ControlStore.Draft draft;
  private final CatalogueIndex index;
  private final long epoch;
  private final Instant now = Instant.now();
  private final Map<String, @Nullable String> writes = new HashMap<>();
  private final Map<Integer, TitleRecord> touchedRecords = new HashMap<>();
  private final PolicyMirror policy;

  private record Decision(TitleRecord.State state, long timeMs) {}

  CatalogueEdit(ControlStore.Draft draft, CatalogueIndex index, ControlTable table) {
    this.draft = draft;
    this.index = index;
    draft.getValue(Transaction.EPOCH_KEY); // The transaction commits only in this epoch.
    epoch = ControlTable.getEpoch(table.getRevision());
    policy = new PolicyMirror(draft);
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
          && (adopted.isCurrent() || record.getId() == titleId)) {
        putRecord(createNextRecord(record, state));
      }
    }
  }

  /** Protects an operator's decision against records that are returned later. */
  void recordDecision(String name, TitleRecord.State state) {
    writeDecision(
        (state == TitleRecord.State.DELETED ? DELETION_PREFIX : WITHDRAWAL_PREFIX) + name, state);
  }

  private void writeDecision(String key, TitleRecord.State state) {
    writeValue(key, Json.toText(new Decision(state, now.toEpochMilli())));
  }

  /** Keeps registrations from taking any id up to {@code maxTitleId}. */
  void reserveIds(int maxTitleId) {
    if (maxTitleId >= readNumber(NEXT_ID_KEY)) {
      writeValue(NEXT_ID_KEY, Long.toString(maxTitleId + 1L));
    }
  }

  /** Call in the transaction that starts a restore's epoch, which loses no decision. */
  void retainDecisions() {
    writeValue(RECOVERY_EPOCH_KEY, Long.toString(findRecoveryEpoch()));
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

  /** See {@link Catalogue#registerTitles}. */
  CatalogueEntry registerTitle(TitleRegistration registration, @Nullable Duration retention) {
    TitleRecord existing = findCurrentRecord(registration.name());
    if (existing != null && retention == null) {
      return existing.entry();
    }
    boolean isRestored =
        epoch > 0
            && existing != null
            && findLaterDecision(REGISTRATION_PREFIX, TitleRecord.fromEntry(existing.entry()))
                == null;
    if (epoch > 0) {
      clearValue(DISPLACED_PREFIX + registration.name());
      writeDecision(REGISTRATION_PREFIX + registration.name(), TitleRecord.State.AVAILABLE);
    }
    if (existing != null && existing.entry().equals(registration.createEntry(existing.getId()))) {
      return existing.entry();
    }
    TitleRecord record = TitleRecord.fromEntry(registration.createEntry(allocateId()));
    if (existing != null) {
      // A withdrawal that the backup lacks must remain the newer record, so that it is returned.
      markReplaced(
          existing,
          Objects.requireNonNull(retention),
          isRestored ? existing.version() + 1 : findNextVersion(existing));
    }
    putRecord(record);
    if (existing != null) {
      changeState(record, existing.state());
    }
    return record.entry();
  }

  void changeState(TitleRecord record, TitleRecord.State state) {
    if (record.state() != state && record.state() != TitleRecord.State.DELETED) {
      putRecord(createNextRecord(record, state));
    }
  }

  /** Writes a new version even for the same state, which a follower may know otherwise. */
  void renewState(TitleRecord record, TitleRecord.State state) {
    putRecord(createNextRecord(record, state));
  }

  /** Adopts a record that a restore has lost. Returns false if its id names another title. */
  boolean mergeRecord(TitleRecord returned) {
    TitleRecord known = findRecord(returned.getId());
    if (known != null && !known.entry().equals(returned.entry())) {
      return false;
    }
    if (returned.getId() >= readNumber(NEXT_ID_KEY)) {
      // The loss may include still later ids, which no follower has learnt of.
      writeValue(EPOCH_KEY, "-1");
    }
    if (known == null || returned.isNewerThan(known)) {
      TitleRecord record = applyDecisions(returned, known == null);
      if (record.isCurrent()) {
        mergeCurrentRecord(returned, record, known == null);
      } else if (known != null
          && known.isCurrent()
          && record.state() != TitleRecord.State.DELETED
          && findLaterDecision(REGISTRATION_PREFIX, returned) != null) {
        // It was published again after its replacement was lost.
        putRecord(new TitleRecord(record.entry(), record.state(), 0, findNextVersion(record)));
      } else {
        putRecord(record);
        if (known != null && known.isCurrent()) {
          promoteDisplacedRecord(record.entry().name());
        }
      }
    }
    return true;
  }

  /** {@code record} is {@code returned} after {@link #applyDecisions}. */
  private void mergeCurrentRecord(TitleRecord returned, TitleRecord record, boolean isUnknown) {
    String name = record.entry().name();
    TitleRecord rival = findCurrentRecord(name);
    if (rival == null || rival.getId() == record.getId()) {
      putRecord(record);
      return;
    }
    boolean isRivalLater = findLaterDecision(REGISTRATION_PREFIX, returned) != null;
    if (isRivalLater
        && !returned.isAvailable()
        && findLaterDecision(WITHDRAWAL_PREFIX, returned) == null
        && findLaterDecision(DELETION_PREFIX, returned) == null) {
      changeState(rival, record.state()); // A replacement inherits a withdrawal.
    }
    if (rival.getId() > record.getId()) {
      markReplaced(record, DEFAULT_RETENTION);
    } else if (isUnknown && isRivalLater) {
      markReplaced(record, DEFAULT_RETENTION);
      long displacedId = Math.max(readNumber(DISPLACED_PREFIX + name), record.getId());
      writeValue(DISPLACED_PREFIX + name, Long.toString(displacedId));
    } else {
      markReplaced(Objects.requireNonNull(findRecord(rival.getId())), DEFAULT_RETENTION);
      putRecord(record);
    }
  }

  /** The name's title ended in the lost history, so its registration was no later decision. */
  private void promoteDisplacedRecord(String name) {
    String idText = readValue(DISPLACED_PREFIX + name);
    TitleRecord displaced = idText == null ? null : findRecord(Integer.parseInt(idText));
    if (displaced != null && displaced.state() != TitleRecord.State.DELETED) {
      putRecord(
          new TitleRecord(displaced.entry(), displaced.state(), 0, findNextVersion(displaced)));
    }
    clearValue(DISPLACED_PREFIX + name);
    clearValue(REGISTRATION_PREFIX + name);
  }

  private void clearValue(String key) {
    if (readValue(key) != null) {
      writeValue(key, null);
    }
  }

  /** A deletion only withdraws an unknown id, since its order is not certain enough to destroy. */
  private TitleRecord applyDecisions(TitleRecord record, boolean isUnknown) {
    TitleRecord.State state =
        isUnknown && findLaterDecision(DELETION_PREFIX, record) != null
            ? TitleRecord.State.WITHDRAWN
            : findLaterDecision(WITHDRAWAL_PREFIX, record);
    return state == null || state == record.state() || record.state() == TitleRecord.State.DELETED
        ? record
        : createNextRecord(record, state);
  }

  /** What was decided before a forced recovery precedes the records that the recovery lost. */
  private TitleRecord.@Nullable State findLaterDecision(String prefix, TitleRecord record) {
    ControlTable.Entry entry = draft.getEntry(prefix + record.entry().name());
    if (entry.value() == null || ControlTable.getEpoch(entry.revision()) < findRecoveryEpoch()) {
      return null;
    }
    Decision decision = Json.MAPPER.readValue(entry.value(), Decision.class);
    return decision.timeMs > record.version() ? decision.state : null;
  }

  private long findRecoveryEpoch() {
    ControlTable.Entry entry = draft.getEntry(RECOVERY_EPOCH_KEY);
    return entry.value() != null && ControlTable.getEpoch(entry.revision()) == epoch
        ? Long.parseLong(entry.value())
        : epoch;
  }

  private TitleRecord createNextRecord(TitleRecord record, TitleRecord.State state) {
    return new TitleRecord(
        record.entry(), state, record.deletionEpochSecond(), findNextVersion(record));
  }

  private void markReplaced(TitleRecord record, Duration retention) {
    markReplaced(record, retention, findNextVersion(record));
  }

  private void markReplaced(TitleRecord record, Duration retention, long version) {
    long deletionEpochSecond = now.plus(retention).getEpochSecond();
    putRecord(new TitleRecord(record.entry(), record.state(), deletionEpochSecond, version));
    writeValue(RETENTION_PREFIX + record.getId(), Long.toString(retention.toSeconds()));
  }

  private long findNextVersion(TitleRecord record) {
    return Math.max(record.version() + 1, now.toEpochMilli());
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
   * caches remember. The skipped range is random, since one backup can be restored twice.
   */
  private int allocateId() {
    int titleId = (int) readNumber(NEXT_ID_KEY);
    if (readNumber(EPOCH_KEY) != epoch) {
      int minGap = Math.max(0, Limits.MAX_TITLE_ID - titleId) / 16;
      titleId += minGap + ThreadLocalRandom.current().nextInt(minGap + 1);
      writeValue(EPOCH_KEY, Long.toString(epoch));
    }
    if (titleId > Limits.MAX_TITLE_ID) {
      throw new IllegalArgumentException(
          "the catalogue has used every title id up to " + Limits.MAX_TITLE_ID);
    }
    return titleId;
  }

  private long readNumber(String key) {
    return Long.parseLong(Objects.requireNonNullElse(readValue(key), "0"));
  }

  private @Nullable String readValue(String key) {
    return writes.containsKey(key) ? writes.get(key) : draft.getValue(key);
  }

  private void writeValue(String key, @Nullable String value) {
    writes.put(key, value);
    draft.putValue(key, value);
  }
}
