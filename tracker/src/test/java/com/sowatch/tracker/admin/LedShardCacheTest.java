package com.sowatch.tracker.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class LedShardCacheTest {
  private static final Duration LIFETIME = Duration.ofSeconds(2);

  private List<Integer> ledShardIds = List.of(0, 2);
  private long nowNs;
  private final LedShardCache<String> cache =
      new LedShardCache<>(() -> ledShardIds, ids -> ids + " at " + nowNs, LIFETIME, () -> nowNs);

  @Test
  void valueIsSharedForItsLifetime() {
    cache.getValue();

    nowNs = LIFETIME.toNanos() - 1;
    assertThat(cache.getValue()).isEqualTo("[0, 2] at 0");
    nowNs++;
    assertThat(cache.getValue()).isEqualTo("[0, 2] at " + nowNs);
  }

  @Test
  void changeOfLeadershipInvalidatesTheValue() {
    cache.getValue();

    for (List<Integer> shardIds : List.<List<Integer>>of(List.of(2), List.of(1), List.of())) {
      ledShardIds = shardIds;
      assertThat(cache.getValue()).isEqualTo(shardIds + " at 0");
    }
  }
}
