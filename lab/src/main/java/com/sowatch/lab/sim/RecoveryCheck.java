package com.sowatch.lab.sim;

import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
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
   * Returns a description of each lasting overload.
   *
   * @param reference runs the same timeline without its faults. A crowd or a loss of servers can
   *     raise the demand above the capacity for good, and trackers may then pace their clients
   */
  static List<String> findOverloads(Measurements run, Supplier<Measurements> reference) {
    double unansweredShare = computeShare(run, Metric.UNANSWERED_NEEDS, FINAL_SECONDS);
    if (unansweredShare > MAX_OVERLOAD_SHARE) {
      return List.of(describeOverload(unansweredShare, "had no answer within 3 s"));
    }
    double pacedShare = computeShare(run, Metric.PACED_REPLIES, FINAL_SECONDS);
    if (pacedShare > MAX_OVERLOAD_SHARE
        && computeShare(reference.get(), Metric.PACED_REPLIES, 3 * FINAL_SECONDS) == 0) {
      return List.of(describeOverload(pacedShare, "were paced, and none without the faults"));
    }
    return List.of();
  }

  private static String describeOverload(double share, String outcome) {
    return "lasting overload: %.0f%% of the needs of the last %d s %s"
        .formatted(100 * share, FINAL_SECONDS, outcome);
  }

  private static double computeShare(Measurements run, Metric metric, int secondCount) {
    return (double) sumLastSeconds(run.getSeries(metric), secondCount)
        / Math.max(1, sumLastSeconds(run.getSeries(Metric.ANSWER_NEEDS), secondCount));
  }

  private static long sumLastSeconds(long[] series, int secondCount) {
    return Arrays.stream(series, Math.max(0, series.length - secondCount), series.length).sum();
  }
}
