package com.sowatch.protocol;

/** The methods of {@link Math} that Java 17, the SDK's release, lacks. */
public final class Numbers {
  private Numbers() {}

  public static int clamp(long value, int min, int max) {
    return (int) clamp(value, (long) min, (long) max);
  }

  public static long clamp(long value, long min, long max) {
    if (min > max) {
      throw new IllegalArgumentException("min " + min + " exceeds max " + max);
    }
    return Math.min(max, Math.max(value, min));
  }

  public static int ceilDiv(int dividend, int divisor) {
    return -Math.floorDiv(-dividend, divisor);
  }

  public static long ceilDiv(long dividend, long divisor) {
    return -Math.floorDiv(-dividend, divisor);
  }
}
