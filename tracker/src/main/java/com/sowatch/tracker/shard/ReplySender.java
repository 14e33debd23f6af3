package com.sowatch.tracker.shard;

import com.sowatch.core.Sender;
import com.sowatch.core.runtime.ReplyBuffer;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Notice;
import com.sowatch.protocol.Reply;
import com.sowatch.tracker.shard.ClientSender.DatagramSender;
import com.sowatch.tracker.shard.ClientSender.FutureSender;
import com.sowatch.tracker.udp.LocalEndpoint;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;

/**
 * Sends what one serving thread's shards reply, by the next {@link #flush}. While the thread
 * offloads, its {@link SenderThread} seals and sends.
 */
final class ReplySender implements AutoCloseable {
  private static final int INITIAL_BUFFER_BYTES = 16 << 10;

  /** A shard has about one batch open and one uncommitted. */
  private static final int MAX_FREE_BUFFER_COUNT = 8;

  /** A buffered datagram starts with its recipient's address and port, and its length. */
  private static final int RECORD_HEADER_BYTES = 2 * Long.BYTES + 2 * Character.BYTES;

  private final NodeState node;
  private final DatagramWriter writer;
  private final SenderThread senderThread;
  private final Deque<ByteBuffer> freeBuffers = new ArrayDeque<>();
  private List<Consumer<DatagramWriter>> offloadedWrites = new ArrayList<>();
  private boolean isOffloading;

  /** Unless it offloads, it seals at once, while the cipher has the key schedule of the request. */
  private final class BatchReplies implements ReplyBuffer {
    private final List<LocalEndpoint> sources = new ArrayList<>();
    private final List<Runnable> completions = new ArrayList<>();
    private final List<Consumer<DatagramWriter>> writes = new ArrayList<>();
    private ByteBuffer records =
        freeBuffers.isEmpty()
            ? ByteBuffer.allocate(INITIAL_BUFFER_BYTES)
            : freeBuffers.removeLast();

    @Override
    public void addReply(Sender recipient, Reply shardReply) {
      Reply reply = finishReply(shardReply);
      switch ((ClientSender) recipient) {
        case FutureSender sender -> completions.add(() -> sender.completeReply(reply));
        case DatagramSender sender when isOffloading -> writes.add(createWrite(sender, reply));
        case DatagramSender sender -> {
          ByteBuffer sealed = writer.sealReply(sender, reply, sender.requestLength);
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
        writer.writeDatagram(records.array(), records.position(), length, source, recipient);
        records.position(records.position() + length);
      }
      offloadedWrites.addAll(writes);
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

  ReplySender(NodeState node, DatagramWriter writer, SenderThread senderThread) {
    this.node = node;
    this.writer = writer;
    this.senderThread = senderThread;
  }

  void setOffloading(boolean newIsOffloading) {
    isOffloading = newIsOffloading;
  }

  ReplyBuffer createBuffer() {
    return new BatchReplies();
  }

  void sendReply(ClientSender recipient, Reply shardReply) {
    Reply reply = finishReply(shardReply);
    switch (recipient) {
      case FutureSender sender -> sender.completeReply(reply);
      case DatagramSender sender when isOffloading ->
          offloadedWrites.add(createWrite(sender, reply));
      case DatagramSender sender -> writer.writeReply(sender, reply, sender.requestLength);
    }
  }

  void sendNotice(DatagramSender recipient, Notice notice) {
    node.metrics.noticeCount.increment();
    // A notice must follow the replies of its batch, also when offloading has just ended.
    if (isOffloading || !offloadedWrites.isEmpty()) {
      offloadedWrites.add(target -> target.writeNotice(recipient, notice));
    } else {
      writer.writeNotice(recipient, notice);
    }
  }

  /** What the sender thread cannot take is sent here, so admission sees it as busy time. */
  void flush() {
    writer.flush();
    if (!offloadedWrites.isEmpty()) {
      List<Consumer<DatagramWriter>> writes = offloadedWrites;
      offloadedWrites = new ArrayList<>();
      if (!senderThread.trySubmit(writes)) {
        writes.forEach(write -> write.accept(writer));
        writer.flush();
      }
    }
  }

  /** Call once the serving thread has ended. */
  @Override
  public void close() {
    senderThread.close();
  }

  /** The client's next exchange changes its request length. */
  private static Consumer<DatagramWriter> createWrite(DatagramSender recipient, Reply reply) {
    int requestLength = recipient.requestLength;
    return target -> target.writeReply(recipient, reply, requestLength);
  }

  private Reply finishReply(Reply shardReply) {
    Reply reply = node.flagIfPolicyIsStale(shardReply);
    node.metrics.recordReply(reply);
    return reply;
  }
}
