package com.sowatch.cli.tracker;

import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * A directory of periodic backups. Retention counts files and not their ages, so neither a wrong
 * clock nor a long outage deletes the good ones. Each founding's backups are counted apart, so
 * those of a new, empty cluster displace none of the lost one's.
 */
record BackupDirectory(Path path) {
  private static final int RECENT_COUNT = 24;
  private static final Pattern NAME =
      Pattern.compile("sowatch-(\\d{8})T\\d{6}Z-([0-9a-f]{8})\\.zip");
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

  Path createName(Instant time, String foundingId) {
    String tag = Hashing.sha256().hashUnencodedChars(foundingId).toString().substring(0, 8);
    return path.resolve("sowatch-%s-%s.zip".formatted(TIME_FORMAT.format(time), tag));
  }

  /**
   * Of the backups of {@code latest}'s founding, keeps that file, the {@link #RECENT_COUNT} newest,
   * and the last one of each of {@code dayCount} days.
   */
  void deleteOldBackups(Path latest, int dayCount) throws IOException {
    String latestName = latest.getFileName().toString();
    String suffix = latestName.substring(latestName.lastIndexOf('-'));
    List<String> names;
    try (Stream<Path> files = Files.list(path)) {
      names =
          files
              .map(file -> file.getFileName().toString())
              .filter(name -> name.endsWith(suffix))
              .sorted(Comparator.reverseOrder())
              .toList();
    }
    Set<String> days = new HashSet<>();
    int newerCount = 0;
    for (String name : names) {
      Matcher matcher = NAME.matcher(name);
      if (matcher.matches()) {
        boolean isDaily = days.add(matcher.group(1)) && days.size() <= dayCount;
        if (newerCount++ >= RECENT_COUNT && !isDaily && !name.equals(latestName)) {
          Files.delete(path.resolve(name));
        }
      }
    }
  }
}
