package com.sowatch.admin;

import java.util.List;

/**
 * A follower's request for the revocations.
 *
 * @param version that of the follower's copy, or empty
 * @param isStored whether that copy is on the follower's disk
 * @param missingRevocations those of the copy that the trackers' latest answer lacked
 */
public record RevocationPoll(
    String version, boolean isStored, List<Revocation> missingRevocations) {
  /** Keeps a poll below the limit on request bodies. */
  public static final int MAX_MISSING_COUNT = 500;

  public RevocationPoll {
    if (version == null || missingRevocations == null) {
      throw new IllegalArgumentException("version and missing_revocations are required");
    }
    if (missingRevocations.size() > MAX_MISSING_COUNT
        || missingRevocations.stream().anyMatch(each -> each == null)) {
      throw new IllegalArgumentException(
          "missing_revocations must have at most " + MAX_MISSING_COUNT + " objects");
    }
  }
}
