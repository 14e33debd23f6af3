package com.sowatch.source.net;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.TrackerDirectory;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class UdpCheckTest {
  private static final List<Endpoint> REPLICAS =
      Stream.of(1, 2, 3)
          .map(port -> Endpoint.fromAddress(InetAddress.getLoopbackAddress(), port))
          .toList();

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<Endpoint> probedTrackers = new ArrayList<>();
  private int failureCount;
  private long nowMs;
  private final UdpCheck check =
      new UdpCheck(channel.eventLoop(), probedTrackers::add, () -> failureCount++);

  @BeforeEach
  void sendExchange() {
    channel.freezeTime();
    check.setDirectory(new TrackerDirectory(1, List.of(REPLICAS)));
    check.scheduleCheck(0, REPLICAS.get(0), nowMs);
  }

  @Test
  void silenceOfFourMoreDatagramsFailsBeforeTheExchangeTimesOut() {
    runFor(2_200);
    assertThat(probedTrackers).hasSize(4).startsWith(REPLICAS.get(1), REPLICAS.get(2));
    assertThat(failureCount).isZero();

    runFor(50);

    assertThat(failureCount).isOne();
  }

  @Test
  void deadLeaderCostsOneProbeAndNoFallback() {
    runFor(1_100);
    check.cancelCheck();

    check.scheduleCheck(0, REPLICAS.get(0), nowMs);
    runFor(10_000);

    assertThat(probedTrackers).containsExactly(REPLICAS.get(1));
    assertThat(failureCount).isZero();
  }

  @Test
  void promptReplyCostsNoProbeAndAllowsTheNextCheck() {
    runFor(900);
    check.cancelCheck();
    runFor(10_000);
    assertThat(probedTrackers).isEmpty();

    check.scheduleCheck(0, REPLICAS.get(0), nowMs);
    runFor(2_250);

    assertThat(failureCount).isOne();
  }

  private void runFor(int durationMs) {
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs += 50) {
      channel.advanceTimeBy(50, TimeUnit.MILLISECONDS);
      channel.runScheduledPendingTasks();
    }
  }
}
