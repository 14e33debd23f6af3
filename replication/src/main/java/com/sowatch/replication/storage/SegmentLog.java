package com.sowatch.replication.storage;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.sowatch.replication.storage.WriteAheadFile.WriteRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.apache.commons.lang3.StringUtils;
import org.jspecify.annotations.Nullable;

/**
 * A replica's log as a sequence of {@link Segment} files, each named by its first index. JRaft
 * writes from one thread and reads from several. It replaces JRaft's RocksDB log for the reasons in
 * journal/replication-speed.md.
 */
final class SegmentLog implements LogStorage {
  private static final String FILE_PATTERN = "\\d{19}";

  private final Path directory;
  private final WriteAheadLog writeAheadLog;
  private final long segmentBytes;
  private final LongSupplier nanoClock;
  private final NavigableMap<Long, Segment> segments = new ConcurrentSkipListMap<>();
  private final CompactedSegments compactedSegments = new CompactedSegments();
  private final List<ConfigurationEntry> loadedConfigurations = new ArrayList<>();
  private Consumer<IOException> failureHandler = _ -> {};
  private volatile Consumer<LogId> appendListener = _ -> {};
  private BooleanSupplier mayHaveReader = () -> false;

  /** JRaft reads the whole previous entry for its term, on each append and heartbeat. */
  private volatile @Nullable LogEntry lastEntry;

  /** The last index that has been passed to the write-ahead log since the last truncation. */
  private long stagedIndex;

  private volatile boolean isClosed;

  private interface Operation {
    void run() throws IOException;
  }

  private SegmentLog(
      Path directory, WriteAheadLog writeAheadLog, long segmentBytes, LongSupplier nanoClock) {
    this.directory = directory;
    this.writeAheadLog = writeAheadLog;
    this.segmentBytes = segmentBytes;
    this.nanoClock = nanoClock;
  }

  /** Opens the log and verifies every record. */
  static SegmentLog open(
      Path directory, WriteAheadLog writeAheadLog, long segmentBytes, LongSupplier nanoClock)
      throws IOException {
    DurableFiles.createDirectories(directory);
    writeAheadLog.writeCheckpoint();
    var log = new SegmentLog(directory, writeAheadLog, segmentBytes, nanoClock);
    try (Stream<Path> listing = Files.list(directory)) {
      List<Path> files =
          listing
              .filter(file -> file.getFileName().toString().matches(FILE_PATTERN))
              .sorted()
              .toList();
      for (Path file : files) {
        log.loadSegment(file, file.equals(files.getLast()));
      }
      return log;
    } catch (IOException e) {
      log.shutdown();
      throw e;
    }
  }

  /** {@code listener} gets the last id of each stored append, before JRaft acknowledges it. */
  void setAppendListener(Consumer<LogId> listener) {
    appendListener = listener;
  }

  void setFailureHandler(Consumer<IOException> handler) {
    failureHandler = handler;
  }

  void setReaderDetector(BooleanSupplier detector) {
    mayHaveReader = detector;
  }

  /** Returns the term of the last entry when the log was opened, or 0. */
  long getLastTerm() {
    LogEntry entry = lastEntry;
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean init(LogStorageOptions options) {
    loadedConfigurations.forEach(options.getConfigurationManager()::add);
    loadedConfigurations.clear();
    return true;
  }

  @Override
  public long getFirstLogIndex() {
    var first = segments.firstEntry();
    return first == null ? 1 : first.getKey();
  }

  @Override
  public long getLastLogIndex() {
    var last = segments.lastEntry();
    return last == null ? 0 : last.getValue().getNextIndex() - 1;
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    LogEntry cached = lastEntry;
    if (cached != null && cached.getId().getIndex() == index) {
      return cached;
    }
    var found = segments.floorEntry(index);
    Segment segment =
        found != null && found.getValue().containsIndex(index)
            ? found.getValue()
            : compactedSegments.findSegment(index);
    if (segment == null) {
      return null;
    }
    try {
      byte[] body = segment.readBody(index);
      return body == null ? null : V2Decoder.INSTANCE.decode(body);
    } catch (ClosedChannelException e) {
      return null; // Truncated or shut down during the read.
    } catch (IOException e) {
      reportFailure(e);
      return null;
    }
  }

  @Override
  @Deprecated
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  /**
   * Lets the next append to any of the host's logs store {@code entries} with the same sync. They
   * must be those of the next calls to {@link #appendEntries}.
   */
  void stageEntries(List<LogEntry> entries) {
    // After a failure, JRaft stops appending, and the earlier entries may still be staged.
    if (isClosed || stagedIndex > getLastLogIndex()) {
      return;
    }
    runOperation(() -> {
      Segment segment = selectSegment(entries.getFirst().getId().getIndex());
      ByteBuffer batch =
          segment.encodeBatch(entries.stream().map(V2Encoder.INSTANCE::encode).toList());
      writeAheadLog.addWrite(new Append(segment, batch, entries.getLast()));
      stagedIndex = entries.getLast().getId().getIndex();
    });
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    long lastIndex = entries.getLast().getId().getIndex();
    if (lastIndex > stagedIndex) {
      stageEntries(entries);
    }
    writeAheadLog.commitWrites();
    compactedSegments.closeExpired(nanoClock.getAsLong(), mayHaveReader);
    if (lastIndex > Math.min(stagedIndex, getLastLogIndex())) {
      return 0;
    }
    appendListener.accept(entries.getLast().getId());
    return entries.size();
  }

  /** Deletes whole segments only. JRaft ignores the older entries that remain. */
  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    commitStagedEntries();
    return runOperation(() -> {
      for (Segment segment : List.copyOf(segments.values())) {
        if (segment.getNextIndex() <= firstIndexKept) {
          // In this order, a concurrent read finds the segment in one collection or the other.
          compactedSegments.addSegment(segment, nanoClock.getAsLong());
          segments.remove(segment.getFirstIndex());
          segment.deleteFile();
        }
      }
    });
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    commitStagedEntries();
    lastEntry = null;
    return runOperation(() -> {
      writeAheadLog.writeCheckpoint();
      for (Segment segment : segments.descendingMap().values()) {
        if (segment.getFirstIndex() > lastIndexKept) {
          deleteSegment(segment);
        } else if (segment.getNextIndex() > lastIndexKept + 1) {
          segment.truncateFrom(lastIndexKept + 1);
        }
      }
    });
  }

