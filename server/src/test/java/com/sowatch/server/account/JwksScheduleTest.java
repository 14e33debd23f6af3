package com.sowatch.server.account;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.server.account.JwksSchedule.Outcome;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JwksScheduleTest {
  private static final long DAY_MS = 86_400_000;

  private final JwksSchedule schedule = new JwksSchedule(0);

  /** The limiter counts refused requests too, and answers 503. */
  @ParameterizedTest
  @CsvSource({"3, 60000", "5, 60000", "14, 60000", "50, 600000", "150, 3600000"})
  void forgedTokensProveNoOutage(int maxRequestCount, long windowMs) {
    Deque<Long> requestTimesMs = new ArrayDeque<>();
    var random = new SplittableRandom(1);
    long nowMs = 0;
    while (nowMs < 2 * DAY_MS) {
      long pauseMs = nowMs < DAY_MS || random.nextInt(4) > 0 ? 0 : random.nextLong(60_000);
      nowMs = schedule.getNextFetchMs() + pauseMs;
      long startMs = nowMs - windowMs;
      requestTimesMs.removeIf(timeMs -> timeMs <= startMs);
      requestTimesMs.add(nowMs);
      if (requestTimesMs.size() > maxRequestCount) {
        schedule.recordFailure(nowMs);
      } else {
        schedule.recordSuccess(nowMs);
      }

      assertThat(schedule.getOutcome()).isNotEqualTo(Outcome.OUTAGE);
    }
  }

  @Test
  void outageIsProvenWithinAMinuteOfTheFirstFailure() {
    for (int count = 0; count < 10; count++) {
      schedule.recordSuccess(schedule.getNextFetchMs());
    }
    long failureMs = schedule.getNextFetchMs();
    schedule.recordFailure(failureMs);
    assertThat(schedule.getNextFetchMs()).isEqualTo(failureMs + 60_000);

    for (int count = 0; count < 100; count++) {
      schedule.recordFailure(schedule.getNextFetchMs());
      assertThat(schedule.getOutcome()).isEqualTo(Outcome.OUTAGE);
    }
  }

  @Test
  void expiredTokensDelayNoNewKey() {
    for (long nowMs = 0; nowMs < DAY_MS; nowMs += 1_000) {
      if (schedule.isOutcomeStale(nowMs)) {
        schedule.recordSuccess(nowMs);
      }
      assertThat(schedule.getNextFetchMs()).isLessThanOrEqualTo(nowMs + 1_000);
    }
  }
}
