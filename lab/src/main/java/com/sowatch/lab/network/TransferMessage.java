package com.sowatch.lab.network;

import com.sowatch.lab.diagnostics.Outcome;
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
   * @param endpointHash of the address and port that the viewer connects to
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
}
