package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.sowatch.replication.ReplicationException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;

/**
 * Keeps a replica of a lost history from being elected. After the disks of all voters were rolled
 * back, a node that they no longer name can have the best log, which lacks all that they have
 * acknowledged since. Thread-safe; blocks. See journal/bugs/forked-log.md.
 */
final class LostHistoryFilter {
  /** A silent member delays a verdict past the candidate's timeout, so its retries reuse that. */
  private static final long VERDICT_VALIDITY_NANOS = Duration.ofSeconds(5).toNanos();

  private record Verdict(LogId candidateLogId, long timeNanos, CompletableFuture<Boolean> isLost) {}

  private final int selfId;
  private final JraftNode node;
  private final MemberClient members;
  private final Executor workers;

  /** Guarded by this. */
  private final Map<Integer, Verdict> verdictsByNodeId = new HashMap<>();

  LostHistoryFilter(int selfId, JraftNode node, MemberClient members, Executor workers) {
    this.selfId = selfId;
    this.node = node;
    this.members = members;
    this.workers = workers;
  }

  /** Leaves only the term of each state that is of a lost history. */
  void clearLostLogs(Map<Integer, MemberState> states) {
    for (int nodeId : findLostNodeIds(states)) {
      states.computeIfPresent(
          nodeId, (_, state) -> new MemberState(state.term(), new LogId(0, 0), false, Set.of()));
    }
  }

  boolean isLostCandidate(int candidateId, RequestVoteRequest request) {
    var logId = new LogId(request.getLastLogIndex(), request.getLastLogTerm());
    return !node.getConfiguration().contains(Peers.toPeer(candidateId))
        && logId.compareTo(node.getLastLogId()) > 0
        && requestVerdict(candidateId, logId).join();
  }

  private synchronized CompletableFuture<Boolean> requestVerdict(int candidateId, LogId logId) {
    long nowNanos = System.nanoTime();
    Verdict verdict = verdictsByNodeId.get(candidateId);
    if (verdict == null
        || !verdict.candidateLogId.equals(logId)
        || nowNanos - verdict.timeNanos > VERDICT_VALIDITY_NANOS) {
      verdict =
          new Verdict(
              logId,
              nowNanos,
              CompletableFuture.supplyAsync(() -> checkCandidate(candidateId, logId), workers));
      verdictsByNodeId.put(candidateId, verdict);
    }
    return verdict.isLost;
  }

  private boolean checkCandidate(int candidateId, LogId logId) {
    Map<Integer, MemberState> states =
        members.queryStates(Peers.toNodeIds(node.getConfiguration().listPeers())).states();
    states.put(candidateId, new MemberState(0, logId, false, Set.of(selfId)));
    return findLostNodeIds(states).contains(candidateId);
  }

  private Set<Integer> findLostNodeIds(Map<Integer, MemberState> states) {
    Set<Integer> memberIds = RecoveryRule.findConfirmedMemberIds(selfId, states);
    if (memberIds.isEmpty()) {
      return Set.of();
    }
    Map.Entry<Integer, MemberState> best =
        states.entrySet().stream()
            .filter(each -> memberIds.contains(each.getKey()))
            .max(Comparator.comparing(each -> each.getValue().lastLogId()))
            .orElseThrow();
    LogId bestLogId = best.getValue().lastLogId();
    return states.entrySet().stream()
        .filter(each ->
            each.getValue().lastLogId().compareTo(bestLogId) > 0
                && each.getValue().memberIds().contains(selfId)
                && !extendsLog(each.getKey(), best.getKey(), bestLogId.getIndex()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  /** Returns whether {@code nodeId} provably has the log of {@code memberId} up to the index. */
  private boolean extendsLog(int nodeId, int memberId, long lastIndex) {
    try {
      LogDigest digest = members.fetchDigest(nodeId, lastIndex);
      LogDigest memberDigest = members.fetchDigest(memberId, lastIndex);
      return digest != null
          && memberDigest != null
          && digest.entries().containsKey(lastIndex)
          && memberDigest.entries().containsKey(lastIndex)
          && digest.agreesWith(memberDigest);
    } catch (ReplicationException _) {
      return false;
    }
  }
}
