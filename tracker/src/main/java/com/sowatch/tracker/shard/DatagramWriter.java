package com.sowatch.tracker.shard;

import com.sowatch.core.routing.RoutingTable;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Notice;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.wire.Datagrams;
import com.sowatch.tracker.shard.ClientSender.DatagramSender;
import com.sowatch.tracker.shard.DataPlaneMetrics.DropCause;
import com.sowatch.tracker.udp.BatchSocket;
import com.sowatch.tracker.udp.LocalEndpoint;
import com.sowatch.tracker.udp.SendQueue;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Seals and sends one thread's datagrams on a port, by the next flush. Not thread-safe. */
final class DatagramWriter {
  private final NodeState node;
  private final ThreadKeys keys;
  private final ServingPort port;
  private final SendQueue mainQueue;
  private final SendQueue alternateQueue;
  private final SendQueue unsolicitedQueue;

  DatagramWriter(NodeState node, ThreadKeys keys, ServingPort port) {
    this.node = node;
    this.keys = keys;
    this.port = port;
    mainQueue = new SendQueue(port.main());
    alternateQueue = new SendQueue(port.alternate());
    unsolicitedQueue = new SendQueue(port.unsolicited());
  }

  /** Returns null if the reply exceeds the amplification limit for {@code requestLength}. */
  @Nullable ByteBuffer sealReply(DatagramSender recipient, Reply reply, int requestLength) {
    RoutingTable routing = node.context.routing;
    Reply addressed =
        routing == null
            ? reply
            : routing.directory().selectFamily(reply, recipient.getOriginFamily());
    ByteBuffer sealed =
        keys.getCodec().sealReply(recipient.getPeerId(), recipient.getSessionKey(), addressed);
    if (sealed.remaining() > Datagrams.MAX_AMPLIFICATION * requestLength) {
      node.metrics.drops.incrementCount(DropCause.OVERSIZED);
      return null;
    }
    return sealed;
  }

  void writeReply(DatagramSender recipient, Reply reply, int requestLength) {
    ByteBuffer sealed = sealReply(recipient, reply, requestLength);
    if (sealed != null) {
      writeDatagram(sealed, recipient.destination, recipient.getOrigin());
    }
  }

  void writeNotice(DatagramSender recipient, Notice notice) {
    writeDatagram(
        keys.getCodec().sealNotice(recipient.getPeerId(), recipient.getSessionKey(), notice),
        recipient.destination,
        recipient.getOrigin());
  }

  void writeDatagram(ByteBuffer sealed, LocalEndpoint source, Endpoint recipient) {
    writeDatagram(
        sealed.array(),
        sealed.arrayOffset() + sealed.position(),
        sealed.remaining(),
        source,
        recipient);
  }

  void writeDatagram(
      byte[] payload, int offset, int length, LocalEndpoint source, Endpoint recipient) {
    selectQueue(source.socket()).writeDatagram(payload, offset, length, source, recipient);
  }

  void flush() {
    mainQueue.flush();
    alternateQueue.flush();
    unsolicitedQueue.flush();
  }

  private SendQueue selectQueue(BatchSocket socket) {
    if (socket.equals(port.main())) {
      return mainQueue;
    }
    return socket.equals(port.alternate()) ? alternateQueue : unsolicitedQueue;
  }
}
