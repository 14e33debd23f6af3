package com.sowatch.lab.sim;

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
import com.sowatch.lab.scenario.TrackerTarget;
import com.sowatch.lab.scenario.ViewerEvent;
import com.sowatch.lab.workload.Seeds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** Draws a timeline of overlapping tracker, network, source and map faults from a seed. */
public final class FaultSchedule {
  private static final int MAX_FAULT_COUNT = 12;
  private static final int MAX_CLIENT_FAULT_COUNT = 4;
  private static final int MAX_FAULT_MS = 60_000;
  private static final Duration SPREAD = Duration.ofSeconds(2);

  /** Trackers with a limit get this long after the last fault to show that they have recovered. */
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(90);

  private final Scenario base;
  private final RandomGenerator random;
  private final List<TimelineEvent> events;

  /** Holdings are promised to survive the loss of one disk, so only this tracker loses any. */
  private final int unreliableTracker;

  private long lastEndMs;

  private FaultSchedule(Scenario base, long seed) {
    this.base = base;
    random = new Seeds(seed).createRandom("faults", 0);
    events = new ArrayList<>(base.timeline());
    unreliableTracker = random.nextInt(base.trackers().count());
  }

  /** Returns {@code base} with random faults in the first two thirds of its scoring. */
  public static Scenario addFaults(Scenario base, long seed) {
    var schedule = new FaultSchedule(base, seed);
    schedule.drawFaults(2, MAX_FAULT_COUNT, schedule::addFault);
    schedule.drawFaults(1, MAX_CLIENT_FAULT_COUNT, schedule::addClientFault);
    schedule.events.sort(Comparator.comparing(TimelineEvent::at));
    Scenario scenario = base.withTimeline(List.copyOf(schedule.events));
    return base.trackers().hasCapacityLimit()
        ? scenario.withDuration(RECOVERY_TIME.plusSeconds(Math.ceilDiv(schedule.lastEndMs, 1_000)))
        : scenario;
  }

  private void drawFaults(int minCount, int maxCount, BiConsumer<Duration, Duration> addFault) {
    long periodMs = 2 * base.duration().toMillis() / 3;
    long atMs = random.nextLong(periodMs);
    for (int count = random.nextInt(minCount, maxCount + 1); count > 0; count--) {
      // Half of the faults strike while the system is still reacting to the previous one.
      atMs = random.nextBoolean() ? random.nextLong(periodMs) : atMs + random.nextLong(2_000);
      Duration at = Duration.ofMillis(atMs);
      Duration duration =
          Duration.ofMillis(
              (long) (100 * StrictMath.pow(MAX_FAULT_MS / 100.0, Math.sqrt(random.nextDouble()))));
      addFault.accept(at, duration);
      lastEndMs = Math.max(lastEndMs, at.plus(duration).plus(SPREAD).toMillis());
    }
  }

  private void addClientFault(Duration at, Duration duration) {
    int isp = random.nextInt(base.network().isps());
    events.add(ClientFaults.drawEvent(at, duration, drawSelector(), isp, random));
  }

  private void addFault(Duration at, Duration duration) {
    switch (random.nextInt(8)) {
      case 0, 1, 2 -> addTrackerFault(at, duration);
      case 3, 4 -> events.add(drawViewerEvent(at, duration));
      case 5 -> events.add(drawServerEvent(at, duration));
      default -> events.add(drawOtherEvent(at, duration));
    }
  }

  private void addTrackerFault(Duration at, Duration duration) {
    var target =
        new TrackerTarget(
            random.nextInt(5) == 0
                ? "all"
                : Integer.toString(random.nextInt(base.trackers().count())));
    switch (random.nextInt(6)) {
      case 0 -> addRestart(at, duration, target, TrackerEvent.Disk.INTACT);
      case 1 ->
          addRestart(
              at,
              duration,
              new TrackerTarget(Integer.toString(unreliableTracker)),
              random.nextBoolean() ? TrackerEvent.Disk.EMPTY : TrackerEvent.Disk.OLD);
      case 2 -> events.add(new TrackerEvent.PauseTracker(at, target, duration));
      case 3 ->
          events.add(
              new TrackerEvent.SlowTrackerDisk(
                  at, target, duration, Duration.ofMillis(random.nextInt(50, 4_000))));
      default ->
          events.add(
              new TrackerEvent.PartitionTracker(
                  at, target, duration, drawElement(TrackerEvent.Traffic.values())));
    }
  }

  private void addRestart(
      Duration at, Duration duration, TrackerTarget target, TrackerEvent.Disk disk) {
    events.add(new TrackerEvent.KillTracker(at, target));
    events.add(new TrackerEvent.RestartTracker(at.plus(duration), target, disk));
  }

  private TimelineEvent drawViewerEvent(Duration at, Duration duration) {
    Selector select = drawSelector();
    return switch (random.nextInt(6)) {
      case 0 -> new ViewerEvent.Leave(at, select, SPREAD, random.nextBoolean());
      case 1 -> new ViewerEvent.SwitchTitle(at, select, SPREAD, drawTitle(), null);
      case 2 ->
          new ViewerEvent.ChangeViewers(at, select, SPREAD, random.nextInt(4), null, null, null);
      case 3 ->
          new ViewerEvent.ChangeViewers(
              at, select, SPREAD, null, random.nextDouble(0.1, 20), null, random.nextInt(8, 40));
      case 4 -> new ViewerEvent.RestartViewers(at, select, SPREAD, duration);
      default ->
          new ViewerEvent.PartitionViewers(
              at, select, SPREAD, duration, List.of(drawElement(ViewerEvent.Counterpart.values())));
    };
  }

  private TimelineEvent drawServerEvent(Duration at, Duration duration) {
    Selector select = drawSelector();
    return switch (random.nextInt(4)) {
      case 0 -> new ServerEvent.ServerOutage(at, select, duration);
      case 1 -> new ServerEvent.PartitionServers(at, select, duration);
      case 2 -> new ServerEvent.ChangeServers(at, select, random.nextDouble(0.05, 1.5), null);
      default -> new ServerEvent.MoveTitle(at, select, drawTitle());
    };
  }

  private TimelineEvent drawOtherEvent(Duration at, Duration duration) {
    return switch (random.nextInt(5)) {
      case 0 -> new MapEvent.ChangeCosts(at, drawSelector(), new Bounds(0.2, 5));
      case 1 -> new MapEvent.MovePrefixes(at, drawSelector());
      // Fast enough for the planner to predict a hot title and split it.
      case 2 ->
          new ArrivalEvent.Join(
              at,
              2 * base.viewers().count(),
              Duration.ofSeconds(1),
              new Selector(List.of(), List.of(), null, drawTitle(), 1),
              0);
      default ->
          new DegradeDatagrams(
              at,
              duration,
              new Network.Datagrams(
                  random.nextDouble(0.5),
                  random.nextDouble(0.5),
                  random.nextDouble(0.5),
                  Duration.ofMillis(drawElement(new Integer[] {500, 5_000, 40_000}))));
    };
  }

  private Selector drawSelector() {
    List<Integer> isps =
        random.nextBoolean() ? List.of() : List.of(random.nextInt(base.network().isps()));
    return new Selector(isps, List.of(), null, null, random.nextDouble(0.2, 1));
  }

  private String drawTitle() {
    return Integer.toString(random.nextInt(base.catalogue().titles()));
  }

  private <T> T drawElement(T[] values) {
    return values[random.nextInt(values.length)];
  }
}
