package com.sowatch.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.check.RecorderSettings;
import com.sowatch.lab.report.Report;
import com.sowatch.lab.report.RunDescription;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ResultMergerTest {
  private static final RunDescription RUN =
      new RunDescription(
          "steady", "cluster", "sowatch", 1, 1, 3, 3, 3, 0, 10, List.of(), false, List.of(),
          List.of());

  @Test
  void laggingHostsWithFewViewersStayInTheFigures() {
    Report report = mergeHosts(5);

    assertThat(report.isClean()).isTrue();
    assertThat(report.json().path("viewer_count").asInt()).isEqualTo(1_000);
    assertThat(report.json().at("/generator/lagging_hosts").asInt()).isEqualTo(2);
  }

  @Test
  void reportNamesTheSecondsInWhichAnyHostLagged() {
    HostResult result = createResult(0, 1_000, 0);
    result.measurements().getSeries(Generator.LAGGING_MS)[7] = 1;
    var merger = new ResultMerger(createResult(1, 1, 0));
    merger.addResult(result);
    merger.addResult(createResult(2, 1, 0));

    assertThat(merger.createReport().json().at("/generator/lagging_seconds")).hasToString("[7]");
  }

  @Test
  void laggingHostsWithOverOnePercentOfViewersVoidTheRun() {
    assertThat(mergeHosts(6).json().path("void_reasons"))
        .hasSize(2)
        .allMatch(reason -> reason.asString().contains("lagged 101 ms"));
  }

  @ParameterizedTest
  @CsvSource({"1000, 1, false", "1000, 0, true", "999, 1, true"})
  void singleLagThatMayExcuseAStarvationVoidsTheRun(int lagMs, int gapCount, boolean isClean) {
    HostResult result = createResult(0, 1_000, 0);
    result.measurements().getHistogram(Generator.WARM_UP_LAG).recordValue(lagMs);
    result
        .measurements()
        .getHistogram(Measurements.LONG_DELIVERY_GAP)
        .recordValueWithCount(19_000, gapCount);
    var merger = new ResultMerger(result);
    merger.addResult(createResult(1, 1, 0));
    merger.addResult(createResult(2, 1, 0));

    assertThat(merger.createReport().isClean()).isEqualTo(isClean);
  }

  /** Two of three hosts lag, with {@code laggingViewerCount} of 1,000 viewers each. */
  private static Report mergeHosts(int laggingViewerCount) {
    var merger = new ResultMerger(createResult(0, 1_000 - 2 * laggingViewerCount, 100));
    merger.addResult(createResult(1, laggingViewerCount, 101));
    merger.addResult(createResult(2, laggingViewerCount, 101));
    return merger.createReport();
  }

  private static HostResult createResult(int hostIndex, int viewerCount, int lagMs) {
    var measurements =
        new Measurements(new RecorderSettings(0, 10_000, 0, 0, new RecorderSettings.Export(1, 50)));
    measurements.getSeries(Metric.VIEWER_DELTA)[0] = viewerCount;
    measurements.getSeries(Metric.LISTS)[0] = viewerCount;
    measurements.getSeries(Metric.PIECES)[0] = viewerCount;
    measurements.getHistogram(Generator.LAG).recordValue(lagMs);
    return new HostResult("run", RUN, hostIndex, measurements, Map.of(), List.of(), List.of());
  }
}
