package com.sowatch.lab.network;

import static java.util.Objects.requireNonNullElse;

import com.sowatch.lab.scenario.Selector;
import com.sowatch.lab.scenario.TimelineEvent;
import com.sowatch.lab.scenario.ViewerEvent;
import com.sowatch.lab.workload.ViewerProfile;
import com.sowatch.lab.workload.World;
import java.util.List;
import java.util.random.RandomGenerator;

/** Applies the timeline's viewer events to one host group. */
final class ViewerEvents {
  private static final int MAX_REPLACEMENT_DRAW_COUNT = 1_000;
  private static final int SOURCE_CHECK_INTERVAL_MS = 1_000;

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
      if (world.scenario().protocolViewerShare() > 0) {
        long spanMs = event instanceof ViewerEvent spread ? spread.over().toMillis() : 0;
        for (long offsetMs = 0; offsetMs <= spanMs; offsetMs += SOURCE_CHECK_INTERVAL_MS) {
          group.wheel.schedule(
              world.scenario().getStartMs(event) + offsetMs + SOURCE_CHECK_INTERVAL_MS,
              this::checkEmulatedSources);
        }
      }
    }
  }

  /** A viewer that emulates transfers would otherwise notice a fault at its next exchange only. */
  private void checkEmulatedSources(long nowMs) {
    for (ViewerHost viewer : List.copyOf(group.viewers)) {
      if (viewer.downlink.hasLostEmulatedSource()) {
        viewer.poll(nowMs);
      }
    }
  }

  private void selectViewers(ViewerEvent event, long startMs) {
    for (ViewerHost viewer : group.viewers) {
      if (isMatch(event.select(), viewer, startMs)
          && random.nextDouble() < event.select().share()) {
        scheduleEvent(event, viewer, startMs + random.nextLong(event.over().toMillis() + 1));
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
