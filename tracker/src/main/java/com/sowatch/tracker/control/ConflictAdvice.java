package com.sowatch.tracker.control;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.content.TitleOrigins;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the operator reads about diverged records. */
final class ConflictAdvice {
  static final String UNCONFIRMED_NOTE =
      "; no follower has reported it since all trackers restarted, so it may have been discarded,"
          + " and only `import --follower ID` adopts it";

  private ConflictAdvice() {}

  /** {@code own} is the trackers' record of the same title. */
  static String describeChange(SignedTitleRecord lost, @Nullable StoredRecord own) {
    TitleRecord record = lost.record();
    String originsNote = "";
    if (hasOtherOrigins(lost, own)) {
      originsNote =
          hasLatestOrigins(lost)
              ? "; its origins on followers are " + lost.origins()
              : "; its origins have changed, and no follower has reported their URLs";
    }
    return "id %d (content %s) is %s on followers, and %s on the trackers%s"
        .formatted(
            record.getId(),
            formatShortDigest(record.entry()),
            describeState(record),
            own == null ? "unknown" : describeState(own.record()),
            originsNote);
  }

  /**
   * Returns the commands that complete adopted {@code outcomes}: no follower has the manifest of a
   * title that the trackers did not have on origins, and one of an earlier release has no URLs.
   *
   * @param titles the trackers' titles of that name before the import
   */
  static List<String> listRepairs(List<SignedTitleRecord> outcomes, List<StoredRecord> titles) {
    return outcomes.stream()
        .filter(lost -> {
          StoredRecord own = findTitle(titles, lost.record().entry());
          return lost.record().isCurrent()
              && hasOtherOrigins(lost, own)
              && (own == null || own.originsText() == null || !hasLatestOrigins(lost));
        })
        .map(lost -> formatPublication(lost, false))
        .toList();
  }

  /** Returns {@code text} with only the host of each URL, whose path and query may be secret. */
  static String maskUrls(String text) {
    return text.replaceAll("(https?://[^/ ]+)/\\S+", "$1/...");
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
      List<SignedTitleRecord> outcomes, List<StoredRecord> titles, boolean withdrawsName) {
    StoredRecord stored =
        titles.stream().filter(each -> each.record().isCurrent()).findAny().orElse(null);
    TitleRecord current = stored == null ? null : stored.record();
    Set<String> commands = new LinkedHashSet<>();
    for (SignedTitleRecord lost : outcomes) {
      TitleRecord record = lost.record();
      boolean isCurrentContent = current != null && record.hasEqualContent(current);
      if (record.isCurrent()
          && (isCurrentContent
              ? hasOtherOrigins(lost, stored)
              : findTitle(titles, record.entry()) == null)) {
        commands.add(formatPublication(lost, current != null && !isCurrentContent));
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

  private static @Nullable StoredRecord findTitle(List<StoredRecord> titles, CatalogueEntry entry) {
    return titles.stream()
        .filter(title -> title.record().entry().equals(entry))
        .findAny()
        .orElse(null);
  }

  private static boolean hasOtherOrigins(SignedTitleRecord lost, @Nullable StoredRecord own) {
    String digest = lost.findOriginsDigest();
    return digest != null && (own == null || !digest.equals(own.toUnsigned().findOriginsDigest()));
  }

  private static boolean hasLatestOrigins(SignedTitleRecord lost) {
    TitleOrigins origins = lost.origins();
    return origins != null
        && SignedTitleRecord.computeDigest(origins).equals(lost.findOriginsDigest());
  }

  private static String formatPublication(SignedTitleRecord lost, boolean isReplacement) {
    return "sowatch publish%s --name=%s %s"
        .formatted(
            isReplacement ? " --replace" : "",
            quoteArgument(lost.record().entry().name()),
            formatSource(lost));
  }

  private static String formatSource(SignedTitleRecord lost) {
    CatalogueEntry entry = lost.record().entry();
    if (lost.findOriginsDigest() == null) {
      // Servers rename the file of a title that the catalogue has not adopted.
      return "%d.title.%s.discarded".formatted(entry.title().id(), formatShortDigest(entry));
    }
    TitleOrigins origins = lost.origins();
    if (origins == null || !hasLatestOrigins(lost)) {
      return "URL";
    }
    return origins.urls().stream()
            .map(url -> quoteArgument(url.toString()))
            .collect(Collectors.joining(" --mirror="))
        + origins.allowedHosts().stream()
            .map(host -> " --allow-host=" + quoteArgument(host))
            .collect(Collectors.joining());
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
  static String quoteArgument(String text) {
    return text.matches("[\\w./-]+") ? text : "'" + text.replace("'", "'\\''") + "'";
  }
}
