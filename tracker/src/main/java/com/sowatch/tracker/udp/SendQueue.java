package com.sowatch.tracker.udp;

import com.sowatch.protocol.Endpoint;
import java.nio.ByteBuffer;

/**
 * The datagrams that one thread is about to send with one system call. Each thread has its own, so
 * several can send on one socket. Not thread-safe.
 */
public final class SendQueue {
  private final BatchSocket socket;
  private final MessageVector messages;
  private int messageCount;

  public SendQueue(BatchSocket socket) {
    this.socket = socket;
    messages = new MessageVector(socket.getBatchSize(), socket.family, socket.isWildcard);
  }

  /**
   * Queues a copy of a datagram until {@link #flush}, or until the batch is full. {@code source}
   * must be on this queue's socket.
   */
  public void writeDatagram(
      byte[] payload, int offset, int length, LocalEndpoint source, Endpoint recipient) {
    LocalEndpoint.GatewayConnection gateway = source.gateway();
    if (gateway == null) {
      messages.setMessage(messageCount++, payload, offset, length, source.endpoint(), recipient);
    } else {
      ByteBuffer relayed = ByteBuffer.allocate(length + Long.BYTES);
      relayed.put(payload, offset, length).putLong(gateway.connectionId());
      messages.setMessage(
          messageCount++,
          relayed.array(),
          0,
          relayed.limit(),
          source.endpoint(),
          gateway.endpoint());
    }
    if (messageCount == messages.capacity) {
      flush();
    }
  }

  public void flush() {
    socket.sendMessages(messages, messageCount);
    messageCount = 0;
  }
}
