package com.sowatch.lab.check;

import com.sowatch.protocol.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings all observations of one source to one partition, without barriers. Each partition
 * publishes one batch per second for every partition. A second is complete when all of its batches
 * are there, so what a checker sees does not depend on the timing of threads.
 */
final class ObservationRouter {
  private final int partitionCount;

  /** By consumer, then by producer. */
  private final List<Queue<List<Observation>>> queues;

  ObservationRouter(int partitionCount) {
    this.partitionCount = partitionCount;
    queues =
        Stream.<Queue<List<Observation>>>generate(ConcurrentLinkedQueue::new)
            .limit((long) partitionCount * partitionCount)
            .toList();
  }

  /** Publishes the producer's observations of its next second. */
  void publishSecond(int producer, List<Observation> observations) {
    List<List<Observation>> batches = new ArrayList<>(partitionCount);
    for (int consumer = 0; consumer < partitionCount; consumer++) {
      batches.add(new ArrayList<>(2 * observations.size() / partitionCount));
    }
    for (Observation observation : observations) {
      batches
          .get(Math.floorMod(Hashing.mixBits(observation.sourceId()), partitionCount))
          .add(observation);
    }
    for (int consumer = 0; consumer < partitionCount; consumer++) {
      queues.get(consumer * partitionCount + producer).add(batches.get(consumer));
    }
  }

  /** Returns the consumer's observations of its next second, or null if that is incomplete. */
  @Nullable List<Observation> takeSecond(int consumer) {
    var inbox = queues.subList(consumer * partitionCount, (consumer + 1) * partitionCount);
    if (inbox.stream().anyMatch(Queue::isEmpty)) {
      return null;
    }
    List<Observation> observations = new ArrayList<>();
    inbox.forEach(queue -> observations.addAll(queue.remove()));
    return observations;
  }
}
