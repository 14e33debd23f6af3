package com.sowatch.protocol;

/** Why a tracker did not apply an exchange, or gave no list. */
public enum RefusalReason {
  /** This tracker does not lead the shard. The reply's route says where to try. */
  NOT_LEADER,
  /** Another shard hosts the viewer's swarm. The reply's route names it. */
  WRONG_SHARD,
  /** The sender must first echo the refusal's stamp, to prove that the exchange is no replay. */
  ECHO_REQUIRED,
  /** The tracker or the shard is at its admission limit. */
  OVERLOADED,
  /** The sender exceeded its own exchange rate. */
  RATE_LIMITED,
  /** The leader does not yet have the map version that the viewer or the shard has used. */
  MAP_BEHIND,
  /** The list is postponed until the leader has heard the sources. A current list stays valid. */
  DEFERRED,
  /** No live source with a free slot holds the pieces. */
  NO_SOURCE,
  /** The operator has withdrawn the title. */
  TITLE_WITHDRAWN,
  /** The exchange contradicts the sender's role or exceeds a limit. */
  INVALID,
  /** The exchange has a demand, and no valid access pass of its sender for that title. */
  NOT_GRANTED,
  /** This replica has known no leader for longer than an election takes. */
  NO_QUORUM,
  /**
   * No failure: for lack of a peer or a server, the viewer is to use its origin for the retry time.
   */
  USE_ORIGIN;

  /** Returns whether the exchange has not reached a leader, and is still pending. */
  public boolean isFromNonLeader() {
    return this == NOT_LEADER || this == NO_QUORUM;
  }
}
