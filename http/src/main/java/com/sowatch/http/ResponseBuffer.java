package com.sowatch.http;

import static com.sowatch.http.HttpConnection.BLOCK_BYTES;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A response body in memory. Until it is closed, its whole blocks count toward one limit for all
 * listeners of the process. A write past the limit fails, so a refused body is not encoded whole.
 */
final class ResponseBuffer extends OutputStream {
  static final int MAX_BLOCK_COUNT = computeMaxBlockCount(Runtime.getRuntime().maxMemory());

  private static final AtomicInteger USED_BLOCK_COUNT = new AtomicInteger();

  private final int maxUsedBlockCount;
  private final List<byte[]> blocks = new ArrayList<>();
  private final ByteArrayOutputStream lastBlock = new ByteArrayOutputStream();
  private int reservedBlockCount;
  private boolean isRefused;

  /** {@code maxUsedBlockCount} includes the blocks of other buffers. */
  ResponseBuffer(int maxUsedBlockCount) {
    this.maxUsedBlockCount = maxUsedBlockCount;
  }

  static int computeMaxBlockCount(long heapBytes) {
    return Math.clamp(heapBytes / 16 / BLOCK_BYTES, 1, 4_096);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int count) throws IOException {
    Objects.checkFromIndexSize(offset, count, bytes.length);
    // An encoder flushes its own buffer after a failed write.
    for (int copiedCount = 0; copiedCount < count && !isRefused; ) {
      int length = Math.min(count - copiedCount, BLOCK_BYTES - lastBlock.size());
      lastBlock.write(bytes, offset + copiedCount, length);
      copiedCount += length;
      if (lastBlock.size() == BLOCK_BYTES) {
        reserveBlock();
        blocks.add(lastBlock.toByteArray());
        lastBlock.reset();
      }
    }
  }

  boolean isRefused() {
    return isRefused;
  }

  boolean hasReservedBlocks() {
    return reservedBlockCount > 0;
  }

  long getByteCount() {
    return (long) blocks.size() * BLOCK_BYTES + lastBlock.size();
  }

  void writeTo(OutputStream output) throws IOException {
    for (byte[] block : blocks) {
      output.write(block);
    }
    lastBlock.writeTo(output);
  }

  @Override
  public void close() {
    USED_BLOCK_COUNT.addAndGet(-reservedBlockCount);
    reservedBlockCount = 0;
  }

  /** A body above the limit can be sent while no other buffer has a block. */
  private void reserveBlock() throws IOException {
    reservedBlockCount++;
    if (USED_BLOCK_COUNT.incrementAndGet() > Math.max(maxUsedBlockCount, reservedBlockCount)) {
      isRefused = true;
      throw new IOException("the response buffers exceed " + maxUsedBlockCount + " blocks");
    }
  }
}
