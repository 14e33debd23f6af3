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
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SegmentLogTest {
  private static final int ENTRY_BYTES = 1000;

  @TempDir Path directory;
  private final TreeMap<Long, LogEntry> expectedEntries = new TreeMap<>();
  private final Random random = new Random(1);
  private long nextIndex = 1;
  private long nowNanos;
  private WriteAheadLog writeAheadLog;
  private SegmentLog log;

  @BeforeEach
  void createWriteAheadLog() {
    writeAheadLog = new WriteAheadLog(directory, 50_000);
  }

  @AfterEach
  void closeLog() {
    log.shutdown();
    writeAheadLog.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void randomOperationsMatchModel(long seed) throws IOException {
    random.setSeed(seed);
    openLog(10_000);
    for (int step = 0; step < 150; step++) {
      long firstIndex = expectedEntries.isEmpty() ? nextIndex : expectedEntries.firstKey();
      switch (random.nextInt(10)) {
        case 0 -> {
          nextIndex = random.nextLong(firstIndex, nextIndex + 1);
          expectedEntries.tailMap(nextIndex).clear();
          assertThat(log.truncateSuffix(nextIndex - 1)).isTrue();
        }
        case 1 -> {
          // A snapshot from the leader may end beyond the log.
          long firstIndexKept = random.nextLong(firstIndex, nextIndex + 3);
          nextIndex = Math.max(nextIndex, firstIndexKept);
          expectedEntries.headMap(firstIndexKept).clear();
          assertThat(log.truncatePrefix(firstIndexKept)).isTrue();
        }
        case 2 -> openLog(10_000);
        default -> appendBatch(random.nextInt(1, 4), random.nextInt(5000));
      }
      expectedEntries.forEach((index, entry) -> assertThat(log.getEntry(index)).isEqualTo(entry));
      assertThat(log.getEntry(nextIndex)).isNull();
    }
  }

  @Test
  void compactedEntryStaysReadableForGracePeriod() throws IOException {
    openLog(ENTRY_BYTES);
    appendBatch(1, ENTRY_BYTES);
    appendBatch(1, ENTRY_BYTES);

    log.truncatePrefix(2);

    assertThat(getSegmentFile(1)).doesNotExist();
    assertThat(log.getFirstLogIndex()).isEqualTo(2);
    nowNanos += CompactedSegments.GRACE_PERIOD.toNanos() - 1;
    appendBatch(1, ENTRY_BYTES);
    assertThat(log.getEntry(1)).isEqualTo(expectedEntries.get(1L));
    nowNanos++;
    appendBatch(1, ENTRY_BYTES);
    assertThat(log.getEntry(1)).isNull();
  }

  @Test
  void compactedEntryStaysReadableForStalledReader() throws IOException {
    openLog(ENTRY_BYTES);
    appendBatch(1, ENTRY_BYTES);
    appendBatch(1, ENTRY_BYTES);
    log.setReaderDetector(() -> true);

    log.truncatePrefix(2);
    nowNanos += CompactedSegments.GRACE_PERIOD.multipliedBy(10).toNanos();
    appendBatch(1, ENTRY_BYTES);
    assertThat(log.getEntry(1)).isEqualTo(expectedEntries.get(1L));

    log.setReaderDetector(() -> false);
    appendBatch(1, ENTRY_BYTES);
    assertThat(log.getEntry(1)).isNull();
  }

  @Test
  void tornBatchIsDroppedEvenIfItsLaterRecordsSurvive() throws IOException {
    openLog(100_000);
    appendBatch(2, ENTRY_BYTES);
    appendBatch(3, ENTRY_BYTES);
    flipBit(1, 2 * ENTRY_BYTES + 500);

    openLog(100_000);

    assertThat(log.getLastLogIndex()).isEqualTo(2);
    nextIndex = 3;
    appendBatch(1, ENTRY_BYTES);
    openLog(100_000);
    assertThat(log.getLastLogIndex()).isEqualTo(3);
  }

  @Test
  void damageBeforeLaterBatchIsCorruption() throws IOException {
    openLog(100_000);
    appendBatch(2, ENTRY_BYTES);
    appendBatch(1, ENTRY_BYTES);
    List<IOException> failures = new ArrayList<>();
    log.setFailureHandler(failures::add);

    flipBit(1, ENTRY_BYTES + 500);

    assertThat(log.getEntry(2)).isNull();
    assertThat(failures).singleElement().asString().contains("checksum mismatch at index 2");
    assertThatThrownBy(() -> openLog(100_000)).isInstanceOf(CorruptDataException.class);
  }

  @Test
  void missingSegmentIsCorruption() throws IOException {
    openLog(ENTRY_BYTES);
    for (int count = 0; count < 3; count++) {
      appendBatch(1, ENTRY_BYTES);
    }

    Files.delete(getSegmentFile(2));

    assertThatThrownBy(() -> openLog(ENTRY_BYTES)).isInstanceOf(CorruptDataException.class);
  }

  private void openLog(long segmentBytes) throws IOException {
    if (log != null) {
      log.shutdown();
    }
    log = SegmentLog.open(directory, writeAheadLog, segmentBytes, () -> nowNanos);
  }

  private void appendBatch(int entryCount, int dataBytes) {
    List<LogEntry> batch = new ArrayList<>();
    while (batch.size() < entryCount) {
      byte[] data = new byte[dataBytes];
      random.nextBytes(data);
      var entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
      entry.setId(new LogId(nextIndex, 1));
      entry.setData(ByteBuffer.wrap(data));
      batch.add(entry);
      expectedEntries.put(nextIndex++, entry);
    }
    assertThat(log.appendEntries(batch)).isEqualTo(entryCount);
  }

  private void flipBit(long firstIndex, int offset) throws IOException {
    try (var file = new RandomAccessFile(getSegmentFile(firstIndex).toFile(), "rw")) {
      file.seek(offset);
      int value = file.read();
      file.seek(offset);
      file.write(value ^ 1);
    }
  }

  private Path getSegmentFile(long firstIndex) {
    return directory.resolve("%019d".formatted(firstIndex));
  }
}
