package com.sowatch.tracker.shard;

import com.sowatch.core.ShardObserver;
import com.sowatch.core.member.ClockReadings;
import com.sowatch.core.runtime.LeaderHint;
import com.sowatch.core.runtime.ShardLeader;
import com.sowatch.core.runtime.ShardLog;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Endpoint;
import com.sowatch.replication.Replica;
import com.sowatch.replication.StateMachine;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.jit.WarmUpPhase;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's replica of one shard. Its monitor guards the table. A leadership's working state is
 * built on the apply thread and then handed to the serving thread.
 */
final class ShardReplica implements StateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardReplica.class);

  final int shardId;
  final ClockReadings readings = new ClockReadings();

  /** The latest term in which this process has issued stamps, or 0. */
  volatile long ledTerm;

  private final int nodeId;
  private final ServingThread thread;
  private final ShardObserver observer;
  private final ShardTable table = new ShardTable();

  /** Incomplete while the group is starting, during which this node may already be elected. */
  private final CompletableFuture<Replica> replica = new CompletableFuture<>();

  ShardReplica(int shardId, int nodeId, ServingThread thread, ShardObserver observer) {
    this.shardId = shardId;
    this.nodeId = nodeId;
    this.thread = thread;
    this.observer = observer;
  }

  void setReplica(Replica started) {
    replica.complete(started);
  }

  /** Returns the leader; or this node if none is known. */
  int getHintedNodeId() {
    int leaderId = replica.isDone() ? replica.join().getLeaderId() : Replica.NO_LEADER;
    return leaderId == Replica.NO_LEADER ? nodeId : leaderId;
  }

  @Nullable LeaderHint findHint(Map<Integer, List<Endpoint>> endpointsByNodeId) {
    int hintedNodeId = getHintedNodeId();
    List<Endpoint> endpoints = endpointsByNodeId.get(hintedNodeId);
    return endpoints == null
        ? null
        : new LeaderHint(
            DataPlane.selectEndpoint(endpoints, shardId),
            hintedNodeId == nodeId,
            replica.isDone() ? replica.join().getLeaderSilenceMs() : 0);
  }

  @Override
  public synchronized void applyEntry(ByteBuffer entry) {
    table.apply(entry);
    WarmUpPhase.PROCESS.startIfNeeded(table.getRecordCount(), thread::warmUpJit);
  }

  @Override
  public synchronized Snapshot captureSnapshot() {
    byte[] snapshot = table.takeSnapshot();
    return output -> output.write(snapshot);
  }

  @Override
  public synchronized void restoreSnapshot(InputStream input) throws IOException {
    table.restore(input.readAllBytes());
  }

  @Override
  public synchronized void onLeaderStart(long term) {
    long startMs = MonotonicClock.readMs();
    ledTerm = term;
    WarmUpPhase.PROCESS.endPhase();
    ShardLeader leader =
        thread.runtime.createLeader(
            shardId,
            term,
            table,
            readings.getReadings(),
            new TermLog(term),
            new ShardAuthenticator(thread.getKeyRing()),
            observer,
            new SplittableRandom());
    LOGGER.info(
        "Leading shard {} in term {}; loaded {} records in {} ms",
        shardId,
        term,
        table.getRecordCount(),
        MonotonicClock.readMs() - startMs);
    thread.startLeadership(leader);
  }

  @Override
  public synchronized void onLeaderStop() {
    LOGGER.info("No longer leading shard {}", shardId);
    thread.stopLeadership(shardId);
  }

  @Override
  public CompletableFuture<?> prepareTransfer() {
    var drained = new CompletableFuture<Boolean>();
    thread.execute(() -> {
      ShardLeader leader = thread.runtime.findLeader(shardId);
      if (leader == null) {
        drained.complete(true);
      } else {
        leader.drainBatches(() -> drained.complete(true));
      }
    });
    return drained;
  }

  private final class TermLog implements ShardLog {
    private final long term;

    TermLog(long term) {
      this.term = term;
    }

    @Override
    public boolean isStarted() {
      return replica.isDone();
    }

    @Override
    public void proposeRecords(byte[] records, Consumer<Boolean> callback) {
      List<byte[]> entries = ShardTable.splitRecords(records, Replica.MAX_ENTRY_BYTES);
      // Entries commit in order and without a gap, so only the outcome of the last one matters.
      for (byte[] entry : entries.subList(0, entries.size() - 1)) {
        replica.join().propose(entry, term, _ -> {});
      }
      replica
          .join()
          .propose(
              entries.getLast(),
              term,
              isCommitted -> thread.execute(() -> callback.accept(isCommitted)));
    }

    @Override
    public void stepDown(RuntimeException failure) {
      LOGGER.error("Shard {} failed in term {}; giving up leadership", shardId, term, failure);
      replica.join().stepDown(term);
    }
  }
}
