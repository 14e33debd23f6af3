package com.sowatch.replication.raft;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.StateMachine;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.util.ThreadId;
import com.alipay.sofa.jraft.util.concurrent.DefaultFixedThreadsExecutorGroup;
import com.sowatch.replication.internal.JraftInternals;
import com.sowatch.replication.storage.ReplicaStorage;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.function.Consumer;

/** Configures a JRaft node, and exposes the state that its public API does not. */
final class JraftNode {
  private static final int HEARTBEATS_PER_ELECTION_TIMEOUT = 4;

  /** Bounds a healthy leader's quorum age, which callers compare with fixed limits. */
  static final int MAX_HEARTBEAT_INTERVAL_MILLIS = 500;

  /** An added node becomes a voter once it lacks at most this many entries. */
  static final int MAX_CATCH_UP_LAG_ENTRIES = Leadership.MAX_PENDING_ENTRIES / 10;

  private static final int MAX_LOCK_WAIT_MILLIS = 5;

  private final NodeImpl node;
  private final HostContext host;
  private final ReplicaStorage storage;

  JraftNode(String groupId, HostContext host, ReplicaStorage storage) {
    this.node = new NodeImpl(groupId, Peers.toPeer(host.settings().nodeId()));
    this.host = host;
    this.storage = storage;
  }

  NodeImpl getNode() {
    return node;
  }

  /** Restores the snapshot and starts the timers. JRaft logs the cause if it returns false. */
  boolean start(
      Set<Integer> initialMemberIds,
      StateMachine fsm,
      ReplicaRpcClient rpcClient,
      Consumer<Throwable> failureHandler) {
    int timeoutMillis = Math.toIntExact(host.settings().electionTimeout().toMillis());
    NodeOptions options = new TransportRpcFactory.ReplicaOptions(rpcClient);
    options.setFsm(fsm);
    options.setInitialConf(Peers.toConfiguration(initialMemberIds));
    options.setServiceFactory(storage);
    options.setSnapshotUri("supplied by the service factory");
    options.setSnapshotIntervalSecs(0); // Snapshots counts bytes instead.
    options.setElectionTimeoutMs(timeoutMillis);
    options.setCatchupMargin(MAX_CATCH_UP_LAG_ENTRIES);
    options.setSharedTimerPool(true);
    options.setSharedElectionTimer(true);
    options.setSharedVoteTimer(true);
    options.setSharedStepDownTimer(true);
    options.setSharedSnapshotTimer(true);
    // ReplicaRpcClient picks the thread of each callback, so these two executors stay idle.
    options.setRpcProcessorThreadPoolSize(1);
    options.setAppendEntriesExecutors(
        new DefaultFixedThreadsExecutorGroup(new ExecutorService[] {host.workers()}));

    RaftOptions raftOptions = options.getRaftOptions();
    raftOptions.setMaxElectionDelayMs(timeoutMillis / 5);
    raftOptions.setElectionHeartbeatFactor(computeHeartbeatFactor(timeoutMillis));
    raftOptions.setDisruptorBufferSize(2 * Leadership.MAX_PENDING_ENTRIES);
    raftOptions.setMaxLogsInMemoryBytes(2L * Leadership.MAX_PENDING_BYTES);
    // An append for each tick of a second, which a commit takes on a slow disk.
    raftOptions.setMaxReplicatorInflightMsgs(64);
    raftOptions.setMaxByteCountPerRpc(1 << 20);

    // RaftRequestRouter does the routing. JRaft's JVM-wide registry would only forbid two clusters
    // in one JVM, so the node leaves it at once.
    NodeManager registry = NodeManager.getInstance();
    synchronized (registry) {
      GroupExecutor.registerGroup(node.getGroupId());
      registry.addAddress(node.getServerId().getEndpoint());
      if (!node.init(options)) {
        return false;
      }
      registry.remove(node);
    }
    host.logWriter().addLog(JraftInternals.detachLogQueue(node), storage, failureHandler);
    ProposalDispatcher.start(host, node, failureHandler);
    JraftInternals.stopReadScanner(node);
    JraftInternals.replaceSnapshotExecutor(node, TermBoundSnapshotExecutor::new);
    return true;
  }

