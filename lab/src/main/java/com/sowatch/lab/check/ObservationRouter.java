package com.sowatch.lab.check;

import com.sowatch.protocol.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Brings all observations of one source to one partition, without barriers. Each partition
 * publishes one batch per second for every partition. A second is complete when all of its batches
 * are there, so what a checker sees does not depend on the timing of threads.
 */
final class ObservationRouter {
  /** One producer's batches for one consumer. */
  private static final class Channel {
    final Queue<List<Observation>> published = new ConcurrentLinkedQueue<>();
    List<Observation> current = new ArrayList<>();
  }

  /** By producer, then by consumer. */
  private final Channel[][] channels;

  private final long[] publishedSecondCounts;
  private volatile long completeSecondCount;

  ObservationRouter(int partitionCount) {
    channels = new Channel[partitionCount][partitionCount];
    for (Channel[] row : channels) {
      Arrays.setAll(row, _ -> new Channel());
    }
    publishedSecondCounts = new long[partitionCount];
  }

  void addObservation(int producer, Observation observation) {
    int consumer = Math.floorMod(Hashing.mixBits(observation.sourceId()), channels.length);
    channels[producer][consumer].current.add(observation);
  }

  /** Ends the producer's current second. */
  void publishSecond(int producer) {
    for (Channel channel : channels[producer]) {
      channel.published.add(channel.current);
      channel.current = new ArrayList<>(channel.current.size() * 5 / 4);
    }
    synchronized (this) {
      publishedSecondCounts[producer]++;
      completeSecondCount = Arrays.stream(publishedSecondCounts).min().orElseThrow();
    }
  }

  long getCompleteSecondCount() {
    return completeSecondCount;
  }

  /** Returns the consumer's observations of its next second, which must be complete. */
  List<Observation> takeSecond(int consumer) {
    List<Observation> observations = new ArrayList<>();
    for (Channel[] row : channels) {
      observations.addAll(row[consumer].published.remove());
    }
    return observations;
  }
}
