package com.sowatch.tracker.control;

import java.time.Duration;
import java.util.Map;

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

  /** Covers the revisions that were lost, if the clock is behind. */
  private static final long MARGIN = 1_000 * VERSIONS_PER_MS;

  private RoutingVersion() {}

  static long fromLayoutRevision(ControlTable table, long layoutRevision) {
    ControlTable.Entry base = table.getEntry(BASE_KEY);
    // A revision that was read before the restore must give a lower version.
    return base.value() == null
        ? layoutRevision
        : Long.parseLong(base.value()) + Math.max(-1, layoutRevision - base.revision());
  }

  /**
   * Returns the writes for a recovery's first transaction. Its epoch would add an hour, and so put
   * a restored cluster's version beyond the time that the next restore takes.
   */
  static Map<String, String> planRecovery(ControlTable table) {
    if (table.getEntry(BASE_KEY).value() == null) {
      return Map.of();
    }
    // The entries of an adopted copy may be newer than the table.
    long revision = Math.max(table.getRevision(), table.getLastWriteRevision());
    long knownVersion = fromLayoutRevision(table, revision);
    long version =
        Math.clamp(
            System.currentTimeMillis() * VERSIONS_PER_MS,
            knownVersion + MARGIN,
            knownVersion + (1L << 32));
    return Map.of(BASE_KEY, Long.toString(version));
  }

  /**
   * Returns the write that raises the version above {@code knownVersion}, and to that of {@code
   * timeMs}. It takes effect with a write of the layout.
   */
  static Map<String, String> planRaise(long knownVersion, long timeMs) {
    return Map.of(
        BASE_KEY, Long.toString(Math.max(knownVersion + MARGIN, timeMs * VERSIONS_PER_MS)));
  }
}
