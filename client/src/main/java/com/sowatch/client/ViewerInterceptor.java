package com.sowatch.client;

import com.sowatch.client.logic.Path;
import com.sowatch.client.logic.Transfer;
import com.sowatch.client.transfer.Download;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Title;
import com.sowatch.source.runtime.SourceInterceptor;
import org.jspecify.annotations.Nullable;

/** Shows the lab a viewer's internal events. Applications use {@link ViewerListener}. */
public interface ViewerInterceptor extends SourceInterceptor {
  /** {@link OpenTitle#playByClock} has taken effect, and has cancelled the earlier transfers. */
  default void onPlay(Title title, int piece) {}

  /** The viewer is closing. No piece is accepted after this call. */
  default void onLeave() {}

  /** False makes the viewer offer its slots, but never answer a handshake. */
  default boolean acceptsConnections() {
    return true;
  }

  default void onPathDialed(Path path) {}

  default void onPathOpened(Path path) {}

  /** Called once for each dialed path, whether or not it has opened. */
  default void onPathClosed(Path path) {}

  default void onTransferStarted(Transfer transfer) {}

  /** {@code failure} is null if the transfer finished or was cancelled. */
  default void onTransferEnded(
      Transfer transfer, Download download, @Nullable FailureKind failure) {}

  default void onPieceAccepted(Transfer transfer) {}

  default void onPieceEvicted(int titleId, int piece) {}
}
