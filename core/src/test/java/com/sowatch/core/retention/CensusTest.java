package com.sowatch.core.retention;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.member.PieceRanges;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.RetentionValue;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CensusTest {
  private static final long HOUR_MS = 3_600_000;

  private final Census census = new Census(0);

  @Test
  void blocksPartitionTheLongestTitle() {
    int blockCount = Blocks.findBlock(Limits.MAX_PIECE_COUNT - 1) + 1;

    assertThat(blockCount).isLessThan(1_000);
    assertThat(Blocks.getStartPiece(blockCount)).isEqualTo(Limits.MAX_PIECE_COUNT);
    assertThat(Blocks.countBlocksBelow(Limits.MAX_PIECE_COUNT)).isEqualTo(blockCount);
    assertThat(IntStream.range(0, blockCount))
        .allMatch(block ->
            Blocks.findBlock(Blocks.getStartPiece(block)) == block
                && Blocks.findBlock(Blocks.getStartPiece(block + 1) - 1) == block);
  }

  @Test
  void countsFollowRandomChangesOfHoldingsLocationAndClass() {
    var random = new Random(1);
    List<CacheState> peers = Stream.generate(CacheState::new).limit(20).toList();
    for (int step = 0; step < 2_000; step++) {
      long[] ranges =
          IntStream.range(0, random.nextInt(3))
              .mapToLong(i ->
                  packRange(1, 200 * i + random.nextInt(90), 200 * i + 100 + random.nextInt(90)))
              .toArray();
      census.replaceCopies(
          peers.get(random.nextInt(20)),
          ranges,
          random.nextInt(4) == 0 ? "a" : "b",
          random.nextInt(4) == 0);
      census.sweepTitles(0);
      int block = random.nextInt(13);
      List<CacheState> holders =
          peers.stream().filter(peer -> isHolding(peer, 32 * block + 16)).toList();

      Census.Estimate estimate = census.estimateDemand(1, "a", 0);

      assertThat(estimate.total().getCopyCount(block)).isEqualTo(holders.size());
      assertThat(estimate.isp().getOpenCopyCount(block))
          .isEqualTo(
              holders.stream()
                  .filter(peer -> peer.isCountedAsOpen && peer.countedIspName.equals("a"))
                  .count());
    }
  }

  @Test
  void valueRisesWithDemandAndFallsWithCopiesInTheSameIsp() {
    IntStream.range(0, 20).forEach(_ -> List.of(1, 2).forEach(titleId -> addHolder(titleId, "b")));
    census.addFetches(1, "a", false, 640, HOUR_MS);
    census.addFetches(2, "a", false, 2_560, HOUR_MS);
    int value = computeValue(1, "a");

    assertThat(computeValue(2, "a") - value).isBetween(15, 17);
    addHolder(1, "b");
    assertThat(computeValue(1, "a")).isEqualTo(value);
    addHolder(1, "a");
    assertThat(computeValue(1, "a")).isLessThan(value - RetentionValue.STEPS_PER_DOUBLING / 2);
  }

  @Test
  void regionalTitleIsValuedWhereItIsWatched() {
    IntStream.range(0, 20).forEach(_ -> addHolder(1, "c"));
    census.addFetches(1, "a", false, 100_000, HOUR_MS);
    census.addFetches(2, "b", false, 100_000, HOUR_MS);

    assertThat(computeValue(1, "a") - computeValue(1, "b"))
        .isGreaterThan(4 * RetentionValue.STEPS_PER_DOUBLING);
  }

  @Test
  void openHolderKeepsWhatOnlyPeersBehindNatHold() {
    IntStream.range(0, 20).forEach(_ -> addHolder(1, "a"));
    census.addFetches(1, "a", true, 1_000, HOUR_MS);
    census.addFetches(1, "a", false, 4_000, HOUR_MS);
    Census.Estimate estimate = census.estimateDemand(1, "a", HOUR_MS);

    assertThat(estimate.computeValue(0, true, 0) - estimate.computeValue(0, false, 0))
        .isGreaterThan(100);
  }

  private int computeValue(int titleId, String ispName) {
    return census.estimateDemand(titleId, ispName, HOUR_MS).computeValue(0, false, 0);
  }

  private void addHolder(int titleId, String ispName) {
    census.replaceCopies(new CacheState(), new long[] {packRange(titleId, 0, 64)}, ispName, false);
  }

  private static boolean isHolding(CacheState peer, int piece) {
    return Arrays.stream(peer.countedRanges)
        .anyMatch(
            range -> PieceRanges.getStart(range) <= piece && piece < PieceRanges.getEnd(range));
  }

  private static long packRange(long titleId, long start, long end) {
    return titleId << 42 | start << 21 | end;
  }
}
