package com.sowatch.tracker.control;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.CataloguePosition;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleNames;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.admin.WriteIds;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.io.Json;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalogue within one attempt at a transaction. Reads see the attempt's own writes.
 *
 * <p>Every change of a record moves the head, which each attempt reads first. So an attempt commits
 * only if the index has not changed under it.
 */
final class CatalogueEdit {
  static final String NAME_PREFIX = "titles/name/";
  private static final String SUBJECT_PREFIX = "titles/";

  /** By id, the retention of a replaced title in seconds. */
  static final String RETENTION_PREFIX = "titles/retention/";

  /** By id, marks a title that an import has deleted or replaced. Servers keep its file. */
  static final String KEPT_FILE_PREFIX = "titles/kept-file/";

  /**
   * By write id, marks every write of this history, since a record has only its latest ones. An
   * imported write is marked when it leaves its record, and for that title alone: the import may
   * have left out the other titles of its transaction.
   */
  private static final String WRITE_PREFIX = "titles/write/";

  static final String NEXT_ID_KEY = "titles/count";

  /** The control table's epoch in which the latest id was assigned; -1 if a follower had it. */
  private static final String EPOCH_KEY = "titles/epoch";

  private static final Set<String> RESERVED_NAMES = Set.of("(total)", "(other)");

  /** The order in which titles had their name. */
  static final Comparator<TitleRecord> SUCCESSION =
      Comparator.comparing(TitleRecord::isCurrent).thenComparingInt(TitleRecord::getId);

  private final ControlStore.Draft draft;
  private final CatalogueIndex index;
  private final ControlTable table;
  private final long epoch;
  private final Instant now;
  private final CataloguePosition position;
  private final Map<String, @Nullable String> writes = new HashMap<>();
  private final Map<Integer, StoredRecord> touchedRecords = new HashMap<>();
  private boolean isHeadMoved;

  CatalogueEdit(ControlStore.Draft draft, CatalogueIndex index, ControlTable table, Instant now) {
    this.now = now;
    this.draft = draft;
    this.index = index;
    this.table = table;
    draft.getValue(Transaction.EPOCH_KEY); // The transaction commits only in this epoch.
    epoch = ControlTable.getEpoch(table.getRevision());
    String head = draft.getValue(CatalogueIndex.HEAD_KEY);
    long sequence =
        head == null ? 1 : Json.MAPPER.readValue(head, CataloguePosition.class).sequence() + 1;
    // It also commits only in this term. A leader of release dc6fd203 records no term.
    draft.getValue(TermOpening.TERM_KEY);
    Long termId = TermHistory.findTermId(table);
    position =
        new CataloguePosition(
            sequence,
            termId == null ? AdminClient.createRequestId() : WriteIds.createId(termId, sequence));
  }

  ControlStore.Draft getDraft() {
    return draft;
  }

  /** Refuses the transaction while followers have writes that the catalogue lacks. */
  void checkNotDiverged() {
    List<DivergedRecord> pending = index.listPendingRecords();
    if (!pending.isEmpty()) {
      throw new UncheckedIOException(
          new HttpError(
              409,
              ("the catalogue has diverged: %s has a write to \"%s\" that the trackers lack. List"
                      + " all such writes with `sowatch catalogue diff`, then adopt them with"
                      + " `sowatch catalogue import` or drop them with `sowatch catalogue discard`")
                  .formatted(
                      pending.getFirst().followerIds().getFirst(), pending.getFirst().getName())));
    }
  }

  /** Keeps registrations from taking {@code usedTitleId}, or later ids of a lost history. */
  void reserveLostIds(int usedTitleId) {
    if (usedTitleId >= readNumber(NEXT_ID_KEY)) {
      writeValue(EPOCH_KEY, "-1");
      writeValue(NEXT_ID_KEY, Long.toString(usedTitleId + 1L));
    }
  }

  boolean hasClaimedName(WriteGuard guard, String name) {
    return guard.hasClaimed(draft, formatSubject(name));
  }

  /** See {@link ControlStore.Draft#claimSubject}. */
  void claimName(WriteGuard guard, String name) {
    draft.claimSubject(guard, formatSubject(name));
  }

  /** Equivalent names are one subject, also while no record shows their stored spelling. */
  private static String formatSubject(String name) {
    return SUBJECT_PREFIX + TitleNames.normalizeName(name);
  }

  @Nullable StoredRecord findRecord(int titleId) {
    StoredRecord touched = touchedRecords.get(titleId);
    return touched != null ? touched : index.findStoredRecord(titleId);
  }

  /** Returns whether a holder of {@code other} loses no write by taking {@code own} instead. */
  boolean includesRecord(StoredRecord own, SignedTitleRecord other) {
    return own.toUnsigned().includes(other)
        || (own.record().entry().equals(other.record().entry())
            && !other.writeIds().isEmpty()
            && hasEarlierWrite(own.getId(), other.writeIds().getLast()));
  }

