package com.sowatch.replication;

import java.util.List;
import java.util.Objects;

/**
 * What one replica knows of its group.
 *
 * @param leaderId a node id or {@link Replica#NO_LEADER}
 * @param memberIds ascending; empty until a joining replica has received the log
 * @param downloadOffset the bytes received of the latest snapshot download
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
    Long downloadOffset,
    String detail) {
  public ReplicaStatus {
    downloadOffset = Objects.requireNonNullElse(downloadOffset, 0L); // 92c502a9 sends none.
  }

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
