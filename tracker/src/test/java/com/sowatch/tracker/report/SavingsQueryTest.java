package com.sowatch.tracker.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.SavingsReport;
import com.sowatch.admin.SavingsReport.Gap;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntToLongFunction;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reports from a real Prometheus with a prepared history. Each test has its own cluster id. */
class SavingsQueryTest {
  /** Times are seconds since then. It is aligned to a block of Prometheus, which has 2 hours. */
  private static final long EPOCH_SECOND = 1_700_006_400;

  private static final int END = 7_000;
  private static final String FIRST = "tracker_id=\"1\",instance=\"a\"";
  private static final String SECOND = "tracker_id=\"2\",instance=\"b\"";
  private static final List<String> SAMPLES = new ArrayList<>();

  @TempDir static Path directory;
  private static Process prometheus;
  private static URI url;

  @BeforeAll
  static void startPrometheus() throws Exception {
    addScrapes("relabeled", FIRST, 1, 0, 0, 3_000, 5);
    addScrapes("relabeled", "tracker_id=\"1\",instance=\"c\"", 1, 0, 3_012, END + 600, 60);
    addScrapes("relabeled", FIRST + ",job=\"second\"", 1, 0, 1_001, 2_001, 15);
    addScrapes("outages", FIRST, 2, 0, 0, 2_000, 5);
    addScrapes("outages", FIRST, 2, 0, 2_090, END + 600, 5);
    addScrapes("outages", SECOND, 2, 0, 0, 2_000, 5);
    addScrapes("outages", SECOND, 2, 0, 2_090, 4_000, 5);
    addScrapes("outages", SECOND, 2, 0, 4_030, 5_800, 5);
    addScrapes("outages", SECOND, 2, 5_803, 5_805, END + 600, 5);
    addScrapes("unlabeled", "instance=\"a\"", 2, 0, 0, END + 600, 15);
    addScrapes("unlabeled", "instance=\"b\"", 2, 0, 0, END + 600, 15);
    addScrapes("isps", FIRST, 1, 0, 0, END, 100);
    Map.of("peer", 600, "peer_lease", 100, "origin", 200)
        .forEach((measure, count) -> addIspCounter("near", measure, count));
    Map.of("peer", 200, "peer_lease", 200, "cross_isp_peer_lease", 200)
        .forEach((measure, count) -> addIspCounter("far", measure, count));
    addMissedScrapes();
    addUpgrade();

    Path input = directory.resolve("samples");
    Files.writeString(input, String.join("\n", SAMPLES) + "\n# EOF\n");
    Process tool = startProcess("promtool tsdb create-blocks-from openmetrics samples data");
    assertThat(tool.waitFor()).as(Files.readString(directory.resolve("output"))).isZero();
    Files.writeString(directory.resolve("prometheus.yml"), "{}");
    try (var socket = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      url = URI.create("http://127.0.0.1:" + socket.getLocalPort());
    }
    prometheus =
        startProcess(
            "prometheus --config.file=prometheus.yml --storage.tsdb.path=data"
                + " --web.listen-address="
                + url.getAuthority());
    await()
        .atMost(Duration.ofSeconds(60))
        .ignoreExceptions()
        .until(() -> buildReport("isps", "isp", 0, END), Objects::nonNull);
  }

  @AfterAll
  static void stopPrometheus() throws InterruptedException {
    prometheus.destroyForcibly().waitFor();
  }

  @Test
  void newLabelsJobsAndIntervalsAddNeitherBytesNorGaps() throws Exception {
    SavingsReport report = buildReport("relabeled", "cohort", 600, 6_612);

    assertThat(report.total().serverBytes()).isEqualTo(6_012);
    assertThat(report.gaps()).isEmpty();
  }

