package com.sowatch.tracker.control;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.TreeMap;

/** The trackers that run under a removed node id. They tell the members, which do not poll them. */
final class RetiredNodes {
  private static final NodeRpc.Method<TrackerNode, Boolean> NOTIFY =
      new NodeRpc.Method<>("node.retired", TrackerNode.class, Boolean.class, Duration.ofSeconds(1));
  private static final Duration RETENTION = Duration.ofSeconds(5);

  private final NodeRpc rpc;
  private final Cache<Integer, URI> adminUrlsById;

  RetiredNodes(NodeRpc rpc) {
    this(rpc, Ticker.systemTicker());
  }

  RetiredNodes(NodeRpc rpc, Ticker ticker) {
    this.rpc = rpc;
    adminUrlsById = CacheBuilder.newBuilder().ticker(ticker).expireAfterWrite(RETENTION).build();
    rpc.registerHandler(
        NOTIFY,
        node -> {
          adminUrlsById.put(node.id(), node.adminUrl());
          return true;
        });
  }

  static String describeProblem(int nodeId) {
    return "not a member: node_id %d was removed and is retired; stop this tracker, or start it with a new node_id and an empty data directory"
        .formatted(nodeId);
  }

  void notifyMembers(TrackerNode self, List<Integer> memberIds) {
    for (int nodeId : memberIds) {
      var _ = rpc.notifyNode(nodeId, NOTIFY, self);
    }
  }

  List<String> listWarnings() {
    // A stream of the cache itself fails, since its size includes expired entries.
    return new TreeMap<>(adminUrlsById.asMap())
        .entrySet().stream()
            .map(node -> node.getValue() + " is " + describeProblem(node.getKey()))
            .toList();
  }
}
