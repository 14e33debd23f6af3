package com.sowatch.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JraftNodeTest {
  @ParameterizedTest
  @CsvSource({"500, 125", "2000, 500", "2001, 400", "60000, 500"})
  void heartbeatIntervalIsBounded(int timeoutMillis, int expectedIntervalMillis) {
    assertThat(timeoutMillis / JraftNode.computeHeartbeatFactor(timeoutMillis))
        .isEqualTo(expectedIntervalMillis);
  }
}
