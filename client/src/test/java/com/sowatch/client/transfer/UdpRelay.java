package com.sowatch.client.transfer;

import com.sowatch.protocol.Endpoint;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.locks.LockSupport;

/** A NAT on loopback, for one client and one server. */
final class UdpRelay implements AutoCloseable {
  private final DatagramSocket inside = new DatagramSocket(0, InetAddress.getLoopbackAddress());
  private final StringBuffer traffic = new StringBuffer();
  private final Endpoint server;
  private volatile DatagramSocket outside;
  private volatile SocketAddress client;
  private volatile boolean isSlow;

  UdpRelay(Endpoint server) throws IOException {
    this.server = server;
    changeMapping();
    Thread.ofPlatform().daemon().start(() -> relayPackets(inside));
  }

  Endpoint getEndpoint() {
    return Endpoint.fromAddress(inside.getLocalAddress(), inside.getLocalPort());
  }

  /** Returns all relayed bytes, as Latin-1. */
  String getTraffic() {
    return traffic.toString();
  }

  /** While it is slow, a piece takes over 30 s. */
  void setSlow(boolean isNowSlow) {
    isSlow = isNowSlow;
  }

  /** Gives the client another outside port. */
  void changeMapping() throws IOException {
    DatagramSocket previous = outside;
    DatagramSocket next = new DatagramSocket(0, InetAddress.getLoopbackAddress());
    next.setReceiveBufferSize(16_384);
    outside = next;
    Thread.ofPlatform().daemon().start(() -> relayPackets(next));
    if (previous != null) {
      previous.close();
    }
  }

  @Override
  public void close() {
    inside.close();
    outside.close();
  }

  private void relayPackets(DatagramSocket socket) {
    while (!socket.isClosed()) {
      var packet = new DatagramPacket(new byte[1_500], 1_500);
      try {
        socket.receive(packet);
        traffic.append(
            new String(packet.getData(), 0, packet.getLength(), StandardCharsets.ISO_8859_1));
        if (socket.equals(inside)) {
          client = packet.getSocketAddress();
          packet.setSocketAddress(server.toSocketAddress());
          outside.send(packet);
        } else {
          packet.setSocketAddress(client);
          inside.send(packet);
          LockSupport.parkNanos(isSlow ? 20_000_000 : 0);
        }
      } catch (IOException _) {
        // A socket was closed, and the packet is lost.
      }
    }
  }
}
