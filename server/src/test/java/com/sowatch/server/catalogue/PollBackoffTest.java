package com.sowatch.server.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.http.HttpError;
import java.time.Duration;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PollBackoffTest {
  private static final HttpError OVERLOAD = HttpError.createOverloadError("no slot is free");

  private final PollBackoff backoff = new PollBackoff();

  @Test
  void delayStartsAtRetryAfterAndGrowsToThePollInterval() {
    assertThat(backoff.computeDelayMs(OVERLOAD)).isBetween(2_000L, 3_000L);

    LongSummaryStatistics delays =
        LongStream.generate(() -> backoff.computeDelayMs(OVERLOAD)).limit(200).summaryStatistics();

    assertThat(delays.getMin()).isGreaterThanOrEqualTo(2_000);
    assertThat(delays.getMax()).isBetween(4_000L, 5_000L);
    backoff.recordSuccess();
    assertThat(backoff.computeDelayMs(OVERLOAD)).isBetween(2_000L, 3_000L);
  }

  @Test
  void noRetryAfterDelaysAWithdrawal() {
    assertThat(backoff.computeDelayMs(OVERLOAD.withRetryDelay(Duration.ofHours(1))))
        .isBetween(3_000L, 5_000L);
  }

  @Test
  void outageAddsNoDelay() {
    assertThat(backoff.computeDelayMs(new HttpError(503, "no tracker could answer"))).isZero();
  }
}
