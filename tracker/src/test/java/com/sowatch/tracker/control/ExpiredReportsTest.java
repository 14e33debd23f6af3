package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.sowatch.protocol.Endpoint;
import com.sowatch.replication.Messenger;
import java.net.InetAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What a tracker answers once a retired tracker or a witness has stopped reporting. */
class ExpiredReportsTest {
  private final ManualTicker ticker = new ManualTicker();
  private final NodeRpc rpc = new NodeRpc(new LoopbackMessenger());

  private static final class ManualTicker extends Ticker {
    volatile long nowNs;

    @Override
    public long read() {
      return nowNs;
    }
  }

  private static final class LoopbackMessenger implements Messenger {
    final Map<String, Handler> handlers = new ConcurrentHashMap<>();

    @Override
    public void registerHandler(String name, Handler handler) {
      handlers.put(name, handler);
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(
        int nodeId, String name, byte[] request, Duration timeout) {
      return CompletableFuture.completedFuture(handlers.get(name).handleRequest(0, request).join());
    }
  }

  @AfterEach
  void closeRpc() {
    rpc.close();
  }

  @Test
  void warningEndsAfterTheRetiredTrackerHasStopped() {
    var retiredNodes = new RetiredNodes(rpc, ticker);
    Endpoint address = Endpoint.parse("127.0.0.1:4");
    URI url = URI.create("http://" + address);
    retiredNodes.notifyMembers(
        new TrackerNode(4, TrackerNode.State.ACTIVE, null, address, List.of(address), null, url),
        List.of(1));
    assertThat(retiredNodes.listWarnings()).singleElement().asString().contains("node_id 4");

    ticker.nowNs = Duration.ofSeconds(6).toNanos();

    assertThat(retiredNodes.listWarnings()).isEmpty();
  }

  @Test
  void remainingWitnessCountsAfterAnotherHasStopped() {
    var probe = new ClockProbe(rpc, ticker);
    probe.recordWitness(InetAddress.ofLiteral("127.0.0.1"), 0);
    ticker.nowNs = Duration.ofMinutes(1).toNanos();
    probe.recordWitness(InetAddress.ofLiteral("127.0.0.2"), 0);
    assertThat(probe.readWitnessClocks()).hasSize(2);

    ticker.nowNs = Duration.ofSeconds(150).toNanos();

    assertThat(probe.readWitnessClocks()).hasSize(1);
  }
}
