package com.sowatch.lab.diagnostics;

import com.sowatch.lab.workload.Geography;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns {@link Diagnostics} into shares: maps, lists and numbers that serialize as JSON. */
public final class DiagnosticsReport {
  private static final List<String> SERIES_KEYS =
      List.of(
          "viewer_count",
          "latest_map_share",
          "byte_count",
          "server_share",
          "cross_isp_share",
          "cost_per_byte",
          "late_share",
          "attempts_per_piece",
          "departed_attempt_share",
          "lists_per_piece",
          "exchanges_per_piece");

  /** The sums over some cohorts and the intervals from {@code start} to {@code end}, exclusive. */
  private record Slice(Diagnostics diagnostics, List<Integer> cohorts, int start, int end) {
    double sumLabel(Counter counter, int label) {
      double sum = 0;
      for (int interval = start; interval < end; interval++) {
        for (int cohort : cohorts) {
          sum += diagnostics.getValue(interval, cohort, counter, label);
        }
      }
      return sum;
    }

    @SuppressWarnings("EnumOrdinal") // Ordinals are the labels of counters.
    double sumLabel(Counter counter, Enum<?> label) {
      return sumLabel(counter, label.ordinal());
    }

    double sumCounter(Counter counter) {
      return IntStream.range(0, counter.getValueCount())
          .mapToDouble(label -> sumLabel(counter, label))
          .sum();
    }

    /** Returns each label's value over {@code total}, without the zeros. */
    Map<String, Object> computeShares(Counter counter, double total) {
      Map<String, Object> shares = new LinkedHashMap<>();
      for (int label = 0; label < counter.labels.size(); label++) {
        putPositiveRatio(shares, counter.labels.get(label), sumLabel(counter, label), total);
      }
      return shares;
    }
  }

  private DiagnosticsReport() {}

  /** Returns each cohort's totals over scoring, and its series over the whole run. */
  public static Map<String, Object> describeCohorts(Diagnostics diagnostics) {
    Cohorts cohorts = diagnostics.cohorts;
    Map<String, Object> report = new LinkedHashMap<>();
    report.put("all", describeCohort(diagnostics, cohort -> !cohorts.isIspCohort(cohort)));
    if (cohorts.names.stream().anyMatch(name -> name.startsWith("title_"))) {
      report.put(
          "other_titles", describeCohort(diagnostics, cohort -> cohort < cohorts.rankCohortCount));
    }
    for (String name : cohorts.names) {
      report.put(
          name, describeCohort(diagnostics, cohort -> cohorts.names.get(cohort).equals(name)));
    }
    return report;
  }

  /** Rounds to four significant digits. */
  public static double roundValue(double value) {
    return BigDecimal.valueOf(value).round(new MathContext(4)).doubleValue();
  }

  private static Map<String, Object> describeCohort(Diagnostics diagnostics, IntPredicate isPart) {
    List<Integer> parts =
        IntStream.range(0, diagnostics.cohorts.names.size()).filter(isPart).boxed().toList();
    Map<String, Object> description =
        describeSlice(
            new Slice(
                diagnostics, parts, diagnostics.firstScoredInterval, diagnostics.intervalCount));
    Map<String, List<@Nullable Object>> series = new LinkedHashMap<>();
    List<Integer> startSeconds = new ArrayList<>();
    for (int interval = 0; interval < diagnostics.intervalCount; interval++) {
      startSeconds.add(
          (interval - diagnostics.firstScoredInterval) * (Diagnostics.INTERVAL_MS / 1_000));
      var values = describeSlice(new Slice(diagnostics, parts, interval, interval + 1));
      for (String key : SERIES_KEYS) {
        if (description.containsKey(key)) {
          series.computeIfAbsent(key, _ -> new ArrayList<>()).add(values.get(key));
        }
      }
    }
    description.put("series_start_seconds", startSeconds);
    description.put("series", series);
    return description;
  }

