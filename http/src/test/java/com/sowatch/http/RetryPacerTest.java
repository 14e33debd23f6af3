package com.sowatch.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RetryPacerTest {
  private long nowSecond;
  private final RetryPacer pacer = new RetryPacer(() -> TimeUnit.SECONDS.toNanos(nowSecond));

  @Test
  void onlyFrequentFailuresGetARetryTime() {
    for (int index = 0; index < RetryPacer.MAX_UNPACED_FAILURES_PER_SECOND; index++) {
      assertThat(findRetryDelay(503)).isZero();
    }

    assertThat(findRetryDelay(503)).isPositive();
    assertThat(findRetryDelay(400)).isZero();
    nowSecond++;
    assertThat(findRetryDelay(503)).isPositive();
    nowSecond++;
    assertThat(findRetryDelay(503)).isZero();
  }

  private Duration findRetryDelay(int status) {
    return HttpError.findRetryDelay(pacer.paceFailure(new HttpError(status, "failure")));
  }
}
