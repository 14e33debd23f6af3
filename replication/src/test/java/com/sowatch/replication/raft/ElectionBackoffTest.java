package com.sowatch.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ElectionBackoffTest {
  @ParameterizedTest
  @CsvSource({"2, 500, 1000", "200, 500, 1000", "500, 2000, 4000", "60000, 4000, 4000"})
  void timeoutFollowsTheSyncDurationAndThenDoubles(int syncMs, int firstMs, int secondMs) {
    var backoff =
        new ElectionBackoff(Duration.ofMillis(500), () -> Duration.ofMillis(syncMs), _ -> {});
    backoff.recordLeader();

    assertThat(backoff.recordElection(2)).hasMillis(firstMs);
    assertThat(backoff.recordElection(3)).hasMillis(secondMs);
  }
}
