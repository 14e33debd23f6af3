package com.sowatch.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JoinRateCacheTest {
  private static final JoinRates RATES = new JoinRates(Map.of(3, 200.0));

  private final JoinRateCache cache =
      new JoinRateCache(this::fetchRates, Runnable::run, () -> this.nowMs);
  private long nowMs;
  private int fetchCount;
  private boolean areTrackersDown;

  @Test
  void manyRequestsShareFewFetches() {
    for (; nowMs < 1_000; nowMs++) {
      assertThat(cache.getRates()).isEqualTo(RATES);
    }

    assertThat(fetchCount).isEqualTo(4);
  }

  @Test
  void ratesOfSilentTrackersExpire() {
    cache.getRates();
    areTrackersDown = true;

    nowMs = 9_000;
    assertThat(cache.getRates()).isEqualTo(RATES);
    nowMs = 10_000;
    assertThat(cache.getRates()).isEqualTo(JoinRates.OPEN);
  }

  private JoinRates fetchRates() throws IOException {
    fetchCount++;
    if (areTrackersDown) {
      throw new IOException("no tracker answers");
    }
    return RATES;
  }
}
