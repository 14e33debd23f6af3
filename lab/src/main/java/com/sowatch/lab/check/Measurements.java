package com.sowatch.lab.check;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Purpose;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** What a part of a run, or all of it, measured. Merging is exact, and its order is irrelevant. */
public final class Measurements {
  /** List latency has one histogram for each interval of this length. */
  public static final int LATENCY_INTERVAL_SECONDS = 5;

  /** Starts the name of a series of exchanges sent to one tracker. */
  public static final String TRACKER_PREFIX = "tracker:";

  /** Starts the name of a series of one tracker process's CPU milliseconds. */
  public static final String TRACKER_CPU_PREFIX = "cpu:";

  /** Starts the name of a series of list requests refused for one reason. */
  public static final String REFUSAL_PREFIX = "refusal:";

  /** Starts the name of a series of lists of one map version. */
  public static final String MAP_VERSION_PREFIX = "map:";

  /** Starts the name of the list latency histogram of one interval. */
  public static final String LIST_LATENCY_PREFIX = "list:";

  /** The histogram of the time from a piece's first attempt to its acceptance. */
  public static final String FETCH_TIME = "fetch";

  /** The histogram of the time from a join or seek to its first piece, unless that was cached. */
  public static final String FIRST_PIECE_TIME = "first_piece";

  /** The histogram of waits that are long enough to be a starvation, whatever excuses them. */
  public static final String LONG_DELIVERY_GAP = "long_delivery_gap";

  private static final int MAX_EXAMPLES_PER_PROMISE = 5;

  final RecorderSettings settings;
  final Map<String, long[]> series = new TreeMap<>();
  final Map<String, Histogram> histograms = new TreeMap<>();
  final Map<Promise, Long> violationCounts = new EnumMap<>(Promise.class);
  final List<Violation> examples = new ArrayList<>();

  // Evidence that can be judged only once every part of the run has been merged.
  final List<Observation> observations = new ArrayList<>();
  final List<StarvationChecker.Starvation> starvations = new ArrayList<>();

  /** By {@link RefusalAudit#createKey}. */
  final Map<Long, Long> noSourceCounts = new HashMap<>();

  final List<StarvationChecker.Availability> availabilities = new ArrayList<>();

  private final Map<Metric, long[]> metricSeries = new EnumMap<>(Metric.class);
  private final Histogram fetchTimes;
  private final Histogram[] listLatencies;

  public Measurements(RecorderSettings settings) {
    this.settings = settings;
    for (Metric metric : Metric.values()) {
      metricSeries.put(metric, getSeries(metric.name()));
    }
    fetchTimes = getHistogram(FETCH_TIME);
    listLatencies =
        IntStream.range(0, Math.ceilDiv(settings.countSeconds(), LATENCY_INTERVAL_SECONDS))
            .mapToObj(interval -> getHistogram(LIST_LATENCY_PREFIX + interval))
            .toArray(Histogram[]::new);
  }

  public RecorderSettings getSettings() {
    return settings;
  }

  /** Returns the live array of the metric's value in each second of scoring. */
  public long[] getSeries(Metric metric) {
    return Objects.requireNonNull(metricSeries.get(metric));
  }

  /** Returns the live array of the named series, which is created if absent. */
  public long[] getSeries(String name) {
    return series.computeIfAbsent(name, _ -> new long[settings.countSeconds()]);
  }

  /** Returns the series whose names start with {@code prefix}, by the rest of the name. */
  public Map<String, long[]> findSeries(String prefix) {
    Map<String, long[]> matches = new TreeMap<>();
    series.forEach((name, values) -> {
      if (name.startsWith(prefix)) {
        matches.put(name.substring(prefix.length()), values);
      }
    });
    return matches;
  }

  public long getTotal(Metric metric) {
    return Arrays.stream(getSeries(metric)).sum();
  }

  /** Returns the viewers that are playing at the end of each second. */
  public long[] getViewerCounts() {
    return accumulateSeries(Metric.VIEWER_DELTA);
  }

  public double getMeanProtocolViewerCount() {
    return Arrays.stream(accumulateSeries(Metric.PROTOCOL_VIEWER_DELTA)).average().orElseThrow();
  }

  private long[] accumulateSeries(Metric delta) {
    long[] counts = getSeries(delta).clone();
    Arrays.parallelPrefix(counts, Long::sum);
    return counts;
  }

  /** Returns the live series of the exchanges that clients sent, retransmissions included. */
  public long[] getExchangeSeries(ClientKind kind, Purpose purpose) {
    return getSeries("exchanges:" + kind + ":" + purpose);
  }

