package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Exchange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RestartHoldTest extends ClusterFixture {
  @ParameterizedTest
  @CsvSource({"0, 47000", "30000, 17000", "47000, 0", "3600000, 0"})
  void holdLastsWhatTheTimeOfflineLeavesOfIt(long offlineMs, long expectedHoldMs) {
    TestViewer peer = cluster.addViewer(1);
    peer.offlineMs = offlineMs;
    peer.restart();
    long startMs = cluster.nowMs;
    peer.play(TITLE, 0);

    cluster.runUntil(() -> peer.sentExchanges.stream().anyMatch(RestartHoldTest::hasBudget));

    assertThat(cluster.nowMs - startMs).isBetween(expectedHoldMs, expectedHoldMs + 12_000);
  }

  private static boolean hasBudget(Exchange exchange) {
    return exchange.offer() != null && exchange.offer().budget() > 0;
  }
}
