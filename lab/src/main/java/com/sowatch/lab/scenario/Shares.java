package com.sowatch.lab.scenario;

import java.util.stream.DoubleStream;

/** Validates the shares of classes. */
final class Shares {
  private Shares() {}

  static void checkSum(DoubleStream shares) {
    double sum = shares.sum();
    if (Math.abs(sum - 1) > 1e-6) {
      throw new IllegalArgumentException("the shares of classes sum to " + sum + "; expected 1");
    }
  }
}
