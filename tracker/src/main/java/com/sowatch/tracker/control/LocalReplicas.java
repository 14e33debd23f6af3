package com.sowatch.tracker.control;

import static java.util.Objects.requireNonNull;

import com.sowatch.replication.Replica;
import com.sowatch.replication.ReplicaStatus;
import com.sowatch.replication.ReplicationException;
import com.sowatch.replication.ReplicationHost;
import com.sowatch.tracker.shard.DataPlane;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the replicas that the layout gives this node, and changes their groups on request. */
final class LocalReplicas {
  private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(3);

  static final NodeRpc.Method<GroupCommand, Boolean> TRANSFER_LEADERSHIP =
      defineCommand("group.transfer", Duration.ofSeconds(10));

  /** A follower passes the transfer to its leader, which the sender cannot reach. */
  static final NodeRpc.Method<GroupCommand, Boolean> RELAY_TRANSFER =
      defineCommand("group.relay-transfer", Duration.ofSeconds(10));

  static final NodeRpc.Method<GroupCommand, Boolean> CHANGE_MEMBERS =
      defineCommand("group.change", CHANGE_TIMEOUT.plusSeconds(5));
  static final NodeRpc.Method<GroupCommand, Boolean> FORCE_RECOVERY =
      defineCommand("group.recover", Duration.ofSeconds(10));

  private static final Logger LOG = LoggerFactory.getLogger(LocalReplicas.class);

  private final int nodeId;
  private final ReplicationHost host;
  private final DataPlane dataPlane;
  private final ControlServer controlServer;
  private final Setting<Layout> layoutSetting;
  private final Map<String, Replica> replicas = new ConcurrentHashMap<>();
  private final Map<String, Long> quarantinedSinceNs = new HashMap<>();

  /**
   * A command applies only to the state for which it was planned, since a pause can delay it.
   *
   * @param nodeIds the new members, or the new leader
   * @param placement the group in the sender's layout
   * @param term the term that the receiver had reported
   */
  record GroupCommand(String groupId, List<Integer> nodeIds, Placement placement, long term) {
    static GroupCommand create(
        ClusterView view, int receiverId, Placement group, List<Integer> nodeIds) {
      ReplicaStatus replica = view.findReplica(receiverId, group);
      return new GroupCommand(
          group.groupId(), nodeIds, group, replica == null ? -1 : replica.term());
    }

    boolean isCurrent(Layout layout, long currentTerm) {
      return term == currentTerm && layout.groups().contains(placement);
    }
  }

  LocalReplicas(
      int nodeId,
      ReplicationHost host,
      DataPlane dataPlane,
      ControlServer controlServer,
      Setting<Layout> layoutSetting,
      NodeRpc rpc) {
    this.layoutSetting = layoutSetting;
    this.nodeId = nodeId;
    this.host = host;
    this.dataPlane = dataPlane;
    this.controlServer = controlServer;
    registerCommand(
        rpc, TRANSFER_LEADERSHIP, (group, ids) -> group.transferLeadership(ids.first()));
    registerCommand(rpc, CHANGE_MEMBERS, (group, ids) -> group.changeMembers(ids, CHANGE_TIMEOUT));
    registerCommand(rpc, FORCE_RECOVERY, Replica::forceRecovery);
    rpc.registerHandler(
        RELAY_TRANSFER,
        command ->
            rpc.callNode(
                requireReplica(command.groupId).getLeaderId(), TRANSFER_LEADERSHIP, command));
  }

  /** Starts the control group's replica without a layout, unless it runs. */
  void startControlGroup(List<Integer> founderIds) {
    replicas.computeIfAbsent(
        Layout.CONTROL_GROUP_ID, _ -> controlServer.startReplica(host, Set.copyOf(founderIds)));
  }

  /** Starts and removes replicas. One that cannot start does not keep the others from starting. */
  synchronized void applyLayout(Layout layout) throws IOException {
    Set<Integer> retiredIds = new TreeSet<>(layout.nodes().keySet());
    layout.getMemberIds().forEach(retiredIds::remove);
    host.setRetiredNodeIds(retiredIds);
    List<String> failures = new ArrayList<>();
    for (int index = 0; index < layout.groups().size(); index++) {
      Placement group = layout.groups().get(index);
      boolean isHost = group.getHostIds().contains(nodeId);
      try {
        if (isHost && !replicas.containsKey(group.groupId())) {
          startReplica(layout, index);
        } else if (!isHost && replicas.remove(group.groupId()) != null) {
          removeReplica(group, index);
        }
        if (isHost) {
          requireNonNull(replicas.get(group.groupId())).setSuccessor(layout.getSuccessorId(index));
        }
      } catch (ReplicationException e) {
        failures.add(e.getMessage());
      }
    }
    if (!failures.isEmpty()) {
      throw new IOException(String.join("; ", failures));
    }
  }

