package com.sowatch.lab.sim;

import com.google.common.base.Throwables;
import com.sowatch.lab.baseline.Policy;
import com.sowatch.lab.check.Measurements;
import com.sowatch.lab.check.Metric;
import com.sowatch.lab.report.RunResult;
import com.sowatch.lab.scenario.FaultPeriod;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.TimelineEvent;
import com.sowatch.lab.workload.World;
import java.util.List;
import java.util.stream.Stream;

/**
 * The result of one seeded fault schedule.
 *
 * @param failures the first violations of each promise and any lasting overload, or the exception
 *     that ended the run
 */
public record FaultRun(
    long seed,
    List<TimelineEvent> timeline,
    long pieceCount,
    long checkedListingCount,
    long auditCount,
    List<String> failures) {
  /** An audit withholds its source's exchanges, so the other half shows unaudited behaviour. */
  private static final double AUDIT_SHARE = 0.5;

  /** Runs {@code base} with the faults of {@code seed}, on the calling thread. */
  public static FaultRun runSchedule(Scenario base, long seed) {
    return runTimeline(FaultSchedule.addFaults(base, seed), seed);
  }

  /** Runs a scenario that has its faults already, in the world of {@code seed}. */
  static FaultRun runTimeline(Scenario scenario, long seed) {
    Measurements measurements;
    List<String> overloads = List.of();
    try {
      measurements = runScenario(scenario, seed).measurements();
      if (scenario.trackers().hasCapacityLimit()) {
        Scenario reference =
            scenario.withTimeline(
                scenario.timeline().stream().filter(event -> !FaultPeriod.isFault(event)).toList());
        overloads = RecoveryCheck.findOverloads(measurements, () -> runScenario(reference, seed));
      }
    } catch (RuntimeException e) {
      return new FaultRun(
          seed, scenario.timeline(), 0, 0, 0, List.of(Throwables.getStackTraceAsString(e)));
    }
    return new FaultRun(
        seed,
        scenario.timeline(),
        measurements.getTotal(Metric.PIECES),
        measurements.getTotal(Metric.CHECKED_LISTINGS),
        measurements.getTotal(Metric.AUDITS),
        Stream.concat(
                measurements.getViolationExamples().stream()
                    .map(violation ->
                        "%s at %d ms of the run: %s"
                            .formatted(
                                violation.promise().getKey(),
                                violation.timeMs(),
                                violation.description())),
                overloads.stream())
            .toList());
  }

  private static RunResult runScenario(Scenario scenario, long seed) {
    World world = World.createWorld(scenario, seed);
    return Simulation.run(world, Policy.SOWATCH, AUDIT_SHARE, 1, _ -> {});
  }

  /** Returns the seed, the failures and the timeline, one to a line. */
  public String formatDetails() {
    var text = new StringBuilder("seed " + seed + ":\n");
    failures.forEach(failure -> text.append("  ").append(failure).append('\n'));
    timeline.forEach(event -> text.append("    ").append(event).append('\n'));
    return text.toString();
  }
}
