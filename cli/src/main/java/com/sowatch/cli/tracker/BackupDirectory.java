package com.sowatch.cli.tracker;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import com.sowatch.replication.storage.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A directory of periodic backups. Retention counts runs and not their times, so neither a wrong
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
   * Of the backups of {@code latest}'s founding, keeps the {@link #RECENT_COUNT} that were taken
   * last, and the last one of each of {@code dayCount} days.
   */
  void deleteOldBackups(Path latest, int dayCount) throws IOException {
    String latestName = latest.getFileName().toString();
    String suffix = latestName.substring(latestName.lastIndexOf('-'));
    Path orderFile = path.resolve(".order" + suffix.replace(".zip", ".txt"));
    SequencedSet<String> names = listNames(suffix, orderFile);
    names.addLast(latestName);
    saveOrder(names, orderFile);
    Set<String> days = new HashSet<>();
    int newerCount = 0;
    for (String name : names.reversed()) {
      Matcher matcher = NAME.matcher(name);
      if (matcher.matches()) {
        boolean isDaily = days.add(matcher.group(1)) && days.size() <= dayCount;
        if (newerCount++ >= RECENT_COUNT && !isDaily) {
          Files.delete(path.resolve(name));
        }
      }
    }
  }

  /** Returns the names in the order in which the backups were taken. */
  private SequencedSet<String> listNames(String suffix, Path orderFile) throws IOException {
    Set<String> existingNames;
    try (Stream<Path> files = Files.list(path)) {
      existingNames =
          files
              .map(file -> file.getFileName().toString())
              .filter(name -> name.endsWith(suffix))
              .collect(Collectors.toCollection(TreeSet::new));
    }
    SequencedSet<String> names = new LinkedHashSet<>();
    if (Files.exists(orderFile)) {
      names.addAll(Files.readAllLines(orderFile, ISO_8859_1));
    }
    names.retainAll(existingNames);
    names.addAll(existingNames);
    return names;
  }

  /** The file exists only while the names have another order, because the clock has gone back. */
  private static void saveOrder(SequencedSet<String> names, Path orderFile) throws IOException {
    if (Comparators.isInOrder(names, Comparator.naturalOrder())) {
      Files.deleteIfExists(orderFile);
    } else {
      DurableFiles.writeAtomically(orderFile, String.join("\n", names).getBytes(ISO_8859_1));
    }
  }
}
