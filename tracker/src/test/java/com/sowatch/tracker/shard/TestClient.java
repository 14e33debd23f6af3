package com.sowatch.tracker.shard;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.source.net.ReplyListener;
import com.sowatch.source.net.UdpTrackerTransport;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A blocking client of shard 0 on the real UDP transport. */
final class TestClient implements ReplyListener, AutoCloseable {
  static final int TITLE_ID = 7;
  static final Demand DEMAND = new Demand(TITLE_ID, 0, 1, 1, 0, false, false);
  static final Holding HOLDING = new Holding(TITLE_ID, RangeSet.of(0, 10));
  static final Offer OFFER =
      new Offer(8080, 1, 1, 0, 0, new HoldingsUpdate(0, 1, true, List.of(HOLDING)));

  final Credential credential;
  final AtomicInteger credentialRejectionCount = new AtomicInteger();
  private final EventLoopGroup loops;
  private final UdpTrackerTransport transport;
  private final Map<Long, Reply> replies = new ConcurrentHashMap<>();
  private Stamp stamp = Stamp.NONE;
  private long sequence;

  TestClient(Credential credential) throws IOException {
    this.credential = credential;
    // Other clients use epoll where it exists, so this covers the other kind of event loop.
    loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    transport =
        new UdpTrackerTransport(loops.next(), DataPlaneCluster.ANY_LOOPBACK_PORT, credential, this);
  }

  Exchange createExchange(Purpose purpose, @Nullable Offer offer) {
    Demand demand = purpose.isListRequest() ? DEMAND : null;
    return new Exchange(0, 1, ++sequence, purpose, stamp, 1, offer, demand, Usage.NONE, 0);
  }

  void setAccessPass(@Nullable AccessPass pass) {
    transport.setAccessPass(pass);
  }

  void send(Endpoint tracker, Exchange exchange) {
    loops.execute(() -> transport.send(tracker, exchange));
  }

  /** Retransmits {@code exchange} until it has a reply. */
  Reply callTracker(Endpoint tracker, Exchange exchange) {
    AtomicInteger pollCount = new AtomicInteger();
    return DataPlaneCluster.waitForValue(
        "a reply",
        () -> {
          if (pollCount.getAndIncrement() % 100 == 0) {
            send(tracker, exchange);
          }
          return replies.remove(exchange.sequence());
        });
  }

  /** Sends new exchanges to the current leader until one is acknowledged with a fresh echo. */
  Reply callLeader(DataPlaneCluster cluster, Purpose purpose, @Nullable Offer offer) {
    return DataPlaneCluster.waitForValue(
        "an acknowledgement",
        () -> {
          Reply reply =
              callTracker(cluster.waitForLeader().getEndpoint(), createExchange(purpose, offer));
          Acknowledgement acknowledgement = reply.acknowledgement();
          stamp = acknowledgement == null ? reply.refusal().stamp() : acknowledgement.stamp();
          return acknowledgement != null && acknowledgement.isEchoFresh() ? reply : null;
        });
  }

  List<Reply> getUnreadReplies() {
    return List.copyOf(replies.values());
  }

  @Override
  public void onReply(Reply reply) {
    replies.put(reply.sequence(), reply);
  }

  @Override
  public void onCredentialRejected() {
    credentialRejectionCount.incrementAndGet();
  }

  @Override
  public void close() {
    transport.close();
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
  }
}
