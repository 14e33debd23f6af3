package com.sowatch.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file of a {@link WriteAheadLog}. It is overwritten in passes, because a sync that allocates
 * no block needs no commit of the file system's journal.
 *
 * <p>A block is: checksum of the rest (4 bytes), length of the rest (4), the random id of its pass
 * (8), and records. A record is: path length (2), path, offset (4), content length (4), content.
 * Each block starts a page, so that a torn write cannot damage the one before it.
 */
final class WriteAheadFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriteAheadFile.class);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int PAGE_BYTES = 4096;
  private static final int LENGTH_OFFSET = 4;
  private static final int PASS_ID_OFFSET = 8;
  private static final int BLOCK_HEADER_BYTES = 16;
  private static final int RECORD_HEADER_BYTES = 10;

  /** Says that {@code content} belongs at {@code offset} of the file {@code relativePath}. */
  record WriteRecord(String relativePath, int offset, ByteBuffer content) {}

  private final Path file;
  private @Nullable FileChannel channel;
  private ByteBuffer block = ByteBuffer.allocate(0);
  private long passId;
  private long position;

  WriteAheadFile(Path file) {
    this.file = file;
  }

  /** Returns the bytes written in this pass. */
  long getPosition() {
    return position;
  }

  /** Makes the next block replace all the present ones. */
  void startPass() {
    passId = RANDOM.nextLong();
    position = 0;
  }

  /** Writes and syncs one block. */
  void appendBlock(List<WriteRecord> records) throws IOException {
    encodeBlock(records);
    FileChannel output = openChannel();
    while (block.hasRemaining()) {
      position += output.write(block, position);
    }
    output.force(false);
  }

  /** Returns the records of the latest pass. */
  List<WriteRecord> readRecords() throws IOException {
    List<WriteRecord> records = new ArrayList<>();
    ByteBuffer content =
        ByteBuffer.wrap(Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
    if (!isValidBlock(content, 0)) {
      if (content.hasRemaining()) {
        LOGGER.warn("{}: ignoring the file, whose first block is torn or damaged", file);
      }
      return records;
    }
    int expectedOffset = 0;
    for (int offset = 0; offset + BLOCK_HEADER_BYTES <= content.limit(); offset += PAGE_BYTES) {
      if (offset < expectedOffset
          || content.getLong(offset + PASS_ID_OFFSET) != content.getLong(PASS_ID_OFFSET)
          || !isValidBlock(content, offset)) {
        continue;
      }
      if (offset > expectedOffset) {
        LOGGER.error(
            "{} is damaged at offset {}. Replicas that lack entries recover from the other"
                + " members.",
            file,
            expectedOffset);
      }
      int endOffset = offset + PASS_ID_OFFSET + content.getInt(offset + LENGTH_OFFSET);
      decodeRecords(
          content.duplicate().position(offset + BLOCK_HEADER_BYTES).limit(endOffset), records);
      expectedOffset = roundUpToPage(endOffset);
    }
    return records;
  }

  /** Durably removes all blocks. */
  void clear() throws IOException {
    close(); // An interrupt may have closed the channel.
    FileChannel output = openChannel();
    output.truncate(0);
    output.force(true);
    startPass();
  }

  void close() {
    IOUtils.closeQuietly(channel); // Every write is already synced.
    channel = null;
  }

  private FileChannel openChannel() throws IOException {
    if (channel == null) {
      channel = FileChannel.open(file, CREATE, WRITE);
    }
    return channel;
  }

  private void encodeBlock(List<WriteRecord> records) {
    int length = BLOCK_HEADER_BYTES;
    for (WriteRecord record : records) {
      length += RECORD_HEADER_BYTES + record.relativePath.length() + record.content.remaining();
    }
    int paddedLength = roundUpToPage(length);
    if (block.capacity() < paddedLength) {
      block = ByteBuffer.allocateDirect(Math.max(paddedLength, 2 * block.capacity()));
    }
    block.clear().putInt(0).putInt(length - PASS_ID_OFFSET).putLong(passId);
    for (WriteRecord record : records) {
      byte[] path = record.relativePath.getBytes(UTF_8); // Group ids are ASCII.
      block.putShort((short) path.length).put(path).putInt(record.offset);
      block.putInt(record.content.remaining()).put(record.content.duplicate());
    }
    block.putInt(0, DurableFiles.computeChecksum(block, LENGTH_OFFSET, length - LENGTH_OFFSET));
    block.position(0).limit(paddedLength);
  }

  private static void decodeRecords(ByteBuffer input, List<WriteRecord> records) {
    while (input.hasRemaining()) {
      byte[] path = new byte[input.getShort()];
      int offset = input.get(path).getInt();
      int length = input.getInt();
      records.add(new WriteRecord(new String(path, UTF_8), offset, input.slice().limit(length)));
      input.position(input.position() + length);
    }
  }

  private static boolean isValidBlock(ByteBuffer content, int offset) {
    if (content.limit() - offset < BLOCK_HEADER_BYTES) {
      return false;
    }
    int length = content.getInt(offset + LENGTH_OFFSET);
    return length >= Long.BYTES
        && length <= content.limit() - offset - PASS_ID_OFFSET
        && content.getInt(offset)
            == DurableFiles.computeChecksum(
                content, offset + LENGTH_OFFSET, Integer.BYTES + length);
  }

  private static int roundUpToPage(int byteCount) {
    return Math.ceilDiv(byteCount, PAGE_BYTES) * PAGE_BYTES;
  }
}
