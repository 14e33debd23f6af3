package com.sowatch.cli.lab;

import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.bytes.BytesRun;
import com.sowatch.lab.cluster.HostResult;
import com.sowatch.lab.cluster.HostSettings;
import com.sowatch.lab.report.RunDescription;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.core.JacksonException;

/** Runs one host's share of a cluster or bytes run on many machines. */
@Command(
    name = "host",
    description = "Run one host's share of a run, and write its result for `lab merge`.",
    footer = {
      "%nExample, on each of 100 machines:",
      "  sowatch lab host scenarios/peak.yaml --host-index $INDEX --host-count 100 \\",
      "      --host-addresses 'node{index}:7500' --start-time 2030-01-01T12:00:00Z \\",
      "      --trackers https://tracker1:7402 --key-file cluster.keys \\",
      "      --result host-$INDEX.result"
    },
    sortOptions = false)
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class HostCommand implements Callable<Integer> {
  private static final int MAX_HOST_COUNT = 4_096;

  @Spec CommandSpec spec;

  @Option(
      names = "--mode",
      paramLabel = "MODE",
      description = "cluster (default), or bytes, in which host 0 starts the trackers.")
  RunCommand.Mode mode = RunCommand.Mode.CLUSTER;

  @Option(
      names = "--host-index",
      required = true,
      paramLabel = "I",
      description = "This host, from 0.")
  int hostIndex;

  @Option(
      names = "--host-count",
      required = true,
      paramLabel = "N",
      description = "The number of hosts.")
  int hostCount;

  @Option(
      names = "--host-addresses",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Each host's address (UDP in bytes mode, else TCP), or one pattern with {index}.")
  List<String> addresses;

  @Option(
      names = "--start-time",
      required = true,
      paramLabel = "TIME",
      description = "When warm-up starts, such as 2030-01-01T12:00:00Z.")
  Instant startTime;

  @Option(
      names = "--clock-tolerance",
      paramLabel = "MS",
      description = "How far the hosts' clocks may differ. Default: 50.")
  int clockToleranceMs = 50;

  @Option(
      names = "--result",
      required = true,
      paramLabel = "FILE",
      description = "The result file to write.")
  Path resultFile;

  @Mixin ScenarioOptions scenarioOptions;
  @Mixin ClusterOptions clusterOptions;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (mode == RunCommand.Mode.SIM) {
      throw new IllegalArgumentException("--mode is sim; expected cluster or bytes");
    }
    clusterOptions.checkApplicable(mode);
    if (mode == RunCommand.Mode.CLUSTER && clusterOptions.trackerUrls.isEmpty()) {
      throw new IllegalArgumentException("--trackers and --key-file are required");
    }
    var sharing =
        new HostSettings.Sharing(hostIndex, resolveAddresses(), startTime, clockToleranceMs);
    if (startTime.isBefore(Instant.now())
        || startTime.isAfter(Instant.now().plus(Duration.ofDays(1)))) {
      throw new IllegalArgumentException(
          "--start-time is " + startTime + "; expected a time within the next day");
    }
    Scenario scenario = scenarioOptions.loadScenario();
    ReportOptions.checkWritable(resultFile);
    RunDescription run =
        scenarioOptions.describeRun(scenario, mode.toString(), Policy.SOWATCH, hostCount);
    var progress = new ProgressPrinter(spec.commandLine().getErr(), scenario);
    HostResult result =
        mode == RunCommand.Mode.BYTES
            ? BytesRun.runHost(
                scenarioOptions.file, scenario, run, sharing, progress::printStep, progress)
            : clusterOptions.runHost(scenario, run, sharing, progress);
    result.writeFile(resultFile);
    spec.commandLine().getOut().println("Wrote " + resultFile);
    return 0;
  }

  private List<Endpoint> resolveAddresses() {
    Arguments.checkRange("--host-count", hostCount, 1, MAX_HOST_COUNT);
    boolean isPattern = addresses.size() == 1 && addresses.getFirst().contains("{index}");
    if (!isPattern && addresses.size() != hostCount) {
      throw new IllegalArgumentException(
          "--host-addresses has %d addresses; expected %d, or one with {index}"
              .formatted(addresses.size(), hostCount));
    }
    return IntStream.range(0, hostCount)
        .mapToObj(index ->
            isPattern
                ? addresses.getFirst().replace("{index}", Integer.toString(index))
                : addresses.get(index))
        .map(HostCommand::resolveAddress)
        .toList();
  }

  private static Endpoint resolveAddress(String address) {
    try {
      Endpoint endpoint = Json.MAPPER.convertValue(address, Endpoint.class);
      Arguments.checkRange("port", endpoint.port(), 1, 65_535);
      return endpoint;
    } catch (JacksonException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "--host-addresses has " + address + "; expected a resolvable HOST:PORT", e);
    }
  }
}
