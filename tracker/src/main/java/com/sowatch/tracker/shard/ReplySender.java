package com.sowatch.tracker.shard;

import com.sowatch.core.Sender;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.runtime.ReplyBuffer;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Notice;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.wire.Datagrams;
import com.sowatch.tracker.shard.ClientSender.DatagramSender;
import com.sowatch.tracker.shard.ClientSender.FutureSender;
import com.sowatch.tracker.shard.DataPlaneMetrics.DropCause;
import com.sowatch.tracker.udp.LocalEndpoint;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Seals what one serving thread's shards send. Datagrams leave with the port's next flush. */
final class ReplySender {
  private static final int INITIAL_BUFFER_BYTES = 16 << 10;

  /** A shard has about one batch open and one uncommitted. */
  private static final int MAX_FREE_BUFFER_COUNT = 8;

  /** A buffered datagram starts with its recipient's address and port, and its length. */
  private static final int RECORD_HEADER_BYTES = 2 * Long.BYTES + 2 * Character.BYTES;

  private final NodeState node;
  private final ThreadKeys keys;
  private final Deque<ByteBuffer> freeBuffers = new ArrayDeque<>();

  /** Seals each reply at once, while the cipher still has the key schedule of its request. */
  private final class SealedReplies implements ReplyBuffer {
    private final List<LocalEndpoint> sources = new ArrayList<>();
    private final List<Runnable> completions = new ArrayList<>();
    private ByteBuffer records =
        freeBuffers.isEmpty()
            ? ByteBuffer.allocate(INITIAL_BUFFER_BYTES)
            : freeBuffers.removeLast();

    @Override
    public void addReply(Sender recipient, Reply shardReply) {
      Reply reply = finishReply(shardReply);
      switch ((ClientSender) recipient) {
        case FutureSender sender -> completions.add(() -> sender.completeReply(reply));
        case DatagramSender sender -> {
          ByteBuffer sealed = sealReply(sender, reply);
          if (sealed != null) {
            addRecord(sealed, sender);
          }
        }
      }
    }

    @Override
    public void sendReplies() {
      records.flip();
      for (LocalEndpoint source : sources) {
        var recipient = new Endpoint(records.getLong(), records.getLong(), records.getChar());
        int length = records.getChar();
        source.writeDatagram(records.array(), records.position(), length, recipient);
        records.position(records.position() + length);
      }
      completions.forEach(Runnable::run);
      if (freeBuffers.size() < MAX_FREE_BUFFER_COUNT) {
        freeBuffers.addLast(records.clear());
      }
    }

    private void addRecord(ByteBuffer sealed, DatagramSender sender) {
      if (records.remaining() < RECORD_HEADER_BYTES + sealed.remaining()) {
        records = ByteBuffer.allocate(2 * records.capacity()).put(records.flip());
      }
      Endpoint recipient = sender.getOrigin();
      records.putLong(recipient.addressHigh()).putLong(recipient.addressLow());
      records.putChar((char) recipient.port()).putChar((char) sealed.remaining()).put(sealed);
      sources.add(sender.destination);
    }
  }

  ReplySender(NodeState node, ThreadKeys keys) {
    this.node = node;
    this.keys = keys;
  }

  static void writeDatagram(ByteBuffer sealed, LocalEndpoint source, Endpoint recipient) {
    source.writeDatagram(
        sealed.array(), sealed.arrayOffset() + sealed.position(), sealed.remaining(), recipient);
  }

  ReplyBuffer createBuffer() {
    return new SealedReplies();
  }

  void sendReply(ClientSender recipient, Reply shardReply) {
    Reply reply = finishReply(shardReply);
    switch (recipient) {
      case FutureSender sender -> sender.completeReply(reply);
      case DatagramSender sender -> {
        ByteBuffer sealed = sealReply(sender, reply);
        if (sealed != null) {
          writeDatagram(sealed, sender.destination, sender.getOrigin());
        }
      }
    }
  }

  void sendNotice(DatagramSender recipient, Notice notice) {
    node.metrics.noticeCount.increment();
    writeDatagram(
        keys.getCodec().sealNotice(recipient.getPeerId(), recipient.getSessionKey(), notice),
        recipient.destination,
        recipient.getOrigin());
  }

  private Reply finishReply(Reply shardReply) {
    Reply reply = node.flagIfPolicyIsStale(shardReply);
    node.metrics.recordReply(reply);
    return reply;
  }

  /** Returns null if the reply exceeds the amplification limit. */
  private @Nullable ByteBuffer sealReply(DatagramSender recipient, Reply reply) {
    RoutingTable routing = node.context.routing;
    Reply addressed =
        routing == null
            ? reply
            : routing.directory().selectFamily(reply, recipient.getOriginFamily());
    ByteBuffer sealed =
        keys.getCodec().sealReply(recipient.getPeerId(), recipient.getSessionKey(), addressed);
    if (sealed.remaining() > Datagrams.MAX_AMPLIFICATION * recipient.requestLength) {
      node.metrics.drops.incrementCount(DropCause.OVERSIZED);
      return null;
    }
    return sealed;
  }
}
