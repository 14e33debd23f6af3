package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.tracker.shard.DataPlaneSettings;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replicas by zone, and the spread of a failed node's or zone's leaderships. */
class ZoneTest extends ModelCluster {
  private final Random elections = new Random(1);

  @Property(tries = 40, seed = "1")
  void everyGroupSpansAsManyZonesAsPossible(
      @ForAll @IntRange(min = 3, max = 9) int nodeCount,
      @ForAll @IntRange(min = 1, max = 18) int shardCount,
      @ForAll @IntRange(min = 1, max = 4) int zoneCount,
      @ForAll boolean isFoundedWithZones,
      @ForAll long seed) {
    zones.clear();
    foundCluster(nodeCount, shardCount);
    var random = new Random(seed);
    for (int nodeId : layout.getMemberIds()) {
      zones.put(nodeId, "zone-" + random.nextInt(zoneCount));
      layout = layout.withNode(createNode(nodeId));
    }
    if (isFoundedWithZones) {
      foundCluster(nodeCount, shardCount);
    }

    runUntilBalanced(Set.of());

    int expectedCount = Math.min(3, Set.copyOf(zones.values()).size());
    for (Placement group : layout.groups()) {
      assertThat(group.replicaIds().stream().map(zones::get).distinct()).hasSize(expectedCount);
    }
  }

  @Test
  void firstNodeWithZoneAttractsNoReplica() {
    foundCluster(6, 12);
    runUntilBalanced(Set.of());
    zones.put(0, "east");

    layout = layout.withNode(createNode(0));

    assertThat(createView().isBalanced()).isTrue();
  }

  @Test
  void replicasLeaveTheirSubstitutesWhenZoneReturns() {
    foundZonedCluster(6, 12);
    deadIds.addAll(List.of(0, 1));
    runUntilBalanced(deadIds);
    assertThat(layout.countReplicas(0) + layout.countReplicas(1)).isZero();

    deadIds.clear();
    runUntilBalanced(Set.of());

    assertThat(layout.groups())
        .allMatch(group -> group.replicaIds().stream().map(zones::get).distinct().count() == 3);
    assertSpreadIsAtMostOne(id -> (int) layout.countShards(id));
  }

  /** Both planners search locally, so a larger cluster can end one shard above the optimum. */
  @ParameterizedTest
  @CsvSource({"3, 6, 0", "6, 12, 0", "6, 24, 1", "12, 24, 1"})
  void noSurvivorTakesMoreThanItsShareOfFailedNodeOrZone(
      int nodeCount, int shardCount, int maxExcess) {
    int zoneSize = nodeCount / 3;
    for (int trial = 0; trial < 20; trial++) {
      foundZonedCluster(nodeCount, shardCount);
      for (int firstId = 0; firstId < nodeCount; firstId++) {
        assertEvenFailover(firstId, 1, maxExcess);
        assertEvenFailover(firstId - firstId % zoneSize, zoneSize, maxExcess);
      }
    }
  }

  @Test
  void sharedServingThreadsDoNotSkewTheTakeovers() {
    portCount = DataPlaneSettings.DEFAULT_THREAD_COUNT;

    noSurvivorTakesMoreThanItsShareOfFailedNodeOrZone(6, 12, 0);
  }

  @ParameterizedTest
  @CsvSource({"6, 12", "9, 18", "12, 24", "30, 60"})
  void noNodeHostsTwoShardsOfOneServingThread(int nodeCount, int shardCount) {
    portCount = DataPlaneSettings.DEFAULT_THREAD_COUNT;

    foundZonedCluster(nodeCount, shardCount);

    assertThat(layout.createRouting(1, _ -> 0).directory().shardReplicas())
        .flatMap(endpoints -> endpoints)
        .doesNotHaveDuplicates();
  }

  @Test
  void busiestFollowerIsNoSuccessor() {
    foundCluster(3, 3);
    runUntilBalanced(Set.of());
    int busyId = createView().findShardLeaderIds().getFirst();
    exchangeRates.put(0, 30_000.0);
    exchangeRates.put(1, 10_000.0);
    exchangeRates.put(2, 10_000.0);

    assertThat(createView().planSuccessors()).doesNotContain(busyId, -1);
  }

  @Test
  void noiseInLoadChangesNoSuccessor() {
    foundZonedCluster(6, 12);
    var random = new Random(1);

    for (int step = 0; step < 100; step++) {
      IntStream.range(0, 12)
          .forEach(id -> exchangeRates.put(id, random.nextDouble(19_750, 20_250)));
      assertThat(createView().planSuccessors()).isEqualTo(layout.successorIds());
    }
  }

  @Test
  void successorIsReplacedAtOnceOnlyIfItCannotLead() {
    foundZonedCluster(6, 12);
    exchangeRates.put(0, 90_000.0);
    assertThat(createView().needsSuccessor()).isFalse();

    deadIds.add(layout.getSuccessorId(0));

    assertThat(createView().needsSuccessor()).isTrue();
  }

  @Test
  void routeNamesLeaderThenSuccessor() {
    foundCluster(3, 1);

    Layout planned = layout.withSuccessors(List.of(2));

    assertThat(planned.createRouting(1, _ -> 1).directory().getRoute(0).replicas())
        .containsExactly(Endpoint.fromIpv4(1, 1), Endpoint.fromIpv4(2, 1), Endpoint.fromIpv4(0, 1));
  }

  private void assertEvenFailover(int firstDeadId, int deadCount, int maxExcess) {
    Map<String, Integer> oldLeaderIds = Map.copyOf(leaderIds);
    IntStream.range(firstDeadId, firstDeadId + deadCount).forEach(deadIds::add);
    List<Integer> newLeaderIds = createView().findShardLeaderIds();
    deadIds.clear();
    leaderIds.putAll(oldLeaderIds);

    int nodeCount = layout.nodes().size();
    // Only the other zones have replicas of the failed leaders' shards.
    int ledCount = newLeaderIds.size() / nodeCount;
    int maxCount = ledCount + maxExcess + Math.ceilDiv(deadCount * ledCount, nodeCount * 2 / 3);
    assertThat(newLeaderIds).allMatch(id -> Collections.frequency(newLeaderIds, id) <= maxCount);
  }

  /** Consecutive ids share a zone, so the control group's founders do. */
  private void foundZonedCluster(int nodeCount, int shardCount) {
    IntStream.range(0, nodeCount).forEach(id -> zones.put(id, "zone-" + id * 3 / nodeCount));
    foundCluster(nodeCount, shardCount);
    for (Placement group : layout.groups()) {
      leaderIds.put(group.groupId(), group.replicaIds().get(elections.nextInt(3)));
    }
    runUntilBalanced(Set.of());
  }
}
