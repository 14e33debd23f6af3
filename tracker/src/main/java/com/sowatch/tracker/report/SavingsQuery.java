package com.sowatch.tracker.report;

import com.sowatch.admin.SavingsReport;
import com.sowatch.http.HttpError;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Builds a report from the history of {@link ViewingMetrics}. See journal/reports.md. */
final class SavingsQuery {
  private static final int TIMELINE_ROW_COUNT = 6;
  private static final int MAX_FIRST_SCRAPE_DELAY_SECONDS = 300;

  /** The query adds it to the samples of 92c502a9, whose cross-ISP share has another formula. */
  private static final String LEGACY_LABEL = "sowatch_is_legacy";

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
    // The cross-ISP share is estimated for each ISP and cohort, or title, before they are added up.
    Map<List<String>, List<PrometheusClient.Series>> strata =
        prometheus.queryRange(formatIncreaseQuery(), period).stream()
            .collect(
                Collectors.groupingBy(series ->
                    Stream.of(by, "isp", "cohort", LEGACY_LABEL)
                        .map(label -> series.labels().getOrDefault(label, ViewingRows.OTHER))
                        .toList()));
    Map<String, List<List<PrometheusClient.Series>>> strataByName = new TreeMap<>();
    strata.forEach((labels, stratum) ->
        strataByName
            .computeIfAbsent(namer.apply(labels.getFirst()), _ -> new ArrayList<>())
            .add(stratum));
    ToDoubleFunction<Map<Integer, Double>> allSteps =
        values -> values.values().stream().mapToDouble(Double::doubleValue).sum();
    Sums total = sumStrata(strata.values(), allSteps);
    Map<String, Sums> sumsByName = new TreeMap<>();
    strataByName.forEach((name, each) -> sumsByName.put(name, sumStrata(each, allSteps)));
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
        hasTimeline ? buildTimeline(rows, strataByName) : List.of());
  }

  private List<SavingsReport.Step> buildTimeline(
      List<SavingsReport.Row> rows, Map<String, List<List<PrometheusClient.Series>>> strataByName) {
    return IntStream.range(0, period.stepCount())
        .mapToObj(step ->
            new SavingsReport.Step(
                period.getStepEnd(step),
                rows.stream()
                    .limit(TIMELINE_ROW_COUNT)
                    .map(row ->
                        sumStrata(
                                strataByName.getOrDefault(row.name(), List.of()),
                                values -> values.getOrDefault(step, 0.0))
                            .createRow(row.name()))
                    .toList()))
        .toList();
  }

  private List<SavingsReport.Gap> findGaps() throws HttpError, InterruptedException {
    long nowMs = System.currentTimeMillis();
    var finder = new GapFinder(clusterId);
    ScrapeHistory.fetchScrapes(prometheus, clusterId, period.getStepEnd(-1), period.end())
        .forEach(scrapes -> finder.addTracker(scrapes, nowMs));
    return finder.findGaps(period.getStepEnd(-1), period.end());
  }

  /** Ignores the measures of a later release. */
  private static Sums sumStrata(
      Collection<List<PrometheusClient.Series>> strata,
      ToDoubleFunction<Map<Integer, Double>> increase) {
    var total = new Sums();
    for (List<PrometheusClient.Series> stratum : strata) {
      Map<Measure, Double> values = new EnumMap<>(Measure.class);
      for (PrometheusClient.Series series : stratum) {
        Measure.ALL.stream()
            .filter(measure -> measure.getLabel().equals(series.labels().get("measure")))
            .forEach(measure -> values.put(measure, increase.applyAsDouble(series.values())));
      }
      total.addStratum(values);
    }
    return total;
  }

  /**
   * PromQL's increase() extrapolates, and omits the first value of each series. Here a new series
   * starts at 0, unless its tracker has been running unscraped: then its age is unknown.
   */
  private String formatIncreaseQuery() {
    String counter =
        (by.equals("title") ? ViewingMetrics.TITLE_NAME : ViewingMetrics.ISP_NAME) + "_total";
    String step = "[" + period.stepMs() + "ms]";
    String earlier = "[1h] offset " + period.stepMs() + "ms";
    return """
    sum by (isp, cohort, title, measure, %8$s) (%1$s - (
      %2$s or (0 * %1$s and on (%3$s) (%4$s or %5$s > time() - %6$d)) or %7$s))
    """
        .formatted(
            mergeSeries("max", counter, step),
            mergeSeries("max", counter, earlier),
            ViewingMetrics.TRACKER_LABEL,
            mergeSeries("max", ViewingMetrics.START_NAME, earlier),
            mergeSeries("max", ViewingMetrics.START_NAME, step),
            period.stepMs() / 1_000 + MAX_FIRST_SCRAPE_DELAY_SECONDS,
            mergeSeries("min", counter, step),
            LEGACY_LABEL);
  }

  /**
   * Returns the {@code extreme}, max or min, of each of a tracker's own series in {@code range}.
   * The labels that Prometheus adds are ignored: they can change, and two jobs can scrape one
   * tracker. Only samples from before the tracker's label existed are identified by {@code
   * instance}.
   */
  private String mergeSeries(String extreme, String metric, String range) {
    return """
    %1$s by (%2$s, since, isp, cohort, title, measure, %6$s) (
      %1$s_over_time(%3$s{cluster_id="%4$s", %2$s!=""}%5$s) or label_replace(label_replace(
      %1$s_over_time(%3$s{cluster_id="%4$s", %2$s=""}%5$s), "%2$s", "$1", "instance", "(.*)"),
      "%6$s", "true", "", ""))
    """
        .formatted(extreme, ViewingMetrics.TRACKER_LABEL, metric, clusterId, range, LEGACY_LABEL);
  }
}
