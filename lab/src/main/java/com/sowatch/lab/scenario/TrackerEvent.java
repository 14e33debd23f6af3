package com.sowatch.lab.scenario;

import com.sowatch.configuration.Default;
import com.sowatch.configuration.Range;
import java.time.Duration;

/** A tracker fault. The mode that runs the trackers applies it. */
public sealed interface TrackerEvent extends TimelineEvent {
  TrackerTarget tracker();

  /** The disk with which a tracker returns. */
  enum Disk {
    INTACT,
    EMPTY,
    /** An earlier copy. */
    OLD,
    /** With a changed byte in some of its files. */
    CORRUPT
  }

  /** Which traffic of a tracker a partition drops. */
  enum Traffic {
    ALL,
    /** To and from other trackers. */
    TRACKERS,
    /** To and from viewers and servers. */
    CLIENTS,
    /** To viewers and servers; their exchanges still arrive. */
    REPLIES
  }

  /** The process ends at once. */
  record KillTracker(Duration at, TrackerTarget tracker) implements TrackerEvent {}

  /** The process starts again, after being killed if it still runs. */
  record RestartTracker(Duration at, TrackerTarget tracker, @Default("intact") Disk disk)
      implements TrackerEvent {}

  /** Writes to files fail until the process starts again. */
  record FillTrackerDisk(Duration at, TrackerTarget tracker) implements TrackerEvent {}

  /** The process is suspended, while its clock runs on. */
  record PauseTracker(Duration at, TrackerTarget tracker, Duration duration)
      implements TrackerEvent {}

  /** The network drops some of the tracker's traffic. */
  record PartitionTracker(
      Duration at, TrackerTarget tracker, Duration duration, @Default("all") Traffic traffic)
      implements TrackerEvent {}

  /** Commits of the shards that the tracker leads take {@code commitDelay}. */
  record SlowTrackerDisk(
      Duration at, TrackerTarget tracker, Duration duration, @Range(max = 60) Duration commitDelay)
      implements TrackerEvent {}

  /** The tracker's CPU and packet limits fall to {@code share} of their values, as under steal. */
  record ThrottleTracker(
      Duration at,
      TrackerTarget tracker,
      Duration duration,
      @Range(min = 0.01, max = 1) double share)
      implements TrackerEvent {}
}
