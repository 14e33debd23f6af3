package com.sowatch.tracker.udp;

import static com.sowatch.tracker.udp.MessageVector.IPPROTO_IP;
import static com.sowatch.tracker.udp.MessageVector.IPPROTO_IPV6;
import static com.sowatch.tracker.udp.SocketAddresses.AF_INET;
import static com.sowatch.tracker.udp.SocketAddresses.AF_INET6;

import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.Endpoint;
import com.sowatch.source.net.LogThrottle;
import com.sowatch.tracker.linux.Libc;
import com.sowatch.tracker.linux.Libc.Function;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A UDP socket that receives many datagrams in one system call, and sends those of {@link
 * SendQueue}s. A wildcard socket serves both address families. A thread that receives, or reads a
 * counter, must hold the socket's monitor if another may do so too. See journal/serving-thread.md.
 */
public final class BatchSocket implements AutoCloseable {
  /** The longest datagram that {@link #copyPayload} writes. */
  public static final int MAX_RECEIVED_BYTES = MessageVector.PAYLOAD_BYTES;

  private static final Logger LOGGER = LoggerFactory.getLogger(BatchSocket.class);
  private static final LogThrottle ERROR_THROTTLE = new LogThrottle();

  private static final int SOCK_DGRAM_CLOEXEC = 0x8_0002;
  private static final int MSG_DONTWAIT = 0x40;
  private static final int SOL_SOCKET = 1;
  private static final int SO_SNDBUF = 7;
  private static final int SO_RCVBUF = 8;
  private static final int SO_PRIORITY = 12;
  private static final int SO_SNDTIMEO = 21;
  private static final int SO_MEMINFO = 55;
  private static final int IPV6_V6ONLY = 26;
  private static final int IPV6_RECVPKTINFO = 49;

  /** In a queue with priority bands, replies to clients then wait behind replication. */
  private static final int TC_PRIO_BULK = 2;

  /** A full send buffer delays the thread for this long, before a batch's rest is dropped. */
  private static final int SEND_TIMEOUT_US = 10_000;

  /** In SO_MEMINFO's array of 32-bit counters. */
  private static final int DROP_COUNT_OFFSET = 8 * Integer.BYTES;

  // The scratch buffer holds a value, and then its length for calls that return one.
  private static final int SCRATCH_VALUE_BYTES = 64;

  final int descriptor;
  final int family;
  final boolean isWildcard;
  private final Endpoint endpoint;
  private final MessageVector received;
  private final ByteBuffer scratch = Libc.allocate(SCRATCH_VALUE_BYTES + Integer.BYTES);
  private final long scratchAddress = Libc.getAddress(scratch);
  private final AtomicInteger unsentCount = new AtomicInteger();
  private LocalEndpoint lastLocalEndpoint;
  private int receivedCount;
  private int reportedDropCount;

  /**
   * @param batchSize the most datagrams that one system call receives
   * @param bufferBytes for each direction. The kernel may grant less
   */
  public BatchSocket(InetSocketAddress address, int batchSize, int bufferBytes) throws IOException {
    Endpoint requested = Endpoint.fromSocketAddress(address);
    isWildcard = address.getAddress().isAnyLocalAddress();
    int family = isWildcard || requested.getFamily() == AddressFamily.IPV6 ? AF_INET6 : AF_INET;
    int result = Libc.call(Function.SOCKET, family, SOCK_DGRAM_CLOEXEC, 0);
    if (result == -Libc.EAFNOSUPPORT && isWildcard) {
      // The kernel has no IPv6.
      family = AF_INET;
      result = Libc.call(Function.SOCKET, family, SOCK_DGRAM_CLOEXEC, 0);
    }
    this.family = family;
    descriptor = Libc.checkResult(result, "open a UDP socket for " + address);
    try {
      setOptions(bufferBytes);
      Endpoint bound = isWildcard ? new Endpoint(0, 0, requested.port()) : requested;
      endpoint = requested.withPort(bindSocket(bound, address));
    } catch (IOException e) {
      close();
      throw e;
    }
    lastLocalEndpoint = new LocalEndpoint(this, endpoint);
    received = new MessageVector(batchSize, family, isWildcard);
  }

  /** May be called from any thread. */
  public Endpoint getEndpoint() {
    return endpoint;
  }

  public int getBatchSize() {
    return received.capacity;
  }

  /** Returns the size that the kernel granted. */
  public int getReceiveBufferBytes() {
    return readOption(SO_RCVBUF).getInt(0);
  }

  /** Receives without waiting, and returns the count. The getters take an index below it. */
  public int receiveBatch() {
    for (int index = 0; index < receivedCount; index++) {
      received.resetLengths(index);
    }
    long headers = received.getHeaderAddress(0);
    int result =
        Libc.call(
            Function.RECEIVE_MESSAGES, descriptor, headers, received.capacity, MSG_DONTWAIT, 0);
    if (result < 0 && result != -Libc.EAGAIN) {
      logFailure("receive", result);
    }
    receivedCount = Math.max(0, result);
    return receivedCount;
  }

