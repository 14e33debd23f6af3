package com.sowatch.tracker.control;

import static com.sowatch.tracker.control.CatalogueEdit.DELETION_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.PUBLICATION_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.RETENTION_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.RETURNED_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.UNVERIFIED_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.WITHDRAWAL_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.YIELDED_PREFIX;
import static com.sowatch.tracker.control.DecisionReader.MAX_VERSION_INCREMENT;

import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Json;
import com.sowatch.tracker.control.CatalogueEdit.Publication;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores the times of operators' writes from a backup, since a follower may still return what an
 * earlier restore lost.
 */
final class DecisionRestorer {
  private final ControlTable backup;
  private final CatalogueEdit edit;
  private final Set<String> publishedNames = new HashSet<>();

  DecisionRestorer(ControlTable backup, CatalogueEdit edit) {
    this.backup = backup;
    this.edit = edit;
  }

  /** Returns false if an earlier release or a follower gave the record its version. */
  boolean hasDecisions(TitleRecord record) {
    String name = record.entry().name();
    return Stream.of(
            PUBLICATION_PREFIX + record.getId(), WITHDRAWAL_PREFIX + name, DELETION_PREFIX + name)
        .mapToLong(key -> parseTimeMs(backup.getEntry(key).value()))
        .anyMatch(timeMs -> timeMs > 0 && timeMs + MAX_VERSION_INCREMENT >= record.version());
  }

  /**
   * Merges a returned record, whose history is the backup. Returns false if its id names another
   * title.
   */
  boolean restoreRecord(TitleRecord record) {
    String name = record.entry().name();
    TitleRecord known = edit.findRecord(record.getId());
    if (known != null && !known.entry().equals(record.entry())) {
      return false;
    }
    TitleRecord current = edit.findCurrentRecord(name);
    if (current != null && edit.decisions.isDecidedByEarlierRelease(current)) {
      edit.recordReturnedState(current);
    }
    restoreTitle(record);
    boolean hasNewDecision = copyDecisions(name, List.of(record));
    TitleRecord timed = BackupBounds.assignVersion(edit, record);
    edit.mergeRecord(timed, hasDecisions(timed));
    if (hasNewDecision || known == null || timed.isNewerThan(known)) {
      reviveIfPublishedLater(record.getId());
      edit.reapplyDecisions(name, edit.listTitleIds(name));
    }
    return true;
  }

  /** Only a history that had lost the deletion can have published the same id after it. */
  private void reviveIfPublishedLater(int titleId) {
    TitleRecord record = Objects.requireNonNull(edit.findRecord(titleId));
    if (record.state() == TitleRecord.State.DELETED
        && edit.decisions.findPublication(record).timeMs() > record.version()
        && edit.decisions.findLaterDecision(DELETION_PREFIX, record) == null) {
      edit.clearValue(RecordHistories.RETURNED_DELETION_PREFIX + titleId);
      edit.adoptRecord(
          new TitleRecord(record.entry(), TitleRecord.State.AVAILABLE, 0, record.version() + 1),
          false);
    }
  }

  /** Copies the keys of one title id. */
  void restoreTitle(TitleRecord record) {
    if (mergePublication(record)) {
      publishedNames.add(record.entry().name());
    }
    for (String prefix :
        List.of(
            Catalogue.SERVED_PREFIX,
            RETENTION_PREFIX,
            YIELDED_PREFIX,
            UNVERIFIED_PREFIX,
            ReusedIds.ORIGINAL_ID_PREFIX,
            ReusedIds.RENUMBERING_PREFIX)) {
      String value = backup.getEntry(prefix + record.getId()).value();
      if (value != null && edit.readValue(prefix + record.getId()) == null) {
        edit.writeValue(prefix + record.getId(), value);
      }
    }
  }

  /** Call after restoring all of a name's {@code records}; {@code known} are the catalogue's. */
  void restoreName(String name, List<TitleRecord> records, List<TitleRecord> known) {
    if (copyDecisions(name, records) && !Set.copyOf(records).containsAll(known)) {
      records.forEach(record -> reviveIfPublishedLater(record.getId()));
      edit.reapplyDecisions(name, edit.listTitleIds(name));
    }
  }

  /** Returns whether the backup has a write to {@code name} that the catalogue lacked. */
  private boolean copyDecisions(String name, List<TitleRecord> records) {
    boolean hasNewDecision = publishedNames.contains(name);
    hasNewDecision |= copyIfLater(WITHDRAWAL_PREFIX + name);
    hasNewDecision |= copyIfLater(DELETION_PREFIX + name);
    long returnedVersion = edit.decisions.findDecision(RETURNED_PREFIX, name).timeMs();
    if (hasNewDecision
        && records.stream()
            .anyMatch(each -> each.version() == returnedVersion && hasDecisions(each))) {
      edit.clearValue(RETURNED_PREFIX + name); // The backup has that record, so it was not lost.
    }
    hasNewDecision |= copyIfLater(RETURNED_PREFIX + name);
    return hasNewDecision;
  }

  /** The later publication may lack the earlier one's claim. Returns whether anything was new. */
  private boolean mergePublication(TitleRecord record) {
    String key = PUBLICATION_PREFIX + record.getId();
    Publication known = edit.decisions.findPublication(record);
    Publication restored = DecisionReader.parsePublication(backup.getEntry(key).value());
    Publication claim = restored.claimMs() > known.claimMs() ? restored : known;
    var merged =
        new Publication(
            Math.max(known.timeMs(), restored.timeMs()), claim.claimMs(), claim.retentionSeconds());
    if (!merged.equals(known)) {
      edit.writeValue(key, Json.toText(merged));
    }
    return !merged.equals(known);
  }

  private boolean copyIfLater(String key) {
    String value = backup.getEntry(key).value();
    boolean isLater = value != null && parseTimeMs(value) > parseTimeMs(edit.readValue(key));
    if (isLater) {
      edit.writeValue(key, value);
    }
    return isLater;
  }

  static long parseTimeMs(@Nullable String text) {
    return text == null ? 0 : Json.MAPPER.readTree(text).required("time_ms").asLong();
  }
}
