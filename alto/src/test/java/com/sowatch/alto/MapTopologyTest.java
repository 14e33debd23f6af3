package com.sowatch.alto;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class MapTopologyTest {
  private static String findPidName(Topology topology, String text) {
    Address address = Address.parse("address", text);
    return topology.getGroupName(topology.findGroup(address.high(), address.low()));
  }

  @Test
  void emptyMapHasOneGroupWithPositiveCosts() {
    assertThat(MapTopology.EMPTY.getVersion()).isZero();
    assertThat(MapTopology.EMPTY.getGroupCount()).isEqualTo(1);
    assertThat(MapTopology.EMPTY.findGroup(-1, -1)).isZero();
    assertThat(MapTopology.EMPTY.getCost(0, 0)).isEqualTo(1);
  }

  @Test
  void ipv6DefaultPrefixCoversNoIpv4Address() {
    Topology topology =
        MapTopology.createBuilder().addPid("a:x", "192.0.2.0/24").addPid("b", "::/0").build(1);

    assertThat(findPidName(topology, "::ffff:192.0.2.1")).isEqualTo("a:x");
    assertThat(findPidName(topology, "192.0.3.1")).isEqualTo(MapTopology.UNMAPPED_NAME);
    assertThat(findPidName(topology, "2001:db8::1")).isEqualTo("b");
    assertThat(topology.getIspName(0)).isEqualTo("a");
  }

  @Test
  void prefixInTwoPidsIsRejected() {
    var builder = MapTopology.createBuilder().addPid("a", "0.0.0.0/0").addPid("b", "0.0.0.0/0");

    assertThatThrownBy(() -> builder.build(1))
        .hasMessageContaining("network-map/b: '0.0.0.0/0' is also in PID a");
  }

  @Test
  void missingCostsGetDocumentedDefaults() {
    float none = CostMatrix.UNDEFINED;
    float[][] rows = {{none, 4, none}, {10, 7, none}, {none, none, none}};

    Topology topology =
        MapTopology.createBuilder()
            .addPid("a")
            .addPid("b")
            .addPid("default")
            .setCosts((source, destination) -> rows[source][destination])
            .build(1);

    assertThat(topology.getCost(0, 1)).isEqualTo(4);
    assertThat(topology.getCost(1, 1)).isEqualTo(7);
    assertThat(topology.getCost(0, 0)).isEqualTo(5);
    assertThat(topology.getCost(2, 0)).isEqualTo(20);
    assertThat(topology.getCost(2, 2)).isEqualTo(20);
    assertThat(topology.getCost(3, 3)).isEqualTo(20);
    assertThat(topology.getCostScale().scaleCost(10)).isEqualTo(1);
  }

  @Test
  void derivedVersionSharesUnchangedDataAndLeavesItsBaseIntact() {
    MapTopology base =
        MapTopology.createBuilder()
            .addPid("a", "192.0.2.0/24")
            .addPid("b")
            .setCosts((source, destination) -> 1)
            .build(1);

    MapTopology newCosts = base.toBuilder().setCosts((_, destination) -> 1 + destination).build(2);
    MapTopology moved = base.toBuilder().movePrefix(Prefix.parse("192.0.2.0/24"), 1).build(3);

    assertThat(moved.getMaps().costs().getBlock(0)).isSameAs(base.getMaps().costs().getBlock(0));
    assertThat(newCosts.getCost(0, 1)).isEqualTo(2);
    assertThat(base.getCost(0, 1)).isEqualTo(1);
    assertThat(newCosts.hasSameLocations(base)).isTrue();
    assertThat(findPidName(moved, "192.0.2.9")).isEqualTo("b");
    assertThat(moved.hasSameLocations(base)).isFalse();
  }

  @Property(tries = 200, seed = "1")
  void findGroupMatchesLinearSearch(@ForAll long seed) {
    Random random = new Random(seed);
    // Addresses of mostly all-zero and all-one words nest deeply and touch the range limits.
    long[] words = {0, -1, 1, -2, Long.MIN_VALUE, Long.MAX_VALUE, random.nextLong()};
    List<Prefix> prefixes = new ArrayList<>();
    List<Prefix> hosts = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      long high = words[random.nextInt(words.length)];
      long low = words[random.nextInt(words.length)];
      int length = random.nextInt(1, 129);
      long highMask = length >= 64 ? -1 : -1L << (64 - length);
      long lowMask = length <= 64 ? 0 : -1L << (128 - length);
      Prefix prefix = new Prefix(high & highMask, low & lowMask, length);
      if (!prefixes.contains(prefix)) {
        prefixes.add(prefix);
      }
      Address last = prefix.getLastAddress();
      hosts.add(new Prefix(high, low, 128));
      hosts.add(new Prefix(last.high(), last.low(), 128));
      hosts.add(new Prefix(last.high(), last.low() + 1, 128));
    }
    hosts.removeIf(Prefix::isIpv4);
    var network =
        new NetworkMap(
            IntStream.range(0, prefixes.size())
                .mapToObj(group -> Pid.of("p" + group, List.of(prefixes.get(group))))
                .toList());

    for (Prefix host : hosts) {
      int expectedGroup =
          prefixes.stream()
              .filter(prefix -> prefix.containsPrefix(host))
              .max(Comparator.comparingInt(Prefix::length))
              .map(prefixes::indexOf)
              .orElse(prefixes.size());
      assertThat(network.findGroup(host.high(), host.low())).isEqualTo(expectedGroup);
    }
  }

  @Test
  void syntheticAddressesBelongToTheirGroups() {
    var tiers = new SyntheticNetwork.TierCosts(1, 3, 10, 50);
    var network = new SyntheticNetwork(new int[] {40, 24}, 20, tiers, 0.2, 1);
    NetworkMap map = network.createMaps(1001).network();

    assertThat(map.getPrefixCount()).isEqualTo(1001);
    for (int group = 0; group < network.getGroupCount(); group++) {
      for (int hostIndex : new int[] {0, 16_383, (1 << 22) - 1, 1 << 22, Integer.MAX_VALUE}) {
        Address address = network.getAddress(group, hostIndex);
        assertThat(map.findGroup(address.high(), address.low())).isEqualTo(group);
      }
    }
  }
}
