package com.sowatch.replication.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.sowatch.replication.ReplicationException;
import com.sowatch.replication.storage.ReplicaStorage;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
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

  private final JraftNode node;
  private final ReplicaStorage storage;
  private final MemberClient members;

  ForkDetector(JraftNode node, ReplicaStorage storage, MemberClient members) {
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
    if (digest == null || !(isForked(digest, term) || hasForkedPrefix(nodeId, digest))) {
      return;
    }
    if (isCurrentLeader(term)) {
      members.discardReplica(nodeId, digest.incarnation());
    }
    throw new ReplicationException("the log of node " + nodeId + " is of another history");
  }

  /** Each condition is impossible in Raft, unless a later leader exists. */
  private boolean isForked(LogDigest digest, long term) {
    long ownTerm = node.getEntryTerm(digest.appliedIndex());
    return digest.lastEntryTerm() > term
        || digest.appliedIndex() > node.getLastLogId().getIndex()
        || (ownTerm != 0 && digest.appliedEntryTerm() != 0 && ownTerm != digest.appliedEntryTerm());
  }

  /**
   * Raft keeps all up to the last entry whose term matches, so the entries that end there count.
   */
  private boolean hasForkedPrefix(int nodeId, LogDigest lastDigest) {
    LogDigest digest = lastDigest;
    while (digest != null && !digest.entries().isEmpty()) {
      if (digest.entries().entrySet().stream()
          .anyMatch(each -> hasOtherData(each.getKey(), each.getValue()))) {
        return true;
      }
      long lastIndex = Collections.max(digest.entries().keySet());
      long firstIndex = Collections.min(digest.entries().keySet());
      if (hasEqualTerm(digest, lastIndex) || firstIndex <= node.getFirstLogIndex()) {
        return false;
      }
      digest = members.fetchDigest(nodeId, findLastMatch(digest).orElse(firstIndex - 1));
    }
    return false;
  }

  private Optional<Long> findLastMatch(LogDigest digest) {
    return digest.entries().keySet().stream()
        .filter(index -> hasEqualTerm(digest, index))
        .max(Long::compare);
  }

  private boolean hasEqualTerm(LogDigest digest, long index) {
    return requireNonNull(digest.entries().get(index)).term() == node.getEntryTerm(index);
  }

  private boolean hasOtherData(long index, LogDigest.Entry entry) {
    LogDigest.Entry own = readEntry(index);
    return own != null && own.term() == entry.term() && own.checksum() != entry.checksum();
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
