package com.sowatch.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.member.Member;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class HolderIndexTest {
  private record Range(HolderIndex.Entry entry, int start, int end) {}

  private final HolderIndex index = new HolderIndex();

  @Property(tries = 30, seed = "2")
  void findsExactlyTheCoveringRangesThroughSplitsAndMerges(@ForAll long seed) {
    var random = new SplittableRandom(seed);
    HolderIndex holders = new HolderIndex();
    List<Range> ranges = new ArrayList<>();
    for (int step = 0; step < 3_000; step++) {
      int start = random.nextInt(100);
      int end = start + 1 + random.nextInt(20);
      if (ranges.isEmpty() || random.nextInt(3_000) > step + 600) {
        ranges.add(
            new Range(
                holders.addRange(
                    createHolder(random.nextLong() >>> random.nextInt(1, 40)), start, end),
                start,
                end));
      } else {
        HolderIndex.Entry entry = ranges.remove(random.nextInt(ranges.size())).entry();
        if (random.nextBoolean()) {
          HolderIndex.removeRange(entry);
        } else {
          HolderIndex.updateRange(entry, start, end);
          ranges.add(new Range(entry, start, end));
        }
      }
      if (step % 20 == 0) {
        Set<HolderIndex.Entry> found = new HashSet<>();
        holders.search(random.nextLong() >>> 1, start, start + 2, (entry, _) -> !found.add(entry));
        assertThat(found)
            .isEqualTo(
                new HashSet<>(
                    ranges.stream()
                        .filter(range -> range.start() <= start && range.end() >= start + 2)
                        .map(Range::entry)
                        .toList()));
      }
    }
  }

  @Test
  void visitsABoundedNumberOfTheNearestRangesInALargeSwarm() {
    for (long i = 0; i < 100_000; i++) {
      index.addRange(createHolder(i << 40), 0, 10);
    }
    List<Long> keys = new ArrayList<>();
    index.search(
        50_000L << 40, 3, 4, (entry, _) -> keys.add(entry.holder.location.localityKey >> 40));

    assertThat(keys)
        .hasSizeLessThan(300)
        .contains(50_000L)
        .allMatch(key -> Math.abs(key - 50_000) < 512);
  }

  @Test
  void findsTheOnlyHolderThatIsAheadInALargeSwarm() {
    for (long i = 0; i < 100_000; i++) {
      index.addRange(createHolder(i << 40), 0, i == 99_000 ? 11 : 10);
    }
    List<Long> keys = new ArrayList<>();
    index.search(0, 10, 11, (entry, _) -> keys.add(entry.holder.location.localityKey >> 40));

    assertThat(keys).containsExactly(99_000L);
  }

  @Test
  void visitsTheRangesBelowTheLimitLowestScoreFirst() {
    for (int end : new int[] {40, 20, 60, 10, 50, 30}) {
      index.addRange(createHolder(end), 0, end);
    }
    List<Long> keys = new ArrayList<>();
    index.search(
        0,
        0,
        1,
        new HolderIndex.Visitor() {
          @Override
          public boolean visitRange(HolderIndex.Entry entry, float score) {
            return keys.add(entry.holder.location.localityKey);
          }

          @Override
          public float scoreRange(HolderIndex.Entry entry, int location, int endPiece) {
            return endPiece / 100f;
          }

          @Override
          public float getScoreLimit() {
            return 0.5f;
          }
        });

    assertThat(keys).containsExactly(10L, 20L, 30L, 40L);
  }

  private static Member createHolder(long localityKey) {
    Member holder = new Member(localityKey, 0);
    holder.location.localityKey = localityKey;
    return holder;
  }
}
