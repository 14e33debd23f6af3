package com.sowatch.lab.scenario;

import com.sowatch.configuration.Default;
import com.sowatch.configuration.Range;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Applies to every machine of the selected clusters. */
public sealed interface ServerEvent extends TimelineEvent {
  Selector select();

  /** Creates a title on the selected clusters. Only events bring viewers to it. */
  record PublishTitle(
      Duration at,
      @Default("{}") Selector select,
      String name,
      @Range(min = 1) int pieces,
      @Range(min = 10_000, max = 16_000_000) int pieceBytes,
      @Range(min = 0.1, max = 50) double bitrateMbit)
      implements ServerEvent {}

  /** Puts a title on the selected clusters, and removes it from all others. */
  record MoveTitle(Duration at, @Default("{}") Selector select, String title)
      implements ServerEvent {}

  /**
   * Changes the given properties of machines.
   *
   * @param slotFactor the new slots as a multiple of the initial ones, so that it holds at any
   *     scale
   */
  record ChangeServers(
      Duration at,
      @Default("{}") Selector select,
      @Range(max = 2) @Nullable Double slotFactor,
      @Nullable Double uplinkMbit)
      implements ServerEvent {}

  /** Machines fail without notice, and start again after {@code duration}. */
  record ServerOutage(Duration at, @Default("{}") Selector select, Duration duration)
      implements ServerEvent {}

  /** Machines' processes are suspended, while their clocks run on. */
  record PauseServers(Duration at, @Default("{}") Selector select, Duration duration)
      implements ServerEvent {}

  /** Machines get another address in their group without being told, and lose their connections. */
  record ChangeServerAddresses(Duration at, @Default("{}") Selector select)
      implements ServerEvent {}

  /** Viewers in {@code isp} cannot connect to the machines. Trackers and other viewers can. */
  record PartitionServersFromIsp(
      Duration at, @Default("{}") Selector select, Duration duration, int isp)
      implements ServerEvent {}

  /** Machines cannot reach the trackers. Viewers can still reach them. */
  record PartitionServers(Duration at, @Default("{}") Selector select, Duration duration)
      implements ServerEvent {}
}
