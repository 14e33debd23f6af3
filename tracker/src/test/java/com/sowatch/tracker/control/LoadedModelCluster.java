package com.sowatch.tracker.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.core.runtime.ThreadLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Random;
import java.util.stream.IntStream;

/** Closes the loop from the nodes' samples over the planners and the pacer back to the load. */
abstract class LoadedModelCluster extends ModelCluster {
  static final int THREAD_COUNT = 7;
  static final double RATE = 20_000;

  final Map<Integer, LoadHistory> histories = new HashMap<>();
  final Map<Integer, Double> slowdowns = new HashMap<>();
  private final Random noise = new Random(1);
  final Map<Integer, Double> shardSizes = new HashMap<>();
  final Map<Integer, Double> burstFactors = new HashMap<>();
  double shardRate = RATE;
  double shardUtilization = 0.3;
  double maxUtilization;

  /** By node id, the share of its runnable time that it gets. Unlike a slowdown, it is measured. */
  final Map<Integer, Double> speeds = new HashMap<>();

  /** Whether a node gets its full speed while it leads nothing, as under a CPU quota. */
  boolean isIdleNodeFast;

  /** By node id, the use of a packet limit, which all of its threads report. */
  final Map<Integer, Double> packetLimitUses = new HashMap<>();

  boolean hasSpareProcessors;

  /** The seconds of each thread in which it would have refused joins. */
  int refusingSeconds;

  private List<Integer> shardLeaderIds = List.of();
  private int nowSeconds;

  void startCluster(int nodeCount, int shardCount) {
    foundCluster(nodeCount, shardCount);
    runCluster(120);
    assertThat(createView().isBalanced()).isTrue();
  }

  /** Returns the shards that moved. */
  List<Placement> runCluster(int durationSeconds) {
    List<Placement> movedGroups = new ArrayList<>();
    for (int step = 0; step < durationSeconds; step++) {
      long nowMs = 1_000L * nowSeconds++;
      shardLeaderIds = createView().findShardLeaderIds();
      maxUtilization = 0;
      for (int nodeId : layout.getMemberIds()) {
        List<ThreadLoad> samples =
            IntStream.range(0, THREAD_COUNT)
                .mapToObj(index -> sampleThread(nodeId, index))
                .toList();
        LoadHistory history =
            histories.computeIfAbsent(nodeId, _ -> new LoadHistory(_ -> measureSpeed(nodeId)));
        loads.put(
            nodeId,
            history.addSamples(
                samples, hasSpareProcessors, 1 - measureSpeed(nodeId).orElseThrow(), nowMs));
      }
      movedGroups.addAll(runPacer(nowMs).keySet());
    }
    return movedGroups;
  }

  private OptionalDouble measureSpeed(int nodeId) {
    boolean isFast = isIdleNodeFast && !shardLeaderIds.contains(nodeId);
    return OptionalDouble.of(isFast ? 1 : speeds.getOrDefault(nodeId, 1.0));
  }

  private ThreadLoad sampleThread(int nodeId, int threadIndex) {
    Map<Integer, Double> rates = new HashMap<>();
    double totalSize = 0;
    for (int shardId = threadIndex; shardId < shardLeaderIds.size(); shardId += THREAD_COUNT) {
      if (shardLeaderIds.get(shardId) == nodeId) {
        double size =
            shardSizes.getOrDefault(shardId, 1.0) * burstFactors.getOrDefault(nodeId, 1.0);
        rates.put(shardId, size * shardRate * noise.nextDouble(0.95, 1.05));
        totalSize += size;
      }
    }
    double utilization =
        totalSize
            * shardUtilization
            * slowdowns.getOrDefault(nodeId, 1.0)
            / speeds.getOrDefault(nodeId, 1.0)
            * noise.nextDouble(0.95, 1.05);
    refusingSeconds += utilization >= 0.9 ? 1 : 0;
    maxUtilization = Math.max(maxUtilization, utilization);
    return new ThreadLoad(Math.max(utilization, packetLimitUses.getOrDefault(nodeId, 0.0)), rates);
  }
}
