package com.sowatch.alto;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MapDiffTest {
  @Test
  void addedPidDoesNotCopyTheCostMatrix() {
    List<Pid> pids =
        IntStream.range(0, 2_000).mapToObj(index -> Pid.of("p" + index, List.of())).toList();
    CostMatrix.Editor costs = CostMatrix.createUndefined(pids.size() - 1).createEditor();
    costs.setCosts((source, destination) -> source + 2 * destination);
    var oldMaps =
        new MapPair(
            new NetworkMap(pids.subList(1, pids.size())), CostType.ROUTING_COST, costs.build());
    MapPair extendedMaps = oldMaps.withNetwork(new NetworkMap(pids));
    costs = extendedMaps.costs().createEditor();
    costs.setCost(5, 0, 1);
    costs.setCost(5, 7, 2);
    MapPair newMaps = extendedMaps.withCosts(costs.build());

    long startBytes = TestMaps.getAllocatedBytes();
    var diff = new MapDiff(oldMaps, newMaps);
    assertThat(TestMaps.getAllocatedBytes() - startBytes).isLessThan(1_000_000);
    List<String> changes = new ArrayList<>();
    diff.forEachChangeFrom(
        5,
        (_, destination, oldCost, cost) -> changes.add(destination + ":" + oldCost + ">" + cost));
    assertThat(changes).containsExactly("0:NaN>1.0", "7:16.0>2.0");
  }
}
