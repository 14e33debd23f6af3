package com.sowatch.tracker.shard;

import com.sowatch.alto.MapTopology;
import com.sowatch.alto.Topology;
import com.sowatch.core.AdmissionController;
import com.sowatch.core.ShardPolicy;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.source.runtime.MonotonicClock;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What all serving threads of a node share. The control plane replaces the volatile fields. */
final class NodeState {
  private static final int NOT_LEADER_RETRY_MS = 150;

  final DataPlaneSettings settings;
  final DataPlaneMetrics metrics = new DataPlaneMetrics();
  final Map<Integer, ShardReplica> replicas = new ConcurrentHashMap<>();
  volatile KeyRing keyRing;
  volatile Topology topology = MapTopology.EMPTY;
  volatile ShardPolicy policy = ShardPolicy.DEFAULT;
  volatile @Nullable RoutingTable routing;
  volatile Map<Integer, List<Endpoint>> endpointsByNodeId = Map.of();

  private final @Nullable AdmissionController admission;

  NodeState(DataPlaneSettings settings, KeyRing keyRing) {
    this.settings = settings;
    this.keyRing = keyRing;
    Integer limit = settings.maxExchangesPerSecond();
    admission =
        limit == null
            ? null
            : new AdmissionController(limit, new SplittableRandom(), MonotonicClock.readMs());
  }

  /**
   * Applies any fixed limit of the process. Shards are loaded unevenly, so a fixed share for each
   * thread would refuse exchanges below that limit.
   */
  @Nullable Refusal admitExchange(Purpose purpose, long nowMs) {
    if (admission == null) {
      return null;
    }
    synchronized (admission) {
      return admission.admitExchange(purpose, nowMs);
    }
  }

  /** Returns NOT_LEADER, with the shard's route if this node knows one. */
  Reply refuseAsNonLeader(Exchange exchange) {
    var refusal = new Refusal(RefusalReason.NOT_LEADER, NOT_LEADER_RETRY_MS);
    return Reply.refuse(exchange, refusal, findRoute(exchange.shardId()));
  }

  private @Nullable Route findRoute(int shardId) {
    RoutingTable table = routing;
    if (table == null || shardId >= table.directory().getShardCount()) {
      return null;
    }
    Route route = table.directory().getRoute(shardId);
    ShardReplica replica = replicas.get(shardId);
    List<Endpoint> hintedNode =
        replica == null ? null : endpointsByNodeId.get(replica.getHintedNodeId());
    if (hintedNode == null) {
      return route;
    }
    List<Endpoint> endpoints =
        Stream.concat(
                Stream.of(DataPlane.selectEndpoint(hintedNode, shardId)), route.replicas().stream())
            .distinct()
            .limit(Limits.MAX_REPLICA_COUNT)
            .toList();
    return new Route(shardId, route.routingVersion(), route.shardCount(), endpoints);
  }
}
