package com.sowatch.client.logic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each limit is the mean of 600 seeds plus four standard errors of a mean of 60. */
class FetchScenarioTest {
  private static final int SEED_COUNT = 60;

  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          FAST_LINK,          1.33, 1.46, 37.87, 0.68, 0.55
          TIGHT_LINK,         4.27, 4.73, 39.33, 0.68, 2.57
          SMALL_PIECES,       1.09, 7.59, 9.54, 0.34, 1.35
          SMALL_PIECE_FAULTS, 0.61, 1.42, 31.63, 0.32, 1.34
          SLOW_LINK,          21.69, 50.47, 15.79, 1.30, 4.70
          LONG_PATH,          2.79, 4.65, 58.73, 5.30, 9.93
          SLOW_SERVERS,       2.18, 4.92, 64.81, 0.57, 0.00
          THROTTLED_LINK,     4.44, 110.28, 7.57, 0.55, 3.28
          """)
  void meansStayWithinTheirLimits(
      FetchScenario scenario,
      double latePieceCount,
      double stallSeconds,
      double serverMegabytes,
      double wastedMegabytes,
      double falseReportCount) {
    List<FetchScenario.Result> results =
        IntStream.rangeClosed(1, SEED_COUNT).mapToObj(scenario::runPlayback).toList();

    assertThat(computeMean(results, FetchScenario.Result::latePieceCount))
        .isLessThanOrEqualTo(latePieceCount);
    assertThat(computeMean(results, FetchScenario.Result::stallMs) / 1e3)
        .isLessThanOrEqualTo(stallSeconds);
    assertThat(computeMean(results, FetchScenario.Result::serverBytes) / 1e6)
        .isLessThanOrEqualTo(serverMegabytes);
    assertThat(computeMean(results, FetchScenario.Result::wastedBytes) / 1e6)
        .isLessThanOrEqualTo(wastedMegabytes);
    assertThat(computeMean(results, FetchScenario.Result::falseReportCount))
        .isLessThanOrEqualTo(falseReportCount);
  }

  private static double computeMean(
      List<FetchScenario.Result> results, ToDoubleFunction<FetchScenario.Result> metric) {
    return results.stream().mapToDouble(metric).average().orElseThrow();
  }
}
