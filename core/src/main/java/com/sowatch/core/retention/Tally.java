package com.sowatch.core.retention;

import java.util.Arrays;

/** The copies of each block of one title, and its fetches, in one ISP or in all. */
final class Tally {
  private static final int[] NO_COUNTS = {};

  final FetchCounter fetches = new FetchCounter();

  /** For each block, all its copies and then the open ones. The last block has a copy. */
  private int[] counts = NO_COUNTS;

  void addCopies(int startBlock, int endBlock, boolean isOpen, int change) {
    if (counts.length < 2 * endBlock) {
      counts = Arrays.copyOf(counts, 2 * endBlock);
    }
    for (int block = startBlock; block < endBlock; block++) {
      counts[2 * block] += change;
      counts[2 * block + 1] += isOpen ? change : 0;
    }
    int length = counts.length;
    while (length > 0 && counts[length - 2] == 0) {
      length -= 2;
    }
    if (length < counts.length) {
      counts = Arrays.copyOf(counts, length);
    }
  }

  /**
   * Returns about what a tally with {@code blockCount} blocks and its map entry take of the heap.
   */
  static int estimateBytes(int blockCount) {
    return 160 + 2 * Integer.BYTES * blockCount;
  }

  int getCopyCount(int block) {
    return 2 * block < counts.length ? counts[2 * block] : 0;
  }

  int getOpenCopyCount(int block) {
    return 2 * block < counts.length ? counts[2 * block + 1] : 0;
  }

  /** Returns the exclusive end of the blocks with a copy. */
  int getEndBlock() {
    return counts.length / 2;
  }
}
