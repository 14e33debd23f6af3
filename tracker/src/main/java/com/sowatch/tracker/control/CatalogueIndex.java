package com.sowatch.tracker.control;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.CataloguePoll;
import com.sowatch.admin.CataloguePosition;
import com.sowatch.admin.TitleNames;
import com.sowatch.admin.TitleRecord;
import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.TitleStateLog;
import com.sowatch.protocol.auth.ContentTag;
import com.sowatch.protocol.io.Json;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The catalogue in a tracker's copy of the control table: the titles by id, by name and in the
 * order of their changes, and the history. Each read first applies the table's changes.
 * Thread-safe.
 */
final class CatalogueIndex {
  /** By name, the entry of the current title. */
  static final String ENTRY_PREFIX = "titles/entry/";

  /** By id, the record. Earlier releases stored none for an unchanged first title of a name. */
  static final String RECORD_PREFIX = "titles/record/";

  /** By id, the record's {@link Writes}. */
  static final String WRITES_PREFIX = "titles/writes/";

  /** The latest {@link CataloguePosition}. The migration writes the first. */
  static final String HEAD_KEY = "titles/head";

  /** The request id of the latest import or discard. */
  static final String RESOLUTION_ID_KEY = "titles/resolution-id";

  /** A follower with an older position gets a snapshot, so the bound affects only the cost. */
  static final int LOG_LENGTH = 4_096;

  private static final int MAX_PAGE_ORIGINS_CHAR_COUNT = 1 << 20;
  private static final String LOG_PREFIX = "titles/log/";

  record Writes(List<String> writeIds, long sequence) {}

  /** Records in the order of their changes, and the state of the catalogue that has them. */
  record Page(
      List<StoredRecord> records,
      boolean isLast,
      CataloguePosition head,
      boolean isDiverged,
      String resolutionId,
      Set<CatalogueEntry> withdrawnEntries) {}

  private record Order(long sequence, int titleId) {}

  private final ControlTable table;
  private final Map<Integer, StoredRecord> recordsById = new HashMap<>();
  private final NavigableMap<Order, StoredRecord> recordsByOrder =
      new TreeMap<>(Comparator.comparingLong(Order::sequence).thenComparingInt(Order::titleId));
  private final SetMultimap<String, Integer> idsByName =
      MultimapBuilder.hashKeys().treeSetValues().build();
  private final TitleNames names = new TitleNames();
  private final Set<Integer> replacedIds = new TreeSet<>();
  private final Set<Integer> unavailableIds = new HashSet<>();
  private final Set<Integer> unsequencedIds = new TreeSet<>();
  private final Map<Integer, Long> undoTimesNs = new HashMap<>();
  private final Map<String, String> historyValues = new HashMap<>();
  private DivergenceIndex divergence = new DivergenceIndex();
  private @Nullable Set<Integer> unavailableIdsCopy;
  private @Nullable Map<Integer, ContentTag> contentTags;
  private DivergenceIndex.@Nullable StoppedTitles stoppedTitles;
  private @Nullable TitleStateLog stateLog;
  private @Nullable Map<String, Long> withdrawalSequences;
  private Set<Integer> policyWithdrawnIds = Set.of();
  private long revision;

  CatalogueIndex(ControlTable table) {
    this.table = table;
  }

  static String formatLogKey(long sequence) {
    return LOG_PREFIX + sequence % LOG_LENGTH;
  }

  synchronized @Nullable StoredRecord findStoredRecord(int titleId) {
    applyChanges();
    return recordsById.get(titleId);
  }

  @Nullable TitleRecord findRecord(int titleId) {
    StoredRecord stored = findStoredRecord(titleId);
    return stored == null ? null : stored.record();
  }

  /** Returns the {@link System#nanoTime} at which the title last became available again. */
  synchronized @Nullable Long findUndoTimeNs(int titleId) {
    applyChanges();
    return undoTimesNs.get(titleId);
  }

  synchronized List<TitleRecord> listRecords() {
    applyChanges();
    return recordsByOrder.values().stream().map(StoredRecord::record).toList();
  }

  /** Returns the records of one name, by id. */
  synchronized List<TitleRecord> listRecords(String name) {
    applyChanges();
    return streamRecords(idsByName.get(name)).map(StoredRecord::record).toList();
  }

