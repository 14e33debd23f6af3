package com.sowatch.lab.network;

import com.sowatch.lab.diagnostics.Outcome;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Ticket;
import org.jspecify.annotations.Nullable;

/**
 * What the two ends of a modelled transfer tell each other. A transfer is a fluid flow: a message
 * is sent only when its rate or its state changes.
 */
public sealed interface TransferMessage {
  long recipientId();

  /** Returns the run time at which the message arrives. */
  long arrivalMs();

  /** Returns the viewer's number for the transfer. */
  int transferId();

  /**
   * The viewer asks for {@code byteCount} bytes of a piece.
   *
   * @param endpointHash of the source's address and listening port when the viewer connected
   * @param maxBytesPerMs the transfer's share of the viewer's downlink
   */
  record Request(
      long recipientId,
      long arrivalMs,
      int transferId,
      long viewerId,
      int endpointHash,
      int titleId,
      int piece,
      int byteCount,
      double maxBytesPerMs,
      @Nullable Ticket ticket)
      implements TransferMessage {}

  /**
   * The viewer sends {@code request} through a relay.
   *
   * @param endpointHash of the relay when the viewer connected
   */
  record RelayRequest(
      long recipientId, long arrivalMs, int endpointHash, Ticket ticket, Request request)
      implements TransferMessage {
    @Override
    public int transferId() {
      return request.transferId();
    }
  }

  /** The transfer's share of the viewer's downlink changed. A rate of 0 cancels the transfer. */
  record Limit(
      long recipientId, long arrivalMs, int transferId, long viewerId, double maxBytesPerMs)
      implements TransferMessage {}

  /** At {@code arrivalMs}, the viewer has {@code byteCount} bytes, and more follow at the rate. */
  record Progress(
      long recipientId,
      long arrivalMs,
      int transferId,
      Outcome outcome,
      double byteCount,
      double bytesPerMs)
      implements TransferMessage {}

  /** A change of {@link SourceConditions}, for the table of the recipient's group. */
  record SourceCondition(long recipientId, long arrivalMs, long sourceId, long bits)
      implements TransferMessage {
    @Override
    public int transferId() {
      return 0;
    }
  }

  /**
   * A packet between peers that have no path yet, which their routers may drop.
   *
   * @param transferId the viewer's number for the connection, or the {@link Request#endpointHash}
   *     of a source that dials a relay
   * @param value a lease id, or an acceptance's endpoint hashes: the relay's, then the source's
   */
  record Packet(
      long recipientId,
      long arrivalMs,
      int transferId,
      Kind kind,
      Endpoint origin,
      Endpoint target,
      long value)
      implements TransferMessage {
    /** A handshake is one hello and one acceptance. */
    public enum Kind {
      PUNCH,
      QUIC_HELLO,
      QUIC_ACCEPT,
      TCP_HELLO,
      TCP_ACCEPT,
      VIEWER_TO_RELAY,
      SOURCE_TO_RELAY
    }
  }
}
