package com.sowatch.client.logic;

import com.sowatch.protocol.Numbers;

/**
 * Estimates the round trip to a source that the viewer has not yet used. The trackers' replies show
 * the delay of the viewer's own link, and transfers that began late show that of distant sources.
 */
final class PathLatency {
  /** A sample includes retransmissions and commits, so only a persistent increase counts. */
  private static final int MAX_INCREASE_MS = 10;

  private static final int MAX_ROUND_TRIP_MS = 1_250;

  /** A late first byte may come from a paused source, and must not slow every later verdict. */
  private static final int MAX_SOURCE_ROUND_TRIP_MS = 500;

  /** A long round trip is forgotten over about this many transfers. */
  private static final int DECAY_TRANSFER_COUNT = 32;

  /** Assumed until a server has delivered, since a rescue's one server may be distant. */
  private static final int INITIAL_SERVER_ROUND_TRIP_MS = 330;

  private static final int LONG_ROUND_TRIP_MS = 400;

  private int trackerRoundTripMs = -1;
  private int sourceRoundTripMs;

  /** Kept apart, because transfers from near peers say nothing about the servers. */
  private int serverRoundTripMs = -1;

  void recordTrackerRoundTrip(long sampleMs) {
    int limitMs = trackerRoundTripMs < 0 ? MAX_ROUND_TRIP_MS : trackerRoundTripMs + MAX_INCREASE_MS;
    trackerRoundTripMs = Numbers.clamp(sampleMs, 0, limitMs);
  }

  /** The first byte of a transfer takes two round trips. */
  void recordFirstByteDelay(long delayMs, boolean isServer) {
    sourceRoundTripMs = computeEstimateMs(sourceRoundTripMs, delayMs / 2);
    if (isServer) {
      serverRoundTripMs = computeEstimateMs(serverRoundTripMs, delayMs / 2);
    }
  }

  /** The estimate is coarse: this holds once a first byte has taken 0.7 s. */
  boolean isPathLong() {
    return getRoundTripMs() > LONG_ROUND_TRIP_MS;
  }

  int getServerRoundTripMs() {
    return Math.max(
        getRoundTripMs(), serverRoundTripMs < 0 ? INITIAL_SERVER_ROUND_TRIP_MS : serverRoundTripMs);
  }

  int getTrackerRoundTripMs() {
    return Math.max(0, trackerRoundTripMs);
  }

  int getRoundTripMs() {
    return Math.min(Math.max(trackerRoundTripMs, sourceRoundTripMs), MAX_ROUND_TRIP_MS);
  }

  private static int computeEstimateMs(int previousMs, long sampleMs) {
    return Numbers.clamp(
        sampleMs, previousMs - previousMs / DECAY_TRANSFER_COUNT, MAX_SOURCE_ROUND_TRIP_MS);
  }
}
