package com.sowatch.lab.cluster;

import com.sowatch.admin.ClusterStatus;
import com.sowatch.admin.JoinRateCache;
import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.RecorderSettings;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Watches the trackers from outside. It keeps the routes that new viewers start from current, as an
 * account service would, and samples CPU time. Nothing that it reads is used to check a promise.
 */
final class ClusterMonitor {
  /** The series of the generator processes' CPU milliseconds. */
  static final String GENERATOR_CPU = "generator_cpu";

  private static final int REFRESH_INTERVAL_MS = 2_000;

  private final TrackerFleet fleet;
  private final RunState state;
  private final List<ClusterStatus.Node> nodes;
  private volatile ClusterStatus status;

  ClusterMonitor(TrackerFleet fleet, RunState state) throws IOException {
    this.fleet = fleet;
    this.state = state;
    state.joinRates =
        new JoinRateCache(
                fleet.getAdminClient()::getJoinRates,
                Thread::startVirtualThread,
                MonotonicClock::readMs)
            ::getRates;
    status = fleet.getAdminClient().getStatus();
    nodes =
        status.nodes().stream().sorted(Comparator.comparingInt(ClusterStatus.Node::id)).toList();
  }

  /** Returns the trackers at the start, in the order of a scenario's tracker indexes. */
  List<ClusterStatus.Node> getNodes() {
    return nodes;
  }

  /** Returns the viewers of the shards that the node led at the latest refresh. */
  int countViewers(int nodeId) {
    return status.groups().stream()
        .filter(group -> group.leaderId() == nodeId)
        .mapToInt(ClusterStatus.Group::viewerCount)
        .sum();
  }

  /** Names the tracker of a datagram endpoint. A node's ports are consecutive from its first. */
  String findTrackerName(Endpoint endpoint) {
    return nodes.stream()
        .filter(node ->
            node.datagramAddress().hasSameAddress(endpoint)
                && node.datagramAddress().port() <= endpoint.port())
        .max(Comparator.comparingInt(node -> node.datagramAddress().port()))
        .map(ClusterMonitor::getName)
        .orElse(endpoint.toString());
  }

  /** Refreshes the routes, and the status if {@code needsStatus}, until interrupted. */
  void refreshRoutes(boolean needsStatus) throws InterruptedException {
    while (true) {
      Thread.sleep(REFRESH_INTERVAL_MS);
      try {
        TrackerDirectory directory = fleet.getAdminClient().getDirectory();
        if (directory.routingVersion() >= state.directory.routingVersion()) {
          state.directory = directory;
        }
        if (needsStatus) {
          status = fleet.getAdminClient().getStatus();
        }
      } catch (IOException _) {
        // Every tracker may be down. Viewers keep the routes that they have.
      }
    }
  }

  /** Returns the CPU time that the node's processes used in each scored second. */
  Measurements sampleTrackerCpu(ClusterStatus.Node node, RecorderSettings settings, RunClock clock)
      throws InterruptedException {
    return sampleCpu(
        Measurements.TRACKER_CPU_PREFIX + getName(node),
        () -> fleet.readCpuTime(node),
        settings,
        clock);
  }

  static Measurements sampleGeneratorCpu(RecorderSettings settings, RunClock clock)
      throws InterruptedException {
    return sampleCpu(
        GENERATOR_CPU,
        () -> ProcessHandle.current().info().totalCpuDuration().orElse(null),
        settings,
        clock);
  }

  private static Measurements sampleCpu(
      String name, Supplier<@Nullable Duration> reader, RecorderSettings settings, RunClock clock)
      throws InterruptedException {
    var measurements = new Measurements(settings);
    long[] series = measurements.getSeries(name);
    clock.sleepUntil(settings.scoreStartMs());
    Duration previous = reader.get();
    for (int second = 0; second < series.length; second++) {
      long endMs = settings.scoreStartMs() + (second + 1) * 1_000L;
      clock.sleepUntil(endMs);
      // After a slow read, skip seconds rather than fall behind.
      Duration current =
          clock.getNowMs() < endMs + 1_000 || second == series.length - 1 ? reader.get() : null;
      if (current != null) {
        if (previous != null) {
          // A restarted process counts from zero.
          series[second] =
              (current.compareTo(previous) < 0 ? current : current.minus(previous)).toMillis();
        }
        previous = current;
      }
    }
    return measurements;
  }

  private static String getName(ClusterStatus.Node node) {
    return "node " + node.id();
  }
}
