package com.sowatch.tracker.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.tracker.udp.LocalEndpoint;
import org.junit.jupiter.api.Test;

class JitWarmUpTest {
  /** Refused exchanges would leave the ranking in the interpreter. */
  @Test
  void syntheticViewersGetListsWithoutUsingTheSocket() {
    assertThat(
            new JitWarmUp(new LocalEndpoint(null, Endpoint.fromIpv4(1, 1)))
                .runExchanges(() -> true))
        .isGreaterThan(5_000);
  }
}
