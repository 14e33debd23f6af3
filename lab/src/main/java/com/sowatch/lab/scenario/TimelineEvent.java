package com.sowatch.lab.scenario;

import com.google.common.base.CaseFormat;
import java.time.Duration;

/** A change during the run. In YAML, the key {@code event} holds its {@link #getLabel label}. */
public sealed interface TimelineEvent
    permits ViewerEvent,
        ArrivalEvent,
        ServerEvent,
        MapEvent,
        TrackerEvent,
        ChangePeers,
        DegradeDatagrams,
        ReplayDatagrams {
  /** Returns the time from the start of scoring. */
  Duration at();

  default String getLabel() {
    return CaseFormat.UPPER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, getClass().getSimpleName());
  }
}
