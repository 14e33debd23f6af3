package com.sowatch.lab.sim;

import com.sowatch.core.ShardPolicy;
import com.sowatch.core.table.ShardTable;
import com.sowatch.lab.scenario.Trackers;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What Raft guarantees for one shard, without its messages: one committed table, a leader that
 * commits only with a quorum, and deposed leaders that go on deciding until they notice.
 */
final class ReplicaGroup {
  /** The preferred replica takes the leadership back after it has been healthy for this long. */
  private static final int REBALANCE_DELAY_MS = 15_000;

  private static final long NEVER = Long.MAX_VALUE;

  private static final class Replica {
    final TrackerNode node;
    int generation;
    int diskGeneration;
    boolean isVoter = true;
    long catchUpEndMs = NEVER;
    long healthySinceMs;
    @Nullable Leadership leadership;

    Replica(TrackerNode node) {
      this.node = node;
    }
  }

  private final int shardId;
  private final Trackers.Timing timing;
  private final ShardPolicy policy;
  private final RandomGenerator random;
  private final List<Replica> replicas;
  private ShardTable table = new ShardTable();
  private @Nullable Leadership leader;
  private long term;
  private long electionMs;

  /** Creates a group whose first node is its preferred leader. */
  ReplicaGroup(int shardId, List<TrackerNode> nodes, Trackers settings, RandomGenerator random) {
    this.shardId = shardId;
    this.random = random;
    timing = settings.timing();
    ShardPolicy defaults = ShardPolicy.DEFAULT;
    policy =
        settings.serverPrice() == null
            ? defaults
            : new ShardPolicy(
                settings.serverPrice(),
                defaults.excludedSourceIds(),
                defaults.withdrawnTitleIds(),
                defaults.serverOnlyIsps(),
                defaults.drainedGroupNames());
    replicas = nodes.stream().map(Replica::new).toList();
  }

  long getTerm() {
    return term;
  }

  ShardTable getTable() {
    return table;
  }

  /** Returns the leader of the latest term, if it can commit. */
  @Nullable Leadership findCommittingLeader(long nowMs) {
    return leader != null
            && leader == findLeadership(leader.node)
            && leader.node.isConnected(nowMs)
            && hasQuorum(nowMs)
        ? leader
        : null;
  }

  /** Returns the node's working state if it believes that it leads, rightly or not. */
  @Nullable Leadership findLeadership(TrackerNode node) {
    for (Replica replica : replicas) {
      if (replica.node == node) {
        return replica.leadership;
      }
    }
    return null;
  }

  /** Advances recoveries and elections. Call once in each window. */
  void updateRoles(long nowMs) {
    for (Replica replica : replicas) {
      updateRecovery(replica, nowMs);
    }
    Leadership committing = findCommittingLeader(nowMs);
    for (Replica replica : replicas) {
      updateLeadership(replica, committing, nowMs);
    }
    Replica preferred = replicas.getFirst();
    if (committing != null) {
      electionMs = NEVER;
      if (committing.node != preferred.node
          && nowMs - REBALANCE_DELAY_MS - 1_000L * (shardId % 16) > preferred.healthySinceMs) {
        startTerm(preferred, nowMs);
      }
    } else if (term == 0 && canVote(preferred, nowMs)) {
      startTerm(preferred, nowMs);
    } else if (electionMs == NEVER || !hasQuorum(nowMs)) {
      long timeoutMs = timing.electionTimeout().toMillis();
      electionMs = nowMs + timeoutMs + random.nextLong(timeoutMs);
    } else if (nowMs >= electionMs) {
      List<Replica> voters = new ArrayList<>(replicas);
      voters.removeIf(replica -> !canVote(replica, nowMs));
      startTerm(voters.get(random.nextInt(voters.size())), nowMs);
    }
  }

  /** Every restart is suspect: the replica votes again only after all members have answered. */
  private void updateRecovery(Replica replica, long nowMs) {
    if (replica.generation != replica.node.generation) {
      replica.generation = replica.node.generation;
      replica.isVoter = false;
      replica.catchUpEndMs = NEVER;
    }
    if (!replica.isVoter) {
      if (!replicas.stream().allMatch(member -> member.node.isConnected(nowMs))) {
        replica.catchUpEndMs = NEVER;
      } else if (replica.catchUpEndMs == NEVER) {
        replica.catchUpEndMs = nowMs + timing.catchUpTime().toMillis();
      } else if (nowMs >= replica.catchUpEndMs) {
        if (replicas.stream()
            .allMatch(other -> other.diskGeneration != other.node.diskGeneration)) {
          table = new ShardTable();
        }
        replica.diskGeneration = replica.node.diskGeneration;
        replica.isVoter = true;
      }
    }
    replica.healthySinceMs =
        canVote(replica, nowMs) ? Math.min(replica.healthySinceMs, nowMs) : NEVER;
  }

  /** A leader without a quorum steps down after it has run for one election timeout. */
  private void updateLeadership(Replica replica, @Nullable Leadership committing, long nowMs) {
    Leadership leadership = replica.leadership;
    if (leadership == null) {
      return;
    }
    boolean isIsolated = leadership != committing && replica.node.isActive(nowMs);
    leadership.isolatedSinceMs = isIsolated ? Math.min(leadership.isolatedSinceMs, nowMs) : NEVER;
    // A connected node hears of a later term with the next heartbeat.
    long stepDownMs =
        timing.electionTimeout().toMillis()
            / (leadership != leader && replica.node.isConnected(nowMs) ? 10 : 1);
    if (!leadership.isProcessAlive() || nowMs - stepDownMs >= leadership.isolatedSinceMs) {
      replica.leadership = null;
    }
  }

  private void startTerm(Replica winner, long nowMs) {
    if (leader != null) {
      leader.handOverProposals(table, random);
    }
    leader = new Leadership(shardId, ++term, winner.node, table, policy, random, nowMs);
    winner.leadership = leader;
    electionMs = NEVER;
  }

  private boolean hasQuorum(long nowMs) {
    int voterCount = 0;
    for (Replica replica : replicas) {
      voterCount += canVote(replica, nowMs) ? 1 : 0;
    }
    return 2 * voterCount > replicas.size();
  }

  private static boolean canVote(Replica replica, long nowMs) {
    return replica.isVoter && replica.node.isConnected(nowMs);
  }
}
