package com.sowatch.core.retention;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.flat.Rows;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.RetentionValue;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;
import org.junit.jupiter.api.Test;

class CopyCountsTest {
  private static final int FIRST_ISP = 0;
  private static final int SECOND_ISP = 1;
  private static final int THIRD_ISP = 2;
  private static final long HOUR_MS = 3_600_000;

  private record Holder(List<Long> ranges, int ispId, boolean isOpen) {}

  private final CopyCounts counts = new CopyCounts(0);
  private final Rows rows = new Rows(MemberLayout.ROW, 0);
  private final CountedCopies counted = new CountedCopies(rows, counts);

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
    IntStream.range(0, 20).forEach(_ -> rows.addRow());
    Map<Integer, Holder> holdersByPeer = new HashMap<>();
    for (int step = 0; step < 2_000; step++) {
      long[] ranges =
          IntStream.range(0, random.nextInt(3))
              .mapToLong(i ->
                  packRange(1, 200 * i + random.nextInt(90), 200 * i + 100 + random.nextInt(90)))
              .toArray();
      var holder =
          new Holder(
              Arrays.stream(ranges).boxed().toList(),
              random.nextInt(4) == 0 ? FIRST_ISP : SECOND_ISP,
              random.nextInt(4) == 0);
      int changedPeer = 1 + random.nextInt(20);
      holdersByPeer.put(changedPeer, holder);
      countHolder(changedPeer, holder);
      counts.sweepTitles(0);
      int block = random.nextInt(13);
      List<Holder> holders =
          holdersByPeer.values().stream().filter(peer -> isHolding(peer, 32 * block + 16)).toList();

      CopyCounts.Estimate estimate = counts.estimateDemand(1, FIRST_ISP, 0);

      assertThat(estimate.total().getCopyCount(block)).isEqualTo(holders.size());
      assertThat(estimate.isp().getOpenCopyCount(block))
          .isEqualTo(
              holders.stream().filter(peer -> peer.isOpen() && peer.ispId() == FIRST_ISP).count());
    }
  }

  @Test
  void valueRisesWithDemandAndFallsWithCopiesInTheSameIsp() {
    IntStream.range(0, 20)
        .forEach(_ -> List.of(1, 2).forEach(titleId -> addHolder(titleId, SECOND_ISP)));
    counts.addFetches(1, FIRST_ISP, false, 640, HOUR_MS);
    counts.addFetches(2, FIRST_ISP, false, 2_560, HOUR_MS);
    int value = computeValue(1, FIRST_ISP);

    assertThat(computeValue(2, FIRST_ISP) - value).isBetween(15, 17);
    addHolder(1, SECOND_ISP);
    assertThat(computeValue(1, FIRST_ISP)).isEqualTo(value);
    addHolder(1, FIRST_ISP);
    assertThat(computeValue(1, FIRST_ISP))
        .isLessThan(value - RetentionValue.STEPS_PER_DOUBLING / 2);
  }

  @Test
  void furtherCopyIsWorthMoreIfMostFetchesNeedSeveralSlots() {
    for (int titleId = 1; titleId <= 2; titleId++) {
      addHolder(titleId, FIRST_ISP);
      addHolder(titleId, FIRST_ISP);
      counts.addFetches(titleId, FIRST_ISP, false, 1_000, HOUR_MS);
    }
    counts.addMultiSlotFetches(2, 400, HOUR_MS);
    assertThat(computeValue(2, FIRST_ISP)).isEqualTo(computeValue(1, FIRST_ISP));

    counts.addMultiSlotFetches(2, 400, HOUR_MS);
    assertThat(computeValue(2, FIRST_ISP) - computeValue(1, FIRST_ISP))
        .isGreaterThan(RetentionValue.STEPS_PER_DOUBLING / 2);
  }

  @Test
  void regionalTitleIsValuedWhereItIsWatched() {
    IntStream.range(0, 20).forEach(_ -> addHolder(1, THIRD_ISP));
    counts.addFetches(1, FIRST_ISP, false, 100_000, HOUR_MS);
    counts.addFetches(2, SECOND_ISP, false, 100_000, HOUR_MS);

    assertThat(computeValue(1, FIRST_ISP) - computeValue(1, SECOND_ISP))
        .isGreaterThan(4 * RetentionValue.STEPS_PER_DOUBLING);
  }

  @Test
  void openHolderKeepsWhatOnlyPeersBehindNatHold() {
    IntStream.range(0, 20).forEach(_ -> addHolder(1, FIRST_ISP));
    counts.addFetches(1, FIRST_ISP, true, 1_000, HOUR_MS);
    counts.addFetches(1, FIRST_ISP, false, 4_000, HOUR_MS);
    CopyCounts.Estimate estimate = counts.estimateDemand(1, FIRST_ISP, HOUR_MS);

    assertThat(estimate.computeValue(0, true, 0) - estimate.computeValue(0, false, 0))
        .isGreaterThan(100);
  }

  private int computeValue(int titleId, int ispId) {
    return counts.estimateDemand(titleId, ispId, HOUR_MS).computeValue(0, false, 0);
  }

  private void addHolder(int titleId, int ispId) {
    countHolder(rows.addRow(), new Holder(List.of(packRange(titleId, 0, 64)), ispId, false));
  }

  private void countHolder(int peer, Holder holder) {
    var ranges = new LongArrayList();
    ranges.addAll(holder.ranges());
    counted.replaceCopies(peer, ranges, true, holder.ispId(), holder.isOpen());
  }

  private static boolean isHolding(Holder peer, int piece) {
    return peer.ranges().stream()
        .anyMatch(
            range -> PieceRanges.getStart(range) <= piece && piece < PieceRanges.getEnd(range));
  }

  private static long packRange(long titleId, long start, long end) {
    return titleId << 42 | start << 21 | end;
  }
}