  /** Returns the names of all records, diverged ones too. */
  synchronized TitleNames getNames() {
    applyChanges();
    return names;
  }

  /** Returns the titles that have been replaced and not yet deleted, by id. */
  synchronized List<TitleRecord> listReplacedRecords() {
    applyChanges();
    return streamRecords(replacedIds).map(StoredRecord::record).toList();
  }

  /** Returns the ids whose records a tracker of dc6fd203 has changed since the migration. */
  synchronized List<Integer> listUnsequencedIds() {
    applyChanges();
    return List.copyOf(unsequencedIds);
  }

  synchronized List<DivergedRecord> listDivergedRecords(String name) {
    applyChanges();
    return divergence.listRecords(name);
  }

  /** Returns the diverged records that await the operator's decision, by name. */
  synchronized List<DivergedRecord> listPendingRecords() {
    applyChanges();
    return divergence.listPendingRecords();
  }

  /** Returns the withdrawn and deleted ids: the same instance while they do not change. */
  synchronized Set<Integer> getUnavailableIds() {
    applyChanges();
    if (unavailableIdsCopy == null) {
      Stream<Integer> divergedIds =
          getStoppedTitles().entries().stream()
              .filter(entry -> {
                StoredRecord own = recordsById.get(entry.title().id());
                return own == null || own.record().entry().equals(entry);
              })
              .map(entry -> entry.title().id());
      unavailableIdsCopy =
          Stream.concat(unavailableIds.stream(), divergedIds)
              .collect(ImmutableSet.toImmutableSet());
    }
    return unavailableIdsCopy;
  }

  /** See {@link Catalogue#getWithdrawalSequences}. */
  synchronized Map<String, Long> getWithdrawalSequences() {
    applyChanges();
    if (withdrawalSequences == null) {
      Map<String, Long> sequences = new HashMap<>(getStoppedTitles().bindingSequences());
      streamRecords(unavailableIds)
          .filter(stored -> stored.record().deletionEpochSecond() == 0)
          .forEach(stored ->
              sequences.merge(
                  stored.record().entry().name(), Math.max(1, stored.sequence()), Math::max));
      withdrawalSequences = ImmutableMap.copyOf(sequences);
    }
    return withdrawalSequences;
  }

  /** Returns the tag of every title, by id: the same instance while no title is added. */
  synchronized Map<Integer, ContentTag> getContentTags() {
    applyChanges();
    if (contentTags == null) {
      contentTags =
          ImmutableMap.copyOf(
              Maps.transformValues(
                  recordsById,
                  stored -> ContentTag.fromDigest(stored.record().entry().manifestDigest())));
    }
    return contentTags;
  }

  synchronized TitleStateLog getStateLog() {
    applyChanges();
    if (stateLog == null) {
      List<StoredRecord> changed =
          recordsByOrder.values().stream().filter(stored -> stored.record().version() > 0).toList();
      // A command that stops a name also stops its replaced titles. Their expiry has no deadline.
      Set<Long> commandSequences =
          streamRecords(unavailableIds)
              .filter(stored -> stored.record().deletionEpochSecond() == 0)
              .map(StoredRecord::sequence)
              .collect(Collectors.toSet());
      stateLog =
          new TitleStateLog(
              changed.stream().map(StoredRecord::toLogEntry).toList(),
              changed.stream()
                  .filter(stored ->
                      stored.record().state() == TitleRecord.State.WITHDRAWN
                          || (!stored.record().isAvailable()
                              && commandSequences.contains(stored.sequence())))
                  .map(StoredRecord::toLogEntry)
                  .toList());
    }
    return stateLog;
  }

  synchronized boolean containsPosition(CataloguePosition position) {
    applyChanges();
    return Json.toText(position).equals(historyValues.get(formatLogKey(position.sequence())));
  }

