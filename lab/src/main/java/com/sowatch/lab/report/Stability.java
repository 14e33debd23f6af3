package com.sowatch.lab.report;

import com.sowatch.lab.check.Metric;
import com.sowatch.lab.scenario.FaultPeriod;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Scores how a run returns to normal after faults. Sending every viewer to servers makes no piece
 * late, so lateness alone would hide a collapse.
 */
final class Stability {
  private static final int RATE_WINDOW_SECONDS = 5;
  private static final int SHARE_WINDOW_SECONDS = 10;
  private static final int RECOVERY_SECONDS = 30;

  // The datagrams a viewer and second that are allowed until the recovery from a fault is due.
  private static final double FAULT_SEND_RATE = 0.20;
  private static final double QUORUM_LOSS_SEND_RATE = 0.34;

  private final JsonNode series;
  private final List<FaultPeriod> faults;
  private final int secondCount;

  /** The seconds before the first event that changes the load, which define the normal level. */
  private final int normalSecondCount;

  Stability(RunDescription run, JsonNode series) {
    this.series = series;
    faults = run.faults();
    secondCount = series.path(Metric.PLAYED_BYTES.getKey()).size();
    normalSecondCount =
        run.events().stream()
            .filter(event -> event.second() >= 0 && !event.label().equals("publish_title"))
            .mapToInt(event -> (int) event.second())
            .min()
            .orElse(secondCount);
  }

  /**
   * Adds the figures that the run allows.
   *
   * @param referenceSeries those of the same run without its faults, if known. Otherwise the effect
   *     of every other event on the server share counts against the faults
   */
  void putScores(ObjectNode parent, @Nullable JsonNode referenceSeries) {
    putSendRates(parent);
    if (referenceSeries != null || normalSecondCount >= SHARE_WINDOW_SECONDS) {
      double normalShare = computeServerShare(series, 0, normalSecondCount);
      IntStream.rangeClosed(0, secondCount - SHARE_WINDOW_SECONDS)
          .filter(start ->
              IntStream.range(start, start + SHARE_WINDOW_SECONDS).allMatch(this::isRecoveryDue))
          .mapToDouble(start ->
              computeServerShare(series, start, SHARE_WINDOW_SECONDS)
                  - (referenceSeries == null
                      ? normalShare
                      : computeServerShare(referenceSeries, start, SHARE_WINDOW_SECONDS)))
          .filter(Double::isFinite)
          .max()
          .ifPresent(rise -> parent.put("server_share_rise", rise));
    }
    long requestCount = sumSeconds(Metric.LIST_REQUESTS, this::hasQuorum);
    if (requestCount > 0) {
      long refusedCount =
          sumSeconds(Metric.REFUSED_LIST_REQUESTS, this::hasQuorum)
              + sumSeconds(Metric.DEFERRED_LIST_REQUESTS, this::isFaultFree);
      parent.put("refused_share", (double) refusedCount / requestCount);
    }
  }

  private void putSendRates(ObjectNode parent) {
    putWorstWindow(
        parent,
        "hint_rate_worst_5s",
        start ->
            sumSeries(series, Metric.HINTS, start, RATE_WINDOW_SECONDS)
                / (double) sumViewerSeconds(start, RATE_WINDOW_SECONDS));
    long normalCount = sumSeries(series, Metric.RESIDENT_EXCHANGES, 0, normalSecondCount);
    if (normalSecondCount < RATE_WINDOW_SECONDS || normalCount == 0) {
      return;
    }
    double normalRate = (double) normalCount / normalSecondCount;
    IntToDoubleFunction ratio = start -> computeSendRate(start) / normalRate;
    putWorstWindow(parent, "send_rate_ratio", ratio);
    putWorstWindow(parent, "send_rate_worst_5s", this::computeSendRatePerViewer);
    putWorstWindow(
        parent,
        "send_rate_ratio_beyond_allowance",
        start ->
            computeSendRatePerViewer(start) <= findAllowance(start)
                ? Double.NaN
                : ratio.applyAsDouble(start));
  }

