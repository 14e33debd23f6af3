package com.sowatch.alto;

import java.util.Arrays;
import java.util.SplittableRandom;

/** The values that ranking uses where a cost map defines none, and the median cost. */
final class CostDefaults {
  private static final int MEDIAN_SAMPLE_SIZE = 65_536;

  private final float missingCost;
  private final float medianCost;
  private final float[] diagonalCosts;

  CostDefaults(CostMatrix costs) {
    diagonalCosts = new float[costs.getSize()];
    float[] column = new float[costs.getSize()];
    float highestCost = 0;
    for (int group = 0; group < costs.getSize(); group++) {
      float lowestCost = Float.POSITIVE_INFINITY;
      costs.copyColumn(group, column);
      for (float cost : column) {
        if (cost < lowestCost) {
          lowestCost = cost;
        }
        if (cost > highestCost) {
          highestCost = cost;
        }
      }
      diagonalCosts[group] = lowestCost / 2;
    }
    missingCost = highestCost > 0 ? 2 * highestCost : 1;
    medianCost = computeMedian(costs, missingCost);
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

  float getMedianCost() {
    return medianCost;
  }

  /** Exact up to 256 groups; above that, the median of a fixed sample of the pairs. */
  private static float computeMedian(CostMatrix costs, float missingCost) {
    int size = costs.getSize();
    boolean isSampled = size * size > MEDIAN_SAMPLE_SIZE;
    float[] sample = new float[isSampled ? MEDIAN_SAMPLE_SIZE : size * size];
    SplittableRandom random = new SplittableRandom(0);
    int sampleCount = 0;
    for (int index = 0; index < sample.length; index++) {
      int pair = isSampled ? random.nextInt(size * size) : index;
      float cost = costs.getCost(pair % size, pair / size);
      if (pair % size != pair / size && cost > 0) {
        sample[sampleCount++] = cost;
      }
    }
    Arrays.sort(sample, 0, sampleCount);
    return sampleCount == 0 ? missingCost : sample[sampleCount / 2];
  }
}
