package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.sowatch.replication.ReplicationException;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a restarted replica out of Raft until that is safe. It only ever opens further:
 *
 * <ol>
 *   <li>Without {@link RecoveryRule.Bounds}, the replica takes part in nothing.
 *   <li>With them, it follows a leader of at least that term, and votes as if it held that log.
 *   <li>Once it does hold that log, it is recovered and may be a candidate.
 * </ol>
 */
final class RecoveryGate {
  private final Set<Integer> contactIds = ConcurrentHashMap.newKeySet();
  private volatile RecoveryRule.@Nullable Bounds bounds;
  private volatile boolean isRecovered;

  void checkTermKnown() {
    if (bounds == null) {
      throw new ReplicationException("the replica has not yet heard from all members");
    }
  }

  void checkRecovered() {
    if (!isRecovered) {
      throw new ReplicationException("the replica is recovering");
    }
  }

  boolean isRecovered() {
    return isRecovered;
  }

  /** Returns whether JRaft may see {@code request}. It then applies its own rules too. */
  boolean isVoteAllowed(RequestVoteRequest request) {
    RecoveryRule.Bounds current = bounds;
    var candidateLogId = new LogId(request.getLastLogIndex(), request.getLastLogTerm());
    return current != null
        && request.getTerm() > current.term()
        && (isRecovered || candidateLogId.compareTo(current.logId()) >= 0);
  }

  /** Notes a node that runs the group: after a change of members, the disk may not name it. */
  void addContact(int nodeId) {
    if (!isRecovered) {
      contactIds.add(nodeId);
    }
  }

  Set<Integer> drainContacts() {
    Set<Integer> drained = new TreeSet<>(contactIds);
    contactIds.removeAll(drained);
    return drained;
  }

  RecoveryRule.@Nullable Bounds getBounds() {
    return bounds;
  }

  /** Call only after the replica's own term has reached that of {@code newBounds}. */
  void setBounds(RecoveryRule.Bounds newBounds) {
    bounds = newBounds;
  }

  void markRecovered() {
    isRecovered = true;
  }
}
