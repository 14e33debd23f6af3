package com.sowatch.tracker.report;

import com.sowatch.admin.SavingsReport;
import com.sowatch.http.HttpError;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Builds a report from the history of {@link ViewingMetrics}. See journal/reports.md. */
final class SavingsQuery {
  private static final int TIMELINE_ROW_COUNT = 6;

  /**
   * PromQL's increase() extrapolates, and omits the first value of each series. Here a new series
   * starts at 0, unless its tracker has been running unscraped: then its age is unknown.
   */
  private static final String INCREASES =
      """
      sum by ($by, measure) (last_over_time($counter[$step]) - (
        last_over_time($counter[1h] offset $step)
        or (0 * last_over_time($counter[$step]) and on (instance) (
          last_over_time($start[1h] offset $step)
          or last_over_time($start[$step]) > time() - $seconds - 300))
        or min_over_time($counter[$step])))
      """;

  private static final String SCRAPED_SHARE =
      "min_over_time((count($members) / max($members) or vector(0))[$step:$resolution]) < 1";

  private static final String RESTARTS =
      "count(max_over_time($start[$step]) != ($start offset $step or"
          + " min_over_time($start[$step])))";

  private final PrometheusClient prometheus;
  private final String clusterId;
  private final String by;
  private final Period period;

  SavingsQuery(PrometheusClient prometheus, String clusterId, String by, Period period) {
    this.prometheus = prometheus;
    this.clusterId = clusterId;
    this.by = by;
    this.period = period;
  }

  /** Label values to which {@code namer} gives one name share a row. */
  SavingsReport buildReport(UnaryOperator<String> namer, boolean hasTimeline)
      throws HttpError, InterruptedException {
    var total = new Sums();
    Map<String, Sums> sumsByName = new TreeMap<>();
    List<PrometheusClient.Series> increases = runQuery(INCREASES);
    for (PrometheusClient.Series series : increases) {
      Sums sums = sumsByName.computeIfAbsent(findName(series, namer), _ -> new Sums());
      double increase = series.values().values().stream().mapToDouble(Double::doubleValue).sum();
      addIncrease(sums, series, increase);
      addIncrease(total, series, increase);
    }
    List<SavingsReport.Row> rows =
        sumsByName.entrySet().stream()
            .sorted(Comparator.comparingDouble(entry -> -entry.getValue().sumBytes()))
            .map(entry -> entry.getValue().createRow(entry.getKey()))
            .filter(row -> !row.equals(new Sums().createRow(row.name())))
            .toList();
    return new SavingsReport(
        by,
        period.getStepEnd(-1),
        period.end(),
        total.createRow("(total)"),
        rows,
        findGaps(),
        total.findPossibleDuplicates(),
        hasTimeline ? buildTimeline(rows, increases, namer) : List.of());
  }

  private List<SavingsReport.Step> buildTimeline(
      List<SavingsReport.Row> rows,
      List<PrometheusClient.Series> increases,
      UnaryOperator<String> namer) {
    Map<String, List<PrometheusClient.Series>> seriesByName =
        increases.stream().collect(Collectors.groupingBy(series -> findName(series, namer)));
    List<SavingsReport.Step> timeline = new ArrayList<>();
    for (int step = 0; step < period.stepCount(); step++) {
      List<SavingsReport.Row> stepRows = new ArrayList<>();
      for (SavingsReport.Row row : rows.subList(0, Math.min(rows.size(), TIMELINE_ROW_COUNT))) {
        var sums = new Sums();
        for (PrometheusClient.Series series : seriesByName.getOrDefault(row.name(), List.of())) {
          addIncrease(sums, series, series.values().getOrDefault(step, 0.0));
        }
        stepRows.add(sums.createRow(row.name()));
      }
      timeline.add(new SavingsReport.Step(period.getStepEnd(step), stepRows));
    }
    return timeline;
  }

  private List<SavingsReport.Gap> findGaps() throws HttpError, InterruptedException {
    SortedMap<Integer, String> causesByStep = new TreeMap<>();
    for (PrometheusClient.Series series : runQuery(RESTARTS)) {
      series
          .values()
          .keySet()
          .forEach(step ->
              causesByStep.put(
                  step, "a tracker restarted, and lost its counts since the last scrape"));
    }
    for (PrometheusClient.Series series : runQuery(SCRAPED_SHARE)) {
      series
          .values()
          .forEach((step, share) ->
              causesByStep.put(
                  step,
                  share > 0
                      ? "Prometheus did not scrape every tracker"
                      : "Prometheus scraped no tracker of cluster " + clusterId));
    }
    List<SavingsReport.Gap> gaps = new ArrayList<>();
    causesByStep.forEach((step, cause) -> {
      Instant start =
          cause.equals(causesByStep.get(step - 1))
              ? gaps.removeLast().start()
              : period.getStepEnd(step - 1);
      gaps.add(new SavingsReport.Gap(start, period.getStepEnd(step), cause));
    });
    return gaps;
  }

  private String findName(PrometheusClient.Series series, UnaryOperator<String> namer) {
    return namer.apply(series.labels().getOrDefault(by, ViewingRows.OTHER));
  }

  /** Ignores the measures of a later release. */
  private static void addIncrease(Sums sums, PrometheusClient.Series series, double increase) {
    Measure.ALL.stream()
        .filter(measure -> measure.getLabel().equals(series.labels().get("measure")))
        .forEach(measure -> sums.addValue(measure, increase));
  }

  private List<PrometheusClient.Series> runQuery(String template)
      throws HttpError, InterruptedException {
    String selector = "{cluster_id=\"" + clusterId + "\"}";
    String counterName = by.equals("title") ? ViewingMetrics.TITLE_NAME : ViewingMetrics.ISP_NAME;
    return prometheus.queryRange(
        template
            .replace("$by", by)
            .replace("$counter", counterName + "_total" + selector)
            .replace("$start", ViewingMetrics.START_NAME + selector)
            .replace("$members", ViewingMetrics.MEMBERS_NAME + selector)
            .replace("$step", period.stepMs() + "ms")
            .replace("$seconds", Long.toString(period.stepMs() / 1_000))
            .replace("$resolution", Math.max(5_000, period.stepMs() / 100) + "ms"),
        period);
  }
}
