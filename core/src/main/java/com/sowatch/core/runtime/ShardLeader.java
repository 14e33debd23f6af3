package com.sowatch.core.runtime;

import com.sowatch.core.Batch;
import com.sowatch.core.Sender;
import com.sowatch.core.ShardPolicy;
import com.sowatch.core.admission.Admission;
import com.sowatch.core.admission.AdmissionController.Standing;
import com.sowatch.core.retention.WakeRequest;
import com.sowatch.core.routing.RoutingTable;
import com.sowatch.core.shard.Shard;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.Signal;
import com.sowatch.protocol.Timing;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * One term of a shard's leader: it feeds exchanges to the {@link Shard}, proposes its batches, and
 * sends their replies once they commit. Confined to its runtime's thread.
 */
public final class ShardLeader {
  /** With the round trip, a commit this slow outlasts a client's shortest timeout. */
  private static final int MIN_REPEATED_COMMIT_MS = 60;

  private static final int MAX_PENDING_BATCH_COUNT = 256;
  private static final int MAX_PENDING_BYTES = 24 << 20;

  /** A busier shard proposes early, which bounds the memory of a batch and its burst of replies. */
  private static final int MAX_BATCH_EXCHANGE_COUNT = 1_024;

  /** A transfer of the leadership that has not begun by then has failed. */
  private static final int MAX_DRAIN_MS = 500;

  /** More retries than this mean that the replies do not arrive. */
  private static final double MAX_RETRY_SHARE = 0.9;

  /** Late or lost replies count once they have lasted this long. */
  private static final int MAX_UNHEALTHY_MS = 8_000;

  /** {@code datagramCount} is the part of {@code exchangeCount} that did not come over HTTPS. */
  record ExchangeCounts(int exchangeCount, int datagramCount) {}

  /** {@code openedMs} is when the first reply was decided. */
  private record PendingBatch(
      Batch batch,
      ReplyBuffer replies,
      int replyCount,
      long openedMs,
      long proposedMs,
      int shardCount) {}

  final int shardId;

  private final Shard shard;
  private final ShardLog log;
  private final ShardRuntime<?> runtime;
  private final NodeContext node;
  private final Queue<PendingBatch> pendingBatches = new ArrayDeque<>();
  private final PendingExchanges pendingExchanges = new PendingExchanges();
  private long pendingBytes;
  private long committedMs;
  private @Nullable RoutingTable appliedRouting;
  private @Nullable ShardPolicy appliedPolicy;
  private boolean isEnded;
  private @Nullable Runnable drainListener;
  private long drainEndMs;
  private long commitDelayMs;
  private long healthyMs;
  private long timelyCommitMs;

  // Of the batch that has not been proposed yet.
  private ReplyBuffer replies;
  private int replyCount;
  private long openedMs;

  // Since the runtime last published its load.
  private int exchangeCount;
  private int datagramCount;
  private int retryCount;

  /** By a hash of the sender. Only its first exchange counts toward the share of retries. */
  private final BitSet sampledSenders = new BitSet();

  ShardLeader(int shardId, Shard shard, ShardLog log, ShardRuntime<?> runtime, long nowMs) {
    this.shardId = shardId;
    this.shard = shard;
    this.log = log;
    this.runtime = runtime;
    node = runtime.node;
    replies = runtime.transport.createReplyBuffer();
    committedMs = nowMs;
    healthyMs = nowMs;
    timelyCommitMs = nowMs;
  }

  /** Returns whether the group has started and the routing table has the shard. */
  boolean isServing() {
    return !isEnded
        && drainListener == null
        && log.isStarted()
        && appliedRouting != null
        && shardId < appliedRouting.directory().getShardCount();
  }

  /** Returns whether so much is uncommitted that new exchanges must be refused. */
  private boolean isBacklogged(long nowMs) {
    PendingBatch oldest = pendingBatches.peek();
    return oldest != null
        && (nowMs - oldest.proposedMs() >= runtime.admission.getMaxBacklogMs()
            || pendingBatches.size() >= MAX_PENDING_BATCH_COUNT
            || pendingBytes >= MAX_PENDING_BYTES);
  }

  /** Returns whether commits have stopped, in which case another replica may lead by now. */
  boolean isStalled(long nowMs) {
    PendingBatch oldest = pendingBatches.peek();
    return oldest != null
        && nowMs - Math.max(oldest.proposedMs(), committedMs)
            >= runtime.admission.getMaxBacklogMs();
  }

