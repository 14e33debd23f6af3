package com.sowatch.tracker.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.protocol.Endpoint;
import com.sowatch.source.net.UdpSocket;
import com.sowatch.source.runtime.MonotonicClock;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SocketThreadTest {
  private static final InetSocketAddress ANY_LOOPBACK_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, UdpSocket.createIoHandlerFactory());
  private final BlockingQueue<SocketThread.Read> reads = new LinkedBlockingQueue<>();
  private DatagramSocket client;
  private ServingPort port;
  private SocketThread thread;

  @BeforeEach
  void completeFirstRead() throws Exception {
    client = new DatagramSocket(ANY_LOOPBACK_PORT);
    client.setSoTimeout(10_000);
    port = new ServingPort(loops.next(), ANY_LOOPBACK_PORT);
    thread = new SocketThread(port, new DataPlaneMetrics(), reads::add);
    thread.startReceiving();
    sendDatagram(1);
    assertThat(takeRead().datagrams().getFirst().content().get()).isEqualTo((byte) 1);
  }

  @AfterEach
  void stopLoop() {
    client.close();
    loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void sendsResponsesButReadsOnlyOnRequest() throws Exception {
    sendDatagram(2);
    Endpoint recipient =
        Endpoint.fromSocketAddress((InetSocketAddress) client.getLocalSocketAddress());
    for (int i = 0; i < 2; i++) {
      thread.sendDatagrams(
          List.of(new SocketThread.Datagram(ByteBuffer.allocate(3), recipient, port.mainSocket)));
      var response = new DatagramPacket(new byte[8], 8);
      client.receive(response);
      assertThat(response.getLength()).isEqualTo(3);
    }
    assertThat(reads).isEmpty();

    thread.requestRead();
    assertThat(takeRead().datagrams().getFirst().content().get()).isEqualTo((byte) 2);
  }

  @Test
  void backdatesReadByItsDelay() throws Exception {
    var unblocked = new CompletableFuture<Boolean>();
    port.execute(unblocked::join);
    sendDatagram(2);
    thread.requestRead();
    long requestedMs = MonotonicClock.readMs();
    await().until(() -> MonotonicClock.readMs() >= requestedMs + 200);
    unblocked.complete(true);

    SocketThread.Read read = takeRead();
    assertThat(MonotonicClock.readMs() - read.undelayedMs()).isGreaterThanOrEqualTo(200);
  }

  private void sendDatagram(int content) throws IOException {
    client.send(new DatagramPacket(new byte[] {(byte) content}, 1, port.getLocalAddress()));
  }

  private SocketThread.Read takeRead() throws InterruptedException {
    SocketThread.Read read = reads.poll(10, TimeUnit.SECONDS);
    assertThat(read).isNotNull();
    assertThat(read.datagrams()).hasSize(1);
    return read;
  }
}
