package com.sowatch.core.runtime;

import com.sowatch.core.Sender;
import com.sowatch.protocol.Notice;
import com.sowatch.protocol.Reply;

/** The socket of a {@link ShardRuntime}, and its codec. */
public interface ClientTransport<D extends ReceivedDatagram> {
  /** Passes the exchange of an authentic datagram to {@link ShardRuntime#handleExchange}. */
  void openDatagram(D datagram);

  /** Allows the reuse of a datagram that has been opened or discarded. */
  default void releaseDatagram(D datagram) {}

  /** Sends {@code reply} by the next {@link #flush}. */
  void sendReply(Sender recipient, Reply reply);

  /**
   * Sends {@code notice} by the next {@link #flush}, to the recipient's origin and from the
   * endpoint that it asked. A NAT admits no other.
   */
  default void sendNotice(Sender recipient, Notice notice) {}

  default ReplyBuffer createReplyBuffer() {
    return ReplyBuffer.createUnencoded(this);
  }

  default void flush() {}

  /** While reading is off, datagrams wait in the receive buffer. */
  void setReading(boolean isReading);
}
