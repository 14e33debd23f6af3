package com.sowatch.core.table;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The records of one kind. Small values, which are nearly all, lie in consecutive cells of one
 * array, so the garbage collector has nothing to trace or copy, and a scan is sequential.
 */
final class RecordStore {
  /** A cell has the key, the value's length in one byte, and the value. */
  private static final int CELL_BYTES = 64;

  private static final int LENGTH_OFFSET = Long.BYTES;
  private static final int VALUE_OFFSET = LENGTH_OFFSET + 1;
  private static final int MAX_CELL_VALUE_BYTES = CELL_BYTES - VALUE_OFFSET;
  private static final int ABSENT = -1;

  private final Long2LongHashMap cellOffsetsByKey = new Long2LongHashMap(ABSENT);
  private final Long2ObjectHashMap<byte[]> largeValuesByKey = new Long2ObjectHashMap<>();
  private ByteBuffer cells = ByteBuffer.allocate(16 * CELL_BYTES);
  private int valueBytes;

  /** Receives a record. {@code value} is valid only during the call. */
  public interface RecordConsumer {
    void accept(long key, ByteBuffer value);
  }

  int getRecordCount() {
    return cellOffsetsByKey.size() + largeValuesByKey.size();
  }

  /** Returns the sum of the values' lengths. */
  int getValueBytes() {
    return valueBytes;
  }

  /** Stores the next {@code length} bytes of {@code input}. */
  void putValue(long key, ByteBuffer input, int length) {
    if (length > MAX_CELL_VALUE_BYTES) {
      byte[] value = largeValuesByKey.get(key);
      if (value == null || value.length != length) {
        value = new byte[length];
        putLargeValue(key, value);
      }
      input.get(value);
      return;
    }
    int offset = (int) cellOffsetsByKey.get(key);
    if (offset == ABSENT) {
      removeLargeValue(key);
      offset = addCell(key);
    }
    valueBytes += length - cells.get(offset + LENGTH_OFFSET);
    cells.put(offset + LENGTH_OFFSET, (byte) length);
    input.get(cells.array(), offset + VALUE_OFFSET, length);
  }

  /** Overwrites the value from {@code offset} with {@code length} bytes, extending it if needed. */
  void patchValue(long key, int offset, ByteBuffer input, int length) {
    byte[] value = largeValuesByKey.get(key);
    if (value == null || value.length < offset + length) {
      value = value == null ? copyCellValue(key) : value;
      value = Arrays.copyOf(value, Math.max(value.length, offset + length));
      putLargeValue(key, value);
    }
    input.get(value, offset, length);
  }

  void removeValue(long key) {
    int offset = (int) cellOffsetsByKey.remove(key);
    if (offset == ABSENT) {
      removeLargeValue(key);
      return;
    }
    valueBytes -= cells.get(offset + LENGTH_OFFSET);
    int lastOffset = cellOffsetsByKey.size() * CELL_BYTES;
    if (offset != lastOffset) {
      System.arraycopy(cells.array(), lastOffset, cells.array(), offset, CELL_BYTES);
      cellOffsetsByKey.put(cells.getLong(offset), offset);
    }
  }

  /** Returns a view of a value that is valid until the next change, or null. */
  @Nullable ByteBuffer findValue(long key) {
    int offset = (int) cellOffsetsByKey.get(key);
    if (offset != ABSENT) {
      return cells.slice(offset + VALUE_OFFSET, cells.get(offset + LENGTH_OFFSET));
    }
    byte[] value = largeValuesByKey.get(key);
    return value == null ? null : ByteBuffer.wrap(value);
  }

  void forEachRecord(RecordConsumer consumer) {
    ByteBuffer value = cells.duplicate();
    for (int offset = 0; offset < cellOffsetsByKey.size() * CELL_BYTES; offset += CELL_BYTES) {
      int start = offset + VALUE_OFFSET;
      value.limit(start + cells.get(offset + LENGTH_OFFSET)).position(start);
      consumer.accept(cells.getLong(offset), value);
    }
    largeValuesByKey.forEachLong((key, bytes) -> consumer.accept(key, ByteBuffer.wrap(bytes)));
  }

  private int addCell(long key) {
    int offset = cellOffsetsByKey.size() * CELL_BYTES;
    if (offset == cells.capacity()) {
      cells = ByteBuffer.wrap(Arrays.copyOf(cells.array(), Math.multiplyExact(offset, 2)));
    }
    cellOffsetsByKey.put(key, offset);
    cells.putLong(offset, key).put(offset + LENGTH_OFFSET, (byte) 0);
    return offset;
  }

  private byte[] copyCellValue(long key) {
    int offset = (int) cellOffsetsByKey.get(key);
    if (offset == ABSENT) {
      throw new IllegalArgumentException("a patch names key " + key + ", which has no record");
    }
    int start = offset + VALUE_OFFSET;
    return Arrays.copyOfRange(cells.array(), start, start + cells.get(offset + LENGTH_OFFSET));
  }

  private void putLargeValue(long key, byte[] value) {
    removeValue(key);
    largeValuesByKey.put(key, value);
    valueBytes += value.length;
  }

  private void removeLargeValue(long key) {
    byte[] value = largeValuesByKey.remove(key);
    if (value != null) {
      valueBytes -= value.length;
    }
  }
}
