package com.sowatch.client;

import com.sowatch.protocol.Endpoint;

/** Observes a viewer. Methods are called on its event loop, and must not block. */
public interface ViewerListener {
  /** How a transfer ended. */
  enum Outcome {
    /** It completed a piece, or some blocks of one, with the published bytes. */
    VERIFIED,
    /** It had a corrupt block, or completed a piece that does not match the manifest. */
    REJECTED,
    /** The source refused it or could not be reached. */
    FAILED,
    /** The viewer moved it to another source, or no longer needs it. */
    CANCELLED
  }

  /**
   * One request for a piece, or for a part of one.
   *
   * @param sourceId for an origin, -1 minus its index in the descriptor. Its endpoint is 0.0.0.0:0
   * @param isServer true for an origin too
   * @param isDirect whether a server was asked without an assignment
   * @param isRelayed whether the peer was reached through a relay, which is at {@code
   *     sourceEndpoint}
   * @param byteCount the bytes received, whether or not they were used
   */
  record TransferReport(
      int titleId,
      int piece,
      long sourceId,
      Endpoint sourceEndpoint,
      boolean isServer,
      boolean isDirect,
      int byteCount,
      Outcome outcome,
      boolean isRelayed) {}

  default void onTransferEnded(TransferReport transfer) {}

  /** A piece is verified; {@code isLate} if it missed its 4 s deadline. */
  default void onPieceAccepted(int titleId, int piece, boolean isLate) {}

  /** A reader has given up on a piece after its 4 s deadline, or has got a part of it that late. */
  default void onPieceMissed(int titleId, int piece) {}
}
