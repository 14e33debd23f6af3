package com.sowatch.tracker.shard;

import static java.util.Objects.requireNonNull;

import com.sowatch.source.net.LogThrottle;
import com.sowatch.source.net.UdpSocket;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The sockets of one serving thread's port.
 *
 * <p>A NAT admits a reply only from the address that was asked, but a wildcard socket sends from
 * the address that the kernel picks, and Netty cannot override that for one datagram. So beside a
 * wildcard socket, each local address gets a socket of its own, which the kernel prefers.
 */
final class ServingPort {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServingPort.class);
  private static final LogThrottle WILDCARD_WARNING_THROTTLE = new LogThrottle();

  /** Receives datagrams on the loop. */
  interface Receiver {
    /** The reply must leave by {@code socket}. {@code datagram} is valid only during the call. */
    void onDatagram(ByteBuffer datagram, InetSocketAddress origin, UdpSocket socket);

    void onReadComplete();
  }

  /**
   * Two more ports on the address of a serving socket, for the tests of RFC 5780.
   *
   * @param alternate the mapping test's second destination, if the cluster has no other
   * @param unsolicited sends the filter test's reflection. No client sends to it
   */
  record ProbeSockets(UdpSocket alternate, UdpSocket unsolicited) {}

  private final EventLoop loop;
  final UdpSocket mainSocket;

  /** By a serving socket, and by its alternate. */
  private final Map<UdpSocket, ProbeSockets> probeSockets = new ConcurrentHashMap<>();

  /** Used only by the caller of {@link #bindAddresses}. */
  private final Map<InetAddress, UdpSocket> socketsByAddress = new HashMap<>();

  // Used on the loop.
  private final Map<UdpSocket, Integer> countedDropsBySocket = new LinkedHashMap<>();
  private UdpSocket[] sockets = {};
  private @Nullable Receiver receiver;
  private boolean isReading = true;

  ServingPort(EventLoop loop, InetSocketAddress address) throws IOException {
    this.loop = loop;
    mainSocket = UdpSocket.bind(loop, address, UdpSocket.Capacity.LARGE);
    if (isWildcard()) {
      // Only after the bind, so that a second process on this port still fails to start.
      mainSocket.allowAddressReuse();
    }
    startServing(mainSocket);
  }

  /** Returns null if {@code socket} has been closed. May be called from any thread. */
  @Nullable ProbeSockets findProbeSockets(UdpSocket socket) {
    return probeSockets.get(socket);
  }

  InetSocketAddress getLocalAddress() {
    return mainSocket.getLocalAddress();
  }

  boolean isWildcard() {
    return getLocalAddress().getAddress().isAnyLocalAddress();
  }

  int getReceiveBufferBytes() {
    return mainSocket.getReceiveBufferBytes();
  }

  /** Keeps a socket for each of {@code addresses} that is local. Never call it on the loop. */
  void bindAddresses(Set<InetAddress> addresses) {
    for (InetAddress address : Set.copyOf(socketsByAddress.keySet())) {
      if (!addresses.contains(address)) {
        UdpSocket socket = requireNonNull(socketsByAddress.remove(address));
        stopServing(socket);
      }
    }
    for (InetAddress address : addresses) {
      try {
        if (!socketsByAddress.containsKey(address)) {
          var local = new InetSocketAddress(address, getLocalAddress().getPort());
          UdpSocket socket = UdpSocket.bindShared(loop, local, UdpSocket.Capacity.LARGE);
          socketsByAddress.put(address, socket);
          startServing(socket);
        }
      } catch (IOException e) {
        // A public address behind NAT is not local, and a new IPv6 address is tentative at first.
        LOGGER.debug("Skipping an address: {}", e.getMessage());
      }
    }
  }

  private void startServing(UdpSocket socket) throws IOException {
    loop.execute(() -> addSocket(socket));
    var anyPort = new InetSocketAddress(socket.getLocalAddress().getAddress(), 0);
    var others =
        new ProbeSockets(
            UdpSocket.bind(loop, anyPort, UdpSocket.Capacity.SMALL),
            UdpSocket.bind(loop, anyPort, UdpSocket.Capacity.SMALL));
    probeSockets.put(socket, others);
    probeSockets.put(others.alternate(), others);
    loop.execute(() -> addSocket(others.alternate()));
  }

  private void stopServing(UdpSocket socket) {
    loop.execute(() -> removeSocket(socket));
    socket.close();
    ProbeSockets others = probeSockets.remove(socket);
    if (others != null && !socket.equals(others.alternate())) {
      stopServing(others.alternate());
      others.unsolicited().close();
    }
  }

  /** Runs {@code task} on the loop, unless that has shut down. */
  void execute(Runnable task) {
    try {
      loop.execute(task);
    } catch (RejectedExecutionException e) {
      LOGGER.debug("Dropped a task, because the port has closed", e);
    }
  }

  /** Call once, from any thread. */
  void startReceiving(Receiver newReceiver) {
    loop.execute(() -> {
      receiver = newReceiver;
      countedDropsBySocket.keySet().forEach(socket -> startSocket(socket, newReceiver));
    });
  }

  // Called on the loop.

  void flush() {

    for (UdpSocket socket : sockets) {
      socket.flush();
    }
    probeSockets.values().forEach(each -> each.unsolicited().flush());
  }

  void setReading(boolean isNowReading) {
    isReading = isNowReading;
    for (UdpSocket socket : sockets) {
      socket.setReading(isReading);
    }
  }

  /** Returns the datagrams that Linux has dropped since the previous call. */
  long takeDropCount() {
    long total = 0;
    for (Map.Entry<UdpSocket, Integer> counted : countedDropsBySocket.entrySet()) {
      int dropCount = counted.getKey().getDropCount();
      // A socket that has just been closed reports 0.
      total += Math.max(0, dropCount - counted.setValue(dropCount));
    }
    return total;
  }

  private void addSocket(UdpSocket socket) {
    countedDropsBySocket.put(socket, 0);
    sockets = countedDropsBySocket.keySet().toArray(UdpSocket[]::new);
    if (receiver != null) {
      startSocket(socket, receiver);
    }
  }

  private void removeSocket(UdpSocket socket) {
    countedDropsBySocket.remove(socket);
    sockets = countedDropsBySocket.keySet().toArray(UdpSocket[]::new);
  }

  private void startSocket(UdpSocket socket, Receiver target) {
    boolean isWildcard = socket.equals(mainSocket) && isWildcard();
    socket.startReceiving(
        new UdpSocket.Receiver() {
          @Override
          public void onDatagram(ByteBuffer datagram, InetSocketAddress origin) {
            if (isWildcard && WILDCARD_WARNING_THROTTLE.tryAcquire()) {
              LOGGER.warn(
                  "{} asked an address that is neither on an interface nor a public_address; a NAT"
                      + " may drop the reply, which leaves from another",
                  origin);
            }
            target.onDatagram(datagram, origin, socket);
          }

          @Override
          public void onReadComplete() {
            target.onReadComplete();
          }
        });
    socket.setReading(isReading);
  }
}
