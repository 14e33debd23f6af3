package com.sowatch.lab.bytes;

import com.sowatch.lab.cluster.HostResult;
import com.sowatch.lab.cluster.HostSettings;
import com.sowatch.lab.cluster.RunClock;
import com.sowatch.lab.report.RunDescription;
import com.sowatch.lab.report.RunResult;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.workload.World;
import com.sowatch.launcher.ChildProcess;
import com.sowatch.launcher.Directories;
import com.sowatch.launcher.NetworkNamespace;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import com.sowatch.source.runtime.CloseStack;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Runs a scenario in {@code bytes} mode. It changes nothing in the caller's namespaces. */
public final class BytesRun {
  private static final int POLL_INTERVAL_MS = 100;

  private BytesRun() {}

  /** Returns what this machine lacks for the mode, or null. */
  public static @Nullable String findMissingRequirement() throws InterruptedException {
    try {
      NetworkNamespace.runCommand(
          "unshare",
          "--net",
          "--mount",
          "sh",
          "-ec",
          "ip link add name a type veth peer name b; tc qdisc add dev a root htb;"
              + " mount -t tmpfs tmpfs /mnt; nft add table ip router");
      return null;
    } catch (IOException e) {
      return "bytes mode needs Linux, root, and the programs ip, tc, nft, mount and unshare: "
          + e.getMessage();
    }
  }

  /**
   * Runs {@code scenario} to the end of scoring.
   *
   * @param scenarioFile what {@code scenario} was loaded from; only its scale, duration and tracker
   *     count may have changed since
   * @param steps receives a description of each step
   * @param progress receives the run time
   */
  public static RunResult runScenario(
      Path scenarioFile,
      Scenario scenario,
      long seed,
      Consumer<String> steps,
      LongConsumer progress)
      throws IOException, InterruptedException {
    RunResult result =
        runJob(Job.describeJob(scenarioFile, scenario, seed, null), scenario, steps, progress);
    result.measurements().completeChecks();
    return result;
  }

  /** Like {@link #runScenario}, for the ISPs of one of several machines. */
  public static HostResult runHost(
      Path scenarioFile,
      Scenario scenario,
      RunDescription run,
      HostSettings.Sharing sharing,
      Consumer<String> steps,
      LongConsumer progress)
      throws IOException, InterruptedException {
    if (sharing.addresses().stream().map(Endpoint::port).distinct().count() > 1) {
      throw new IllegalArgumentException(
          "the host addresses have different ports; bytes mode needs one port for all");
    }
    Job job = Job.describeJob(scenarioFile, scenario, run.seed(), sharing);
    RunResult result = runJob(job, scenario, steps, progress);
    return new HostResult(
        job.runId(),
        run,
        sharing.hostIndex(),
        result.measurements(),
        result.extras(),
        List.of(),
        result.voidReasons().stream()
            .map(reason -> "on host " + sharing.hostIndex() + ", " + reason)
            .toList());
  }

  private static RunResult runJob(
      Job job, Scenario scenario, Consumer<String> steps, LongConsumer progress)
      throws IOException, InterruptedException {
    World world = World.createWorld(scenario, job.seed());
    ScenarioSupport.checkSupported(world);
    if (job.sharing() != null) {
      Arguments.checkRange(
          "the host count",
          job.sharing().addresses().size(),
          1,
          new Topology(world).listIsps().size());
    }
    String missingRequirement = findMissingRequirement();
    if (missingRequirement != null) {
      throw new IOException(missingRequirement);
    }
    var resources = new CloseStack();
    var shutdownHook = new Thread(resources::close);
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try (resources) {
      var files = new RunFiles(Files.createTempDirectory("sowatch-bytes"));
      resources.<AutoCloseable>push(() -> Directories.deleteTree(files.directory()));
      files.writeMessage(RunFiles.JOB, job);
      steps.accept("creating the network, the trackers, the titles and the viewers' caches");
      ChildProcess core = resources.push(CoreProcess.startProcess(files));
      var clock = new RunClock(files.waitForMessage(RunFiles.START, Long.class, core::checkAlive));
      while (clock.getNowMs() < scenario.getEndMs()) {
        core.checkAlive();
        progress.accept(Math.max(0, clock.getNowMs()));
        Thread.sleep(POLL_INTERVAL_MS);
      }
      return files.waitForMessage(RunFiles.RESULT, RunResult.class, core::checkAlive);
    }
  }
}
