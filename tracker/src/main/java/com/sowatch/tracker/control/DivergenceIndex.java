package com.sowatch.tracker.control;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleNames;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.io.Json;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The {@link DivergedRecord}s of a {@link CatalogueIndex}, whose lock guards it. */
final class DivergenceIndex {
  private final Map<String, DivergedRecord> recordsByKey = new HashMap<>();

  /** By normalized name, and then by key. */
  private final Table<String, String, DivergedRecord> recordsByName = TreeBasedTable.create();

  private @Nullable List<DivergedRecord> pendingRecords;

  /**
   * The titles that must not play, although the catalogue has no such record of them.
   *
   * @param withdrawnEntries those of a name that the catalogue or a binding report has stopped
   * @param entries these and the rejected ones
   * @param bindingSequences by name, the sequence from which a report binds
   */
  record StoppedTitles(
      Set<CatalogueEntry> withdrawnEntries,
      Set<CatalogueEntry> entries,
      Map<String, Long> bindingSequences) {}

  /**
   * Ignores the pending records of earlier epochs. A restore may have lost the operator's discard
   * of one, and the followers that still have theirs report them again.
   */
  void applyEntry(ControlTable.Entry entry, long epoch, TitleNames names) {
    String key = entry.key();
    DivergedRecord previous = recordsByKey.remove(key);
    if (previous != null) {
      recordsByName.remove(TitleNames.normalizeName(previous.getName()), key);
    }
    DivergedRecord record =
        entry.value() == null ? null : Json.MAPPER.readValue(entry.value(), DivergedRecord.class);
    if (record != null
        && (!record.isPending() || ControlTable.getEpoch(entry.revision()) == epoch)) {
      recordsByKey.put(key, record);
      names.addName(record.getName());
      recordsByName.put(TitleNames.normalizeName(record.getName()), key, record);
    }
    pendingRecords = null;
  }

  boolean isEmpty() {
    return recordsByKey.isEmpty();
  }

  /** Returns the records of {@code name} and of the equivalent names. */
  List<DivergedRecord> listRecords(String name) {
    return List.copyOf(recordsByName.row(TitleNames.normalizeName(name)).values());
  }

  /** Returns the pending records, by name. */
  List<DivergedRecord> listPendingRecords() {
    if (pendingRecords == null) {
      pendingRecords = recordsByName.values().stream().filter(DivergedRecord::isPending).toList();
    }
    return pendingRecords;
  }

  /** {@code catalogue} gives a name's titles in succession. */
  StoppedTitles findStoppedTitles(Function<String, List<StoredRecord>> catalogue) {
    var stopped = new StoppedTitles(new HashSet<>(), new HashSet<>(), new HashMap<>());
    for (Map<String, DivergedRecord> row : recordsByName.rowMap().values()) {
      List<StoredRecord> titles = catalogue.apply(row.values().iterator().next().getName());
      List<DivergedRecord> pending =
          row.values().stream().filter(DivergedRecord::isPending).toList();
      DivergedRecord binding = findBindingRecord(pending);
      if (binding != null) {
        String name =
            titles.isEmpty() ? binding.getName() : titles.getLast().record().entry().name();
        stopped.bindingSequences.put(name, binding.bindingSequence());
        for (StoredRecord title : titles) {
          if (title.record().isAvailable()) {
            stopped.withdrawnEntries.add(title.record().entry());
            stopped.entries.add(title.record().entry());
          }
        }
      }
      boolean isWithdrawn =
          binding != null || (!titles.isEmpty() && stopsName(titles.getLast(), pending));
      for (DivergedRecord record : row.values()) {
        CatalogueEntry entry = record.getEntry();
        if (titles.stream().anyMatch(title -> title.record().entry().equals(entry))) {
          continue;
        }
        if (isWithdrawn) {
          stopped.withdrawnEntries.add(entry);
        }
        if (isWithdrawn || pending.stream().noneMatch(each -> each.getEntry().equals(entry))) {
          stopped.entries.add(entry);
        }
      }
    }
    return stopped;
  }

  static @Nullable DivergedRecord findBindingRecord(List<DivergedRecord> pending) {
    return pending.stream()
        .filter(record -> record.bindingSequence() > 0)
        .filter(record -> pending.stream().noneMatch(other -> other.endsWithdrawal(record)))
        .max(Comparator.comparingLong(DivergedRecord::bindingSequence))
        .orElse(null);
  }

  /** A write that a lost one has provably followed decides nothing about the lost titles. */
  private static boolean stopsName(StoredRecord last, List<DivergedRecord> pending) {
    TitleRecord record = last.record();
    return last.writeIds().isEmpty()
        ? record.state() == TitleRecord.State.WITHDRAWN
            && pending.stream()
                .noneMatch(each -> each.signed().record().version() > record.version())
        : !record.isAvailable() && pending.stream().noneMatch(each -> each.follows(last));
  }
}