  private static Map<String, Object> describeSlice(Slice slice) {
    double viewers = slice.sumCounter(Counter.VIEWERS);
    double pieces = slice.sumCounter(Counter.PIECES);
    double serverBytes = slice.sumCounter(Counter.SERVER_BYTES);
    double bytes = serverBytes + slice.sumCounter(Counter.PEER_BYTES);
    double crossIspServerBytes = slice.sumCounter(Counter.CROSS_ISP_SERVER_BYTES);
    double crossIspPeerBytes = slice.sumLabel(Counter.PEER_BYTES, Geography.Proximity.OTHER_ISP);
    double abandonedAttempts = slice.sumCounter(Counter.ABANDONED_ATTEMPTS);
    double attempts = slice.sumCounter(Counter.ATTEMPTS) + abandonedAttempts;
    double lateAtStart = slice.sumCounter(Counter.LATE_AT_START);
    double lateWithoutFailure = slice.sumCounter(Counter.LATE_WITHOUT_FAILURE);
    double late = slice.sumCounter(Counter.LATE_AFTER_FAILURE) + lateAtStart + lateWithoutFailure;

    Map<String, Object> values = new LinkedHashMap<>();
    putPositiveRatio(values, "viewer_count", viewers, slice.end() - slice.start());
    putRatio(
        values,
        "latest_map_share",
        slice.sumCounter(Counter.FETCHING_VIEWERS_ON_LATEST_MAP),
        slice.sumCounter(Counter.FETCHING_VIEWERS));
    putRatio(values, "byte_count", bytes, 1);
    putRatio(values, "server_share", serverBytes, bytes);
    values.put("server_share_by_cause", slice.computeShares(Counter.SERVER_BYTES, bytes));
    putRatio(values, "cross_isp_share", crossIspServerBytes + crossIspPeerBytes, bytes);
    putRatio(values, "cross_isp_server_share", crossIspServerBytes, bytes);
    values.put("peer_share_by_proximity", slice.computeShares(Counter.PEER_BYTES, bytes));
    putPositiveRatio(values, "cost_per_byte", slice.sumCounter(Counter.COST_BYTES), bytes);

    putRatio(values, "late_share", late, pieces);
    Map<String, Object> lateCauses = new LinkedHashMap<>();
    slice
        .computeShares(Counter.LATE_AFTER_FAILURE, pieces)
        .forEach((label, share) -> lateCauses.put(label.replace("sound", "slow"), share));
    putPositiveRatio(lateCauses, "start", lateAtStart, pieces);
    putPositiveRatio(lateCauses, "no_failed_attempt", lateWithoutFailure, pieces);
    values.put("late_share_by_cause", lateCauses);

    putRatio(values, "attempts_per_piece", attempts, pieces);
    double departedAttempts = slice.sumLabel(Counter.ATTEMPTS, Outcome.DEPARTED);
    putRatio(values, "departed_attempt_share", departedAttempts, attempts);
    Map<String, Object> outcomes = slice.computeShares(Counter.ATTEMPTS, attempts);
    putPositiveRatio(outcomes, "abandoned", abandonedAttempts, attempts);
    values.put("attempt_share_by_outcome", outcomes);

    putPositiveRatio(values, "lists_per_piece", slice.sumCounter(Counter.LISTS), pieces);
    putPositiveRatio(values, "exchanges_per_piece", slice.sumCounter(Counter.EXCHANGES), pieces);
    values.put("exchanges_per_piece_by_purpose", slice.computeShares(Counter.EXCHANGES, pieces));
    values.put("refusals_per_piece_by_reason", slice.computeShares(Counter.REFUSALS, pieces));
    return values;
  }

  private static void putRatio(Map<String, Object> values, String key, double part, double total) {
    if (total > 0) {
      values.put(key, roundValue(part / total));
    }
  }

  private static void putPositiveRatio(
      Map<String, Object> values, String key, double part, double total) {
    if (part > 0) {
      putRatio(values, key, part, total);
    }
  }
}
