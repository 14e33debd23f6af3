package com.sowatch.tracker.control;

import com.google.common.util.concurrent.RateLimiter;
import com.sowatch.protocol.Limits;
import com.sowatch.replication.ReplicationException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes back the members that have founded a second cluster after losing their disks. The control
 * leader seals that cluster's table, commits its titles, and only then lets its nodes discard their
 * data. Each step is durable and can be repeated by the next leader.
 */
final class FoundingMerger {
  private static final Logger LOG = LoggerFactory.getLogger(FoundingMerger.class);
  private static final String MERGED_PREFIX = "control/merged/";

  private static final NodeRpc.Method<Boolean, FoundingStatus> GET_STATUS =
      new NodeRpc.Method<>(
          "founding.status", Boolean.class, FoundingStatus.class, Duration.ofSeconds(2));
  private static final NodeRpc.Method<Merge, Boolean> SEAL =
      new NodeRpc.Method<>("founding.seal", Merge.class, Boolean.class, Duration.ofSeconds(3));
  private static final NodeRpc.Method<Merge, Boolean> DISCARD =
      new NodeRpc.Method<>("founding.discard", Merge.class, Boolean.class, Duration.ofSeconds(1));

  private final ControlStore store;
  private final Setting<Layout> layout;
  private final NodeRpc crossFoundingRpc;

  /** Each attempt fetches a whole table. */
  private final RateLimiter attempts = RateLimiter.create(0.5);

  private record FoundingStatus(
      @Nullable String foundingId, boolean isLeader, SecondFounding.Summary summary) {}

  /** The ids of the founding that ends, and of the one that remains. */
  private record Merge(String sourceId, String targetId) {}

  FoundingMerger(ControlStore store, Setting<Layout> layout, NodeRpc crossFoundingRpc) {
    this.store = store;
    this.layout = layout;
    this.crossFoundingRpc = crossFoundingRpc;
  }

  /**
   * The loss of one zone can empty founders that all share it. Their title ids start at random, so
   * that two foundings are unlikely to use the same.
   */
  static void reserveRandomIds(ControlStore store, List<TrackerNode> founders)
      throws InterruptedException {
    String zone = founders.getFirst().zone();
    if (founders.size() > 1
        && zone != null
        && founders.stream().allMatch(founder -> zone.equals(founder.zone()))) {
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
                server.isLeader(),
                SecondFounding.Summary.fromTable(store.getCopy())));
    rpc.registerHandler(
        SEAL,
        merge ->
            merge.sourceId.equals(server.findFoundingId()) && server.sealTable(merge.targetId));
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
    for (var each : crossFoundingRpc.callNodes(nodeIds, GET_STATUS, true).entrySet()) {
      String otherId = each.getValue().foundingId;
      if (otherId != null && !otherId.equals(ownId)) {
        var merge = new Merge(otherId, ownId);
        String ambiguity = each.getValue().summary.findAmbiguity(layout.getValue());
        if (!ambiguity.isEmpty()) {
          store.getServer().suspendWrites(SecondFounding.REFUSAL_PREFIX + ambiguity);
        } else if (each.getValue().isLeader && !isCommitted(merge) && attempts.tryAcquire()) {
          commitMerge(each.getKey(), merge);
        }
        if (isCommitted(merge)) {
          crossFoundingRpc.callNodes(nodeIds, DISCARD, merge);
        }
      }
    }
  }

  private boolean isCommitted(Merge merge) {
    return store.getValue(MERGED_PREFIX + merge.sourceId) != null;
  }

  private void commitMerge(int leaderId, Merge merge) throws InterruptedException {
    // A seal is final, so trackers without a quorum, such as leftovers, must not request one.
    store.confirmCopy();
    new SecondFounding(ControlRecovery.fetchCopy(crossFoundingRpc, leaderId))
        .checkMerge(store, layout.getValue());
    crossFoundingRpc.callNode(leaderId, SEAL, merge);
    ControlTable sealed = ControlRecovery.fetchCopy(crossFoundingRpc, leaderId);
    if (!merge.targetId.equals(sealed.getEntry(ControlServer.SEAL_KEY).value())) {
      throw new ReplicationException("node " + leaderId + " has not sealed its control table");
    }
    new SecondFounding(sealed).mergeTitles(store, layout.getValue());
    store.runTransaction(draft -> {
      // Clients ignore a lower routing version than the second founding gave them.
      RoutingVersion.writeRestoredVersion(
          draft, store.getCopy(), sealed, System.currentTimeMillis());
      draft.putValue(MERGED_PREFIX + merge.sourceId, "");
      return true;
    });
    LOG.warn("merged the titles of a second founding, which node {} led", leaderId);
  }
}