  /**
   * Deletes every replica's data. Two histories may have other entries under one term and index, so
   * Raft's log matching cannot repair them. The next {@link #applyLayout} starts them empty.
   */
  synchronized void discardReplicas(Layout layout) throws IOException {
    for (int index = 0; index < layout.groups().size(); index++) {
      Placement group = layout.groups().get(index);
      if (replicas.remove(group.groupId()) != null) {
        removeReplica(group, index);
      }
    }
    for (String groupId : host.listStoredGroupIds()) {
      host.removeGroup(groupId);
    }
  }

  /**
   * Stops the replicas that have been quarantined for a while, and returns whether there were any.
   * The caller starts them again, after which they recover as after a restart of the process.
   */
  synchronized boolean stopQuarantinedReplicas() {
    long nowNs = System.nanoTime();
    quarantinedSinceNs.keySet().retainAll(replicas.keySet());
    return replicas
        .entrySet()
        .removeIf(each -> {
          String groupId = each.getKey();
          if (!each.getValue().isQuarantined()
              || nowNs - quarantinedSinceNs.computeIfAbsent(groupId, _ -> nowNs)
                  < RESTART_DELAY.toNanos()) {
            return false;
          }
          LOG.warn("restarting the quarantined replica of {}", groupId);
          quarantinedSinceNs.remove(groupId);
          host.stopGroup(groupId);
          return true;
        });
  }

  /** Returns the leader that the local replica knows, or {@link Replica#NO_LEADER}. */
  int getLeaderId(Placement group) {
    Replica replica = replicas.get(group.groupId());
    return replica == null ? Replica.NO_LEADER : replica.getLeaderId();
  }

  /**
   * Starts the shards that have had this node as their only replica since their creation. Nobody
   * has forced them, so they need no operator: the control group knows of any later replica.
   */
  void confirmLoneFounders(ControlStore store) throws InterruptedException {
    Layout layout = layoutSetting.getValue();
    for (Placement group : layout.getShards()) {
      Replica replica = replicas.get(group.groupId());
      if (replica != null
          && layout.hasLoneFounder(group)
          && replica.getStatus().role() == ReplicaStatus.Role.RECOVERING) {
        store.confirmCopy();
        replica.confirmHosts(
            Set.copyOf(layoutSetting.getValue().getGroup(group.groupId()).getHostIds()));
      }
    }
  }

  private void startReplica(Layout layout, int index) {
    Placement group = layout.groups().get(index);
    // As a founder, a lone one could gain no members, and would lead with an old or empty disk.
    Set<Integer> founderIds =
        group.founderIds().contains(nodeId) && !layout.hasLoneFounder(group)
            ? Set.copyOf(group.founderIds())
            : Set.of();
    replicas.put(
        group.groupId(),
        group.isControlGroup()
            ? controlServer.startReplica(host, founderIds)
            : dataPlane.startShard(host, index, founderIds));
  }

  private void removeReplica(Placement group, int index) throws IOException {
    LOG.info(
        "deleting the replica of {}, whose members are {}", group.groupId(), group.replicaIds());
    if (group.isControlGroup()) {
      controlServer.removeReplica(host);
    } else {
      dataPlane.removeShard(host, index);
    }
  }

  private Replica requireReplica(String groupId) {
    Replica replica = replicas.get(groupId);
    if (replica == null) {
      throw new ReplicationException("node " + nodeId + " does not run " + groupId);
    }
    return replica;
  }

  private void registerCommand(
      NodeRpc rpc,
      NodeRpc.Method<GroupCommand, Boolean> method,
      BiFunction<Replica, SortedSet<Integer>, CompletableFuture<Void>> operation) {
    rpc.registerHandler(
        method,
        command -> {
          Replica replica = requireReplica(command.groupId);
          if (!command.isCurrent(layoutSetting.getValue(), replica.getStatus().term())) {
            throw new ReplicationException(
                "node " + nodeId + " has another term or placement of " + command.groupId);
          }
          NodeRpc.awaitResult(operation.apply(replica, new TreeSet<>(command.nodeIds)));
          return true;
        });
  }

  private static NodeRpc.Method<GroupCommand, Boolean> defineCommand(
      String name, Duration timeout) {
    return new NodeRpc.Method<>(name, GroupCommand.class, Boolean.class, timeout);
  }
}
