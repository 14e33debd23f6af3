package com.sowatch.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class JoinLimiterTest {
  private static final JoinRates RATES = new JoinRates(Map.of(3, 200.0, 4, 0.0));

  private final JoinLimiter limiter = new JoinLimiter(1);
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void shareIsAnEqualPartOfWhatOtherServicesLeave() {
    var idle = new JoinDemand(1, Map.of(4, 900.0));
    var quiet = new JoinDemand(2, Map.of(3, 20.0));
    var busy = new JoinDemand(3, Map.of(3, 900.0));

    assertThat(RATES.computeShare(List.of(idle))).isEqualTo(RATES);
    assertThat(RATES.computeShare(List.of(busy, idle, quiet)).ratesByShardId())
        .isEqualTo(Map.of(3, 90.0, 4, 0.0));
  }

  @Test
  void stormIsDelayedFromItsFirstSecond() {
    List<Integer> delaysMs = drawDelaysMs(3, 1);

    assertThat(delaysMs).filteredOn(delayMs -> delayMs == 0).hasSizeBetween(290, 300);
    assertThat(delaysMs)
        .allMatch(delayMs -> delayMs == 0 || (delayMs >= 5_000 && delayMs < 20_000));
  }

  @Test
  void joinsBelowTheRateAndToOtherShardsAreNotDelayed() {
    assertThat(drawDelaysMs(3, 6)).containsOnly(0);
    assertThat(drawDelaysMs(2, 1)).containsOnly(0);
  }

  @Test
  void rateOfZeroDelaysEveryJoinByUpToAMinute() {
    assertThat(drawDelaysMs(4, 1)).allMatch(delayMs -> delayMs >= 5_000 && delayMs < 60_000);
  }

  @Test
  void splitTitleGetsTheRatesOfItsPartitionsAlthoughItsHomeShardIsFull() {
    List<Integer> shardIds = IntStream.range(0, 9).boxed().toList();
    var rates =
        new JoinRates(
            shardIds.stream().collect(Collectors.toMap(id -> id, id -> id == 0 ? 0 : 100.0)),
            Map.of(7, shardIds, 8, List.of(1), 9, List.of(0, 2)));

    assertThat(countAdmittedJoins(rates, 7, 4)).isEqualTo(2_500);
    assertThat(countAdmittedJoins(rates, 8, 20)).as("moved").isEqualTo(500);
    assertThat(countAdmittedJoins(rates, 9, 10)).as("half at home").isZero();
    assertThat(countAdmittedJoins(rates, 10, 10)).as("not split").isZero();
  }

  @Test
  void splitTitleGetsNoMoreJoinsThanItsHomeShardCanRedirect() {
    List<Integer> shardIds = IntStream.range(0, 24).boxed().toList();
    var rates =
        new JoinRates(
            shardIds.stream().collect(Collectors.toMap(id -> id, id -> 100.0)),
            Map.of(7, shardIds));

    assertThat(countAdmittedJoins(rates, 7, 1)).isBetween(3_600L, 4_400L);
  }

  /** Offers joins for 10 s to a title whose home is shard 0. */
  private long countAdmittedJoins(JoinRates rates, int titleId, int gapMs) {
    return LongStream.range(0, 10_000 / gapMs)
        .filter(index -> limiter.drawJoinDelayMs(rates, titleId, 0, random, index * gapMs) == 0)
        .count();
  }

  private List<Integer> drawDelaysMs(int shardId, int gapMs) {
    return LongStream.range(0, 1_000)
        .mapToObj(index -> limiter.drawJoinDelayMs(RATES, shardId, random, index * gapMs))
        .toList();
  }
}
