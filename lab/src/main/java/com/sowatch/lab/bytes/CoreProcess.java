package com.sowatch.lab.bytes;

import com.sowatch.admin.AdminClient;
import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.cluster.HostSettings;
import com.sowatch.lab.cluster.JobGroup;
import com.sowatch.lab.cluster.LocalFleet;
import com.sowatch.lab.cluster.MapPusher;
import com.sowatch.lab.cluster.RunClock;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.workload.World;
import com.sowatch.launcher.ChildProcess;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import com.sowatch.launcher.NetworkNamespace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The process that owns one machine's core network and ISP processes, and on host 0 the trackers.
 */
final class CoreProcess {
  /** Gives every ISP time to start its threads. */
  private static final Duration START_DELAY = Duration.ofSeconds(1);

  private final RunFiles files;
  private final Job job;
  private final World world;
  private final Topology topology;
  private final JobGroup jobs = new JobGroup();
  private final Map<Integer, ChildProcess> ispProcesses = new TreeMap<>();
  private final List<ChildProcess> processes = new ArrayList<>();

  private CoreProcess(RunFiles files) throws IOException {
    this.files = files;
    job = files.readMessage(RunFiles.JOB, Job.class);
    world = job.loadWorld();
    topology = new Topology(world);
  }

  static ChildProcess startProcess(RunFiles files) throws IOException {
    return files.startProcess(CoreProcess.class, "core", List.of("unshare", "--net", "--mount"));
  }

  public static void main(String[] arguments) {
    RunFiles.runUntilKilled(() -> new CoreProcess(new RunFiles(Path.of(arguments[0]))).runCore());
  }

  private void runCore() throws IOException, InterruptedException {
    NetworkNamespace.runCommand(
        "mount",
        "-t",
        "tmpfs",
        "tmpfs",
        Files.createDirectory(files.getMemoryDirectory()).toString());
    var network = new CoreNetwork(topology);
    HostSettings.Sharing sharing = job.sharing();
    StartBarrier barrier = sharing == null ? null : new StartBarrier(sharing);
    if (sharing != null) {
      new HostTunnels(job, sharing).connectHosts(topology);
    }
    for (int isp : topology.listIsps()) {
      if (job.findHost(isp) == job.getHostIndex()) {
        ispProcesses.put(isp, IspProcess.startProcess(files, isp));
      }
    }
    processes.addAll(ispProcesses.values());
    Services services =
        barrier == null || job.getHostIndex() == 0
            ? startServices()
            : Services.fetchServices(job.runId(), barrier.getDeadline());
    // Every machine generates the same titles in the same order, so they get the same ids.
    try (AdminClient admin = services.createAdminClient()) {
      Content.publishTitles(files, world, admin);
    }
    // Only now is each process certain to be in its own namespace.
    waitForIsps(RunFiles.ISP_STARTED, Boolean.class);
    for (Map.Entry<Integer, ChildProcess> isp : ispProcesses.entrySet()) {
      network.connectIsp(isp.getKey(), isp.getValue().getProcessId(), jobs);
    }
    files.writeMessage(RunFiles.SERVICES, services);
    waitForIsps(RunFiles.ISP_READY, Boolean.class);

    RunClock clock =
        barrier == null
            ? new RunClock(System.nanoTime() + START_DELAY.toNanos())
            : barrier.waitForHosts();
    clock.checkNotStarted();
    files.writeMessage(RunFiles.START, clock.startNs());
    Scenario scenario = world.scenario();
    waitUntil(clock, scenario.getWarmUpMs());
    Duration warmUpCpuTime = readCpuTime();
    waitUntil(clock, scenario.getEndMs());
    double coreCount =
        (double) readCpuTime().minus(warmUpCpuTime).toMillis() / scenario.duration().toMillis();

    // Another machine's clock may be behind, and its viewers still need this one's sources.
    waitUntil(clock, scenario.getEndMs() + job.getClockToleranceMs());
    var total = new Measurements(Recording.createSettings(scenario, job.getClockToleranceMs()));
    waitForIsps(RunFiles.ISP_RESULT, Measurements.class).forEach(total::merge);
    files.writeMessage(
        RunFiles.RESULT, Fidelity.createResult(topology, total, network.hasNetem(), coreCount));
  }

  private Services startServices() throws IOException, InterruptedException {
    Path directory = files.getMemoryDirectory();
    LocalCluster cluster =
        LocalFleet.startFleet(
                world,
                directory.resolve("trackers"),
                LocalCluster.Settings.SMALL_JVM_OPTIONS,
                List.of())
            .cluster();
    cluster.getTrackers().forEach(tracker -> processes.add(tracker.getProcess()));
    MapPusher.prepareTrackers(cluster.getAdminClient(), world, directory);
    LocalDelivery delivery = LocalDelivery.start(cluster, List.of(), 0);
    var services =
        new Services(
            job.runId(),
            cluster.getAdminSettings(),
            delivery.getAccountUri(),
            cluster.getKeyRing().toText());
    services.startServing(jobs);
    return services;
  }

  private <T> List<T> waitForIsps(String namePrefix, Class<T> type)
      throws IOException, InterruptedException {
    List<T> messages = new ArrayList<>();
    for (int isp : ispProcesses.keySet()) {
      messages.add(files.waitForMessage(namePrefix + isp, type, this::checkAlive));
    }
    return messages;
  }

  private void waitUntil(RunClock clock, long timeMs) throws IOException, InterruptedException {
    while (clock.getNowMs() < timeMs) {
      checkAlive();
      clock.sleepUntil(Math.min(timeMs, clock.getNowMs() + 200));
    }
  }

  private void checkAlive() throws IOException {
    jobs.checkJobs();
    for (ChildProcess process : processes) {
      process.checkAlive();
    }
  }

  private Duration readCpuTime() {
    return processes.stream()
        .map(ChildProcess::getCpuTime)
        .reduce(
            ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO),
            Duration::plus);
  }
}
