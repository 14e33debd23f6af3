package com.sowatch.tracker.control;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import com.sowatch.core.ShardPolicy;
import com.sowatch.protocol.Json;
import com.sowatch.protocol.TitleState;
import com.sowatch.protocol.TitleStateLog;
import com.sowatch.protocol.auth.ContentTag;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The titles in a tracker's copy of the control table, by id and in the order of their changes.
 * Each read first applies the table's changes. Thread-safe.
 */
final class CatalogueIndex {
  /** By name, the entry of the current title. */
  static final String ENTRY_PREFIX = "titles/entry/";

  /** By id, the record of a title that has changed since its registration. */
  static final String RECORD_PREFIX = "titles/record/";

  /** Release 0.1 stored withdrawals here. Without a record, they count as one of version 1. */
  private static final String POLICY_KEY = ControlPlane.POLICY_KEY;

  /** Whole revisions, as in {@link ControlTable.Page}. */
  record Page(
      List<Change> changes,
      long endRevision,
      boolean isLast,
      int checksum,
      long publicationChecksum) {}

  record Change(long revision, int titleId, TitleRecord record, long publicationMs) {}

  private final ControlTable table;
  private final Map<Integer, Change> changesById = new HashMap<>();
  private final TreeSet<Change> changes =
      new TreeSet<>(Comparator.comparingLong(Change::revision).thenComparingInt(Change::titleId));
  private final SetMultimap<String, Integer> idsByName =
      MultimapBuilder.hashKeys().treeSetValues().build();
  private final Set<Integer> replacedIds = new TreeSet<>();
  private final Set<Integer> unavailableIds = new HashSet<>();
  private final Map<Integer, Long> undoTimesNs = new HashMap<>();
  private final Map<Integer, Integer> originalIdsById = new HashMap<>();
  private final SetMultimap<String, Integer> formerIdsByName = HashMultimap.create();
  private @Nullable Set<Integer> ambiguousIds;
  private @Nullable Set<Integer> unavailableIdsCopy;
  private @Nullable Map<Integer, ContentTag> contentTags;
  private @Nullable TitleStateLog stateLog;
  private Set<Integer> policyWithdrawnIds = Set.of();
  private long revision;
  private int checksum;
  private long publicationChecksum;

  CatalogueIndex(ControlTable table) {
    this.table = table;
  }

  synchronized @Nullable TitleRecord findRecord(int titleId) {
    applyChanges();
    Change change = changesById.get(titleId);
    return change == null ? null : change.record;
  }

  /** Returns the {@link System#nanoTime} at which the title last became available again. */
  synchronized @Nullable Long findUndoTimeNs(int titleId) {
    applyChanges();
    return undoTimesNs.get(titleId);
  }

  synchronized List<TitleRecord> listRecords() {
    applyChanges();
    return changes.stream().map(Change::record).toList();
  }

  /** Returns the records of one name, by id. */
  synchronized List<TitleRecord> listRecords(String name) {
    applyChanges();
    return getRecords(idsByName.get(name));
  }

  /** Returns the titles that have been replaced and not yet deleted, by id. */
  synchronized List<TitleRecord> listReplacedRecords() {
    applyChanges();
    return getRecords(replacedIds);
  }

  private List<TitleRecord> getRecords(Set<Integer> ids) {
    return ids.stream().map(id -> Objects.requireNonNull(changesById.get(id)).record).toList();
  }

  /** Returns the withdrawn and deleted ids: the same instance while they do not change. */
  synchronized Set<Integer> getUnavailableIds() {
    applyChanges();
    if (unavailableIdsCopy == null) {
      unavailableIdsCopy = Set.copyOf(unavailableIds);
    }
    return unavailableIdsCopy;
  }

  /** Returns each id for which {@link #findStoppedFormerRecord} has a record. */
  synchronized Set<Integer> getAmbiguousIds() {
    applyChanges();
    if (ambiguousIds == null) {
      ambiguousIds =
          Stream.concat(
                  Maps.filterKeys(originalIdsById, unavailableIds::contains).values().stream(),
                  formerIdsByName.entries().stream()
                      .filter(each -> findStoppedRecord(each.getKey()) != null)
                      .map(Map.Entry::getValue))
              .collect(Collectors.toUnmodifiableSet());
    }
    return ambiguousIds;
  }

  /** Returns the withdrawal or deletion that covers {@code name} under a reused id, or null. */
  synchronized @Nullable TitleRecord findStoppedFormerRecord(String name, int formerId) {
    return listRecords(name).stream()
        .filter(record -> !record.isAvailable())
        .filter(record -> Objects.equals(originalIdsById.get(record.getId()), formerId))
        .findFirst()
        .orElse(formerIdsByName.containsEntry(name, formerId) ? findStoppedRecord(name) : null);
  }

  /** Returns the title that {@code name} had last, unless that is available. */
  private @Nullable TitleRecord findStoppedRecord(String name) {
    return getRecords(idsByName.get(name)).stream()
        .max(Comparator.comparing(TitleRecord::isCurrent).thenComparingLong(TitleRecord::version))
        .filter(record -> !record.isAvailable())
        .orElse(null);
  }

  /** Returns the tag of every title, by id: the same instance while no record changes. */
  synchronized Map<Integer, ContentTag> getContentTags() {
    applyChanges();
    if (contentTags == null) {
      contentTags =
          Map.copyOf(
              Maps.transformValues(
                  changesById,
                  change -> ContentTag.fromDigest(change.record.entry().manifestDigest())));
    }
    return contentTags;
  }

