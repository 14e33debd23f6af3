package com.sowatch.lab.cluster;

import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.PartitionRecorder;
import com.sowatch.lab.report.Report;
import com.sowatch.lab.report.RunDescription;
import com.sowatch.lab.report.RunResult;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** Combines the results of a run's hosts, one at a time, and scores the whole. */
public final class ResultMerger {
  static final int MAX_LAG_P99_MS = 100;
  private static final int MAX_LAGGING_VIEWER_PERCENT = 1;
  private static final int MAX_VOID_REASON_COUNT = 20;

  private final String runId;
  private final RunDescription run;
  private final Measurements total;
  private final BitSet hostIndexes = new BitSet();
  private final List<String> appliedEvents = new ArrayList<>();
  private final Set<String> voidReasons = new TreeSet<>();
  private final Map<Integer, Map<String, Object>> extrasByHost = new TreeMap<>();
  private final Set<String> lagDescriptions = new TreeSet<>();
  private long worstLagP99Ms;
  private double laggingViewerCount;

  public ResultMerger(HostResult first) {
    runId = first.runId();
    run = first.run();
    total = new Measurements(first.measurements().getSettings());
    addResult(first);
  }

  /**
   * Throws {@link IllegalArgumentException} for a result of another run, or a second of one host.
   */
  public void addResult(HostResult result) {
    if (!result.runId().equals(runId)) {
      throw new IllegalArgumentException(
          "the result of host %d is of run %s; expected %s"
              .formatted(result.hostIndex(), result.runId(), runId));
    }
    Arguments.checkRange("host index", result.hostIndex(), 0, run.hostCount() - 1);
    if (hostIndexes.get(result.hostIndex())) {
      throw new IllegalArgumentException("there are two results of host " + result.hostIndex());
    }
    hostIndexes.set(result.hostIndex());
    total.merge(result.measurements());
    if (!result.extras().isEmpty()) {
      extrasByHost.put(result.hostIndex(), result.extras());
    }
    appliedEvents.addAll(result.appliedEvents());
    voidReasons.addAll(result.voidReasons());
    // Judged for each host, so that many idle hosts cannot hide an overloaded one.
    long lagP99Ms = result.measurements().getHistogram(Generator.LAG).getValueAtPercentile(99);
    worstLagP99Ms = Math.max(worstLagP99Ms, lagP99Ms);
    if (lagP99Ms > MAX_LAG_P99_MS) {
      laggingViewerCount += result.measurements().getMeanViewerCount();
      lagDescriptions.add(
          "the generator of host %d lagged %d ms at p99; the limit is %d ms"
              .formatted(result.hostIndex(), lagP99Ms, MAX_LAG_P99_MS));
    }
  }

  /** Returns the report. Every host's result must have been added. */
  public Report createReport() {
    if (hostIndexes.cardinality() < run.hostCount()) {
      throw new IllegalArgumentException(describeMissingResults());
    }
    return createPartialReport();
  }

  /** Returns the report of the results so far, which is void if any is missing. */
  public Report createPartialReport() {
    if (hostIndexes.cardinality() < run.hostCount()) {
      // Every listing of a missing host's source would count as a violation.
      voidReasons.add(
          "lists were not compared with their sources, because " + describeMissingResults());
    } else {
      total.completeChecks();
    }
    // A few slow hosts stay in every figure, where their lag counts as the system's latency.
    if (100 * laggingViewerCount > MAX_LAGGING_VIEWER_PERCENT * total.getMeanViewerCount()) {
      voidReasons.addAll(lagDescriptions);
    }
    long maxLagMs =
        Math.max(
            total.getHistogram(Generator.LAG).getMaxValue(),
            total.getHistogram(Generator.WARM_UP_LAG).getMaxValue());
    if (maxLagMs > Timing.DRIFT_MARGIN_MS && !total.getViolationExamples().isEmpty()) {
      voidReasons.add(
          "the generator lagged by up to "
              + maxLagMs
              + " ms, which exceeds the clock drift that the promises allow for");
    }
    if (total.getSettings().export() != null
        && maxLagMs >= PartitionRecorder.MIN_ISOLATING_LAG_MS
        && total.getHistogram(Measurements.LONG_DELIVERY_GAP).getTotalCount() > 0) {
      voidReasons.add(
          "a host lagged by " + maxLagMs + " ms, which may have excused a viewer's starvation");
    }
    Map<String, Object> extras =
        extrasByHost.isEmpty()
            ? describeClusterRun(maxLagMs)
            : Map.of("hosts", List.copyOf(extrasByHost.values()));
    return Report.createReport(
        run,
        new RunResult(total, extras, voidReasons.stream().limit(MAX_VOID_REASON_COUNT).toList()));
  }

  private String describeMissingResults() {
    return "the results of %d of %d hosts are missing; the first is that of host %d"
        .formatted(
            run.hostCount() - hostIndexes.cardinality(),
            run.hostCount(),
            hostIndexes.nextClearBit(0));
  }

  private Map<String, Object> describeClusterRun(long maxLagMs) {
    double seconds = total.getSettings().countSeconds();
    Map<String, Object> generator = new TreeMap<>();
    generator.put("lag_p99_ms", worstLagP99Ms);
    generator.put("lag_max_ms", maxLagMs);
    long[] laggingMs = total.getSeries(Generator.LAGGING_MS);
    generator.put(
        "lagging_seconds",
        IntStream.range(0, laggingMs.length)
            .filter(second -> laggingMs[second] > 0)
            .boxed()
            .toList());
    generator.put("lagging_hosts", lagDescriptions.size());
    generator.put(
        "discarded_datagrams", Arrays.stream(total.getSeries(Generator.DISCARDED_DATAGRAMS)).sum());
    generator.put(
        "cores",
        Arrays.stream(total.getSeries(ClusterMonitor.GENERATOR_CPU)).sum() / 1e3 / seconds);
    Map<String, Object> extras =
        new TreeMap<>(Map.of("generator", generator, "applied_events", appliedEvents));
    Histogram gaps = total.getHistogram(Generator.SHARD_GAP);
    if (gaps.getTotalCount() > 0) {
      extras.put(
          "shard_gaps",
          new TreeMap<>(
              Map.of(
                  "count", gaps.getTotalCount(),
                  "p50_ms", gaps.getValueAtPercentile(50),
                  "max_ms", gaps.getMaxValue())));
    }
    double trackerCores =
        total.findSeries(Measurements.TRACKER_CPU_PREFIX).values().stream()
                .flatMapToLong(Arrays::stream)
                .sum()
            / 1e3
            / seconds;
    if (trackerCores > 0) {
      extras.put("tracker_cores", trackerCores);
      extras.put("viewers_per_tracker_core", Math.round(total.getMeanViewerCount() / trackerCores));
    }
    return extras;
  }
}
