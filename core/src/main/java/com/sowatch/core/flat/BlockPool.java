package com.sowatch.core.flat;

import java.util.Arrays;
import java.util.Objects;
import org.agrona.collections.IntArrayList;

/**
 * Allocates blocks of longs. A small block is part of a shared page, and is reused by a later one
 * of its capacity. A large one is a page of its own, which the collector reclaims.
 */
final class BlockPool {
  /** A handle is the page's index, and then the offset in this many bits. */
  private static final int OFFSET_BITS = 10;

  private static final int PAGE_LENGTH = 1 << OFFSET_BITS;
  private static final int MAX_SMALL_CAPACITY = 64;
  private static final long[] NO_PAGE = {};

  /** The handle of an empty block. Its page is {@link #NO_PAGE}. */
  private static final int EMPTY = 0;

  /** By capacity. The first element of a free block is the handle of the next. */
  private final int[] firstFreeBlocks = new int[MAX_SMALL_CAPACITY + 1];

  private final IntArrayList freePageIndexes = new IntArrayList();
  private long[][] pages = {NO_PAGE};
  private int pageCount = 1;

  // The rest of the latest shared page.
  private int unusedBlock;
  private int unusedLength;

  private long freeLength;

  long[] getPage(int block) {
    return pages[block >>> OFFSET_BITS];
  }

  static int getOffset(int block) {
    return block & (PAGE_LENGTH - 1);
  }

  long getFreeBytes() {
    return freeLength * Long.BYTES;
  }

  /** Returns a block with the leading elements of {@code block}, and 0 in any others. */
  int resizeBlock(int block, int oldLength, int length) {
    int result = block;
    if (computeCapacity(length) != computeCapacity(oldLength)) {
      result = allocateBlock(computeCapacity(length));
      System.arraycopy(
          getPage(block),
          getOffset(block),
          getPage(result),
          getOffset(result),
          Math.min(oldLength, length));
      releaseBlock(block, computeCapacity(oldLength));
    }
    for (int i = oldLength; i < length; i++) {
      getPage(result)[getOffset(result) + i] = 0;
    }
    return result;
  }

  private int allocateBlock(int capacity) {
    if (capacity == 0 || capacity > MAX_SMALL_CAPACITY) {
      return capacity == 0 ? EMPTY : addPage(capacity);
    }
    int block = firstFreeBlocks[capacity];
    if (block != EMPTY) {
      firstFreeBlocks[capacity] = (int) getPage(block)[getOffset(block)];
      freeLength -= capacity;
      return block;
    }
    if (unusedLength < capacity) {
      unusedBlock = addPage(PAGE_LENGTH);
      unusedLength = PAGE_LENGTH;
    }
    unusedLength -= capacity;
    unusedBlock += capacity;
    return unusedBlock - capacity;
  }

  private void releaseBlock(int block, int capacity) {
    if (capacity > MAX_SMALL_CAPACITY) {
      pages[block >>> OFFSET_BITS] = NO_PAGE;
      freePageIndexes.pushInt(block >>> OFFSET_BITS);
    } else if (capacity > 0) {
      getPage(block)[getOffset(block)] = firstFreeBlocks[capacity];
      firstFreeBlocks[capacity] = block;
      freeLength += capacity;
    }
  }

  private int addPage(int length) {
    int index = freePageIndexes.isEmpty() ? pageCount++ : freePageIndexes.popInt();
    Objects.checkIndex(index, 1 << (Integer.SIZE - OFFSET_BITS));
    if (index == pages.length) {
      pages = Arrays.copyOf(pages, 2 * index);
    }
    pages[index] = new long[length];
    return index << OFFSET_BITS;
  }

  /** Rounds up to 1, 2, 3, 4, 6, 8, 12, 16, 24 and so on. */
  private static int computeCapacity(int length) {
    if (length <= 4) {
      return length;
    }
    int step = Integer.highestOneBit(length - 1) / 2;
    return (length + step - 1) & -step;
  }
}
