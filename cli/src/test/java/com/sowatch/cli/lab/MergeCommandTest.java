package com.sowatch.cli.lab;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.cli.CommandRunner;
import com.sowatch.lab.check.PartitionRecorder;
import com.sowatch.lab.check.RecorderSettings;
import com.sowatch.lab.check.RunRecorder;
import com.sowatch.lab.check.ViewerRecorder;
import com.sowatch.lab.cluster.HostResult;
import com.sowatch.lab.report.Report;
import com.sowatch.lab.report.RunDescription;
import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Holding;
import com.sowatch.protocol.HoldingsUpdate;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.io.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class MergeCommandTest {
  private static final Endpoint TRACKER = Endpoint.fromIpv4(1, 1);
  private static final Title TITLE = new Title(0, 1_000, 1_000, 4_000);
  private static final long SOURCE_ID = 1_000_000;

  @TempDir Path directory;

  @Test
  void sumsAThousandResultsAndFindsAViolationThatNoHostCanSee() throws IOException {
    List<Object> arguments =
        new ArrayList<>(List.of("merge", "--report=" + directory.resolve("report.json")));
    for (int host = 0; host < 1_000; host++) {
      arguments.add(writeResult("run", host, 1_000));
    }

    LabInvocation merge = LabInvocation.runLab(arguments.toArray());

    JsonNode report = Report.readReport(directory.resolve("report.json")).json();
    assertThat(merge.status()).isEqualTo(1);
    assertThat(report.get("viewer_count").asInt()).isEqualTo(1_000);
    assertThat(report.get("piece_count").asInt()).isEqualTo(1_000);
    assertThat(report.get("late_share").asDouble()).isEqualTo(0.1);
    assertThat(report.get("list_count").asInt()).isEqualTo(1_000);
    assertThat(report.get("list_p50_ms").asInt()).isEqualTo(49);
    assertThat(report.get("list_p99_ms").asInt()).isEqualTo(98);
    assertThat(report.at("/violations/slots").asInt()).isEqualTo(1);
    assertThat(report.get("violation_count").asInt()).isEqualTo(1);
    assertThat(merge.output()).contains("has 1000 usable leases and 999 slots");
  }

  @Test
  void refusesIncompleteOrMixedResults() throws IOException {
    Path first = writeResult("run", 0, 2);
    Path truncated =
        Files.write(directory.resolve("truncated"), Arrays.copyOf(Files.readAllBytes(first), 200));

    assertRefused(first, first, "two results of host 0");
    assertRefused(first, writeResult("other", 1, 2), "is of run other");
    assertRefused(
        writeResult("three", 0, 3), writeResult("three", 2, 3), "the first is that of host 1");
    Path laterFormat = directory.resolve("later");
    try (var output = new GZIPOutputStream(Files.newOutputStream(laterFormat))) {
      output.write("sowatch-lab-result/2\n".getBytes(UTF_8));
    }
    assertRefused(first, laterFormat, "format is 'sowatch-lab-result/2'");
    assertRefused(first, truncated, "not a complete lab result");
    assertRefused(
        first, Files.writeString(directory.resolve("text"), "text"), "not a complete lab result");
  }

  @Test
  void partialOptionReportsTheRemainingHostsAsVoid() throws IOException {
    Path file = directory.resolve("report.json");

    LabInvocation merge =
        LabInvocation.runLab("merge", writeResult("run", 1, 2), "--partial", "--report=" + file);

    assertThat(merge.status()).isEqualTo(1);
    assertThat(merge.output()).contains("Void run", "the first is that of host 0");
    JsonNode report = Report.readReport(file).json();
    assertThat(report.get("list_count").asInt()).isEqualTo(1);
    assertThat(report.get("violation_count").asInt()).isZero();
  }

  @Test
  void voidsARunInWhichOneHostLagged() throws IOException {
    Path lagging = writeResult("run", 1, 2);
    HostResult result = HostResult.readFile(lagging);
    result.measurements().getHistogram("generator_lag").recordValue(101);
    result.writeFile(lagging);

    LabInvocation merge = mergeResults(writeResult("run", 0, 2), lagging);

    assertThat(merge.status()).isEqualTo(1);
    assertThat(merge.output()).contains("Void run", "host 1 lagged 101 ms");
  }

  @Test
  void jsonOptionPrintsOnlyTheReport() throws IOException {
    Path file = directory.resolve("report.json");

    var result =
        CommandRunner.tryLocal(
            "lab", "merge", writeResult("run", 0, 1), "--report=" + file, "--json");

    assertThat(Json.MAPPER.readTree(result.output())).isEqualTo(Report.readReport(file).json());
  }

  private void assertRefused(Path first, Path second, String message) {
    LabInvocation merge = mergeResults(first, second);
    assertThat(merge.status()).isEqualTo(1);
    assertThat(merge.output()).contains(message);
    assertThat(directory.resolve("report.json")).doesNotExist();
  }

  private LabInvocation mergeResults(Path first, Path second) {
    return LabInvocation.runLab(
        "merge", first, second, "--report=" + directory.resolve("report.json"));
  }

  /** Each host has one viewer, which leases a source on host 0. Every tenth misses its piece. */
  private Path writeResult(String runId, int host, int hostCount) throws IOException {
    var recorder =
        new RunRecorder(
            new RecorderSettings(0, 12_000, 30, 0, new RecorderSettings.Export(1, 50)), 1);
    PartitionRecorder partition = recorder.getPartition(0);
    if (host == 0) {
      ViewerRecorder source = partition.addViewer(SOURCE_ID, 999, true, (_, _) -> {}, 0);
      source.addCachedPieces(0, 0, 1);
      var update = new HoldingsUpdate(0, 1, true, List.of(new Holding(0, RangeSet.of(0, 1))));
      source.sendExchange(
          TRACKER, createExchange(Purpose.HEARTBEAT, new Offer(1, 999, 999, 0, 0, update)), 0);
    }
    ViewerRecorder viewer = partition.addViewer(host, 0, true, (_, _) -> {}, 0);
    if (host % 10 > 0) {
      viewer.addCachedPieces(0, 0, 1);
    }
    viewer.onPlay(TITLE, 0, 0);
    viewer.sendExchange(TRACKER, createExchange(Purpose.JOIN, null), 100);
    var assignment =
        new Assignment(SOURCE_ID, false, TRACKER, 1, new Ticket(host, host, 0, 1, 0, 0, 0));
    viewer.receiveReply(
        new Reply(
            0,
            1,
            1,
            new Acknowledgement(new Stamp(1, 0, 0), true, 4_000, 0, 0, 0, List.of(), List.of(), 0),
            new SourceList(1, 0, 0, List.of(assignment)),
            null,
            null),
        130 + host % 100);
    var run =
        new RunDescription(
            "test", "cluster", "sowatch", 1, 1, 3, 3, hostCount, 0, 12, List.of(), false, List.of(),
            List.of());
    Path file = directory.resolve(runId + "-" + host);
    new HostResult(runId, run, host, recorder.finish(), Map.of(), List.of(), List.of())
        .writeFile(file);
    return file;
  }

  private static Exchange createExchange(Purpose purpose, Offer offer) {
    return new Exchange(
        0,
        1,
        1,
        purpose,
        Stamp.NONE,
        1,
        offer,
        new Demand(0, 0, 1, 1, 0, false, false),
        Usage.NONE,
        0);
  }
}
