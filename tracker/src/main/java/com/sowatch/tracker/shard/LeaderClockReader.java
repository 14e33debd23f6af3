package com.sowatch.tracker.shard;

import com.sowatch.core.member.ClockReading;
import com.sowatch.protocol.io.Json;
import com.sowatch.replication.Messenger;
import com.sowatch.source.runtime.MonotonicClock;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the clocks of the leaders of this node's shards, so that it can date their stamps if it
 * succeeds one. A missing reading costs each source one exchange, and nothing else.
 */
final class LeaderClockReader {
  private static final String REQUEST_NAME = "clock";
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** A process's time, and the latest term that it has led of each shard. */
  private record ClockResponse(long clockMs, Map<Integer, Long> termsByShardId) {}

  private final Map<Integer, ShardReplica> replicas;
  private final Messenger messenger;

  LeaderClockReader(Map<Integer, ShardReplica> replicas, Messenger messenger) {
    this.replicas = replicas;
    this.messenger = messenger;
    messenger.registerNonBlockingHandler(
        REQUEST_NAME, (_, _) -> CompletableFuture.completedFuture(Json.toBytes(createResponse())));
  }

  /** Asks each leader once, without blocking. */
  void requestReadings() {
    replicas.values().stream()
        .map(ShardReplica::getHintedNodeId)
        .distinct()
        .forEach(nodeId -> {
          long requestedMs = MonotonicClock.readMs();
          var _ =
              messenger
                  .sendRequestWithoutHandoff(nodeId, REQUEST_NAME, new byte[0], TIMEOUT)
                  .thenAccept(response ->
                      addReadings(
                          Json.MAPPER.readValue(response, ClockResponse.class), requestedMs));
        });
  }

  private ClockResponse createResponse() {
    Map<Integer, Long> termsByShardId = new HashMap<>();
    replicas.forEach((shardId, replica) -> termsByShardId.put(shardId, replica.ledTerm));
    termsByShardId.values().removeIf(term -> term == 0);
    return new ClockResponse(MonotonicClock.readMs(), termsByShardId);
  }

  private void addReadings(ClockResponse response, long requestedMs) {
    response.termsByShardId.forEach((shardId, term) -> {
      ShardReplica replica = replicas.get(shardId);
      if (replica != null) {
        replica.readings.addReading(new ClockReading(term, response.clockMs, requestedMs));
      }
    });
  }
}
