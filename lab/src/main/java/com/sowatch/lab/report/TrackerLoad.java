package com.sowatch.lab.report;

import com.sowatch.lab.check.ClientKind;
import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import com.sowatch.protocol.Purpose;
import java.util.Arrays;
import java.util.Locale;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/** Reports the datagrams between clients and trackers. A baseline sends none, and has no figure. */
final class TrackerLoad {
  private static final int WINDOW_SECONDS = 5;

  private TrackerLoad() {}

  static void putScores(ObjectNode report, Measurements measurements) {
    long[] viewerCounts = measurements.getViewerCounts();
    double viewerSeconds = Arrays.stream(viewerCounts).sum();
    long[] sentCounts = measurements.getSeries(Metric.PROBES).clone();
    for (long[] counts : measurements.findSeries(Measurements.TRACKER_PREFIX).values()) {
      Arrays.setAll(sentCounts, second -> sentCounts[second] + counts[second]);
    }
    if (viewerSeconds == 0 || measurements.findSeries(Measurements.TRACKER_PREFIX).isEmpty()) {
      return;
    }
    report.put("datagrams_per_viewer_second", Arrays.stream(sentCounts).sum() / viewerSeconds);
    IntStream.rangeClosed(0, sentCounts.length - WINDOW_SECONDS)
        .mapToDouble(start -> sumWindow(sentCounts, start) / sumWindow(viewerCounts, start))
        .filter(Double::isFinite)
        .max()
        .ifPresent(rate -> report.put("datagrams_per_viewer_second_worst_5s", rate));
    report.put(
        "datagrams_from_trackers_per_viewer_second",
        measurements.getTotal(Metric.TRACKER_MESSAGES) / viewerSeconds);
    ObjectNode clients = report.putObject("clients");
    double protocolCount = measurements.getMeanProtocolViewerCount();
    putKind(
        clients,
        measurements,
        ClientKind.FULL_VIEWER,
        measurements.getMeanViewerCount() - protocolCount);
    putKind(clients, measurements, ClientKind.PROTOCOL_VIEWER, protocolCount);
    putKind(clients, measurements, ClientKind.SERVER, measurements.getMeanViewerCount());
  }

  /** Divides by {@code viewerCount}, which for servers is that of all viewers. */
  private static void putKind(
      ObjectNode clients, Measurements measurements, ClientKind kind, double viewerCount) {
    long totalCount =
        Arrays.stream(Purpose.values())
            .mapToLong(purpose -> countExchanges(measurements, kind, purpose))
            .sum();
    if (viewerCount == 0 || totalCount == 0) {
      return;
    }
    ObjectNode client = clients.putObject(kind.getKey());
    if (kind != ClientKind.SERVER) {
      client.put("count", Math.round(viewerCount));
    }
    client.put(
        "exchanges_per_viewer_second",
        totalCount / viewerCount / measurements.getSettings().countSeconds());
    ObjectNode shares = client.putObject("exchange_share_by_purpose");
    for (Purpose purpose : Purpose.values()) {
      shares.put(
          purpose.name().toLowerCase(Locale.ROOT),
          (double) countExchanges(measurements, kind, purpose) / totalCount);
    }
  }

  private static long countExchanges(Measurements measurements, ClientKind kind, Purpose purpose) {
    return Arrays.stream(measurements.getExchangeSeries(kind, purpose)).sum();
  }

  private static double sumWindow(long[] values, int start) {
    return Arrays.stream(values, start, start + WINDOW_SECONDS).sum();
  }
}
