package com.sowatch.cli.lab;

import com.sowatch.admin.AdminSettings;
import com.sowatch.lab.check.RecorderSettings;
import com.sowatch.lab.cluster.ClusterRun;
import com.sowatch.lab.cluster.ExternalFleet;
import com.sowatch.lab.cluster.HostResult;
import com.sowatch.lab.cluster.HostSettings;
import com.sowatch.lab.cluster.LocalFleet;
import com.sowatch.lab.cluster.TrackerFleet;
import com.sowatch.lab.report.RunDescription;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.workload.World;
import com.sowatch.launcher.CpuSet;
import com.sowatch.launcher.Directories;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.SecretFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a run against real trackers. */
final class ClusterOptions {
  @Option(
      names = "--trackers",
      split = ",",
      paramLabel = "URL",
      description = "Admin URLs of running trackers to use. The lab replaces their map.")
  List<URI> trackerUrls = List.of();

  @Option(names = "--key-file", paramLabel = "FILE", description = "The key file of --trackers.")
  @Nullable Path keyFile;

  @Option(
      names = "--trust-file",
      paramLabel = "FILE",
      description = "PEM certificates to trust for --trackers.")
  @Nullable Path trustFile;

  @Option(
      names = "--tracker-jvm-option",
      paramLabel = "OPTION",
      description = "A JVM option for the trackers that the lab starts. Repeatable.")
  List<String> trackerJvmOptions = List.of();

  @Option(
      names = "--tracker-cpus",
      split = ":",
      paramLabel = "LIST",
      description =
          "CPU lists, such as 4-7, assigned in turn to the trackers that the lab starts."
              + " The generator gets the other CPUs.")
  List<String> trackerCpuLists = List.of();

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "Generator threads. Default: one for 25,000 viewers, at most 20.")
  @Nullable Integer threadCount;

  @Option(
      names = "--directory",
      paramLabel = "DIRECTORY",
      description = "Keep maps, tracker data and logs here. Default: a temporary directory.")
  @Nullable Path directory;

  @Option(
      names = "--audit-share",
      paramLabel = "F",
      description = "The share of sources audited after a tracker event. Default: 0.02.")
  @Nullable Double auditShare;

  void checkApplicable(RunCommand.Mode mode) {
    if (mode != RunCommand.Mode.CLUSTER && isSet()) {
      throw new IllegalArgumentException(
          "options for trackers, threads, audits and directories do not apply to --mode " + mode);
    }
  }

  private boolean isSet() {
    return !trackerUrls.isEmpty()
        || !trackerJvmOptions.isEmpty()
        || !trackerCpuLists.isEmpty()
        || Stream.of(keyFile, trustFile, threadCount, directory, auditShare)
            .anyMatch(Objects::nonNull);
  }

  /** Runs this host's part, on the given trackers or on new ones. */
  HostResult runHost(
      Scenario scenario,
      RunDescription run,
      HostSettings.@Nullable Sharing sharing,
      ProgressPrinter progress)
      throws IOException, InterruptedException {
    if (trackerUrls.isEmpty() != (keyFile == null)) {
      throw new IllegalArgumentException("--trackers and --key-file must be given together");
    }
    if (!trackerUrls.isEmpty() && !trackerCpuLists.isEmpty()) {
      throw new IllegalArgumentException("--tracker-cpus does not apply to running --trackers");
    }
    var host =
        new HostSettings(
            threadCount != null
                ? threadCount
                : HostSettings.chooseThreadCount(scenario, run.hostCount()),
            Objects.requireNonNullElse(auditShare, RecorderSettings.DEFAULT_AUDIT_SHARE),
            sharing);
    progress.printStep("building the workload");
    World world = World.createWorld(scenario, run.seed());
    Path workDirectory =
        directory != null
            ? Files.createDirectories(directory)
            : Files.createTempDirectory("sowatch-lab");
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> deleteTemporaryFiles(workDirectory, progress)));
    try (TrackerFleet fleet = openFleet(world, workDirectory, progress)) {
      progress.printStep("publishing the map");
      return new ClusterRun(world, run, host, fleet).runHost(workDirectory, progress);
    } finally {
      deleteTemporaryFiles(workDirectory, progress);
    }
  }

  private TrackerFleet openFleet(World world, Path workDirectory, ProgressPrinter progress)
      throws IOException, InterruptedException {
    if (keyFile != null) {
      return new ExternalFleet(
          new AdminSettings(trackerUrls, trustFile),
          SecretFiles.readSecret(keyFile, KeyRing::parse));
    }
    progress.printStep(
        "starting " + world.scenario().trackers().count() + " trackers in " + workDirectory);
    return LocalFleet.startFleet(
        world,
        workDirectory,
        trackerJvmOptions,
        trackerCpuLists.stream().map(CpuSet::parse).toList());
  }

  private synchronized void deleteTemporaryFiles(Path workDirectory, ProgressPrinter progress) {
    try {
      if (directory == null) {
        Directories.deleteTree(workDirectory);
      }
    } catch (IOException | UncheckedIOException e) {
      progress.printStep("cannot delete " + workDirectory + ": " + e);
    }
  }
}
