package com.sowatch.cli.lab;

import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.cluster.ProcessFaultSchedule;
import com.sowatch.lab.report.RunDescription;
import com.sowatch.lab.scenario.FaultPeriod;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.protocol.Arguments;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Selects a scenario and what to change in it. */
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class ScenarioOptions {
  @Parameters(
      paramLabel = "SCENARIO",
      description = "A scenario file, such as scenarios/steady.yaml.")
  Path file;

  @Option(
      names = "--scale",
      paramLabel = "F",
      description = "Multiply viewers, events and servers. Default: 1.")
  double scale = 1;

  @Option(names = "--seed", paramLabel = "N", description = "Seed of the workload. Default: 1.")
  long seed = 1;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "Score for this long instead.")
  @Nullable Integer durationSeconds;

  @Option(
      names = "--tracker-count",
      paramLabel = "N",
      description = "Run this many trackers instead.")
  @Nullable Integer trackerCount;

  @Option(
      names = "--protocol-viewer-share",
      paramLabel = "F",
      description =
          "Make this share of the viewers protocol viewers, which load and check the trackers"
              + " at a lower cost, and whose playback is not scored. Default: 0.")
  @Nullable Double protocolViewerShare;

  @Option(
      names = "--random-faults",
      description = "Add tracker, source and map faults that are drawn from the seed.")
  boolean hasRandomFaults;

  @Option(
      names = "--without-faults",
      description = "Leave out tracker and network faults, to make a report for --reference.")
  boolean isWithoutFaults;

  Scenario loadScenario() throws IOException {
    Scenario scenario = ScenarioLoader.loadScenario(file).withScale(scale);
    if (durationSeconds != null) {
      Arguments.checkRange("--duration", durationSeconds, 1, 86_400);
      scenario = scenario.withDuration(Duration.ofSeconds(durationSeconds));
    }
    if (trackerCount != null) {
      Arguments.checkRange("--tracker-count", trackerCount, 1, 1_000);
      scenario = scenario.withTrackerCount(trackerCount);
    }
    if (protocolViewerShare != null) {
      scenario = scenario.withProtocolViewerShare(protocolViewerShare);
    }
    if (hasRandomFaults) {
      scenario = ProcessFaultSchedule.addFaults(scenario, seed);
    }
    return isWithoutFaults
        ? scenario.withTimeline(
            scenario.timeline().stream().filter(event -> !FaultPeriod.isFault(event)).toList())
        : scenario;
  }

  RunDescription describeRun(Scenario scenario, String mode, Policy policy, int hostCount) {
    if (scenario.protocolViewerShare() > 0 && policy != Policy.SOWATCH) {
      throw new IllegalArgumentException(
          "policy " + policy.getName() + " has no protocol viewers; expected sowatch");
    }
    List<String> overrides = new ArrayList<>();
    if (durationSeconds != null) {
      overrides.add("--duration " + durationSeconds);
    }
    if (trackerCount != null) {
      overrides.add("--tracker-count " + trackerCount);
    }
    if (protocolViewerShare != null) {
      overrides.add("--protocol-viewer-share " + protocolViewerShare);
    }
    if (hasRandomFaults) {
      overrides.add("--random-faults");
    }
    if (isWithoutFaults) {
      overrides.add("--without-faults");
    }
    return RunDescription.describeRun(scenario, mode, policy.getName(), seed, hostCount, overrides);
  }
}
