package com.sowatch.tracker.shard;

import com.sowatch.core.retention.WakeRequest;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.protocol.Endpoint;
import com.sowatch.replication.Messenger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Takes the wake requests of this node's shards to the shards that they are for, in batches. Every
 * replica gets a copy, so none needs to know the leader.
 */
final class WakeRelay {
  static final int INTERVAL_MS = 500;

  private static final String REQUEST_NAME = "wake";
  private static final Duration TIMEOUT = Duration.ofSeconds(1);
  private static final int REQUEST_BYTES = 12;

  private final DataPlane dataPlane;
  private final NodeState node;
  private final Messenger messenger;

  WakeRelay(DataPlane dataPlane, NodeState node, Messenger messenger) {
    this.dataPlane = dataPlane;
    this.node = node;
    this.messenger = messenger;
    messenger.registerNonBlockingHandler(
        REQUEST_NAME,
        (_, message) -> {
          deliverRequests(ByteBuffer.wrap(message));
          return CompletableFuture.completedFuture(new byte[0]);
        });
  }

  /** Sends the waiting requests, without blocking. */
  void sendRequests() {
    RoutingTable routing = node.context.routing;
    Map<Integer, List<WakeRequest>> requestsByNodeId = new HashMap<>();
    groupByShard(node.context.takeWakeRequests())
        .forEach((shardId, requests) -> {
          if (routing == null || shardId >= routing.directory().getShardCount()) {
            return;
          }
          List<Endpoint> replicas = routing.directory().getRoute(shardId).replicas();
          node.endpointsByNodeId.forEach((nodeId, endpoints) -> {
            if (!Collections.disjoint(endpoints, replicas)) {
              requestsByNodeId.computeIfAbsent(nodeId, _ -> new ArrayList<>()).addAll(requests);
            }
          });
        });
    requestsByNodeId.forEach((nodeId, requests) -> {
      ByteBuffer message = ByteBuffer.allocate(REQUEST_BYTES * requests.size());
      for (WakeRequest request : requests) {
        message.putLong(request.peerId());
        message.putShort((short) request.wakeShardId()).putShort((short) request.wakingShardId());
      }
      var _ = messenger.sendRequestWithoutHandoff(nodeId, REQUEST_NAME, message.array(), TIMEOUT);
    });
  }

  private void deliverRequests(ByteBuffer message) {
    Collection<Integer> ledShardIds = dataPlane.getLedShardIds();
    while (message.remaining() >= REQUEST_BYTES) {
      var request = new WakeRequest(message.getLong(), message.getShort(), message.getShort());
      if (ledShardIds.contains(request.wakeShardId())) {
        node.context.deliverWakeRequest(request);
      }
    }
  }

  private static Map<Integer, List<WakeRequest>> groupByShard(List<WakeRequest> requests) {
    return requests.stream()
        .collect(
            Collectors.groupingBy(WakeRequest::wakeShardId, HashMap::new, Collectors.toList()));
  }
}
