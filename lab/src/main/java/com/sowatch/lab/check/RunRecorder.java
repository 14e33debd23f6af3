package com.sowatch.lab.check;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;

/** The recorders of one process: one {@link PartitionRecorder} for each of its partitions. */
public final class RunRecorder {
  private final RecorderSettings settings;
  private final List<PartitionRecorder> partitions;

  /** Creates recorders that check lists within {@link PartitionRecorder#advance}. */
  public RunRecorder(RecorderSettings settings, int partitionCount) {
    this(settings, partitionCount, Runnable::run);
  }

  /** Creates recorders that check lists on {@code checkExecutor}, for threads in real time. */
  public RunRecorder(RecorderSettings settings, int partitionCount, Executor checkExecutor) {
    this.settings = settings;
    var router = new ObservationRouter(partitionCount);
    partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(index -> new PartitionRecorder(settings, router, index, checkExecutor))
            .toList();
  }

  public PartitionRecorder getPartition(int index) {
    return partitions.get(index);
  }

  /**
   * Ends the run at the end of scoring, and returns its measurements. Call once, after every
   * partition's thread has stopped. With {@link RecorderSettings#export}, the caller merges all
   * hosts' measurements and then calls {@link Measurements#completeChecks}.
   */
  public Measurements finish() {
    partitions.forEach(PartitionRecorder::closeClients);
    var total = new Measurements(settings);
    for (PartitionRecorder partition : partitions) {
      partition.checkPublishedObservations();
      total.merge(partition.measurements);
      total.merge(partition.checkMeasurements);
    }
    if (settings.export() == null) {
      total.completeChecks();
    }
    return total;
  }
}
