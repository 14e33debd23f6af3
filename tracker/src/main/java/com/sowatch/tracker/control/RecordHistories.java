package com.sowatch.tracker.control;

import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleHistory;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Json;
import com.sowatch.protocol.auth.DocumentSigner;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Makes each signed record a backup of the control table's keys for its title and its name. */
final class RecordHistories {
  /** By id, marks a title whose latest deletion a follower has returned. */
  static final String RETURNED_DELETION_PREFIX = "titles/returned-deletion/";

  private static final String PUBLICATION_FIELD = "publication";
  private static final String WITHDRAWAL_FIELD = "withdrawal";
  private static final String RENUMBERING_FIELD = "renumbering";

  private RecordHistories() {}

  static TitleHistory signHistory(
      CatalogueIndex.Change change, ControlTable table, DocumentSigner signer) {
    Map<String, String> values = readValues(change.record(), table);
    return new TitleHistory(
        change.publicationMs(), values, signer.signText(formatSignedText(change.record(), values)));
  }

  private static Map<String, String> readValues(TitleRecord record, ControlTable table) {
    Map<String, String> values = new HashMap<>();
    mapFieldsToKeys(record)
        .forEach((field, key) -> values.compute(field, (_, _) -> table.getEntry(key).value()));
    return values;
  }

  /** Merges a record of another founding's {@code table}, and returns the id that it has here. */
  static int importRecord(CatalogueEdit edit, TitleRecord record, ControlTable table) {
    var history = new TitleHistory(0, readValues(record, table), "");
    int firstId = Objects.requireNonNullElse(history.findOriginalId(), record.getId());
    if (!ReusedIds.isDeletedUnderEitherId(edit, record, firstId)
        && mergeHistory(edit, record, history)) {
      return record.getId();
    }
    TitleRecord renumbered = ReusedIds.assignNewId(edit, record, firstId);
    mergeHistory(edit, renumbered, history);
    return renumbered.getId();
  }

  /**
   * As {@link CatalogueEdit#mergeRecord}, with the history of {@code signed} if it is authentic.
   */
  static boolean mergeRecord(CatalogueEdit edit, SignedTitleRecord signed, DocumentSigner signer) {
    TitleRecord record = signed.record();
    TitleHistory history = signed.history();
    if (history != null
        && !signer.isAuthentic(formatSignedText(record, history.values()), history.signature())) {
      history = null;
    }
    Map<String, String> values = history == null ? Map.of() : history.values();
    Integer originalId = history == null ? null : history.findOriginalId();
    long renumberingMs = Long.parseLong(values.getOrDefault(RENUMBERING_FIELD, "0"));
    if (originalId != null
        && ReusedIds.isRenumberedElsewhere(edit, record, originalId, renumberingMs)) {
      mergeWithdrawal(edit, record, values, originalId, renumberingMs);
      return false;
    }
    boolean isMerged = mergeRecord(edit, record, history);
    if (!isMerged) {
      ReusedIds.recordFormerId(edit, record);
      // By its first id, or followers of two catalogues could make them renumber it without end.
      int firstId = originalId == null ? record.getId() : originalId;
      long claimMs = DecisionReader.parsePublication(values.get(PUBLICATION_FIELD)).claimMs();
      TitleRecord renumbered = ReusedIds.renumberRecord(edit, record, firstId, claimMs);
      if (renumbered != null) {
        mergeRecord(edit, renumbered, history);
      }
    }
    return isMerged;
  }

  /**
   * A rollback may have lost the renumbering, so a withdrawal of the title under its new id binds.
   * If it was another cluster's, the operator can undo it.
   */
  private static void mergeWithdrawal(
      CatalogueEdit edit,
      TitleRecord record,
      Map<String, String> values,
      int originalId,
      long renumberingMs) {
    String text = values.get(WITHDRAWAL_FIELD);
    if (text != null
        && record.deletionEpochSecond() == 0
        && !record.isAvailable()
        && Json.MAPPER.readValue(text, CatalogueEdit.Decision.class).state()
            == TitleRecord.State.WITHDRAWN
        && DecisionRestorer.parseTimeMs(text) >= renumberingMs) {
      TitleRecord original = Objects.requireNonNull(edit.findRecord(originalId));
      mergeHistory(edit, original, new TitleHistory(0, Map.of(WITHDRAWAL_FIELD, text), ""));
    }
  }

