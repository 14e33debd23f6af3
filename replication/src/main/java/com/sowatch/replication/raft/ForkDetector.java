package com.sowatch.replication.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.sowatch.replication.ReplicationException;
import com.sowatch.replication.storage.ReplicaStorage;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Lets a leader find and discard replicas of another history. When the disks of all voters are
 * rolled back, they reuse terms and indexes, so Raft takes a returning replica's entries for its
 * own. See journal/bugs/forked-shard-log.md. Blocks.
 */
final class ForkDetector {
  /** Histories do not converge again, so the last entries of equal terms show any fork. */
  private static final int COMPARED_ENTRY_COUNT = 64;

  private final int selfId;
  private final JraftNode node;
  private final ReplicaStorage storage;
  private final MemberClient members;

  ForkDetector(int selfId, JraftNode node, ReplicaStorage storage, MemberClient members) {
    this.selfId = selfId;
    this.node = node;
    this.storage = storage;
    this.members = members;
  }

  /** Describes the last entries up to {@code maxIndex}. */
  LogDigest readDigest(long maxIndex) {
    // First, so that the entries that are read up to this index are the applied ones.
    long appliedIndex = node.getAppliedIndex();
    long lastIndex = Math.min(maxIndex, storage.getLastLogIndex());
    Map<Long, LogDigest.Entry> entries = new TreeMap<>();
    for (long index = lastIndex; index > lastIndex - COMPARED_ENTRY_COUNT; index--) {
      LogDigest.Entry entry = readEntry(index);
      if (entry != null) {
        entries.put(index, entry);
      }
    }
    return new LogDigest(
        members.getIncarnations().getOwnIncarnation(),
        appliedIndex,
        node.getEntryTerm(appliedIndex),
        node.getLastLogId().getTerm(),
        entries);
  }

  /**
   * Makes {@code nodeId} discard its replica if that is of another history than the leader of
   * {@code term}, which is this replica.
   *
   * @throws ReplicationException if the replica is of another history, or did not answer
   */
  void checkReplica(int nodeId, long term) {
    LogDigest digest = members.fetchDigest(nodeId, storage.getLastLogIndex());
    if (digest == null) {
      return;
    }
    long lastCommonIndex = digest.entries().keySet().stream().max(Long::compare).orElse(0L);
    if (!isForked(digest, term) && findContradiction(nodeId, selfId, lastCommonIndex) == null) {
      return;
    }
    if (isCurrentLeader(term)) {
      members.discardReplica(nodeId, digest.incarnation());
    }
    throw new ReplicationException("the log of node " + nodeId + " is of another history");
  }

  /**
   * Makes {@code nodeId} discard its replica, and returns true, if its log contradicts that of a
   * survivor that does not name it as a member. Only such a survivor can have gone on after a
   * rollback. Two replicas never discard each other.
   */
  boolean discardLostHistory(int nodeId, Map<Integer, MemberState> states) {
    MemberState state = requireNonNull(states.get(nodeId));
    for (Map.Entry<Integer, MemberState> each : states.entrySet()) {
      Set<Integer> voterIds = each.getValue().memberIds();
      if (voterIds.contains(each.getKey())
          && !voterIds.contains(nodeId)
          && state.memberIds().containsAll(voterIds)) {
        long index = Math.min(state.lastLogId().getIndex(), each.getValue().lastLogId().getIndex());
        LogDigest digest = findContradiction(nodeId, each.getKey(), index);
        if (digest != null) {
          members.discardReplica(nodeId, digest.incarnation());
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns entries of {@code nodeId} up to {@code maxIndex} that contradict those of {@code
   * otherId}, or null. Raft keeps all up to the last entry whose term matches, so the comparison
   * goes back until a whole digest is equal.
   */
  private @Nullable LogDigest findContradiction(int nodeId, int otherId, long maxIndex) {
    for (long index = maxIndex; index > 0; index -= COMPARED_ENTRY_COUNT) {
      LogDigest digest = members.fetchDigest(nodeId, index);
      LogDigest other = members.fetchDigest(otherId, index);
      if (digest == null || other == null) {
        return null;
      }
      if (digest.contradicts(other)) {
        return digest;
      }
      if (digest.agreesWith(other)) {
        return null;
      }
    }
    return null;
  }

  /** Each condition is impossible in Raft, unless a later leader exists. */
  private boolean isForked(LogDigest digest, long term) {
    long ownTerm = node.getEntryTerm(digest.appliedIndex());
    return digest.lastEntryTerm() > term
        || digest.appliedIndex() > node.getLastLogId().getIndex()
        || (ownTerm != 0 && digest.appliedEntryTerm() != 0 && ownTerm != digest.appliedEntryTerm());
  }

  private boolean isCurrentLeader(long term) {
    Set<Integer> voterIds = node.readVoterIds();
    long followerCount =
        members.queryStates(voterIds).states().values().stream()
            .filter(state -> state.term() == term)
            .count();
    return followerCount > voterIds.size() / 2
        && node.getConfiguration().isStable()
        && node.getTerm() == term;
  }

  /** Returns null for an entry that is missing, or that JRaft is about to replace on the disk. */
  private LogDigest.@Nullable Entry readEntry(long index) {
    LogEntry entry = storage.readLogEntry(index);
    if (entry == null || entry.getId().getTerm() != node.getEntryTerm(index)) {
      return null;
    }
    var checksum = new CRC32C();
    if (entry.getData() != null) {
      checksum.update(entry.sliceData());
    }
    return new LogDigest.Entry(entry.getId().getTerm(), checksum.getValue());
  }
}
