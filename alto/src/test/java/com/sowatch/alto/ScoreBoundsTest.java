package com.sowatch.alto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScoreBoundsTest {
  private static final int PID_COUNT = 24;

  /** Costs are asymmetric, and some are undefined or ignore the hierarchy. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void minSharedBitCountIsThatOfTheMostRemoteGroupBelowTheLimit(int seed) {
    var random = new SplittableRandom(seed);
    TopologyBuilder builder = MapTopology.createBuilder();
    for (int pid = 0; pid < PID_COUNT; pid++) {
      builder.addPid(
          "isp" + pid / 6 + ":metro" + pid / 2 + ":group" + pid, "10." + pid + ".0.0/16");
    }
    Topology topology =
        builder
            .setCosts((source, viewer) ->
                random.nextInt(10) == 0
                    ? CostMatrix.UNDEFINED
                    : random.nextFloat(0.2f, 2) * (source / 6 == viewer / 6 ? 10 : 50))
            .build(1);

    for (int viewer = 0; viewer < topology.getGroupCount(); viewer++) {
      for (float limit : new float[] {0, 0.02f, 0.1f, 0.3f, 0.7f, 1.5f}) {
        assertThat(topology.findMinSharedBitCount(viewer, limit))
            .as("viewer %d, limit %s", viewer, limit)
            .isEqualTo(computeMinSharedBitCount(topology, viewer, limit));
      }
    }
  }

  private static int computeMinSharedBitCount(Topology topology, int viewer, float limit) {
    int count = Integer.SIZE + 1;
    for (int source = 0; source < topology.getGroupCount(); source++) {
      if (topology.getCostScale().scaleCost(topology.getCost(source, viewer)) < limit) {
        int difference = topology.getLocalityCode(source) ^ topology.getLocalityCode(viewer);
        count = Math.min(count, Integer.numberOfLeadingZeros(difference));
      }
    }
    return count;
  }
}
