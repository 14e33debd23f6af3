package com.sowatch.core.routing;

import com.sowatch.core.table.RecordWriter;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Route;
import org.jspecify.annotations.Nullable;

/**
 * The number of shards, logged before added ones are announced. A restarted server must ask every
 * shard for its predecessor's leases, and this tells it of them even if the leader's routing table
 * is stale.
 */
public final class ShardCountRecord {
  private final RecordWriter writer;
  private int recordedCount;
  private int committedCount;

  public ShardCountRecord(ShardTable table, RecordWriter writer) {
    this.writer = writer;
    table.forEachRecord(ShardTable.Kind.SHARD_COUNT, (_, value) -> recordedCount = value.getInt());
    committedCount = recordedCount;
  }

  public void recordUnannouncedShards(RoutingTable routing) {
    if (routing.createdShardCount()
        > Math.max(recordedCount, routing.directory().getShardCount())) {
      recordedCount = routing.createdShardCount();
      writer.putRecord(ShardTable.Kind.SHARD_COUNT, 0, Integer.BYTES).putInt(recordedCount);
    }
  }

  /** Returns a route with the recorded count, or null if {@code routing} has that many shards. */
  public @Nullable Route findCorrectedRoute(RoutingTable routing, int shardId) {
    if (recordedCount <= routing.directory().getShardCount()) {
      return null;
    }
    Route route = routing.directory().getRoute(shardId);
    return new Route(shardId, route.routingVersion(), recordedCount, route.replicas());
  }

  public int getRecordedCount() {
    return recordedCount;
  }

  public int getCommittedCount() {
    return committedCount;
  }

  /** Call once the batch that was sealed with {@code count} recorded has committed. */
  public void onCommitted(int count) {
    committedCount = count;
  }
}
