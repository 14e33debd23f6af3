package com.sowatch.lab.network;

import com.sowatch.client.storage.OfferLog;
import com.sowatch.lab.history.StoredCache;
import com.sowatch.lab.workload.Geography;
import com.sowatch.lab.workload.Session;
import com.sowatch.lab.workload.ViewerProfile;
import java.util.random.RandomGenerator;

/**
 * What a viewer's process starts from.
 *
 * @param mapVersion what an earlier process stored
 * @param isRestart whether an earlier process had the same id
 * @param lastOfferMs the latest run time at which that process can have offered a slot
 */
public record ViewerPlan(
    long peerId,
    Kind kind,
    ViewerProfile profile,
    Session session,
    StoredCache cache,
    long mapVersion,
    boolean isRestart,
    long lastOfferMs) {
  /** Why the process starts. */
  public enum Kind {
    FIRST_START,
    /** A {@code join} event brings it. */
    JOIN_EVENT,
    RESTART,
    /** It is not scored, and leaves if its join is shed. */
    JOIN_STORM
  }

  /** By default, the SDK lets the system choose its port at each start. */
  int choosePort(RandomGenerator random) {
    return isRestart ? random.nextInt(32_768, 65_536) : Geography.SOURCE_PORT;
  }

  /**
   * Returns what the SDK's {@link OfferLog} would prove, at worst, on a clock of {@code clockRate}.
   */
  long proveOfflineMs(double clockRate, long nowMs) {
    return Math.max(0, (long) (clockRate * (nowMs - lastOfferMs)) - OfferLog.LEAD_MS);
  }
}
