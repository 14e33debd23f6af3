package com.sowatch.client.logic;

import com.sowatch.protocol.Numbers;

/**
 * Estimates the round trip to a source that the viewer has not yet used. The trackers' replies show
 * the delay of the viewer's own link, and transfers that began late show that of distant sources.
 */
final class PathLatency {
  /** A sample includes retransmissions and commits, so only a persistent increase counts. */
  private static final int MAX_INCREASE_MS = 10;

  static final int MAX_ROUND_TRIP_MS = 1_250;

  /** A late first byte may come from a paused source, and must not slow every later verdict. */
  private static final int MAX_SOURCE_ROUND_TRIP_MS = 500;

  /** A long round trip is forgotten over about this many transfers. */
  private static final int DECAY_TRANSFER_COUNT = 32;

  /** Assumed until a server has delivered, since a rescue's one server may be distant. */
  private static final int INITIAL_SERVER_ROUND_TRIP_MS = 330;

  private static final int LONG_ROUND_TRIP_MS = 400;

  /** TCP, TLS and the request. */
  static final int FIRST_BYTE_ROUND_TRIP_COUNT = 3;

  private int trackerRoundTripMs = -1;
  private int sourceRoundTripMs;

  /** Kept apart, because transfers from near peers say nothing about the servers. */
  private int serverRoundTripMs = -1;

  private int latestFirstByteMs;

  /** The shorter of the last two delays. Unlike one, they cannot be a source's pause. */
  private int repeatedFirstByteMs;

  void recordTrackerRoundTrip(long sampleMs) {
    int limitMs = trackerRoundTripMs < 0 ? MAX_ROUND_TRIP_MS : trackerRoundTripMs + MAX_INCREASE_MS;
    trackerRoundTripMs = Numbers.clamp(sampleMs, 0, limitMs);
  }

  /** A first byte takes one round trip on an open connection and three on a new one: about two. */
  void recordFirstByteDelay(long delayMs, boolean isServer) {
    repeatedFirstByteMs = (int) Math.min(delayMs, latestFirstByteMs);
    latestFirstByteMs = Numbers.clamp(delayMs, 0, Integer.MAX_VALUE);
    sourceRoundTripMs = computeEstimateMs(sourceRoundTripMs, delayMs / 2);
    if (isServer) {
      serverRoundTripMs = computeEstimateMs(serverRoundTripMs, delayMs / 2);
    }
  }

  /** The estimate is coarse: this holds once a first byte has taken 0.7 s. */
  boolean isPathLong() {
    return getRoundTripMs() > LONG_ROUND_TRIP_MS;
  }

  /** Returns how long a new connection needs for its first byte, if a round trip is as given. */
  int estimateFirstByteMs(int roundTripMs) {
    return Math.max(
        Math.max(2 * roundTripMs, repeatedFirstByteMs),
        FIRST_BYTE_ROUND_TRIP_COUNT * trackerRoundTripMs);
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
