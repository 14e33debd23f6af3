package com.sowatch.replication.raft;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.Message;
import com.sowatch.replication.ProposalCallback;
import com.sowatch.replication.Replica;
import com.sowatch.replication.ReplicaStatus;
import com.sowatch.replication.ReplicaStatus.Role;
import com.sowatch.replication.ReplicationException;
import com.sowatch.replication.SchedulingDelay;
import com.sowatch.replication.StateMachine;
import com.sowatch.replication.storage.ReplicaStorage;
import com.sowatch.replication.transport.Transport;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Assembles the parts of one replica and owns their life cycle. */
public final class RaftReplica implements Replica {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftReplica.class);

  private static final int RETRY_SECONDS = 2;

  private final String groupId;
  private final HostContext host;
  private final ReplicaStorage storage;
  private final Set<Integer> initialMemberIds;
  private final StateMachine stateMachine;
  private final MemberClient members;
  private final WatermarkGuard watermark;
  private final JraftNode node;
  private final RecoveryGate gate = new RecoveryGate();
  private final FailureDetector detector;
  private final PreVoteFilter preVotes;
  private final ElectionBackoff backoff;
  private final Quarantine quarantine;
  private final Snapshots snapshots;
  private final ReplicaRpcClient rpcClient;
  private final ApplyAdapter applier;
  private final ForkDetector forks;
  private final LostHistoryFilter lostHistories;
  private final Recovery recovery;
  private final GroupOperations operations;
  private final AtomicBoolean isIncarnationWritePending = new AtomicBoolean();
  private volatile CompletableFuture<Boolean> incarnationWrite =
      CompletableFuture.completedFuture(true);
  private volatile boolean isStopped;

  private interface BlockingAction {
    void run() throws InterruptedException;
  }

  /** Takes ownership of {@code storage}. */
  public RaftReplica(
      String groupId,
      HostContext host,
      ReplicaStorage storage,
      Set<Integer> initialMemberIds,
      StateMachine stateMachine) {
    int selfId = host.settings().nodeId();
    members = new MemberClient(groupId, host.transport());
    Optional.ofNullable(storage.getIncarnationFile().getInitialContent())
        .ifPresent(members.getIncarnations()::mergeEntries);
    watermark = new WatermarkGuard(selfId, storage.getWatermark(), members.getIncarnations());
    members
        .getIncarnations()
        .setListener(() -> {
          watermark.recordIncarnations();
          scheduleIncarnationWrite();
        });
    this.groupId = groupId;
    this.host = host;
    this.storage = storage;
    this.stateMachine = stateMachine;
    this.initialMemberIds = Set.copyOf(initialMemberIds);
    node = new JraftNode(groupId, host, storage);
    Duration timeout = host.settings().electionTimeout();
    detector =
        new FailureDetector(
            timeout,
            nodeId -> host.transport().probePort(nodeId, timeout.dividedBy(5)),
            node::expireLeader,
            SchedulingDelay.PROCESS::getTimeoutExtension,
            System::nanoTime);
    preVotes = new PreVoteFilter(selfId, timeout, detector, System::nanoTime);
    backoff =
        new ElectionBackoff(timeout, host.logWriter()::getBatchDuration, node::setVoteTimeout);
    quarantine = new Quarantine(node, host.workers());
    snapshots = new Snapshots(host, node, storage.getSnapshots(), quarantine);
    rpcClient = new ReplicaRpcClient(host, gate, preVotes, backoff, snapshots, members);
    forks = new ForkDetector(selfId, node, storage, members);
    applier =
        new ApplyAdapter(host, node, stateMachine, snapshots, quarantine, this::checkFollowers);
    lostHistories = new LostHistoryFilter(selfId, node, members, host.workers());
    recovery =
        new Recovery(selfId, node, gate, members, lostHistories, watermark, this.initialMemberIds);
    var catchUp = new CatchUp(node, snapshots, host.workers());
    operations =
        new GroupOperations(selfId, node, members, forks, catchUp, applier::getLeaderId, timeout);
    storage.setFailureHandler(failure -> {
      node.destroyCurrentReplicator();
      quarantine.enter("storage failure", failure);
    });
    // The only member of a group sends no request that the gate could stop.
    storage.setVoteFilter(peer ->
        initialMemberIds.size() == 1 || gate.isRecovered() || !peer.equals(Peers.toPeer(selfId)));
    storage.setReaderDetector(node::hasLockedReplicator);
  }

  /**
   * Restores the snapshot.
   *
   * @param mayCreateGroup false if the group is known to exist
   */
  public void start(boolean mayCreateGroup) {
    boolean isFounder = mayCreateGroup && initialMemberIds.contains(host.settings().nodeId());
    if (!node.start(
        isFounder ? initialMemberIds : Set.of(),
        applier,
        rpcClient,
        failure -> quarantine.enter("JRaft failed", failure))) {
      stop();
      throw new ReplicationException(
          "cannot start group " + groupId + ": " + quarantine.getReason());
    }
    watermark.verifyDisk(node.getTerm(), node.getLastLogId());
    host.workers().execute(this::runTimers);
  }

  /** Waits for the apply thread to end, and closes the files. */
  public void stop() {
    isStopped = true;
    quarantine.disable();
    node.stop();
    storage.close();
  }

  @Override
  public void propose(byte[] entry, long expectedTerm, ProposalCallback callback) {
    if (entry.length > MAX_ENTRY_BYTES) {
      throw new IllegalArgumentException(
          "an entry of " + entry.length + " bytes exceeds the limit of " + MAX_ENTRY_BYTES);
    }
    Leadership leadership = applier.getLeadership();
    if (leadership == null
        || leadership.getTerm() != expectedTerm
        || !leadership.submitProposal(entry, callback)) {
      callback.onCompletion(false);
    }
  }

  @Override
  public void stepDown(long term) {
    Leadership leadership = applier.getLeadership();
    if (leadership != null && leadership.getTerm() == term) {
      leadership.abort("the state machine asked to step down");
    }
  }

  @Override
  public int getLeaderId() {
    return applier.getLeaderId();
  }

  @Override
  public long getLeaderSilenceMs() {
    // With slow disks, the winner of an election takes seconds to commit its first entry.
    if (getNode().isLeader(false)) {
      return 0;
    }
    return TimeUnit.NANOSECONDS.toMillis(
        Math.min(applier.getNanosSinceLeadership(), detector.getSilenceNanos()));
  }

  @Override
  public long getQuorumAgeMs() {
    return rpcClient.getQuorumAgeMs(node.readVoterIds());
  }

  @Override
  public void setSuccessor(int nodeId) {
    preVotes.setSuccessor(nodeId);
    if (preVotes.isSuccessor()) {
      host.workers().execute(this::openConnections);
    }
  }

  @Override
  public boolean isQuarantined() {
    return quarantine.getReason() != null;
  }

  @Override
  public ReplicaStatus getStatus() {
    String failure = isStopped ? "the replica is stopped" : quarantine.getReason();
    if (failure != null) {
      return new ReplicaStatus(
          groupId, Role.QUARANTINED, getTerm(), NO_LEADER, List.of(), 0, 0, 0L, failure);
    }
    boolean isRecovered = gate.isRecovered();
    Role role = Role.FOLLOWER;
    if (applier.getLeadership() != null) {
      role = Role.LEADER;
    } else if (!isRecovered) {
      role = Role.RECOVERING;
    } else if (getNode().getNodeState() == State.STATE_CANDIDATE) {
      role = Role.CANDIDATE;
    }
    return new ReplicaStatus(
        groupId,
        role,
        getTerm(),
        getLeaderId(),
        List.copyOf(node.readVoterIds()),
        node.getLastLogId().getIndex(),
        node.getAppliedIndex(),
        rpcClient.getDownloadOffset(),
        role == Role.RECOVERING ? recovery.getDetail() : "");
  }

  @Override
  public CompletableFuture<Void> changeMembers(Set<Integer> memberIds, Duration timeout) {
    Set<Integer> newIds = new TreeSet<>(memberIds);
    return runOperation(() -> {
      if (initialMemberIds.size() == 1 && !newIds.equals(initialMemberIds)) {
        // With an emptied disk, the founder would create the group again and lead it alone.
        throw new ReplicationException("a group created with one member cannot change members");
      }
      operations.changeMembers(newIds, timeout);
    });
  }

  @Override
  public CompletableFuture<Void> transferLeadership(int nodeId) {
    return runOperation(() -> operations.transferLeadership(nodeId, stateMachine));
  }

  @Override
  public CompletableFuture<Void> forceRecovery(Set<Integer> memberIds) {
    Set<Integer> survivorIds = new TreeSet<>(memberIds);
    return runOperation(() -> operations.forceRecovery(survivorIds));
  }

  @Override
  public void confirmHosts(Set<Integer> hostIds) {
    recovery.confirmHosts(hostIds);
  }

  /** Prepares this replica to lead. May wait for the node's lock. */
  void openConnections() {
    members.openConnections(Peers.toNodeIds(node.getConfiguration().listPeers()));
  }

  NodeImpl getNode() {
    return node.getNode();
  }

  ReplicaStorage getStorage() {
    return storage;
  }

  MemberClient getMembers() {
    return members;
  }

  /** Completes once the incarnations that are known now are durable, which may be never. */
  CompletableFuture<Boolean> getIncarnationWrite() {
    return incarnationWrite;
  }

  /** No thread waits for the disk, which may be slow or full. */
  private void scheduleIncarnationWrite() {
    if (!isIncarnationWritePending.getAndSet(true)) {
      incarnationWrite = new CompletableFuture<>();
      host.workers().execute(this::storeIncarnations);
    }
  }

  private void storeIncarnations() {
    var write = new AtomicReference<>(new CompletableFuture<Boolean>());
    try {
      storage
          .getIncarnationFile()
          .writeContent(() -> {
            write.set(incarnationWrite);
            isIncarnationWritePending.set(false);
            return members.getIncarnations().encodeEntries();
          });
      requireNonNull(write.get()).complete(true);
    } catch (IOException e) {
      LOGGER.warn("Group {}: cannot store the superseded incarnations: {}", groupId, e.toString());
      if (!isIncarnationWritePending.getAndSet(true)) {
        CompletableFuture.delayedExecutor(RETRY_SECONDS, TimeUnit.SECONDS, host.workers())
            .execute(this::storeIncarnations);
      }
    }
  }

  void endIncarnation(long incarnation) {
    if (incarnation == members.getIncarnations().getOwnIncarnation()) {
      watermark.markSuperseded();
      quarantine.enter(
          "superseded", new ReplicationException("another replica has run with this node id"));
    }
  }

  LostHistoryFilter getLostHistoryFilter() {
    return lostHistories;
  }

  ForkDetector getForkDetector() {
    return forks;
  }

  void discardForkedData(long incarnation) {
    if (incarnation != members.getIncarnations().getOwnIncarnation()) {
      return; // The verdict is about an earlier start.
    }
    try {
      storage.markForked();
      quarantine.enter("the log is of another history than the leader's", null);
    } catch (IOException e) {
      quarantine.enter("cannot mark the log as forked", e);
    }
  }

  /** A replica of another history can win an election before any leader has checked it. */
  private void checkFollowers(long term) {
    for (int nodeId : node.readVoterIds()) {
      if (nodeId != host.settings().nodeId()) {
        host.workers().execute(() -> checkFollower(nodeId, term));
      }
    }
  }

  private void checkFollower(int nodeId, long term) {
    try {
      forks.checkReplica(nodeId, term);
    } catch (ReplicationException e) {
      LOGGER.debug("Group {}: the check of node {} failed: {}", groupId, nodeId, e.getMessage());
      if (!isStopped
          && getTerm() == term
          && getNode().isLeader(false)
          && node.readVoterIds().contains(nodeId)) {
        CompletableFuture.delayedExecutor(RETRY_SECONDS, TimeUnit.SECONDS, host.workers())
            .execute(() -> checkFollower(nodeId, term));
      }
    }
  }

  ElectionBackoff getBackoff() {
    return backoff;
  }

  RecoveryGate getGate() {
    return gate;
  }

  long getTerm() {
    return node.getTerm();
  }

  /** Never blocks. */
  boolean hasVoter(int nodeId) {
    return node.readVoterIds().contains(nodeId);
  }

  /** Never blocks. */
  boolean isLeaderWithout(int nodeId) {
    return applier.getLeadership() != null && !hasVoter(nodeId);
  }

  boolean isLockHeld() {
    return node.isLockHeld();
  }

  void recordLeaderContact(int leaderId, long term) {
    detector.recordContact(leaderId, term);
  }

  AppendEntriesRequest trimAppliedPrefix(AppendEntriesRequest request) {
    return AppliedPrefix.trimEntries(request, node.getFirstLogIndex(), node.getAppliedIndex());
  }

  InstallSnapshotRequest trimAppliedPrefix(InstallSnapshotRequest request) {
    return AppliedPrefix.trimSnapshot(request, node.getAppliedIndex());
  }

  Message handleVote(RequestVoteRequest request) {
    Message response = getNode().handleRequestVoteRequest(request);
    if (response instanceof RequestVoteResponse vote && vote.getGranted()) {
      preVotes.recordGrantedVote();
    }
    return response;
  }

  /** JRaft would let a leader grant the pre-vote of a follower that has just resumed. */
  boolean allowPreVote(int candidateId, RequestVoteRequest request) {
    return !getNode().isLeader(false)
        && preVotes.allowInbound(candidateId, request, node.getLastLogId());
  }

  /**
   * JRaft refuses the pre-vote of a node that the local log does not name. After the loss of a
   * disk, that can be the only other voter. Its better log may have later members, so it gets the
   * pre-vote once no leader is left. The vote itself is still JRaft's decision.
   */
  boolean isUnknownCandidateElectable(int candidateId, RequestVoteRequest request) {
    var candidateLogId = new LogId(request.getLastLogIndex(), request.getLastLogTerm());
    return !node.getConfiguration().contains(Peers.toPeer(candidateId))
        && request.getTerm() >= getTerm()
        && candidateLogId.compareTo(node.getLastLogId()) > 0
        && detector.confirmFailure();
  }

  void checkRunning() {
    String failure = isStopped ? "stopped" : quarantine.getReason();
    if (failure != null) {
      throw new ReplicationException("the replica of group " + groupId + " is down: " + failure);
    }
  }

  MemberState readMemberState() {
    // In this order, the members and the term are at least as recent as the log.
    LogId lastLogId = node.getLastLogId();
    Set<Integer> memberIds = Peers.toNodeIds(node.getConfiguration().listPeers());
    return new MemberState(getTerm(), lastLogId, gate.isRecovered(), memberIds);
  }

  void forceMembers(Set<Integer> memberIds) {
    LOGGER.warn("Group {}: forcing the members to {}", groupId, memberIds);
    ConfigurationEntry current = node.getConfiguration();
    if (!current.isStable()) {
      // JRaft ignores a reset to the new half of an unfinished change, so first leave that change.
      Configuration detour = new Configuration(current.listPeers());
      detour.addPeer(Peers.toPeer(Collections.max(Peers.toNodeIds(detour.getPeers())) + 1));
      GroupOperations.checkStatus(getNode().resetPeers(detour));
    }
    GroupOperations.checkStatus(getNode().resetPeers(Peers.toConfiguration(memberIds)));
    recovery.confirmHosts(memberIds);
  }

  private void runTimers() {
    BooleanSupplier isRunning = () -> !isStopped && quarantine.getReason() == null;
    try {
      if (isSoleSurvivor()) {
        node.suspendElections(); // Each refused election would raise the term.
      }
      recovery.runUntilRecovered(isRunning);
      if (isSoleSurvivor()) {
        node.expireLeader(getTerm());
      }
      new ElectionTimer(node, detector, backoff, host.settings().electionTimeout())
          .runUntilStopped(isRunning);
    } catch (InterruptedException | RuntimeException e) {
      quarantine.enter("the recovery or the election timer failed", e);
    }
  }

  /** Returns whether this replica is the only member of a group that may have had others. */
  private boolean isSoleSurvivor() {
    return initialMemberIds.size() != 1
        && Peers.toNodeIds(node.getConfiguration().listPeers())
            .equals(Set.of(host.settings().nodeId()));
  }

  private CompletableFuture<Void> runOperation(BlockingAction action) {
    var result = new CompletableFuture<Void>();
    Runnable task =
        () -> {
          try {
            checkRunning();
            action.run();
            result.complete(null);
          } catch (InterruptedException | RuntimeException e) {
            result.completeExceptionally(new ReplicationException(Transport.describeFailure(e), e));
          }
        };
    try {
      host.workers().execute(task);
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(new ReplicationException("the host is closed", e));
    }
    return result;
  }
}
