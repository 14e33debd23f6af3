package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import java.util.List;

/**
 * Removes from a leader's request what this replica has already applied.
 *
 * <p>Applied entries are committed, so they equal the leader's. JRaft 1.4.1 still refuses a
 * snapshot of them, and entries that follow a compacted one. A refusal only moves the leader
 * further back, so it would repeat the request for ever. The rewritten request still passes through
 * JRaft, which checks its term. See journal/catch-up-races.md.
 */
final class AppliedPrefix {
  private AppliedPrefix() {}

  /** Leaves {@code request} as it is if the log still holds the entry that precedes it. */
  static AppendEntriesRequest trimEntries(
      AppendEntriesRequest request, long firstLogIndex, long appliedIndex) {
    long previousIndex = request.getPrevLogIndex();
    if (previousIndex >= firstLogIndex || previousIndex >= appliedIndex) {
      return request;
    }
    List<EntryMeta> entries = request.getEntriesList();
    AppendEntriesRequest.Builder trimmed = request.toBuilder().clearEntries();
    if (previousIndex + entries.size() <= appliedIndex) {
      // Index 0 matches every log.
      return trimmed.clearData().setPrevLogIndex(0).setPrevLogTerm(0).build();
    }
    int appliedCount = (int) (appliedIndex - previousIndex);
    List<EntryMeta> applied = entries.subList(0, appliedCount);
    int appliedBytes = (int) applied.stream().mapToLong(EntryMeta::getDataLen).sum();
    return trimmed
        .setPrevLogIndex(appliedIndex)
        .setPrevLogTerm(applied.getLast().getTerm())
        .addAllEntries(entries.subList(appliedCount, entries.size()))
        .setData(request.getData().substring(appliedBytes))
        .build();
  }

  /** JRaft acknowledges a snapshot at index 0 without downloading it. */
  static InstallSnapshotRequest trimSnapshot(InstallSnapshotRequest request, long appliedIndex) {
    if (request.getMeta().getLastIncludedIndex() > appliedIndex) {
      return request;
    }
    return request.toBuilder()
        .setMeta(request.getMeta().toBuilder().setLastIncludedIndex(0))
        .build();
  }
}