  synchronized TitleStateLog getStateLog() {
    applyChanges();
    if (stateLog == null) {
      stateLog =
          new TitleStateLog(
              changes.stream()
                  .filter(change -> change.record.version() > 0)
                  .map(change ->
                      new TitleStateLog.Entry(
                          change.revision,
                          new TitleState(
                              change.titleId,
                              change.record.version(),
                              change.record.isAvailable())))
                  .toList());
    }
    return stateLog;
  }

  synchronized Page readPage(long afterRevision, int minRecordCount) {
    applyChanges();
    List<Change> records = new ArrayList<>();
    long endRevision = afterRevision;
    if (afterRevision < revision && !changes.isEmpty()) {
      for (Change change :
          changes.tailSet(new Change(afterRevision + 1, -1, changes.first().record, 0))) {
        if (records.size() >= minRecordCount && change.revision != endRevision) {
          return new Page(records, endRevision, false, checksum, publicationChecksum);
        }
        records.add(change);
        endRevision = change.revision;
      }
    }
    return new Page(records, revision, true, checksum, publicationChecksum);
  }

  private void applyChanges() {
    if (table.getRevision() == revision) {
      return;
    }
    ControlTable.Page page = table.readPage(revision, Long.MAX_VALUE);
    Set<Integer> withdrawnIds = readPolicyWithdrawals(page, policyWithdrawnIds);
    if (ControlTable.getEpoch(page.endRevision()) != ControlTable.getEpoch(revision)
        || Sets.symmetricDifference(withdrawnIds, policyWithdrawnIds).stream()
            .anyMatch(titleId -> table.getEntry(RECORD_PREFIX + titleId).value() == null)) {
      page = table.readAll();
      withdrawnIds = readPolicyWithdrawals(page, Set.of());
      changesById.clear();
      changes.clear();
      idsByName.clear();
      replacedIds.clear();
      unavailableIds.clear();
      originalIdsById.clear();
      formerIdsByName.clear();
      unavailableIdsCopy = null;
      contentTags = null;
      stateLog = null;
      checksum = 0;
      publicationChecksum = 0;
      revision = 0;
    }
    policyWithdrawnIds = withdrawnIds;
    ambiguousIds = null;
    for (ControlTable.Entry entry : page.entries()) {
      if (entry.value() != null && entry.key().startsWith(RECORD_PREFIX)) {
        addRecord(Json.MAPPER.readValue(entry.value(), TitleRecord.class), entry.revision());
      } else if (entry.value() != null && entry.key().startsWith(ENTRY_PREFIX)) {
        addEntry(Json.MAPPER.readValue(entry.value(), CatalogueEntry.class), entry.revision());
      } else if (entry.value() != null && entry.key().startsWith(ReusedIds.ORIGINAL_ID_PREFIX)) {
        originalIdsById.put(parseTitleId(entry.key()), Integer.valueOf(entry.value()));
      } else if (entry.value() != null && entry.key().startsWith(ReusedIds.FORMER_ID_PREFIX)) {
        String[] parts = entry.key().substring(ReusedIds.FORMER_ID_PREFIX.length()).split("/", 2);
        formerIdsByName.put(parts[1], Integer.valueOf(parts[0]));
      }
    }
    page.entries().forEach(this::addHistory);
    revision = page.endRevision();
  }

  /** Counts a publication, or the first location of a successor, as a change of the title. */
  private void addHistory(ControlTable.Entry entry) {
    String key = entry.key();
    boolean isPublication = key.startsWith(CatalogueEdit.PUBLICATION_PREFIX);
    Change previous =
        isPublication || key.startsWith(Catalogue.SERVED_PREFIX)
            ? changesById.get(parseTitleId(key))
            : null;
    if (previous != null) {
      var change =
          new Change(
              Math.max(previous.revision, entry.revision()),
              previous.titleId,
              previous.record,
              isPublication ? DecisionRestorer.parseTimeMs(entry.value()) : previous.publicationMs);
      changes.remove(previous);
      changes.add(change);
      changesById.put(change.titleId, change);
      publicationChecksum += change.publicationMs - previous.publicationMs;
    }
  }

  private static int parseTitleId(String key) {
    return Integer.parseInt(key.substring(key.lastIndexOf('/') + 1));
  }

  private static Set<Integer> readPolicyWithdrawals(ControlTable.Page page, Set<Integer> previous) {
    for (ControlTable.Entry entry : page.entries()) {
      if (entry.key().equals(POLICY_KEY) && entry.value() != null) {
        return Json.MAPPER.readValue(entry.value(), ShardPolicy.class).withdrawnTitleIds();
      }
    }
    return previous;
  }

  private void addEntry(CatalogueEntry entry, long entryRevision) {
    addRecord(
        policyWithdrawnIds.contains(entry.title().id())
            ? new TitleRecord(entry, TitleRecord.State.WITHDRAWN, 0, 1)
            : TitleRecord.fromEntry(entry),
        entryRevision);
  }

  private void addRecord(TitleRecord record, long recordRevision) {
    int titleId = record.getId();
    Change previous = changesById.get(titleId);
    if (previous != null) {
      // A returned publication can supersede a returned deletion.
      if (!record.isNewerThan(previous.record) && record.version() <= previous.record.version()) {
        return;
      }
      if (record.isAvailable() && !previous.record.isAvailable() && previous.revision <= revision) {
        undoTimesNs.put(titleId, System.nanoTime());
      }
      changes.remove(previous);
      checksum -= previous.record.computeChecksum();
    }
    var change =
        new Change(recordRevision, titleId, record, previous == null ? 0 : previous.publicationMs);
    changesById.put(titleId, change);
    contentTags = null;
    changes.add(change);
    idsByName.put(record.entry().name(), titleId);
    checksum += record.computeChecksum();
    if (record.version() > 0) {
      stateLog = null;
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
