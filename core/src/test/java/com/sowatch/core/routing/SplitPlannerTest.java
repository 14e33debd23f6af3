package com.sowatch.core.routing;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.TrackerDirectory;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SplitPlannerTest {
  private static final int SHARD_COUNT = 8;
  private static final int TITLE = 3;
  private static final TrackerDirectory DIRECTORY =
      new TrackerDirectory(1, Collections.nCopies(SHARD_COUNT, List.of(Endpoint.fromIpv4(1, 1))));

  private static final TitleSplit EVEN_SPLIT =
      new TitleSplit(
          IntStream.range(0, SHARD_COUNT)
              .mapToObj(id -> new TitleSplit.Partition((long) id << 60, id))
              .toList());

  private final SplitPlanner planner = new SplitPlanner();

  /** 32 equal ISPs, told apart by the top five bits. */
  private final List<Long> keys =
      new SplittableRandom(1).longs(512).map(bits -> bits >>> 1).boxed().toList();

  @Test
  void splitsAGrowingTitleAlongIspLinesBeforeItIsLarge() {
    Map<Integer, TitleSplit> splits = planSplits(Map.of(), 3_000, 3_000, 0);

    List<TitleSplit.Partition> partitions = splits.get(TITLE).partitions();
    assertThat(partitions)
        .extracting(TitleSplit.Partition::shardId)
        .hasSize(SHARD_COUNT)
        .doesNotHaveDuplicates();
    assertThat(partitions).allMatch(partition -> partition.firstKey() % (1L << 58) == 0);
    assertThat(planSplits(splits, 6_000, 3_000, 1_000)).as("while viewers move").isEqualTo(splits);
  }

  @Test
  void titleThatDominatesEveryShardIsSplitEvenly() {
    TitleSplit split = planSplits(Map.of(), 10_000, 100_000, 0).get(TITLE);

    assertThat(keys.stream().collect(groupingBy(split::findShard, counting())).values())
        .hasSize(SHARD_COUNT)
        .allMatch(keyCount -> keyCount <= 1.17 * keys.size() / SHARD_COUNT);
  }

  @Test
  void leavesAnOrdinaryTitleWhole() {
    assertThat(planSplits(Map.of(), 20_000, 20, 0)).isEmpty();
  }

  @Test
  void mergesOnlyAfterTheTitleHasStayedCool() {
    Map<Integer, TitleSplit> splits = planSplits(Map.of(), 100_000, 0, 0);

    assertThat(planSplits(splits, 1_000, 0, 1_000)).isEqualTo(splits);
    assertThat(planSplits(splits, 1_000, 0, 60_000)).isEqualTo(splits);
    assertThat(planSplits(splits, 1_000, 0, 130_000)).isEmpty();
  }

  @Test
  void crowdInOneOfAsManyPartitionsAsShardsIsSpreadOnce() {
    List<Long> crowdKeys = keys.stream().map(key -> (3L << 60) | (key >>> 5)).toList();
    List<ShardLoad> loads = createLoads(id -> id == 3 ? 50_000 : 0, _ -> crowdKeys);
    assertThat(replanSplit(EVEN_SPLIT, loads, 0)).isEqualTo(EVEN_SPLIT);

    TitleSplit split = replanSplit(EVEN_SPLIT, loads, 10_000);

    assertThat(crowdKeys.stream().collect(groupingBy(split::findShard, counting())).values())
        .hasSize(SHARD_COUNT)
        .allMatch(keyCount -> keyCount <= 1.7 * keys.size() / SHARD_COUNT);
    assertThat(replanSplit(split, loads, 11_000)).as("while viewers move").isEqualTo(split);
    assertThat(replanSplit(split, loads, 30_000)).isEqualTo(split);
  }

  @Test
  void briefOrSlightImbalanceMovesNoBoundary() {
    IntFunction<List<Long>> ownKeys =
        id -> keys.stream().map(key -> ((long) id << 60) | (key >>> 3)).toList();
    List<ShardLoad> burst = createLoads(id -> id == 3 ? 90_000 : 10_000, ownKeys);
    List<ShardLoad> uneven = createLoads(id -> id == 3 ? 20_000 : 10_000, ownKeys);

    for (int second = 0; second < 60; second++) {
      assertThat(replanSplit(EVEN_SPLIT, second % 20 < 5 ? burst : uneven, second * 1_000L))
          .isEqualTo(EVEN_SPLIT);
    }
  }

  @Test
  void joinsOfTheViewersThatASplitMovesDivideNoPartitionAgain() {
    TitleSplit split = planSplits(Map.of(), 30_000, 0, 0).get(TITLE);
    int newShardId = split.partitions().getLast().shardId();
    List<Long> movedKeys = keys.stream().filter(key -> split.findShard(key) == newShardId).toList();
    double joinRate = 30_000.0 * movedKeys.size() / keys.size() / 20;
    var title = new ShardLoad.TitleLoad(TITLE, 8_000, joinRate, movedKeys);
    List<ShardLoad> loads =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(
                id -> new ShardLoad(id, 100_000, 0, id == newShardId ? List.of(title) : List.of()))
            .toList();

    assertThat(replanSplit(split, loads, 10_000)).isEqualTo(split);
    assertThat(replanSplit(split, loads, 40_000)).as("as growth").isNotEqualTo(split);
  }

  @Test
  void crowdThatItsHomeShardRefusesIsSplit() {
    var title = new ShardLoad.TitleLoad(TITLE, 0, 0, keys, 40_000);

    assertThat(planSplits(title, _ -> 100_000, Map.of()).partitions()).hasSizeGreaterThan(1);
  }

  @Test
  void fullShardGetsNoPartitionAlthoughItHasAdmittedTheFewestViewers() {
    int fullId = DIRECTORY.findShard(TITLE, 1);
    var title = new ShardLoad.TitleLoad(TITLE, 60_000, 0, keys);
    Map<Integer, ShardUsage> usages =
        IntStream.range(0, SHARD_COUNT)
            .boxed()
            .collect(
                toMap(
                    id -> id,
                    id ->
                        new ShardUsage(id == fullId ? 12_000 : 16_000, id == fullId ? 0.9 : 0.4)));

    TitleSplit split = planSplits(title, id -> id == fullId ? 60_000 : 100_000, usages);

    assertThat(split.containsShard(fullId)).isFalse();
  }

  private TitleSplit planSplits(
      ShardLoad.TitleLoad title, IntUnaryOperator viewerCounts, Map<Integer, ShardUsage> usages) {
    int homeId = DIRECTORY.findShard(TITLE, 0);
    List<ShardLoad> loads =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(id ->
                new ShardLoad(
                    id, viewerCounts.applyAsInt(id), 0, id == homeId ? List.of(title) : List.of()))
            .toList();
    return planner.planSplits(new RoutingTable(DIRECTORY, Map.of()), loads, usages, 0).get(TITLE);
  }

  private TitleSplit replanSplit(TitleSplit split, List<ShardLoad> loads, long nowMs) {
    return planner
        .planSplits(new RoutingTable(DIRECTORY, Map.of(TITLE, split)), loads, Map.of(), nowMs)
        .get(TITLE);
  }

  private static List<ShardLoad> createLoads(
      IntUnaryOperator viewerCounts, IntFunction<List<Long>> sampleKeys) {
    return IntStream.range(0, SHARD_COUNT)
        .mapToObj(id -> {
          int count = viewerCounts.applyAsInt(id);
          var title = new ShardLoad.TitleLoad(TITLE, count, 0, sampleKeys.apply(id));
          return new ShardLoad(id, count, 0, count == 0 ? List.of() : List.of(title));
        })
        .toList();
  }

  private Map<Integer, TitleSplit> planSplits(
      Map<Integer, TitleSplit> splits, int viewerCount, double joinsPerSecond, long nowMs) {
    var title = new ShardLoad.TitleLoad(TITLE, viewerCount, joinsPerSecond, keys);
    List<ShardLoad> loads =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(id ->
                id == DIRECTORY.findShard(TITLE, 0)
                    ? new ShardLoad(id, 100_000 + viewerCount, joinsPerSecond, List.of(title))
                    : new ShardLoad(id, 100_000, 0, List.of()))
            .toList();
    return planner.planSplits(new RoutingTable(DIRECTORY, splits), loads, Map.of(), nowMs);
  }
}
