package com.sowatch.tracker.control;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What the operator reads about diverged records. */
final class ConflictAdvice {
  private ConflictAdvice() {}

  /** {@code own} is the trackers' record of the same title. */
  static String describeChange(TitleRecord record, @Nullable TitleRecord own) {
    return "id %d (content %s) is %s on followers, and %s on the trackers"
        .formatted(
            record.getId(),
            formatShortDigest(record.entry()),
            describeState(record),
            own == null ? "unknown" : describeState(own));
  }

  /**
   * Returns the commands that repeat the writes which an import leaves out or reverses.
   *
   * @param records one name's diverged records, the current ones last
   * @param current the trackers' title of that name before the import
   * @param withdrawsName whether the import withdraws {@code current}
   */
  static List<String> listCommands(
      List<TitleRecord> records, @Nullable TitleRecord current, boolean withdrawsName) {
    String name = records.getFirst().entry().name();
    String argument = (name.startsWith("-") ? "-- " : "") + quoteArgument(name);
    String undo = "sowatch policy withdraw-title --undo " + argument;
    Set<String> commands = new LinkedHashSet<>();
    for (TitleRecord record : records) {
      if (record.isCurrent()) {
        if (current == null || !record.hasEqualContent(current)) {
          commands.add(formatPublication(record.entry(), current != null));
        }
        if (current == null && !record.isAvailable()) {
          commands.add("sowatch policy withdraw-title " + argument);
        } else if (current != null && !current.isAvailable() && record.isAvailable()) {
          commands.add(undo);
        }
      } else if (record.deletionEpochSecond() == 0 && current != null) {
        commands.add("sowatch title delete " + argument);
      }
    }
    if (withdrawsName) {
      commands.add(undo);
    }
    return List.copyOf(commands);
  }

  /** Servers rename the file of a title that the catalogue has not adopted. */
  private static String formatPublication(CatalogueEntry entry, boolean isReplacement) {
    return "sowatch publish%s --name=%s %d.title.%s.discarded"
        .formatted(
            isReplacement ? " --replace" : "",
            quoteArgument(entry.name()),
            entry.title().id(),
            formatShortDigest(entry));
  }

  private static String describeState(TitleRecord record) {
    return record.isAvailable() && !record.isCurrent()
        ? "replaced"
        : record.state().name().toLowerCase(Locale.ROOT);
  }

  private static String formatShortDigest(CatalogueEntry entry) {
    return entry.manifestDigest().substring(0, 8);
  }

  /** Quotes for a POSIX shell. */
  private static String quoteArgument(String text) {
    return text.matches("[\\w./-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }
}
