package com.sowatch.cli.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.admin.TitleRecord;
import com.sowatch.cli.CommandRunner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Writes titles, and keeps what the acknowledged writes require. A size identifies a content. */
final class TitleLedger {
  static final String ABSENT = "absent";

  private static final AtomicInteger LAST_SIZE = new AtomicInteger(1_000);

  /** By name: "SIZE available", "SIZE withdrawn" or {@link #ABSENT}. */
  final Map<String, String> expectedValues = new ConcurrentHashMap<>();

  private final Map<Integer, String> namesBySize = new ConcurrentHashMap<>();
  private final CommandRunner runner;
  private final Path contentDirectory;
  private final Workloads workloads;

  TitleLedger(CommandRunner runner, Path inputDirectory, Path contentDirectory) {
    this.runner = runner;
    this.contentDirectory = contentDirectory;
    workloads = new Workloads(inputDirectory, contentDirectory, null);
  }

  /** Publishes or replaces {@code name}, and returns whether that was acknowledged. */
  boolean tryPublishTitle(String name) {
    int size = LAST_SIZE.incrementAndGet();
    if (runner.tryCommand(workloads.createPublication(name, size).toArray()).status() != 0) {
      return false;
    }
    namesBySize.put(size, name);
    boolean isWithdrawn = expectedValues.getOrDefault(name, "").endsWith("withdrawn");
    expectedValues.put(name, size + (isWithdrawn ? " withdrawn" : " available"));
    return true;
  }

  void publishTitles(String... names) {
    for (String name : names) {
      assertThat(tryPublishTitle(name)).as("the publication of %s", name).isTrue();
    }
  }

  void withdrawTitle(String name) {
    runner.runCommand("policy", "withdraw-title", name, "--wait=0");
    expectedValues.compute(name, (_, value) -> value.replace("available", "withdrawn"));
  }

  void deleteTitle(String name) {
    runner.runCommand("title", "delete", name);
    expectedValues.put(name, ABSENT);
    namesBySize.values().removeIf(name::equals);
  }

  /** Returns the value of each name of {@link #expectedValues} in {@code records}. */
  Map<String, String> parseValues(List<TitleRecord> records) {
    Map<String, String> values = new TreeMap<>();
    expectedValues.keySet().forEach(name -> values.put(name, ABSENT));
    for (TitleRecord record : records) {
      if (record.isCurrent()) {
        String state = record.state() == TitleRecord.State.WITHDRAWN ? " withdrawn" : " available";
        values.replace(record.entry().name(), record.entry().title().byteCount() + state);
      }
    }
    return values;
  }

  /** Every acknowledged content that no operator has deleted is in some file. */
  void checkFiles() throws IOException {
    List<String> files = new ArrayList<>();
    try (Stream<Path> paths = Files.list(contentDirectory)) {
      for (Path file : paths.filter(path -> path.toString().contains(".title")).toList()) {
        files.add(Files.readString(file, ISO_8859_1));
      }
    }
    namesBySize.forEach((size, name) -> {
      String content = new String(Workloads.createContent(size), ISO_8859_1);
      assertThat(files.stream().anyMatch(file -> file.contains(content)))
          .as("a file with the %d bytes of %s", size, name)
          .isTrue();
    });
  }
}
