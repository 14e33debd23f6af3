package com.sowatch.lab.network;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class FairShareTest {
  @Test
  void capacityThatSmallFlowsLeaveGoesToLargeOnes() {
    assertThat(computeLevel(100, 10.0, 28.0, 50.0, Double.POSITIVE_INFINITY)).isEqualTo(31);
  }

  @Test
  void unsaturatedLinkLetsItsLargestFlowGrow() {
    assertThat(computeLevel(100, 10.0, 30.0)).isEqualTo(90);
  }

  private static double computeLevel(double capacity, Double... demands) {
    return FairShare.computeLevel(capacity, List.of(demands), demand -> demand);
  }
}
