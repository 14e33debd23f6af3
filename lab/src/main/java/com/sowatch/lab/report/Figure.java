package com.sowatch.lab.report;

import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.Locale;
import java.util.function.DoubleFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** One line of the summary and of the HTML table. */
record Figure(String label, String pointer, DoubleFunction<String> formatter) {
  static final List<Figure> ALL =
      List.of(
          new Figure("Mean viewers", "/viewer_count", Figure::formatCount),
          new Figure(
              "Protocol viewers among them", "/clients/protocol_viewer/count", Figure::formatCount),
          new Figure("Pieces due", "/piece_count", Figure::formatCount),
          new Figure("Late pieces", "/late_share", Figure::formatShare),
          new Figure("Late pieces, worst 10 s", "/late_share_worst_10s", Figure::formatShare),
          new Figure(
              "Late pieces of gated viewers", "/gated_viewers/late_share", Figure::formatShare),
          new Figure("Viewing time stalled", "/stall_share", Figure::formatShare),
          new Figure("Server share", "/server_share", Figure::formatShare),
          new Figure("Server share bound", "/server_share_bound", Figure::formatShare),
          new Figure("Cross-ISP share", "/cross_isp_share", Figure::formatShare),
          new Figure("Delivery cost", "/delivery_cost", Figure::formatShare),
          new Figure("Delivery cost bound", "/delivery_cost_bound", Figure::formatShare),
          new Figure("Bytes never played", "/extra_byte_share", Figure::formatShare),
          new Figure("Map cost per byte", "/map_cost_per_byte", Figure::formatNumber),
          new Figure("Pieces by direct admission", "/direct_share", Figure::formatShare),
          new Figure("The same without first pieces", "/fallback_share", Figure::formatShare),
          new Figure(
              "Transfers refused by sources", "/refused_transfer_share", Figure::formatShare),
          new Figure("Paths to peers tried", "/totals/paths", Figure::formatCount),
          new Figure("Paths to peers failed", "/failed_path_share", Figure::formatShare),
          new Figure("Time to first piece p50", "/first_piece_p50_ms", Figure::formatMs),
          new Figure("Time to first piece p99", "/first_piece_p99_ms", Figure::formatMs),
          new Figure("Fetch time p50", "/fetch_p50_ms", Figure::formatMs),
          new Figure("Fetch time p90", "/fetch_p90_ms", Figure::formatMs),
          new Figure("Fetch time p99", "/fetch_p99_ms", Figure::formatMs),
          new Figure("Fetch time p99.9", "/fetch_p999_ms", Figure::formatMs),
          new Figure(
              "Send rate over normal, worst 5 s",
              "/stability/send_rate_ratio",
              Figure::formatNumber),
          new Figure(
              "Server share rise after faults",
              "/stability/server_share_rise",
              Figure::formatShare),
          new Figure(
              "Datagrams a viewer and second",
              "/datagrams_per_viewer_second",
              Figure::formatNumber),
          new Figure("Lists", "/list_count", Figure::formatCount),
          new Figure("List requests refused", "/refused_share", Figure::formatShare),
          new Figure("List latency p99", "/list_p99_ms", Figure::formatMs),
          new Figure("List latency p99, worst 5 s", "/list_p99_ms_worst_5s", Figure::formatMs),
          new Figure("List latency p99.9", "/list_p999_ms", Figure::formatMs),
          new Figure("Viewers per tracker core", "/viewers_per_tracker_core", Figure::formatCount),
          new Figure("Generator lag p99", "/generator/lag_p99_ms", Figure::formatMs),
          new Figure("Listings checked", "/totals/checked_listings", Figure::formatCount),
          new Figure("Holdings audits", "/totals/audits", Figure::formatCount),
          new Figure("Violations", "/violation_count", Figure::formatCount));

  /** Returns null if the report lacks the figure. */
  @Nullable String formatValue(JsonNode report) {
    JsonNode value = report.at(pointer);
    return value.isNumber() ? formatter.apply(value.asDouble()) : null;
  }

  static String formatShare(double share) {
    return formatNumber(100 * share) + "%";
  }

  /** Returns three significant digits, without an exponent. */
  static String formatNumber(double value) {
    return BigDecimal.valueOf(value).round(new MathContext(3)).stripTrailingZeros().toPlainString();
  }

  static String formatCount(double count) {
    return String.format(Locale.ROOT, "%,.0f", count);
  }

  private static String formatMs(double ms) {
    return formatCount(ms) + " ms";
  }
}
