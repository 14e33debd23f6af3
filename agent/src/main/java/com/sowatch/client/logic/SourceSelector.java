package com.sowatch.client.logic;

import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.FailureKind;
import org.jspecify.annotations.Nullable;

/** Supplies {@link PieceFetcher} with sources. */
public interface SourceSelector {
  /** How soon a piece needs a source. */
  enum Urgency {
    /** The piece is far ahead and may never be played, so only a peer is worth using. */
    SPECULATIVE,
    /** The piece is being prefetched, and can wait for the next list. */
    OPTIONAL,
    /** The piece needs a source now. */
    DUE,
    /** The deadline leaves no time for another failure. */
    CRITICAL
  }

  /**
   * Returns a source for one transfer of the piece, or null if there is none yet. The fetcher asks
   * again at each poll, and eventually asks a server directly.
   *
   * @param playbackTimeMs the piece's playback time, or for a later attempt, when the last one
   *     failed
   */
  @Nullable Source acquireSource(
      int titleId, int piece, Urgency urgency, long playbackTimeMs, long nowMs);

  /** Returns when a due piece stops waiting for a list that earlier pieces have waited for too. */
  default long findListTimeoutMs(int titleId, int piece, long nowMs) {
    return Long.MAX_VALUE;
  }

  /** Returns how long before its playback time some source may be given for a piece. */
  default int getLeadMs() {
    return Assignment.DEFAULT_LEAD_MS;
  }

  /** Returns whether a source is cheaper than a server, or the tracker wants a longer lead. */
  default boolean needsPrefetches() {
    return false;
  }

  /** Returns the piece from which on a source is idle for fetching out of order, or -1. */
  default int findEarlyPiece() {
    return -1;
  }

  /** Returns how many transfers may overlap, if that is more than playback needs. */
  default int getSourceCount() {
    return 1;
  }

  /**
   * Returns whether a transfer has failed only because its lease's window was closed. Nothing is
   * then reported.
   */
  default boolean handleWindowMiss(Transfer transfer, FailureKind failure, long nowMs) {
    return false;
  }

  /**
   * Returns whether the first piece after a join or a seek is to come from a descriptor's server. A
   * list and a new path take several round trips, and a peer's uplink then takes a second or more.
   */
  default boolean isStartDirect() {
    return false;
  }

  /**
   * Returns whether the piece of the latest {@link #acquireSource} would get no source by waiting.
   */
  default boolean isOriginAdvised() {
    return false;
  }

  /** Such a piece is being fetched, and the next one will need a source. */
  default void onDirectStart() {}

  /** The fetcher needs more slots than the last list was asked for. */
  default void requestSources() {}

  /** Reports the failure of a source that was discarded as {@link FailureKind#SUSPECTED}. */
  default void confirmFailure(Source source, FailureKind failure, long nowMs) {}

  /** Ends the transfer for which {@code source} was acquired. */
  void releaseSource(Source source, int deliveredBytes, long nowMs);

  /**
   * Stops using {@code source}. It may still be acquired, or may have been released long ago.
   *
   * @param failure what to report, or null to report nothing
   */
  void discardSource(Source source, @Nullable FailureKind failure, long nowMs);
}
