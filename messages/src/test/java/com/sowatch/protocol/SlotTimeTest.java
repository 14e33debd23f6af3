package com.sowatch.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.function.IntBinaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Compares each operation with the same one on an array of counts. */
class SlotTimeTest {
  private final Random random = new Random(1);

  @Test
  void operationsApplyToEachCell() {
    for (int round = 0; round < 3_000; round++) {
      SlotTime first = generateTime();
      SlotTime second = generateTime();
      long cells = generateWindow().getCells();
      SlotTime window = SlotTime.of(0, cells);

      assertCells(first.plus(second), first, second, Integer::sum);
      assertCells(first.minus(second), first, second, (a, b) -> Math.max(0, a - b));
      assertCells(first.min(second), first, second, Math::min);
      assertCells(first.max(second), first, second, Math::max);
      assertCells(first.plusCells(cells), first, window, Integer::sum);
      assertCells(first.minusCells(cells), first, window, (a, b) -> Math.max(0, a - b));
      assertCells(
          SlotTime.of(0, first.findCellsAbove(second)), first, second, (a, b) -> a > b ? 1 : 0);
      assertThat(first.countCells()).isEqualTo(Arrays.stream(listCounts(first)).sum());
      assertThat(first.plus(second).minus(second)).isEqualTo(first);
    }
  }

  @Test
  void roundingBracketsAValueWithOnePartialLevel() {
    for (int round = 0; round < 1_000; round++) {
      SlotTime time = generateTime();

      assertThat(time.roundDown().exceeds(time) || time.exceeds(time.roundUp())).isFalse();
      assertThat(time.roundDown().getMinCount()).isEqualTo(time.getMinCount());
      assertThat(time.roundUp().getMaxCount()).isEqualTo(time.getMaxCount());
      assertThat(time.roundDown().getMaxCount() - time.getMinCount()).isLessThanOrEqualTo(1);
      assertThat(time.getMaxCount() - time.roundUp().getMinCount()).isLessThanOrEqualTo(1);
    }
  }

  @Test
  void windowWrapsIntoTheNextFrameOnAnyClock() {
    var window = new LeaseWindow(62, 4);

    assertThat(window.getCells()).isEqualTo(0xc000000000000003L);
    for (long frameMs : new long[] {-3L * LeaseWindow.FRAME_MS, 0, 1L << 46}) {
      long startMs = frameMs - Math.floorMod(frameMs, LeaseWindow.FRAME_MS);
      assertThat(IntStream.of(-251, -250, 249, 250).map(ms -> window.getRemainingMs(startMs + ms)))
          .containsExactly(0, 500, 1, 0);
    }
  }

  private SlotTime generateTime() {
    SlotTime time = SlotTime.of(random.nextInt(3));
    for (int count = random.nextInt(6); count > 0; count--) {
      time = time.plusCells(generateWindow().getCells());
    }
    return time;
  }

  private LeaseWindow generateWindow() {
    return new LeaseWindow(random.nextInt(64), random.nextInt(1, 65));
  }

  private static void assertCells(
      SlotTime actual, SlotTime first, SlotTime second, IntBinaryOperator operator) {
    int[] expected = listCounts(first);
    int[] operands = listCounts(second);
    Arrays.setAll(expected, cell -> operator.applyAsInt(expected[cell], operands[cell]));
    assertThat(listCounts(actual)).as("%s and %s", first, second).isEqualTo(expected);
    assertThat(actual.getMinCount()).isEqualTo(Arrays.stream(expected).min().orElseThrow());
    assertThat(actual.getMaxCount()).isEqualTo(Arrays.stream(expected).max().orElseThrow());
  }

  private static int[] listCounts(SlotTime time) {
    int[] counts = new int[LeaseWindow.CELLS_PER_FRAME];
    for (int level = 0; level < time.getMaxCount(); level++) {
      for (int cell = 0; cell < counts.length; cell++) {
        counts[cell] += (int) (time.findCellsAbove(level) >>> cell & 1);
      }
    }
    return counts;
  }
}
