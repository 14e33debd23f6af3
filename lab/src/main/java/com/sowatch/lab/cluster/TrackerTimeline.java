package com.sowatch.lab.cluster;

import com.sowatch.admin.ClusterStatus;
import com.sowatch.lab.scenario.ChangePeers;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.TrackerEvent;
import com.sowatch.lab.scenario.TrackerEvent.Disk;
import com.sowatch.lab.scenario.TrackerEvent.Traffic;
import com.sowatch.launcher.ChildProcess;
import com.sowatch.launcher.LocalCluster;
import com.sowatch.launcher.LocalTracker;
import com.sowatch.protocol.Endpoint;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Applies a scenario's tracker events to real processes, and starts an audit after each. */
final class TrackerTimeline {
  /** Whoever applies the events to external trackers has this long to do so before the audit. */
  private static final int EXTERNAL_DELAY_MS = 1_000;

  /** Every group must be ready in this last part of a run, or this long after a later fault. */
  static final int RECOVERY_MS = 45_000;

  private interface Action {
    void run(long nowMs) throws IOException;
  }

  private record Step(long timeMs, int sequence, Action action) {}

  private final Scenario scenario;
  private final TrackerFleet fleet;
  private final RunState state;
  private final ClusterMonitor monitor;
  private final Queue<Step> steps =
      new PriorityQueue<>(Comparator.comparingLong(Step::timeMs).thenComparingInt(Step::sequence));
  private final Set<LocalTracker> fullTrackers = new HashSet<>();
  private List<Integer> previousTargets = List.of();
  private int stepCount;
  private boolean isFaultUnfinished;

  TrackerTimeline(Scenario scenario, TrackerFleet fleet, RunState state, ClusterMonitor monitor) {
    this.scenario = scenario;
    this.fleet = fleet;
    this.state = state;
    this.monitor = monitor;
    for (TrackerEvent event : listEvents(scenario)) {
      if (fleet instanceof LocalFleet(LocalCluster cluster, _)) {
        addFault(scenario.getStartMs(event), nowMs -> applyEvent(event, cluster, nowMs));
      } else {
        addFault(scenario.getStartMs(event) + EXTERNAL_DELAY_MS, _ -> {});
      }
    }
    if (fleet instanceof LocalFleet(LocalCluster cluster, _)
        && listEvents(scenario).stream()
            .anyMatch(event ->
                event instanceof TrackerEvent.RestartTracker restart
                    && restart.disk() == Disk.OLD)) {
      addStep(scenario.getWarmUpMs() / 2, _ -> saveDisks(cluster));
    }
  }

  /** Rejects the events that cannot be applied to processes on loopback. */
  static void checkEvents(Scenario scenario) {
    if (!scenario.trackers().splitHotTitles()) {
      throw new IllegalArgumentException("cluster mode cannot turn split_hot_titles off");
    }
    if (scenario.timeline().stream().anyMatch(ChangePeers.class::isInstance)) {
      throw new IllegalArgumentException("cluster mode cannot apply change_peers");
    }
    for (TrackerEvent event : listEvents(scenario)) {
      if (event instanceof TrackerEvent.SlowTrackerDisk
          || event instanceof TrackerEvent.ThrottleTracker
          || (event instanceof TrackerEvent.PartitionTracker partition
              && partition.traffic() != Traffic.CLIENTS
              && partition.traffic() != Traffic.REPLIES)) {
        throw new IllegalArgumentException(
            "cluster mode cannot apply %s at %d s: it cannot slow a disk, throttle a tracker or separate trackers from each other"
                .formatted(event.getLabel(), event.at().toSeconds()));
      }
    }
  }

  void applyEvents(RunClock clock) throws IOException, InterruptedException {
    long lastStepMs = 0;
    for (Step step = steps.poll(); step != null; step = steps.poll()) {
      lastStepMs = step.timeMs();
      clock.sleepUntil(step.timeMs());
      step.action().run(clock.getNowMs());
    }
    if (fleet instanceof LocalFleet(LocalCluster cluster, _)
        && stepCount > 0
        && !isFaultUnfinished
        && fullTrackers.isEmpty()
        && cluster.getTrackers().stream().allMatch(LocalTracker::isStarted)) {
      checkRecovery(cluster, clock, Math.max(scenario.getEndMs(), lastStepMs + RECOVERY_MS));
    }
  }

