package com.sowatch.alto;

import java.util.Arrays;

/**
 * For each group, the lowest scaled cost to it from outside each level of the locality hierarchy.
 */
final class ScoreBounds {
  /** Two locality codes share from 0 to 32 leading bits. */
  private static final int LEVEL_COUNT = Integer.SIZE + 1;

  private final float[] minScores;

  /** {@code localityCodes} also has the unmapped group, which {@code costs} lacks. */
  ScoreBounds(CostMatrix costs, CostDefaults defaults, CostScale scale, int[] localityCodes) {
    minScores = new float[localityCodes.length * LEVEL_COUNT];
    // No cost exceeds it.
    Arrays.fill(minScores, defaults.getMissingCost());
    float[] column = new float[costs.getSize()];
    for (int group = 0; group < column.length; group++) {
      costs.copyColumn(group, column);
      if (Float.isNaN(column[group])) {
        column[group] = defaults.getDiagonalCost(group);
      }
      int offset = group * LEVEL_COUNT;
      for (int source = 0; source < column.length; source++) {
        int level = Integer.numberOfLeadingZeros(localityCodes[source] ^ localityCodes[group]);
        if (column[source] < minScores[offset + level]) {
          minScores[offset + level] = column[source];
        }
      }
      for (int index = offset + 1; index < offset + LEVEL_COUNT; index++) {
        minScores[index] = Math.min(minScores[index], minScores[index - 1]);
      }
    }
    for (int index = 0; index < minScores.length; index++) {
      minScores[index] = scale.scaleCost(minScores[index]);
    }
  }

  /** See {@link Topology#findMinSharedBitCount}. */
  int findMinSharedBitCount(int viewerGroup, float scoreLimit) {
    int level = 0;
    while (level < LEVEL_COUNT && minScores[viewerGroup * LEVEL_COUNT + level] >= scoreLimit) {
      level++;
    }
    return level;
  }
}
