package com.sowatch.lab.report;

import java.util.ArrayList;
import java.util.List;
import java.util.function.DoubleFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** The limits that every run must meet. */
final class Gate {
  private static final double MAX_LATE_SHARE = 0.0001;
  private static final double MAX_WORST_LATE_SHARE = 0.005;
  private static final double MAX_STALL_SHARE = 0.0001;
  private static final double MAX_REFUSED_SHARE = 0.001;
  private static final double MAX_SEND_RATE_RATIO = 1.5;
  private static final double MAX_HINT_RATE = 0.02;
  private static final double MAX_SERVER_SHARE_RISE = 0.02;

  private final List<String> misses = new ArrayList<>();

  private Gate() {}

  /** Sets {@code stability} and {@code gate} in a report that has every other key. */
  static void putVerdict(
      ObjectNode report, RunDescription run, @Nullable JsonNode referenceSeries) {
    var stability = new Stability(run, report.path("series"));
    stability.putScores(report.putObject("stability"), referenceSeries);
    var gate = new Gate();
    for (String key : stability.listUnmeasuredKeys(referenceSeries != null)) {
      gate.misses.add(key + " is unknown, because an event comes too early for a normal level");
    }
    gate.checkLimits(report, run);
    ObjectNode verdict = report.putObject("gate");
    verdict.put("is_met", gate.misses.isEmpty() && report.path("void_reasons").isEmpty());
    gate.misses.forEach(verdict.putArray("misses")::add);
  }

  private void checkLimits(JsonNode report, RunDescription run) {
    report
        .path("violations")
        .forEachEntry((promise, count) -> {
          if (count.asLong() > 0) {
            misses.add("violations." + promise + " is " + count.asLong());
          }
        });
    JsonNode gated = report.has("gated_viewers") ? report.path("gated_viewers") : report;
    checkShare(gated, "late_share", MAX_LATE_SHARE);
    checkShare(gated, "late_share_worst_10s", MAX_WORST_LATE_SHARE);
    checkShare(gated, "stall_share", MAX_STALL_SHARE);
    JsonNode stability = report.path("stability");
    if (!run.isOverload()) {
      checkShare(stability, "refused_share", MAX_REFUSED_SHARE);
    }
    checkLimit(
        stability, "send_rate_ratio_beyond_allowance", MAX_SEND_RATE_RATIO, Figure::formatNumber);
    checkLimit(stability, "hint_rate_worst_5s", MAX_HINT_RATE, Figure::formatNumber);
    checkShare(stability, "server_share_rise", MAX_SERVER_SHARE_RISE);
  }

  private void checkShare(JsonNode parent, String key, double limit) {
    checkLimit(parent, key, limit, Figure::formatShare);
  }

  private void checkLimit(
      JsonNode parent, String key, double limit, DoubleFunction<String> formatter) {
    double value = parent.path(key).asDouble(0);
    if (value > limit) {
      misses.add(
          "%s is %s; the limit is %s"
              .formatted(key, formatter.apply(value), formatter.apply(limit)));
    }
  }
}