  private static boolean mergeRecord(
      CatalogueEdit edit, TitleRecord record, @Nullable TitleHistory history) {
    boolean wasDeleted = isDeleted(edit, record.getId());
    boolean isMerged = mergeHistory(edit, record, history);
    if (!wasDeleted && isDeleted(edit, record.getId())) {
      edit.writeValue(RETURNED_DELETION_PREFIX + record.getId(), "");
    }
    return isMerged;
  }

  /** Returns whether {@code table} has each value of the record's history, if it has one. */
  static boolean containsHistory(ControlTable table, SignedTitleRecord signed) {
    Map<String, String> values = signed.history() == null ? Map.of() : signed.history().values();
    return mapFieldsToKeys(signed.record()).entrySet().stream()
        .allMatch(each -> {
          String value = values.get(each.getKey());
          return value == null || value.equals(table.getEntry(each.getValue()).value());
        });
  }

  private static boolean isDeleted(CatalogueEdit edit, int titleId) {
    TitleRecord record = edit.findRecord(titleId);
    return record != null && record.state() == TitleRecord.State.DELETED;
  }

  private static boolean mergeHistory(
      CatalogueEdit edit, TitleRecord record, @Nullable TitleHistory history) {
    if (history == null) {
      return edit.mergeRecord(BackupBounds.assignVersion(edit, record));
    }
    Map<String, String> values = new HashMap<>(history.values());
    if (Objects.equals(history.findOriginalId(), record.getId())) {
      // The title has its first id here.
      values.keySet().removeAll(Set.of(TitleHistory.ORIGINAL_ID_FIELD, RENUMBERING_FIELD));
    }
    var backup = new ControlTable();
    mapFieldsToKeys(record)
        .forEach((field, key) -> {
          String value = values.get(field);
          if (value != null) {
            backup.applyTransaction(new Transaction(Map.of(), Map.of(key, value)));
          }
        });
    return new DecisionRestorer(backup, edit).restoreRecord(record);
  }

  /** Followers store the field names. */
  private static Map<String, String> mapFieldsToKeys(TitleRecord record) {
    String name = record.entry().name();
    int titleId = record.getId();
    return Map.ofEntries(
        Map.entry(PUBLICATION_FIELD, CatalogueEdit.PUBLICATION_PREFIX + titleId),
        Map.entry("served", Catalogue.SERVED_PREFIX + titleId),
        Map.entry("yielded", CatalogueEdit.YIELDED_PREFIX + titleId),
        Map.entry(TitleHistory.RETURNED_DELETION_FIELD, RETURNED_DELETION_PREFIX + titleId),
        Map.entry(TitleHistory.ORIGINAL_ID_FIELD, ReusedIds.ORIGINAL_ID_PREFIX + titleId),
        Map.entry(RENUMBERING_FIELD, ReusedIds.RENUMBERING_PREFIX + titleId),
        Map.entry("retention", CatalogueEdit.RETENTION_PREFIX + titleId),
        Map.entry(WITHDRAWAL_FIELD, CatalogueEdit.WITHDRAWAL_PREFIX + name),
        Map.entry("deletion", CatalogueEdit.DELETION_PREFIX + name),
        Map.entry("returned", CatalogueEdit.RETURNED_PREFIX + name));
  }

  /** Signatures are stored, so this form must never change. */
  private static String formatSignedText(TitleRecord record, Map<String, String> values) {
    return Json.toText(new TreeMap<>(values)) + Catalogue.formatSignedText(record);
  }
}
