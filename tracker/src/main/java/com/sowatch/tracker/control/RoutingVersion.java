package com.sowatch.tracker.control;

import java.time.Duration;

/**
 * The routing version grows with the layout's revision. A restore must raise it above any that a
 * running client holds, also from another restore of the same backup, so it takes it from the time.
 */
final class RoutingVersion {
  /** The routing version at this key's revision. */
  private static final String BASE_KEY = "routing-version";

  /** One epoch per hour, as earlier releases counted. The result stays below 2^53 until 2209. */
  private static final long VERSIONS_PER_MS =
      Math.ceilDiv(1L << 32, Duration.ofHours(1).toMillis());

  private RoutingVersion() {}

  static long fromLayoutRevision(ControlTable table, long layoutRevision) {
    ControlTable.Entry base = table.getEntry(BASE_KEY);
    // A revision that was read before the restore must give a lower version.
    return base.value() == null
        ? layoutRevision
        : Long.parseLong(base.value()) + Math.max(-1, layoutRevision - base.revision());
  }

  static void writeRestoredVersion(
      ControlStore.Draft draft, ControlTable table, ControlTable backup, long nowMs) {
    ControlTable.Entry layout = draft.getEntry(ControlPlane.LAYOUT_KEY);
    long knownVersion =
        Math.max(
            fromLayoutRevision(table, layout.revision()),
            fromLayoutRevision(backup, backup.getRevision()));
    // The margin covers the changes of the layout that the backup lacks, if the clock is behind.
    long version = Math.max(knownVersion + 1_000 * VERSIONS_PER_MS, nowMs * VERSIONS_PER_MS);
    draft.putValue(BASE_KEY, Long.toString(version));
    draft.putValue(ControlPlane.LAYOUT_KEY, layout.value());
  }
}