  /**
   * Returns up to {@code maxRecordCount} records after {@code cursor}, or from the start if that is
   * null. Returns null if the history lacks the cursor's head, or has not begun.
   */
  synchronized @Nullable Page readPage(CataloguePoll.@Nullable Cursor cursor, int maxRecordCount) {
    applyChanges();
    String headText = historyValues.get(HEAD_KEY);
    if (headText == null || (cursor != null && !containsPosition(cursor.head()))) {
      return null;
    }
    Map<Order, StoredRecord> remaining =
        cursor == null
            ? recordsByOrder
            : recordsByOrder.tailMap(new Order(cursor.sequence(), cursor.titleId()), false);
    List<StoredRecord> records = new ArrayList<>();
    Iterator<StoredRecord> iterator = remaining.values().iterator();
    int charCount = 0;
    while (iterator.hasNext()
        && records.size() < maxRecordCount
        && charCount < MAX_PAGE_ORIGINS_CHAR_COUNT) {
      records.add(iterator.next());
      charCount += Objects.requireNonNullElse(records.getLast().originsText(), "").length();
    }
    return new Page(
        records,
        !iterator.hasNext(),
        Json.MAPPER.readValue(headText, CataloguePosition.class),
        !divergence.listPendingRecords().isEmpty(),
        "%d-%d-%s"
            .formatted(
                ControlTable.getEpoch(revision),
                table.getEntry(ColdStartDetector.START_KEY).revision(),
                historyValues.getOrDefault(RESOLUTION_ID_KEY, "")),
        getStoppedTitles().withdrawnEntries());
  }

  synchronized DivergenceIndex.StoppedTitles getStoppedTitles() {
    applyChanges();
    if (stoppedTitles == null) {
      stoppedTitles =
          divergence.findStoppedTitles(name ->
              streamRecords(
                      names
                          .streamEquivalentNames(name)
                          .flatMap(each -> idsByName.get(each).stream())
                          .toList())
                  .sorted(Comparator.comparing(StoredRecord::record, CatalogueEdit.SUCCESSION))
                  .toList());
    }
    return stoppedTitles;
  }

  private Stream<StoredRecord> streamRecords(Collection<Integer> titleIds) {
    return titleIds.stream().map(id -> Objects.requireNonNull(recordsById.get(id)));
  }

  private void applyChanges() {
    if (table.getRevision() == revision) {
      return;
    }
    ControlTable.Page page = table.readPage(revision, Long.MAX_VALUE);
    if (ControlTable.getEpoch(page.endRevision()) != ControlTable.getEpoch(revision)
        || !readPolicyWithdrawals(page, policyWithdrawnIds).equals(policyWithdrawnIds)) {
      page = table.readAll();
      policyWithdrawnIds = readPolicyWithdrawals(page, Set.of());
      clearIndex();
    }
    Map<Integer, TitleRecord> records = new HashMap<>();
    Map<Integer, Writes> writes = new HashMap<>();
    Map<Integer, Long> revisions = new HashMap<>();
    Map<String, String> originsByKey = new HashMap<>();
    for (ControlTable.Entry entry : page.entries()) {
      String key = entry.key();
      String value = entry.value();
      if (key.startsWith(DivergedRecord.KEY_PREFIX)) {
        divergence.applyEntry(entry, ControlTable.getEpoch(page.endRevision()), names);
        unavailableIdsCopy = null;
        stoppedTitles = null;
        withdrawalSequences = null;
      } else if (value != null && key.startsWith(RECORD_PREFIX)) {
        TitleRecord record = Json.MAPPER.readValue(value, TitleRecord.class);
        records.put(record.getId(), record);
        revisions.put(record.getId(), entry.revision());
      } else if (value != null && key.startsWith(ENTRY_PREFIX)) {
        TitleRecord record = inferRecord(Json.MAPPER.readValue(value, CatalogueEntry.class));
        if (!recordsById.containsKey(record.getId())) {
          records.putIfAbsent(record.getId(), record);
          revisions.putIfAbsent(record.getId(), entry.revision());
        }
      } else if (value != null && key.startsWith(Catalogue.ORIGINS_PREFIX)) {
        originsByKey.put(key, value);
      } else if (value != null && key.startsWith(WRITES_PREFIX)) {
        writes.put(
            Integer.valueOf(key.substring(WRITES_PREFIX.length())),
            Json.MAPPER.readValue(value, Writes.class));
      } else if (value != null
          && (key.startsWith(LOG_PREFIX)
              || key.equals(HEAD_KEY)
              || key.equals(RESOLUTION_ID_KEY))) {
        historyValues.put(key, value);
      }
    }
    streamRecords(writes.keySet().stream().filter(recordsById::containsKey).toList())
        .forEach(stored -> records.putIfAbsent(stored.getId(), stored.record()));
    long migrationRevision = findMigrationRevision();
    records.forEach((titleId, record) -> {
      StoredRecord previous = recordsById.get(titleId);
      Writes latest =
          writes.getOrDefault(
              titleId,
              previous == null
                  ? new Writes(List.of(), 0)
                  : new Writes(previous.writeIds(), previous.sequence()));
      long recordRevision = revisions.getOrDefault(titleId, 0L);
      if (recordRevision > migrationRevision
          && recordRevision > table.getEntry(WRITES_PREFIX + titleId).revision()) {
        unsequencedIds.add(titleId);
      } else {
        unsequencedIds.remove(titleId);
      }
      String originsText =
          originsByKey.getOrDefault(
              Catalogue.formatOriginsKey(record.entry()),
              previous == null || record.state() == TitleRecord.State.DELETED
                  ? null
                  : previous.originsText());
      addRecord(new StoredRecord(record, latest.writeIds, latest.sequence, originsText));
    });
    revision = page.endRevision();
  }

