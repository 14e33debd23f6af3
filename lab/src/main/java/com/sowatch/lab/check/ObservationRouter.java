package com.sowatch.lab.check;

import com.sowatch.protocol.Hashing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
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
    final Queue<ObservationLog> published = new ConcurrentLinkedQueue<>();
    final Queue<ObservationLog> drained = new ConcurrentLinkedQueue<>();
    ObservationLog current = new ObservationLog();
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
    channels[producer][consumer].current.addObservation(observation);
  }

  /** Ends the producer's current second. */
  void publishSecond(int producer) {
    for (Channel channel : channels[producer]) {
      channel.published.add(channel.current);
      channel.current = Objects.requireNonNullElseGet(channel.drained.poll(), ObservationLog::new);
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
    int count = 0;
    for (Channel[] row : channels) {
      count += row[consumer].published.element().getCount();
    }
    List<Observation> observations = new ArrayList<>(count);
    for (Channel[] row : channels) {
      ObservationLog log = row[consumer].published.remove();
      log.drainTo(observations);
      row[consumer].drained.add(log);
    }
    return observations;
  }
}