  @Nullable TitleRecord findCurrentRecord(String name) {
    String text = readValue(CatalogueIndex.ENTRY_PREFIX + name);
    StoredRecord stored =
        text == null
            ? null
            : findRecord(Json.MAPPER.readValue(text, CatalogueEntry.class).title().id());
    return stored == null ? null : stored.record();
  }

  /** Returns a name's titles in {@link #SUCCESSION}. */
  List<StoredRecord> listSuccession(String name) {
    return Stream.concat(
            index.listRecords(name).stream(),
            touchedRecords.values().stream()
                .map(StoredRecord::record)
                .filter(record -> record.entry().name().equals(name)))
        .map(TitleRecord::getId)
        .distinct()
        .map(this::findRecord)
        .filter(Objects::nonNull)
        .sorted(Comparator.comparing(StoredRecord::record, SUCCESSION))
        .toList();
  }

  /** See {@link Catalogue#registerTitles}. */
  CatalogueEntry registerTitle(
      TitleRegistration registration,
      @Nullable Duration retention,
      @Nullable TitleOrigins origins) {
    TitleRecord existing = findCurrentRecord(registration.name());
    if (existing != null && existing.entry().equals(registration.createEntry(existing.getId()))) {
      StoredRecord stored = Objects.requireNonNull(findRecord(existing.getId()));
      boolean isMove = origins != null && !origins.equals(stored.parseOrigins());
      // Also without a change, its write id makes a lost deletion a conflict.
      putRecord(
          existing.withVersion(existing.version() + (isMove ? 1 : 0)),
          appendWriteId(stored),
          origins);
      return existing.entry();
    }
    if (existing != null && retention == null) {
      return existing.entry();
    }
    List<StoredRecord> earlier = listSuccession(registration.name());
    if (earlier.isEmpty() && RESERVED_NAMES.contains(registration.name())) {
      throw new IllegalArgumentException(
          "the name \"" + registration.name() + "\" is reserved for a row of the savings report");
    }
    var record =
        new TitleRecord(
            registration.createEntry(allocateId()),
            existing == null ? TitleRecord.State.AVAILABLE : existing.state(),
            0,
            earlier.isEmpty() ? 0 : computeNextVersion(earlier.getLast().record()));
    if (existing != null && retention != null) {
      long deletionEpochSecond = now.plus(retention).getEpochSecond();
      writeRecord(
          new TitleRecord(
              existing.entry(), existing.state(), deletionEpochSecond, existing.version() + 1));
      writeValue(RETENTION_PREFIX + existing.getId(), Long.toString(retention.toSeconds()));
    }
    // The predecessor's write ids show an import what the publisher's history knew of the name.
    putRecord(record, appendWriteId(earlier.isEmpty() ? null : earlier.getLast()), origins);
    return record.entry();
  }

  /**
   * Changes the state of a name's titles that are not deleted. The last one gets a write even if it
   * has that state, since a lost history may have another.
   */
  void changeState(String name, TitleRecord.State state) {
    List<TitleRecord> records = listSuccession(name).stream().map(StoredRecord::record).toList();
    for (TitleRecord record : records) {
      boolean isLive = record.state() != TitleRecord.State.DELETED;
      if (record.state() == state ? record.equals(records.getLast()) : isLive) {
        changeState(record, state);
      }
      // A withdrawn title is not located, so nothing shows whether a server has had it meanwhile.
      if (record.isCurrent()
          && !record.isAvailable()
          && state == TitleRecord.State.AVAILABLE
          && records.size() > 1) {
        markServed(record.getId());
      }
      if (isLive && state == TitleRecord.State.DELETED) {
        removeValue(KEPT_FILE_PREFIX + record.getId());
      }
    }
  }

  void changeState(TitleRecord record, TitleRecord.State state) {
    writeRecord(
        new TitleRecord(
            record.entry(), state, record.deletionEpochSecond(), computeNextVersion(record)));
  }

  /** Stores {@code record} with exactly these {@code writeIds}, and keeps its origins. */
  void putRecord(TitleRecord record, List<String> writeIds) {
    putRecord(record, writeIds, null);
  }

  /** As above. {@code origins}, if set, replace the title's. */
  void putRecord(TitleRecord record, List<String> writeIds, @Nullable TitleOrigins origins) {
    int titleId = record.getId();
    String name = record.entry().name();
    TitleRecord current = findCurrentRecord(name);
    boolean isNamed = current != null && current.getId() == titleId;
    if (record.isCurrent() != isNamed) {
      writeValue(CatalogueIndex.ENTRY_PREFIX + name, isNamed ? null : Json.toText(record.entry()));
    }
    StoredRecord previous = findRecord(titleId);
    if (previous == null) {
      writeValue(NAME_PREFIX + titleId, name);
    }
    if (previous != null) {
      previous.writeIds().stream()
          .filter(writeId -> !writeIds.contains(writeId) && !hasEarlierWrite(titleId, writeId))
          .forEach(writeId -> draft.putGuardValue(formatImportedKey(titleId, writeId), ""));
    }
    String previousText = previous == null ? null : previous.originsText();
    String originsText = origins == null ? previousText : Json.toText(origins);
    if (record.state() == TitleRecord.State.DELETED) {
      originsText = null;
    }
    if (!Objects.equals(originsText, previousText)) {
      writeValue(Catalogue.formatOriginsKey(record.entry()), originsText);
    }
    if (previous == null || !previous.record().equals(record)) {
      writeValue(CatalogueIndex.RECORD_PREFIX + titleId, Json.toText(record));
    }
    // As a guard value, so that concurrent publications of the same content do not conflict.
    draft.putGuardValue(
        CatalogueIndex.WRITES_PREFIX + titleId,
        Json.toText(new CatalogueIndex.Writes(writeIds, position.sequence())));
    touchedRecords.put(
        titleId, new StoredRecord(record, writeIds, position.sequence(), originsText));
    moveHead();
  }

