package com.sowatch.lab.scenario;

import com.sowatch.lab.scenario.TrackerEvent.RestartTracker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A tracker or network fault, in seconds from the start of scoring.
 *
 * @param hasQuorum whether every client can still reach a quorum of every shard
 */
public record FaultPeriod(double startSecond, double endSecond, boolean hasQuorum) {
  /** The zone of a target whose index is known only at run time. It differs from every zone. */
  private static final int UNKNOWN_ZONE = -1;

  private record TrackerFault(double startSecond, double endSecond, TrackerEvent origin) {}

  /** Returns whether {@code event} is a fault of trackers or of the network to them. */
  public static boolean isFault(TimelineEvent event) {
    return event instanceof TrackerEvent || findNetworkFault(event) != null;
  }

  /**
   * Returns the faults of {@code scenario}. Overlapping tracker faults add a period of their own.
   */
  public static List<FaultPeriod> listFaults(Scenario scenario) {
    List<FaultPeriod> periods = new ArrayList<>();
    for (TimelineEvent event : scenario.timeline()) {
      FaultPeriod period = findNetworkFault(event);
      if (period != null) {
        periods.add(period);
      }
    }
    Trackers trackers = scenario.trackers();
    List<TrackerFault> faults = listTrackerFaults(scenario);
    for (int i = 0; i < faults.size(); i++) {
      TrackerFault fault = faults.get(i);
      boolean hasQuorum = trackers.count() >= 3 && !fault.origin.tracker().text().equals("all");
      periods.add(new FaultPeriod(fault.startSecond, fault.endSecond, hasQuorum));
      for (TrackerFault earlier : faults.subList(0, i)) {
        double endSecond = Math.min(earlier.endSecond, fault.endSecond);
        if (fault.startSecond < endSecond && !isSameFailureDomain(earlier, fault, trackers)) {
          periods.add(new FaultPeriod(fault.startSecond, endSecond, false));
        }
      }
    }
    return periods;
  }

  private static @Nullable FaultPeriod findNetworkFault(TimelineEvent event) {
    return switch (event) {
      case DegradeDatagrams degrade ->
          createPeriod(event, degrade.duration(), degrade.datagrams().loss() < 1);
      case ReplayDatagrams replay -> createPeriod(event, replay.duration(), true);
      case ServerEvent.PartitionServers partition ->
          createPeriod(event, partition.duration(), false);
      case ViewerEvent.PartitionViewers partition
          when partition.from().contains(ViewerEvent.Counterpart.TRACKERS) ->
          createPeriod(event, partition.over().plus(partition.duration()), false);
      default -> null;
    };
  }

  private static FaultPeriod createPeriod(
      TimelineEvent event, Duration duration, boolean hasQuorum) {
    return new FaultPeriod(toSeconds(event.at()), toSeconds(event.at().plus(duration)), hasQuorum);
  }

  private static List<TrackerFault> listTrackerFaults(Scenario scenario) {
    List<TrackerFault> faults = new ArrayList<>();
    TrackerEvent origin = null;
    for (TimelineEvent timelineEvent : scenario.timeline()) {
      if (!(timelineEvent instanceof TrackerEvent event)) {
        continue;
      }
      if (origin == null || !event.tracker().text().equals("previous")) {
        origin = event;
      }
      double startSecond = toSeconds(event.at());
      Duration end =
          switch (event) {
            case TrackerEvent.PauseTracker pause -> event.at().plus(pause.duration());
            case TrackerEvent.PartitionTracker partition -> event.at().plus(partition.duration());
            case TrackerEvent.SlowTrackerDisk slow -> event.at().plus(slow.duration());
            case TrackerEvent.ThrottleTracker throttle -> event.at().plus(throttle.duration());
            case RestartTracker _ -> event.at();
            default -> scenario.duration();
          };
      TrackerEvent target = origin;
      if (event instanceof RestartTracker) {
        faults.replaceAll(fault ->
            isRestarted(fault, target) && fault.endSecond > startSecond
                ? new TrackerFault(fault.startSecond, startSecond, fault.origin)
                : fault);
      }
      faults.add(new TrackerFault(startSecond, toSeconds(end), target));
    }
    return faults;
  }

  private static boolean isRestarted(TrackerFault fault, TrackerEvent restart) {
    return restart.tracker().text().equals("all") || isSameTracker(fault.origin, restart);
  }

  /** Two events that both name {@code busiest} may mean different trackers. */
  private static boolean isSameTracker(TrackerEvent first, TrackerEvent second) {
    return first.equals(second)
        || (first.tracker().isIndex() && first.tracker().equals(second.tracker()));
  }

  /** With three zones or more, a zone has at most one replica of a shard. */
  private static boolean isSameFailureDomain(
      TrackerFault first, TrackerFault second, Trackers trackers) {
    int zone = findZone(first, trackers);
    return isSameTracker(first.origin, second.origin)
        || (trackers.zones() >= 3 && zone != UNKNOWN_ZONE && zone == findZone(second, trackers));
  }

  private static int findZone(TrackerFault fault, Trackers trackers) {
    TrackerTarget target = fault.origin.tracker();
    return target.isIndex() ? Integer.parseInt(target.text()) % trackers.zones() : UNKNOWN_ZONE;
  }

  private static double toSeconds(Duration duration) {
    return duration.toMillis() / 1e3;
  }
}
