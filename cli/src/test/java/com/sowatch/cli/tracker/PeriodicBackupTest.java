package com.sowatch.cli.tracker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class PeriodicBackupTest {
  private static final Instant START = Instant.parse("2030-01-01T00:30:00Z");

  @TempDir Path directory;

  @Test
  void commandOfTheTimerWritesARestorableBackupAndReportsItsTime() throws Exception {
    String unit = Files.readString(Path.of("../deploy/systemd/sowatch-backup.service"));
    Path backups = Files.createDirectory(directory.resolve("backups"));
    Object[] arguments =
        (findMatch(unit, "ExecStart=\\S+ (.*)") + " --json")
            .replace("/var/lib/sowatch-backups", backups.toString())
            .split(" ");
    try (var single = new SingleTracker(directory, false)) {
      single.runner.runCommand("policy", "server-price", 7);
      assertThat(readBackupTime(single)).isZero();
      long startSecond = Instant.now().getEpochSecond();

      Path file =
          Path.of(Json.MAPPER.readTree(single.runner.runCommand(arguments)).get("file").asString());

      assertThat(listFiles(backups)).containsExactly(file);
      assertThat(readBackupTime(single)).isGreaterThanOrEqualTo(startSecond);
      assertThat(single.runner.runCommand("backup", directory.resolve("single.zip")))
          .contains("Keep it secret");
      single.restoreBackup(file);
      assertThat(single.runner.runCommand("policy", "show")).contains("server_price: 7");
    }
  }

  @Test
  void retentionKeepsTheLatestHoursAndOneBackupOfEachDay() throws IOException {
    List<Path> files = writeHourlyBackups("first", 0, 5 * 24, 3);

    List<Path> expected = new ArrayList<>(files.subList(4 * 24, 5 * 24));
    expected.addAll(List.of(files.get(3 * 24 - 1), files.get(4 * 24 - 1)));
    assertThat(listFiles(directory)).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void anotherFoundingAndAWrongClockDisplaceNoBackup() throws IOException {
    List<Path> kept = new ArrayList<>(writeHourlyBackups("lost", 0, 10, 1));
    kept.add(Files.createFile(directory.resolve("notes.zip")));

    writeHourlyBackups("empty", 10, 100, 1);
    kept.addAll(writeHourlyBackups("lost", 100_000, 1, 1));
    kept.addAll(writeHourlyBackups("empty", -100_000, 1, 1));

    assertThat(listFiles(directory)).containsAll(kept);
  }

  @ParameterizedTest
  @ValueSource(ints = {-100_000, 100_000})
  void latestRunsAreKeptAfterTheClockWasWrong(int errorHours) throws IOException {
    writeHourlyBackups("first", 0, 24, 1);
    List<Path> files = new ArrayList<>(writeHourlyBackups("first", errorHours, 24, 1));
    files.addAll(writeHourlyBackups("first", 48, 3, 1));

    assertThat(listFiles(directory))
        .filteredOn(file -> file.toString().endsWith(".zip"))
        .containsExactlyInAnyOrderElementsOf(files.subList(3, 27));
  }

  private List<Path> writeHourlyBackups(String foundingId, int firstHour, int count, int dayCount)
      throws IOException {
    var backups = new BackupDirectory(directory);
    List<Path> files = new ArrayList<>();
    for (int hour = firstHour; hour < firstHour + count; hour++) {
      files.add(
          Files.createFile(backups.createName(START.plus(Duration.ofHours(hour)), foundingId)));
      backups.deleteOldBackups(files.getLast(), dayCount);
    }
    return files;
  }

  private static double readBackupTime(SingleTracker single) throws IOException {
    try (InputStream body = single.client.sendRequest("/metrics", _ -> {}).body()) {
      return Double.parseDouble(
          findMatch(
              new String(body.readAllBytes(), UTF_8),
              "(?m)^sowatch_tracker_last_backup_timestamp_seconds (.*)"));
    }
  }

  private static String findMatch(String text, String regex) {
    return Pattern.compile(regex).matcher(text).results().findFirst().orElseThrow().group(1);
  }

  private static List<Path> listFiles(Path parent) throws IOException {
    try (Stream<Path> files = Files.list(parent)) {
      return files.toList();
    }
  }
}
