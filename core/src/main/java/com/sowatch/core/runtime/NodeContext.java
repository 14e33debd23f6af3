package com.sowatch.core.runtime;

import com.sowatch.alto.MapTopology;
import com.sowatch.alto.Topology;
import com.sowatch.core.ShardPolicy;
import com.sowatch.core.admission.TrackerCapacity;
import com.sowatch.core.retention.WakeRequest;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Refusal;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Route;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the runtimes of one tracker share. Thread-safe. Leaders apply a change within 100 ms. */
public final class NodeContext {
  /** What this tracker knows about the leaders of shards. */
  @FunctionalInterface
  public interface LeaderHints {
    /** Returns null if this tracker has no replica of the shard. */
    @Nullable LeaderHint findHint(int shardId);
  }

  private static final int NOT_LEADER_RETRY_MS = 150;
  private static final int NO_QUORUM_RETRY_MS = 4_000;
  private static final int MAX_WAKE_COUNT = 65_536;

  public volatile Topology topology = MapTopology.EMPTY;
  public volatile ShardPolicy policy = ShardPolicy.DEFAULT;
  public final HeapDivider heap = new HeapDivider();
  public volatile @Nullable RoutingTable routing;

  final int batchIntervalMs;
  public final TrackerCapacity capacity;
  private final LeaderHints hints;
  private final Queue<WakeRequest> wakeRequests = new LinkedBlockingQueue<>(MAX_WAKE_COUNT);
  private final Map<Integer, Queue<WakeRequest>> deliveredWakesByShardId =
      new ConcurrentHashMap<>();

  /** A shard proposes at most one batch in {@code batchIntervalMs}, unless it is very busy. */
  public NodeContext(int batchIntervalMs, LeaderHints hints, long nowMs) {
    this.batchIntervalMs = batchIntervalMs;
    this.hints = hints;
    capacity = new TrackerCapacity(nowMs);
  }

  /**
   * Sets a fixed limit for the whole tracker. Shards are loaded unevenly, so a fixed share for each
   * thread would slow clients below that limit.
   */
  public void limitAdmission(double exchangesPerSecond) {
    capacity.setFixedLimit(exchangesPerSecond);
  }

  /** Returns NOT_LEADER or NO_QUORUM, with the shard's route if this tracker knows one. */
  public Reply refuseAsNonLeader(Exchange exchange) {
    LeaderHint hint = hints.findHint(exchange.shardId());
    Refusal refusal =
        hint != null && hint.isQuorumLost()
            ? new Refusal(RefusalReason.NO_QUORUM, NO_QUORUM_RETRY_MS)
            : new Refusal(RefusalReason.NOT_LEADER, NOT_LEADER_RETRY_MS);
    return Reply.refuse(exchange, refusal, findRoute(exchange.shardId(), hint));
  }

  /** Returns what this tracker's shards have for other shards since the previous call. */
  public List<WakeRequest> takeWakeRequests() {
    return Stream.generate(wakeRequests::poll).takeWhile(Objects::nonNull).toList();
  }

  /** Drops those that do not fit. */
  public void addWakeRequests(List<WakeRequest> requests) {
    requests.forEach(wakeRequests::offer);
  }

  /** Queues {@code request} for its shard's next cycle, without waking that thread. */
  public void deliverWakeRequest(WakeRequest request) {
    deliveredWakesByShardId
        .computeIfAbsent(request.wakeShardId(), _ -> new LinkedBlockingQueue<>(MAX_WAKE_COUNT))
        .offer(request);
  }

  @Nullable WakeRequest pollDeliveredWake(int shardId) {
    Queue<WakeRequest> requests = deliveredWakesByShardId.get(shardId);
    return requests == null ? null : requests.poll();
  }

  boolean isElectionLikely(int shardId) {
    LeaderHint hint = hints.findHint(shardId);
    return hint != null && hint.isElectionLikely();
  }

  private @Nullable Route findRoute(int shardId, @Nullable LeaderHint hint) {
    RoutingTable table = routing;
    if (table == null || shardId >= table.directory().getShardCount()) {
      return null;
    }
    Route route = table.directory().getRoute(shardId);
    if (hint == null) {
      return route;
    }
    List<Endpoint> endpoints =
        Stream.concat(Stream.of(hint.endpoint()), route.replicas().stream())
            .distinct()
            .limit(Limits.MAX_REPLICA_COUNT)
            .toList();
    return new Route(shardId, route.routingVersion(), route.shardCount(), endpoints);
  }
}
