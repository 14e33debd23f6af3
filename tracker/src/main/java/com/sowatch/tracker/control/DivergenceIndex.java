package com.sowatch.tracker.control;

import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import com.sowatch.admin.TitleNames;
import com.sowatch.protocol.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link DivergedRecord}s of a {@link CatalogueIndex}, whose lock guards it. */
final class DivergenceIndex {
  private final Map<String, DivergedRecord> recordsByKey = new HashMap<>();
  private final Table<String, String, DivergedRecord> recordsByName = TreeBasedTable.create();
  private final Map<String, DivergedRecord> unavailableRecords = new HashMap<>();
  private @Nullable List<DivergedRecord> pendingRecords;

  void applyEntry(ControlTable.Entry entry, TitleNames names) {
    String key = entry.key();
    DivergedRecord previous = recordsByKey.remove(key);
    if (previous != null) {
      recordsByName.remove(previous.getName(), key);
      unavailableRecords.remove(key);
    }
    if (entry.value() != null) {
      DivergedRecord record = Json.MAPPER.readValue(entry.value(), DivergedRecord.class);
      recordsByKey.put(key, record);
      names.addName(record.getName());
      recordsByName.put(record.getName(), key, record);
      if (record.withdrawalSequence() > 0
          || (!record.isPending() && !record.signed().record().isAvailable())) {
        unavailableRecords.put(key, record);
      }
    }
    pendingRecords = null;
  }

  List<DivergedRecord> listRecords(String name) {
    return List.copyOf(recordsByName.row(name).values());
  }

  /** Returns the pending records, by name. */
  List<DivergedRecord> listPendingRecords() {
    if (pendingRecords == null) {
      pendingRecords = recordsByName.values().stream().filter(DivergedRecord::isPending).toList();
    }
    return pendingRecords;
  }

  /** A follower's withdrawal counts only once the operator has decided about its record. */
  Stream<DivergedRecord> streamUnavailableRecords() {
    return unavailableRecords.values().stream();
  }
}
