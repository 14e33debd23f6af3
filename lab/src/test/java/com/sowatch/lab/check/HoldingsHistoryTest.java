package com.sowatch.lab.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Holding;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HoldingsHistoryTest {
  private static final class Version {
    final RangeSet items;
    long supersededMs = Long.MAX_VALUE;

    Version(RangeSet items) {
      this.items = items;
    }
  }

  @Test
  void answersLikeAListOfWholeVersions() {
    var random = new SplittableRandom(1);
    var history = new HoldingsHistory();
    List<List<Version>> expected = List.of(new ArrayList<>(), new ArrayList<>());
    for (long nowMs = 0; nowMs < 10_000_000; nowMs += 500 * random.nextInt(4)) {
      int shardId = random.nextInt(expected.size());
      List<Version> versions = expected.get(shardId);
      RangeSet items = versions.isEmpty() ? RangeSet.EMPTY : versions.getLast().items;
      int start = random.nextInt(12);
      int end = start + 1 + random.nextInt(5);
      long sinceMs = nowMs - 500 * random.nextInt(20);

      assertThat(history.mayContain(shardId, 7, start, end, sinceMs))
          .isEqualTo(
              versions.stream()
                  .anyMatch(
                      v -> v.supersededMs >= sinceMs && v.items.findNextAbsent(start) >= end));

      if (versions.isEmpty() || random.nextBoolean()) {
        items = random.nextBoolean() ? items.addRange(start, end) : items.removeRange(start, end);
        versions.add(new Version(items));
        history.onSent(shardId, List.of(new Holding(7, items)));
      } else {
        acknowledgeLatest(versions, nowMs);
        history.onAcknowledged(shardId, List.of(new Holding(7, items)), nowMs);
      }
    }
  }

  private static void acknowledgeLatest(List<Version> versions, long nowMs) {
    for (Version version : versions.subList(0, versions.size() - 1)) {
      version.supersededMs = Math.min(version.supersededMs, nowMs);
    }
    versions.removeIf(version -> version.supersededMs < nowMs - 2L * Timing.REPLY_TIMEOUT_MS);
  }
}
