package com.sowatch.tracker.shard;

import com.sowatch.core.runtime.ReceivedDatagram;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.wire.Datagrams;
import com.sowatch.protocol.wire.TrackerCodec;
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
  /** The parts are allocated together, so they share cache lines when the request is opened. */
  record Request(ByteBuffer datagram, Endpoint origin, UdpSocket socket, long receivedMs)
      implements ReceivedDatagram {
    @Override
    public long getClaimedPeerId() {
      return TrackerCodec.readClaimedPeerId(datagram);
    }

    @Override
    public long getReceivedMs() {
      return receivedMs;
    }
  }

  /** A datagram that must leave by {@code socket}. */
  record Response(ByteBuffer datagram, Endpoint recipient, UdpSocket socket) {}

  /** The answer to {@link #requestRead}. */
  record Read(List<Request> requests) {
    boolean isSocketEmpty() {
      return requests.size() < UdpSocket.Capacity.LARGE.getMaxReadCount();
    }
  }

  private final ServingPort port;
  private final DataPlaneMetrics metrics;
  private final Consumer<Read> readListener;

  // Used on the port's loop.
  private List<Request> requests = new ArrayList<>();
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

  /** The caller must not use {@code responses} again. */
  void sendResponses(List<Response> responses) {
    port.execute(() -> {
      for (Response response : responses) {
        if (!response.socket.write(response.datagram, response.recipient.toSocketAddress())) {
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
    // Backdated, so that a saturated socket thread counts as load of the serving thread.
    long receivedMs = MonotonicClock.readMs() - readDelayMs;
    requests.add(
        new Request(ByteBuffer.wrap(copy), Endpoint.fromSocketAddress(origin), socket, receivedMs));
  }

  @Override
  public void onReadComplete() {
    if (requests.isEmpty()) {
      return;
    }
    port.setReading(false);
    readListener.accept(new Read(requests));
    requests = new ArrayList<>(requests.size());
    long nowMs = MonotonicClock.readMs();
    if (nowMs - dropsCountedMs >= 1_000) {
      dropsCountedMs = nowMs;
      metrics.drops.addCount(DropCause.RECEIVE_BUFFER_FULL, port.takeDropCount());
    }
  }
}
