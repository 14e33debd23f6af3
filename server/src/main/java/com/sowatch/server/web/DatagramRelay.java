package com.sowatch.server.web;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.wire.GatewayTrailer;
import com.sowatch.server.web.GatewayMetrics.Outcome;
import com.sowatch.source.net.UdpSocket;
import com.sowatch.source.runtime.MonotonicClock;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's connections, and the UDP socket through which they reach trackers. Replies are
 * routed by a random connection id, so a peer id in a header claims no other page's replies.
 * Methods are for that loop unless they say otherwise.
 */
final class DatagramRelay implements UdpSocket.Receiver, AutoCloseable {
  private static final int IDLE_CHECK_INTERVAL_MS = 10_000;

  final GatewayMetrics metrics;
  private final EventLoop loop;
  private final Admission admission;
  private final TrackerTable trackers;
  private final UdpSocket socket;
  private final SecureRandom random = new SecureRandom();
  private final Long2ObjectHashMap<BrowserConnection> connectionsById = new Long2ObjectHashMap<>();
  private volatile GatewayTrailer.Writer writer;
  private final int maxClosesPerCheck;
  private boolean isFlushScheduled;
  private long checkedReplyCount;

  /** Call it from another thread. */
  DatagramRelay(
      EventLoop loop,
      Admission admission,
      TrackerTable trackers,
      Credential credential,
      GatewayMetrics metrics,
      int handshakeRate)
      throws IOException {
    maxClosesPerCheck =
        Math.clamp(handshakeRate * (long) IDLE_CHECK_INTERVAL_MS / 2_000, 1, Integer.MAX_VALUE);
    this.loop = loop;
    this.admission = admission;
    this.trackers = trackers;
    this.metrics = metrics;
    writer = new GatewayTrailer.Writer(credential);
    socket = UdpSocket.bind(loop, new InetSocketAddress(0), UdpSocket.Capacity.LARGE);
    socket.startReceiving(this);
    var _ =
        loop.scheduleWithFixedDelay(
            () -> {
              closeIdleConnections();
              closeUnansweredConnections();
            },
            IDLE_CHECK_INTERVAL_MS,
            IDLE_CHECK_INTERVAL_MS,
            TimeUnit.MILLISECONDS);
  }

  /** May be called from any thread. */
  void setCredential(Credential credential) {
    writer = new GatewayTrailer.Writer(credential);
  }

  /** Returns the refusal, or null. */
  @Nullable CloseCause addConnection(BrowserConnection connection) {
    CloseCause refusal = admission.addConnection(connection.address);
    if (refusal == null) {
      connection.connectionId = random.nextLong() | 1;
      connectionsById.put(connection.connectionId, connection);
    }
    return refusal;
  }

  /** Does nothing for a connection that was refused or has been removed. */
  void removeConnection(BrowserConnection connection) {
    if (connectionsById.remove(connection.connectionId) != null) {
      admission.removeConnection(connection.address);
    }
  }

  /** Returns why the connection must close, or null. */
  @Nullable CloseCause forwardRequest(
      BrowserConnection connection, Endpoint tracker, ByteBuffer request) {
    ByteBuffer datagram;
    try {
      datagram = writer.appendTrailer(request, connection.connectionId, connection.address);
    } catch (RejectedException _) {
      return CloseCause.MALFORMED;
    }
    InetSocketAddress address = trackers.findAddress(tracker);
    if (address == null) {
      // A route may still name a tracker that has been removed.
      metrics.datagrams.incrementCount(Outcome.UNKNOWN_TRACKER);
      return trackers.isEmpty() ? CloseCause.NOT_READY : null;
    }
    if (!socket.write(datagram, address)) {
      return CloseCause.OVERLOADED;
    }
    metrics.datagrams.incrementCount(Outcome.TO_TRACKER);
    connection.unansweredCheckCount = Math.max(connection.unansweredCheckCount, 0);
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(this::flushSocket);
    }
    return null;
  }

  @Override
  public void onDatagram(ByteBuffer datagram, InetSocketAddress sender) {
    int sealedLength = datagram.remaining() - Long.BYTES;
    BrowserConnection connection =
        sealedLength > 0
            ? connectionsById.get(datagram.getLong(datagram.position() + sealedLength))
            : null;
    if (connection == null) {
      metrics.datagrams.incrementCount(Outcome.UNKNOWN_CONNECTION);
    } else {
      metrics.datagrams.incrementCount(Outcome.TO_BROWSER);
      connection.unansweredCheckCount = -1;
      connection.sendDatagram(datagram.slice(datagram.position(), sealedLength));
    }
  }

  /** Spreads the closes, and so the other gateways' handshakes. May be called from any thread. */
  void drainConnections(long durationMs) {
    loop.execute(() ->
        connectionsById
            .values()
            .forEach(connection -> scheduleClose(connection, CloseCause.STOPPING, durationMs)));
  }

  /** Call it from another thread. */
  @Override
  public void close() {
    socket.close();
  }

  private void scheduleClose(BrowserConnection connection, CloseCause cause, long maxDelayMs) {
    long delayMs = ThreadLocalRandom.current().nextLong(maxDelayMs + 1);
    var _ = loop.schedule(() -> connection.close(cause), delayMs, TimeUnit.MILLISECONDS);
  }

  /**
   * Sends pages to another gateway while no tracker answers this one. Every gateway does so in an
   * outage of the trackers, so the closes cause at most half the handshakes that one can take.
   */
  private void closeUnansweredConnections() {
    long replyCount = metrics.datagrams.getCount(Outcome.TO_BROWSER);
    boolean isSilent = replyCount == checkedReplyCount;
    checkedReplyCount = replyCount;
    int closeCount = 0;
    for (BrowserConnection connection : connectionsById.values()) {
      if (connection.unansweredCheckCount >= 0
          && ++connection.unansweredCheckCount >= 2
          && isSilent
          && closeCount++ < maxClosesPerCheck) {
        scheduleClose(connection, CloseCause.NOT_READY, IDLE_CHECK_INTERVAL_MS);
      }
    }
  }

  private void flushSocket() {
    isFlushScheduled = false;
    socket.flush();
  }

  private void closeIdleConnections() {
    long nowMs = MonotonicClock.readMs();
    for (BrowserConnection connection : List.copyOf(connectionsById.values())) {
      if (connection.isIdle(nowMs)) {
        connection.close(CloseCause.IDLE);
      }
    }
  }
}
