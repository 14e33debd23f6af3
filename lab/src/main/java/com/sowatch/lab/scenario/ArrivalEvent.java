package com.sowatch.lab.scenario;

import com.sowatch.configuration.Default;
import com.sowatch.configuration.Range;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Adds viewers to the regular arrivals. */
public sealed interface ArrivalEvent extends TimelineEvent {
  /**
   * Viewers arrive at uniformly random times.
   *
   * @param select their ISPs, regions, class and first title; what it omits is drawn as usual
   * @param piece where their first title starts
   */
  record Join(
      Duration at,
      @Range(max = 100_000_000) int viewers,
      @Default("0s") Duration over,
      @Default("{}") Selector select,
      @Nullable Integer piece)
      implements ArrivalEvent {}

  /**
   * Join attempts raise the load offered to trackers. Each attempt is a new viewer without slots,
   * which leaves if its join is refused, and otherwise plays until the event ends. None of them is
   * scored.
   *
   * @param offeredLoad the total, as a multiple of the steady load
   */
  record JoinStorm(Duration at, Duration duration, @Range(min = 1, max = 100) double offeredLoad)
      implements ArrivalEvent {}
}
