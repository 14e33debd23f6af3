package com.sowatch.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FaultScheduleTest {
  /** See journal/fault-schedules.md. */
  private static final long[] REGRESSION_SEEDS = {
    85, 797, 894, 1_015, 1_202, 1_282, 1_585, 1_829, 2_189, 2_258, 2_787, 5_892, 8_051, 9_745,
    701_669, 702_263
  };

  @Test
  void promisesHoldUnderRandomFaults() throws IOException {
    Scenario base = ScenarioLoader.loadScenario(Path.of("../scenarios/fault-base.yaml"));

    List<FaultRun> runs =
        LongStream.concat(LongStream.rangeClosed(1, 40), LongStream.of(REGRESSION_SEEDS))
            .parallel()
            .mapToObj(seed -> FaultRun.runSchedule(base, seed))
            .toList();

    for (FaultRun run : runs) {
      assertThat(run.failures()).withFailMessage(run::formatDetails).isEmpty();
      assertThat(run.pieceCount()).isGreaterThan(1_000);
      assertThat(run.checkedListingCount()).isGreaterThan(100);
    }
    assertThat(runs.stream().mapToLong(FaultRun::auditCount).sum()).isGreaterThan(1_000);
  }

  @Test
  void promisesHoldUnderRandomFaultsWithProtocolViewers() throws IOException {
    Scenario base =
        ScenarioLoader.loadScenario(Path.of("../scenarios/fault-base.yaml"))
            .withProtocolViewerShare(0.7);

    LongStream.rangeClosed(1, 10)
        .parallel()
        .mapToObj(seed -> FaultRun.runSchedule(base, seed))
        .forEach(run -> {
          assertThat(run.failures()).withFailMessage(run::formatDetails).isEmpty();
          assertThat(run.checkedListingCount()).isGreaterThan(100);
        });
  }

  @Test
  void overloadEndsWithTheFaultsOfSchedulesWithACrowd() throws IOException {
    assertLoadedSchedulesPass(102_985, 103_986, 104_203);
  }

  @Test
  void overloadEndsAfterACrowdHasJoinedDuringFaults() throws IOException {
    assertLoadedSchedulesPass(100_067, 100_137, 100_200);
  }

  /** Which worlds would fail changes with the ranking, so this runs many. */
  @Test
  void overloadEndsInEveryWorldOfATimelineWithACrowdDuringLoss() throws IOException {
    Scenario base = ScenarioLoader.loadScenario(Path.of("../scenarios/fault-loaded.yaml"));
    Scenario scenario = FaultSchedule.addFaults(base, 100_013);

    assertThat(
            LongStream.rangeClosed(1, 100)
                .parallel()
                .mapToObj(seed -> FaultRun.runTimeline(scenario, seed).failures())
                .filter(failures ->
                    failures.stream().anyMatch(text -> text.startsWith("lasting overload")))
                .findFirst())
        .isEmpty();
  }

  private static void assertLoadedSchedulesPass(long... seeds) throws IOException {
    Scenario base = ScenarioLoader.loadScenario(Path.of("../scenarios/fault-loaded.yaml"));

    assertThat(
            LongStream.of(seeds)
                .parallel()
                .mapToObj(seed -> FaultRun.runSchedule(base, seed))
                .flatMap(run -> run.failures().stream())
                .toList())
        .isEmpty();
  }

  /** Seeds 7 and 11 once ended paced, to a limit that was measured during random loss. */
  @Test
  void loadedTrackersRecoverFromRandomFaults() throws IOException {
    Scenario base = ScenarioLoader.loadScenario(Path.of("../scenarios/fault-loaded.yaml"));

    List<FaultRun> runs =
        LongStream.of(1, 2, 3, 4, 7, 11)
            .parallel()
            .mapToObj(seed -> FaultRun.runSchedule(base, seed))
            .toList();

    for (FaultRun run : runs) {
      assertThat(run.failures()).withFailMessage(run::formatDetails).isEmpty();
      assertThat(run.pieceCount()).isGreaterThan(10_000);
    }
  }
}
