package com.sowatch.core.flat;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowsTest {
  private static final long DAY_MS = 86_400_000;
  private static final RowLayout LAYOUT = new RowLayout();
  private static final RowLayout.Segment SEGMENT = LAYOUT.addSegment(6);
  private static final IntColumn SMALL = SEGMENT.addInt(5, -1);
  private static final FlagColumn FLAG = SEGMENT.addFlag();
  private static final LongColumn WIDE = SEGMENT.addLong(7);
  private static final TimeColumn TIME = SEGMENT.addTime();
  private static final ListColumn LIST = SEGMENT.addList(10);

  private final Rows rows = new Rows(LAYOUT, 0);

  @Test
  void reusedRowHasTheDefaultsAndAnotherReference() {
    var names = new SparseColumn<String>(rows, FLAG);
    var labels = new ObjectColumn<String>(rows);
    int row = rows.addRow();
    rows.set(row, SMALL, 30);
    rows.set(row, WIDE, -5);
    rows.set(row, TIME, 9);
    rows.resizeList(row, LIST, 3);
    names.set(row, "name");
    labels.set(row, "label");
    long reference = rows.getReference(row);
    assertThat(rows.resolveReference(reference)).isEqualTo(row);

    rows.removeRow(row);

    assertThat(rows.addRow()).isEqualTo(row);
    assertThat(rows.resolveReference(reference)).isEqualTo(Rows.NONE);
    assertThat(rows.get(row, SMALL)).isEqualTo(-1);
    assertThat(rows.get(row, WIDE)).isEqualTo(7);
    assertThat(rows.get(row, TIME)).isEqualTo(Rows.NEVER);
    assertThat(rows.getLength(row, LIST)).isZero();
    assertThat(names.get(row)).isNull();
    assertThat(labels.get(row)).isNull();
  }

  @Test
  void valueThatDoesNotFitIsRefused() {
    int row = rows.addRow();

    assertThatThrownBy(() -> rows.set(row, SMALL, 31)).hasMessageContaining("31 does not fit");
    assertThatThrownBy(() -> rows.set(row, SMALL, -2)).hasMessageContaining("-2 does not fit");
  }

  @Test
  void timesStayExactThroughATermOfAYear() {
    int recent = rows.addRow();
    int ancient = rows.addRow();
    int unset = rows.addRow();
    rows.set(ancient, TIME, 0);
    for (long nowMs = 0; nowMs < 365 * DAY_MS; nowMs += 3 * DAY_MS) {
      rows.set(recent, TIME, nowMs + DAY_MS);
      rows.advanceTime(nowMs + 3 * DAY_MS);

      assertThat(rows.get(recent, TIME)).isEqualTo(nowMs + DAY_MS);
      assertThat(rows.get(ancient, TIME)).isBetween(0L, Math.max(0, nowMs - Rows.TIME_RANGE_MS));
      assertThat(rows.get(unset, TIME)).isEqualTo(Rows.NEVER);
    }
  }

  @Test
  void listsKeepTheirElementsWhileOthersGrowAndShrink() {
    var random = new SplittableRandom(1);
    long[][] expected = new long[2_000][0];
    IntStream.range(1, expected.length).forEach(_ -> rows.addRow());
    for (int step = 0; step < 50_000; step++) {
      int row = random.nextInt(1, expected.length);
      int length = random.nextInt(1 << random.nextInt(9));
      expected[row] = Arrays.copyOf(expected[row], length);
      rows.resizeList(row, LIST, length);
      if (length > 0) {
        int index = random.nextInt(length);
        expected[row][index] = random.nextLong();
        rows.set(row, LIST, index, expected[row][index]);
      }
    }

    for (int row = 1; row < expected.length; row++) {
      long[] actual = new long[rows.getLength(row, LIST)];
      System.arraycopy(
          rows.getArray(row, LIST), rows.getOffset(row, LIST), actual, 0, actual.length);
      assertThat(actual).isEqualTo(expected[row]);
    }
  }

  @Test
  void wheelSkipsARowThatWasRemovedAndReused() {
    var wheel = new ExpiryWheel(rows, 0);
    int removed = rows.addRow();
    int kept = rows.addRow();
    wheel.schedule(removed, 1_000);
    wheel.schedule(kept, 1_000);
    rows.removeRow(removed);
    rows.addRow();
    IntStream.Builder visited = IntStream.builder();

    wheel.visitDueRows(2_000, 10, visited);

    assertThat(visited.build()).containsExactly(kept);
  }
}
