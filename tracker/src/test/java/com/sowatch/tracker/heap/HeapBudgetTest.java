package com.sowatch.tracker.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.ShardCapacity;
import com.sowatch.http.HttpCall;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapBudgetTest {
  private static final long PLANNED_VERSION_BYTES = 6_000L * 6_000 * Float.BYTES;
  private static final long PLANNED_TABLE_BYTES = 40_000 * 4_700L;

  @Test
  void plannedCatalogueFitsInAHeapOf512Mib() {
    assertThat(new HeapBudget(512 << 20).getMaxTableBytes()).isGreaterThan(40_000 * 5_000L);
  }

  @Test
  void plannedFleetLimitsTheReplicasOnlyOfASmallHeap() {
    assertThat(new HeapBudget(2L << 30).computeMaxReplicaCount(3_000, 40_000)).isEqualTo(31);
    assertThat(new HeapBudget(6L << 30).computeMaxReplicaCount(3_000, 40_000)).isGreaterThan(64);
    assertThat(new HeapBudget(256 << 20).computeMaxReplicaCount(0, 0)).isGreaterThan(64);
  }

  @ParameterizedTest
  @ValueSource(longs = {2L << 30, 2_765L << 20, 6L << 30, 64L << 30})
  void partsAtTheirLimitsAddUpToLessThanTheHeap(long heapBytes) {
    var budget = new HeapBudget(heapBytes);
    long responseBytes = HttpCall.computeMaxResponseBytes(heapBytes);
    for (long tableBytes : List.of(0L, PLANNED_TABLE_BYTES, budget.getMaxTableBytes())) {
      for (long versionBytes : List.of(0L, PLANNED_VERSION_BYTES, budget.getMaxMapBytes() / 3)) {
        var map = createMapBytes(versionBytes, budget);
        long shareBytes = budget.computeShardBytes(map, tableBytes);
        var shards = new ShardCapacity(shareBytes);
        long stateBytes = shards.getMaxStateBytes(true);
        long borrowedBytes = shards.computeBorrowedBytes(shareBytes, shareBytes);

        assertThat(shareBytes).isPositive();
        assertThat(tableBytes + map.activeBytes() + shareBytes).isLessThan(heapBytes);
        assertThat(tableBytes + map.peakBytes() + responseBytes + stateBytes).isLessThan(heapBytes);
        assertThat(tableBytes + map.changeBytes() + stateBytes + borrowedBytes)
            .isLessThan(heapBytes);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {2_765L << 20, 6L << 30, 12L << 30})
  void shardsGetWhatThePlannedMapAndCatalogueDoNotUse(long heapBytes) {
    var budget = new HeapBudget(heapBytes);
    long unusedBytes = heapBytes - PLANNED_VERSION_BYTES - PLANNED_TABLE_BYTES;

    assertThat(
            budget.computeShardBytes(
                createMapBytes(PLANNED_VERSION_BYTES, budget), PLANNED_TABLE_BYTES))
        .isGreaterThan(unusedBytes / 100 * 94);
  }

  private static HeapBudget.MapBytes createMapBytes(long versionBytes, HeapBudget budget) {
    return new HeapBudget.MapBytes(
        versionBytes, 3 * versionBytes, Math.min(5 * versionBytes, budget.getMaxMapBytes()));
  }
}