  /** Once the log has wrapped, the start of the migration stands for its end. */
  private long findMigrationRevision() {
    ControlTable.Entry first = table.getEntry(formatLogKey(1));
    if (first.value() == null) {
      return Long.MAX_VALUE;
    }
    return Json.MAPPER.readValue(first.value(), CataloguePosition.class).sequence() == 1
        ? first.revision()
        : table.getEntry(FeatureVersion.KEY).revision();
  }

  private void clearIndex() {
    unsequencedIds.clear();
    recordsById.clear();
    recordsByOrder.clear();
    idsByName.clear();
    replacedIds.clear();
    unavailableIds.clear();
    historyValues.clear();
    divergence = new DivergenceIndex();
    stoppedTitles = null;
    contentTags = null;
    unavailableIdsCopy = null;
    stateLog = null;
    withdrawalSequences = null;
  }

  /** Release 33d20ae stored withdrawals in the policy. They bind before the migration too. */
  private static Set<Integer> readPolicyWithdrawals(ControlTable.Page page, Set<Integer> previous) {
    for (ControlTable.Entry entry : page.entries()) {
      if (entry.key().equals(ControlPlane.POLICY_KEY) && entry.value() != null) {
        return Json.MAPPER.readValue(entry.value(), ShardPolicy.class).withdrawnTitleIds();
      }
    }
    return previous;
  }

  private TitleRecord inferRecord(CatalogueEntry entry) {
    return policyWithdrawnIds.contains(entry.title().id())
        ? new TitleRecord(entry, TitleRecord.State.WITHDRAWN, 0, 1)
        : TitleRecord.fromEntry(entry);
  }

  private void addRecord(StoredRecord stored) {
    TitleRecord record = stored.record();
    int titleId = record.getId();
    StoredRecord previous = recordsById.put(titleId, stored);
    if (previous == null) {
      contentTags = null;
    } else {
      if (record.isAvailable() && !previous.record().isAvailable()) {
        undoTimesNs.put(titleId, System.nanoTime());
      }
      recordsByOrder.remove(new Order(previous.sequence(), titleId));
    }
    if (!divergence.isEmpty()) {
      stoppedTitles = null;
      unavailableIdsCopy = null;
    }
    recordsByOrder.put(new Order(stored.sequence(), titleId), stored);
    idsByName.put(record.entry().name(), titleId);
    names.addName(record.entry().name());
    if (record.version() > 0) {
      stateLog = null;
      withdrawalSequences = null;
    }
    if (record.isAvailable() ? unavailableIds.remove(titleId) : unavailableIds.add(titleId)) {
      unavailableIdsCopy = null;
    }
    if (record.isCurrent() || record.state() == TitleRecord.State.DELETED) {
      replacedIds.remove(titleId);
    } else {
      replacedIds.add(titleId);
    }
  }
}
