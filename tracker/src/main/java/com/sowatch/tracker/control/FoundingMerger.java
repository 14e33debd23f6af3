package com.sowatch.tracker.control;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.RateLimiter;
import com.sowatch.protocol.Limits;
import com.sowatch.replication.Replica;
import com.sowatch.replication.ReplicationException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes back the members that have founded a second cluster after losing their disks. The control
 * leader seals that cluster's table, commits its writes, and then lets its nodes set their data
 * aside and rejoin. {@link DiscardedFoundings} merges the maps. Each step is durable and can be
 * repeated by the next leader.
 */
final class FoundingMerger {
  private static final Logger LOG = LoggerFactory.getLogger(FoundingMerger.class);

  private static final NodeRpc.Method<Boolean, FoundingStatus> GET_STATUS =
      new NodeRpc.Method<>(
          "founding.status", Boolean.class, FoundingStatus.class, Duration.ofSeconds(2));
  private static final NodeRpc.Method<Merge, Boolean> SEAL =
      new NodeRpc.Method<>("founding.seal", Merge.class, Boolean.class, Duration.ofSeconds(3));
  private static final NodeRpc.Method<Merge, Boolean> RELAY_SEAL =
      new NodeRpc.Method<>(
          "founding.relay-seal", Merge.class, Boolean.class, Duration.ofSeconds(4));
  private static final NodeRpc.Method<Merge, Boolean> DISCARD =
      new NodeRpc.Method<>("founding.discard", Merge.class, Boolean.class, Duration.ofSeconds(1));

  private final ControlStore store;
  private final Setting<Layout> layout;
  private final NodeRpc crossFoundingRpc;

  /** Each attempt fetches a whole table. */
  private final RateLimiter attempts = RateLimiter.create(0.5);

  private record FoundingStatus(
      @Nullable String foundingId,
      int leaderId,
      boolean isSealed,
      SecondFounding.Summary summary) {}

  /** The ids of the founding that ends, and of the one that remains. */
  private record Merge(String sourceId, String targetId) {}

  FoundingMerger(ControlStore store, Setting<Layout> layout, NodeRpc crossFoundingRpc) {
    this.store = store;
    this.layout = layout;
    this.crossFoundingRpc = crossFoundingRpc;
  }

  /**
   * With zones, title ids start at random, so that two foundings are unlikely to use the same. See
   * journal/bugs/control-1.md for why other clusters start at 0.
   */
  static void reserveRandomIds(ControlStore store, List<TrackerNode> founders)
      throws InterruptedException {
    if (founders.size() > 1 && founders.stream().anyMatch(founder -> founder.zone() != null)) {
      int maxTitleId = ThreadLocalRandom.current().nextInt(Limits.MAX_TITLE_ID / 2);
      new Catalogue(store)
          .runEdit(edit -> {
            edit.reserveIds(maxTitleId);
            return true;
          });
    }
  }

  /** {@code mergeListener} gets the id of the founding that this node must join without data. */
  void registerHandlers(NodeRpc rpc, Consumer<String> mergeListener) {
    ControlServer server = store.getServer();
    rpc.registerHandler(
        GET_STATUS,
        _ ->
            new FoundingStatus(
                server.findFoundingId(),
                server.getLeaderId(),
                store.getValue(ControlServer.SEAL_KEY) != null,
                SecondFounding.Summary.fromTable(store.getCopy())));
    rpc.registerHandler(
        SEAL,
        merge ->
            merge.sourceId.equals(server.findFoundingId()) && server.sealTable(merge.targetId));
    // The first cluster has no address of a leader that joined only the second.
    rpc.registerHandler(RELAY_SEAL, merge -> rpc.callNode(server.getLeaderId(), SEAL, merge));
    rpc.registerHandler(
        DISCARD,
        merge -> {
          if (merge.sourceId.equals(server.findFoundingId())) {
            mergeListener.accept(merge.targetId);
          }
          return true;
        });
  }

