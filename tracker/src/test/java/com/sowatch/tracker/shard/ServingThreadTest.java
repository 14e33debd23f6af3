package com.sowatch.tracker.shard;

import static com.sowatch.tracker.shard.DataPlaneCluster.ANY_LOOPBACK_PORT;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.runtime.ShardRuntime;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.source.net.UdpSocket;
import com.sowatch.tracker.shard.DataPlaneMetrics.DropCause;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.io.IOException;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Calls a serving thread as its socket would, in one task of its loop, so that no timer runs. */
class ServingThreadTest {
  private static final int FULL_READ_COUNT = UdpSocket.Capacity.LARGE.getMaxReadCount();

  private final NodeState node =
      new NodeState(new DataPlaneSettings(ANY_LOOPBACK_PORT, 1, null, 20), KeyRing.generate());
  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, UdpSocket.createIoHandlerFactory());
  private final EventLoop loop = loops.next();
  private ServingThread thread;

  @BeforeEach
  void createThread() throws IOException {
    thread = new ServingThread(node, loop, loop, new ServingPort(loop, ANY_LOOPBACK_PORT));
  }

  @AfterEach
  void stopLoop() {
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void handlesNothingWhileReadsAreFull() throws Exception {
    assertThat(countDequeuedAfterReads(3 * FULL_READ_COUNT)).isZero();
  }

  @Test
  void handlesDatagramsOnceSocketIsEmpty() throws Exception {
    assertThat(countDequeuedAfterReads(3 * FULL_READ_COUNT + 1)).isPositive();
  }

  @Test
  void handlesDatagramsOnceQueueIsFull() throws Exception {
    assertThat(countDequeuedAfterReads(ShardRuntime.QUEUE_CAPACITY)).isPositive();
  }

  @Test
  void idleTimeBeforeReadWithoutRequestsIsNoLoad() throws Exception {
    loop.schedule(
            () -> thread.handleRead(new CodecThread.OpenedRead(List.of(), true)),
            450,
            TimeUnit.MILLISECONDS)
        .get();

    assertThat(node.metrics.getBusyMs()[0]).isLessThan(450);
  }

  /** The thread leads no shard, so it refuses each request that it handles. */
  private long countDequeuedAfterReads(int datagramCount)
      throws ExecutionException, InterruptedException {
    return loop.submit(
            () -> {
              Credential credential =
                  node.keyRing.issueCredential(Role.VIEWER, 1, Instant.now().plusSeconds(60), null);
              var sender =
                  new ClientSender.DatagramSender(
                      credential, Endpoint.fromSocketAddress(ANY_LOOPBACK_PORT), null, 0);
              var exchange =
                  new Exchange(
                      0, 1, 1, Purpose.HEARTBEAT, Stamp.NONE, 1, null, null, Usage.NONE, 0);
              var request = new CodecThread.Request(sender, exchange, thread.readMs());
              for (int count = datagramCount; count > 0; count -= FULL_READ_COUNT) {
                thread.handleRead(
                    new CodecThread.OpenedRead(
                        Collections.nCopies(Math.min(count, FULL_READ_COUNT), request),
                        count < FULL_READ_COUNT));
              }
              return node.metrics.getDropCount(DropCause.SATURATED)
                  + node.metrics.getRefusalCount(RefusalReason.NOT_LEADER);
            })
        .get();
  }
}
