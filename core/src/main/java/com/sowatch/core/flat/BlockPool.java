package com.sowatch.core.flat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * Allocates blocks of longs. A small block is part of one shared array, and is reused by a later
 * one of its capacity. A large one is an array of its own, which the collector reclaims.
 *
 * <p>The handle of a small block is its offset, and that of a large one the complement of its
 * index.
 */
final class BlockPool {
  private static final int MAX_SMALL_CAPACITY = 64;
  private static final long[] NO_ELEMENTS = {};

  /** The handle of an empty block. No other has the first element. */
  private static final int EMPTY = 0;

  /** By capacity. The first element of a free block is the handle of the next. */
  private final int[] firstFreeBlocks = new int[MAX_SMALL_CAPACITY + 1];

  private final List<long[]> largeBlocks = new ArrayList<>();
  private final IntArrayList freeLargeIndexes = new IntArrayList();
  private long[] elements = NO_ELEMENTS;
  private int usedLength = EMPTY + 1;
  private long freeLength;

  /** The result is valid until the next {@link #resizeBlock}. */
  long[] getArray(int block) {
    return block < 0 ? largeBlocks.get(~block) : elements;
  }

  static int getOffset(int block) {
    return Math.max(0, block);
  }

  long getFreeBytes() {
    return freeLength * Long.BYTES;
  }

  /** Returns a block with the leading elements of {@code block}, and 0 in any others. */
  int resizeBlock(int block, int oldLength, int length) {
    int result = block;
    if (computeCapacity(length) != computeCapacity(oldLength)) {
      result = length == 0 ? EMPTY : allocateBlock(computeCapacity(length));
      System.arraycopy(
          getArray(block),
          getOffset(block),
          getArray(result),
          getOffset(result),
          Math.min(oldLength, length));
      releaseBlock(block, computeCapacity(oldLength));
    }
    for (int i = oldLength; i < length; i++) {
      getArray(result)[getOffset(result) + i] = 0;
    }
    return result;
  }

  private int allocateBlock(int capacity) {
    if (capacity > MAX_SMALL_CAPACITY) {
      if (freeLargeIndexes.isEmpty()) {
        freeLargeIndexes.pushInt(largeBlocks.size());
        largeBlocks.add(NO_ELEMENTS);
      }
      int index = freeLargeIndexes.popInt();
      largeBlocks.set(index, new long[capacity]);
      return ~index;
    }
    int block = firstFreeBlocks[capacity];
    if (block != EMPTY) {
      firstFreeBlocks[capacity] = (int) elements[block];
      freeLength -= capacity;
      return block;
    }
    usedLength = Math.addExact(usedLength, capacity);
    if (usedLength > elements.length) {
      elements = Arrays.copyOf(elements, Rows.addSlack(usedLength));
    }
    return usedLength - capacity;
  }

  private void releaseBlock(int block, int capacity) {
    if (block < 0) {
      largeBlocks.set(~block, NO_ELEMENTS);
      freeLargeIndexes.pushInt(~block);
    } else if (block != EMPTY) {
      elements[block] = firstFreeBlocks[capacity];
      firstFreeBlocks[capacity] = block;
      freeLength += capacity;
    }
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
