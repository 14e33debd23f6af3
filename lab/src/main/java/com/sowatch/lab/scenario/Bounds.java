package com.sowatch.lab.scenario;

import com.sowatch.configuration.Range;

/** The inclusive bounds of a random quantity. */
public record Bounds(@Range(min = 0.001) double min, @Range(min = 0.001) double max) {
  public Bounds {
    if (min > max) {
      throw new IllegalArgumentException("min " + min + " exceeds max " + max);
    }
  }
}
