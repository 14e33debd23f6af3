package com.sowatch.lab.report;

import com.sowatch.lab.scenario.ArrivalEvent;
import com.sowatch.lab.scenario.FaultPeriod;
import com.sowatch.lab.scenario.Scenario;
import java.util.List;

/**
 * What was run. Every host of one run has an equal description.
 *
 * @param overrides the options that changed the scenario, apart from its scale
 * @param isOverload whether the scenario limits admission, exceeds a limit or has a join storm,
 *     which exempts refusals from the gate
 */
public record RunDescription(
    String scenario,
    String mode,
    String policy,
    double scale,
    long seed,
    int trackerCount,
    int shardCount,
    int hostCount,
    double warmUpSeconds,
    double scoredSeconds,
    List<String> overrides,
    boolean isOverload,
    List<Event> events,
    List<FaultPeriod> faults) {
  /** A timeline event, at {@code second} of scoring. */
  public record Event(double second, String label) {}

  /** Returns this description with the size of the cluster that was really used. */
  public RunDescription withTrackers(int newTrackerCount, int newShardCount) {
    return new RunDescription(
        scenario,
        mode,
        policy,
        scale,
        seed,
        newTrackerCount,
        newShardCount,
        hostCount,
        warmUpSeconds,
        scoredSeconds,
        overrides,
        isOverload,
        events,
        faults);
  }

  /** Describes a run of {@code scenario}, to which {@code overrides} have been applied. */
  public static RunDescription describeRun(
      Scenario scenario,
      String mode,
      String policy,
      long seed,
      int hostCount,
      List<String> overrides) {
    return new RunDescription(
        scenario.name(),
        mode,
        policy,
        scenario.scale(),
        seed,
        scenario.trackers().count(),
        scenario.trackers().shards(),
        hostCount,
        scenario.getWarmUpMs() / 1e3,
        scenario.duration().toMillis() / 1e3,
        overrides,
        scenario.trackers().admissionLimit() != null
            || scenario.trackers().isAboveCapacity()
            || scenario.timeline().stream().anyMatch(ArrivalEvent.JoinStorm.class::isInstance),
        scenario.timeline().stream()
            .filter(event -> scenario.getStartMs(event) < scenario.getEndMs())
            .map(event -> new Event(event.at().toMillis() / 1e3, event.getLabel()))
            .toList(),
        FaultPeriod.listFaults(scenario));
  }
}
