package com.sowatch.client.logic;

import com.sowatch.source.TrackerTransport;

/** All the I/O of a {@link ViewerAgent}. No method may call back into the agent. */
public interface ViewerEnvironment extends TransferEnvironment, PathEnvironment, TrackerTransport {
  /**
   * Stores the highest map version served so far. It must be durable when this returns.
   *
   * @throws java.io.UncheckedIOException if it is not; no list is used until a call succeeds
   */
  void persistMapVersion(long mapVersion);

  /** A tracker has refused the title as withdrawn. The host must then stop the agent's playback. */
  void onTitleWithdrawn(int titleId);

  /**
   * Asks for the right to hold a title, and for its manifest. With both, the host calls {@link
   * ViewerAgent#onCopyGranted}; otherwise it does nothing.
   */
  default void requestCopyGrant(int titleId) {}

  /** The piece that {@code transfer} copied is now held. */
  default void onPieceCopied(Transfer transfer) {}

  /** The piece has left the inventory, and its bytes can be deleted. */
  void onPieceEvicted(int titleId, int piece);
}
