package com.sowatch.tracker.control;

import com.google.common.primitives.Longs;
import com.sowatch.admin.VersionTime;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.tracker.map.ControlMapCluster;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Issues {@link VersionTime}s. A follower returns one that the cluster has lost, and the routing
 * and map versions then rise above it, whatever the clocks say.
 */
public final class VersionTimes {
  public static final String RETURNED_KEY = "returned-version-time";

  /** Covers the versions that followed a follower's last poll. */
  private static final long MARGIN_MS = 5_000;

  private VersionTimes() {}

  /**
   * Returns the earliest time from which new versions may be taken, given {@link #RETURNED_KEY}.
   */
  public static long findMinTimeMs(@Nullable String returnedText) {
    return parseTimeMs(returnedText) + MARGIN_MS;
  }

  /** Returns a time whose versions exceed all of {@code backup}. */
  static long findMinRestartMs(ControlTable backup) {
    return computeTimeMs(backup, key -> backup.getEntry(key).value()) + 1;
  }

  /** Returns whether {@code time} is authentic. */
  public static boolean mergeTime(ControlStore store, VersionTime time, DocumentSigner signer)
      throws InterruptedException {
    return signer.isAuthentic(Long.toString(time.timeMs()), time.signature())
        && store.runTransaction(draft -> {
          String layout = draft.getValue(ControlPlane.LAYOUT_KEY);
          if (layout != null && time.timeMs() > computeTimeMs(store.getCopy(), draft::getValue)) {
            planRaise(store.getCopy(), time.timeMs()).forEach(draft::putValue);
            draft.putValue(ControlPlane.LAYOUT_KEY, layout);
          }
          return true;
        });
  }

  /** Returns the writes that, with one of the layout, raise both versions above {@code timeMs}. */
  static Map<String, String> planRaise(ControlTable table, long timeMs) {
    Map<String, String> writes =
        new HashMap<>(RoutingVersion.planRestart(table, timeMs + MARGIN_MS));
    writes.put(RETURNED_KEY, Long.toString(timeMs));
    writes.put(ControlMapCluster.RENUMBERING_KEY, "");
    return writes;
  }

  static VersionTime signTime(ControlStore store, DocumentSigner signer) {
    long timeMs = computeTimeMs(store.getCopy(), store::getValue);
    return new VersionTime(timeMs, signer.signText(Long.toString(timeMs)));
  }

  private static long computeTimeMs(ControlTable table, Function<String, @Nullable String> values) {
    return Longs.max(
        parseTimeMs(values.apply(RETURNED_KEY)),
        ControlMapCluster.parseHeadVersion(values.apply(ControlMapCluster.HEAD_KEY)),
        RoutingVersion.computeTimeMs(table));
  }

  private static long parseTimeMs(@Nullable String text) {
    return text == null ? 0 : Long.parseLong(text);
  }
}
