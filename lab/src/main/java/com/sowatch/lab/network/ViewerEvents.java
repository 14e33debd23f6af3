package com.sowatch.lab.network;

import static java.util.Objects.requireNonNullElse;

import com.sowatch.lab.scenario.Selector;
import com.sowatch.lab.scenario.ServerEvent;
import com.sowatch.lab.scenario.TimelineEvent;
import com.sowatch.lab.scenario.ViewerEvent;
import com.sowatch.lab.workload.ViewerProfile;
import com.sowatch.lab.workload.World;
import java.util.List;
import java.util.random.RandomGenerator;

/** Applies the timeline's viewer events to one host group. */
final class ViewerEvents {
  private static final int MAX_REPLACEMENT_DRAW_COUNT = 1_000;

  /** By then, the other groups have published the conditions that an event changes. */
  private static final int POLL_DELAY_MS = 200;

  private static final int POLL_STEP_MS = 2;
  private static final int POLL_STEP_COUNT = 1_000;

  private final HostGroup group;
  private final World world;
  private final RandomGenerator random;

  ViewerEvents(HostGroup group) {
    this.group = group;
    world = group.world;
    random = world.seeds().createRandom("viewer events", group.index);
  }

  void scheduleEvents() {
    for (TimelineEvent event : world.scenario().timeline()) {
      if (event instanceof ViewerEvent viewerEvent) {
        group.wheel.schedule(
            world.scenario().getStartMs(event), nowMs -> selectViewers(viewerEvent, nowMs));
      }
      if (world.scenario().protocolViewerShare() > 0
          && (event instanceof ViewerEvent || event instanceof ServerEvent)) {
        group.wheel.schedule(
            world.scenario().getStartMs(event) + POLL_DELAY_MS,
            nowMs -> pollProtocolViewers(List.copyOf(group.viewers), 0, nowMs));
      }
    }
  }

  /** Spreads the polls over 2 s. Without one, a viewer sees a new fault at its next exchange. */
  private void pollProtocolViewers(List<ViewerHost> viewers, int step, long nowMs) {
    for (int i = step; i < viewers.size(); i += POLL_STEP_COUNT) {
      ViewerHost viewer = viewers.get(i);
      if (viewer.isProtocolViewer && viewer.listIndex >= 0 && nowMs >= viewer.pauseEndMs) {
        viewer.poll(nowMs);
      }
    }
    if (step + 1 < POLL_STEP_COUNT) {
      group.wheel.schedule(
          nowMs + POLL_STEP_MS, timeMs -> pollProtocolViewers(viewers, step + 1, timeMs));
    }
  }

  private void selectViewers(ViewerEvent event, long startMs) {
    for (ViewerHost viewer : group.viewers) {
      if (isMatch(event.select(), viewer, startMs)
          && random.nextDouble() < event.select().share()) {
        long timeMs = startMs + random.nextLong(event.over().toMillis() + 1);
        scheduleEvent(event, viewer, timeMs);
        if (event instanceof ViewerEvent.Leave) {
          viewer.announceDeparture(timeMs, startMs);
        }
      }
    }
  }

  private void scheduleEvent(ViewerEvent event, ViewerHost viewer, long timeMs) {
    group.wheel.schedule(
        timeMs,
        nowMs -> {
          if (viewer.listIndex >= 0) {
            applyEvent(event, viewer, nowMs);
          } else if (event instanceof ViewerEvent.Leave) {
            applyToReplacement(event, nowMs);
          }
        });
  }

  /**
   * Departures come on top of normal turnover, so one that it has preempted takes another viewer.
   */
  private void applyToReplacement(ViewerEvent event, long nowMs) {
    for (int i = 0; i < MAX_REPLACEMENT_DRAW_COUNT && !group.viewers.isEmpty(); i++) {
      ViewerHost viewer = group.viewers.get(random.nextInt(group.viewers.size()));
      if (isMatch(event.select(), viewer, nowMs)) {
        applyEvent(event, viewer, nowMs);
        return;
      }
    }
  }

  private boolean isMatch(Selector selector, ViewerHost viewer, long nowMs) {
    return world.geography().isSelected(selector, viewer.profile.location())
        && (selector.className() == null || selector.className().equals(viewer.profile.className()))
        && (selector.title() == null
            || world
                .titles()
                .findTitle(selector.title())
                .equals(viewer.session.findStep(nowMs).title()));
  }

  private void applyEvent(ViewerEvent event, ViewerHost viewer, long nowMs) {
    if (nowMs < viewer.pauseEndMs) {
      scheduleEvent(event, viewer, viewer.pauseEndMs);
      return;
    }
    switch (event) {
      case ViewerEvent.PauseViewers pause ->
          viewer.pause(nowMs + pause.duration().toMillis(), nowMs);
      case ViewerEvent.ChangeViewerAddresses _ ->
          viewer.changeAddress(viewer.getAddressIndex() + 1, nowMs);
      case ViewerEvent.Leave leave -> viewer.leave(leave.withNotice(), nowMs);
      case ViewerEvent.SwitchTitle change -> {
        viewer.session =
            world
                .population()
                .sampleSession(
                    nowMs, world.titles().findTitle(change.title()), change.piece(), random);
        viewer.followSession(nowMs);
      }
      case ViewerEvent.ChangeViewers change -> {
        ViewerProfile profile = viewer.profile;
        viewer.changeProfile(
            profile.withEquipment(
                requireNonNullElse(change.slots(), profile.slotCount()),
                requireNonNullElse(change.uplinkMbit(), profile.uplinkMbit()),
                requireNonNullElse(change.downlinkMbit(), profile.downlinkMbit()),
                requireNonNullElse(change.cachePieces(), profile.cachePieceCount())),
            nowMs);
      }
      case ViewerEvent.RestartViewers restart -> {
        ViewerPlan plan = viewer.createRestartPlan();
        viewer.leave(false, nowMs);
        group.wheel.schedule(
            nowMs + restart.duration().toMillis(), startMs -> group.startViewer(plan, startMs));
      }
      case ViewerEvent.PartitionViewers partition -> {
        for (ViewerEvent.Counterpart counterpart : partition.from()) {
          viewer.startPartition(counterpart, nowMs + partition.duration().toMillis(), nowMs);
        }
      }
    }
  }
}
