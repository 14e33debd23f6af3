package com.sowatch.tracker.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.ShardCapacity;
import com.sowatch.http.HttpCall;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HeapBudgetTest {
  private static final long PLANNED_VERSION_BYTES = 6_000L * 6_000 * Float.BYTES;
  private static final long PLANNED_TABLE_BYTES = 40_000 * 4_700L;

  @Test
  void plannedCatalogueFitsInAHeapOf512Mib() {
    assertThat(new HeapBudget(512 << 20).getMaxTableBytes()).isGreaterThan(40_000 * 5_000L);
  }

  @ParameterizedTest
  @ValueSource(longs = {2L << 30, 2_765L << 20, 6L << 30, 64L << 30})
  void partsAtTheirLimitsAddUpToLessThanTheHeap(long heapBytes) {
    var budget = new HeapBudget(heapBytes);
    long responseBytes = HttpCall.computeMaxResponseBytes(heapBytes);
    for (long tableBytes : List.of(0L, PLANNED_TABLE_BYTES, budget.getMaxTableBytes())) {
      for (long versionBytes : List.of(0L, PLANNED_VERSION_BYTES, budget.getMaxMapBytes() / 3)) {
        var map = createMapBytes(versionBytes);
        var share = new ShardCapacity(budget.computeShardBytes(map, tableBytes));
        assertThat(share.heapBytes()).isPositive();
        assertThat(tableBytes + map.activeBytes() + share.heapBytes()).isLessThan(heapBytes);

        long maxTitleSetBytes = share.getMaxTitleSetBytes();
        for (long usedBytes :
            List.of(
                0L, computeMaxUsedBytes(share, 0), computeMaxUsedBytes(share, maxTitleSetBytes))) {
          long readerBytes = budget.computeReaderBytes(map, tableBytes, usedBytes);
          assertThat(tableBytes + map.changeBytes() + readerBytes + responseBytes + usedBytes)
              .isLessThan(heapBytes);
          assertThat(usedBytes)
              .isLessThanOrEqualTo(share.heapBytes() * ShardCapacity.MAX_USED_PERCENT / 100 + 1);
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"2765, 86", "6144, 94", "12288, 94"})
  void shardsGetWhatThePlannedMapAndCatalogueDoNotUse(long heapMib, int minPercent) {
    var budget = new HeapBudget(heapMib << 20);
    long unusedBytes = budget.heapBytes() - PLANNED_VERSION_BYTES - PLANNED_TABLE_BYTES;

    assertThat(budget.computeShardBytes(createMapBytes(PLANNED_VERSION_BYTES), PLANNED_TABLE_BYTES))
        .isGreaterThan(unusedBytes / 100 * minPercent);
  }

  @ParameterizedTest
  @ValueSource(longs = {2L << 30, 2_765L << 20, 6L << 30})
  void readersKeepTwoPlannedVersionsBesideShardsAtTheirUsualLimit(long heapBytes) {
    var budget = new HeapBudget(heapBytes);
    var map = createMapBytes(PLANNED_VERSION_BYTES);
    var share = new ShardCapacity(budget.computeShardBytes(map, PLANNED_TABLE_BYTES));

    assertThat(budget.computeReaderBytes(map, PLANNED_TABLE_BYTES, share.getMaxStateBytes(true)))
        .isGreaterThan(2 * PLANNED_VERSION_BYTES);
  }

  private static long computeMaxUsedBytes(ShardCapacity share, long titleSetBytes) {
    ShardCapacity rest = share.deductTitleSets(titleSetBytes);
    return ShardCapacity.TITLE_SET_COPY_COUNT * titleSetBytes
        + rest.getMaxStateBytes(true)
        + rest.computeBorrowedBytes(rest.heapBytes(), rest.heapBytes());
  }

  private static HeapBudget.MapBytes createMapBytes(long versionBytes) {
    return new HeapBudget.MapBytes(versionBytes, 3 * versionBytes);
  }
}
