package com.sowatch.replication;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * This node's replica of one group. Methods may be called from any thread. Futures fail with {@link
 * ReplicationException}.
 */
public interface Replica {
  /** The result of {@link #getLeaderId} while no leader is known. */
  int NO_LEADER = -1;

  /** The largest entry that {@link #propose} accepts. */
  int MAX_ENTRY_BYTES = 4 << 20;

  /**
   * Appends {@code entry} to the log without blocking. The entries of one term commit in call order
   * and without a gap: a failed proposal ends the leadership, so no later one of that term commits.
   * A leadership with more than 1,024 entries or 64 MiB pending ends too.
   *
   * @param entry from 0 to {@link #MAX_ENTRY_BYTES} bytes, not to be modified afterwards
   * @param expectedTerm the argument of {@link StateMachine#onLeaderStart}
   * @param callback called exactly once
   */
  void propose(byte[] entry, long expectedTerm, ProposalCallback callback);

  /**
   * Ends the leadership of {@code term} without blocking, if this replica still holds it. The node
   * may be elected again in a higher term.
   */
  void stepDown(long term);

  /** Returns the node id of the last known leader, or {@link #NO_LEADER}. One volatile read. */
  int getLeaderId();

  /**
   * Returns the time since this replica last heard from a leader, led or started; 0 from when it
   * wins an election. Takes no lock.
   */
  long getLeaderSilenceMs();

  /**
   * On a leader, returns how long ago a majority of the voters still followed it. No other leader
   * had committed an entry by then. Takes no lock.
   */
  long getQuorumAgeMs();

  /**
   * Names the member that should win the election if the leader fails, or {@link #NO_LEADER} for
   * none. Call it on every replica. Another member wins if the successor is down or behind.
   */
  void setSuccessor(int nodeId);

  /** Returns whether a failure has stopped this replica. Takes no lock. */
  boolean isQuarantined();

  /** Returns the status for operators. May wait for a lock, so avoid it on a serving thread. */
  ReplicaStatus getStatus();

  /**
   * Changes the members, on the leader only. Each added node must have started the group; it counts
   * toward the quorum once it has caught up. If that takes longer than {@code timeout}, the call
   * fails, and a call within another {@code timeout} resumes the transfer. If the change itself
   * takes that long, the leader steps down, which cancels it or leaves it to the next leader.
   */
  CompletableFuture<Void> changeMembers(Set<Integer> memberIds, Duration timeout);

  /** Transfers leadership, on the leader only. Completes when {@code nodeId} leads. */
  CompletableFuture<Void> transferLeadership(int nodeId);

  /**
   * Operator override for a group that cannot recover by itself: makes {@code memberIds} the
   * members and trusts their disks. Entries that only the omitted members hold are lost. Call it on
   * one of {@code memberIds}, and only when the omitted members are permanently down.
   */
  CompletableFuture<Void> forceRecovery(Set<Integer> memberIds);

  /**
   * Lets a restarted replica that is its group's only member lead, once all of {@code hostIds} have
   * answered and none has a later log. Without this call or {@link #forceRecovery} it waits, unless
   * the group was created with one member.
   *
   * @param hostIds includes every node that has a replica, as read from a quorum after this
   *     replica's start
   */
  void confirmHosts(Set<Integer> hostIds);
}
