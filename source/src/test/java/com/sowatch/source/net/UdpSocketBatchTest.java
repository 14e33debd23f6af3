package com.sowatch.source.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class UdpSocketBatchTest {
  private static final int DATAGRAM_BYTES = 256;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchArrivesAsSeparateDatagrams(boolean isNio) throws Exception {
    byte[] batch = new byte[32 * DATAGRAM_BYTES];
    new Random(1).nextBytes(batch);
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var loops =
        new MultiThreadIoEventLoopGroup(
            1, isNio ? NioIoHandler.newFactory() : UdpSocket.createIoHandlerFactory());
    try (var receiver = new DatagramSocket(address);
        var sender = UdpSocket.bind(loops.next(), address, UdpSocket.Capacity.SMALL)) {
      receiver.setSoTimeout(30_000);
      var recipient = (InetSocketAddress) receiver.getLocalSocketAddress();
      loops.execute(() -> {
        sender.writeBatch(ByteBuffer.wrap(batch), DATAGRAM_BYTES, recipient);
        sender.flush();
      });

      for (int index = 0; index < batch.length; index += DATAGRAM_BYTES) {
        var packet = new DatagramPacket(new byte[batch.length], batch.length);
        receiver.receive(packet);
        assertThat(Arrays.copyOf(packet.getData(), packet.getLength()))
            .isEqualTo(Arrays.copyOfRange(batch, index, index + DATAGRAM_BYTES));
      }
    } finally {
      loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
    }
  }
}
