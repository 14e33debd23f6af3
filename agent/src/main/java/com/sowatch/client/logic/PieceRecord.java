package com.sowatch.client.logic;

import com.sowatch.protocol.FailureKind;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a viewer fetched one piece, or some blocks of it. It has no address, URL, ticket or pass.
 * Times are on the agent's clock.
 *
 * @param startMs when playback began to wait for the piece, or its first transfer began
 * @param isComplete false if the viewer gave up, as after a seek
 * @param lateCause null unless it took over {@link com.sowatch.protocol.Timing#PIECE_DEADLINE_MS}
 * @param transfers the first {@link PieceLog#MAX_TRANSFER_COUNT}
 */
public record PieceRecord(
    int titleId,
    int piece,
    long startMs,
    long durationMs,
    boolean isComplete,
    @Nullable LateCause lateCause,
    List<TransferRecord> transfers) {
  /** The first of these that applies. */
  public enum LateCause {
    CORRUPT_SOURCE,
    /** A source was unreachable, or refused the request. */
    FAILED_SOURCE,
    /** The viewer's own link was measured as slow. */
    SLOW_DOWNLINK,
    /** For most of the time it had no transfer: it lacked a list, a path or a free slot. */
    NO_SOURCE,
    SLOW_SOURCE
  }

  /** What supplied a transfer, and how it was reached. */
  public enum SourceKind {
    PEER,
    RELAYED_PEER,
    SERVER,
    /** A server without an assignment. */
    DIRECT_SERVER,
    ORIGIN
  }

  /**
   * One request.
   *
   * @param sourceId in decimal, since it exceeds the numbers of JavaScript; -1 for the first origin
   * @param failure null if the source was not blamed
   */
  public record TransferRecord(
      String sourceId,
      SourceKind sourceKind,
      long startMs,
      long durationMs,
      int offset,
      int byteCount,
      @Nullable FailureKind failure) {}
}
