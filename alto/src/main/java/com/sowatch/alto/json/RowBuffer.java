package com.sowatch.alto.json;

import java.util.Arrays;

/**
 * Transposes rows of costs into a column-major matrix a block at a time. Writing each row directly
 * would touch one page for every cost.
 */
final class RowBuffer {
  private static final int MAX_ROW_COUNT = 32;
  private static final float UNSET = -1;

  private final CostEditor costs;
  private final int size;
  private final int[] sources = new int[MAX_ROW_COUNT];
  private final float[][] rows;
  private int rowCount;

  RowBuffer(CostEditor costs, int size) {
    this.costs = costs;
    this.size = size;
    this.rows = new float[MAX_ROW_COUNT][size];
  }

  void startRow(int source) {
    if (rowCount == MAX_ROW_COUNT) {
      flushRows();
    }
    Arrays.fill(rows[rowCount], UNSET);
    sources[rowCount++] = source;
  }

  /** Sets a cost in the current row. Returns false if it was already set. */
  boolean setCost(int destination, float cost) {
    float[] row = rows[rowCount - 1];
    boolean isNew = row[destination] == UNSET;
    row[destination] = cost;
    return isNew;
  }

  void flushRows() {
    for (int destination = 0; rowCount > 0 && destination < size; destination++) {
      for (int index = 0; index < rowCount; index++) {
        if (rows[index][destination] != UNSET) {
          costs.setCost(sources[index], destination, rows[index][destination]);
        }
      }
    }
    rowCount = 0;
  }
}
