package com.sowatch.tracker.shard;

import com.sowatch.core.Batch;
import com.sowatch.core.Shard;
import com.sowatch.core.ShardPolicy;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;
import com.sowatch.replication.Replica;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.tracker.shard.DataPlaneMetrics.DropCause;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One term of a shard's leader: it feeds exchanges to the {@link Shard}, proposes its batches, and
 * sends their replies once they commit. Confined to the serving thread.
 */
final class ShardLeader {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardLeader.class);

  /** A batch that takes this long to commit means a slow disk or a lost quorum. */
  private static final int MAX_COMMIT_DELAY_MS = 1_000;

  private static final int MAX_PENDING_BATCH_COUNT = 256;
  private static final int MAX_PENDING_BYTES = 24 << 20;

  /** A busier shard proposes early, which bounds the memory of a batch and its burst of replies. */
  private static final int MAX_BATCH_EXCHANGE_COUNT = 1_024;

  private record PendingBatch(Batch batch, long proposedMs) {}

  final int shardId;
  private final long term;
  private final Shard shard;
  private final CompletableFuture<Replica> replica;
  private final NodeState node;
  private final ServingThread thread;
  private final Queue<PendingBatch> pendingBatches = new ArrayDeque<>();
  private long pendingBytes;
  private long committedMs = MonotonicClock.readMs();
  private int batchExchangeCount;
  private @Nullable RoutingTable appliedRouting;
  private @Nullable ShardPolicy appliedPolicy;
  private boolean isEnded;

  ShardLeader(
      int shardId,
      long term,
      Shard shard,
      CompletableFuture<Replica> replica,
      NodeState node,
      ServingThread thread) {
    this.shardId = shardId;
    this.term = term;
    this.shard = shard;
    this.replica = replica;
    this.node = node;
    this.thread = thread;
  }

  /** Returns whether the group has started and the routing table has the shard. */
  boolean isServing() {
    return !isEnded
        && replica.isDone()
        && appliedRouting != null
        && shardId < appliedRouting.directory().getShardCount();
  }

  /** Returns whether so much is uncommitted that new exchanges must be refused. */
  boolean isBacklogged(long nowMs) {
    PendingBatch oldest = pendingBatches.peek();
    return oldest != null
        && (nowMs - oldest.proposedMs() >= MAX_COMMIT_DELAY_MS
            || pendingBatches.size() >= MAX_PENDING_BATCH_COUNT
            || pendingBytes >= MAX_PENDING_BYTES);
  }

  /** Returns whether commits have stopped, in which case another replica may lead by now. */
  boolean isStalled(long nowMs) {
    PendingBatch oldest = pendingBatches.peek();
    return oldest != null
        && nowMs - Math.max(oldest.proposedMs(), committedMs) >= MAX_COMMIT_DELAY_MS;
  }

  void prefetchMembers(long[] peerIds, int count) {
    shard.prefetchMembers(peerIds, count);
  }

  /** Returns a refusal to send at once, or null if any reply follows a commit. */
  @Nullable Reply handleExchange(ClientSender sender, Exchange exchange, long nowMs) {
    try {
      Reply refusal = shard.handleExchange(sender, exchange, nowMs);
      if (++batchExchangeCount >= MAX_BATCH_EXCHANGE_COUNT) {
        proposeBatch(nowMs);
      }
      return refusal;
    } catch (RuntimeException e) {
      abandonTerm(e);
      return node.refuseAsNonLeader(exchange);
    }
  }

  /** See {@link Shard#redirectJoin}. */
  @Nullable Reply redirectJoin(ClientSender sender, Exchange exchange) {
    return shard.redirectJoin(sender, exchange);
  }

  /** Takes up the control plane's changes, runs the shard's timers and proposes a batch. */
  void runCycle(long nowMs) {
    if (isEnded) {
      return;
    }
    try {
      applyNodeState();
      if (replica.isDone() && !isBacklogged(nowMs)) {
        shard.tick(nowMs);
        proposeBatch(nowMs);
      }
    } catch (RuntimeException e) {
      abandonTerm(e);
    }
  }

  <T> T callShard(ShardFunction<T> function) {
    applyNodeState();
    return function.apply(shard, MonotonicClock.readMs());
  }

  /** Discards the replies that have not committed. Their clients retransmit. */
  void endTerm() {
    isEnded = true;
    for (PendingBatch pending : pendingBatches) {
      node.metrics.drops.addCount(DropCause.UNCOMMITTED, pending.batch().replies().size());
    }
    pendingBatches.clear();
  }

  @SuppressWarnings("ReferenceEquality") // Comparing by value would cost a scan in every cycle.
  private void applyNodeState() {
    shard.setTopology(node.topology);
    appliedRouting = Objects.requireNonNull(node.routing);
    shard.setRouting(appliedRouting);
    ShardPolicy policy = node.policy;
    if (policy != appliedPolicy) {
      appliedPolicy = policy;
      shard.setPolicy(policy);
    }
  }

  private void proposeBatch(long nowMs) {
    batchExchangeCount = 0;
    Batch batch = shard.sealBatch();
    if (batch == null) {
      return;
    }
    pendingBatches.add(new PendingBatch(batch, nowMs));
    pendingBytes += batch.records().length;
    List<byte[]> entries = ShardTable.splitRecords(batch.records(), Replica.MAX_ENTRY_BYTES);
    // Entries commit in order and without a gap, so only the outcome of the last one matters.
    for (byte[] entry : entries.subList(0, entries.size() - 1)) {
      replica.join().propose(entry, term, _ -> {});
    }
    replica
        .join()
        .propose(
            entries.getLast(),
            term,
            isCommitted -> thread.execute(() -> completeBatch(isCommitted)));
  }

  private void completeBatch(boolean isCommitted) {
    if (!isCommitted || isEnded) {
      endTerm();
      return;
    }
    PendingBatch pending = pendingBatches.remove();
    Batch batch = pending.batch();
    pendingBytes -= batch.records().length;
    long nowMs = MonotonicClock.readMs();
    committedMs = nowMs;
    if (batch.isDeliverable(nowMs)) {
      thread.sendReplies(batch.replies());
      node.metrics.recordBatch(batch.replies().size(), nowMs - batch.openedMs());
    } else {
      node.metrics.drops.addCount(DropCause.UNCOMMITTED, batch.replies().size());
    }
  }

  /** The working state may be half changed. The next leader rebuilds it from committed records. */
  private void abandonTerm(RuntimeException failure) {
    LOGGER.error("Shard {} failed in term {}; giving up leadership", shardId, term, failure);
    endTerm();
    replica.join().stepDown(term);
  }
}