  /** Adds the highest finite value of {@code figure} over the windows' first seconds, if any. */
  private void putWorstWindow(ObjectNode parent, String key, IntToDoubleFunction figure) {
    IntStream.rangeClosed(0, secondCount - RATE_WINDOW_SECONDS)
        .mapToDouble(figure)
        .filter(Double::isFinite)
        .max()
        .ifPresent(value -> parent.put(key, value));
  }

  private double computeSendRate(int start) {
    return (double) sumSeries(series, Metric.RESIDENT_EXCHANGES, start, RATE_WINDOW_SECONDS)
        / RATE_WINDOW_SECONDS;
  }

  /** A crowd's exchanges do not count, so its viewers must not raise the divisor. */
  private double computeSendRatePerViewer(int start) {
    return computeSendRate(start)
        / Math.min(
            (double) sumViewerSeconds(0, normalSecondCount) / normalSecondCount,
            (double) sumViewerSeconds(start, RATE_WINDOW_SECONDS) / RATE_WINDOW_SECONDS);
  }

  /** Returns what a viewer may send a second in the window, whatever its normal rate. */
  private double findAllowance(int start) {
    return faults.stream()
        .filter(fault ->
            fault.startSecond() < start + RATE_WINDOW_SECONDS
                && start < fault.endSecond() + RECOVERY_SECONDS)
        .mapToDouble(fault -> fault.hasQuorum() ? FAULT_SEND_RATE : QUORUM_LOSS_SEND_RATE)
        .max()
        .orElse(0);
  }

  private long sumViewerSeconds(int start, int length) {
    return sumValues(series.path("viewers"), start, length);
  }

  /** Returns the figures that a run with faults lacks, because it has no normal level for them. */
  List<String> listUnmeasuredKeys(boolean hasReference) {
    List<String> keys = new ArrayList<>();
    if (!faults.isEmpty() && normalSecondCount < RATE_WINDOW_SECONDS) {
      keys.add("send_rate_ratio");
    }
    if (!faults.isEmpty() && normalSecondCount < SHARE_WINDOW_SECONDS && !hasReference) {
      keys.add("server_share_rise");
    }
    return keys;
  }

  private boolean isRecoveryDue(int second) {
    return faults.stream().anyMatch(fault -> fault.startSecond() <= second)
        && faults.stream().noneMatch(fault -> isRecovering(fault, second));
  }

  /** Only a new leader has to defer refreshes, and leaders also change when a fault ends. */
  private boolean isFaultFree(int second) {
    return faults.stream()
        .noneMatch(fault ->
            fault.startSecond() < second + 1 && second < fault.endSecond() + RECOVERY_SECONDS);
  }

  private boolean hasQuorum(int second) {
    return faults.stream().noneMatch(fault -> !fault.hasQuorum() && isRecovering(fault, second));
  }

  private static boolean isRecovering(FaultPeriod fault, int second) {
    double recoveryStartSecond = fault.hasQuorum() ? fault.startSecond() : fault.endSecond();
    return fault.startSecond() < second + 1 && second < recoveryStartSecond + RECOVERY_SECONDS;
  }

  private long sumSeconds(Metric metric, IntPredicate isIncluded) {
    return IntStream.range(0, secondCount)
        .filter(isIncluded)
        .mapToLong(second -> sumSeries(series, metric, second, 1))
        .sum();
  }

  private static double computeServerShare(JsonNode series, int start, int length) {
    double serverBytes =
        sumSeries(series, Metric.LOCAL_SERVER_BYTES, start, length)
            + sumSeries(series, Metric.CROSS_ISP_SERVER_BYTES, start, length);
    return serverBytes / sumSeries(series, Metric.PLAYED_BYTES, start, length);
  }

  private static long sumSeries(JsonNode series, Metric metric, int start, int length) {
    return sumValues(series.path(metric.getKey()), start, length);
  }

  private static long sumValues(JsonNode values, int start, int length) {
    return IntStream.range(start, start + length)
        .mapToLong(second -> values.path(second).asLong(0))
        .sum();
  }
}