  /** Waits for every thread of the node to end. */
  void stop() {
    node.shutdown();
    try {
      node.join();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  long getTerm() {
    return storage.getTerm();
  }

  /** Includes entries that are not yet durable: a follower may already have acknowledged them. */
  LogId getLastLogId() {
    return JraftInternals.getLogManager(node).getLastLogId(false).copy();
  }

  /** Returns 0 if neither the log nor the snapshot ends with or holds {@code index}. */
  long getEntryTerm(long index) {
    return JraftInternals.getLogManager(node).getTerm(index);
  }

  long getSnapshotIndex() {
    return JraftInternals.getSnapshotExecutor(node).getLastSnapshotIndex();
  }

  long getFirstLogIndex() {
    return JraftInternals.getLogManager(node).getFirstLogIndex();
  }

  /** Unlike the public accessor, this does not throw once the node has failed or stopped. */
  long getAppliedIndex() {
    return JraftInternals.getFsmCaller(node).getLastAppliedIndex();
  }

  /** Returns the latest members in the log, committed or not. */
  ConfigurationEntry getConfiguration() {
    return JraftInternals.getConfiguration(node);
  }

  /** Never blocks. During a change, these are the new voters. */
  Set<Integer> readVoterIds() {
    return Peers.toNodeIds(JraftInternals.readVoters(node));
  }

  /** Returns the number of heartbeats in each election timeout. */
  static int computeHeartbeatFactor(int timeoutMillis) {
    return Math.max(
        HEARTBEATS_PER_ELECTION_TIMEOUT,
        Math.ceilDiv(timeoutMillis, MAX_HEARTBEAT_INTERVAL_MILLIS));
  }

  /** Becomes a follower in {@code term}, unless the current term is higher. */
  void stepDown(long term, String reason) {
    JraftInternals.increaseTerm(node, term, new Status(RaftError.EPERM, "%s", reason));
  }

  /** Returns whether a replicator may be reading the log, which it does only under its lock. */
  boolean hasLockedReplicator() {
    return JraftInternals.listReplicators(node).stream().anyMatch(ThreadId::isLocked);
  }

  /**
   * Ends the replicator whose lock the calling thread holds, if any. After a failed read, JRaft
   * 1.4.1 throws without releasing that lock, and the node could neither step down nor stop.
   */
  void destroyCurrentReplicator() {
    JraftInternals.listReplicators(node).stream()
        .filter(JraftInternals::isLockedByCurrentThread)
        .forEach(ThreadId::unlockAndDestroy);
  }

  void setVoteTimeout(Duration timeout) {
    JraftInternals.setVoteTimeout(node, Math.toIntExact(timeout.toMillis()));
  }

  /** Returns whether another thread holds the node's lock for longer than a computation takes. */
  boolean isLockHeld() {
    Lock lock = JraftInternals.getWriteLock(node);
    try {
      if (!lock.tryLock(MAX_LOCK_WAIT_MILLIS, TimeUnit.MILLISECONDS)) {
        return true;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return true;
    }
    lock.unlock();
    return false;
  }

  /** Runs {@code action} under the node's lock, unless this node does not lead {@code term}. */
  void runAsLeader(long term, Runnable action) {
    Lock lock = JraftInternals.getWriteLock(node);
    lock.lock();
    try {
      if (node.isLeader(false) && getTerm() == term) {
        action.run();
      }
    } finally {
      lock.unlock();
    }
  }

  boolean isFollower() {
    return node.getNodeState() == State.STATE_FOLLOWER;
  }

  /** Lets this replica send and grant pre-votes at once, unless a later term has begun. */
  void expireLeader(long term) {
    if (getTerm() == term) {
      JraftInternals.expireLeaderContact(node);
    }
  }

  /** Lasts until a leader calls, or until {@link #expireLeader}. */
  void suspendElections() {
    JraftInternals.suspendElections(node);
  }

  /** Sends pre-votes if the leader has expired. May wait for the disk. */
  void handleElectionTimeout() {
    JraftInternals.handleElectionTimeout(node);
  }
}
