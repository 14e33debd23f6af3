package com.sowatch.lab.cluster;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.sowatch.admin.AdminClient;
import com.sowatch.admin.ClusterStatus;
import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.PartitionRecorder;
import com.sowatch.lab.check.RecorderSettings;
import com.sowatch.lab.check.RunRecorder;
import com.sowatch.lab.report.RunDescription;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.workload.World;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalTracker;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One host's part of a run against real trackers. Host 0 also publishes the maps. */
public final class ClusterRun {
  /** Bounds the observations in all results together to a few million. */
  private static final double MAX_EXPORTED_VIEWER_SECONDS = 4e6;

  /** All partitions' checks become due together, and would else take every processor at once. */
  private static final int GENERATORS_PER_CHECK_THREAD = 10;

  private final World world;
  private final Scenario scenario;
  private final RunDescription description;
  private final HostSettings host;
  private final TrackerFleet fleet;
  private final RecorderSettings settings;
  private final RunState state;
  private final ClusterMonitor monitor;
  private final Queue<Measurements> cpuSamples = new ConcurrentLinkedQueue<>();

  public ClusterRun(World world, RunDescription description, HostSettings host, TrackerFleet fleet)
      throws IOException {
    this.world = world;

    this.host = host;
    this.fleet = fleet;
    scenario = world.scenario();
    if (scenario.trackers().cpuLimit() != null) {
      throw new IllegalArgumentException("cluster mode cannot set cpu_limit; use --tracker-cpus");
    }
    if (scenario.trackers().sendLimit() != null) {
      throw new IllegalArgumentException("cluster mode cannot set send_limit; use --mode sim");
    }
    double viewerSeconds = scenario.getViewerCount() * scenario.getEndMs() / 1e3;
    settings =
        new RecorderSettings(
            scenario.getWarmUpMs(),
            scenario.getEndMs(),
            (int) scenario.trackers().roundTrip().toMillis(),
            host.auditShare(),
            host.sharing() == null
                ? null
                : new RecorderSettings.Export(
                    Math.min(1, MAX_EXPORTED_VIEWER_SECONDS / viewerSeconds),
                    host.sharing().clockToleranceMs()));
    state = new RunState(fleet.getAdminClient().getDirectory());
    monitor = new ClusterMonitor(fleet, state);
    this.description =
        description.withTrackers(monitor.getNodes().size(), state.directory.getShardCount());
  }

  /**
   * Prepares the trackers and runs to the end of scoring.
   *
   * @param directory for the map documents
   * @param progress receives the run time about once a second
   */
  public HostResult runHost(Path directory, LongConsumer progress)
      throws IOException, InterruptedException {
    HostSettings.Sharing sharing = host.sharing();
    RunClock sharedClock = sharing == null ? null : RunClock.startAt(sharing.startTime());
    var router =
        new TransferRouter(host.getHostIndex(), host.getHostCount(), host.threadCount(), state);
    HashCode runTag = computeRunTag();
    Measurements measurements;
    try (HostMesh mesh =
        sharing == null || sharedClock == null
            ? null
            : new HostMesh(
                sharing.addresses(), sharing.hostIndex(), runTag.asBytes(), sharedClock)) {
      if (mesh != null) {
        mesh.start(router);
      }
      MapPusher maps = host.getHostIndex() == 0 ? prepareTrackers(directory) : null;
      measurements = runThreads(router, mesh, maps, sharedClock, progress);
    }
    cpuSamples.forEach(measurements::merge);
    measurements.renameSeries(
        Measurements.TRACKER_PREFIX,
        address -> monitor.findTrackerName(Json.MAPPER.convertValue(address, Endpoint.class)));
    if (fleet instanceof LocalFleet(LocalCluster cluster, _)) {
      for (LocalTracker tracker : cluster.getTrackers()) {
        if (tracker.isStarted()) {
          tracker.getProcess().checkAlive();
        }
      }
    }
    return new HostResult(
        Hashing.sha256().hashBytes(runTag.asBytes()).toString().substring(0, 16),
        description,
        host.getHostIndex(),
        measurements,
        Map.of(),
        List.copyOf(state.appliedEvents),
        List.copyOf(state.voidReasons));
  }

