package com.sowatch.source.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class UdpSocketTest {
  /** More than one system call reads, and less than the smallest usual receive buffer holds. */
  private static final int DATAGRAM_COUNT = 150;

  /** A tracker stops reading for a while once its socket is drained. */
  @Test
  void isDrainedOnlyWhenNoDatagramIsWaiting() throws Exception {
    var loops = new MultiThreadIoEventLoopGroup(1, UdpSocket.createIoHandlerFactory());
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var socket = UdpSocket.bind(loops.next(), address, UdpSocket.Capacity.LARGE);
        var sender = new DatagramSocket(address)) {
      for (int i = 0; i < DATAGRAM_COUNT; i++) {
        sender.send(new DatagramPacket(new byte[1], 1, socket.getLocalAddress()));
      }
      var countWhenDrained = new CompletableFuture<Integer>();

      socket.startReceiving(
          new UdpSocket.Receiver() {
            private int receivedCount;

            @Override
            public void onDatagram(ByteBuffer datagram, InetSocketAddress origin) {
              receivedCount++;
            }

            @Override
            public void onReadComplete(boolean isDrained) {
              if (isDrained) {
                countWhenDrained.complete(receivedCount);
              }
            }
          });

      assertThat(countWhenDrained.get(30, TimeUnit.SECONDS)).isEqualTo(DATAGRAM_COUNT);
    } finally {
      loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).sync();
    }
  }
}
