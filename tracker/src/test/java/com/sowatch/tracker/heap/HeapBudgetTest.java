package com.sowatch.tracker.heap;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.http.HttpCall;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeapBudgetTest {
  @Test
  void plannedCatalogueFitsInAHeapOf512Mib() {
    assertThat(new HeapBudget(512 << 20).getMaxTableBytes()).isGreaterThan(40_000 * 5_000L);
  }

  @ParameterizedTest
  @ValueSource(longs = {2L << 30, 6L << 30, 64L << 30})
  void sharesAtTheirLimitsAddUpToLessThanTheHeap(long heapBytes) {
    var budget = new HeapBudget(heapBytes);
    long mapBytes = budget.getMaxMapBytes();
    long tableBytes = budget.getMaxTableBytes();

    long shardBytes = budget.computeShardBytes(mapBytes, tableBytes);

    assertThat(shardBytes).isPositive();
    assertThat(mapBytes + tableBytes + shardBytes + HttpCall.computeMaxResponseBytes(heapBytes))
        .isLessThan(heapBytes);
  }
}
