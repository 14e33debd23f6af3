package com.sowatch.core.table;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Records whose values have one length, without gaps. A cell has the key and then the value. */
final class CellArray {
  private static final int PAGE_BITS = 9;
  private static final int PAGE_MASK = (1 << PAGE_BITS) - 1;
  private static final byte[] NO_PAGE = {};
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final int cellBytes;

  /** The first page starts short, and grows. */
  private byte[][] pages;

  private int pageCount = 1;
  private int size;

  CellArray(int valueLength) {
    cellBytes = Long.BYTES + valueLength;
    pages = new byte[][] {new byte[cellBytes]};
  }

  int getSize() {
    return size;
  }

  byte[] getPage(int cell) {
    return pages[cell >>> PAGE_BITS];
  }

  /** Returns where the cell's value starts in its {@link #getPage page}. */
  int getValueOffset(int cell) {
    return getOffset(cell) + Long.BYTES;
  }

  long getKey(int cell) {
    return (long) LONGS.get(getPage(cell), getOffset(cell));
  }

  /** {@code cell} may be beyond the last one. */
  boolean hasKey(int cell, long key) {
    return cell < size && getKey(cell) == key;
  }

  void addPrefetch(int cell, CellPrefetcher prefetcher) {
    prefetcher.addCell(getPage(cell), getOffset(cell), cellBytes);
  }

  /** Returns the new last cell, whose value is undefined. */
  int addCell(long key) {
    if (size == pageCount << PAGE_BITS) {
      if (pageCount == pages.length) {
        pages = Arrays.copyOf(pages, 2 * pageCount);
      }
      pages[pageCount++] = new byte[cellBytes << PAGE_BITS];
    } else if (getOffset(size) == getPage(size).length) {
      pages[0] = Arrays.copyOf(pages[0], 2 * pages[0].length);
    }
    LONGS.set(getPage(size), getOffset(size), key);
    return size++;
  }

  /** Moves the last cell to {@code cell}. */
  void removeCell(int cell) {
    size--;
    System.arraycopy(getPage(size), getOffset(size), getPage(cell), getOffset(cell), cellBytes);
    // One spare page keeps a size that hovers at a boundary from allocating.
    if (size <= (pageCount - 2) << PAGE_BITS) {
      pages[--pageCount] = NO_PAGE;
    }
  }

  private int getOffset(int cell) {
    return (cell & PAGE_MASK) * cellBytes;
  }
}
