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
  static final String UNCONFIRMED_NOTE =
      "; no follower has reported it since all trackers restarted, so it may have been discarded,"
          + " and only `import --follower ID` adopts it";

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
   * Returns the commands that repeat the writes which an import leaves out. None deletes a title or
   * ends a withdrawal, since the other history may have written later.
   *
   * @param outcomes the title that the name had last in each lost history
   * @param titles the trackers' titles of that name before the import, in succession
   * @param withdrawsName whether the import withdraws the current one
   */
  static List<String> listCommands(
      List<TitleRecord> outcomes, List<TitleRecord> titles, boolean withdrawsName) {
    TitleRecord current = titles.stream().filter(TitleRecord::isCurrent).findAny().orElse(null);
    Set<String> commands = new LinkedHashSet<>();
    for (TitleRecord record : outcomes) {
      if (record.isCurrent()
          && (current == null || !record.hasEqualContent(current))
          && titles.stream().noneMatch(title -> title.entry().equals(record.entry()))) {
        commands.add(formatPublication(record.entry(), current != null));
      }
      boolean wouldPlay = current == null ? record.isCurrent() : current.isAvailable();
      if (!record.isAvailable() && wouldPlay && !withdrawsName) {
        commands.add(formatWithdrawal(record.entry().name()));
      }
    }
    return List.copyOf(commands);
  }

  static String formatWithdrawal(String name) {
    return "sowatch policy withdraw-title "
        + (name.startsWith("-") ? "-- " : "")
        + quoteArgument(name);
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
