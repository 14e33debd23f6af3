package com.sowatch.lab.report;

import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Computes a report's figures. A figure that was not measured is left out. */
final class Scores {
  private static final int WINDOW_SECONDS = 10;

  private Scores() {}

  static void putScores(ObjectNode report, Measurements measurements) {
    report.put("viewer_count", Math.round(measurements.getMeanViewerCount()));
    report.put("piece_count", measurements.getTotal(Metric.PIECES));
    report.put("list_count", measurements.getTotal(Metric.LISTS));
    putLateShares(report, measurements, Metric.LATE_PIECES, Metric.PIECES);
    putStallShare(report, measurements, Metric.STALL_MS, Metric.PLAYED_MS);
    if (measurements.getTotal(Metric.GATED_PIECES) < measurements.getTotal(Metric.PIECES)) {
      ObjectNode gated = report.putObject("gated_viewers");
      gated.put("piece_count", measurements.getTotal(Metric.GATED_PIECES));
      putLateShares(gated, measurements, Metric.GATED_LATE_PIECES, Metric.GATED_PIECES);
      putStallShare(gated, measurements, Metric.GATED_STALL_MS, Metric.GATED_PLAYED_MS);
    }
    long playedBytes = measurements.getTotal(Metric.PLAYED_BYTES);
    long remoteServerBytes = measurements.getTotal(Metric.CROSS_ISP_SERVER_BYTES);
    long serverBytes = measurements.getTotal(Metric.LOCAL_SERVER_BYTES) + remoteServerBytes;
    long crossIspBytes =
        measurements.getTotal(Metric.CROSS_ISP_PEER_BYTES)
            + measurements.getTotal(Metric.RELAY_DETOUR_BYTES)
            + remoteServerBytes;
    putShare(report, "server_share", serverBytes, playedBytes);
    putShare(report, "cross_isp_share", crossIspBytes, playedBytes);
    putShare(report, "delivery_cost", serverBytes + crossIspBytes, playedBytes);
    putShare(report, "relayed_share", measurements.getTotal(Metric.RELAYED_BYTES), playedBytes);
    putShare(report, "extra_byte_share", measurements.getTotal(Metric.EXTRA_BYTES), playedBytes);
    putShare(
        report,
        "map_cost_per_byte",
        measurements.getTotal(Metric.MAP_COST_KILOBYTES),
        playedBytes / 1_000);
    putShare(
        report,
        "refused_share",
        measurements.getTotal(Metric.REFUSED_LIST_REQUESTS),
        measurements.getTotal(Metric.LIST_REQUESTS));
    putDirectShares(report, measurements);
    putShare(
        report,
        "refused_transfer_share",
        measurements.getTotal(Metric.REFUSED_TRANSFERS),
        measurements.getTotal(Metric.TRANSFERS));
    long needCount = measurements.getTotal(Metric.ANSWER_NEEDS);
    putShare(report, "unanswered_share", measurements.getTotal(Metric.UNANSWERED_NEEDS), needCount);
    putShare(report, "postponed_share", measurements.getTotal(Metric.POSTPONED_NEEDS), needCount);
    putShare(
        report,
        "expired_peer_share",
        measurements.getTotal(Metric.EXPIRED_PEER_MS),
        measurements.getTotal(Metric.PEER_MS));
    var listLatency = new Histogram(2);
    measurements.getListLatencies().forEach(listLatency::add);
    putPercentiles(report, "list", listLatency);
    measurements.getListLatencies().stream()
        .filter(interval -> interval.getTotalCount() > 0)
        .mapToLong(interval -> interval.getValueAtPercentile(99))
        .max()
        .ifPresent(ms -> report.put("list_p99_ms_worst_5s", ms));
    putPercentiles(report, "fetch", measurements.getHistogram(Measurements.FETCH_TIME));
    putPercentiles(report, "first_piece", measurements.getHistogram(Measurements.FIRST_PIECE_TIME));
    putShare(
        report,
        "failed_path_share",
        measurements.getTotal(Metric.FAILED_PATHS),
        measurements.getTotal(Metric.PATHS));
    TrackerLoad.putScores(report, measurements);
    report.put("deferred_count", measurements.getTotal(Metric.DEFERRED_LIST_REQUESTS));
    ObjectNode refusals = report.putObject("refusals");
    measurements
        .findSeries(Measurements.REFUSAL_PREFIX)
        .forEach((reason, counts) ->
            refusals.put(reason.toLowerCase(Locale.ROOT), Arrays.stream(counts).sum()));
    ObjectNode totals = report.putObject("totals");
    for (Metric metric : Metric.values()) {
      if (!metric.isDelta()) {
        totals.put(metric.getKey(), measurements.getTotal(metric));
      }
    }
  }

