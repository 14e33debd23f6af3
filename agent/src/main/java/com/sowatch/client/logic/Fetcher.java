package com.sowatch.client.logic;

import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Usage;
import org.jspecify.annotations.Nullable;

/** The state of playback from which a {@link ListRequester} builds its exchanges. */
abstract class Fetcher {
  final ViewingCounter viewing = new ViewingCounter();

  /** See {@link JobQueue#findNextPiece}. */
  abstract int findNextPiece(long timeMs);

  /** See {@link JobQueue#countDuePieces}. */
  abstract int countDuePieces(int firstPiece, long timeMs);

  /** Returns the concurrent transfers that playback needs. */
  abstract int getSlotCount();

  /** See {@link WindowTiming#buildCadence}. */
  abstract @Nullable Cadence buildCadence(WindowTiming timing, int firstPiece, long nowMs);

  /** Returns the counts since the previous call, without leases or failures. */
  abstract Usage takeUsage();

  /** Returns the new estimate of the round trip. */
  abstract int recordTrackerRoundTrip(long sampleMs);
}
