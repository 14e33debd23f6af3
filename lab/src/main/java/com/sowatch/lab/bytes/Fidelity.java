package com.sowatch.lab.bytes;

import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.report.RunResult;
import com.sowatch.lab.workload.Geography;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Judges whether the machine gave a run the network and the CPU time that it needed. */
final class Fidelity {
  private static final int MAX_LAG_P99_MS = 100;

  /** How far a measured round trip may be from the scenario's. */
  private static final double MAX_ROUND_TRIP_P50_ERROR_MS = 3;

  private static final double MAX_ROUND_TRIP_P99_ERROR_MS = 25;

  private Fidelity() {}

  /** {@code coreCount} is the CPU time of the run's processes in each second of scoring. */
  static RunResult createResult(
      Topology topology, Measurements measurements, boolean hasNetem, double coreCount)
      throws IOException {
    List<String> voidReasons = new ArrayList<>();
    long lagP99Ms =
        topology.listIsps().stream()
            .mapToLong(isp ->
                measurements.getHistogram(IspProcess.LAG_PREFIX + isp).getValueAtPercentile(99))
            .max()
            .orElseThrow();
    if (lagP99Ms > MAX_LAG_P99_MS) {
      voidReasons.add(
          "the viewers of one ISP lagged %d ms at p99; the limit is %d ms"
              .formatted(lagP99Ms, MAX_LAG_P99_MS));
    }
    Map<String, Object> network = new TreeMap<>();
    network.put("delay", hasNetem ? "netem" : "user_space");
    network.put(
        "congestion_control",
        Files.readAllLines(Path.of("/proc/sys/net/ipv4/tcp_congestion_control")).getFirst());
    network.put("round_trips", describeRoundTrips(topology.geography, measurements, voidReasons));
    return new RunResult(
        measurements,
        Map.of("network", network, "generator", Map.of("lag_p99_ms", lagP99Ms, "cores", coreCount)),
        voidReasons);
  }

  private static Map<String, Object> describeRoundTrips(
      Geography geography, Measurements measurements, List<String> voidReasons) {
    Map<String, Object> roundTrips = new LinkedHashMap<>();
    for (Geography.Proximity proximity : Geography.Proximity.values()) {
      Histogram histogram = measurements.getHistogram(RoundTripProbe.getHistogramName(proximity));
      if (histogram.getTotalCount() == 0) {
        continue;
      }
      String name = proximity.name().toLowerCase(Locale.ROOT);
      int expectedMs = geography.getRoundTripMs(proximity);
      double p50Ms = histogram.getValueAtPercentile(50) / 1e3;
      double p99Ms = histogram.getValueAtPercentile(99) / 1e3;
      roundTrips.put(name, new RoundTrip(expectedMs, p50Ms, p99Ms, histogram.getTotalCount()));
      // The histogram is exact to 1%.
      double p50ToleranceMs = MAX_ROUND_TRIP_P50_ERROR_MS + 0.01 * expectedMs;
      // Between ISPs, a full link rightly adds queueing delay.
      boolean mayQueue = proximity == Geography.Proximity.OTHER_ISP;
      boolean isTooLong =
          p50Ms > expectedMs + p50ToleranceMs || p99Ms > expectedMs + MAX_ROUND_TRIP_P99_ERROR_MS;
      if (p50Ms < expectedMs - p50ToleranceMs || (isTooLong && !mayQueue)) {
        voidReasons.add(
            String.format(
                Locale.ROOT,
                "the %s round trip was %.1f ms at p50 and %.1f ms at p99; expected %d ms",
                name,
                p50Ms,
                p99Ms,
                expectedMs));
      }
    }
    return roundTrips;
  }

  private record RoundTrip(int expectedMs, double p50Ms, double p99Ms, long sampleCount) {}
}
