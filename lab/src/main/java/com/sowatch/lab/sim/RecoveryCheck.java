package com.sowatch.lab.sim;

import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.report.RunResult;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** Decides whether a run has ended in an overload that its faults left behind. */
final class RecoveryCheck {
  private static final int FINAL_SECONDS = 30;

  /** A share of the needs for an answer, well above what the network of a fault schedule loses. */
  private static final double MAX_OVERLOAD_SHARE = 0.1;

  private RecoveryCheck() {}

  /**
   * Returns a description of the lasting overload, if there is one.
   *
   * @param reference runs the same timeline without its faults. A crowd or a loss of servers can
   *     raise the demand above the capacity for good, which is no effect of a fault. That excuses a
   *     pace, but no lost exchanges
   */
  static List<String> findOverloads(Measurements run, Supplier<RunResult> reference) {
    double unansweredShare =
        computeShare(run, Metric.UNANSWERED_NEEDS, FINAL_SECONDS)
            + computeShare(run, Metric.POSTPONED_NEEDS, FINAL_SECONDS);
    double pacedShare = computeShare(run, Metric.PACED_REPLIES, FINAL_SECONDS);
    if (unansweredShare <= MAX_OVERLOAD_SHARE
        && (pacedShare <= MAX_OVERLOAD_SHARE
            || computeShare(reference.get().measurements(), Metric.PACED_REPLIES, FINAL_SECONDS)
                > 0)) {
      return List.of();
    }
    return List.of(
        "lasting overload: in the last %d s, %.0f%% of the needs were paced and %.0f%% unanswered"
            .formatted(FINAL_SECONDS, 100 * pacedShare, 100 * unansweredShare));
  }

  private static double computeShare(Measurements run, Metric metric, int secondCount) {
    return (double) sumLastSeconds(run.getSeries(metric), secondCount)
        / Math.max(1, sumLastSeconds(run.getSeries(Metric.ANSWER_NEEDS), secondCount));
  }

  private static long sumLastSeconds(long[] series, int secondCount) {
    return Arrays.stream(series, Math.max(0, series.length - secondCount), series.length).sum();
  }
}
