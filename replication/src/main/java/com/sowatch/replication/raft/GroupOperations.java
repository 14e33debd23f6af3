package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.error.RaftError;
import com.sowatch.replication.ReplicationException;
import com.sowatch.replication.StateMachine;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/** An operator's changes to one group. Each checks first that the group will keep a quorum. */
final class GroupOperations {
  private static final Duration TRANSFER_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMillis(300);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration EMPTY_ENTRY_INTERVAL = Duration.ofMillis(200);

  /** JRaft gives an added node one election timeout to answer, which a busy one can miss. */
  private static final int MAX_CATCH_UP_ATTEMPTS = 10;

  private final int selfId;
  private final JraftNode jraftNode;
  private final NodeImpl node;
  private final MemberClient members;
  private final ForkDetector forks;
  private final CatchUp catchUp;
  private final IntSupplier leaderId;
  private final Duration electionTimeout;

  GroupOperations(
      int selfId,
      JraftNode jraftNode,
      MemberClient members,
      ForkDetector forks,
      CatchUp catchUp,
      IntSupplier leaderId,
      Duration electionTimeout) {
    this.electionTimeout = electionTimeout;
    this.selfId = selfId;
    this.jraftNode = jraftNode;
    this.node = jraftNode.getNode();
    this.members = members;
    this.forks = forks;
    this.catchUp = catchUp;
    this.leaderId = leaderId;
  }

  void changeMembers(Set<Integer> memberIds, Duration timeout) throws InterruptedException {
    long term = jraftNode.getTerm();
    checkLeader();
    Set<Integer> currentIds = Peers.toNodeIds(node.getCurrentConf().getPeers());
    MemberClient.Survey survey = members.queryStates(memberIds);
    Set<Integer> addedIds = new TreeSet<>(memberIds);
    addedIds.removeAll(currentIds);
    long minLastIndex = Long.MAX_VALUE;
    for (int nodeId : addedIds) {
      minLastIndex = Math.min(minLastIndex, survey.requireState(nodeId).lastLogId().getIndex());
      forks.checkReplica(nodeId, term);
    }
    if (survey.states().size() <= memberIds.size() / 2) {
      throw new ReplicationException(
          "members " + memberIds + " would have no quorum: " + survey.failures().values());
    }
    catchUp.awaitNodes(addedIds, minLastIndex, term, timeout);
    List<String> failures = members.shareIncarnations(survey.states().keySet());
    if (!failures.isEmpty()) {
      throw new ReplicationException("cannot share the known incarnations: " + failures);
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    Status status;
    int attemptCount = 0;
    do {
      status = changePeers(memberIds, deadlineNanos);
    } while (status.getRaftError() == RaftError.ECATCHUP && ++attemptCount < MAX_CATCH_UP_ATTEMPTS);
    checkStatus(status);
    // For the replicas that have started meanwhile. The change stands if this fails.
    var _ = members.shareIncarnations(survey.states().keySet());
  }

  void transferLeadership(int nodeId, StateMachine stateMachine) throws InterruptedException {
    checkLeader();
    checkTransferTarget(nodeId);
    if (nodeId != selfId) {
      members.prepareToLead(nodeId);
      stateMachine
          .prepareTransfer()
          .handle((_, _) -> true)
          .completeOnTimeout(false, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
    checkStatus(node.transferLeadershipTo(Peers.toPeer(nodeId)));
    long deadlineNanos = System.nanoTime() + TRANSFER_TIMEOUT.toNanos();
    while (leaderId.getAsInt() != nodeId) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new ReplicationException("node " + nodeId + " did not become the leader");
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Once each survivor names only the survivors, the ordinary recovery elects their best log. */
  void forceRecovery(Set<Integer> memberIds) {
    if (!memberIds.contains(selfId)) {
      throw new ReplicationException("members " + memberIds + " must include node " + selfId);
    }
    MemberClient.Survey survey = members.queryStates(memberIds);
    memberIds.forEach(survey::requireState);
    Set<Integer> survivorIds = new TreeSet<>(memberIds);
    survivorIds.removeIf(nodeId -> forks.discardLostHistory(nodeId, survey.states()));
    survivorIds.forEach(nodeId -> members.forceMembers(nodeId, survivorIds));
  }

  static void checkStatus(Status status) {
    if (!status.isOk()) {
      throw new ReplicationException(status.getErrorMsg());
    }
  }

  /**
   * JRaft 1.4.1 tests whether an added node has caught up only when that node acknowledges entries,
   * and waits for as long as it answers heartbeats. So an idle group needs entries, and a deadline.
   */
  private Status changePeers(Set<Integer> memberIds, long deadlineNanos)
      throws InterruptedException {
    long term = jraftNode.getTerm();
    var results = new ArrayBlockingQueue<Status>(1);
    node.changePeers(Peers.toConfiguration(memberIds), results::offer);
    while (true) {
      Status status = results.poll(EMPTY_ENTRY_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
      if (status != null) {
        return status;
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        String problem = "the change to members " + memberIds + " timed out";
        jraftNode.stepDown(term, problem);
        throw new ReplicationException(problem);
      }
      node.apply(Leadership.createIgnoredTask(term));
    }
  }

  private void checkTransferTarget(int nodeId) {
    long startNanos = System.nanoTime();
    if (!members.queryStates(Set.of(nodeId)).requireState(nodeId).isRecovered()) {
      throw new ReplicationException("node " + nodeId + " is recovering");
    }
    // Its votes would arrive too late. If every follower is slow, the delay is this node's.
    if (exceedsElectionTimeout(startNanos) && hasFastFollower(nodeId)) {
      throw new ReplicationException(
          "the round trip to node " + nodeId + " exceeds the election timeout");
    }
  }

  private boolean hasFastFollower(int excludedId) {
    return jraftNode.readVoterIds().stream()
        .filter(id -> id != selfId && id != excludedId)
        .anyMatch(id -> {
          long startNanos = System.nanoTime();
          return members.queryStates(Set.of(id)).failures().isEmpty()
              && !exceedsElectionTimeout(startNanos);
        });
  }

  private boolean exceedsElectionTimeout(long startNanos) {
    return System.nanoTime() - startNanos > electionTimeout.toNanos();
  }

  private void checkLeader() {
    if (leaderId.getAsInt() != selfId) {
      throw new ReplicationException(
          "node " + selfId + " does not lead group " + node.getGroupId());
    }
  }
}