  /** On the control leader, merges the other foundings that {@code nodeIds} belong to. */
  void mergeFoundings(Collection<Integer> nodeIds) throws InterruptedException {
    String ownId = store.getServer().findFoundingId();
    if (ownId == null || !store.isLeader()) {
      return;
    }
    Map<Integer, FoundingStatus> statuses = crossFoundingRpc.callNodes(nodeIds, GET_STATUS, true);
    for (String otherId :
        statuses.values().stream().map(FoundingStatus::foundingId).distinct().toList()) {
      if (otherId != null && !otherId.equals(ownId)) {
        mergeFounding(
            new Merge(otherId, ownId),
            Maps.filterValues(statuses, status -> otherId.equals(status.foundingId)),
            Sets.difference(Set.copyOf(nodeIds), statuses.keySet()));
      }
    }
    LayoutMerger.addPendingShards(store, layout, Set.copyOf(nodeIds));
  }

  private void mergeFounding(
      Merge merge, Map<Integer, FoundingStatus> statuses, Set<Integer> downIds)
      throws InterruptedException {
    for (FoundingStatus status : statuses.values()) {
      String ambiguity = status.summary.findAmbiguity(layout.getValue());
      if (!ambiguity.isEmpty() && !SecondFounding.isMerged(store, merge.sourceId)) {
        store.getServer().suspendWrites(SecondFounding.REFUSAL_PREFIX + ambiguity);
        return;
      }
    }
    // A node can complete the merge only from a sealed copy.
    boolean isSealed = statuses.values().stream().allMatch(FoundingStatus::isSealed);
    Set<Integer> sourceIds =
        Maps.filterEntries(
                statuses,
                each -> {
                  int leaderId = each.getValue().leaderId;
                  // A follower stands in for a leader that this node cannot call.
                  return isSealed
                      || leaderId == each.getKey()
                      || (leaderId != Replica.NO_LEADER && !statuses.containsKey(leaderId));
                })
            .keySet();
    if (!SecondFounding.isMerged(store, merge.sourceId)) {
      if (sourceIds.isEmpty() || !attempts.tryAcquire()) {
        return;
      }
      // A seal is final, so trackers without a quorum, such as leftovers, must not request one.
      store.confirmCopy();
      sealFounding(sourceIds.iterator().next(), merge, downIds)
          .mergeTable(store, layout.getValue());
    }
    if (isSealed || sourceIds.isEmpty()) {
      // A node that this cluster has removed is not polled, and its calls would stop all writes.
      Set<Integer> nodeIds = new TreeSet<>();
      statuses.values().forEach(status -> nodeIds.addAll(status.summary.memberIds()));
      nodeIds.removeAll(layout.getValue().getMemberIds());
      nodeIds.addAll(statuses.keySet());
      LOG.warn("nodes {} of a second founding must rejoin this cluster", nodeIds);
      crossFoundingRpc.callNodes(nodeIds, DISCARD, merge);
    }
  }

  /** Returns the founding's final table, or throws unless it can be merged. */
  private SecondFounding sealFounding(int nodeId, Merge merge, Set<Integer> downIds)
      throws InterruptedException {
    SecondFounding founding = fetchMergeableFounding(nodeId, downIds);
    if (!founding.isSealedFor(store)) {
      crossFoundingRpc.callNode(nodeId, RELAY_SEAL, merge);
      founding = fetchMergeableFounding(nodeId, downIds);
    }
    if (!founding.isSealedFor(store)) {
      throw new ReplicationException("node " + nodeId + " has not sealed its control table");
    }
    return founding;
  }

  private SecondFounding fetchMergeableFounding(int nodeId, Set<Integer> downIds)
      throws InterruptedException {
    var founding = new SecondFounding(ControlRecovery.fetchCopy(crossFoundingRpc, nodeId), downIds);
    founding.checkMerge(store, layout.getValue());
    return founding;
  }
}
