package com.sowatch.tracker.control;

import com.sowatch.admin.ReachedVersions;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.tracker.map.ControlMapCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Raises the map and routing versions above those of a history that the cluster has lost, since
 * clients refuse lower ones. Followers keep the {@link ReachedVersions}, and return them.
 */
public final class LostVersions {
  /** The highest lost map version. Earlier releases stored a time, which bounds it too. */
  public static final String MAP_VERSION_KEY = "returned-version-time";

  /** Covers the versions that followed a follower's last poll. */
  private static final long MAP_VERSION_MARGIN = 5_000;

  private LostVersions() {}

  /** Returns the lowest safe map version, given the value of {@link #MAP_VERSION_KEY}. */
  public static long findMinMapVersion(@Nullable String lostText) {
    return parseVersion(lostText) + MAP_VERSION_MARGIN;
  }

  /** Returns false if {@code returned} is not authentic, so that the follower must drop it. */
  public static boolean mergeVersions(
      ControlStore store, ReachedVersions returned, DocumentSigner signer)
      throws InterruptedException {
    return signer.isAuthentic(formatVersions(returned), returned.signature())
        && store.runTransaction(draft -> {
          planRaise(store.getCopy(), draft::getEntry, returned).forEach(draft::putValue);
          return true;
        });
  }

  static ReachedVersions signVersions(ControlStore store, DocumentSigner signer, String clusterId) {
    ReachedVersions versions = readVersions(store.getCopy());
    return new ReachedVersions(
        versions.mapVersion(),
        versions.routingVersion(),
        signer.signText(formatVersions(versions)),
        PolicyLog.getPosition(store, new PolicySigner(signer, clusterId)));
  }

  /** The result has no signature. */
  static ReachedVersions readVersions(ControlTable table) {
    synchronized (table) {
      return readVersions(table, table::getEntry);
    }
  }

  /** Returns the writes that raise the versions that are below {@code lost}. */
  static Map<String, @Nullable String> planRaise(
      ControlTable table, Function<String, ControlTable.Entry> entries, ReachedVersions lost) {
    ReachedVersions current = readVersions(table, entries);
    Map<String, @Nullable String> writes = new HashMap<>();
    if (lost.mapVersion() > current.mapVersion()) {
      writes.put(MAP_VERSION_KEY, Long.toString(lost.mapVersion()));
      writes.put(ControlMapCluster.RENUMBERING_KEY, "");
    }
    if (lost.routingVersion() > current.routingVersion()) {
      writes.putAll(RoutingVersion.planRaise(lost.routingVersion(), 0));
      writes.put(ControlPlane.LAYOUT_KEY, entries.apply(ControlPlane.LAYOUT_KEY).value());
    }
    return writes;
  }

  private static ReachedVersions readVersions(
      ControlTable table, Function<String, ControlTable.Entry> entries) {
    return new ReachedVersions(
        Math.max(
            parseVersion(entries.apply(MAP_VERSION_KEY).value()),
            ControlMapCluster.parseHeadVersion(entries.apply(ControlMapCluster.HEAD_KEY).value())),
        RoutingVersion.fromLayoutRevision(table, entries.apply(ControlPlane.LAYOUT_KEY).revision()),
        "");
  }

  private static String formatVersions(ReachedVersions versions) {
    return "versions " + versions.mapVersion() + " " + versions.routingVersion();
  }

  private static long parseVersion(@Nullable String text) {
    return text == null ? 0 : Long.parseLong(text);
  }
}
