package com.sowatch.replication.internal;

import static java.lang.invoke.MethodType.methodType;

import com.alipay.sofa.jraft.FSMCaller;
import com.alipay.sofa.jraft.ReadOnlyService;
import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.ReadOnlyServiceImpl;
import com.alipay.sofa.jraft.core.Replicator;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.storage.LogManager;
import com.alipay.sofa.jraft.storage.SnapshotExecutor;
import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotCopier;
import com.alipay.sofa.jraft.util.RepeatedTimer;
import com.alipay.sofa.jraft.util.ThreadId;
import com.alipay.sofa.jraft.util.Utils;
import com.lmax.disruptor.dsl.Disruptor;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.UnaryOperator;
import org.apache.commons.lang3.function.Failable;

/**
 * With {@link EventQueue}, the only class that uses non-public members of JRaft. It resolves each
 * by name and type when it is initialized, so an incompatible JRaft fails the start, not a later
 * recovery.
 */
public final class JraftInternals {
  private static final VarHandle FSM_CALLER =
      findField(NodeImpl.class, "fsmCaller", FSMCaller.class);
  private static final VarHandle LOG_MANAGER =
      findField(NodeImpl.class, "logManager", LogManager.class);
  private static final VarHandle LEADER_TIMESTAMP =
      findField(NodeImpl.class, "lastLeaderTimestamp", long.class);
  private static final VarHandle CONFIGURATION =
      findField(NodeImpl.class, "conf", ConfigurationEntry.class);
  private static final MethodHandle GET_CONFIGURATION =
      findMethod(NodeImpl.class, "getConf", methodType(ConfigurationEntry.class));
  private static final MethodHandle INCREASE_TERM =
      findMethod(
          NodeImpl.class, "increaseTermTo", methodType(void.class, long.class, Status.class));
  private static final MethodHandle HANDLE_ELECTION_TIMEOUT =
      findMethod(NodeImpl.class, "handleElectionTimeout", methodType(void.class));
  private static final VarHandle REPLICATOR_STATE =
      findField(Replicator.class, "state", Replicator.State.class);
  private static final VarHandle INFLIGHT_REQUESTS =
      findField(Replicator.class, "inflights", ArrayDeque.class);
  private static final VarHandle BLOCK_TIMER =
      findField(Replicator.class, "blockTimer", ScheduledFuture.class);
  private static final MethodHandle SET_STATE =
      findMethod(Replicator.class, "setState", methodType(void.class, Replicator.State.class));
  private static final MethodHandle SEND_PROBE =
      findMethod(Replicator.class, "sendProbeRequest", methodType(void.class));
  private static final VarHandle REPLICATOR_GROUP =
      findField(NodeImpl.class, "replicatorGroup", ReplicatorGroup.class);
  private static final VarHandle REPLICATOR_LOCK =
      findField(ThreadId.class, "lock", ReentrantLock.class);
  private static final VarHandle DOWNLOAD_FUTURE =
      findField(LocalSnapshotCopier.class, "future", Future.class);
  private static final VarHandle SNAPSHOT_EXECUTOR =
      findField(NodeImpl.class, "snapshotExecutor", SnapshotExecutor.class);
  private static final VarHandle VOTE_TIMER =
      findField(NodeImpl.class, "voteTimer", RepeatedTimer.class);
  private static final VarHandle TIMER_TIMEOUT =
      findField(RepeatedTimer.class, "timeoutMs", int.class);
  private static final VarHandle LOG_DISRUPTOR =
      findField(LogManagerImpl.class, "disruptor", Disruptor.class);
  private static final VarHandle LOG_EVENT_CLOSURE =
      findField(
          Failable.get(() -> Class.forName(LogManagerImpl.class.getName() + "$StableClosureEvent")),
          "done",
          LogManager.StableClosure.class);
  private static final Class<?> LAST_LOG_ID_CLOSURE =
      Failable.get(() -> Class.forName(LogManagerImpl.class.getName() + "$LastLogIdClosure"));
  private static final VarHandle PROPOSAL_DISRUPTOR =
      findField(NodeImpl.class, "applyDisruptor", Disruptor.class);
  private static final VarHandle WRITE_LOCK = findField(NodeImpl.class, "writeLock", Lock.class);
  private static final VarHandle READ_SERVICE =
      findField(NodeImpl.class, "readOnlyService", ReadOnlyService.class);
  private static final VarHandle READ_SCANNER =
      findField(
          ReadOnlyServiceImpl.class, "scheduledExecutorService", ScheduledExecutorService.class);

  private JraftInternals() {}

  /** Ends the thread that appends the proposals of {@code node}, and returns its queue. */
  public static EventQueue detachProposalQueue(NodeImpl node) {
    return new EventQueue((Disruptor<?>) PROPOSAL_DISRUPTOR.get(node));
  }

  public static Lock getWriteLock(NodeImpl node) {
    return (Lock) WRITE_LOCK.get(node);
  }

  /**
   * Ends the thread that polls for reads through {@link NodeImpl#readIndex}, which nothing calls.
   */
  public static void stopReadScanner(NodeImpl node) {
    var service = (ReadOnlyServiceImpl) READ_SERVICE.get(node);
    ((ScheduledExecutorService) READ_SCANNER.get(service)).shutdown();
  }

  /** Ends the thread that writes the log of {@code node}, and returns its queue. */
  public static EventQueue detachLogQueue(NodeImpl node) {
    return new EventQueue((Disruptor<?>) LOG_DISRUPTOR.get((LogManagerImpl) getLogManager(node)));
  }

  /** Returns the entries that an event of {@link #detachLogQueue} appends, if any. */
  public static List<LogEntry> getEntries(Object logEvent) {
    var closure = (LogManager.StableClosure) LOG_EVENT_CLOSURE.get(logEvent);
    return closure == null || closure.getEntries() == null ? List.of() : closure.getEntries();
  }