  @Test
  void samplesWithoutATrackerIdAreIdentifiedByTheirInstance() throws Exception {
    SavingsReport report = buildReport("unlabeled", "cohort", 600, 6_600);

    assertThat(report.total().serverBytes()).isEqualTo(2 * 6_000);
    assertThat(report.gaps()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {-60, -86_400, -30 * 86_400, -399 * 86_400})
  void gapsHaveTheirOwnTimesInAPeriodOfAnyLength(int start) throws Exception {
    SavingsReport report = buildReport("outages", "cohort", start, END);

    String outage = "Prometheus scraped no tracker of cluster outages";
    assertThat(report.gaps())
        .containsExactly(
            new Gap(report.start(), toInstant(0), outage),
            new Gap(toInstant(2_000), toInstant(2_090), outage),
            new Gap(toInstant(4_000), toInstant(4_030), GapFinder.PARTIAL_CAUSE),
            new Gap(toInstant(5_800), toInstant(5_803), GapFinder.RESTART_CAUSE));
    assertThat(report.total().serverBytes()).isEqualTo(2 * END - 3);
  }

  @Test
  void periodWithinAnOutageIsAGap() throws Exception {
    assertThat(buildReport("outages", "cohort", 2_010, 2_050).gaps())
        .extracting(Gap::start, Gap::end)
        .containsExactly(tuple(toInstant(2_010), toInstant(2_050)));
  }

  @Test
  void unreportedLeaseBytesOfOneIspDoNotChangeTheCrossIspShare() throws Exception {
    SavingsReport report = buildReport("isps", "isp", -60, END);

    assertThat(report.rows())
        .extracting(SavingsReport.Row::name, SavingsReport.Row::crossIspShare)
        .contains(tuple("near", 0.25), tuple("far", 1.0));
    assertThat(report.total().crossIspShare()).isEqualTo(0.4);
  }

  @Test
  void samplesBeforeAnUpgradeKeepTheirCrossIspShare() throws Exception {
    SavingsReport report = buildReport("upgrade", "isp", 0, END);

    assertThat(report.total().peerBytes()).isEqualTo(1_000);
    assertThat(report.total().crossIspShare()).isEqualTo(0.1);
    assertThat(report.gaps())
        .extracting(Gap::start, Gap::end)
        .containsExactly(tuple(toInstant(5_000), toInstant(5_008)));
  }

  @Test
  void shortestGapIsFoundAmongMissedScrapesAtAnyOffsetFromAStep() throws Exception {
    for (int end = 6_575; end <= 6_650; end += 3) {
      assertThat(buildReport("missed", "cohort", 0, end).gaps())
          .extracting(Gap::start, Gap::end)
          .containsExactly(tuple(toInstant(3_000), toInstant(3_025)));
    }
  }

  @Test
  void missedScrapesDoNotAddToTheRetainedHistory() throws Exception {
    try (var client = new PrometheusClient(url)) {
      assertThat(ScrapeHistory.fetchScrapes(client, "missed", toInstant(0), toInstant(END)))
          .singleElement()
          .satisfies(scrapes -> assertThat(scrapes).hasSizeLessThan(20));
    }
  }

  /** One scrape in 20 to 80 is missing, and the four after second 3,000. */
  private static void addMissedScrapes() {
    var random = new Random(1);
    for (int start = 0; start < END + 600; ) {
      int end = start + 5 * random.nextInt(20, 80);
      end = start < 3_000 && end > 2_900 ? 3_000 : end;
      addScrapes("missed", FIRST, 1, 0, start, end, 5);
      start = end + (end == 3_000 ? 25 : 10);
    }
  }

  /** The peers are in the viewers' ISP before the upgrade, and outside it afterwards. */
  private static void addUpgrade() {
    addScrapes("upgrade", "instance=\"a\"", 1, 0, 0, 5_000, 5);
    addScrapes("upgrade", FIRST, 1, 5_008, 5_010, END + 600, 5);
    for (String measure : List.of("peer", "assigned")) {
      String labels = "{cluster_id=\"upgrade\",instance=\"a\"";
      addSamples(formatCounter(labels, "any", measure, 0), 1_000, 5_000, 100, _ -> 900);
    }
    for (String measure :
        List.of("peer", "assigned", "cross_isp", "peer_lease", "cross_isp_peer_lease")) {
      String labels = "{cluster_id=\"upgrade\"," + FIRST;
      addSamples(formatCounter(labels, "any", measure, 5_008), 6_000, END, 100, _ -> 100);
    }
  }

  private static SavingsReport buildReport(String clusterId, String by, int start, int end)
      throws Exception {
    return new SavingsReports(url, clusterId, _ -> null)
        .buildReport(by, toInstant(end), end - start, true);
  }

  private static Instant toInstant(int second) {
    return Instant.ofEpochSecond(EPOCH_SECOND + second);
  }

  /** The tracker counts one server byte in each second since {@code processStart}. */
  private static void addScrapes(
      String clusterId,
      String targetLabels,
      int memberCount,
      int processStart,
      int start,
      int end,
      int interval) {
    String labels = "{cluster_id=\"" + clusterId + "\"," + targetLabels;
    long startSecond = EPOCH_SECOND + processStart;
    addSamples(ViewingMetrics.START_NAME + labels + "}", start, end, interval, _ -> startSecond);
    addSamples(ViewingMetrics.MEMBERS_NAME + labels + "}", start, end, interval, _ -> memberCount);
    String counter = formatCounter(labels, "any", "server", processStart);
    addSamples(counter, start, end, interval, second -> second - processStart);
  }

  private static void addIspCounter(String isp, String measure, int count) {
    String counter = formatCounter("{cluster_id=\"isps\"," + FIRST, isp, measure, 0);
    addSamples(counter, 1_000, END, 100, _ -> count);
  }

  private static String formatCounter(String labels, String isp, String measure, int since) {
    return "%s_total%s,isp=\"%s\",cohort=\"rollout\",since=\"%d\",measure=\"%s_bytes\"}"
        .formatted(ViewingMetrics.ISP_NAME, labels, isp, since, measure);
  }

  private static void addSamples(
      String series, int start, int end, int interval, IntToLongFunction value) {
    for (int second = start; second <= end; second += interval) {
      SAMPLES.add(series + " " + value.applyAsLong(second) + " " + (EPOCH_SECOND + second));
    }
  }

  private static Process startProcess(String command) throws IOException {
    return new ProcessBuilder(command.split(" "))
        .directory(directory.toFile())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve("output").toFile())
        .start();
  }
}
