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
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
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

  private static final int CHECK_INTERVAL_MS = 2_000;
  private static final int NO_INTERFACE = Integer.MIN_VALUE;

  private final PeerSockets sockets;
  private final LongSupplier peerId;
  private final BiConsumer<Long, Endpoint> answerListener;
  private @Nullable Endpoint localEndpoint;
  private @Nullable UdpSocket groupSocket;
  private @Nullable Future<?> checkTimer;
  private int joinedInterfaceIndex = NO_INTERFACE;
  private boolean hasWarned;

  /** {@code answerListener} gets the nonce and origin of each answer that is sent to the group. */
  LocalDiscovery(
      PeerSockets sockets, LongSupplier peerId, BiConsumer<Long, Endpoint> answerListener) {
    this.answerListener = answerListener;
    this.sockets = sockets;
    this.peerId = peerId;
  }

  void sendQuery(long sourceId, long nonce) {
    ByteBuffer punch = Punches.encodePunch(nonce);
    ByteBuffer query = ByteBuffer.allocate(punch.remaining() + Long.BYTES);
    sockets.udp().write(query.put(punch).putLong(sourceId).flip(), GROUP);
    sockets.udp().flush();
  }

  /** Listens on the interface of {@code newEndpoint}, or on none if it is null. */
  void setLocalEndpoint(@Nullable Endpoint newEndpoint) {
    if (Objects.equals(newEndpoint, localEndpoint)) {
      return;
    }
    localEndpoint = newEndpoint;
    leaveGroup();
    if (checkTimer != null) {
      checkTimer.cancel(false);
    }
    if (newEndpoint != null) {
      InetAddress address = newEndpoint.toSocketAddress().getAddress();
      checkMembership(address);
      checkTimer =
          sockets
              .eventLoop()
              .scheduleWithFixedDelay(
                  () -> checkMembership(address),
                  CHECK_INTERVAL_MS,
                  CHECK_INTERVAL_MS,
                  TimeUnit.MILLISECONDS);
    }
  }

  /** A membership ends with its interface, and a new interface may get the same address. */
  private void checkMembership(InetAddress address) {
    try {
      NetworkInterface networkInterface = findInterface(address);
      if (networkInterface.getIndex() != joinedInterfaceIndex) {
        leaveGroup();
        joinGroup(address, networkInterface);
      }
    } catch (IOException e) {
      recordFailure(e);
    }
  }

  private static NetworkInterface findInterface(InetAddress address) throws IOException {
    NetworkInterface networkInterface = NetworkInterface.getByInetAddress(address);
    if (networkInterface == null) {
      // Linux sends from an address that is local only by a route through the loopback interface.
      networkInterface = NetworkInterface.getByName("lo");
    }
    if (networkInterface == null) {
      throw new IOException("no interface has the address " + address.getHostAddress());
    }
    return networkInterface;
  }

  private void joinGroup(InetAddress address, NetworkInterface networkInterface)
      throws IOException {
    groupSocket = bindGroupSocket(address);
    groupSocket.startReceiving(this::receiveDatagram);
    joinedInterfaceIndex = networkInterface.getIndex();
    var unused =
        ((DatagramChannel) groupSocket.getChannel())
            .joinGroup(GROUP, networkInterface)
            .addListener(result -> {
              if (!result.isSuccess()) {
                recordFailure(result.cause());
              }
            });
  }

  private void leaveGroup() {
    joinedInterfaceIndex = NO_INTERFACE;
    if (groupSocket != null) {
      var unused = groupSocket.getChannel().close();
      groupSocket = null;
    }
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

  private void receiveDatagram(ByteBuffer datagram, InetSocketAddress sender) {
    Endpoint origin = Endpoint.fromSocketAddress(sender);
    if (!Connectivity.isLocalEndpoint(origin)) {
      return;
    }
    if (Punches.isPunch(datagram)) {
      answerListener.accept(Punches.decodeLeaseId(datagram), origin);
    } else {
      answerQuery(datagram, origin);
    }
  }

  private void answerQuery(ByteBuffer query, Endpoint origin) {
    int idIndex = query.limit() - Long.BYTES;
    if (idIndex < query.position() || query.getLong(idIndex) != peerId.getAsLong()) {
      return;
    }
    ByteBuffer punch = query.duplicate().limit(idIndex);
    if (Punches.isPunch(punch)) {
      // Unicast is more reliable on Wi-Fi, but a stateful firewall does not relate it to the query.
      long nonce = Punches.decodeLeaseId(punch);
      sockets.sendPunch(origin, nonce, false);
      sockets.sendPunch(Endpoint.fromSocketAddress(GROUP), nonce, false);
    }
  }

  private void recordFailure(Throwable cause) {
    leaveGroup();
    if (!hasWarned) {
      hasWarned = true;
      LOGGER.warn(
          "Viewers on this network cannot find this one at {}: {}", GROUP, cause.toString());
    }
  }
}