  /** Returns whether a follower has reported {@code record} since the latest cold start. */
  boolean isConfirmed(DivergedRecord record) {
    return table.getEntry(record.formatKey()).revision()
        > table.getEntry(ColdStartDetector.START_KEY).revision();
  }

  /**
   * Returns {@code reported}, as binding if it is a withdrawal that these trackers can have lost.
   * One that is later than their start was written elsewhere, as in a drill, unless it is also
   * later than the present, which shows that a clock is wrong.
   */
  DivergedRecord bindWithdrawal(DivergedRecord reported) {
    TitleRecord record = reported.signed().record();
    return reported.isAuthentic()
            && record.isCurrent()
            && !record.isAvailable()
            && (record.version() <= readNumber(ColdStartDetector.START_KEY)
                || record.version() > now.toEpochMilli())
        ? reported.withBindingSequence(position.sequence())
        : reported;
  }

  void putDivergedRecord(DivergedRecord record) {
    writeValue(record.formatKey(), Json.toText(record));
    moveHead();
  }

  void removeDivergedRecord(DivergedRecord record) {
    writeValue(record.formatKey(), null);
    moveHead();
  }

  /** Appends this transaction to the history. */
  void moveHead() {
    if (!isHeadMoved) {
      isHeadMoved = true;
      String text = Json.toText(position);
      draft.putGuardValue(CatalogueIndex.HEAD_KEY, text);
      draft.putGuardValue(CatalogueIndex.formatLogKey(position.sequence()), text);
    }
  }

  /** Records that a server has had the title, unless that is known. */
  void markServed(int titleId) {
    StoredRecord stored = findRecord(titleId);
    if (stored != null && readValue(Catalogue.SERVED_PREFIX + titleId) == null) {
      putRecord(stored.record(), stored.writeIds());
      writeValue(Catalogue.SERVED_PREFIX + titleId, Long.toString(now.getEpochSecond()));
    }
  }

  @Nullable String readValue(String key) {
    return writes.containsKey(key) ? writes.get(key) : draft.getValue(key);
  }

  void writeValue(String key, @Nullable String value) {
    writes.put(key, value);
    draft.putValue(key, value);
  }

  private void removeValue(String key) {
    if (readValue(key) != null) {
      writeValue(key, null);
    }
  }

  private boolean hasEarlierWrite(int titleId, String writeId) {
    return table.getEntry(WRITE_PREFIX + writeId).value() != null
        || table.getEntry(formatImportedKey(titleId, writeId)).value() != null;
  }

  private static String formatImportedKey(int titleId, String writeId) {
    return WRITE_PREFIX + writeId + "/" + titleId;
  }

  void writeRecord(TitleRecord record) {
    putRecord(record, appendWriteId(findRecord(record.getId())));
  }

  private List<String> appendWriteId(@Nullable StoredRecord previous) {
    draft.putGuardValue(WRITE_PREFIX + position.writeId(), "");
    return WriteIds.appendId(
        previous == null ? List.of() : previous.writeIds(), position.writeId());
  }

  /** The time lets a write after a restore outrank the lost ones in viewers' and peers' caches. */
  private long computeNextVersion(TitleRecord record) {
    return Math.max(record.version() + 1, now.toEpochMilli());
  }

  /**
   * A new epoch means a restore or a forced recovery, which may have lost ids that only viewers'
   * caches remember.
   */
  private int allocateId() {
    int titleId = (int) readNumber(NEXT_ID_KEY);
    boolean isColdStart = readValue(TitleIdGaps.COLD_START_KEY) != null;
    if (readNumber(EPOCH_KEY) != epoch) {
      titleId += TitleIdGaps.drawAfterLoss(titleId);
      writeValue(EPOCH_KEY, Long.toString(epoch));
    } else if (isColdStart) {
      titleId += TitleIdGaps.drawAfterColdStart(titleId);
    }
    if (isColdStart) {
      writeValue(TitleIdGaps.COLD_START_KEY, null);
    }
    if (titleId > Limits.MAX_TITLE_ID) {
      throw new IllegalArgumentException(
          "the catalogue has used every title id up to " + Limits.MAX_TITLE_ID);
    }
    writeValue(NEXT_ID_KEY, Long.toString(titleId + 1L));
    return titleId;
  }

  private long readNumber(String key) {
    return Long.parseLong(Objects.requireNonNullElse(readValue(key), "0"));
  }
}
