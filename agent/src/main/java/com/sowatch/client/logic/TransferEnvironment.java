package com.sowatch.client.logic;

import org.jspecify.annotations.Nullable;

/** Moves bytes for {@link PieceFetcher}. No method may call back into the viewer's logic. */
public interface TransferEnvironment {
  /** A block that has failed verification, at {@code offset} in its piece, and its transfer. */
  record CorruptBlock(Transfer supplier, int offset) {}

  /** Returns the first corrupt block of a rejected transfer and its previous ones, if known. */
  default @Nullable CorruptBlock findCorruptBlock(Transfer rejected) {
    return null;
  }

  /** Returns false if the verified {@code transfer} has left blocks of its piece missing. */
  default boolean isPieceComplete(Transfer transfer) {
    return true;
  }

  /**
   * Starts {@code transfer}. Unless it is cancelled, the environment later reports that it failed,
   * or that it finished and whether its bytes and those of the previous transfers are right. A
   * corrupt block finishes it at once.
   */
  void startTransfer(Transfer transfer);

  /** Stops {@code transfer}. Its bytes stay readable, because a later transfer may resume them. */
  void cancelTransfer(Transfer transfer);

  /** Returns the bytes that {@code transfer} has received, also after it has ended. */
  int getReceivedBytes(Transfer transfer);

  /** As {@link #getReceivedBytes}, with the bytes that have arrived but cannot be decrypted yet. */
  default int getProgressBytes(Transfer transfer) {
    return getReceivedBytes(transfer);
  }

  /**
   * Returns whether the source refused {@code transfer} as busy, and not as overloaded or invalid.
   */
  boolean isRetryInvited(Transfer transfer);

  /** Returns whether the source refused {@code transfer} because it does not hold the piece. */
  boolean isPieceMissing(Transfer transfer);

  /**
   * Returns whether the bytes that {@code segment} supplied, from its offset to {@code endOffset},
   * differ from those that {@code verified} and its previous transfers have there.
   */
  boolean isSegmentCorrupt(Transfer segment, int endOffset, Transfer verified);

  /** Direct servers are failing. The title may have moved, so its descriptor is fetched again. */
  void requestDescriptor();

  /** Returns whether the source is known to have accepted the connection of {@code transfer}. */
  default boolean isConnected(Transfer transfer) {
    return false;
  }

  /** Returns false if the verified piece that {@code transfer} completed is only in memory. */
  default boolean isPieceStored(Transfer transfer) {
    return true;
  }

  /** Playback has stopped waiting for a piece that is already late. */
  default void onPieceMissed(int titleId, int piece) {}

  /** The piece that {@code transfer} completed is now held. */
  void onPieceAccepted(Transfer transfer, boolean isLate);

  /** Returns the rate from the transfer's first byte to its latest, or 0 if it is unknown. */
  default double getArrivalBytesPerMs(Transfer transfer) {
    return 0;
  }

  /** Returns the round trip of the transfer's connection, or 0 if it is unknown. */
  default int getRoundTripMs(Transfer transfer) {
    return 0;
  }
}
