package com.sowatch.cli.tracker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.SavingsReport;
import com.sowatch.cli.CommandRunner;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.client.OpenTitle;
import com.sowatch.client.Viewer;
import com.sowatch.client.logic.SharingMode;
import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalDelivery;
import com.sowatch.launcher.LocalPrometheus;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.io.Json;
import com.sowatch.server.publishing.Publisher;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reports from real trackers, viewers and Prometheus. CI installs that. */
@Timeout(180)
class SavingsReportTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int TITLE_BYTES = 1_024 * 1_024;

  @TempDir Path directory;
  private CommandRunner runner;

  @Test
  void commandWarnsOfTheBoundOfDuplicates() throws Exception {
    var total = new SavingsReport.Row("(total)", 0, 0, 0, null, null, 0, 0, null, 0, 0, null);
    var bound = new SavingsReport.PossibleDuplicates(3, 5_000_000);
    var report =
        new SavingsReport(
            "cohort", Instant.EPOCH, Instant.EPOCH, total, List.of(), List.of(), bound, List.of());
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (var http = new HttpService(address, null, _ -> null)) {
      http.addRoute("GET", "/v1/reports/savings", Access.PUBLIC, call -> call.sendJson(report));
      http.start();

      var result =
          CommandRunner.tryLocal(
              "report",
              "savings",
              "--trackers=http://" + Endpoint.fromSocketAddress(http.getLocalAddress()),
              "--credential-file=" + writeOperatorCredential());

      assertThat(result.errors())
          .contains("up to 5.0 MB, in 3 of the viewers' reports, may be counted twice");
    }
  }

  private Path writeOperatorCredential() {
    Path keyFile = directory.resolve("cluster.keys");
    Path file = directory.resolve("operator.credential");
    CommandRunner.runLocal("keys", "generate", "--key-file", keyFile);
    CommandRunner.runLocal("token", "operator", "--key-file", keyFile, "--output", file);
    return file;
  }

  @Test
  void reportCountsEveryByteAcrossARestartAndAWithdrawalAndNamesItsGaps() throws Exception {
    try (var prometheus = new LocalPrometheus();
        var cluster =
            LocalCluster.startOrResume(
                new LocalCluster.Settings(directory, 1, 1), _ -> prometheus.getTrackerConfig())) {
      runner = CommandRunner.forCluster(cluster);
      assertThat(runner.tryCommand("report", "savings").errors())
          .contains("cannot query Prometheus", "cannot connect");
      prometheus.start(cluster);
      var delivery = LocalDelivery.start(cluster, List.of(InetAddress.getLoopbackAddress()), 20);
      Path file = Files.write(directory.resolve("film"), new byte[TITLE_BYTES]);
      Publisher.publishFile(
          cluster.getAdminClient(), file, delivery.getContentDirectory(), "a,film", 131_072, 2e5);
      long firstBytes = watchUntilReported(delivery, 0);

      runner.runCommand("policy", "rollout", 0);
      cluster.getTracker(1).kill();
      cluster.getTracker(1).start();
      cluster.waitUntilReady();
      long secondBytes = watchUntilReported(delivery, firstBytes);

      SavingsReport report = fetchReport("--by=cohort", "--period=30m");
      assertThat(report.possibleDuplicates()).isNull();
      assertThat(report.rows())
          .extracting(
              SavingsReport.Row::name,
              SavingsReport.Row::serverBytes,
              SavingsReport.Row::startupCount)
          .containsExactlyInAnyOrder(
              tuple("rollout", firstBytes, 1L), tuple("control", secondBytes, 1L));
      assertThat(report.gaps().getFirst().start()).isEqualTo(report.start());
      assertThat(report.gaps().getFirst().cause()).contains("scraped no tracker");
      assertThat(fetchReport("--by=isp", "--period=30d").rows())
          .extracting(SavingsReport.Row::name, SavingsReport.Row::serverBytes)
          .containsExactly(tuple("(unmapped)", firstBytes + secondBytes));
      assertThat(runner.runCommand("report", "savings", "--by=title", "--csv"))
          .startsWith("name,peer_bytes,server_bytes,")
          .contains("\n\"a,film\",0," + (firstBytes + secondBytes) + ",0,");
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofSeconds(1))
          .untilAsserted(() -> assertThat(fetchReport("--period=10s").gaps()).isEmpty());

      try (Viewer viewer = startViewer(delivery)) {
        readTitle(viewer);
        waitForServerBytes(firstBytes + secondBytes + TITLE_BYTES);
        cluster.getTracker(1).kill();
        cluster.getTracker(1).start();
        cluster.waitUntilReady();
      }
      assertThat(fetchReport("--period=1h").gaps())
          .extracting(SavingsReport.Gap::cause)
          .anyMatch(cause -> cause.contains("a tracker restarted"));

      long earlierBytes = fetchReport("--period=1h").total().serverBytes();
      try (Viewer viewer = startViewer(delivery)) {
        readTitle(viewer);
        runner.runCommand("policy", "withdraw-title", "a,film", "--wait=0");
        assertThat(waitForServerBytes(earlierBytes + TITLE_BYTES))
            .isEqualTo(earlierBytes + TITLE_BYTES);
      }
    }
  }

  /** Returns the bytes of a new viewer that has read the title. */
  private long watchUntilReported(LocalDelivery delivery, long earlierBytes) throws IOException {
    try (Viewer viewer = startViewer(delivery)) {
      readTitle(viewer);
      return waitForServerBytes(earlierBytes + TITLE_BYTES) - earlierBytes;
    }
  }

  private Viewer startViewer(LocalDelivery delivery) throws IOException {
    return Viewer.createBuilder(
            new HttpAccountClient(delivery.getAccountUri()),
            Files.createTempDirectory(directory, "viewer"))
        .setSharingMode(SharingMode.OFF)
        .start();
  }

  private static void readTitle(Viewer viewer) throws IOException {
    OpenTitle title =
        await()
            .atMost(TIMEOUT)
            .ignoreExceptions()
            .until(() -> viewer.openTitle("a,film"), Objects::nonNull);
    assertThat(Channels.newInputStream(title.openChannel()).readAllBytes()).hasSize(TITLE_BYTES);
  }

  private long waitForServerBytes(long minBytes) {
    return await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofSeconds(1))
        .ignoreExceptionsInstanceOf(AssertionError.class)
        .until(() -> fetchReport("--period=1h").total().serverBytes(), total -> total >= minBytes);
  }

  private SavingsReport fetchReport(String... options) {
    Object[] arguments =
        Stream.concat(Stream.of("report", "savings", "--json"), Stream.of(options)).toArray();
    return Json.MAPPER.readValue(runner.runCommand(arguments), SavingsReport.class);
  }
}
