package com.sowatch.core.table;

/** Collects the addresses of cells, and then reads them in a loop of a few instructions. */
final class CellPrefetcher {
  private final byte[][] pages;
  private final int[] firstOffsets;
  private final int[] lastOffsets;
  private int count;

  CellPrefetcher(int capacity) {
    pages = new byte[capacity][];
    firstOffsets = new int[capacity];
    lastOffsets = new int[capacity];
  }

  void addCell(byte[] page, int offset, int length) {
    pages[count] = page;
    firstOffsets[count] = offset;
    lastOffsets[count++] = offset + length - 1;
  }

  /** Brings both ends of each added cell into the cache. The caller must keep the result. */
  long touchCells() {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += pages[i][firstOffsets[i]] + pages[i][lastOffsets[i]];
    }
    count = 0;
    return sum;
  }
}
