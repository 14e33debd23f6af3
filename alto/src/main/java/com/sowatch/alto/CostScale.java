package com.sowatch.alto;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;

/**
 * Converts a map's costs to the scale on which ranking adds prices to them. The order of the costs
 * never changes.
 *
 * <p>The median cost between ISPs becomes 1, and the median inside an ISP at most {@link
 * #MAX_INTERNAL_SCORE}. Otherwise a map of ranks such as 1, 2, 3, 4 would make the ISP boundary
 * weigh less than a peer's load. See journal/cost-scale.md.
 */
public final class CostScale {
  /** Above the score of any cost. A float sum of this size still resolves a source's load. */
  public static final float MAX_SCORE = 1_200;

  /** Higher scores grow logarithmically, by less than 200 over the range of valid costs. */
  private static final float MAX_LINEAR_SCORE = MAX_SCORE - 200;

  private static final float MAX_INTERNAL_SCORE = 0.2f;

  /** Up to 256 groups, the medians are exact. */
  private static final int MAX_SAMPLE_SIZE = 65_536;

  private final float internalCost;
  private final float externalCost;
  // The reciprocal of the smallest valid cost overflows a float.
  private final double internalSlope;
  private final double boundarySlope;
  private final double externalSlope;

  /** Requires {@code 0 <= internalCost < externalCost}. */
  private CostScale(float internalCost, float externalCost) {
    this.internalCost = internalCost;
    this.externalCost = externalCost;
    externalSlope = 1.0 / externalCost;
    internalSlope = Math.min(externalSlope, (double) MAX_INTERNAL_SCORE / internalCost);
    boundarySlope = (1 - internalCost * internalSlope) / (externalCost - internalCost);
  }

  /**
   * Takes the medians of the positive costs between distinct groups. A map that has one ISP, or no
   * dearer costs between its ISPs, is scaled linearly.
   *
   * @param missingCost becomes 1 if the map has no such cost
   */
  static CostScale measureCosts(CostMatrix costs, String[] ispNames, float missingCost) {
    int size = costs.getSize();
    boolean isSampled = size * size > MAX_SAMPLE_SIZE;
    SplittableRandom random = new SplittableRandom(0);
    DoubleStream.Builder internalCosts = DoubleStream.builder();
    DoubleStream.Builder externalCosts = DoubleStream.builder();
    for (int index = 0; index < Math.min(size * size, MAX_SAMPLE_SIZE); index++) {
      int pair = isSampled ? random.nextInt(size * size) : index;
      int source = pair % size;
      int destination = pair / size;
      float cost = costs.getCost(source, destination);
      if (source != destination && cost > 0) {
        (ispNames[source].equals(ispNames[destination]) ? internalCosts : externalCosts).add(cost);
      }
    }
    float internalCost = computeMedian(internalCosts, 0);
    float externalCost =
        computeMedian(externalCosts, internalCost > 0 ? internalCost : missingCost);
    return new CostScale(internalCost < externalCost ? internalCost : 0, externalCost);
  }

  public float scaleCost(float cost) {
    if (cost >= externalCost) {
      double score = cost * externalSlope;
      return (float)
          (score <= MAX_LINEAR_SCORE
              ? score
              : MAX_LINEAR_SCORE + Math.log1p(score - MAX_LINEAR_SCORE));
    }
    return (float)
        (Math.min(cost, internalCost) * internalSlope
            + Math.max(0, cost - internalCost) * boundarySlope);
  }

  private static float computeMedian(DoubleStream.Builder sample, float defaultValue) {
    double[] values = sample.build().toArray();
    Arrays.sort(values);
    return values.length == 0 ? defaultValue : (float) values[values.length / 2];
  }
}
