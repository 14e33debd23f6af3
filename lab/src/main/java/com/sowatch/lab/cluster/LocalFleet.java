package com.sowatch.lab.cluster;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.Trackers;
import com.sowatch.lab.workload.World;
import com.sowatch.launcher.CpuSet;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalTracker;
import com.sowatch.protocol.auth.ContentTag;
import com.sowatch.protocol.auth.KeyRing;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Tracker processes that the run starts on this machine.
 *
 * @param cpuSets assigned to the trackers in turn; empty if they share all CPUs with this process
 */
public record LocalFleet(LocalCluster cluster, List<CpuSet> cpuSets) implements TrackerFleet {
  /** The nominal steady load, from which an admission limit is computed before anything runs. */
  private static final double VIEWER_EXCHANGES_PER_SECOND = 0.11;

  private static final double SERVER_EXCHANGES_PER_SHARD_SECOND = 0.5;

  /** Leaves room for the maps, and for a shard to lead twice its share. It is only a maximum. */
  private static final int BASE_HEAP_MB = 2_048;

  private static final double HEAP_MB_PER_VIEWER = 0.008;

  /** bin/sowatch sets it to the file of JVM options that it gives a tracker. */
  private static final String ARGUMENT_FILE_PROPERTY = "sowatch.tracker.argumentFile";

  /**
   * Page faults inside a collection made its pause last 100 to 500 ms, and 3 s on a shared CPU.
   * Below this many viewers for each unconfined tracker, touching the whole heap first would mostly
   * waste memory.
   */
  private static final int PRETOUCH_VIEWER_COUNT = 50_000;

  /** Trackers share this machine, so each sizes its thread pools as for a machine of its own. */
  private static final int TRACKER_CORE_COUNT = 8;

  /**
   * Starts the scenario's trackers in {@code directory}.
   *
   * @param jvmOptions of each tracker; they override the heap size that the scenario implies
   */
  public static LocalFleet startFleet(
      World world, Path directory, List<String> jvmOptions, List<CpuSet> cpuSets)
      throws IOException, InterruptedException {
    Scenario scenario = world.scenario();
    TrackerTimeline.checkEvents(scenario);
    Trackers trackers = scenario.trackers();
    double viewersPerTracker = scenario.getViewerCount() / trackers.count();
    List<String> options = new ArrayList<>();
    double peakViewerCount = scenario.getPeakViewerCount() / trackers.count();
    options.add("-Xmx" + (BASE_HEAP_MB + Math.round(HEAP_MB_PER_VIEWER * peakViewerCount)) + "m");
    String argumentFile = System.getProperty(ARGUMENT_FILE_PROPERTY);
    if (argumentFile != null) {
      options.add("@" + argumentFile);
    }
    int cpuCount = Runtime.getRuntime().availableProcessors();
    if (!cpuSets.isEmpty()) {
      // Rejects wrong lists before the slow start.
      findGeneratorCpus(cpuSets);
      cpuCount = cpuSets.getFirst().cpus().size();
    }
    options.add("-XX:ActiveProcessorCount=" + Math.min(TRACKER_CORE_COUNT, cpuCount));
    if (peakViewerCount >= PRETOUCH_VIEWER_COUNT || !cpuSets.isEmpty()) {
      options.add("-XX:+AlwaysPreTouch");
    }
    options.addAll(jvmOptions);
    double steadyLoad =
        VIEWER_EXCHANGES_PER_SECOND * viewersPerTracker
            + SERVER_EXCHANGES_PER_SHARD_SECOND
                * world.servers().getMachineCount()
                * trackers.shards()
                / trackers.count();
    Integer admissionLimit =
        trackers.admissionLimit() == null
            ? null
            : (int) Math.ceil(trackers.admissionLimit() * steadyLoad);
    return new LocalFleet(
        LocalCluster.start(
            new LocalCluster.Settings(
                directory, trackers.count(), trackers.shards(), options, admissionLimit),
            nodeId -> createZoneConfig(trackers.zones(), nodeId)),
        cpuSets);
  }

  /** A scenario numbers its trackers from 0, and node ids start at 1. */
  private static Map<String, Object> createZoneConfig(int zoneCount, int nodeId) {
    return zoneCount == 1 ? Map.of() : Map.of("zone", "zone" + (nodeId - 1) % zoneCount);
  }

  /** Confines the trackers to their CPUs, and this process to the others. */
  void separateCpus() throws IOException {
    if (!cpuSets.isEmpty()) {
      List<LocalTracker> trackers = cluster.getTrackers();
      for (int i = 0; i < trackers.size(); i++) {
        trackers.get(i).confineToCpus(cpuSets.get(i % cpuSets.size()));
      }
      findGeneratorCpus(cpuSets).confineProcess(ProcessHandle.current().pid());
    }
  }

  private static CpuSet findGeneratorCpus(List<CpuSet> cpuSets) throws IOException {
    return CpuSet.readAffinity(ProcessHandle.current().pid()).subtractSubsets(cpuSets);
  }

  @Override
  public KeyRing getKeyRing() {
    return cluster.getKeyRing();
  }

  @Override
  public AdminClient getAdminClient() {
    return cluster.getAdminClient();
  }

  /** The catalogue is empty, so any tag is accepted, and costs what a real viewer's pass does. */
  @Override
  public ContentTag getContentTag() {
    return new ContentTag(0);
  }

  @Override
  public Duration readCpuTime(ClusterStatus.Node node) {
    return cluster.getTracker(node.id()).getCpuTime();
  }

  @Override
  public void close() throws IOException {
    cluster.close();
  }
}
