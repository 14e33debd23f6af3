package com.sowatch.lab.sim;

import com.sowatch.alto.MapTopology;
import com.sowatch.alto.Topology;
import com.sowatch.core.AdmissionController;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.lab.network.HostClock;
import com.sowatch.lab.scenario.TrackerEvent;
import com.sowatch.lab.scenario.TrackerEvent.Traffic;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Endpoint;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A simulated tracker process. It changes only between windows; shards read it during them. */
final class TrackerNode {
  /** In 198.18.0.0/15, which is reserved for benchmarks. */
  private static final int ADDRESS = 0xc612_0001;

  private static final int FIRST_PORT = 7_000;

  final int index;
  HostClock clock;
  boolean isRunning = true;

  /** Counts restarts. */
  int generation;

  /** Counts restarts with an empty or an old disk. */
  int diskGeneration;

  Topology topology = MapTopology.EMPTY;
  RoutingTable routing;
  @Nullable AdmissionController admission;

  private final World world;
  private final RandomGenerator random;
  private long pauseEndMs;
  private long trackerPartitionEndMs;
  private long exchangePartitionEndMs;
  private long replyPartitionEndMs;
  private long slowDiskEndMs;
  private long slowCommitDelayMs;

  TrackerNode(World world, int index, RoutingTable routing) {
    this.world = world;
    this.index = index;
    this.routing = routing;
    random = world.seeds().createRandom("tracker", index);
    clock = HostClock.createRandom(world.scenario().network().clockDrift(), random);
  }

  static Endpoint getEndpoint(int index) {
    return Endpoint.fromIpv4(ADDRESS, FIRST_PORT + index);
  }

  static int findIndex(Endpoint endpoint) {
    return endpoint.port() - FIRST_PORT;
  }

  /** Returns whether the process is executing. */
  boolean isActive(long nowMs) {
    return isRunning && nowMs >= pauseEndMs;
  }

  /** Returns whether the process takes part in replication. */
  boolean isConnected(long nowMs) {
    return isActive(nowMs) && nowMs >= trackerPartitionEndMs;
  }

  boolean canReceiveExchanges(long nowMs) {
    return isRunning && nowMs >= exchangePartitionEndMs;
  }

  boolean canSendReplies(long nowMs) {
    return nowMs >= replyPartitionEndMs;
  }

  long getCommitDelayMs(long nowMs) {
    return nowMs < slowDiskEndMs
        ? slowCommitDelayMs
        : world.scenario().trackers().timing().commitDelay().toMillis();
  }

  void limitAdmission(double exchangesPerSecond, long nowMs) {
    admission = new AdmissionController(exchangesPerSecond, random, nowMs);
  }

  void applyEvent(TrackerEvent event, long nowMs) {
    switch (event) {
      case TrackerEvent.KillTracker _, TrackerEvent.FillTrackerDisk _ -> isRunning = false;
      case TrackerEvent.RestartTracker restart -> {
        isRunning = true;
        pauseEndMs = 0;
        generation++;
        clock = HostClock.createRandom(world.scenario().network().clockDrift(), random);
        if (restart.disk() != TrackerEvent.Disk.INTACT) {
          diskGeneration++;
          topology = MapTopology.EMPTY;
        }
      }
      case TrackerEvent.PauseTracker pause ->
          pauseEndMs = Math.max(pauseEndMs, nowMs + pause.duration().toMillis());
      case TrackerEvent.PartitionTracker partition ->
          startPartition(partition.traffic(), nowMs + partition.duration().toMillis());
      case TrackerEvent.SlowTrackerDisk disk -> {
        slowDiskEndMs = nowMs + disk.duration().toMillis();
        slowCommitDelayMs = disk.commitDelay().toMillis();
      }
    }
  }

  private void startPartition(Traffic traffic, long endMs) {
    if (traffic == Traffic.ALL || traffic == Traffic.TRACKERS) {
      trackerPartitionEndMs = Math.max(trackerPartitionEndMs, endMs);
    }
    if (traffic == Traffic.ALL || traffic == Traffic.CLIENTS) {
      exchangePartitionEndMs = Math.max(exchangePartitionEndMs, endMs);
    }
    if (traffic != Traffic.TRACKERS) {
      replyPartitionEndMs = Math.max(replyPartitionEndMs, endMs);
    }
  }
}
