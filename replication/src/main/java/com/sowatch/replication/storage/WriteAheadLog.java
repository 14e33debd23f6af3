package com.sowatch.replication.storage;

import static java.nio.file.StandardOpenOption.WRITE;

import com.sowatch.replication.storage.WriteAheadFile.WriteRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes appends to the segments of all groups durable with one sync. The segments remain the logs:
 * each is written after that sync, and synced itself before its records here are overwritten. So no
 * group pins this log, and it is read only after a crash or a failed sync of a segment.
 * Thread-safe.
 *
 * <p>Between two checkpoints, each byte of a segment is written at most once. A replay is therefore
 * idempotent, and needs no order. See journal/group-commit.md.
 */
final class WriteAheadLog {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadLog.class);

  /** An append to a segment. Its methods run under the lock of the write-ahead log. */
  interface SegmentWrite {
    WriteRecord getRecord();

    /** Returns false once the segment's log has been closed. */
    boolean isOpen();

    /** Writes the durable record to the segment, without a sync. */
    void writeSegment() throws IOException;

    void reportFailure(IOException failure);
  }

  private enum State {
    /** The files may have records that the segments lack. */
    NEEDS_REPLAY,
    /** A write to the files has failed, but the segments have every durable record. */
    NEEDS_CHECKPOINT,
    IN_USE,
    EMPTY
  }

  private final Path root;
  private final long fileBytes;
  private final List<SegmentWrite> pendingWrites = new ArrayList<>();
  private final Set<String> unsyncedPaths = new HashSet<>();
  private WriteAheadFile activeFile;
  private WriteAheadFile previousFile;
  private CompletableFuture<Void> previousFileSync = CompletableFuture.completedFuture(null);
  private State state = State.NEEDS_REPLAY;

  /** Does no I/O. The two files take turns after {@code fileBytes}. */
  WriteAheadLog(Path root, long fileBytes) {
    this.root = root;
    this.fileBytes = fileBytes;
    activeFile = new WriteAheadFile(root.resolve("write-ahead-0"));
    previousFile = new WriteAheadFile(root.resolve("write-ahead-1"));
  }

  String getRelativePath(Path segmentFile) {
    return root.relativize(segmentFile).toString();
  }

  synchronized void addWrite(SegmentWrite write) {
    pendingWrites.add(write);
  }

  /** Completes or fails each write that has been added. */
  synchronized void commitWrites() {
    if (pendingWrites.isEmpty()) {
      return;
    }
    List<SegmentWrite> writes = new ArrayList<>(pendingWrites);
    pendingWrites.clear();
    writes.removeIf(write -> !write.isOpen());
    try {
      appendBlock(writes.stream().map(SegmentWrite::getRecord).toList());
    } catch (IOException e) {
      writes.forEach(write -> write.reportFailure(e));
      return;
    }
    for (SegmentWrite write : writes) {
      unsyncedPaths.add(write.getRecord().relativePath());
      try {
        write.writeSegment();
      } catch (IOException e) {
        write.reportFailure(e);
      }
    }
  }

  /**
   * Makes all segments durable by themselves, and empties the log. Call it before a segment is
   * loaded or truncated, or the name of a deleted one is used again.
   */
  synchronized void writeCheckpoint() throws IOException {
    if (state == State.EMPTY) {
      return;
    }
    boolean needsReplay = state == State.NEEDS_REPLAY;
    // After a failed sync, Linux keeps the pages as clean, so they must be written again.
    state = State.NEEDS_REPLAY;
    if (needsReplay) {
      previousFileSync = CompletableFuture.completedFuture(null);
      replayFile(activeFile);
      replayFile(previousFile);
    }
    awaitPreviousFileSync();
    syncSegments(unsyncedPaths);
    unsyncedPaths.clear();
    state = State.NEEDS_CHECKPOINT;
    activeFile.clear();
    previousFile.clear();
    DurableFiles.syncDirectory(root); // The files may be new.
    state = State.EMPTY;
  }

  /** After a failed checkpoint, the next start replays the log. */
  synchronized void close() {
    try {
      if (state != State.NEEDS_REPLAY) {
        writeCheckpoint();
      }
    } catch (IOException e) {
      LOGGER.warn("Cannot sync the log segments in {}: {}", root, e.toString());
    }
    activeFile.close();
    previousFile.close();
  }

  private void appendBlock(List<WriteRecord> records) throws IOException {
    if (state == State.NEEDS_REPLAY || state == State.NEEDS_CHECKPOINT) {
      writeCheckpoint();
    }
    if (activeFile.getPosition() >= fileBytes) {
      state = State.NEEDS_REPLAY; // Remains if the previous file's segments could not be synced.
      switchFiles();
    }
    state = State.NEEDS_CHECKPOINT;
    activeFile.appendBlock(records);
    state = State.IN_USE;
  }

  private void switchFiles() throws IOException {
    awaitPreviousFileSync();
    WriteAheadFile fullFile = activeFile;
    activeFile = previousFile;
    previousFile = fullFile;
    activeFile.startPass();
    Set<String> paths = Set.copyOf(unsyncedPaths);
    unsyncedPaths.clear();
    Runnable sync =
        () -> {
          try {
            syncSegments(paths);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        };
    previousFileSync =
        CompletableFuture.runAsync(
            sync, Thread.ofPlatform().name("replication-sync").daemon()::start);
  }

  private void awaitPreviousFileSync() throws IOException {
    try {
      previousFileSync.join();
    } catch (CompletionException e) {
      throw new IOException("cannot sync a log segment: " + e.getMessage(), e);
    }
  }

  private void replayFile(WriteAheadFile file) throws IOException {
    for (WriteRecord record : file.readRecords()) {
      try (var segment = FileChannel.open(root.resolve(record.relativePath()), WRITE)) {
        segment.position(record.offset());
        while (record.content().hasRemaining()) {
          segment.write(record.content());
        }
        unsyncedPaths.add(record.relativePath());
      } catch (NoSuchFileException _) {
        // Compacted or removed: a segment's creation is durable before its first record.
      }
    }
  }

  private void syncSegments(Set<String> relativePaths) throws IOException {
    for (String relativePath : relativePaths) {
      try (var segment = FileChannel.open(root.resolve(relativePath), WRITE)) {
        segment.force(false);
      } catch (NoSuchFileException _) {
        // Compacted or removed.
      }
    }
  }
}
