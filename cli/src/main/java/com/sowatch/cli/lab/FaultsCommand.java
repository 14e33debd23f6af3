package com.sowatch.cli.lab;

import com.sowatch.cli.OutputOptions;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.ScenarioLoader;
import com.sowatch.lab.sim.FaultRun;
import com.sowatch.protocol.Arguments;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Runs many seeded fault schedules in virtual time. */
@Command(
    name = "faults",
    description = "Simulate a scenario under random fault schedules. Exits with 1 on a violation.",
    footer = {"%nExample:", "  sowatch lab faults scenarios/fault-base.yaml --count 10000"})
@SuppressWarnings("NullAway.Init") // Fields are set by picocli.
final class FaultsCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Parameters(paramLabel = "SCENARIO", description = "A small scenario to add the faults to.")
  Path scenarioFile;

  @Option(names = "--count", paramLabel = "N", description = "Schedules to run (default: 100).")
  int count = 100;

  @Option(names = "--seed", paramLabel = "N", description = "The first seed (default: 1).")
  long firstSeed = 1;

  @Mixin OutputOptions output;

  private record Summary(
      int scheduleCount,
      List<Long> failedSeeds,
      long eventCount,
      long pieceCount,
      long checkedListingCount,
      long auditCount) {
    String formatText() {
      return "%,d of %,d schedules failed; %,d events, %,d pieces, %,d listings checked, %,d audits"
          .formatted(
              failedSeeds.size(),
              scheduleCount,
              eventCount,
              pieceCount,
              checkedListingCount,
              auditCount);
    }
  }

  @Override
  public Integer call() throws IOException {
    Arguments.checkRange("--count", count, 1, 1_000_000);
    Scenario base = ScenarioLoader.loadScenario(scenarioFile);
    PrintWriter err = spec.commandLine().getErr();
    List<FaultRun> runs =
        LongStream.range(0, count)
            .parallel()
            .mapToObj(index -> {
              FaultRun run = FaultRun.runSchedule(base, firstSeed + index);
              if (!run.failures().isEmpty()) {
                err.println(run.formatDetails());
              }
              return run;
            })
            .toList();
    var summary =
        new Summary(
            count,
            runs.stream().filter(run -> !run.failures().isEmpty()).map(FaultRun::seed).toList(),
            runs.stream().mapToLong(run -> run.timeline().size()).sum(),
            runs.stream().mapToLong(FaultRun::pieceCount).sum(),
            runs.stream().mapToLong(FaultRun::checkedListingCount).sum(),
            runs.stream().mapToLong(FaultRun::auditCount).sum());
    output.printResult(summary, summary.formatText());
    return summary.failedSeeds.isEmpty() ? 0 : 1;
  }
}
