package com.sowatch.tracker.control;

import com.sowatch.admin.PolicyWrite;
import com.sowatch.protocol.io.Json;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The clusters that a control table descends from through backups, ending with this one. Times are
 * Unix times in milliseconds.
 */
record Ancestry(List<Ancestor> ancestors) {
  static final String KEY = "control/ancestry";

  /**
   * One cluster.
   *
   * @param backupTimeMs of the backup that it was founded from; 0 if that is unknown
   * @param foundingTimeMs 0 if release 0.4.0 or earlier founded it
   */
  record Ancestor(long backupTimeMs, long foundingTimeMs) {}

  static Ancestry fromTable(ControlTable table) {
    String text = table.getEntry(KEY).value();
    long timeMs = Objects.requireNonNullElse(FirstTable.findFoundingTimeMs(table), 0L);
    return text == null
        ? new Ancestry(List.of(new Ancestor(timeMs, timeMs)))
        : Json.MAPPER.readValue(text, Ancestry.class);
  }

  /** Returns the ancestry of a cluster that is founded from {@code backup}. */
  static Ancestry fromBackup(ControlBackup backup, long nowMs) {
    return new Ancestry(
        Stream.concat(
                fromTable(backup.getTable()).ancestors.stream(),
                Stream.of(new Ancestor(backup.getTimeMs(), nowMs)))
            .toList());
  }

  long getFirstFoundingTimeMs() {
    return ancestors.getFirst().foundingTimeMs;
  }

  long getFoundingTimeMs() {
    return ancestors.getLast().foundingTimeMs;
  }

  /**
   * Returns whether the cluster that made {@code write} is an ancestor, or was founded between an
   * ancestor's backup and its restore. A founding after {@code nowMs} shows a wrong clock, and may
   * be such a one too.
   */
  boolean canHaveLost(PolicyWrite write, long nowMs) {
    long timeMs = write.foundingTimeMs();
    return write.firstFoundingTimeMs() == getFirstFoundingTimeMs()
        && (timeMs > nowMs
            || ancestors.stream()
                .anyMatch(each ->
                    timeMs == each.foundingTimeMs
                        || (timeMs >= each.backupTimeMs && timeMs < each.foundingTimeMs)));
  }
}
