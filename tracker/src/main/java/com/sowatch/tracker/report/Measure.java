package com.sowatch.tracker.report;

import java.util.List;
import java.util.Locale;

/** The counters of each ISP and title. Their lower-case names are the {@code measure} label. */
enum Measure {
  PEER_BYTES,
  SERVER_BYTES,
  ORIGIN_BYTES,
  VIEWING_MS,
  /** The bytes whose source's ISP is known, since they came under a lease. */
  PEER_LEASE_BYTES,
  CROSS_ISP_PEER_LEASE_BYTES,
  SERVER_LEASE_BYTES,
  CROSS_ISP_SERVER_LEASE_BYTES,
  /** The same for peers and servers together. Samples of 92c502a9 have only these. */
  ASSIGNED_BYTES,
  CROSS_ISP_BYTES,
  STARTUP_COUNT,
  STARTUP_MS,
  STALL_COUNT,
  STALL_MS,
  /**
   * The reports that another leader or shard may have counted too. The other measures have them.
   */
  POSSIBLE_DUPLICATE_COUNT,
  POSSIBLE_DUPLICATE_BYTES;

  static final List<Measure> ALL = List.of(values());
  static final int COUNT = ALL.size();

  @SuppressWarnings("EnumOrdinal")
  int getIndex() {
    return ordinal();
  }

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }
}
