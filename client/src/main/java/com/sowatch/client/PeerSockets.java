package com.sowatch.client;

import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.wire.Punches;
import com.sowatch.source.net.TcpListener;
import com.sowatch.source.net.UdpSocket;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A viewer's sockets, which have the same port number so that one endpoint names both.
 *
 * @param udp carries exchanges, punches and QUIC, so trackers see the mapping that peers need
 * @param tcp accepts viewers that cannot use UDP; null if this viewer never uploads
 */
record PeerSockets(EventLoop eventLoop, UdpSocket udp, @Nullable TcpListener tcp)
    implements AutoCloseable {
  private static final int MAX_BIND_ATTEMPTS = 32;

  /** Leaves the viewer's own router, and expires at the next one. */
  private static final int HOP_LIMITED_TTL = 2;

  static PeerSockets bind(EventLoop eventLoop, InetSocketAddress address, boolean isSource)
      throws IOException {
    for (int attempt = 1; ; attempt++) {
      UdpSocket udp = UdpSocket.bind(eventLoop, address, UdpSocket.Capacity.MEDIUM);
      var tcpAddress = new InetSocketAddress(address.getAddress(), udp.getLocalAddress().getPort());
      try {
        return new PeerSockets(
            eventLoop, udp, isSource ? new TcpListener(eventLoop, tcpAddress) : null);
      } catch (IOException e) {
        udp.close();
        // A port that is free for UDP may be taken for TCP.
        if (address.getPort() != 0 || attempt == MAX_BIND_ATTEMPTS) {
          throw e;
        }
      }
    }
  }

  int getPort() {
    return udp.getLocalAddress().getPort();
  }

  /** Returns the address that the sockets are bound to, or null for any. */
  @Nullable InetAddress findLocalAddress() {
    InetAddress address = udp.getLocalAddress().getAddress();
    return address.isAnyLocalAddress() ? null : address;
  }

  void sendPunch(Endpoint target, long leaseId, boolean isHopLimited) {
    ByteBuffer punch = Punches.encodePunch(leaseId);
    if (isHopLimited) {
      udp.sendWithTtl(punch, target.toSocketAddress(), HOP_LIMITED_TTL);
    } else if (udp.write(punch, target.toSocketAddress())) {
      udp.flush();
    }
  }

  /** Returns the private endpoint from which {@code tracker} is reached, if there is one. */
  @Nullable Endpoint findLocalEndpoint(Endpoint tracker) {
    InetAddress address = udp.getLocalAddress().getAddress();
    if (address.isAnyLocalAddress()) {
      // Connecting a UDP socket looks the route up, and sends nothing.
      try (var socket = new DatagramSocket()) {
        socket.connect(tracker.toSocketAddress());
        address = socket.getLocalAddress();
      } catch (IOException e) {
        return null;
      }
    }
    Endpoint endpoint = Endpoint.fromAddress(address, getPort());
    return Connectivity.isLocalEndpoint(endpoint) ? endpoint : null;
  }

  @Override
  public void close() {
    if (tcp != null) {
      tcp.close();
    }
    udp.close();
  }
}
