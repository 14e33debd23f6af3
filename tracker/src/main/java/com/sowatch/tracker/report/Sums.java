package com.sowatch.tracker.report;

import com.sowatch.admin.SavingsReport;
import org.jspecify.annotations.Nullable;

/** The increase of each {@link Measure} in one row of a report. */
final class Sums {
  private final double[] values = new double[Measure.COUNT];

  void addValue(Measure measure, double value) {
    values[measure.getIndex()] += value;
  }

  double sumBytes() {
    return getValue(Measure.PEER_BYTES)
        + getValue(Measure.SERVER_BYTES)
        + getValue(Measure.ORIGIN_BYTES);
  }

  SavingsReport.Row createRow(String name) {
    return new SavingsReport.Row(
        name,
        (long) getValue(Measure.PEER_BYTES),
        (long) getValue(Measure.SERVER_BYTES),
        (long) getValue(Measure.ORIGIN_BYTES),
        divideValue(Measure.PEER_BYTES, sumBytes()),
        computeCrossIspShare(),
        getValue(Measure.VIEWING_MS) / 1e3,
        (long) getValue(Measure.STARTUP_COUNT),
        divideValue(Measure.STARTUP_MS, 1e3 * getValue(Measure.STARTUP_COUNT)),
        (long) getValue(Measure.STALL_COUNT),
        getValue(Measure.STALL_MS) / 1e3,
        divideValue(Measure.STALL_MS, getValue(Measure.VIEWING_MS)));
  }

  SavingsReport.@Nullable PossibleDuplicates findPossibleDuplicates() {
    long reportCount = (long) getValue(Measure.POSSIBLE_DUPLICATE_COUNT);
    return reportCount == 0
        ? null
        : new SavingsReport.PossibleDuplicates(
            reportCount, (long) getValue(Measure.POSSIBLE_DUPLICATE_BYTES));
  }

  /** An origin counts as outside every ISP. The ISP of a server without a lease is unknown. */
  private @Nullable Double computeCrossIspShare() {
    double originBytes = getValue(Measure.ORIGIN_BYTES);
    double locatedBytes = getValue(Measure.ASSIGNED_BYTES) + originBytes;
    return locatedBytes > 0
        ? (getValue(Measure.CROSS_ISP_BYTES) + originBytes) / locatedBytes
        : null;
  }

  private double getValue(Measure measure) {
    return values[measure.getIndex()];
  }

  private @Nullable Double divideValue(Measure measure, double denominator) {
    return denominator > 0 ? getValue(measure) / denominator : null;
  }
}