  private void applyEvent(TrackerEvent event, LocalCluster cluster, long nowMs) throws IOException {
    List<LocalTracker> trackers = cluster.getTrackers();
    previousTargets =
        event
            .tracker()
            .findTrackers(
                trackers.size(),
                index -> monitor.countViewers(trackers.get(index).getConfig().nodeId()),
                previousTargets);
    for (int index : previousTargets) {
      LocalTracker tracker = trackers.get(index);
      int nodeId = tracker.getConfig().nodeId();
      state.recordEvent(
          nowMs - scenario.getWarmUpMs(),
          "%s: node %d, which led %d viewers"
              .formatted(event.getLabel(), nodeId, monitor.countViewers(nodeId)));
      switch (event) {
        case TrackerEvent.KillTracker _ -> killTracker(tracker);
        case TrackerEvent.FillTrackerDisk _ -> {
          if (tracker.isStarted() && tracker.getProcess().isAlive()) {
            tracker.getProcess().failFileWrites();
            fullTrackers.add(tracker);
          }
        }
        case TrackerEvent.RestartTracker restart -> restartTracker(tracker, restart);
        case TrackerEvent.PauseTracker pause -> {
          if (tracker.isStarted()) {
            ChildProcess process = tracker.getProcess();
            process.pause();
            addFault(nowMs + pause.duration().toMillis(), _ -> process.resume());
          }
        }
        case TrackerEvent.PartitionTracker partition -> {
          Set<Endpoint> blocked =
              partition.traffic() == Traffic.CLIENTS
                  ? state.unreachableTrackers
                  : state.mutedTrackers;
          Endpoint first = tracker.getConfig().datagramAddress();
          List<Endpoint> endpoints =
              IntStream.range(0, tracker.getConfig().servingThreadCount())
                  .mapToObj(thread -> first.withPort(first.port() + thread))
                  .toList();
          blocked.addAll(endpoints);
          addStep(nowMs + partition.duration().toMillis(), _ -> endpoints.forEach(blocked::remove));
        }
        case TrackerEvent.SlowTrackerDisk _, TrackerEvent.ThrottleTracker _ ->
            throw new IllegalStateException("unsupported: " + event);
      }
    }
  }

  /** A tracker that exited by itself must not pass for one that was killed. */
  private void killTracker(LocalTracker tracker) {
    if (tracker.isStarted()) {
      try {
        tracker.getProcess().checkAlive();
      } catch (IOException e) {
        state.voidReasons.add(e.toString());
      }
    }
    tracker.kill();
    fullTrackers.remove(tracker);
  }

  private void restartTracker(LocalTracker tracker, TrackerEvent.RestartTracker restart)
      throws IOException {
    killTracker(tracker);
    switch (restart.disk()) {
      case INTACT -> {}
      case EMPTY -> tracker.emptyDisk();
      case OLD -> tracker.restoreDisk();
      case CORRUPT -> tracker.corruptDisk(new SplittableRandom(restart.at().toMillis()));
    }
    tracker.start();
  }

  /** Once the last fault has ended, every group must regain its leader and all its replicas. */
  private void checkRecovery(LocalCluster cluster, RunClock clock, long deadlineMs)
      throws InterruptedException {
    try {
      cluster.waitForStatus(ClusterStatus::isReady);
      state.recordEvent(clock.getNowMs() - scenario.getWarmUpMs(), "every group is ready");
      if (clock.getNowMs() < deadlineMs - RECOVERY_MS) {
        clock.sleepUntil(deadlineMs - RECOVERY_MS);
        cluster.waitForStatus(ClusterStatus::isReady);
      }
      if (clock.getNowMs() > deadlineMs) {
        state.voidReasons.add(
            "no recovery after the last fault: the groups were ready %d ms too late"
                .formatted(clock.getNowMs() - deadlineMs));
      }
    } catch (IOException e) {
      state.voidReasons.add("no recovery after the last fault: " + e.getMessage());
    }
  }

  private static void saveDisks(LocalCluster cluster) throws IOException {
    for (LocalTracker tracker : cluster.getTrackers()) {
      tracker.pause();
      tracker.saveDisk();
      tracker.resume();
    }
  }

  private void addFault(long timeMs, Action action) {
    addStep(
        timeMs,
        nowMs -> {
          action.run(nowMs);
          state.trackerFaultCount.incrementAndGet();
        });
  }

  private void addStep(long timeMs, Action action) {
    if (timeMs < scenario.getEndMs()) {
      steps.add(new Step(timeMs, stepCount++, action));
    } else {
      isFaultUnfinished = true;
    }
  }

  private static List<TrackerEvent> listEvents(Scenario scenario) {
    return scenario.timeline().stream()
        .filter(event ->
            event instanceof TrackerEvent && scenario.getStartMs(event) < scenario.getEndMs())
        .map(TrackerEvent.class::cast)
        .toList();
  }
}
