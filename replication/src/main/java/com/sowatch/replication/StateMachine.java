package com.sowatch.replication;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * The replicated state of one group. The abstract methods run on the replica's apply thread, one at
 * a time. An exception from any of them quarantines the replica.
 */
public interface StateMachine {
  /**
   * Applies one committed entry, on every replica and in log order. {@code entry} is a big-endian
   * heap buffer that may have a non-zero position and array offset. Do not modify its content.
   */
  void applyEntry(ByteBuffer entry);

  /** Captures the current state cheaply. The result is written on another thread. */
  Snapshot captureSnapshot();

  /**
   * Replaces the whole state by what a {@link Snapshot} wrote. The checksum is already verified.
   */
  void restoreSnapshot(InputStream input) throws IOException;

  /** This replica leads in {@code term}, and every entry of earlier terms has been applied. */
  void onLeaderStart(long term);

  /**
   * The leadership of the last {@link #onLeaderStart} has ended. Its pending proposals get no
   * commit callback from now on, though a prefix of them may still reach {@link #applyEntry}.
   */
  void onLeaderStop();

  /**
   * Precedes a transfer of the leadership, which fails the proposals that are then pending. The
   * transfer may also fail, with no further call. Runs on another thread than the apply thread.
   *
   * @return completes when no proposal is pending or planned
   */
  default CompletableFuture<?> prepareTransfer() {
    return CompletableFuture.completedFuture(true);
  }

  /** An immutable capture of the state. */
  @FunctionalInterface
  interface Snapshot {
    /** Writes the capture to a buffered stream while later entries are being applied. */
    void writeTo(OutputStream output) throws IOException;
  }
}
