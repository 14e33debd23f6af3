package com.sowatch.tracker.control;

import static com.sowatch.tracker.control.CatalogueEdit.DELETION_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.PUBLICATION_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.RETENTION_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.RETURNED_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.UNVERIFIED_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.WITHDRAWAL_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.YIELDED_PREFIX;

import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Json;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores the times of operators' writes from a backup, since a follower may still return what an
 * earlier restore lost.
 */
final class DecisionRestorer {
  /** Bounds what replacements and merges add to the time of a decision. */
  private static final int MAX_VERSION_INCREMENT = 100;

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

  /** Call after merging {@code record}. */
  void restoreTitle(TitleRecord record) {
    if (copyIfLater(PUBLICATION_PREFIX + record.getId())) {
      publishedNames.add(record.entry().name());
    }
    for (String prefix :
        List.of(Catalogue.SERVED_PREFIX, RETENTION_PREFIX, YIELDED_PREFIX, UNVERIFIED_PREFIX)) {
      String value = backup.getEntry(prefix + record.getId()).value();
      if (value != null && edit.readValue(prefix + record.getId()) == null) {
        edit.writeValue(prefix + record.getId(), value);
      }
    }
  }

  /** Call after restoring all of a name's {@code records}; {@code known} are the catalogue's. */
  void restoreName(String name, List<TitleRecord> records, List<TitleRecord> known) {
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
    if (hasNewDecision && !Set.copyOf(records).containsAll(known)) {
      Set<Integer> titleIds = new TreeSet<>();
      records.forEach(record -> titleIds.add(record.getId()));
      known.forEach(record -> titleIds.add(record.getId()));
      edit.reapplyDecisions(name, titleIds);
    }
  }

  private boolean copyIfLater(String key) {
    String value = backup.getEntry(key).value();
    boolean isLater = value != null && parseTimeMs(value) > parseTimeMs(edit.readValue(key));
    if (isLater) {
      edit.writeValue(key, value);
    }
    return isLater;
  }

  private static long parseTimeMs(@Nullable String text) {
    return text == null ? 0 : Json.MAPPER.readTree(text).required("time_ms").asLong();
  }
}
