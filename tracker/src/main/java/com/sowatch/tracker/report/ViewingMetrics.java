package com.sowatch.tracker.report;

import com.sowatch.source.runtime.MonotonicClock;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The metrics from which {@link SavingsQuery} builds reports. Each counter has a {@code since}
 * label, so it starts at 0 and is never reset, which makes its increases exact. Thread-safe.
 */
public final class ViewingMetrics {
  public static final Duration TITLE_CHOICE_INTERVAL = Duration.ofSeconds(30);

  static final String ISP_NAME = "sowatch_tracker_isp_viewing";
  static final String TITLE_NAME = "sowatch_tracker_title_viewing";
  static final String START_NAME = "sowatch_tracker_start_timestamp_seconds";
  static final String MEMBERS_NAME = "sowatch_tracker_members";
  static final String TRACKER_LABEL = "tracker_id";

  private static final int NO_SHARD = -1;

  private final ReportDeduplicator deduplicator;
  private final Labels trackerLabels;
  private final long startMs = System.currentTimeMillis();
  private final ViewingRows rows = new ViewingRows();
  private final Map<Integer, ViewingCounters> countersByShardId = new ConcurrentHashMap<>();

  public ViewingMetrics(String clusterId, int nodeId) {
    trackerLabels = Labels.of("cluster_id", clusterId, TRACKER_LABEL, Integer.toString(nodeId));
    deduplicator = new ReportDeduplicator(nodeId, getCounters(NO_SHARD), MonotonicClock::readMs);
  }

  public ReportDeduplicator getDeduplicator() {
    return deduplicator;
  }

  public ViewingCounters getCounters(int shardId) {
    return countersByShardId.computeIfAbsent(shardId, _ -> new ViewingCounters(rows));
  }

  /** Call every {@link #TITLE_CHOICE_INTERVAL}. */
  public synchronized void chooseTitles() {
    rows.replaceIdleTitles(this::sumRow);
  }

  /** {@code memberCount} is the number of trackers that Prometheus should be scraping. */
  public synchronized List<MetricSnapshot> createSnapshots(int memberCount) {
    long[] zeros = new long[Measure.COUNT];
    var isps =
        CounterSnapshot.builder()
            .name(ISP_NAME)
            .help("What viewers report, by their ISP and cohort.");
    rows.copyIspRows()
        .forEach((name, row) -> {
          addRow(isps, Labels.of("isp", name, "cohort", "control"), row, startMs, zeros);
          addRow(isps, Labels.of("isp", name, "cohort", "rollout"), row + 1, startMs, zeros);
        });
    var titles =
        CounterSnapshot.builder()
            .name(TITLE_NAME)
            .help("What viewers report, by the busiest title ids.");
    addRow(titles, Labels.of("title", ViewingRows.OTHER), 0, startMs, zeros);
    for (ViewingRows.TitleRow title : rows.listTitleRows()) {
      Labels labels = Labels.of("title", Integer.toString(title.titleId()));
      addRow(titles, labels, title.row(), title.sinceMs(), title.baseCounts());
    }
    return List.of(
        isps.build(),
        titles.build(),
        createGauge(START_NAME, "The Unix time at which the tracker started.", startMs / 1e3),
        createGauge(MEMBERS_NAME, "The trackers of the cluster.", memberCount));
  }

  private void addRow(
      CounterSnapshot.Builder counter, Labels labels, int row, long sinceMs, long[] baseCounts) {
    long[] counts = sumRow(row);
    Labels rowLabels = labels.merge(trackerLabels).add("since", Long.toString(sinceMs));
    for (Measure measure : Measure.ALL) {
      long count = counts[measure.getIndex()] - baseCounts[measure.getIndex()];
      if (count > 0) {
        counter.dataPoint(
            CounterDataPointSnapshot.builder()
                .labels(rowLabels.add("measure", measure.getLabel()))
                .value((double) count)
                .build());
      }
    }
  }

  private long[] sumRow(int row) {
    long[] sums = new long[Measure.COUNT];
    for (ViewingCounters counters : countersByShardId.values()) {
      Measure.ALL.forEach(measure -> sums[measure.getIndex()] += counters.getCount(row, measure));
    }
    return sums;
  }

  private GaugeSnapshot createGauge(String name, String help, double value) {
    return GaugeSnapshot.builder()
        .name(name)
        .help(help)
        .dataPoint(GaugeDataPointSnapshot.builder().labels(trackerLabels).value(value).build())
        .build();
  }
}
