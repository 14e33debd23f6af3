package com.sowatch.tracker.shard;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.wire.Datagrams;
import com.sowatch.source.net.UdpSocket;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.shard.DataPlaneMetrics.DropCause;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Makes the system calls of one {@link ServingThread}, which would otherwise take two fifths of
 * that thread's time. The threads exchange whole reads and whole batches of replies.
 *
 * <p>The port is read only on request, and a request waits behind earlier replies. So neither
 * direction can queue without bound. See journal/failover-headroom.md.
 */
final class SocketThread implements ServingPort.Receiver {
  /** A datagram from or to {@code remote}. A response must leave by its request's socket. */
  record Datagram(ByteBuffer content, Endpoint remote, UdpSocket socket) {}

  /**
   * The answer to {@link #requestRead}.
   *
   * @param undelayedMs when it would have ended, had it not waited for earlier work
   */
  record Read(List<Datagram> datagrams, long undelayedMs) {
    boolean isSocketEmpty() {
      return datagrams.size() < UdpSocket.Capacity.LARGE.getMaxReadCount();
    }
  }

  private final ServingPort port;
  private final DataPlaneMetrics metrics;
  private final Consumer<Read> readListener;

  // Used on the port's loop.
  private List<Datagram> received = new ArrayList<>();
  private long readDelayMs;
  private long dropsCountedMs = MonotonicClock.readMs();

  /** {@code readListener} is called on the port's loop, and must not block. */
  SocketThread(ServingPort port, DataPlaneMetrics metrics, Consumer<Read> readListener) {
    this.port = port;
    this.metrics = metrics;
    this.readListener = readListener;
  }

  /** Starts the first read. Call once. */
  void startReceiving() {
    port.startReceiving(this);
  }

  /** Asks for one more read, which waits for at least one datagram. */
  void requestRead() {
    long requestedMs = MonotonicClock.readMs();
    port.execute(() -> {
      readDelayMs = MonotonicClock.readMs() - requestedMs;
      port.setReading(true);
    });
  }

  /** The caller must not use {@code datagrams} again. */
  void sendDatagrams(List<Datagram> datagrams) {
    port.execute(() -> {
      for (Datagram datagram : datagrams) {
        if (!datagram.socket.write(datagram.content, datagram.remote.toSocketAddress())) {
          metrics.drops.incrementCount(DropCause.SEND_QUEUE_FULL);
        }
      }
      port.flush();
    });
  }

  @Override
  public void onDatagram(ByteBuffer datagram, InetSocketAddress origin, UdpSocket socket) {
    // An oversized datagram is truncated to a length that the codec rejects.
    byte[] copy = new byte[Math.min(datagram.remaining(), Datagrams.MAX_BYTES + 1)];
    datagram.get(datagram.position(), copy);
    received.add(new Datagram(ByteBuffer.wrap(copy), Endpoint.fromSocketAddress(origin), socket));
  }

  @Override
  public void onReadComplete() {
    if (received.isEmpty()) {
      return;
    }
    port.setReading(false);
    long nowMs = MonotonicClock.readMs();
    readListener.accept(new Read(received, nowMs - readDelayMs));
    received = new ArrayList<>(received.size());
    if (nowMs - dropsCountedMs >= 1_000) {
      dropsCountedMs = nowMs;
      metrics.drops.addCount(DropCause.RECEIVE_BUFFER_FULL, port.takeDropCount());
    }
  }
}