  void countExchange(Sender sender, Exchange exchange) {
    exchangeCount++;
    // Other trackers forward exchanges also while this one's datagrams are lost, either way.
    if (!sender.usesDatagrams()) {
      return;
    }
    datagramCount++;
    int index = (int) Hashing.mixBits(sender.getPeerId()) & 0xffff;
    retryCount += exchange.isRetry() && !sampledSenders.get(index) ? 1 : 0;
    sampledSenders.set(index);
  }

  /**
   * Returns the exchanges since the previous call. A leader whose replies have long been late or
   * lost reports no datagrams, so that its shard is moved like that of a tracker that no client
   * reaches.
   */
  ExchangeCounts takeExchangeCounts(long nowMs) {
    var counts = new ExchangeCounts(exchangeCount, datagramCount);
    boolean isTimely =
        commitDelayMs < runtime.admission.getMaxCommitDelayMs() && !isBacklogged(nowMs);
    // The last commit of an idle shard says nothing about the present.
    if (isTimely || (pendingBatches.isEmpty() && nowMs - committedMs >= MAX_UNHEALTHY_MS)) {
      timelyCommitMs = nowMs;
    }
    if (isTimely && retryCount <= Math.max(1, MAX_RETRY_SHARE * sampledSenders.cardinality())) {
      healthyMs = nowMs;
    }
    exchangeCount = 0;
    datagramCount = 0;
    retryCount = 0;
    sampledSenders.clear();
    return nowMs - healthyMs < MAX_UNHEALTHY_MS
        ? counts
        : new ExchangeCounts(counts.exchangeCount, 0);
  }

  /** Returns whether commits have long been late. Call after {@link #takeExchangeCounts}. */
  boolean hasLateCommits(long nowMs) {
    return nowMs - timelyCommitMs >= MAX_UNHEALTHY_MS;
  }

  void prefetchMembers(long[] peerIds, int count) {
    shard.prefetchMembers(peerIds, count);
  }

  /** The state of a term that has ended may be half changed. */
  @Nullable Sender findSender(long peerId) {
    return isEnded ? null : shard.findSender(peerId);
  }

  /** Returns a refusal to send at once, or null if any reply follows a commit. */
  @Nullable Reply handleExchange(Sender sender, Exchange exchange, int paceMs, long nowMs) {
    // A copy over HTTPS needs its own response.
    boolean mayBeRepeated = commitDelayMs >= MIN_REPEATED_COMMIT_MS && sender.usesDatagrams();
    if (mayBeRepeated && pendingExchanges.containsExchange(sender.getPeerId(), exchange)) {
      return null;
    }
    try {
      Reply reply = shard.handleExchange(sender, exchange, paceMs, nowMs);
      if (reply == null || reply.acknowledgement() == null) {
        return reply;
      }
      if (replyCount++ == 0) {
        openedMs = nowMs;
      }
      if (sender.getRole() != Role.SERVER) {
        runtime.admission.recordInterval(reply.acknowledgement().intervalMs());
      }
      if (mayBeRepeated) {
        pendingExchanges.addExchange(sender.getPeerId(), exchange);
      }
      replies.addReply(sender, reply);
      if (replyCount >= MAX_BATCH_EXCHANGE_COUNT) {
        proposeBatch(nowMs);
      }
      return null;
    } catch (RuntimeException e) {
      abandonTerm(e);
      return node.refuseAsNonLeader(exchange);
    }
  }

  Batch.@Nullable AddressedNotice routeSignal(long senderId, Signal signal, long nowMs) {
    return shard.routeSignal(senderId, signal, nowMs);
  }

  Standing getStanding(Sender sender, Exchange exchange, long nowMs) {
    if (isBacklogged(nowMs)) {
      return Standing.BACKLOGGED;
    }
    return shard.isRegistration(sender, exchange, nowMs)
        ? Standing.REGISTRATION
        : Standing.ORDINARY;
  }

  /** See {@link Shard#recordRefusal}. */
  void recordRefusal(Sender sender, Exchange exchange, Reply reply, long nowMs) {
    if (reply.refusal() != null) {
      shard.recordRefusal(sender, exchange, reply.refusal(), nowMs);
    }
  }

  /** See {@link Shard#redirectJoin}. */
  @Nullable Reply redirectJoin(Sender sender, Exchange exchange) {
    return shard.redirectJoin(sender, exchange);
  }

