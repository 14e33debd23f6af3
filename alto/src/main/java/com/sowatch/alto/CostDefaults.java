package com.sowatch.alto;

/** The values that ranking uses where a cost map defines none. */
final class CostDefaults {
  private final float missingCost;
  private final float[] diagonalCosts;

  CostDefaults(CostMatrix costs) {
    diagonalCosts = new float[costs.getSize()];
    float[] column = new float[costs.getSize()];
    float highestCost = 0;
    for (int group = 0; group < costs.getSize(); group++) {
      costs.copyColumn(group, column);
      for (float cost : column) {
        if (cost > highestCost) {
          highestCost = cost;
        }
      }
      diagonalCosts[group] = computeDiagonalCost(column);
    }
    missingCost = highestCost > 0 ? 2 * highestCost : 1;
  }

  /** Returns half the lowest cost to {@code group}; infinity if it has none. */
  static float computeDiagonalCost(CostMatrix costs, int group) {
    float[] column = new float[costs.getSize()];
    costs.copyColumn(group, column);
    return computeDiagonalCost(column);
  }

  private static float computeDiagonalCost(float[] column) {
    float lowestCost = Float.POSITIVE_INFINITY;
    for (float cost : column) {
      if (cost < lowestCost) {
        lowestCost = cost;
      }
    }
    return lowestCost / 2;
  }

  /** Returns twice the highest cost in the map. */
  float getMissingCost() {
    return missingCost;
  }

  /**
   * Returns half the lowest cost to {@code group}. A group without any cost, typically the default
   * PID, is not a location, so its members are as far from each other as from everyone else.
   */
  float getDiagonalCost(int group) {
    return Math.min(diagonalCosts[group], missingCost);
  }
}
