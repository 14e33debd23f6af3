package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.Sender;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;
import com.sowatch.source.TrackerTransport;
import com.sowatch.source.UploadGate;
import java.util.ArrayList;
import java.util.List;

/** A process of a {@link TestCluster}. It is polled only when its agent's contract requires it. */
abstract class TestNode implements Sender, TrackerTransport {
  static final int UPLOAD_PORT = 8_000;

  final TestCluster cluster;
  final List<Exchange> sentExchanges = new ArrayList<>();
  int slotCount;
  long incarnation;
  UploadGate gate;
  int uploadBytesPerMs = 1_000;

  /** Shared by its uploads. */
  int uplinkBytesPerMs = Integer.MAX_VALUE;

  /** Above 0, each new connection to it needs a handshake and slow start. */
  int roundTripMs;

  boolean isCorrupt;
  boolean isCrashed;

  /** Whether it answers every request with {@code OVERLOADED}. */
  boolean isOverloaded;

  private final long peerId;
  private long nextPollMs = Long.MAX_VALUE;

  TestNode(TestCluster cluster, long peerId, int slotCount) {
    this.cluster = cluster;
    this.peerId = peerId;
    this.slotCount = slotCount;
    incarnation = cluster.random.nextLong();
    gate = new UploadGate(incarnation, slotCount);
  }

  @Override
  public final long getPeerId() {
    return peerId;
  }

  @Override
  public final Endpoint getAddress() {
    return Endpoint.fromIpv4((240 << 24) + (int) peerId, UPLOAD_PORT);
  }

  @Override
  public final void send(Endpoint tracker, Exchange exchange) {
    sentExchanges.add(exchange);
    cluster.sendExchange(this, tracker, exchange);
  }

  final void receiveReply(Reply reply) {
    if (!isCrashed) {
      cluster.checker.onReplyReceived(this, reply, cluster.nowMs);
      handleReply(reply);
      poll();
    }
  }

  /** Starts a new process with the same id and durable state. */
  final void restart() {
    isCrashed = false;
    incarnation = cluster.random.nextLong();
    gate = new UploadGate(incarnation, slotCount);
    restartAgent();
    poll();
  }

  final void poll() {
    if (isCrashed) {
      return;
    }
    long timeMs = pollAgent();
    assertThat(timeMs).as("next poll time").isGreaterThan(cluster.nowMs);
    if (timeMs != nextPollMs && timeMs != Long.MAX_VALUE) {
      cluster.scheduleEvent(
          timeMs,
          () -> {
            if (nextPollMs == timeMs) {
              poll();
            }
          });
    }
    nextPollMs = timeMs;
  }

  abstract boolean containsPiece(int titleId, int piece);

  abstract void handleReply(Reply reply);

  abstract void restartAgent();

  abstract long pollAgent();
}
