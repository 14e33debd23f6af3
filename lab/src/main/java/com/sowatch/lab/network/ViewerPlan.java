package com.sowatch.lab.network;

import com.sowatch.lab.history.StoredCache;
import com.sowatch.lab.workload.Session;
import com.sowatch.lab.workload.ViewerProfile;

/**
 * What a viewer's process starts from.
 *
 * @param mapVersion what an earlier process stored
 * @param isRestart whether an earlier process had the same id
 */
public record ViewerPlan(
    long peerId,
    Kind kind,
    ViewerProfile profile,
    Session session,
    StoredCache cache,
    long mapVersion,
    boolean isRestart) {
  /** Why the process starts. */
  public enum Kind {
    FIRST_START,
    /** A {@code join} event brings it. */
    JOIN_EVENT,
    RESTART,
    /** It is not scored, and leaves if its join is shed. */
    JOIN_STORM
  }
}
