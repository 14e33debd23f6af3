package com.sowatch.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.report.RunResult;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.workload.World;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class HomesTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"SOWATCH", "VIEWER_RANKED_STICKY"})
  void costIsAboveBothBounds(Policy policy) throws IOException {
    RunResult result = runScenario(policy, 20);

    double withCopies = (double) result.extras().get("delivery_cost_bound");
    assertThat((double) result.extras().get("delivery_cost_bound_without_copies"))
        .isStrictlyBetween(withCopies, computeCost(result));
    assertThat(withCopies).isPositive();
  }

  @Test
  void stickyBaselineServesCachedTitles() throws IOException {
    assertThat(computeCost(runScenario(Policy.VIEWER_RANKED_STICKY, 20)))
        .isLessThan(0.8 * computeCost(runScenario(Policy.VIEWER_RANKED_STICKY, 0)));
  }

  @Test
  void sampleKeepsTheViewShareOfEachRankAndBitrate() throws IOException {
    World full = createWorld(Path.of("../scenarios/homes.yaml"));
    World sample = createWorld(Path.of("../scenarios/homes-sample.yaml"));

    for (int titleId : new int[] {0, 1, 1_999}) {
      assertThat(sample.titles().getViewShare(titleId))
          .isCloseTo(
              IntStream.range(20 * titleId, 20 * titleId + 20)
                  .mapToDouble(full.titles()::getViewShare)
                  .sum(),
              within(1e-9));
    }
    assertThat(
            IntStream.range(0, 2_000)
                .filter(titleId -> sample.titles().getTitle(titleId).pieceDurationMs() == 1_600)
                .mapToDouble(sample.titles()::getViewShare)
                .sum())
        .isCloseTo(0.15, within(0.001));
  }

  private World createWorld(Path baseFile) throws IOException {
    return createWorld(baseFile, "");
  }

  private World createWorld(Path baseFile, String overrides) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("scenario.yaml"),
            "extends: '%s'\nnetwork: {isps: 4, groups: 40}\n%s"
                .formatted(baseFile.toAbsolutePath(), overrides));
    return World.createWorld(ScenarioLoader.loadScenario(file), 1);
  }

  private RunResult runScenario(Policy policy, int earlierSessionCount) throws IOException {
    String overrides =
        """
        warm_up: 30s
        duration: 60s
        catalogue: {titles: 40}
        servers: {classes: {standard: {clusters: 8, machines: 1}}, placement: {clusters_per_title: 2}}
        viewers: {count: 400, devices: {earlier_sessions: %d}}
        """
            .formatted(earlierSessionCount);
    World world = createWorld(Path.of("../scenarios/homes.yaml"), overrides);
    return Simulation.run(world, policy, 0, 1, _ -> {});
  }

  private static double computeCost(RunResult result) {
    Measurements totals = result.measurements();
    return (totals.getTotal(Metric.LOCAL_SERVER_BYTES)
            + totals.getTotal(Metric.CROSS_ISP_PEER_BYTES)
            + 2.0 * totals.getTotal(Metric.CROSS_ISP_SERVER_BYTES))
        / totals.getTotal(Metric.PLAYED_BYTES);
  }
}
