package com.sowatch.core.runtime;

import com.sowatch.protocol.Endpoint;

/**
 * What a tracker's replica knows about its shard's leader.
 *
 * @param endpoint the leader's; or this tracker's, if the replica knows no leader
 * @param isLocal whether {@code endpoint} is this tracker's
 * @param silenceMs the time since the replica last heard from a leader, or led
 */
public record LeaderHint(Endpoint endpoint, boolean isLocal, long silenceMs) {
  /** A leader under load sends entries much more often. */
  private static final int SUSPECT_SILENCE_MS = 50;

  /** Twice as long as the replacement of a paused leader may take. */
  private static final int NO_QUORUM_SILENCE_MS = 3_000;

  /** Returns whether the hint is likely to be outdated in a moment. */
  boolean isElectionLikely() {
    return (isLocal || silenceMs >= SUSPECT_SILENCE_MS) && !isQuorumLost();
  }

  boolean isQuorumLost() {
    return silenceMs >= NO_QUORUM_SILENCE_MS;
  }
}
