package com.sowatch.tracker.control;

import com.google.common.primitives.Longs;
import com.sowatch.admin.VersionTime;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.tracker.map.ControlMapCluster;
import org.jspecify.annotations.Nullable;

/** Issues {@link VersionTime}s, and keeps the highest that a follower has returned. */
public final class VersionTimes {
  private static final String RETURNED_KEY = "returned-version-time";

  /** Covers the versions that followed a follower's last poll. */
  private static final long MARGIN_MS = 5_000;

  private VersionTimes() {}

  /** Returns the earliest time from which a restore may take its versions. */
  public static long findMinRestoreMs(ControlStore store) {
    return parseTimeMs(store.getValue(RETURNED_KEY)) + MARGIN_MS;
  }

  /** Returns whether {@code time} is authentic. */
  public static boolean mergeTime(ControlStore store, VersionTime time, DocumentSigner signer)
      throws InterruptedException {
    return signer.isAuthentic(Long.toString(time.timeMs()), time.signature())
        && store.runTransaction(draft -> {
          if (time.timeMs() > parseTimeMs(draft.getValue(RETURNED_KEY))) {
            draft.putValue(RETURNED_KEY, Long.toString(time.timeMs()));
          }
          return true;
        });
  }

  static VersionTime signTime(ControlStore store, DocumentSigner signer) {
    long timeMs =
        Longs.max(
            parseTimeMs(store.getValue(RETURNED_KEY)),
            ControlMapCluster.parseHeadVersion(store.getValue(ControlMapCluster.HEAD_KEY)),
            RoutingVersion.computeTimeMs(store.getCopy()));
    return new VersionTime(timeMs, signer.signText(Long.toString(timeMs)));
  }

  private static long parseTimeMs(@Nullable String text) {
    return text == null ? 0 : Long.parseLong(text);
  }
}
