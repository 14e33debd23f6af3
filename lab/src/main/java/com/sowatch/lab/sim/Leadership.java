package com.sowatch.lab.sim;

import com.sowatch.core.Authenticator;
import com.sowatch.core.Batch;
import com.sowatch.core.Sender;
import com.sowatch.core.Shard;
import com.sowatch.core.ShardObserver;
import com.sowatch.core.ShardPolicy;
import com.sowatch.core.table.ShardTable;
import com.sowatch.protocol.Hashing;
import com.sowatch.protocol.Ticket;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** One node's belief that it leads a shard: the production {@link Shard} and its proposals. */
final class Leadership {
  /** Simulated hosts forge nothing, so a cookie is a hash and a ticket has no MAC. */
  private static final Authenticator AUTHENTICATOR =
      new Authenticator() {
        @Override
        public long computeCookie(Sender sender) {
          return Hashing.mixBits(sender.getPeerId());
        }

        @Override
        public Ticket signTicket(Sender source, Ticket ticket) {
          return ticket;
        }
      };

  /** A sealed batch, and whether it was sent while followers could receive it. */
  private record Proposal(Batch batch, long commitMs, boolean isSent) {}

  final TrackerNode node;
  final Shard shard;

  /** Since when the node has been executing without a quorum. */
  long isolatedSinceMs = Long.MAX_VALUE;

  private final int generation;
  private final Queue<Proposal> proposals = new ArrayDeque<>();

  Leadership(
      int shardId,
      long term,
      TrackerNode node,
      ShardTable table,
      ShardPolicy policy,
      RandomGenerator random,
      long nowMs) {
    this.node = node;
    generation = node.generation;
    shard =
        new Shard(
            shardId,
            term,
            table,
            node.topology,
            node.routing,
            AUTHENTICATOR,
            ShardObserver.NONE,
            random,
            node.clock.toLocalTime(nowMs));
    shard.setPolicy(policy);
  }

  boolean isProcessAlive() {
    return node.isRunning && node.generation == generation;
  }

  void proposeBatch(boolean hasQuorum, long nowMs) {
    shard.setTopology(node.topology);
    shard.setRouting(node.routing);
    shard.tick(node.clock.toLocalTime(nowMs));
    Batch batch = shard.sealBatch();
    if (batch != null) {
      proposals.add(new Proposal(batch, nowMs + node.getCommitDelayMs(nowMs), hasQuorum));
    }
  }

  /** Commits, in order, the batches whose replication ends by {@code nowMs}. */
  void commitBatches(long nowMs, Consumer<Batch> consumer) {
    while (!proposals.isEmpty() && proposals.element().commitMs() <= nowMs) {
      consumer.accept(proposals.remove().batch());
    }
  }

  /** A successor commits whichever prefix of the proposals reached it. Nobody sends the replies. */
  void handOverProposals(ShardTable table, RandomGenerator random) {
    int survivorCount =
        random.nextInt((int) proposals.stream().takeWhile(Proposal::isSent).count() + 1);
    proposals.stream().limit(survivorCount).forEach(entry -> table.apply(entry.batch().records()));
    proposals.clear();
  }
}
