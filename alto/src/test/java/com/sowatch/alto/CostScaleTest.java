package com.sowatch.alto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CostScaleTest {
  private static final int GROUP_COUNT = 20;

  @ParameterizedTest
  @CsvSource({
    // Costs that already differ fivefold or more keep their ratio, in any unit.
    "10, 10, 50, 0.2",
    "10, 4000, 100000, 0.04",
    // Ranks.
    "10, 3, 4, 0.2",
    // Most pairs of groups are inside the larger ISP.
    "19, 10, 50, 0.2"
  })
  void costBetweenIspsBecomesOne(
      int firstIspGroupCount, float internalCost, float externalCost, float expectedInternalScore) {
    CostScale scale = createScale(firstIspGroupCount, internalCost, externalCost);

    assertThat(scale.scaleCost(externalCost)).isCloseTo(1, within(1e-6f));
    assertThat(scale.scaleCost(internalCost)).isCloseTo(expectedInternalScore, within(1e-6f));
  }

  @Test
  void scalingKeepsTheOrderOfCosts() {
    CostScale scale = createScale(10, 3, 4);

    for (int step = 0; step < 100; step++) {
      assertThat(scale.scaleCost(step / 10f)).isLessThan(scale.scaleCost((step + 1) / 10f));
    }
  }

  @ParameterizedTest
  @CsvSource({"20, 8, 99", "10, 8, 8", "10, 16, 8"})
  void mapWithoutDearerCostsBetweenIspsIsScaledLinearly(
      int firstIspGroupCount, float internalCost, float externalCost) {
    CostScale scale = createScale(firstIspGroupCount, internalCost, externalCost);

    assertThat(scale.scaleCost(2)).isEqualTo(0.25f);
    assertThat(scale.scaleCost(16)).isEqualTo(2);
  }

  @Test
  void missingCostOfAnEmptyMapBecomesOne() {
    Topology topology = MapTopology.EMPTY;

    assertThat(topology.getCostScale().scaleCost(topology.getCost(0, 0))).isEqualTo(1);
  }

  private static CostScale createScale(
      int firstIspGroupCount, float internalCost, float externalCost) {
    TopologyBuilder builder = MapTopology.createBuilder();
    for (int group = 0; group < GROUP_COUNT; group++) {
      builder.addPid((group < firstIspGroupCount ? "a:" : "b:") + group);
    }
    return builder
        .setCosts((source, destination) ->
            (source < firstIspGroupCount) == (destination < firstIspGroupCount)
                ? internalCost
                : externalCost)
        .build(1)
        .getCostScale();
  }

  @ParameterizedTest
  @CsvSource({"1, 10", "1e-12, 1e-11", "1.4e-45, 2.8e-45"})
  void highestCostLeavesPrecisionForLoadAndKeepsItsOrder(float internalCost, float externalCost) {
    CostScale scale = createScale(10, internalCost, externalCost);
    float score = scale.scaleCost(2 * CostMatrix.MAX_COST);
    assertThat(score + 0.001f).isGreaterThan(score);
    assertThat(scale.scaleCost(CostMatrix.MAX_COST)).isLessThan(score);
    assertThat(scale.scaleCost(0)).isZero();
  }
}
