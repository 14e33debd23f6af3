package com.sowatch.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.network.TransferMessage;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.TrackerDirectory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class TransferRouterTest {
  private final List<Integer> writtenHosts = new ArrayList<>();

  @Test
  void spreadsOneWriteForEachOfManyHostsOverTwentyMs() {
    TransferRouter.Port port = openPort(100);
    for (int nowMs = 1; nowMs <= 20; nowMs++) {
      sendToOtherHosts(port, 100);
      port.flush(nowMs);
      assertThat(writtenHosts.size()).isLessThanOrEqualTo(5 * nowMs);
    }
    assertThat(writtenHosts)
        .containsExactlyInAnyOrderElementsOf(IntStream.range(1, 100).boxed().toList());

    port.flush(1_000);
    writtenHosts.clear();
    port.flush(2_000);
    assertThat(writtenHosts).as("writes after every batch was sent").isEmpty();
  }

  @Test
  void writesToFewHostsInEveryMillisecond() {
    TransferRouter.Port port = openPort(3);
    sendToOtherHosts(port, 3);
    port.flush(1);
    assertThat(writtenHosts).containsExactlyInAnyOrder(1, 2);
  }

  private TransferRouter.Port openPort(int hostCount) {
    var state = new RunState(new TrackerDirectory(1, List.of(List.of(Endpoint.fromIpv4(1, 1)))));
    return new TransferRouter(0, hostCount, 1, state)
        .openPort(
            0,
            (host, frames) -> {
              writtenHosts.add(host);
              frames.release();
            });
  }

  private static void sendToOtherHosts(TransferRouter.Port port, int hostCount) {
    for (int host = 1; host < hostCount; host++) {
      port.sendMessage(host, new TransferMessage.Limit(host, 0, 0, 0, 1));
    }
  }
}
