package com.sowatch.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrackerDirectoryTest {
  @Test
  void fallbacksVisitEveryShardOnce() {
    TrackerDirectory directory = createDirectory(12);
    assertThat(IntStream.range(0, 12).map(rank -> directory.findShard(77, rank)).distinct())
        .hasSize(12);
  }

  @Test
  void addedShardTakesItsShareAndMovesNothingElse() {
    TrackerDirectory before = createDirectory(12);
    TrackerDirectory after = createDirectory(13);
    int[] newShardIds =
        IntStream.range(0, 13_000)
            .filter(id -> before.findShard(id, 0) != after.findShard(id, 0))
            .map(id -> after.findShard(id, 0))
            .toArray();
    assertThat(newShardIds).hasSizeBetween(900, 1_100).containsOnly(12);
  }

  private static TrackerDirectory createDirectory(int shardCount) {
    return new TrackerDirectory(
        1, Collections.nCopies(shardCount, List.of(Endpoint.fromIpv4(1, 1))));
  }
}
