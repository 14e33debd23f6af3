package com.sowatch.lab.cluster;

import com.sowatch.lab.scenario.ArrivalEvent;
import com.sowatch.lab.scenario.Bounds;
import com.sowatch.lab.scenario.ClientFaults;
import com.sowatch.lab.scenario.DegradeDatagrams;
import com.sowatch.lab.scenario.MapEvent;
import com.sowatch.lab.scenario.Network;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.Selector;
import com.sowatch.lab.scenario.ServerEvent;
import com.sowatch.lab.scenario.TimelineEvent;
import com.sowatch.lab.scenario.TrackerEvent;
import com.sowatch.lab.scenario.TrackerEvent.Disk;
import com.sowatch.lab.scenario.TrackerEvent.Traffic;
import com.sowatch.lab.scenario.TrackerTarget;
import com.sowatch.lab.scenario.ViewerEvent;
import com.sowatch.lab.workload.Seeds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Draws faults for real tracker processes from a seed. Unlike the simulator's short schedules, it
 * keeps the population and the load steady, so that one run can last for hours.
 */
public final class ProcessFaultSchedule {
  private static final int MIN_FAULT_MS = 1_000;
  private static final int MAX_FAULT_MS = 60_000;

  /** Shorter than most faults and recoveries, so that they overlap. */
  private static final int MAX_GAP_MS = 35_000;

  /** No fault lasts into this final part of a run, in which everything must recover. */
  private static final int RECOVERY_MS = TrackerTimeline.RECOVERY_MS;

  private static final Duration SPREAD = Duration.ofSeconds(5);

  private final Scenario base;
  private final RandomGenerator random;
  private final List<TimelineEvent> events = new ArrayList<>();

  /** Holdings are promised to survive the loss of one disk, so only this tracker loses any. */
  private final TrackerTarget unreliableTracker;

  private ProcessFaultSchedule(Scenario base, long seed) {
    this.base = base;
    random = new Seeds(seed).createRandom("process-faults", 0);
    unreliableTracker = drawTracker();
  }

  /** Returns {@code base} with random faults, which replace its own tracker events. */
  public static Scenario addFaults(Scenario base, long seed) {
    var schedule = new ProcessFaultSchedule(base, seed);
    base.timeline().stream()
        .filter(event -> !(event instanceof TrackerEvent))
        .forEach(schedule.events::add);
    schedule.drawFaults();
    schedule.events.sort(Comparator.comparing(TimelineEvent::at));
    return base.withTimeline(List.copyOf(schedule.events));
  }

  private void drawFaults() {
    long endMs = base.duration().toMillis() - RECOVERY_MS;
    for (long atMs = 5_000; atMs + MIN_FAULT_MS <= endMs; atMs += random.nextInt(MAX_GAP_MS)) {
      Duration at = Duration.ofMillis(atMs);
      addTrackerFault(at, drawDuration(endMs - atMs));
      // The fault strikes while the trackers are still reacting to these events.
      events.add(drawOtherEvent(at.minusMillis(random.nextInt(4_000)), drawDuration(endMs - atMs)));
      events.add(
          ClientFaults.drawEvent(
              at.minusMillis(random.nextInt(4_000)),
              drawDuration(endMs - atMs),
              drawSelector(),
              drawIsp(),
              random));
    }
  }

  private void addTrackerFault(Duration at, Duration duration) {
    var all = new TrackerTarget("all");
    switch (random.nextInt(12)) {
      case 0, 1 -> addCrash(at, duration, drawTracker(), Disk.INTACT);
      case 2 -> addCrash(at, duration, all, Disk.INTACT);
      case 3 -> {
        // Two trackers are the quorum of several groups, and often of the control group.
        addCrash(at, duration, drawTracker(), Disk.INTACT);
        addCrash(at.plusMillis(random.nextInt(MIN_FAULT_MS)), duration, drawTracker(), Disk.INTACT);
      }
      case 4 -> addCrash(at, duration, unreliableTracker, Disk.EMPTY);
      case 5 -> addCrash(at, duration, unreliableTracker, Disk.OLD);
      case 6 -> addCrash(at, duration, unreliableTracker, Disk.CORRUPT);
      case 7 -> {
        TrackerTarget target = drawTracker();
        events.add(new TrackerEvent.FillTrackerDisk(at, target));
        events.add(new TrackerEvent.RestartTracker(at.plus(duration), target, Disk.INTACT));
      }
      case 8, 9 -> events.add(new TrackerEvent.PauseTracker(at, drawTracker(), duration));
      case 10 -> events.add(new TrackerEvent.PauseTracker(at, all, duration));
      default ->
          events.add(
              new TrackerEvent.PartitionTracker(
                  at,
                  drawTracker(),
                  duration,
                  random.nextBoolean() ? Traffic.CLIENTS : Traffic.REPLIES));
    }
  }

  private void addCrash(Duration at, Duration duration, TrackerTarget target, Disk disk) {
    events.add(new TrackerEvent.KillTracker(at, target));
    events.add(new TrackerEvent.RestartTracker(at.plus(duration), target, disk));
  }

  private TimelineEvent drawOtherEvent(Duration at, Duration duration) {
    Selector select = drawSelector();
    String title = Integer.toString(random.nextInt(Math.min(20, base.catalogue().titles())));
    return switch (random.nextInt(12)) {
      case 0, 1 -> new MapEvent.ChangeCosts(at, select, new Bounds(0.5, 2));
      case 2 -> new MapEvent.MovePrefixes(at, select);
      // Fast enough for the planner to split the title.
      case 3 ->
          new ArrivalEvent.Join(
              at,
              base.viewers().count() / 10,
              SPREAD,
              new Selector(List.of(), List.of(), null, title, 1),
              0);
      case 4 -> new ViewerEvent.SwitchTitle(at, select, SPREAD, title, null);
      case 5 -> new ViewerEvent.ChangeViewers(at, select, SPREAD, 1, null, null, null);
      case 6 -> new ViewerEvent.RestartViewers(at, select, SPREAD, duration);
      case 7 -> {
        ViewerEvent.Counterpart[] counterparts = ViewerEvent.Counterpart.values();
        yield new ViewerEvent.PartitionViewers(
            at,
            select,
            SPREAD,
            duration,
            List.of(counterparts[random.nextInt(counterparts.length)]));
      }
      case 8 -> new ServerEvent.ServerOutage(at, select, duration);
      case 9 -> new ServerEvent.PartitionServers(at, select, duration);
      case 10 -> new ServerEvent.ChangeServers(at, select, random.nextDouble(0.05, 1), null);
      default ->
          new DegradeDatagrams(
              at,
              duration,
              new Network.Datagrams(
                  random.nextDouble(0.3),
                  random.nextDouble(0.3),
                  random.nextDouble(0.3),
                  Duration.ofSeconds(random.nextInt(1, 40))));
    };
  }

  private Selector drawSelector() {
    return new Selector(List.of(drawIsp()), List.of(), null, null, random.nextDouble(0.2, 1));
  }

  /** One of the largest, so that the event has targets in a small run. */
  private int drawIsp() {
    return random.nextInt(Math.min(5, base.network().isps()));
  }

  /** Log-uniform, so that short faults are as common as long ones. */
  private Duration drawDuration(long maxMs) {
    double factor = StrictMath.pow((double) MAX_FAULT_MS / MIN_FAULT_MS, random.nextDouble());
    return Duration.ofMillis(Math.min(maxMs, (long) (MIN_FAULT_MS * factor)));
  }

  private TrackerTarget drawTracker() {
    return new TrackerTarget(Integer.toString(random.nextInt(base.trackers().count())));
  }
}
