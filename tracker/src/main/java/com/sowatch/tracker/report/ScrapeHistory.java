package com.sowatch.tracker.report;

import com.sowatch.http.HttpError;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.IntStream;

/**
 * Reads when Prometheus scraped each tracker. A long period has too many samples to fetch, so it is
 * divided into steps, and only the samples of irregular steps are fetched.
 */
final class ScrapeHistory {
  private static final long MIN_STEP_MS = 600_000;

  /** Prometheus refuses a query with over 11,000 steps. */
  private static final int MAX_STEP_COUNT = 10_000;

  /** Samples are fetched this far into the adjacent steps. */
  private static final long MARGIN_MS = MIN_STEP_MS / 2;

  private static final int NEIGHBOR_COUNT = 3;
  private static final long DEFAULT_INTERVAL_MS = 15_000;

  /**
   * A tracker was scraped every {@code intervalMs} from {@code startMs} to {@code endMs}.
   *
   * @param processStartMs {@link #UNKNOWN} for a step in which it did not change
   * @param memberCount the cluster's trackers, according to this one
   */
  record Scrapes(long startMs, long endMs, long intervalMs, long processStartMs, int memberCount) {
    static final long UNKNOWN = -1;
  }

  private final PrometheusClient prometheus;
  private final String selector;
  private final Map<String, List<Scrapes>> scrapesByTracker = new HashMap<>();

  private ScrapeHistory(PrometheusClient prometheus, String selector) {
    this.prometheus = prometheus;
    this.selector = selector;
  }

  /** Returns each tracker's scrapes in and around the period, unsorted. */
  static List<List<Scrapes>> fetchScrapes(
      PrometheusClient prometheus, String clusterId, Instant start, Instant end)
      throws HttpError, InterruptedException {
    long durationMs = end.toEpochMilli() - start.toEpochMilli();
    long stepMs = Math.max(MIN_STEP_MS, durationMs / MAX_STEP_COUNT);
    var period = new Period(end, (int) Math.ceilDiv(durationMs, stepMs) + 1, stepMs);
    var history = new ScrapeHistory(prometheus, "{cluster_id=\"" + clusterId + "\"}");
    BitSet irregularSteps = history.addRegularSteps(period);
    for (int step = irregularSteps.nextSetBit(0); step >= 0; ) {
      int endStep = irregularSteps.nextClearBit(step);
      history.addSamples(period.getStepEnd(step - 1), period.getStepEnd(endStep - 1));
      step = irregularSteps.nextSetBit(endStep);
    }
    return List.copyOf(history.scrapesByTracker.values());
  }

  /** Returns the other steps: those with a change, or with fewer samples than one nearby. */
  private BitSet addRegularSteps(Period period) throws HttpError, InterruptedException {
    var irregularSteps = new BitSet();
    String changes =
        "count(changes(%1$s%3$s[%4$dms]) > 0 or changes(%2$s%3$s[%4$dms]) > 0)"
            .formatted(
                ViewingMetrics.START_NAME,
                ViewingMetrics.MEMBERS_NAME,
                selector,
                period.stepMs() + MARGIN_MS);
    for (var series : prometheus.queryRange(changes, period)) {
      series.values().keySet().forEach(irregularSteps::set);
    }
    String members = "%s%s[%dms]".formatted(ViewingMetrics.MEMBERS_NAME, selector, period.stepMs());
    var sampleCounts = prometheus.queryRange("count_over_time(" + members + ")", period);
    for (var series : sampleCounts) {
      series.values().keySet().stream()
          .filter(step -> isIrregular(series.values(), step))
          .forEach(irregularSteps::set);
    }
    Map<Integer, Double> memberCounts = new HashMap<>();
    for (var series : prometheus.queryRange("max(max_over_time(" + members + "))", period)) {
      memberCounts.putAll(series.values());
    }
    for (var series : sampleCounts) {
      series
          .values()
          .forEach((step, sampleCount) -> {
            if (!irregularSteps.get(step)) {
              addScrapes(
                  series.labels(),
                  new Scrapes(
                      period.getStepEnd(step - 1).toEpochMilli(),
                      period.getStepEnd(step).toEpochMilli(),
                      (long) (period.stepMs() / sampleCount),
                      Scrapes.UNKNOWN,
                      memberCounts.getOrDefault(step, 0.0).intValue()));
            }
          });
    }
    return irregularSteps;
  }

  private static boolean isIrregular(Map<Integer, Double> sampleCounts, int step) {
    double sampleCount = sampleCounts.getOrDefault(step, 0.0);
    return !sampleCounts.containsKey(step - 1)
        || !sampleCounts.containsKey(step + 1)
        || IntStream.rangeClosed(step - NEIGHBOR_COUNT, step + NEIGHBOR_COUNT)
            .anyMatch(other -> sampleCounts.getOrDefault(other, 0.0) > sampleCount + 1);
  }

  private void addSamples(Instant start, Instant end) throws HttpError, InterruptedException {
    Instant from = start.minusMillis(MARGIN_MS);
    Instant to = end.plusMillis(MARGIN_MS);
    var memberCounts = prometheus.querySamples(ViewingMetrics.MEMBERS_NAME + selector, from, to);
    prometheus
        .querySamples(ViewingMetrics.START_NAME + selector, from, to)
        .forEach((labels, samples) -> {
          NavigableMap<Long, Double> counts = memberCounts.get(labels);
          List<Long> times = List.copyOf(samples.keySet());
          int index = 0;
          for (var sample : samples.entrySet()) {
            long timeMs = sample.getKey();
            var count = counts == null ? null : counts.floorEntry(timeMs);
            addScrapes(
                labels,
                new Scrapes(
                    timeMs,
                    timeMs,
                    estimateIntervalMs(times, index++),
                    Math.round(1_000 * sample.getValue()),
                    count == null ? 0 : count.getValue().intValue()));
          }
        });
  }

  /** The interval may have been changed at this sample, so the longer of both sides applies. */
  private static long estimateIntervalMs(List<Long> times, int index) {
    long intervalMs =
        Math.max(
            findShortestIntervalMs(times.subList(Math.max(0, index - NEIGHBOR_COUNT), index + 1)),
            findShortestIntervalMs(
                times.subList(index, Math.min(times.size(), index + NEIGHBOR_COUNT + 1))));
    return intervalMs > 0 ? intervalMs : DEFAULT_INTERVAL_MS;
  }

  /** Returns 0 for a single interval, which may be a gap. */
  private static long findShortestIntervalMs(List<Long> times) {
    return times.size() <= 2
        ? 0
        : IntStream.range(1, times.size())
            .mapToLong(index -> times.get(index) - times.get(index - 1))
            .min()
            .orElseThrow();
  }

  private void addScrapes(Map<String, String> labels, Scrapes scrapes) {
    String tracker =
        labels.getOrDefault(ViewingMetrics.TRACKER_LABEL, labels.getOrDefault("instance", ""));
    scrapesByTracker.computeIfAbsent(tracker, _ -> new ArrayList<>()).add(scrapes);
  }
}
