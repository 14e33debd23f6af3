package com.sowatch.core.table;

import com.sowatch.core.flat.HashIndex;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The records of one kind. Small values, which are nearly all, lie in a {@link CellArray} for their
 * length, so a record takes only its own bytes and a slot of the index, and a scan is sequential.
 */
final class RecordStore {
  private static final int MAX_CELL_VALUE_BYTES = 511;

  /** A location is the value's length plus 1, and then its cell in this many bits. */
  private static final int CELL_BITS = 26;

  private final @Nullable CellArray[] cellsByLength = new CellArray[MAX_CELL_VALUE_BYTES + 1];
  private final HashIndex index =
      new HashIndex(0, location -> getCells(location).getKey(getCell(location)));
  private final Long2ObjectHashMap<byte[]> largeValuesByKey = new Long2ObjectHashMap<>();
  private int valueBytes;

  int getRecordCount() {
    return index.getSize() + largeValuesByKey.size();
  }

  /** Returns the sum of the values' lengths. */
  int getValueBytes() {
    return valueBytes;
  }

  /** Brings the key's slot of the index into the cache. */
  long touchSlot(long key) {
    return index.touchSlot(key);
  }

  /** See {@link HashIndex#guessLocation}. */
  long guessLocation(long key) {
    return index.guessLocation(key);
  }

  void addPrefetch(long location, CellPrefetcher prefetcher) {
    if (location != HashIndex.ABSENT) {
      getCells(location).addPrefetch(getCell(location), prefetcher);
    }
  }

  /**
   * Stores the next {@code length} bytes of {@code input}. {@code guessedLocation} is any earlier
   * result of {@link #guessLocation}, and saves the lookup if it is right.
   */
  void putValue(long key, long guessedLocation, ByteBuffer input, int length) {
    if (length > MAX_CELL_VALUE_BYTES) {
      byte[] value = largeValuesByKey.get(key);
      if (value == null || value.length != length) {
        value = new byte[length];
        putLargeValue(key, value);
      }
      input.get(value);
      return;
    }
    long location = guessedLocation;
    if (getLength(location) != length || !getCells(location).hasKey(getCell(location), key)) {
      location = moveToNewCell(key, length);
    }
    CellArray cells = getCells(location);
    input.get(cells.getPage(getCell(location)), cells.getValueOffset(getCell(location)), length);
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
    releaseValue(key, index.removeKey(key));
  }

  /** Frees what {@code key} had at {@code location}, to which the index no longer leads. */
  private void releaseValue(long key, long location) {
    if (location == HashIndex.ABSENT) {
      byte[] value = largeValuesByKey.remove(key);
      valueBytes -= value == null ? 0 : value.length;
      return;
    }
    valueBytes -= getLength(location);
    CellArray cells = getCells(location);
    int lastCell = cells.getSize() - 1;
    if (getCell(location) != lastCell) {
      index.putLocation(cells.getKey(lastCell), location);
    }
    cells.removeCell(getCell(location));
  }

  void forEachRecord(ShardTable.RecordConsumer consumer) {
    for (int length = 0; length < cellsByLength.length; length++) {
      CellArray cells = cellsByLength[length];
      if (cells != null) {
        forEachCell(cells, length, consumer);
      }
    }
    largeValuesByKey.forEachLong((key, bytes) -> consumer.accept(key, ByteBuffer.wrap(bytes)));
  }

  @SuppressWarnings("ReferenceEquality") // Wraps each page once.
  private static void forEachCell(CellArray cells, int length, ShardTable.RecordConsumer consumer) {
    ByteBuffer value = ByteBuffer.allocate(0);
    for (int cell = 0; cell < cells.getSize(); cell++) {
      if (value.array() != cells.getPage(cell)) {
        value = ByteBuffer.wrap(cells.getPage(cell));
      }
      int offset = cells.getValueOffset(cell);
      consumer.accept(cells.getKey(cell), value.limit(offset + length).position(offset));
    }
  }

  /** Gives {@code key} a cell for {@code length} bytes in place of any value. */
  private long moveToNewCell(long key, int length) {
    CellArray cells = cellsByLength[length];
    if (cells == null) {
      cells = new CellArray(length);
      cellsByLength[length] = cells;
    }
    int cell = Objects.checkIndex(cells.addCell(key), 1 << CELL_BITS);
    long location = (length + 1L) << CELL_BITS | cell;
    long previous = index.putLocation(key, location);
    valueBytes += length;
    releaseValue(key, previous);
    // In one array, the release has moved the new cell, which was the last.
    return getLength(previous) == length ? previous : location;
  }

  private byte[] copyCellValue(long key) {
    long location = index.findLocation(key);
    if (location == HashIndex.ABSENT) {
      throw new IllegalArgumentException("a patch names key " + key + ", which has no record");
    }
    CellArray cells = getCells(location);
    int offset = cells.getValueOffset(getCell(location));
    return Arrays.copyOfRange(
        cells.getPage(getCell(location)), offset, offset + getLength(location));
  }

  private void putLargeValue(long key, byte[] value) {
    removeValue(key);
    largeValuesByKey.put(key, value);
    valueBytes += value.length;
  }

  private CellArray getCells(long location) {
    return Objects.requireNonNull(cellsByLength[getLength(location)]);
  }

  /** Returns -1 for {@link HashIndex#ABSENT}. */
  private static int getLength(long location) {
    return (int) (location >>> CELL_BITS) - 1;
  }

  private static int getCell(long location) {
    return (int) location & ((1 << CELL_BITS) - 1);
  }
}
