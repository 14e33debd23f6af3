package com.sowatch.lab.network;

import com.sowatch.lab.scenario.ArrivalEvent;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.Selector;
import com.sowatch.lab.scenario.TimelineEvent;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.lab.workload.Population;
import com.sowatch.lab.workload.Session;
import com.sowatch.lab.workload.ViewerProfile;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import java.util.List;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Starts a host group's viewers: the initial ones, regular arrivals, and those of events. */
final class Arrivals {
  /** Servers register and move their budgets first. */
  private static final int FIRST_VIEWER_MS = 5_000;

  private final HostGroup group;
  private final Scenario scenario;
  private final Population population;
  private final RandomGenerator random;
  private final Function<RandomGenerator, ViewerProfile> profiles;
  private int nextSerial;
  private double steadyExchangesPerMs;

  Arrivals(HostGroup group) {
    this.group = group;
    scenario = group.world.scenario();
    population = group.world.population();
    random = group.world.seeds().createRandom("arrivals", group.index);
    profiles = population.createProfileSampler(Selector.ALL);
    nextSerial =
        Math.ceilDiv(group.world.servers().getMachineCount() + 1, group.groupCount)
                * group.groupCount
            + group.index;
  }

  void scheduleArrivals() {
    double viewerCount = scenario.getViewerCount() / group.groupCount;
    // Spread over one refresh period, so that neither heartbeats nor refreshes are in phase.
    long spreadMs = Math.min(Timing.REFRESH_MS, scenario.getWarmUpMs() / 3);
    for (Session session : population.sampleRunningSessions(viewerCount, FIRST_VIEWER_MS, random)) {
      group.wheel.schedule(
          FIRST_VIEWER_MS + random.nextLong(spreadMs),
          nowMs ->
              startViewer(ViewerPlan.Kind.FIRST_START, profiles.apply(random), session, nowMs));
    }
    schedulePoissonProcess(
        FIRST_VIEWER_MS,
        scenario.getEndMs(),
        population.getArrivalGapMs(viewerCount),
        nowMs ->
            startViewer(
                ViewerPlan.Kind.FIRST_START,
                profiles.apply(random),
                population.sampleSession(nowMs, null, null, random),
                nowMs));
    measureSteadyLoad();
    for (TimelineEvent event : scenario.timeline()) {
      if (event instanceof ArrivalEvent.Join join) {
        scheduleJoins(join);
      } else if (event instanceof ArrivalEvent.JoinStorm storm) {
        group.wheel.schedule(scenario.getStartMs(storm), nowMs -> startStorm(storm, nowMs));
      }
    }
  }

  private void measureSteadyLoad() {
    long periodMs = scenario.getSteadyLoadPeriodMs();
    long endMs = scenario.getWarmUpMs() - 1;
    group.wheel.schedule(
        endMs - periodMs,
        _ -> {
          long startCount = group.getExchangeCount();
          group.wheel.schedule(
              endMs,
              _ ->
                  steadyExchangesPerMs =
                      (double) (group.getExchangeCount() - startCount) / periodMs);
        });
  }

  private void scheduleJoins(ArrivalEvent.Join join) {
    String titleName = join.select().title();
    Title title = titleName == null ? null : group.world.titles().findTitle(titleName);
    var joinProfiles = population.createProfileSampler(join.select());
    long viewerCount = Math.round(join.viewers() * scenario.scale());
    for (long i = group.index; i < viewerCount; i += group.groupCount) {
      group.wheel.schedule(
          scenario.getStartMs(join) + random.nextLong(join.over().toMillis() + 1),
          nowMs ->
              startViewer(
                  ViewerPlan.Kind.FIRST_START,
                  joinProfiles.apply(random),
                  population.sampleSession(nowMs, title, join.piece(), random),
                  nowMs));
    }
  }

  private void startStorm(ArrivalEvent.JoinStorm storm, long startMs) {
    long endMs = startMs + storm.duration().toMillis();
    double gapMs = 1 / ((storm.offeredLoad() - 1) * steadyExchangesPerMs);
    schedulePoissonProcess(
        (double) startMs,
        endMs,
        gapMs,
        nowMs -> {
          ViewerProfile profile = profiles.apply(random);
          Session session = population.sampleSession(nowMs, null, null, random);
          startViewer(
              ViewerPlan.Kind.JOIN_STORM,
              profile.withEquipment(0, 0, profile.downlinkMbit(), profile.cachePieceCount()),
              new Session(
                  session.steps(), Math.min(session.endMs(), endMs), session.leavesWithNotice()),
              nowMs);
        });
  }

  private void schedulePoissonProcess(
      double previousMs, long endMs, double meanGapMs, TimerWheel.Task arrival) {
    double arrivalMs = previousMs + meanGapMs * random.nextExponential();
    if (arrivalMs < endMs) {
      group.wheel.schedule(
          (long) arrivalMs,
          nowMs -> {
            arrival.run(nowMs);
            schedulePoissonProcess(arrivalMs, endMs, meanGapMs, arrival);
          });
    }
  }

  private void startViewer(
      ViewerPlan.Kind kind, ViewerProfile profile, Session session, long nowMs) {
    long peerId = PeerIds.createId(nextSerial, false, profile.location());
    nextSerial = Math.addExact(nextSerial, group.groupCount);
    List<Session.Run> cache = session.findPlayedRuns(nowMs, profile.cachePieceCount());
    group.startViewer(new ViewerPlan(peerId, kind, profile, session, cache, 0), nowMs);
  }
}
