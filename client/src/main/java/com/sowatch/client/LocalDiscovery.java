package com.sowatch.client;

import com.sowatch.protocol.Connectivity;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.wire.Punches;
import com.sowatch.source.net.UdpSocket;
import io.netty.channel.socket.DatagramChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends and answers the multicast queries by which a source proves that it is on a viewer's link. A
 * query is a punch followed by the source's id, and the answer is that punch. Confined to the event
 * loop.
 */
final class LocalDiscovery {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalDiscovery.class);

  /** In RFC 2365's local scope. The default hop limit of 1 keeps queries on the link. */
  private static final InetSocketAddress GROUP = new InetSocketAddress("239.255.83.87", 21_335);

  private final PeerSockets sockets;
  private final LongSupplier peerId;
  private @Nullable Endpoint localEndpoint;
  private @Nullable UdpSocket groupSocket;

  LocalDiscovery(PeerSockets sockets, LongSupplier peerId) {
    this.sockets = sockets;
    this.peerId = peerId;
  }

  void sendQuery(long sourceId, long nonce) {
    ByteBuffer punch = Punches.encodePunch(nonce);
    ByteBuffer query = ByteBuffer.allocate(punch.remaining() + Long.BYTES);
    sockets.udp().write(query.put(punch).putLong(sourceId).flip(), GROUP);
    sockets.udp().flush();
  }

  /** Answers queries on the interface of {@code newEndpoint}, or on none if it is null. */
  void setLocalEndpoint(@Nullable Endpoint newEndpoint) {
    if (Objects.equals(newEndpoint, localEndpoint)) {
      return;
    }
    localEndpoint = newEndpoint;
    if (groupSocket != null) {
      var unused = groupSocket.getChannel().close();
      groupSocket = null;
    }
    if (newEndpoint != null) {
      try {
        joinGroup(newEndpoint.toSocketAddress().getAddress());
      } catch (IOException e) {
        logFailure(e);
      }
    }
  }

  private void joinGroup(InetAddress address) throws IOException {
    NetworkInterface networkInterface = NetworkInterface.getByInetAddress(address);
    if (networkInterface == null) {
      // Linux sends from an address that is local only by a route through the loopback interface.
      networkInterface = NetworkInterface.getByName("lo");
    }
    if (networkInterface == null) {
      throw new IOException("no interface has the address " + address.getHostAddress());
    }
    groupSocket = bindGroupSocket(address);
    groupSocket.startReceiving(this::answerQuery);
    var unused =
        ((DatagramChannel) groupSocket.getChannel())
            .joinGroup(GROUP, networkInterface)
            .addListener(result -> {
              if (!result.isSuccess()) {
                logFailure(result.cause());
              }
            });
  }

  private UdpSocket bindGroupSocket(InetAddress address) throws IOException {
    try {
      return UdpSocket.bindShared(sockets.eventLoop(), GROUP, UdpSocket.Capacity.SMALL);
    } catch (IOException e) {
      // Windows cannot bind a group's address, and delivers its datagrams to the interface's.
      var unicast = new InetSocketAddress(address, GROUP.getPort());
      return UdpSocket.bindShared(sockets.eventLoop(), unicast, UdpSocket.Capacity.SMALL);
    }
  }

  private void answerQuery(ByteBuffer query, InetSocketAddress sender) {
    int idIndex = query.limit() - Long.BYTES;
    if (idIndex < query.position() || query.getLong(idIndex) != peerId.getAsLong()) {
      return;
    }
    ByteBuffer punch = query.duplicate().limit(idIndex);
    Endpoint origin = Endpoint.fromSocketAddress(sender);
    if (Punches.isPunch(punch) && Connectivity.isLocalEndpoint(origin)) {
      sockets.sendPunch(origin, Punches.decodeLeaseId(punch), false);
    }
  }

  private static void logFailure(Throwable cause) {
    LOGGER.warn("Viewers on this network cannot find this one at {}: {}", GROUP, cause.toString());
  }
}
