package com.sowatch.core.table;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** Collects the changes to a {@link ShardTable} for the next batch. */
public final class RecordWriter {
  private ByteBuffer buffer = ByteBuffer.allocate(4_096).put(ShardTable.FORMAT_VERSION);

  /** Starts a record. The caller writes exactly {@code length} bytes to the result. */
  public ByteBuffer putRecord(ShardTable.Kind kind, long key, int length) {

    return startRecord(kind.code, key, length);
  }

  /**
   * Starts a patch of a stored record. The caller writes {@code partCount} parts, each with {@link
   * #startPatchPart}, whose lengths add up to {@code totalLength}.
   */
  public void patchRecord(ShardTable.Kind kind, long key, int partCount, int totalLength) {
    startRecord(
        kind.code | ShardTable.PATCH_FLAG,
        key,
        partCount * ShardTable.PATCH_PART_HEADER_BYTES + totalLength);
  }

  /** The caller writes exactly {@code length} bytes to the result. */
  public ByteBuffer startPatchPart(int offset, int length) {
    return buffer.putInt(offset).putInt(length);
  }

  public void deleteRecord(ShardTable.Kind kind, long key) {
    putRecord(kind, key, ShardTable.DELETED);
  }

  public boolean isEmpty() {
    return buffer.position() == 1;
  }

  public byte[] takeRecords() {
    byte[] records = Arrays.copyOf(buffer.array(), buffer.position());
    buffer.position(1);
    return records;
  }

  private ByteBuffer startRecord(int kindCode, long key, int length) {
    int requiredBytes = ShardTable.HEADER_BYTES + Math.max(0, length);
    if (buffer.remaining() < requiredBytes) {
      buffer = ByteBuffer.allocate(2 * (buffer.position() + requiredBytes)).put(buffer.flip());
    }
    return buffer.put((byte) kindCode).putLong(key).putInt(length);
  }
}
