package com.sowatch.tracker.control;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Detects pauses of this process as gaps between periodic samples, to bound how long a request has
 * waited in a socket. Thread-safe.
 */
final class PauseMonitor {
  static final Duration SAMPLE_INTERVAL = Duration.ofMillis(50);

  private static final long MIN_PAUSE_NS = Duration.ofMillis(300).toNanos();

  /** After a pause, the listener has about this many intervals to read what its sockets hold. */
  private static final int BACKLOG_SAMPLE_COUNT = 5;

  /** TCP retransmits the data of a closed socket for about 2 minutes. */
  private static final long MAX_SAMPLE_COUNT = Duration.ofMinutes(5).dividedBy(SAMPLE_INTERVAL);

  /** Newest first. */
  private final Deque<Arrival> samples = new ArrayDeque<>();

  /** When a request arrived at the earliest, and a revision that was committed before then. */
  record Arrival(long earliestNs, long revision) {}

  /** {@code revision} must have been read before {@code nowNs}. */
  synchronized void addSample(long revision, long nowNs) {
    samples.addFirst(new Arrival(nowNs, revision));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeLast();
    }
  }

  /** Returns whether the process has been paused between {@code startNs} and {@code nowNs}. */
  synchronized boolean hasPausedSince(long startNs, long nowNs) {
    long nextNs = nowNs;
    for (Arrival sample : samples) {
      if (nextNs - sample.earliestNs >= MIN_PAUSE_NS) {
        return true;
      }
      if (sample.earliestNs - startNs <= 0) {
        break;
      }
      nextNs = sample.earliestNs;
    }
    return false;
  }

  /** Bounds the sending of a request that the network may have delayed. */
  synchronized Arrival getOldestSample() {
    return samples.isEmpty() ? new Arrival(0, 0) : samples.getLast();
  }

  /** Bounds the arrival of a request that was read from its socket at {@code readNs}. */
  synchronized Arrival boundArrival(long readNs) {
    var earlierSamples =
        samples.stream()
            .filter(sample -> sample.earliestNs - readNs <= 0)
            .limit(BACKLOG_SAMPLE_COUNT)
            .toList();
    var bound =
        new Arrival(readNs, earlierSamples.isEmpty() ? 0 : earlierSamples.getFirst().revision);
    long nextNs = readNs;
    for (Arrival sample : earlierSamples) {
      if (nextNs - sample.earliestNs >= MIN_PAUSE_NS) {
        bound = sample;
      }
      nextNs = sample.earliestNs;
    }
    return bound;
  }
}
