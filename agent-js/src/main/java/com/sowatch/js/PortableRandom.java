package com.sowatch.js;

import com.sowatch.protocol.Hashing;
import java.util.random.RandomGenerator;

/** SplitMix64. It defines its own bounded draws, since those of the class libraries differ. */
public final class PortableRandom implements RandomGenerator {
  private long state;

  public PortableRandom(long seed) {
    state = Hashing.mixBits(seed);
  }

  @Override
  public long nextLong() {
    return Hashing.mixBits(++state);
  }

  @Override
  public int nextInt(int bound) {
    return (int) ((nextLong() >>> 1) % bound);
  }

  @Override
  public int nextInt(int origin, int bound) {
    return origin + nextInt(bound - origin);
  }
}
