package com.sowatch.lab.network;

import com.sowatch.lab.history.StoredCache;
import com.sowatch.lab.history.TitleValueHistory;
import com.sowatch.lab.scenario.ArrivalEvent;
import com.sowatch.lab.scenario.Scenario;
import com.sowatch.lab.scenario.Selector;
import com.sowatch.lab.scenario.TimelineEvent;
import com.sowatch.lab.workload.PeerIds;
import com.sowatch.lab.workload.Population;
import com.sowatch.lab.workload.Session;
import com.sowatch.lab.workload.ViewerProfile;
import com.sowatch.lab.workload.World;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ObjLongConsumer;
import java.util.random.RandomGenerator;

/** Starts a host group's viewers: the initial ones, regular arrivals, and those of events. */
public final class Arrivals {
  /** Servers register and move their budgets first. */
  private static final int FIRST_VIEWER_MS = 5_000;

  /** The part of a long warm-up in which no initial viewer starts. */
  private static final int SETTLING_MS = 75_000;

  private final World world;
  private final int groupIndex;
  private final int groupCount;
  private final TimerWheel wheel;
  private final DevicePool devices;
  private final LongSupplier exchangeCounter;
  private final ObjLongConsumer<ViewerPlan> starter;
  private final Scenario scenario;
  private final Population population;
  private final RandomGenerator random;
  private final Function<RandomGenerator, ViewerProfile> profiles;
  private int nextSerial;
  private double steadyExchangesPerMs;

  /** A viewer, and the run time at which it starts. */
  public record Arrival(long timeMs, ViewerPlan plan) {}

  Arrivals(HostGroup group) {
    this(
        group.world,
        group.index,
        group.groupCount,
        group.wheel,
        group.devices,
        group::getExchangeCount,
        group::startViewer);
  }

  private Arrivals(
      World world,
      int groupIndex,
      int groupCount,
      TimerWheel wheel,
      DevicePool devices,
      LongSupplier exchangeCounter,
      ObjLongConsumer<ViewerPlan> starter) {
    this.world = world;
    this.groupIndex = groupIndex;
    this.groupCount = groupCount;
    this.wheel = wheel;
    this.devices = devices;
    this.exchangeCounter = exchangeCounter;
    this.starter = starter;
    scenario = world.scenario();
    population = world.population();
    random = world.seeds().createRandom("arrivals", groupIndex);
    profiles = population.createProfileSampler(Selector.ALL);
    int firstSerial = world.devices().getFirstSerial() + world.devices().getCount();
    nextSerial = Math.ceilDiv(firstSerial, groupCount) * groupCount + groupIndex;
  }

  /** Returns the viewers that a run with one host group starts, without those of join storms. */
  public static List<Arrival> listArrivals(World world) {
    List<Arrival> arrivals = new ArrayList<>();
    var wheel = new TimerWheel();
    new Arrivals(
            world,
            0,
            1,
            wheel,
            new DevicePool(world, TitleValueHistory.createOldestFirst(world), 0, 1),
            () -> 0,
            (plan, nowMs) -> {
              if (nowMs < plan.session().endMs()) {
                arrivals.add(new Arrival(nowMs, plan));
              }
            })
        .scheduleArrivals();
    wheel.runUntil(world.scenario().getEndMs());
    return arrivals;
  }

  void scheduleArrivals() {
    double viewerCount = scenario.getViewerCount() / groupCount;
    // Spread over one refresh period, so that neither heartbeats nor refreshes are in phase. A
    // long warm-up lowers the join rate instead, which real trackers need until they are compiled.
    long spreadMs =
        Math.max(
            Math.min(Timing.REFRESH_MS, scenario.getWarmUpMs() / 3),
            scenario.getWarmUpMs() - SETTLING_MS);
    for (Session session : population.sampleRunningSessions(viewerCount, FIRST_VIEWER_MS, random)) {
      wheel.schedule(
          FIRST_VIEWER_MS + random.nextLong(spreadMs),
          nowMs ->
              startViewer(
                  ViewerPlan.Kind.FIRST_START,
                  Selector.ALL,
                  profiles.apply(random),
                  session,
                  nowMs));
    }
    schedulePoissonProcess(
        FIRST_VIEWER_MS,
        scenario.getEndMs(),
        population.getArrivalGapMs(viewerCount),
        nowMs ->
            startViewer(
                ViewerPlan.Kind.FIRST_START,
                Selector.ALL,
                profiles.apply(random),
                population.sampleSession(nowMs, null, null, random),
                nowMs));
    measureSteadyLoad();
    for (TimelineEvent event : scenario.timeline()) {
      if (event instanceof ArrivalEvent.Join join) {
        scheduleJoins(join);
      } else if (event instanceof ArrivalEvent.JoinStorm storm) {
        wheel.schedule(scenario.getStartMs(storm), nowMs -> startStorm(storm, nowMs));
      }
    }
  }

  private void measureSteadyLoad() {
    long periodMs = scenario.getSteadyLoadPeriodMs();
    long endMs = scenario.getWarmUpMs() - 1;
    wheel.schedule(
        endMs - periodMs,
        _ -> {
          long startCount = exchangeCounter.getAsLong();
          wheel.schedule(
              endMs,
              _ ->
                  steadyExchangesPerMs =
                      (double) (exchangeCounter.getAsLong() - startCount) / periodMs);
        });
  }

  private void scheduleJoins(ArrivalEvent.Join join) {
    String titleName = join.select().title();
    Title title = titleName == null ? null : world.titles().findTitle(titleName);
    var joinProfiles = population.createProfileSampler(join.select());
    long viewerCount = Math.round(join.viewers() * scenario.scale());
    for (long i = groupIndex; i < viewerCount; i += groupCount) {
      wheel.schedule(
          scenario.getStartMs(join) + random.nextLong(join.over().toMillis() + 1),
          nowMs ->
              startViewer(
                  ViewerPlan.Kind.JOIN_EVENT,
                  join.select(),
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
          startNewDevice(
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
      wheel.schedule(
          (long) arrivalMs,
          nowMs -> {
            arrival.run(nowMs);
            schedulePoissonProcess(arrivalMs, endMs, meanGapMs, arrival);
          });
    }
  }

  /**
   * Starts an offline device that {@code selector} takes, or else a new one with {@code profile}.
   */
  private void startViewer(
      ViewerPlan.Kind kind, Selector selector, ViewerProfile profile, Session session, long nowMs) {
    ViewerPlan plan = devices.createPlan(kind, selector, session, nowMs);
    if (plan == null) {
      startNewDevice(kind, profile, session, nowMs);
    } else {
      starter.accept(plan, nowMs);
    }
  }

  private void startNewDevice(
      ViewerPlan.Kind kind, ViewerProfile profile, Session session, long nowMs) {
    long peerId = PeerIds.createId(nextSerial, false, profile.location());
    nextSerial = Math.addExact(nextSerial, groupCount);
    var cache =
        new StoredCache(session.findPlayedRuns(nowMs, profile.cachePieceCount()), List.of());
    starter.accept(new ViewerPlan(peerId, kind, profile, session, cache, 0, false, 0), nowMs);
  }
}
