package com.sowatch.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class JoinShareCacheTest {
  private static final JoinShares SHARES = new JoinShares(Map.of(3, 0.25));

  private final JoinShareCache cache =
      new JoinShareCache(this::fetchShares, Runnable::run, () -> this.nowMs);
  private long nowMs;
  private int fetchCount;
  private boolean areTrackersDown;

  @Test
  void manyRequestsShareFewFetches() {
    for (; nowMs < 1_000; nowMs++) {
      assertThat(cache.getShares()).isEqualTo(SHARES);
    }

    assertThat(fetchCount).isEqualTo(4);
  }

  @Test
  void sharesOfSilentTrackersExpire() {
    cache.getShares();
    areTrackersDown = true;

    nowMs = 9_000;
    assertThat(cache.getShares()).isEqualTo(SHARES);
    nowMs = 10_000;
    assertThat(cache.getShares()).isEqualTo(JoinShares.OPEN);
  }

  @Test
  void onlyTheExcessOfAnOverloadedShardIsDelayed() {
    var random = new SplittableRandom(1);

    int[] delaysMs =
        IntStream.range(0, 1_000).map(_ -> SHARES.drawJoinDelayMs(3, random)).toArray();

    assertThat(IntStream.of(delaysMs).filter(delayMs -> delayMs > 0))
        .hasSizeBetween(700, 800)
        .allMatch(delayMs -> delayMs >= 5_000 && delayMs <= 15_000);
    assertThat(SHARES.drawJoinDelayMs(2, random)).isZero();
  }

  private JoinShares fetchShares() throws IOException {
    fetchCount++;
    if (areTrackersDown) {
      throw new IOException("no tracker answers");
    }
    return SHARES;
  }
}