  /** Returns whether an event of {@link #detachLogQueue} only reads the last log id. */
  public static boolean isLastLogIdRead(Object logEvent) {
    return LAST_LOG_ID_CLOSURE.isInstance(
        (LogManager.StableClosure) LOG_EVENT_CLOSURE.get(logEvent));
  }

  /** Sets how long {@code node} stays a candidate, from its next election on. */
  public static void setVoteTimeout(NodeImpl node, int timeoutMillis) {
    TIMER_TIMEOUT.setVolatile((RepeatedTimer) VOTE_TIMER.get(node), timeoutMillis);
  }

  public static FSMCaller getFsmCaller(NodeImpl node) {
    return (FSMCaller) FSM_CALLER.get(node);
  }

  public static SnapshotExecutor getSnapshotExecutor(NodeImpl node) {
    return (SnapshotExecutor) SNAPSHOT_EXECUTOR.getVolatile(node);
  }

  public static LogManager getLogManager(NodeImpl node) {
    return (LogManager) LOG_MANAGER.get(node);
  }

  public static ConfigurationEntry getConfiguration(NodeImpl node) {
    return Failable.get(() -> (ConfigurationEntry) GET_CONFIGURATION.invokeExact(node));
  }

  /** Returns the latest voters without the node's lock, which a hung write may hold. */
  public static List<PeerId> readVoters(NodeImpl node) {
    return ((ConfigurationEntry) CONFIGURATION.getVolatile(node)).getConf().getPeers();
  }

  /** Makes {@code node} a follower in {@code term}, unless its current term is higher. */
  public static void increaseTerm(NodeImpl node, long term, Status reason) {
    Failable.run(() -> {
      INCREASE_TERM.invokeExact(node, term, reason);
    });
  }

  /** Makes a follower act as if its leader had been silent for the whole election timeout. */
  public static void expireLeaderContact(NodeImpl node) {
    LEADER_TIMESTAMP.setVolatile(
        node, Utils.monotonicMs() - node.getOptions().getElectionTimeoutMs());
  }

  /** Makes a follower start no election until a leader calls, or {@link #expireLeaderContact}. */
  public static void suspendElections(NodeImpl node) {
    LEADER_TIMESTAMP.setVolatile(node, Long.MAX_VALUE / 2);
  }

  /** Sends pre-votes if {@code node} is a follower whose election timeout has elapsed. */
  public static void handleElectionTimeout(NodeImpl node) {
    Failable.run(() -> {
      HANDLE_ELECTION_TIMEOUT.invokeExact(node);
    });
  }

  /** Changing the result requires the node's lock. */
  public static ReplicatorGroup getReplicatorGroup(NodeImpl node) {
    return (ReplicatorGroup) REPLICATOR_GROUP.getVolatile(node);
  }

  /** Returns the replicators of a leader, without taking the node's lock. */
  public static List<ThreadId> listReplicators(NodeImpl node) {
    var group = (ReplicatorGroup) REPLICATOR_GROUP.getVolatile(node);
    return group == null ? List.of() : group.listReplicators();
  }

  public static boolean isLockedByCurrentThread(ThreadId replicator) {
    return ((ReentrantLock) REPLICATOR_LOCK.get(replicator)).isHeldByCurrentThread();
  }

  /** Returns whether a locked replicator waits for no response, timer or new entry. */
  public static boolean isStalled(Replicator replicator) {
    return REPLICATOR_STATE.getVolatile(replicator) != Replicator.State.Replicate
        && ((ArrayDeque<?>) INFLIGHT_REQUESTS.get(replicator)).isEmpty()
        && BLOCK_TIMER.get(replicator) == null;
  }

  /** Restarts a locked replicator with a probe, and releases its lock. */
  public static void sendProbe(Replicator replicator) {
    Failable.run(() -> {
      SET_STATE.invokeExact(replicator, Replicator.State.Probe);
      SEND_PROBE.invokeExact(replicator);
    });
  }

  /** Replaces the future through which {@code copier} cancels and joins its download. */
  public static void replaceDownloadFuture(
      SnapshotCopier copier, UnaryOperator<Future<?>> replacer) {
    var localCopier = (LocalSnapshotCopier) copier;
    DOWNLOAD_FUTURE.setVolatile(
        localCopier, replacer.apply((Future<?>) DOWNLOAD_FUTURE.getVolatile(localCopier)));
  }

  /** Replaces the executor through which {@code node} saves and downloads snapshots. */
  public static void replaceSnapshotExecutor(
      NodeImpl node, UnaryOperator<SnapshotExecutor> replacer) {
    SNAPSHOT_EXECUTOR.setVolatile(node, replacer.apply(getSnapshotExecutor(node)));
  }

  static VarHandle findField(Class<?> owner, String name, Class<?> type) {
    try {
      return createLookup(owner).findVarHandle(owner, name, type);
    } catch (ReflectiveOperationException e) {
      throw createMismatchError(owner, name, e);
    }
  }

  static MethodHandle findMethod(Class<?> owner, String name, MethodType type) {
    try {
      return createLookup(owner).findVirtual(owner, name, type);
    } catch (ReflectiveOperationException e) {
      throw createMismatchError(owner, name, e);
    }
  }

  private static MethodHandles.Lookup createLookup(Class<?> owner) throws IllegalAccessException {
    return MethodHandles.privateLookupIn(owner, MethodHandles.lookup());
  }

  private static LinkageError createMismatchError(Class<?> owner, String name, Exception cause) {
    return new LinkageError(
        "%s.%s is missing or has another type; expected JRaft 1.4.1"
            .formatted(owner.getName(), name),
        cause);
  }
}
