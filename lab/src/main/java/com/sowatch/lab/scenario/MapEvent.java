package com.sowatch.lab.scenario;

import com.sowatch.configuration.Default;
import com.sowatch.configuration.Range;
import java.time.Duration;

/** Publishes a new map version. Round trips and the true ISP of each host stay as they are. */
public sealed interface MapEvent extends TimelineEvent {
  /** Returns the affected groups, by ISP, region and share. */
  Selector select();

  /**
   * Multiplies every cost from, to and between the selected groups by a factor that is drawn
   * log-uniformly for each pair of metros, which reorders the metros. With a negative {@code at},
   * the run can start on the new map.
   */
  record ChangeCosts(
      @Range(min = -86_400) Duration at, @Default("{}") Selector select, Bounds factor)
      implements MapEvent {}

  /** Moves the prefixes of each selected group to the PID of another, in one random cycle. */
  record MovePrefixes(Duration at, @Default("{}") Selector select) implements MapEvent {}
}
