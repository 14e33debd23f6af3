package com.sowatch.core.routing;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.TrackerDirectory;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs {@link SplitPlanner} on the loads that its own routing gives a Zipf catalogue. */
class ShardBalancerTest {
  private static final int TITLE_COUNT = 4_000;
  private static final int VIEWERS_PER_SHARD = 150_000;
  private static final int ROUND_MS = 5_000;

  /** That of 40,000 titles. Those beyond {@link #TITLE_COUNT} load all shards equally. */
  private static final double WEIGHT_SUM = Math.log(40_000) + 0.577;

  private final SplitPlanner planner = new SplitPlanner();
  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Long> keys = random.longs(512).map(bits -> bits >>> 1).boxed().toList();
  private RoutingTable routing = createRouting(12);
  private IntToDoubleFunction popularities = titleId -> 1.0 / (titleId + 1);
  private final Map<Integer, Double> slowdowns = new HashMap<>();

  /** By shard id, the exchanges of no admitted viewer, in viewers. */
  private final Map<Integer, Double> extraSizes = new HashMap<>();

  private double meanUtilization = 0.4;
  private long nowMs;

  @ParameterizedTest
  @CsvSource({"6", "12", "24"})
  void largestShardEndsNearTheMeanAndNoTitleMovesAgain(int shardCount) {
    routing = createRouting(shardCount);

    runRounds(225_000, _ -> 1);
    Map<Integer, TitleSplit> splits = routing.splits();
    runRounds(300_000, _ -> 1);

    assertThat(computeLargestRatio()).isLessThan(1.12);
    assertThat(routing.splits()).isEqualTo(splits);
  }

  @Test
  void newLeadersLowEstimateMovesNoTitle() {
    // No title is near the size limit of a split, which also follows the estimates.
    popularities = titleId -> 1.0 / (titleId + 12);
    runRounds(300_000, _ -> 1);
    Map<Integer, TitleSplit> splits = routing.splits();

    for (int round = 0; round < 10; round++) {
      runRounds(20_000, shardId -> shardId < 6 ? 0.6 : 1);
      runRounds(35_000, _ -> 1);
    }

    assertThat(routing.splits()).isEqualTo(splits);
  }

  @Test
  void movedTitleReturnsToItsHomeShardAfterItHasCooled() {
    runRounds(300_000, _ -> 1);
    List<Integer> movedIds = listMovedTitleIds();
    assertThat(movedIds).isNotEmpty();

    popularities = titleId -> movedIds.contains(titleId) ? 0.001 : 1.0 / (titleId + 1);
    runRounds(130_000, _ -> 1);

    assertThat(routing.splits().keySet()).doesNotContainAnyElementsOf(movedIds);
  }

  @ParameterizedTest
  @CsvSource({"3", "10", "23"})
  void shardWithMeanViewersButMoreExchangesLosesTitlesWithinHalfAMinute(int shardId) {
    routing = createRouting(24);
    runRounds(300_000, _ -> 1);
    extraSizes.put(shardId, 0.3 * VIEWERS_PER_SHARD);

    runRounds(30_000, _ -> 1);

    assertThat(computeLargestUtilization()).isLessThan(1.15 * meanUtilization);
  }

  @Test
  void shardOnANearlyFullThreadLosesTitlesAndDoesNotRegainThem() {
    runRounds(300_000, _ -> 1);
    slowdowns.put(5, 2.2);

    runRounds(30_000, _ -> 1);
    assertThat(computeLargestUtilization()).isLessThan(0.75);
    runRounds(300_000, _ -> 1);
    Map<Integer, TitleSplit> splits = routing.splits();
    runRounds(300_000, _ -> 1);

    assertThat(routing.splits()).isEqualTo(splits);
    assertThat(computeLargestUtilization()).isLessThan(0.75);
  }

  @ParameterizedTest
  @CsvSource({"0.1", "1.5"})
  void nothingMovesIfAllThreadsAreNearlyIdleOrOverloaded(double utilization) {
    meanUtilization = utilization;

    runRounds(300_000, _ -> 1);

    assertThat(listMovedTitleIds()).isEmpty();
  }

