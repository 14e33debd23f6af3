package com.sowatch.alto;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.alto.SyntheticNetwork.TierCosts;
import java.util.Map;
import java.util.Random;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class LocalityCodesTest {
  private static final TierCosts TIERS = new TierCosts(1, 3, 10, 50);

  private static SyntheticNetwork createNetwork(int ispCount, int groupCount, long seed) {
    double[] shares = SyntheticNetwork.computeIspShares(ispCount, 0.25, 1.1);
    return new SyntheticNetwork(
        SyntheticNetwork.allocateGroups(shares, groupCount), 20, TIERS, 0.2, seed);
  }

  /** Asserts that the groups with one label are exactly the groups under their common prefix. */
  private static void assertLabelsArePrefixes(Topology topology, IntUnaryOperator getLabel) {
    var groupsByLabel =
        IntStream.range(0, topology.getGroupCount() - 1)
            .boxed()
            .collect(Collectors.groupingBy(getLabel::applyAsInt));
    for (var groups : groupsByLabel.values()) {
      int code = topology.getLocalityCode(groups.getFirst());
      IntUnaryOperator countSharedBits =
          group -> Integer.numberOfLeadingZeros(code ^ topology.getLocalityCode(group));
      int length = groups.stream().mapToInt(countSharedBits::applyAsInt).min().orElseThrow();
      assertThat(
              IntStream.range(0, topology.getGroupCount())
                  .filter(group -> countSharedBits.applyAsInt(group) >= length)
                  .boxed()
                  .toList())
          .isEqualTo(groups);
    }
  }

  @Property(tries = 30, seed = "1")
  void metrosAndIspsArePrefixesForAnyJitter(
      @ForAll @IntRange(min = 2, max = 30) int ispCount,
      @ForAll @IntRange(min = 30, max = 500) int groupCount,
      @ForAll long seed) {
    SyntheticNetwork network = createNetwork(ispCount, groupCount, seed);
    MapTopology topology = network.createTopology(1);

    assertLabelsArePrefixes(topology, network::getIsp);
    assertLabelsArePrefixes(topology, network::getMetro);
    assertLabelsArePrefixes(topology, group -> group);
    MapTopology otherJitter = createNetwork(ispCount, groupCount, seed + 1).createTopology(2);
    assertThat(topology.hasSameLocations(otherJitter)).isTrue();
  }

  @Property(tries = 5, seed = "2")
  void repricingTheLargestIspKeepsTheCodes(@ForAll long seed) {
    SyntheticNetwork network = createNetwork(30, 1200, seed);
    MapTopology topology = network.createTopology(1);
    double[] factors =
        new Random(seed).doubles(100 * 100, -1, 1).map(power -> Math.pow(2, power)).toArray();

    MapTopology next =
        topology.toBuilder()
            .setCosts((source, destination) ->
                network.getCost(source, destination)
                    * (network.getIsp(source) == 0 || network.getIsp(destination) == 0
                        ? (float)
                            factors[100 * network.getMetro(source) + network.getMetro(destination)]
                        : 1))
            .build(2);

    assertThat(next.hasSameLocations(topology)).isTrue();
    assertThat(new MapTopology(2, next.getMaps()).hasSameLocations(topology)).isFalse();
  }

  @Test
  void addingOrRemovingPidsOfAMetroKeepsTheOtherCodes() {
    SyntheticNetwork network = createNetwork(30, 600, 1);
    MapPair all = network.createMaps(0);
    MapPair fewer = selectGroups(all, group -> group >= 100 || group % 20 < 12);
    var original = new MapTopology(1, fewer);

    MapTopology added = original.deriveVersion(2, all);

    assertLabelsArePrefixes(added, network::getIsp);
    assertLabelsArePrefixes(added, network::getMetro);
    assertLabelsArePrefixes(added, group -> group);
    assertThat(added.deriveVersion(3, fewer).getLocalityCodes())
        .isEqualTo(original.getLocalityCodes());
    int[] groups = fewer.network().findGroupsIn(all.network());
    assertThat(IntStream.of(groups).map(added::getLocalityCode).toArray())
        .isEqualTo(original.getLocalityCodes().subArray(0, groups.length).toArray());
  }

  @Test
  void addedIspGetsAPrefixOfItsOwn() {
    SyntheticNetwork network = createNetwork(30, 600, 1);
    MapPair all = network.createMaps(0);
    var original = new MapTopology(1, selectGroups(all, group -> network.getIsp(group) != 29));

    assertLabelsArePrefixes(original.deriveVersion(2, all), network::getIsp);
  }

  private static MapPair selectGroups(MapPair maps, IntPredicate isSelected) {
    var pids = maps.network().getPids();
    return maps.withNetwork(
        new NetworkMap(
            IntStream.range(0, pids.size()).filter(isSelected).mapToObj(pids::get).toList()));
  }

  @Test
  void realCostsAfterFlatOnesReplaceTheCodes() {
    SyntheticNetwork network = createNetwork(30, 300, 1);
    MapPair maps = network.createMaps(0);
    CostMatrix.Editor flatCosts = maps.costs().createEditor();
    flatCosts.setCosts((_, _) -> 1);

    MapTopology next = new MapTopology(1, maps.withCosts(flatCosts.build())).deriveVersion(2, maps);

    assertLabelsArePrefixes(next, network::getIsp);
  }

  @Test
  void firstBitDividesGroupsEvenly() {
    MapTopology topology = createNetwork(90, 1200, 1).createTopology(1);

    Map<Boolean, Long> counts =
        IntStream.range(0, 1200)
            .boxed()
            .collect(
                Collectors.partitioningBy(
                    group -> topology.getLocalityCode(group) < 0, Collectors.counting()));

    assertThat(counts.get(true)).isBetween(500L, 700L);
  }

  @Test
  void hierarchyIsIndependentOfUnitAndPidOrder() {
    SyntheticNetwork network = createNetwork(5, 199, 1);
    IntUnaryOperator permuteGroup = group -> group * 37 % 199;

    MapTopology topology =
        network.createTopology(1).toBuilder()
            .setCosts((source, destination) ->
                0.0037f
                    * network.getCost(
                        permuteGroup.applyAsInt(source), permuteGroup.applyAsInt(destination)))
            .build(2);

    assertLabelsArePrefixes(topology, permuteGroup.andThen(network::getIsp));
    assertLabelsArePrefixes(topology, permuteGroup.andThen(network::getMetro));
  }

  @Test
  void consecutiveOrdinalRanksAreSeparateTiers() {
    var network = new SyntheticNetwork(new int[] {7, 13, 5}, 3, new TierCosts(1, 2, 3, 4), 0, 1);
    MapPair maps = network.createMaps(0);
    var ordinalType = new CostType(CostType.ORDINAL, "routingcost");

    var topology = new MapTopology(1, new MapPair(maps.network(), ordinalType, maps.costs()));

    assertLabelsArePrefixes(topology, network::getIsp);
    assertLabelsArePrefixes(topology, network::getMetro);
  }

  @Test
  void cheapSourceForEveryoneDoesNotJoinIsps() {
    var network = new SyntheticNetwork(new int[] {7, 13, 5, 1}, 3, TIERS, 0.2, 1);

    MapTopology topology =
        network.createTopology(1).toBuilder()
            .setCosts(
                (source, destination) -> source == 25 ? 2 : network.getCost(source, destination))
            .build(2);

    assertLabelsArePrefixes(topology, network::getIsp);
  }
}
