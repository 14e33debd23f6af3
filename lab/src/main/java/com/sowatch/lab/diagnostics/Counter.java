package com.sowatch.lab.diagnostics;

import com.sowatch.lab.workload.Geography;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RefusalReason;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** What the diagnostics sum. A counter with labels has one value for each constant of an enum. */
enum Counter {
  VIEWERS,
  /** The others play from their caches, and need no list. */
  FETCHING_VIEWERS,
  FETCHING_VIEWERS_ON_LATEST_MAP,
  PIECES,
  LISTS,
  /** Bytes times their map cost; for ISP cohorts only. */
  COST_BYTES,
  CROSS_ISP_SERVER_BYTES,
  PEER_BYTES(Geography.Proximity.values()),
  SERVER_BYTES(ServerCause.values()),
  /** {@link Outcome#SOUND} counts transfers that completed. */
  ATTEMPTS(Outcome.values()),
  /** Transfers of sound bytes that the viewer cancelled: too slow, or no longer needed. */
  ABANDONED_ATTEMPTS,
  /** By the piece's first attempt that did not complete; {@link Outcome#SOUND} means too slow. */
  LATE_AFTER_FAILURE(Outcome.values()),
  LATE_AT_START,
  LATE_WITHOUT_FAILURE,
  EXCHANGES(Purpose.values()),
  REFUSALS(RefusalReason.values());

  /** Why a server delivered bytes. */
  enum ServerCause {
    /** No list was usable in time. */
    DIRECT,
    /** An earlier attempt at the piece failed. */
    RESCUE,
    /** The first pieces after a join or a seek. */
    START,
    /** The policy chose a server for steady playback. */
    ASSIGNED
  }

  @SuppressWarnings("ImmutableEnumChecker") // Stream.toList is unmodifiable.
  final List<String> labels;

  Counter(Enum<?>... labels) {
    this.labels =
        Arrays.stream(labels).map(label -> label.name().toLowerCase(Locale.ROOT)).toList();
  }

  int getValueCount() {
    return Math.max(1, labels.size());
  }
}
