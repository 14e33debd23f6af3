package com.sowatch.replication;

import com.sowatch.replication.raft.CatchUpThrottle;
import com.sowatch.replication.raft.HostContext;
import com.sowatch.replication.raft.JraftRuntime;
import com.sowatch.replication.raft.LogWriter;
import com.sowatch.replication.raft.RaftReplica;
import com.sowatch.replication.raft.RaftRequestRouter;
import com.sowatch.replication.raft.SnapshotUploads;
import com.sowatch.replication.storage.DataDirectory;
import com.sowatch.replication.transport.Lane;
import com.sowatch.replication.transport.Transport;
import com.sowatch.replication.transport.TransportMessenger;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/** Hosts one node's replicas of many Raft groups. Methods may be called from any thread. */
public final class ReplicationHost implements AutoCloseable {
  static {
    JraftRuntime.initialize();
  }

  private static final String GROUP_ID_PATTERN = "[A-Za-z][A-Za-z0-9_-]{0,63}";
  private static final int MESSENGER_THREAD_COUNT = 4;
  private static final int SEGMENTS_PER_SNAPSHOT = 8;
  private static final long MAX_SEGMENT_BYTES = 64 << 20;

  private final DataDirectory dataDirectory;
  private final HostContext context;
  private final Messenger messenger;
  private final Map<String, RaftReplica> replicas = new ConcurrentHashMap<>();
  private final ExecutorService snapshotWriter =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("replication-snapshot", true));
  private final ExecutorService messengerThreads =
      Executors.newFixedThreadPool(
          MESSENGER_THREAD_COUNT, new DefaultThreadFactory("replication-messenger", true));
  private boolean isClosed;

  private ReplicationHost(HostSettings settings, DataDirectory dataDirectory, Transport transport) {
    ExecutorService workers =
        Executors.newCachedThreadPool(new DefaultThreadFactory("replication-worker", true));
    this.dataDirectory = dataDirectory;
    this.context =
        new HostContext(
            settings,
            transport,
            workers,
            snapshotWriter,
            LogWriter.start(),
            new CatchUpThrottle(),
            new SnapshotUploads());
    this.messenger = new TransportMessenger(transport, Lane.MESSENGER, messengerThreads);
    RaftRequestRouter.registerHandlers(context, replicas);
  }

  /** Locks the data directory and starts listening. No group runs until it is started. */
  public static ReplicationHost start(HostSettings settings) throws IOException {
    DataDirectory dataDirectory =
        DataDirectory.open(settings.dataDirectory(), settings.clusterId(), settings.nodeId());
    try {
      return new ReplicationHost(settings, dataDirectory, new Transport(settings));
    } catch (IOException e) {
      dataDirectory.close();
      throw e;
    }
  }

  public InetSocketAddress getLocalAddress() {
    return context.transport().getLocalAddress();
  }

  /** From now on, refuses all traffic with nodes that have set another non-empty id. */
  public void setFoundingId(String foundingId) {
    context.transport().getFoundingGuard().setFoundingId(foundingId);
  }

  /**
   * While {@code ownership} is false, a restarted replica surveys no other node. A survey
   * supersedes the replicas of any other process with this node id.
   */
  public void setNodeIdOwnership(BooleanSupplier ownership) {
    context.transport().setNodeIdOwnership(ownership);
  }

  /**
   * Calls to these nodes are no contact with another founding, at either end. {@code isRemovedNode}
   * runs on an event loop.
   */
  public void setRemovedNodes(IntPredicate isRemovedNode) {
    context.transport().getFoundingGuard().setRemovedNodes(isRemovedNode);
  }

  /**
   * Names the nodes that were removed for good. After a forced recovery they may be a quorum of the
   * former members, so each group that has dropped them refuses their requests, and its leader
   * stops their replicas. Every request reads this set, whereas {@link #setRemovedNodes} may lock.
   */
  public void setRetiredNodeIds(Set<Integer> nodeIds) {
    context.transport().setRetiredNodeIds(nodeIds);
  }

  /** Returns the nodes with another founding id that have recently met this one. */
  public List<Integer> listOtherFoundingNodeIds() {
    return context.transport().getFoundingGuard().listConflictingNodeIds();
  }

  /** Returns the groups of which the data directory has, or had, a replica. */
  public Set<String> listStoredGroupIds() {
    return dataDirectory.listGroupIds();
  }

  /** Call when the network drops this host's packets. Replicas then catch up more slowly. */
  public void recordCongestion() {
    context.catchUpThrottle().recordCongestion();
  }

  public Messenger getMessenger() {
    return messenger;
  }

  /**
   * Starts this node's replica of a group, with the same call at first start and at every restart.
   * Blocks while the local snapshot is restored, but does not wait for other nodes. In a group of
   * one, {@link StateMachine#onLeaderStart} may be called before this method returns.
   *
   * @param groupId 1 to 64 letters, digits, '-' or '_', starting with a letter
   * @param initialMemberIds the members with which the group was or is to be <em>created</em>, not
   *     its current ones. The group is created once all of them run it and none has data. Pass an
   *     empty set on a node that joins through {@link Replica#changeMembers}.
   * @param stateMachine in its initial state
   */
  public synchronized Replica startGroup(
      String groupId, Set<Integer> initialMemberIds, StateMachine stateMachine) {
    checkGroupId(groupId);
    if (replicas.containsKey(groupId)) {
      throw new IllegalStateException("group " + groupId + " is already started");
    }
    long segmentBytes =
        Math.min(
            context.settings().snapshotThresholdBytes() / SEGMENTS_PER_SNAPSHOT, MAX_SEGMENT_BYTES);
    try {
      var replica =
          new RaftReplica(
              groupId,
              context,
              dataDirectory.openReplica(groupId, segmentBytes),
              initialMemberIds,
              stateMachine);
      replica.start(!dataDirectory.hasDiscardedData(groupId));
      replicas.put(groupId, replica);
      return replica;
    } catch (IOException e) {
      throw new ReplicationException("cannot start group " + groupId + ": " + e, e);
    }
  }

  /**
   * Stops a replica and deletes its data. Remove this node from the members first. The node may
   * join the group again, but will not create a new group with the same id.
   */
  public synchronized void removeGroup(String groupId) throws IOException {
    stopGroup(groupId);
    dataDirectory.deleteReplica(groupId);
  }

  /** Stops a replica and keeps its data. A following {@link #startGroup} ends a quarantine. */
  public synchronized void stopGroup(String groupId) {
    checkGroupId(groupId);
    RaftReplica replica = replicas.remove(groupId);
    if (replica != null) {
      replica.stop();
    }
  }

  /** Returns the status of every started replica, ordered by group id. */
  public List<ReplicaStatus> getStatuses() {
    return replicas.values().stream()
        .map(Replica::getStatus)
        .sorted(Comparator.comparing(ReplicaStatus::groupId))
        .toList();
  }

  /** Stops every replica and keeps its data. Each leader asks a follower to take over. */
  @Override
  public synchronized void close() {
    if (isClosed) {
      return;
    }
    isClosed = true;
    replicas.values().forEach(RaftReplica::stop);
    replicas.clear();
    context.transport().close();
    context.logWriter().close();
    List.of(context.workers(), snapshotWriter, messengerThreads).forEach(ExecutorService::shutdown);
    try {
      dataDirectory.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void checkGroupId(String groupId) {
    if (isClosed) {
      throw new IllegalStateException("the host is closed");
    }
    if (!groupId.matches(GROUP_ID_PATTERN)) {
      throw new IllegalArgumentException(
          "groupId \"" + groupId + "\" does not match " + GROUP_ID_PATTERN);
    }
  }
}
