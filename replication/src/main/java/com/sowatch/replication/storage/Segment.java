package com.sowatch.replication.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of consecutive log records. One thread writes; any thread may read.
 *
 * <p>A record is: checksum of the rest (4 bytes), body length (4), index (8), first index of the
 * batch that was synced with it (8), body. The last field tells a torn write from corruption: a
 * valid record of a later batch proves that the invalid one had been synced.
 */
final class Segment {
  private static final Logger LOGGER = LoggerFactory.getLogger(Segment.class);
  private static final int LENGTH_OFFSET = 4;
  private static final int INDEX_OFFSET = 8;
  private static final int BATCH_OFFSET = 16;
  private static final int HEADER_BYTES = 24;

  private final Path file;
  private final FileChannel channel;
  private final long firstIndex;

  /** Record {@code i} lies between {@code offsets[i]} and {@code offsets[i + 1]}. */
  private int[] offsets = new int[256];

  private int recordCount;

  /** Opens or creates {@code file}. Call {@link #loadRecords} if it existed. */
  Segment(Path file, long firstIndex) throws IOException {
    this.file = file;
    this.firstIndex = firstIndex;
    this.channel = FileChannel.open(file, CREATE, READ, WRITE);
  }

  Path getFile() {
    return file;
  }

  long getFirstIndex() {
    return firstIndex;
  }

  synchronized long getNextIndex() {
    return firstIndex + recordCount;
  }

  boolean containsIndex(long index) {
    return index >= firstIndex && index < getNextIndex();
  }

  synchronized int getSizeBytes() {
    return offsets[recordCount];
  }

  /** Verifies every record and passes on its body. Drops a torn write if {@code isLast}. */
  void loadRecords(boolean isLast, Consumer<byte[]> bodyConsumer) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
    while (getSizeBytes() < content.limit()) {
      int offset = getSizeBytes();
      long index = getNextIndex();
      if (!isValidRecord(content, offset, index, index)) {
        if (!isLast || hasLaterBatch(content, offset, index)) {
          throw new CorruptDataException(file, "checksum mismatch at index " + index);
        }
        LOGGER.warn("{}: dropping a torn or damaged last batch from index {}", file, index);
        channel.truncate(offset);
        break;
      }
      byte[] body = copyBody(content, offset);
      bodyConsumer.accept(body);
      addRecord(body.length);
    }
    channel.force(false); // A killed process may have left records that are not yet durable.
  }

  /** Encodes the batch that follows the present records. */
  ByteBuffer encodeBatch(List<byte[]> bodies) {
    long batchIndex = getNextIndex();
    ByteBuffer batch =
        ByteBuffer.allocate(bodies.stream().mapToInt(body -> HEADER_BYTES + body.length).sum());
    long index = batchIndex;
    for (byte[] body : bodies) {
      int offset = batch.position();
      batch.putInt(0).putInt(body.length).putLong(index++).putLong(batchIndex).put(body);
      batch.putInt(offset, computeChecksum(batch, offset, body.length));
    }
    return batch.flip();
  }

  /** Appends the result of {@link #encodeBatch}, which the write-ahead log has made durable. */
  void writeBatch(ByteBuffer batch) throws IOException {
    while (batch.hasRemaining()) {
      channel.write(batch, (long) getSizeBytes() + batch.position());
    }
    for (int offset = 0; offset < batch.limit(); ) {
      int bodyBytes = batch.getInt(offset + LENGTH_OFFSET);
      addRecord(bodyBytes);
      offset += HEADER_BYTES + bodyBytes;
    }
  }

  /** Returns null if {@code index} has just been truncated. */
  synchronized byte @Nullable [] readBody(long index) throws IOException {
    if (!containsIndex(index)) {
      return null;
    }
    int slot = Math.toIntExact(index - firstIndex);
    ByteBuffer content = ByteBuffer.allocate(offsets[slot + 1] - offsets[slot]);
    while (content.hasRemaining()) {
      if (channel.read(content, (long) offsets[slot] + content.position()) < 0) {
        break;
      }
    }
    if (!isValidRecord(content.flip(), 0, index, index)) {
      throw new CorruptDataException(file, "checksum mismatch at index " + index);
    }
    return copyBody(content, 0);
  }

  /** Removes the records from {@code index} on. */
  synchronized void truncateFrom(long index) throws IOException {
    recordCount = Math.toIntExact(index - firstIndex);
    channel.truncate(getSizeBytes());
    channel.force(true);
  }

  /**
   * Syncs the directory too: deletions that became durable out of order would leave a gap. The
   * records stay readable until {@link #close}.
   */
  void deleteFile() throws IOException {
    Files.delete(file);
    DurableFiles.syncParent(file);
  }

  void close() {
    IOUtils.closeQuietly(channel); // The write-ahead log syncs the file through its path.
  }

  private synchronized void addRecord(int bodyBytes) {
    if (recordCount + 1 == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * offsets.length);
    }
    offsets[recordCount + 1] = offsets[recordCount] + HEADER_BYTES + bodyBytes;
    recordCount++;
  }

  private static boolean hasLaterBatch(ByteBuffer content, int invalidOffset, long invalidIndex) {
    long maxIndex = invalidIndex + content.limit() / HEADER_BYTES;
    for (int offset = invalidOffset; offset < content.limit(); offset++) {
      if (isValidRecord(content, offset, invalidIndex, maxIndex)
          && content.getLong(offset + BATCH_OFFSET) > invalidIndex) {
        return true;
      }
    }
    return false;
  }

  private static boolean isValidRecord(
      ByteBuffer content, int offset, long minIndex, long maxIndex) {
    int maxBodyBytes = content.limit() - offset - HEADER_BYTES;
    if (maxBodyBytes < 0) {
      return false;
    }
    int bodyBytes = content.getInt(offset + LENGTH_OFFSET);
    long index = content.getLong(offset + INDEX_OFFSET);
    return index >= minIndex
        && index <= maxIndex
        && bodyBytes >= 0
        && bodyBytes <= maxBodyBytes
        && content.getInt(offset) == computeChecksum(content, offset, bodyBytes);
  }

  private static int computeChecksum(ByteBuffer content, int offset, int bodyBytes) {
    return DurableFiles.computeChecksum(
        content, offset + LENGTH_OFFSET, HEADER_BYTES - LENGTH_OFFSET + bodyBytes);
  }

  private static byte[] copyBody(ByteBuffer content, int offset) {
    byte[] body = new byte[content.getInt(offset + LENGTH_OFFSET)];
    content.get(offset + HEADER_BYTES, body);
    return body;
  }
}
