package com.sowatch.tracker.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RefusalRateLimiterTest {
  private final RefusalRateLimiter limiter = new RefusalRateLimiter();

  @Test
  void oneViewerGetsItsRateAndItsBurst() {
    assertThat(LongStream.range(0, 10_000).filter(nowMs -> limiter.tryChargeExchange(1, nowMs)))
        .hasSize(20 * (10 + 5));
  }

  @Test
  void withdrawalForACrowdLosesNoExchange() {
    assertThat(LongStream.range(0, 500_000).allMatch(id -> limiter.tryChargeExchange(id, id / 50)))
        .isTrue();
  }
}
