package com.sowatch.tracker.control;

import static com.sowatch.tracker.control.CatalogueEdit.DELETION_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.PUBLICATION_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.RETURNED_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.WITHDRAWAL_PREFIX;
import static com.sowatch.tracker.control.DecisionReader.MAX_VERSION_INCREMENT;

import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Json;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Earlier releases give every new title the version 0, so a backup's writes to its name would
 * outrank a later publication. An id that the backup had not assigned yet shows the real order.
 */
final class BackupBounds {
  /** By name, an array with the {@link Bound} of each restored backup. */
  private static final String PREFIX = "titles/backup-bound/";

  /** An array with the {@link LostPeriod} of each restore. */
  private static final String LOST_PERIODS_KEY = "titles/lost-periods";

  /** The Unix time in ms of a backup. Earlier releases' backups and tables' copies lack it. */
  static final String BACKUP_TIME_KEY = "titles/backup-time";

  /**
   * From a backup, or else its last write, to its restore. Writes at other times are another
   * cluster's.
   */
  record LostPeriod(long startMs, long endMs) {}

  /** A title from {@code minTitleId} on was published after {@code timeMs}. */
  record Bound(long timeMs, int minTitleId) {}

  private BackupBounds() {}

  static void writeLostPeriod(
      CatalogueEdit edit,
      ControlTable backup,
      Map<String, List<TitleRecord>> recordsByName,
      long nowMs) {
    long startMs =
        recordsByName.entrySet().stream()
            .mapToLong(each -> findLastWriteMs(backup, each.getKey(), each.getValue()))
            .reduce(readNumber(backup, BACKUP_TIME_KEY), Math::max);
    Set<LostPeriod> periods = new LinkedHashSet<>(parsePeriods(edit.readValue(LOST_PERIODS_KEY)));
    periods.addAll(parsePeriods(backup.getEntry(LOST_PERIODS_KEY).value()));
    periods.add(new LostPeriod(startMs, nowMs));
    edit.writeValue(LOST_PERIODS_KEY, Json.toText(periods));
  }

  static boolean isInLostPeriod(CatalogueEdit edit, long timeMs) {
    return parsePeriods(edit.readValue(LOST_PERIODS_KEY)).stream()
        .anyMatch(period -> period.startMs < timeMs && timeMs <= period.endMs);
  }

  private static List<LostPeriod> parsePeriods(@Nullable String text) {
    return text == null ? List.of() : List.of(Json.MAPPER.readValue(text, LostPeriod[].class));
  }

  /** Call before restoring the {@code records} that {@code name} has in {@code backup}. */
  static void restoreBound(
      CatalogueEdit edit, ControlTable backup, String name, List<TitleRecord> records) {
    List<Bound> known = parseBounds(edit.readValue(PREFIX + name));
    Set<Bound> bounds = new LinkedHashSet<>(known);
    bounds.addAll(parseBounds(backup.getEntry(PREFIX + name).value()));
    var bound = new Bound(findLastWriteMs(backup, name, records), findMinNextId(backup));
    if (bound.timeMs > 0
        && bounds.stream()
            .noneMatch(
                each -> each.timeMs == bound.timeMs && each.minTitleId <= bound.minTitleId)) {
      bounds.add(bound);
    }
    if (bounds.size() == known.size()) {
      return;
    }
    edit.writeValue(PREFIX + name, Json.toText(bounds));
    for (int titleId : edit.listTitleIds(name)) {
      TitleRecord record = Objects.requireNonNull(edit.findRecord(titleId));
      TitleRecord timed = assignVersion(edit, record);
      if (!timed.equals(record)) {
        edit.mergeRecord(timed);
      }
    }
  }

  /** Gives an untimed record the lowest version that follows each backup that its title does. */
  static TitleRecord assignVersion(CatalogueEdit edit, TitleRecord record) {
    int originalId = ReusedIds.findOriginalId(record, edit::readValue);
    // An untimed version counts from 0, or from the bound that has raised it before.
    TreeSet<Long> baseVersions = new TreeSet<>(Set.of(0L));
    parseBounds(edit.readValue(PREFIX + record.entry().name())).stream()
        .filter(bound -> originalId >= bound.minTitleId)
        .forEach(bound -> baseVersions.add(bound.timeMs + 1));
    long increment =
        record.version() - Objects.requireNonNull(baseVersions.floor(record.version()));
    return increment > MAX_VERSION_INCREMENT || edit.decisions.findPublication(record).claimMs() > 0
        ? record
        : new TitleRecord(
            record.entry(),
            record.state(),
            record.deletionEpochSecond(),
            baseVersions.last() + increment);
  }

  private static long findLastWriteMs(ControlTable backup, String name, List<TitleRecord> records) {
    long timeMs =
        Stream.concat(
                Stream.of(WITHDRAWAL_PREFIX + name, DELETION_PREFIX + name, RETURNED_PREFIX + name),
                records.stream().map(record -> PUBLICATION_PREFIX + record.getId()))
            .mapToLong(key -> DecisionRestorer.parseTimeMs(backup.getEntry(key).value()))
            .reduce(0, Math::max);
    return records.stream().mapToLong(TitleRecord::version).reduce(timeMs, Math::max);
  }

  /** The ids in the block that the next registration skips may be those of an earlier loss. */
  private static int findMinNextId(ControlTable backup) {
    int nextId = (int) readNumber(backup, CatalogueEdit.NEXT_ID_KEY);
    return readNumber(backup, CatalogueEdit.EPOCH_KEY)
            == ControlTable.getEpoch(backup.getRevision())
        ? nextId
        : nextId + TitleIdGaps.computeMinGapAfterLoss(nextId);
  }

  private static long readNumber(ControlTable table, String key) {
    return Long.parseLong(Objects.requireNonNullElse(table.getEntry(key).value(), "0"));
  }

  private static List<Bound> parseBounds(@Nullable String text) {
    return text == null ? List.of() : List.of(Json.MAPPER.readValue(text, Bound[].class));
  }
}
