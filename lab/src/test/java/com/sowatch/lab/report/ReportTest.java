package com.sowatch.lab.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.check.RecorderSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ReportTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)></title>&amp;";

  private final Measurements measurements =
      new Measurements(
          new RecorderSettings(0, 30_000, 30, RecorderSettings.DEFAULT_AUDIT_SHARE, null));

  @Test
  void unmeasuredValuesAreAbsent() {
    Report report = createReport("empty", "sowatch", false);

    assertThat(report.json().propertyNames())
        .doesNotContain(
            "late_share",
            "late_share_worst_10s",
            "stall_share",
            "server_share",
            "extra_byte_share",
            "map_cost_per_byte",
            "refused_share",
            "list_p99_ms",
            "server_share_bound",
            "viewers_per_tracker_core");
    assertThat(report.isClean()).isFalse();
    assertThat(report.formatSummary()).contains("Void run", "no piece was due");
  }

  @Test
  void worstWindowSlidesBySeconds() {
    fillSeries(1_000, Metric.PIECES, Metric.GATED_PIECES);
    for (Metric metric : List.of(Metric.LATE_PIECES, Metric.GATED_LATE_PIECES)) {
      measurements.getSeries(metric)[7] = 30;
      measurements.getSeries(metric)[16] = 30;
      measurements.getSeries(metric)[26] = 15;
    }

    Report report = createReport("late", "sowatch", false);

    assertThat(report.json().get("late_share").asDouble()).isEqualTo(75 / 30_000.0);
    assertThat(report.json().get("late_share_worst_10s").asDouble()).isEqualTo(60 / 10_000.0);
    assertThat(report.formatSummary()).contains("Gate missed", "late_share_worst_10s is 0.6%");
    assertThat(report.isClean()).isTrue();
  }

  @Test
  void stallsOfGatedViewersMissTheGate() {
    fillSeries(100, Metric.PIECES);
    fillSeries(50, Metric.GATED_PIECES);
    fillSeries(900_000, Metric.PLAYED_MS);
    fillSeries(100_000, Metric.STALL_MS);
    fillSeries(499_950, Metric.GATED_PLAYED_MS);
    fillSeries(50, Metric.GATED_STALL_MS);
    Report report = createReport("overload", "sowatch", true);
    assertThat(report.json().get("stall_share").asDouble()).isEqualTo(0.1);
    assertThat(report.isGateMet()).isTrue();

    fillSeries(499_900, Metric.GATED_PLAYED_MS);
    fillSeries(100, Metric.GATED_STALL_MS);

    assertThat(createReport("overload", "sowatch", true).formatSummary())
        .contains("stall_share is 0.02%");
  }

  @Test
  void remoteServerBytesCountInBothShares() {
    fillSeries(100, Metric.PLAYED_BYTES);
    fillSeries(5, Metric.LOCAL_SERVER_BYTES);
    fillSeries(10, Metric.CROSS_ISP_SERVER_BYTES);
    fillSeries(20, Metric.CROSS_ISP_PEER_BYTES);

    JsonNode json = createReport("bytes", "sowatch", false).json();

    assertThat(json.get("server_share").asDouble()).isEqualTo(0.15);
    assertThat(json.get("cross_isp_share").asDouble()).isEqualTo(0.30);
  }

  @Test
  void overloadExemptsRefusalsAndNewViewersFromGateOnly() {
    fillSeries(100, Metric.PIECES, Metric.LIST_REQUESTS);
    fillSeries(50, Metric.GATED_PIECES, Metric.LATE_PIECES, Metric.REFUSED_LIST_REQUESTS);

    Report report = createReport("overload", "sowatch", true);

    assertThat(report.isGateMet()).isTrue();
    assertThat(report.json().get("late_share").asDouble()).isEqualTo(0.5);
    assertThat(createReport("steady", "sowatch", false).formatSummary())
        .contains("refused_share is 50%");
  }

  @Test
  void unknownFormatIsRefusedByName(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("report.json"), "{\"format\": \"sowatch-lab-report/9\"}");

    assertThatThrownBy(() -> Report.readReport(file)).hasMessageContaining("sowatch-lab-report/9");
  }

  @Test
  @Timeout(120)
  void pageInBrowserShowsPoliciesSideBySideAndNamesAsText(@TempDir Path directory)
      throws Exception {
    fillSeries(1_000, Metric.PIECES, Metric.GATED_PIECES, Metric.LOCAL_PEER_BYTES);
    Arrays.fill(measurements.getSeries(Measurements.TRACKER_PREFIX + MARKUP), 5);
    measurements.getListLatencies().getFirst().recordValue(12);
    Path json = directory.resolve("report.json");
    createReport(MARKUP, "nearest", false).writeFiles(json);
    Path page = directory.resolve("page.html");
    Files.writeString(
        page,
        HtmlPage.renderPage(
            List.of(createReport(MARKUP, "sowatch", false), Report.readReport(json))));

    String dom = loadInBrowser(page);

    assertThat(directory.resolve("report.html")).isNotEmptyFile();
    assertThat(dom)
        .contains(
            "<th>sowatch</th><th>nearest</th>",
            "<h1>Sowatch lab: &lt;img src=x onerror=alert(1)&gt;&lt;/title&gt;&amp;amp;</h1>")
        .doesNotContain("<img", "<script", "NaN", "http://", "https://");
    assertThat(dom.split("<svg ")).hasSize(1 + 2 * 6);
    assertThat(dom.split("class=\"event\"")).hasSize(1 + 2 * 6);
  }

  private void fillSeries(long value, Metric... metrics) {
    measurements.getSeries(Metric.LISTS)[0] = 1; // Otherwise the run is void.
    Stream.of(metrics).forEach(metric -> Arrays.fill(measurements.getSeries(metric), value));
  }

  private Report createReport(String scenario, String policy, boolean isOverload) {
    var run =
        new RunDescription(
            scenario,
            "sim",
            policy,
            1,
            1,
            3,
            3,
            1,
            0,
            30,
            List.of(),
            isOverload,
            List.of(new RunDescription.Event(10, scenario)),
            List.of());
    return Report.createReport(run, new RunResult(measurements, Map.of(), List.of()));
  }

  /** Returns the document as Chromium parsed it. */
  private static String loadInBrowser(Path page) throws IOException, InterruptedException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "chromium",
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--user-data-dir=" + page.resolveSibling("profile"),
                "--dump-dom",
                page.toUri().toString()));
    if (System.getProperty("user.name").equals("root")) {
      command.add("--no-sandbox");
    }
    assumeTrue(
        Stream.of(System.getenv("PATH").split(":"))
            .anyMatch(entry -> Files.isExecutable(Path.of(entry, "chromium"))),
        "chromium is not on PATH");
    Path output = page.resolveSibling("dom.html");
    Process browser =
        new ProcessBuilder(command)
            .redirectOutput(output.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      assertThat(browser.waitFor()).isZero();
    } finally {
      browser.destroyForcibly();
    }
    return Files.readString(output);
  }
}