  @Test
  void moveNeverPutsTwoPartitionsOfATitleOnOneShard() {
    var split =
        new TitleSplit(
            List.of(new TitleSplit.Partition(0, 0), new TitleSplit.Partition(1L << 62, 1)));
    routing = createRouting(2).withSplits(Map.of(0, split));
    var title = new ShardLoad.TitleLoad(0, 2_000, 0, List.of());
    List<ShardLoad> loads =
        List.of(
            new ShardLoad(0, 20_000, 0, List.of(title)),
            new ShardLoad(1, 2_000, 0, List.of(title)));
    var usages = Map.of(0, new ShardUsage(4_000, 0.8), 1, new ShardUsage(400, 0.1));

    for (; nowMs < 60_000; nowMs += ROUND_MS) {
      assertThat(planner.planSplits(routing, loads, usages, nowMs)).isEqualTo(routing.splits());
    }
  }

  private List<Integer> listMovedTitleIds() {
    return routing.splits().entrySet().stream()
        .filter(split -> split.getValue().partitions().size() == 1)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void runRounds(long durationMs, IntToDoubleFunction estimateFactors) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += ROUND_MS) {
      List<ShardLoad> loads =
          createLoads(
              shardId -> estimateFactors.applyAsDouble(shardId) * random.nextDouble(0.98, 1.02));
      Map<Integer, ShardUsage> usages = new HashMap<>();
      for (ShardLoad load : createLoads(_ -> random.nextDouble(0.98, 1.02))) {
        usages.put(load.shardId(), computeUsage(load));
      }
      routing =
          new RoutingTable(routing.directory(), planner.planSplits(routing, loads, usages, nowMs));
    }
  }

  private ShardUsage computeUsage(ShardLoad load) {
    double size = load.viewerCount() + extraSizes.getOrDefault(load.shardId(), 0.0);
    return new ShardUsage(
        size / 6,
        meanUtilization * slowdowns.getOrDefault(load.shardId(), 1.0) * size / VIEWERS_PER_SHARD);
  }

  private double computeLargestUtilization() {
    return createLoads(_ -> 1).stream()
        .mapToDouble(load -> computeUsage(load).utilization())
        .max()
        .orElseThrow();
  }

  private double computeLargestRatio() {
    var sizes = createLoads(_ -> 1).stream().mapToInt(ShardLoad::viewerCount).summaryStatistics();
    return sizes.getMax() / sizes.getAverage();
  }

  private List<ShardLoad> createLoads(IntToDoubleFunction estimateFactors) {
    int shardCount = routing.directory().getShardCount();
    double[] factors = IntStream.range(0, shardCount).mapToDouble(estimateFactors).toArray();
    List<List<ShardLoad.TitleLoad>> titles =
        Stream.<List<ShardLoad.TitleLoad>>generate(ArrayList::new).limit(shardCount).toList();
    for (int titleId = 0; titleId < TITLE_COUNT; titleId++) {
      double size =
          shardCount * VIEWERS_PER_SHARD * popularities.applyAsDouble(titleId) / WEIGHT_SUM;
      int id = titleId;
      keys.stream()
          .limit(size > VIEWERS_PER_SHARD / 10.0 ? keys.size() : 1)
          .collect(groupingBy(key -> routing.findShard(id, key)))
          .forEach((shardId, shardKeys) -> {
            double share = shardKeys.size() == 1 ? 1 : (double) shardKeys.size() / keys.size();
            int viewerCount = (int) (factors[shardId] * size * share);
            titles.get(shardId).add(new ShardLoad.TitleLoad(id, viewerCount, 0, shardKeys));
          });
    }
    double tailSize = VIEWERS_PER_SHARD * Math.log(40_000.0 / TITLE_COUNT) / WEIGHT_SUM;
    return IntStream.range(0, shardCount)
        .mapToObj(shardId ->
            new ShardLoad(
                shardId,
                (int) (factors[shardId] * tailSize)
                    + titles.get(shardId).stream().mapToInt(ShardLoad.TitleLoad::viewerCount).sum(),
                0,
                titles.get(shardId).stream().limit(16).toList()))
        .toList();
  }

  private static RoutingTable createRouting(int shardCount) {
    return new RoutingTable(
        new TrackerDirectory(1, Collections.nCopies(shardCount, List.of(Endpoint.fromIpv4(1, 1)))),
        Map.of());
  }
}