  public int getLength(int index) {
    return received.getReceivedLength(index);
  }

  public void copyPayload(int index, byte[] destination) {
    received.copyPayload(index, destination);
  }

  public Endpoint getOrigin(int index) {
    return received.getRemoteEndpoint(index);
  }

  public LocalEndpoint getDestination(int index) {
    if (isWildcard) {
      Endpoint destination = received.getLocalEndpoint(index, endpoint.port());
      if (!destination.equals(lastLocalEndpoint.endpoint())) {
        lastLocalEndpoint = new LocalEndpoint(this, destination);
      }
    }
    return lastLocalEndpoint;
  }

  /** Sends the first {@code queuedCount} messages. May be called from any thread. */
  void sendMessages(MessageVector queued, int queuedCount) {
    int index = 0;
    while (index < queuedCount) {
      long headers = queued.getHeaderAddress(index);
      int result = Libc.call(Function.SEND_MESSAGES, descriptor, headers, queuedCount - index);
      if (result >= 0) {
        index += result;
      } else if (result == -Libc.EAGAIN) {
        unsentCount.addAndGet(queuedCount - index);
        index = queuedCount;
      } else if (result != -Libc.EINTR) {
        // The error is that of one datagram, such as a recipient without a route.
        logFailure("send", result);
        index++;
      }
    }
  }

  /** Returns the datagrams that found the send buffer full since the previous call. */
  public int takeUnsentCount() {
    return unsentCount.getAndSet(0);
  }

  /** Returns the datagrams that found the receive buffer full since the previous call. */
  public int takeDropCount() {
    int previousCount = reportedDropCount;
    reportedDropCount = readOption(SO_MEMINFO).getInt(DROP_COUNT_OFFSET);
    return Math.max(0, reportedDropCount - previousCount);
  }

  /** Call once. */
  @Override
  public void close() {
    Libc.call(Function.CLOSE, descriptor, 0, 0);
  }

  private void setOptions(int bufferBytes) throws IOException {
    setOption(SOL_SOCKET, SO_RCVBUF, bufferBytes);
    setOption(SOL_SOCKET, SO_SNDBUF, bufferBytes);
    setOption(SOL_SOCKET, SO_PRIORITY, TC_PRIO_BULK);
    scratch.putLong(0, 0).putLong(Long.BYTES, SEND_TIMEOUT_US);
    setOptionFromScratch(SOL_SOCKET, SO_SNDTIMEO, 2 * Long.BYTES);
    if (isWildcard && family == AF_INET6) {
      setOption(IPPROTO_IPV6, IPV6_V6ONLY, 0);
      setOption(IPPROTO_IPV6, IPV6_RECVPKTINFO, 1);
    } else if (isWildcard) {
      setOption(IPPROTO_IP, MessageVector.IP_PKTINFO, 1);
    }
  }

  /** Returns the port. */
  private int bindSocket(Endpoint local, InetSocketAddress address) throws IOException {
    scratch.put(0, new byte[SCRATCH_VALUE_BYTES]);
    SocketAddresses.writeEndpoint(scratch, 0, family, local);
    Libc.checkResult(
        Libc.call(Function.BIND, descriptor, scratchAddress, SocketAddresses.BYTES),
        "bind UDP address " + address);
    Libc.checkResult(
        Libc.call(Function.GET_SOCKET_NAME, descriptor, scratchAddress, prepareResultLength()),
        "read the port of UDP address " + address);
    return SocketAddresses.readEndpoint(scratch, 0).port();
  }

  private void setOption(int level, int name, int value) throws IOException {
    scratch.putInt(0, value);
    setOptionFromScratch(level, name, Integer.BYTES);
  }

  private void setOptionFromScratch(int level, int name, int length) throws IOException {
    Libc.checkResult(
        Libc.call(Function.SET_SOCKET_OPTION, descriptor, level, name, scratchAddress, length),
        "set socket option " + name + " of level " + level);
  }

  /** Returns zeros if the kernel lacks the option. */
  private ByteBuffer readOption(int name) {
    scratch.put(0, new byte[SCRATCH_VALUE_BYTES]);
    long lengthAddress = prepareResultLength();
    Libc.call(
        Function.GET_SOCKET_OPTION, descriptor, SOL_SOCKET, name, scratchAddress, lengthAddress);
    return scratch;
  }

  /** Returns the address of a length that allows a result to fill the scratch buffer. */
  private long prepareResultLength() {
    scratch.putInt(SCRATCH_VALUE_BYTES, SCRATCH_VALUE_BYTES);
    return scratchAddress + SCRATCH_VALUE_BYTES;
  }

  private void logFailure(String operation, int result) {
    if (ERROR_THROTTLE.tryAcquire()) {
      LOGGER.warn("UDP socket {} cannot {}: {}", endpoint, operation, Libc.describeError(-result));
    }
  }
}
