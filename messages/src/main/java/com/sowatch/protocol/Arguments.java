package com.sowatch.protocol;

/** Range checks for message fields. A codec reports their failures as malformed input. */
public final class Arguments {
  private Arguments() {}

  /** Throws {@link IllegalArgumentException} unless {@code min <= value <= max}. */
  public static void checkRange(String name, long value, long min, long max) {
    if (value < min || value > max) {
      throw new IllegalArgumentException(
          name + " is " + value + "; expected " + min + " to " + max);
    }
  }
}
