package com.sowatch.tracker.shard;

import static com.sowatch.tracker.shard.DataPlaneCluster.ANY_LOOPBACK_PORT;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.runtime.ShardRuntime;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.source.net.UdpSocket;
import com.sowatch.tracker.shard.DataPlaneMetrics.DropCause;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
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
    thread = new ServingThread(node, loop, new ServingPort(loop, ANY_LOOPBACK_PORT));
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

  /** The datagrams are malformed, so each one that is handled counts as a rejection. */
  private long countDequeuedAfterReads(int datagramCount)
      throws ExecutionException, InterruptedException {
    return loop.submit(
            () -> {
              var request =
                  new SocketThread.Request(
                      ByteBuffer.allocate(1),
                      Endpoint.fromSocketAddress(ANY_LOOPBACK_PORT),
                      null,
                      thread.readMs());
              for (int count = datagramCount; count > 0; count -= FULL_READ_COUNT) {
                thread.handleRead(
                    new SocketThread.Read(
                        Collections.nCopies(Math.min(count, FULL_READ_COUNT), request)));
              }
              return node.metrics.getDropCount(DropCause.SATURATED)
                  + Stream.of(RejectionCause.values())
                      .mapToLong(node.metrics.getRejections()::getCount)
                      .sum();
            })
        .get();
  }
}
