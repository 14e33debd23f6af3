package com.sowatch.source.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class UdpSocketBacklogTest {
  /** More than one system call returns, and few enough for Linux's default receive buffer. */
  private static final int BACKLOG_COUNT = 200;

  /** A tracker stops reading until its next batch once it has handled a short run. */
  @Test
  void readCompletesOnlyAfterTheWholeBacklog() throws Exception {
    var loops = new MultiThreadIoEventLoopGroup(1, UdpSocket.createIoHandlerFactory());
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var firstRunLength = new CompletableFuture<Integer>();
    try (UdpSocket socket = UdpSocket.bind(loops.next(), address, UdpSocket.Capacity.LARGE);
        DatagramChannel sender = DatagramChannel.open()) {
      for (int i = 0; i < BACKLOG_COUNT; i++) {
        sender.send(ByteBuffer.allocate(1), socket.getLocalAddress());
      }

      socket.startReceiving(
          new UdpSocket.Receiver() {
            private int datagramCount;

            @Override
            public void onDatagram(ByteBuffer datagram, InetSocketAddress origin) {
              datagramCount++;
            }

            @Override
            public void onReadComplete() {
              firstRunLength.complete(datagramCount);
            }
          });

      assertThat(firstRunLength.get(30, TimeUnit.SECONDS)).isEqualTo(BACKLOG_COUNT);
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }
}