  /** Applies the control plane's changes, runs the shard's timers and proposes a batch. */
  void runCycle(Admission admission, long nowMs) {
    if (isEnded) {
      return;
    }
    PendingBatch oldest = pendingBatches.peek();
    if (oldest != null) {
      runtime.admission.recordCommitWait(nowMs - oldest.proposedMs(), nowMs);
    }
    if (nowMs >= drainEndMs) {
      drainListener = null;
    }
    try {
      applyNodeContext(nowMs);
      node.heap.recordLeaderBytes(shardId, shard.estimateUsedBytes());
      shard.setQueueMs(admission.queueMs());
      if (drainListener == null && log.isStarted() && !isBacklogged(nowMs)) {
        for (WakeRequest wake; (wake = node.pollDeliveredWake(shardId)) != null; ) {
          shard.forwardWake(wake);
        }
        shard.tick(nowMs);
        node.addWakeRequests(shard.takeWakeRequests());
        proposeBatch(nowMs);
      }
    } catch (RuntimeException e) {
      abandonTerm(e);
    }
  }

  /** Runs {@code function} on the working state, which may be uncommitted. */
  public <T> T callShard(ShardFunction<T> function) {
    applyNodeContext(runtime.scheduler.readMs());
    return function.apply(shard, runtime.scheduler.readMs());
  }

  /**
   * Stops serving for a transfer of the leadership, so that the runtime holds new exchanges for the
   * next leader. Runs {@code listener} once every reply has been sent.
   */
  public void drainBatches(Runnable listener) {
    long nowMs = runtime.scheduler.readMs();
    drainListener = listener;
    drainEndMs = nowMs + MAX_DRAIN_MS;
    proposeBatch(nowMs);
    notifyIfDrained();
  }

  /** Discards the replies that have not committed. Their clients retransmit. */
  void endTerm() {
    isEnded = true;
    node.heap.removeLeader(shardId);
    for (PendingBatch pending : pendingBatches) {
      runtime.observer.onRepliesDiscarded(pending.replyCount());
    }
    pendingBatches.clear();
  }

  @SuppressWarnings("ReferenceEquality") // Comparing by value would cost a scan in every cycle.
  private void applyNodeContext(long nowMs) {
    shard.setTopology(node.topology);
    shard.setCapacity(node.heap.computeCapacity(shardId, nowMs));
    appliedRouting = Objects.requireNonNull(node.routing);
    shard.setRouting(appliedRouting);
    ShardPolicy policy = node.policy;
    if (policy != appliedPolicy) {
      appliedPolicy = policy;
      shard.setPolicy(policy);
    }
  }

  private void proposeBatch(long nowMs) {
    Batch batch = shard.sealBatch();
    if (batch != null) {
      pendingBatches.add(
          new PendingBatch(
              batch,
              replies,
              replyCount,
              openedMs,
              nowMs,
              shard.getShardCountRecord().getRecordedCount()));
      pendingBytes += batch.records().length;
      replies = runtime.transport.createReplyBuffer();
      int sendCount = replyCount + batch.notices().size();
      replyCount = 0;
      pendingExchanges.onBatchProposed();
      log.proposeRecords(batch.records(), isCommitted -> throttleBatch(isCommitted, sendCount));
    }
  }

  /** Batches commit in order, so the oldest one has committed whichever task runs first. */
  private void throttleBatch(boolean isCommitted, int sendCount) {
    long delayMs =
        isCommitted
            ? node.capacity.sendThrottle.reserveDatagrams(sendCount, runtime.scheduler.readMs())
            : 0;
    if (delayMs == 0) {
      completeBatch(isCommitted);
    } else {
      runtime.scheduler.scheduleTask(() -> completeBatch(true), delayMs);
    }
  }

  private void completeBatch(boolean isCommitted) {
    if (!isCommitted || isEnded) {
      endTerm();
      return;
    }
    PendingBatch pending = pendingBatches.remove();
    pendingExchanges.onBatchCommitted();
    Batch batch = pending.batch();
    shard.getShardCountRecord().onCommitted(pending.shardCount());
    shard.onBatchCommitted(batch);
    pendingBytes -= batch.records().length;
    long nowMs = runtime.scheduler.readMs();
    committedMs = nowMs;
    commitDelayMs = nowMs - pending.proposedMs();
    // After a pause, the replies may name silent sources.
    if (nowMs - pending.openedMs() < Timing.REPLY_TIMEOUT_MS) {
      runtime.sendBatch(pending.replies(), batch);
      runtime.observer.onRepliesSent(pending.replyCount(), nowMs - pending.openedMs());
    } else {
      runtime.observer.onRepliesDiscarded(pending.replyCount());
    }
    notifyIfDrained();
  }

  private void notifyIfDrained() {
    if (drainListener != null && pendingBatches.isEmpty()) {
      drainListener.run();
    }
  }

  /** The working state may be half changed. The next leader rebuilds it from committed records. */
  private void abandonTerm(RuntimeException failure) {
    endTerm();
    log.stepDown(failure);
  }
}
