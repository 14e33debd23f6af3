package com.sowatch.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardPolicyTest {
  private static final int ID_COUNT = 40_000;

  /** Has the hash code of an id, and counts the elements that a lookup compares it with. */
  private static final class CountingKey {
    private final int id;
    private int comparisonCount;

    CountingKey(int id) {
      this.id = id;
    }

    @Override
    public int hashCode() {
      return id;
    }

    @Override
    public boolean equals(Object other) {
      comparisonCount++;
      return this == other;
    }
  }

  @Test
  void lookupAmongConsecutiveTitleIdsComparesFewElements() {
    Set<Integer> ids = IntStream.range(0, ID_COUNT).boxed().collect(Collectors.toSet());

    assertThat(
            countMaxComparisons(ShardPolicy.DEFAULT.withWithdrawnTitleIds(ids).withdrawnTitleIds()))
        .isLessThan(200);
    assertThat(
            countMaxComparisons(
                PeerPolicy.DEFAULT.withServerOnlyTitleIds(ids).serverOnlyTitleIds()))
        .isLessThan(200);
  }

  private static int countMaxComparisons(Set<?> ids) {
    int maxCount = 0;
    for (int id = ID_COUNT; id < 4 * ID_COUNT; id += 97) {
      var key = new CountingKey(id);
      assertThat(ids.contains(key)).isFalse();
      maxCount = Math.max(maxCount, key.comparisonCount);
    }
    return maxCount;
  }
}
