package com.sowatch.lab.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sowatch.lab.cluster.HostResult;
import com.sowatch.lab.cluster.HostSettings;
import com.sowatch.lab.cluster.ResultMerger;
import com.sowatch.lab.report.RunDescription;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.launcher.ChildProcess;
import com.sowatch.launcher.NetworkNamespace;
import com.sowatch.protocol.Endpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs two hosts, each in a network namespace that stands for its machine. */
class MultiHostBytesTest {
  private static final Path SCENARIO = Path.of("src/test/resources/bytes/small.yaml");
  private static final List<String> ADDRESSES = List.of("192.0.2.1", "192.0.2.2");

  /** One host. Its arguments are its index, the start time and the result file. */
  public static final class HostMain {
    private HostMain() {}

    public static void main(String[] arguments) {
      RunFiles.runUntilKilled(() -> {
        Path resultFile = Path.of(arguments[2]);
        Path draftFile = Files.createFile(Path.of(resultFile + ".draft"));
        Scenario scenario = ScenarioLoader.loadScenario(SCENARIO);
        var sharing =
            new HostSettings.Sharing(
                Integer.parseInt(arguments[0]),
                ADDRESSES.stream().map(address -> Endpoint.parse(address + ":7500")).toList(),
                Instant.parse(arguments[1]),
                50);
        var run = RunDescription.describeRun(scenario, "bytes", "sowatch", 1, 2, List.of());
        BytesRun.runHost(SCENARIO, scenario, run, sharing, _ -> {}, _ -> {}).writeFile(draftFile);
        Files.move(draftFile, resultFile);
      });
    }
  }

  @Test
  @Timeout(300)
  void hostsExchangePiecesThroughTheirTunnel(@TempDir Path directory) throws Exception {
    String missingRequirement = BytesRun.findMissingRequirement();
    assumeTrue(missingRequirement == null, missingRequirement);
    Instant startTime = Instant.now(); // No host is ready by then.
    Path firstFile = directory.resolve("host-0");
    Path secondFile = directory.resolve("host-1");
    try (ChildProcess first = startHost(0, startTime, firstFile);
        ChildProcess second = startHost(1, startTime, secondFile)) {
      // A host that has created its draft is in its own namespace.
      waitForFile(Path.of(firstFile + ".draft"), first);
      waitForFile(Path.of(secondFile + ".draft"), second);
      runInNamespace(
          first, "ip link add name wire type veth peer name wire netns " + second.getProcessId());
      String configuration = "ip address add %s/24 dev wire; ip link set dev wire mtu 1550 up";
      runInNamespace(first, configuration.formatted(ADDRESSES.getFirst()));
      runInNamespace(second, configuration.formatted(ADDRESSES.getLast()));
      waitForFile(firstFile, first);
      waitForFile(secondFile, second);
    }

    var merger = new ResultMerger(HostResult.readFile(firstFile));
    merger.addResult(HostResult.readFile(secondFile));

    JsonNode report = merger.createReport().json();
    assertThat(report.path("violation_examples")).isEmpty();
    assertThat(report.at("/totals/checked_listings").asLong()).isPositive();
    assertThat(report.path("cross_isp_share").asDouble()).isPositive();
    assertThat(report.path("hosts"))
        .hasSize(2)
        .allSatisfy(host ->
            assertThat(host.at("/network/round_trips/other_isp/p50_ms").asDouble())
                .isGreaterThan(59));
  }

  private static ChildProcess startHost(int hostIndex, Instant startTime, Path resultFile)
      throws IOException {
    return ChildProcess.start(
        List.of("unshare", "--net"),
        HostMain.class.getName(),
        List.of("-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"),
        List.of(Integer.toString(hostIndex), startTime.toString(), resultFile.toString()),
        Path.of(resultFile + ".log"));
  }

  private static void runInNamespace(ChildProcess host, String script)
      throws IOException, InterruptedException {
    NetworkNamespace.runCommand(
        "nsenter", "--target", Long.toString(host.getProcessId()), "--net", "sh", "-ec", script);
  }

  private static void waitForFile(Path file, ChildProcess writer)
      throws IOException, InterruptedException {
    await()
        .atMost(Duration.ofMinutes(2))
        .until(() -> {
          writer.checkAlive();
          return Files.exists(file);
        });
  }
}