  /** Adds the series for charts. Each has one value a second, or one for each latency interval. */
  static void putSeries(ObjectNode series, Measurements measurements) {
    series.putPOJO("viewers", measurements.getViewerCounts());
    for (Metric metric : Metric.values()) {
      if (!metric.isDelta()) {
        series.putPOJO(metric.getKey(), measurements.getSeries(metric));
      }
    }
    series.putPOJO("tracker_exchanges", measurements.findSeries(Measurements.TRACKER_PREFIX));
    series.putPOJO("tracker_cpu_ms", measurements.findSeries(Measurements.TRACKER_CPU_PREFIX));
    series.putPOJO(
        "lists_by_map_version", measurements.findSeries(Measurements.MAP_VERSION_PREFIX));
    series.put("latency_interval_seconds", Measurements.LATENCY_INTERVAL_SECONDS);
    for (int percentile : new int[] {50, 99}) {
      ArrayNode values = series.putArray("list_p" + percentile + "_ms");
      for (Histogram interval : measurements.getListLatencies()) {
        if (interval.getTotalCount() == 0) {
          values.addNull();
        } else {
          values.add(interval.getValueAtPercentile(percentile));
        }
      }
    }
  }

  private static void putLateShares(
      ObjectNode parent, Measurements measurements, Metric lateMetric, Metric dueMetric) {
    long[] late = measurements.getSeries(lateMetric);
    long[] due = measurements.getSeries(dueMetric);
    putShare(
        parent, "late_share", measurements.getTotal(lateMetric), measurements.getTotal(dueMetric));
    IntStream.rangeClosed(0, due.length - WINDOW_SECONDS)
        .filter(start -> sumWindow(due, start) > 0)
        .mapToDouble(start -> (double) sumWindow(late, start) / sumWindow(due, start))
        .max()
        .ifPresent(share -> parent.put("late_share_worst_10s", share));
  }

  private static void putStallShare(
      ObjectNode parent, Measurements measurements, Metric stallMetric, Metric playedMetric) {
    long stallMs = measurements.getTotal(stallMetric);
    putShare(parent, "stall_share", stallMs, stallMs + measurements.getTotal(playedMetric));
  }

  private static long sumWindow(long[] values, int start) {
    return Arrays.stream(values, start, start + WINDOW_SECONDS).sum();
  }

  private static void putDirectShares(ObjectNode report, Measurements measurements) {
    long fallbackCount = measurements.getTotal(Metric.DIRECT_PIECES);
    long directCount = fallbackCount + measurements.getTotal(Metric.DIRECT_START_PIECES);
    putShare(report, "direct_share", directCount, measurements.getTotal(Metric.PIECES));
    putShare(report, "fallback_share", fallbackCount, measurements.getTotal(Metric.PIECES));
  }

  private static void putShare(ObjectNode parent, String key, long part, long whole) {
    if (whole > 0) {
      parent.put(key, (double) part / whole);
    }
  }

  private static void putPercentiles(ObjectNode parent, String prefix, Histogram histogram) {
    if (histogram.getTotalCount() > 0) {
      parent.put(prefix + "_p50_ms", histogram.getValueAtPercentile(50));
      parent.put(prefix + "_p90_ms", histogram.getValueAtPercentile(90));
      parent.put(prefix + "_p99_ms", histogram.getValueAtPercentile(99));
      parent.put(prefix + "_p999_ms", histogram.getValueAtPercentile(99.9));
    }
  }
}
