package com.sowatch.tracker.report;

import com.sowatch.http.HttpError;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Reads when Prometheus scraped each tracker. A long period has too many samples to fetch, so it is
 * divided into steps, and only the samples of irregular steps are fetched. See
 * journal/report-gaps.md.
 */
final class ScrapeHistory {
  private static final long MIN_STEP_MS = 600_000;

  /** Prometheus refuses a query with over 11,000 steps. */
  private static final int MAX_STEP_COUNT = 10_000;

  /** Samples are fetched this far into the adjacent steps. */
  private static final long MARGIN_MS = MIN_STEP_MS / 2;

  // The longest ranges of one query. They bound the heap of this tracker, and that of Prometheus.
  private static final long MAX_SAMPLE_RANGE_MS = 7_200_000;
  private static final long MAX_PAUSE_RANGE_MS = 86_400_000;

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

  /** A series has fewer samples in {@code step} than one in every {@code intervalMs}. */
  private record SampleDeficit(Map<String, String> labels, int step, long intervalMs) {}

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
      int maxEndStep = step + (int) Math.ceilDiv(MAX_SAMPLE_RANGE_MS, stepMs);
      int endStep = Math.min(irregularSteps.nextClearBit(step), maxEndStep);
      history.addSamples(period.getStepEnd(step - 1), period.getStepEnd(endStep - 1));
      step = irregularSteps.nextSetBit(endStep);
    }
    return List.copyOf(history.scrapesByTracker.values());
  }

  /** Returns the other steps: those with a change, a pause, or the start or end of a series. */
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
    List<SampleDeficit> deficits = new ArrayList<>();
    for (var series : sampleCounts) {
      Map<Integer, Double> counts = series.values();
      counts.forEach((step, sampleCount) -> {
        double maxCount = findMaxNeighborCount(counts, step);
        if (!counts.containsKey(step - 1) || !counts.containsKey(step + 1)) {
          irregularSteps.set(step);
        } else if (maxCount > sampleCount + 1) {
          long intervalMs = 1_000 * Math.max(1, (long) (period.stepMs() / maxCount / 1_000));
          deficits.add(new SampleDeficit(series.labels(), step, intervalMs));
        }
      });
    }
    long queryStepCount = MAX_PAUSE_RANGE_MS / period.stepMs();
    for (List<SampleDeficit> group :
        deficits.stream()
            .filter(deficit -> !irregularSteps.get(deficit.step()))
            .collect(
                Collectors.groupingBy(
                    each -> List.of(each.intervalMs(), each.step() / queryStepCount)))
            .values()) {
      irregularSteps.or(findPauses(period, group));
    }
    // A gap can extend into an adjacent step by less than it takes to make that one irregular.
    for (int step : irregularSteps.stream().toArray()) {
      irregularSteps.set(Math.max(0, step - 1), Math.min(period.stepCount(), step + 2));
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

  private static double findMaxNeighborCount(Map<Integer, Double> sampleCounts, int step) {
    return IntStream.rangeClosed(step - NEIGHBOR_COUNT, step + NEIGHBOR_COUNT)
        .mapToDouble(other -> sampleCounts.getOrDefault(other, 0.0))
        .max()
        .orElseThrow();
  }

  /**
   * Returns the steps of {@code deficits}, which have one interval, in or beside which a pause
   * begins that may be a gap. The other deficits are isolated missed scrapes.
   */
  private BitSet findPauses(Period period, List<SampleDeficit> deficits)
      throws HttpError, InterruptedException {
    long intervalMs = deficits.getFirst().intervalMs();
    // Of the windows that end once in each interval, one then lies within any gap.
    long windowMs = GapFinder.computeTimeoutMs(intervalMs) - intervalMs;
    String query =
        "count_over_time((count_over_time(%1$s offset %2$dms) unless count_over_time(%1$s))%3$s)"
            .formatted(
                "%s%s[%dms]".formatted(ViewingMetrics.MEMBERS_NAME, selector, windowMs),
                windowMs,
                "[%dms:%dms]".formatted(period.stepMs(), intervalMs));
    var steps = deficits.stream().mapToInt(SampleDeficit::step).summaryStatistics();
    int firstStep = steps.getMin() - 1;
    int lastStep = steps.getMax() + 1;
    var range = new Period(period.getStepEnd(lastStep), lastStep - firstStep + 1, period.stepMs());
    Map<Map<String, String>, Set<Integer>> pausesByLabels = new HashMap<>();
    for (var series : prometheus.queryRange(query, range)) {
      pausesByLabels.put(series.labels(), series.values().keySet());
    }
    var pausedSteps = new BitSet();
    for (SampleDeficit deficit : deficits) {
      Set<Integer> pauses = pausesByLabels.getOrDefault(deficit.labels(), Set.of());
      int index = deficit.step() - firstStep;
      if (IntStream.rangeClosed(index - 1, index + 1).anyMatch(pauses::contains)) {
        pausedSteps.set(deficit.step());
      }
    }
    return pausedSteps;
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
          Deque<Scrapes> runs = new ArrayDeque<>();
          int index = 0;
          for (var sample : samples.entrySet()) {
            long timeMs = sample.getKey();
            var count = counts == null ? null : counts.floorEntry(timeMs);
            appendSample(
                runs,
                new Scrapes(
                    timeMs,
                    timeMs,
                    estimateIntervalMs(times, index++),
                    Math.round(1_000 * sample.getValue()),
                    count == null ? 0 : count.getValue().intValue()));
          }
          runs.forEach(run -> addScrapes(labels, run));
        });
  }

  /** Extends the last run if possible, so that the heap does not grow with the samples. */
  private static void appendSample(Deque<Scrapes> runs, Scrapes sample) {
    Scrapes last = runs.peekLast();
    boolean isContinued =
        last != null
            && last.processStartMs() == sample.processStartMs()
            && last.memberCount() == sample.memberCount()
            && Math.abs(last.intervalMs() - sample.intervalMs()) <= last.intervalMs() / 10
            && sample.startMs() - last.endMs() <= GapFinder.computeTimeoutMs(last.intervalMs());
    Scrapes first = isContinued ? runs.removeLast() : sample;
    runs.addLast(
        new Scrapes(
            first.startMs(),
            sample.endMs(),
            first.intervalMs(),
            first.processStartMs(),
            first.memberCount()));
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
