package com.sowatch.lab.workload;

import com.sowatch.lab.scenario.Bounds;
import com.sowatch.protocol.Hashing;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Derives independent random streams from a run's seed. */
public record Seeds(long seed) {
  /** Returns the same stream for the same arguments, whatever other streams have been used. */
  public SplittableRandom createRandom(String purpose, long index) {
    return new SplittableRandom(
        Hashing.mixBits(Hashing.mixBits(Hashing.mixBits(seed) + purpose.hashCode()) + index));
  }

  static double sampleLogUniform(Bounds bounds, RandomGenerator random) {
    return bounds.min() * StrictMath.pow(bounds.max() / bounds.min(), random.nextDouble());
  }
}
