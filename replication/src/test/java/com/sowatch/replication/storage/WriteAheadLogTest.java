package com.sowatch.replication.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A power loss is a new write-ahead log over the old files, whose segments have lost writes. */
class WriteAheadLogTest {
  private static final int PAGE_BYTES = 4096;
  private static final int FILE_BYTES = 10 * PAGE_BYTES;
  private static final int ENTRY_BYTES = 1000;

  @TempDir Path directory;
  private final Map<String, SegmentLog> logs = new HashMap<>();
  private final Map<String, List<LogEntry>> expectedEntries = new HashMap<>();
  private final List<IOException> failures = new ArrayList<>();
  private final Random random = new Random(1);
  private WriteAheadLog writeAheadLog;

  @BeforeEach
  void openLogs() throws IOException {
    writeAheadLog = new WriteAheadLog(directory, FILE_BYTES);
    openLog("a");
    openLog("b");
  }

  @AfterEach
  void closeLogs() {
    logs.values().forEach(SegmentLog::shutdown);
    writeAheadLog.close();
  }

  @Test
  void stagedEntriesOfAllLogsShareOneBlock() {
    List<LogEntry> first = createEntry("a");
    List<LogEntry> second = createEntry("b");
    logs.get("a").stageEntries(first);
    logs.get("b").stageEntries(second);

    assertThat(logs.get("a").appendEntries(first)).isOne();
    assertThat(logs.get("b").appendEntries(second)).isOne();

    assertThat(getWriteAheadFile(0)).hasSize(PAGE_BYTES);
    assertEntries("a", "b");
  }

  /** The last count needs both files. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5, 9})
  void appendsSurviveTheLossOfAllSegmentWrites(int count) throws IOException {
    for (int index = 0; index < count; index++) {
      appendEntries("a", "b");
    }
    Files.write(getSegmentFile("a"), new byte[0]);
    Files.write(getSegmentFile("b"), new byte[(int) Files.size(getSegmentFile("b"))]);

    restartAfterCrash();

    assertEntries("a", "b");
  }

  @Test
  void idleLogDoesNotKeepTheFilesFromBeingReused() throws IOException {
    appendEntries("a");
    for (int index = 0; index < 55; index++) {
      appendEntries("b");
    }
    assertThat(getWriteAheadFile(0)).hasSize(FILE_BYTES);
    assertThat(getWriteAheadFile(1)).hasSize(FILE_BYTES);
    truncateFile(getSegmentFile("b"), Files.size(getSegmentFile("b")) - 12 * ENTRY_BYTES);

    restartAfterCrash();

    assertEntries("a", "b");
  }

  @Test
  void replayDoesNotReviveTruncatedEntries() throws IOException {
    appendEntries("a", "a", "a", "b");
    assertThat(logs.get("a").truncateSuffix(1)).isTrue();
    expectedEntries.get("a").subList(1, 3).clear();
    appendEntries("a");

    restartAfterCrash();

    assertEntries("a", "b");
  }

  @Test
  void replayDoesNotWriteToAGroupThatWasRemovedAndAddedAgain() throws IOException {
    appendEntries("a", "a", "a", "b");
    logs.get("a").shutdown();
    FileUtils.deleteDirectory(directory.resolve("a").toFile());
    expectedEntries.get("a").clear();
    openLog("a");
    appendEntries("a");

    restartAfterCrash();

    assertEntries("a", "b");
  }

  @Test
  void tornBlockIsDropped() throws IOException {
    appendEntries("a", "b");
    long segmentBytes = Files.size(getSegmentFile("a"));
    appendEntries("a");
    expectedEntries.get("a").removeLast();
    truncateFile(getSegmentFile("a"), segmentBytes);
    truncateFile(getWriteAheadFile(0), 2 * PAGE_BYTES + 512);

    restartAfterCrash();

    assertEntries("a", "b");
  }

  @Test
  void damagedBlockAffectsOnlyTheLogsThatNeedIt() throws IOException {
    appendEntries("a", "b", "a", "b", "a");
    truncateFile(getSegmentFile("a"), 0);
    truncateFile(getSegmentFile("b"), 0);
    try (var file = new RandomAccessFile(getWriteAheadFile(0).toFile(), "rw")) {
      file.seek(PAGE_BYTES + 500);
      file.writeLong(0);
    }

    assertThatThrownBy(this::restartAfterCrash).isInstanceOf(CorruptDataException.class);

    assertEntries("a");
  }

  @Test
  void failedSyncFailsItsAppendsAndLosesNoEarlierOne() throws IOException {
    appendEntries("a", "b");

    Thread.currentThread().interrupt(); // Closes the file at the next write.
    int appendedCount = logs.get("a").appendEntries(createEntry("a"));
    assertThat(Thread.interrupted()).isTrue();

    assertThat(appendedCount).isZero();
    assertThat(failures).hasSize(1);
    expectedEntries.get("a").removeLast();
    appendEntries("b");
    restartAfterCrash();
    assertEntries("a", "b");
  }

  /** A replica must be able to restart, and report its state, while every write fails. */
  @Test
  void logOpensAfterAFailedAppendWithoutWritingSegments() throws IOException {
    appendEntries("a", "b");
    Thread.currentThread().interrupt();
    logs.get("b").appendEntries(createEntry("b"));
    assertThat(Thread.interrupted()).isTrue();
    FileTime oldTime = FileTime.fromMillis(0);
    Files.setLastModifiedTime(getSegmentFile("a"), oldTime);

    logs.get("b").shutdown();
    openLog("b");

    assertThat(Files.getLastModifiedTime(getSegmentFile("a"))).isEqualTo(oldTime);
    assertEntries("a");
  }

  @Test
  void closedDirectoryNeedsNoReplay() {
    appendEntries("a", "b");

    closeLogs();

    assertThat(getWriteAheadFile(0)).isEmptyFile();
  }

  private void restartAfterCrash() throws IOException {
    logs.values().forEach(SegmentLog::shutdown);
    openLogs();
  }

  private void openLog(String name) throws IOException {
    var log = SegmentLog.open(directory.resolve(name), writeAheadLog, 1 << 20, System::nanoTime);
    log.setFailureHandler(failures::add);
    logs.put(name, log);
    expectedEntries.putIfAbsent(name, new ArrayList<>());
  }

  private List<LogEntry> createEntry(String name) {
    byte[] data = new byte[ENTRY_BYTES];
    random.nextBytes(data);
    var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(expectedEntries.get(name).size() + 1, 1));
    entry.setData(ByteBuffer.wrap(data));
    expectedEntries.get(name).add(entry);
    return List.of(entry);
  }

  private void appendEntries(String... names) {
    for (String name : names) {
      assertThat(logs.get(name).appendEntries(createEntry(name))).isOne();
    }
  }

  private void assertEntries(String... names) {
    for (String name : names) {
      SegmentLog log = logs.get(name);
      assertThat(LongStream.rangeClosed(1, log.getLastLogIndex()).mapToObj(log::getEntry))
          .containsExactlyElementsOf(expectedEntries.get(name));
    }
  }

  private Path getSegmentFile(String name) {
    return directory.resolve(name).resolve("%019d".formatted(1));
  }

  private Path getWriteAheadFile(int index) {
    return directory.resolve("write-ahead-" + index);
  }

  private static void truncateFile(Path path, long sizeBytes) throws IOException {
    try (var file = new RandomAccessFile(path.toFile(), "rw")) {
      file.setLength(sizeBytes);
    }
  }
}
