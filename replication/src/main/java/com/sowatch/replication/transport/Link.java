package com.sowatch.replication.transport;

import com.sowatch.replication.HostSettings;
import com.sowatch.replication.ReplicationException;
import com.sowatch.replication.SchedulingDelay;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One lane to one node: bounds the send queue, and connects on demand. */
final class Link {
  private static final Logger LOGGER = LoggerFactory.getLogger(Link.class);
  private static final long RECONNECT_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final long WARNING_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  /** A replaced process that resumes announces its address until it learns of its replacement. */
  private static final long RELOCATION_DELAY_NANOS = Duration.ofSeconds(4).toNanos();

  /** Charged for each request, so that the byte limit also bounds their number. */
  private static final int REQUEST_OVERHEAD_BYTES = 1024;

  private final HostSettings settings;
  private final Connection.Context context;
  private final int nodeId;
  private final Lane lane;
  private final EventLoop loop;
  private final AtomicLong queuedBytes = new AtomicLong();

  // Confined to the event loop.
  private @Nullable OutboundConnection connection;
  private long nextConnectNanos = System.nanoTime();
  private long nextWarningNanos = System.nanoTime();
  private @Nullable InetSocketAddress connectedAddress;
  private long nextAddressCheckNanos = System.nanoTime();
  private @Nullable Long relocationNanos;

  Link(HostSettings settings, Connection.Context context, int nodeId, Lane lane, EventLoop loop) {
    this.context = context;
    this.settings = settings;
    this.nodeId = nodeId;
    this.lane = lane;
    this.loop = loop;
  }

  /** See {@link Transport#sendRequest}. */
  void sendRequest(String name, byte[] payload, Duration timeout, Transport.Callback callback) {
    long deadlineNanos =
        System.nanoTime() + timeout.plus(SchedulingDelay.PROCESS.getTimeoutExtension()).toNanos();
    int chargedBytes = payload.length + REQUEST_OVERHEAD_BYTES;
    Runnable release = () -> queuedBytes.addAndGet(-chargedBytes);
    if (queuedBytes.addAndGet(chargedBytes) > Connection.MAX_QUEUED_BYTES) {
      release.run();
      throw new ReplicationException("the send queue to node " + nodeId + " is full");
    }
    try {
      loop.execute(() -> {
        try {
          openConnection().sendRequest(name, payload, deadlineNanos, timeout, callback, release);
        } catch (ReplicationException e) {
          release.run();
          callback.onFailure(e);
        }
      });
    } catch (RejectedExecutionException e) {
      throw new ReplicationException("the transport is closed", e);
    }
  }

  private OutboundConnection openConnection() {
    long nowNanos = System.nanoTime();
    if (connection != null) {
      if (connection.getCloseReason() == null && hasNodeMoved(nowNanos)) {
        connection.close("its address has changed");
      }
      String closeReason = connection.getCloseReason();
      if (closeReason == null) {
        return connection;
      }
      if (!connection.wasEstablished() && nowNanos - nextConnectNanos < 0) {
        throw new ReplicationException("node " + nodeId + " is unreachable: " + closeReason);
      }
      if (lane == Lane.CONTROL && nowNanos - nextWarningNanos >= 0) {
        nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
        LOGGER.warn("Node {} is unreachable: {}", nodeId, closeReason);
      }
    }
    InetSocketAddress address = settings.resolver().resolveAddress(nodeId);
    if (address == null) {
      throw new ReplicationException("node " + nodeId + " has no known address");
    }
    if (loop.isShuttingDown()) {
      throw new ReplicationException("the transport is closed");
    }
    nextConnectNanos = nowNanos + RECONNECT_INTERVAL_NANOS;
    String greeting = Frame.formatGreeting(settings.clusterId(), nodeId);
    var hello =
        Frame.createHello(settings.nodeId(), greeting, context.guard().isRemovedNode(nodeId));
    connection = new OutboundConnection(loop, context, address, nodeId, lane, hello);
    connectedAddress = address;
    relocationNanos = null;
    return connection;
  }

  /** A process that has been replaced may keep a connection to the earlier address healthy. */
  private boolean hasNodeMoved(long nowNanos) {
    if (nowNanos - nextAddressCheckNanos < 0) {
      return false;
    }
    nextAddressCheckNanos = nowNanos + RECONNECT_INTERVAL_NANOS;
    InetSocketAddress address = settings.resolver().findConfirmedAddress(nodeId);
    if (address == null || address.equals(connectedAddress)) {
      relocationNanos = null;
      return false;
    }
    if (relocationNanos == null) {
      relocationNanos = nowNanos;
    }
    return nowNanos - relocationNanos >= RELOCATION_DELAY_NANOS;
  }
}
