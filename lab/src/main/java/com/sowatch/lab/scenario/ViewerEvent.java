package com.sowatch.lab.scenario;

import com.sowatch.configuration.Default;
import com.sowatch.configuration.Range;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies to the selected viewers that are present at its start, to each at a uniformly random time
 * within {@link #over}.
 */
public sealed interface ViewerEvent extends TimelineEvent {
  Selector select();

  Duration over();

  /** What a partition can separate a viewer from. */
  enum Counterpart {
    TRACKERS,
    SERVERS,
    PEERS
  }

  /** Viewers leave. */
  record Leave(
      Duration at,
      @Default("{}") Selector select,
      @Default("0s") Duration over,
      @Default("false") boolean withNotice)
      implements ViewerEvent {}

  /** Viewers begin a new session with {@code title}, and keep their caches. */
  record SwitchTitle(
      Duration at,
      @Default("{}") Selector select,
      @Default("0s") Duration over,
      String title,
      @Nullable Integer piece)
      implements ViewerEvent {}

  /** Changes the given properties of viewers. */
  record ChangeViewers(
      Duration at,
      @Default("{}") Selector select,
      @Default("0s") Duration over,
      @Range(max = 1_000) @Nullable Integer slots,
      @Nullable Double uplinkMbit,
      @Range(min = 0.001) @Nullable Double downlinkMbit,
      @Range(min = 1) @Nullable Integer cachePieces)
      implements ViewerEvent {}

  /** Viewers' processes are suspended, while their clocks run on. */
  record PauseViewers(
      Duration at, @Default("{}") Selector select, @Default("0s") Duration over, Duration duration)
      implements ViewerEvent {}

  /** Viewers get another address in their group without being told, and lose their connections. */
  record ChangeViewerAddresses(
      Duration at, @Default("{}") Selector select, @Default("0s") Duration over)
      implements ViewerEvent {}

  /**
   * Viewers crash, and start again after {@code duration} on another port, with their caches and
   * stored state.
   */
  record RestartViewers(
      Duration at,
      @Default("{}") Selector select,
      @Default("0s") Duration over,
      @Default("1s") Duration duration)
      implements ViewerEvent {}

  /** Viewers can neither send to nor receive from some counterparts. */
  record PartitionViewers(
      Duration at,
      @Default("{}") Selector select,
      @Default("0s") Duration over,
      Duration duration,
      List<Counterpart> from)
      implements ViewerEvent {}
}
