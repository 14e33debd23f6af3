package com.sowatch.replication;

import java.util.List;

/**
 * What one replica knows of its group.
 *
 * @param leaderId a node id or {@link Replica#NO_LEADER}
 * @param memberIds ascending; empty until a joining replica has received the log
 * @param detail why the replica is recovering or quarantined; otherwise empty
 */
public record ReplicaStatus(
    String groupId,
    Role role,
    long term,
    int leaderId,
    List<Integer> memberIds,
    long lastLogIndex,
    long appliedIndex,
    String detail) {

  /** The part that a replica plays in its group. */
  public enum Role {
    LEADER,
    FOLLOWER,
    CANDIDATE,
    /** Restarted, and does not vote until it is known to hold every committed entry. */
    RECOVERING,
    /** Stopped by a storage or state machine failure. */
    QUARANTINED
  }
}
