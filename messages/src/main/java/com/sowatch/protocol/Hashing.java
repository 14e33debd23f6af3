package com.sowatch.protocol;

/** The hash that routing is defined by. */
public final class Hashing {
  private Hashing() {}

  /** Returns the first output of SplitMix64 seeded with {@code value}. */
  public static long mixBits(long value) {
    long bits = value + 0x9e3779b97f4a7c15L;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
