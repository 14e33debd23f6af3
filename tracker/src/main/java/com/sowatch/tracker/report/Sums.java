package com.sowatch.tracker.report;

import com.sowatch.admin.SavingsReport;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The increase of each {@link Measure} in one row of a report. */
final class Sums {
  private final double[] values = new double[Measure.COUNT];

  // The bytes whose share from other ISPs is known, and those among them from other ISPs.
  private double locatedBytes;
  private double crossIspBytes;

  /**
   * Adds the increases of viewers with similar sources. Only leases tell a source's ISP, and some
   * of their bytes are never reported, so they serve as a sample of the peers' or servers' bytes.
   * An origin counts as outside every ISP.
   */
  void addStratum(Map<Measure, Double> increases) {
    increases.forEach((measure, increase) -> values[measure.getIndex()] += increase);
    ToDoubleFunction<Measure> value = measure -> increases.getOrDefault(measure, 0.0);
    double peerSample = value.applyAsDouble(Measure.PEER_LEASE_BYTES);
    double serverSample = value.applyAsDouble(Measure.SERVER_LEASE_BYTES);
    addLocatedBytes(value.applyAsDouble(Measure.ORIGIN_BYTES), 1, 1);
    addLocatedBytes(
        value.applyAsDouble(Measure.PEER_BYTES),
        peerSample,
        value.applyAsDouble(Measure.CROSS_ISP_PEER_LEASE_BYTES));
    addLocatedBytes(
        value.applyAsDouble(Measure.SERVER_BYTES),
        serverSample,
        value.applyAsDouble(Measure.CROSS_ISP_SERVER_LEASE_BYTES));
    if (peerSample + serverSample == 0) {
      locatedBytes += value.applyAsDouble(Measure.ASSIGNED_BYTES);
      crossIspBytes += value.applyAsDouble(Measure.CROSS_ISP_BYTES);
    }
  }

  private void addLocatedBytes(double byteCount, double sampleBytes, double crossIspSampleBytes) {
    if (sampleBytes > 0) {
      locatedBytes += byteCount;
      crossIspBytes += byteCount * (crossIspSampleBytes / sampleBytes);
    }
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
        locatedBytes > 0 ? crossIspBytes / locatedBytes : null,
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

  private double getValue(Measure measure) {
    return values[measure.getIndex()];
  }

  private @Nullable Double divideValue(Measure measure, double denominator) {
    return denominator > 0 ? getValue(measure) / denominator : null;
  }
}