  @Override
  public boolean reset(long nextLogIndex) {
    return truncateSuffix(0);
  }

  @Override
  public void shutdown() {
    isClosed = true;
    segments.values().forEach(Segment::close);
    compactedSegments.closeAll();
  }

  /** A log manager that has failed skips its appends, but still truncates. */
  private void commitStagedEntries() {
    writeAheadLog.commitWrites();
    stagedIndex = 0;
  }

  private void loadSegment(Path file, boolean isLast) throws IOException {
    long firstIndex = Long.parseLong(file.getFileName().toString());
    if (!segments.isEmpty() && firstIndex != getLastLogIndex() + 1) {
      throw new CorruptDataException(file, "the log before it ends at " + getLastLogIndex());
    }
    var segment = new Segment(file, firstIndex);
    segments.put(firstIndex, segment);
    segment.loadRecords(isLast, body -> loadEntry(V2Decoder.INSTANCE.decode(body)));
    if (segment.getSizeBytes() == 0) {
      deleteSegment(segment);
    } else if (isLast) {
      DurableFiles.syncParent(file); // A killed process may not have synced the creation.
    }
  }

  private void loadEntry(LogEntry entry) {
    lastEntry = entry;
    if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
      loadedConfigurations.add(
          new ConfigurationEntry(
              entry.getId(),
              new Configuration(entry.getPeers()),
              entry.getOldPeers() == null
                  ? new Configuration()
                  : new Configuration(entry.getOldPeers())));
    }
  }

  private Segment selectSegment(long nextIndex) throws IOException {
    var last = segments.lastEntry();
    if (last != null) {
      if (last.getValue().getNextIndex() != nextIndex) {
        throw new IOException("index " + nextIndex + " does not follow " + getLastLogIndex());
      }
      if (last.getValue().getSizeBytes() < segmentBytes) {
        return last.getValue();
      }
    }
    Path file = directory.resolve(StringUtils.leftPad(Long.toString(nextIndex), 19, '0'));
    var segment = new Segment(file, nextIndex);
    segments.put(nextIndex, segment);
    DurableFiles.syncParent(file);
    return segment;
  }

  private void deleteSegment(Segment segment) throws IOException {
    segments.remove(segment.getFirstIndex());
    segment.close();
    segment.deleteFile();
  }

  private boolean runOperation(Operation operation) {
    try {
      operation.run();
      return true;
    } catch (IOException e) {
      reportFailure(e);
      return false;
    }
  }

  private void reportFailure(IOException failure) {
    failureHandler.accept(new IOException("log " + directory + " failed: " + failure));
  }

  private final class Append implements WriteAheadLog.SegmentWrite {
    private final Segment segment;
    private final WriteRecord record;
    private final LogEntry lastAppendedEntry;

    Append(Segment segment, ByteBuffer batch, LogEntry lastAppendedEntry) {
      this.segment = segment;
      this.lastAppendedEntry = lastAppendedEntry;
      record =
          new WriteRecord(
              writeAheadLog.getRelativePath(segment.getFile()), segment.getSizeBytes(), batch);
    }

    @Override
    public WriteRecord getRecord() {
      return record;
    }

    @Override
    public boolean isOpen() {
      return !isClosed;
    }

    @Override
    public void writeSegment() throws IOException {
      segment.writeBatch(record.content());
      lastEntry = lastAppendedEntry;
    }

    @Override
    public void reportFailure(IOException failure) {
      SegmentLog.this.reportFailure(failure);
    }
  }
}
