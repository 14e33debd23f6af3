package com.sowatch.lab.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;

/** Draws indexes in proportion to their weights. */
final class WeightedSampler {
  private final double[] cumulativeWeights;

  WeightedSampler(DoubleStream weights) {
    cumulativeWeights = weights.toArray();
    for (int i = 1; i < cumulativeWeights.length; i++) {
      cumulativeWeights[i] += cumulativeWeights[i - 1];
    }
  }

  double getProbability(int index) {
    return (cumulativeWeights[index] - (index == 0 ? 0 : cumulativeWeights[index - 1]))
        / cumulativeWeights[cumulativeWeights.length - 1];
  }

  int sampleIndex(RandomGenerator random) {
    double total = cumulativeWeights[cumulativeWeights.length - 1];
    int index = Arrays.binarySearch(cumulativeWeights, (1 - random.nextDouble()) * total);
    index = index >= 0 ? index : -index - 1;
    while (index > 0 && cumulativeWeights[index - 1] == cumulativeWeights[index]) {
      index--;
    }
    return index;
  }
}