  public double getMeanViewerCount() {
    return Arrays.stream(getViewerCounts()).average().orElseThrow();
  }

  /** Returns the named histogram, which is created if absent. It is exact up to 255, then to 1%. */
  public Histogram getHistogram(String name) {
    return histograms.computeIfAbsent(name, _ -> new Histogram(2));
  }

  /** Returns the list latencies of each interval. */
  public List<Histogram> getListLatencies() {
    return List.of(listLatencies);
  }

  public long getViolationCount(Promise promise) {
    return violationCounts.getOrDefault(promise, 0L);
  }

  /** Returns the earliest violations of each promise, in order of time. */
  public List<Violation> getViolationExamples() {
    return List.copyOf(examples);
  }

  /** Adds {@code other}, which must have the same settings. */
  public void merge(Measurements other) {
    if (!settings.equals(other.settings)) {
      throw new IllegalArgumentException("settings differ: " + settings + " and " + other.settings);
    }
    other.series.forEach(this::addSeries);
    other.histograms.forEach((name, histogram) -> getHistogram(name).add(histogram));
    other.violationCounts.forEach(
        (promise, count) -> violationCounts.merge(promise, count, Long::sum));
    other.examples.forEach(this::addExample);
    observations.addAll(other.observations);
    other.noSourceCounts.forEach((key, count) -> noSourceCounts.merge(key, count, Long::sum));
    starvations.addAll(other.starvations);
    availabilities.addAll(other.availabilities);
  }

  /**
   * Renames the series that start with {@code prefix}, and sums those whose new names are equal.
   */
  public void renameSeries(String prefix, UnaryOperator<String> rename) {
    Map<String, long[]> matches = findSeries(prefix);
    series.keySet().removeIf(name -> name.startsWith(prefix));
    matches.forEach((name, values) -> addSeries(prefix + rename.apply(name), values));
  }

  /** Runs the checks that need every part of the run. Call after the last merge. */
  public void completeChecks() {
    var checker = new SourceChecker(this);
    checker.checkObservations(observations);
    observations.clear();
    StarvationChecker.checkStarvations(this);
    AnswerChecker.reclassifyOutages(this);
    RefusalAudit.countAvoidableRefusals(this);
    noSourceCounts.clear();
    starvations.clear();
    availabilities.clear();
  }

  void addSeries(String name, long[] values) {
    long[] sums = getSeries(name);
    Arguments.checkRange("length of " + name, values.length, sums.length, sums.length);
    Arrays.setAll(sums, second -> sums[second] + values[second]);
  }

  public void add(Metric metric, long timeMs, long amount) {
    add(getSeries(metric), timeMs, amount);
  }

  /** Adds {@code amount} to the second of {@code timeMs}, if it is scored. */
  public void add(long[] values, long timeMs, long amount) {
    if (isScored(timeMs)) {
      values[getSecond(timeMs)] += amount;
    }
  }

  /** The part of the wait that fell in the warm-up is not scored. */
  void recordListLatency(long firstSentMs, long receivedMs) {
    if (isScored(receivedMs)) {
      long startMs = Math.max(firstSentMs, settings.scoreStartMs());
      listLatencies[getSecond(receivedMs) / LATENCY_INTERVAL_SECONDS].recordValue(
          Math.max(0, receivedMs - startMs - settings.trackerRoundTripMs()));
    }
  }

  void recordFetchTime(long firstAttemptMs, long acceptedMs) {
    if (isScored(acceptedMs)) {
      fetchTimes.recordValue(acceptedMs - firstAttemptMs);
    }
  }

  void recordFirstPieceTime(long turnMs, long acceptedMs) {
    if (isScored(turnMs)) {
      getHistogram(FIRST_PIECE_TIME).recordValue(acceptedMs - turnMs);
    }
  }

  /** Violations count during warm-up too. */
  void recordViolation(Promise promise, long timeMs, String description) {
    violationCounts.merge(promise, 1L, Long::sum);
    addExample(new Violation(promise, timeMs, description));
  }

  public boolean isScored(long timeMs) {
    return settings.scoreStartMs() <= timeMs && timeMs < settings.scoreEndMs();
  }

  private int getSecond(long timeMs) {
    return (int) ((timeMs - settings.scoreStartMs()) / 1_000);
  }

  private void addExample(Violation violation) {
    examples.add(violation);
    examples.sort(
        Comparator.comparingLong(Violation::timeMs).thenComparing(Violation::description));
    List<Violation> similar =
        examples.stream().filter(example -> example.promise() == violation.promise()).toList();
    if (similar.size() > MAX_EXAMPLES_PER_PROMISE) {
      examples.remove(similar.getLast());
    }
  }
}
