package com.sowatch.replication.storage;

import com.alipay.sofa.jraft.JRaftServiceFactory;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.codec.LogEntryCodecFactory;
import com.alipay.sofa.jraft.entity.codec.v2.LogEntryV2CodecFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The files of one replica: {@code vote}, {@code log/} and {@code snapshot/}. All are verified
 * before JRaft sees them, because JRaft hangs or continues silently on several kinds of damage.
 */
public final class ReplicaStorage implements JRaftServiceFactory, AutoCloseable {
  private static final String FORK_MARKER_NAME = "forked";

  private final Path directory;
  private final VoteFile voteFile;
  private final IncarnationFile incarnationFile;
  private final Watermark watermark;
  private final SegmentLog log;
  private final SnapshotStore snapshots;

  private ReplicaStorage(
      Path directory,
      VoteFile voteFile,
      IncarnationFile incarnationFile,
      Watermark watermark,
      SegmentLog log,
      SnapshotStore snapshots) {
    this.directory = directory;
    this.incarnationFile = incarnationFile;
    this.voteFile = voteFile;
    this.watermark = watermark;
    this.log = log;
    log.setAppendListener(watermark::raiseLogId);
    this.snapshots = snapshots;
  }

  /** Takes ownership of {@code watermark} if it returns. */
  static ReplicaStorage open(
      Path directory, WriteAheadLog writeAheadLog, Watermark watermark, long segmentBytes)
      throws IOException {
    DurableFiles.createDirectories(directory);
    if (Files.exists(directory.resolve(FORK_MARKER_NAME))) {
      throw new CorruptDataException(directory, "the log is of another history than the group's");
    }
    VoteFile voteFile = VoteFile.open(directory.resolve("vote"), watermark);
    var incarnationFile = new IncarnationFile(directory.resolve("incarnations"));
    var snapshots = new SnapshotStore(directory.resolve("snapshot"));
    long snapshotIndex = snapshots.open();
    SegmentLog log =
        SegmentLog.open(directory.resolve("log"), writeAheadLog, segmentBytes, System::nanoTime);
    var storage =
        new ReplicaStorage(directory, voteFile, incarnationFile, watermark, log, snapshots);
    if (log.getFirstLogIndex() > snapshotIndex + 1) {
      storage.close();
      throw new CorruptDataException(
          directory,
          "the snapshot ends at index %d but the log starts at %d"
              .formatted(snapshotIndex, log.getFirstLogIndex()));
    }
    if (voteFile.getTerm() < log.getLastTerm()) {
      storage.close();
      throw new CorruptDataException(directory, "the vote file is older than the log");
    }
    return storage;
  }

  /** Sets the receiver of I/O failures, which JRaft's interfaces report without a cause. */
  public void setFailureHandler(Consumer<IOException> handler) {
    voteFile.setFailureHandler(handler);
    log.setFailureHandler(handler);
  }

  /** A vote that fails {@code filter} is stored but reported as failed, so JRaft ignores it. */
  public void setVoteFilter(Predicate<PeerId> filter) {
    voteFile.setVoteFilter(filter);
  }

  /** Compacted entries stay readable while {@code mayHaveReader} is true. */
  public void setReaderDetector(BooleanSupplier mayHaveReader) {
    log.setReaderDetector(mayHaveReader);
  }

  /** Returns the replica's current term without taking a lock. */
  public long getTerm() {
    return voteFile.getTerm();
  }

  /** See {@link SegmentLog#stageEntries}. */
  public void stageEntries(List<LogEntry> entries) {
    log.stageEntries(entries);
  }

  public long getLastLogIndex() {
    return log.getLastLogIndex();
  }

  /** Returns null if the log's files do not hold {@code index}. */
  public @Nullable LogEntry readLogEntry(long index) {
    return log.getEntry(index);
  }

  /** Makes the next start set these files aside, like corrupt ones. */
  public void markForked() throws IOException {
    DurableFiles.writeAtomically(directory.resolve(FORK_MARKER_NAME), new byte[0]);
  }

  public IncarnationFile getIncarnationFile() {
    return incarnationFile;
  }

  public Watermark getWatermark() {
    return watermark;
  }

  public SnapshotStore getSnapshots() {
    return snapshots;
  }

  @Override
  public LogStorage createLogStorage(String uri, RaftOptions options) {
    return log;
  }

  @Override
  public SnapshotStorage createSnapshotStorage(NodeOptions options) {
    return snapshots.getJraftStorage();
  }

  @Override
  public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
    return voteFile;
  }

  @Override
  public LogEntryCodecFactory createLogEntryCodecFactory() {
    return LogEntryV2CodecFactory.getInstance();
  }

  @Override
  public void close() {
    incarnationFile.close();
    log.shutdown();
    watermark.close();
  }
}