  private MapPusher prepareTrackers(Path directory) throws IOException, InterruptedException {
    AdminClient admin = fleet.getAdminClient();
    MapPusher maps = MapPusher.prepareTrackers(admin, world, directory);
    state.directory = admin.getDirectory();
    return maps;
  }

  private Measurements runThreads(
      TransferRouter router,
      @Nullable HostMesh mesh,
      @Nullable MapPusher maps,
      @Nullable RunClock sharedClock,
      LongConsumer progress)
      throws IOException, InterruptedException {
    ExecutorService checks =
        Executors.newFixedThreadPool(
            Math.ceilDiv(host.threadCount(), GENERATORS_PER_CHECK_THREAD),
            Thread.ofPlatform().name("lab-check-", 0).factory());
    var recorder = new RunRecorder(settings, host.threadCount(), checks);
    try (checks;
        var jobs = new JobGroup()) {
      var clockFuture = new CompletableFuture<RunClock>();
      var time = new HostTime(host.threadCount(), mesh == null);
      var policer = new TrackerPolicer(scenario, monitor::findTrackerName);
      var unprepared = new CountDownLatch(host.threadCount());
      for (int thread = 0; thread < host.threadCount(); thread++) {
        int threadIndex = thread;
        PartitionRecorder partition = recorder.getPartition(thread);
        TransferRouter.Port port = router.openPort(thread);
        jobs.startJob(
            "generator-" + thread,
            () -> {
              try (var generator = new Generator(world, fleet, state, policer, partition, port)) {
                unprepared.countDown();
                generator.runGroup(clockFuture.get(), time, threadIndex);
              }
            });
      }
      while (!unprepared.await(100, TimeUnit.MILLISECONDS)) {
        jobs.checkJobs();
      }
      if (fleet instanceof LocalFleet localFleet) {
        localFleet.separateCpus();
      }
      RunClock clock = sharedClock == null ? RunClock.startAt(Instant.now()) : sharedClock;
      if (mesh != null) {
        clock.checkNotStarted();
        mesh.waitUntilConnected();
      }
      clockFuture.complete(clock);
      startControlJobs(jobs, maps, clock);
      jobs.waitForJobs(() -> progress.accept(clock.getNowMs()));
      if (mesh != null) {
        int toleranceMs = settings.getClockToleranceMs();
        // At the end, a host whose clock is ahead closes its connections first.
        Stream.of(
                mesh.findLoss(scenario.getEndMs() - 2L * toleranceMs),
                mesh.findClockSkew(toleranceMs))
            .filter(Objects::nonNull)
            .forEach(state.voidReasons::add);
      }
    }
    return recorder.finish();
  }

  private void startControlJobs(JobGroup jobs, @Nullable MapPusher maps, RunClock clock) {
    jobs.startDaemon("routes", () -> monitor.refreshRoutes(fleet instanceof LocalFleet));
    jobs.startJob(
        "tracker-events",
        () -> new TrackerTimeline(scenario, fleet, state, monitor).applyEvents(clock));
    jobs.startJob(
        "generator-cpu", () -> cpuSamples.add(ClusterMonitor.sampleGeneratorCpu(settings, clock)));
    if (maps != null) {
      jobs.startDaemon("map-events", () -> maps.pushUpdates(clock, state, scenario.getWarmUpMs()));
      for (ClusterStatus.Node node : monitor.getNodes()) {
        jobs.startJob(
            "tracker-cpu", () -> cpuSamples.add(monitor.sampleTrackerCpu(node, settings, clock)));
      }
    }
  }

  /** Equal on hosts that have the trackers' keys, and the same scenario, options and start time. */
  private HashCode computeRunTag() {
    HostSettings.Sharing sharing = host.sharing();
    List<Object> parts =
        List.of(
            scenario,
            description,
            settings,
            host.threadCount(),
            sharing == null ? "" : List.of(sharing.addresses(), sharing.startTime()));
    return Hashing.hmacSha256(fleet.getKeyRing().deriveSecrets("lab").getFirst())
        .hashString(parts.toString(), StandardCharsets.UTF_8);
  }
}
