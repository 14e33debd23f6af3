package com.sowatch.lab.sim;

import com.sowatch.core.member.ClockReading;
import com.sowatch.core.member.ClockReadings;
import com.sowatch.core.runtime.LeaderHint;
import com.sowatch.core.runtime.NodeContext;
import com.sowatch.core.table.ShardTable;
import com.sowatch.lab.scenario.Trackers;
import com.sowatch.protocol.Endpoint;
import java.util.ArrayList;
import java.util.Comparator;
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

  /** As in {@code replication}, a leader without a quorum lasts this many election timeouts. */
  private static final int STEP_DOWN_TIMEOUT_FACTOR = 6;

  private static final long NEVER = Long.MAX_VALUE;

  private static final class Replica {
    final TrackerNode node;
    int generation;
    int diskGeneration;
    boolean isVoter = true;
    long catchUpEndMs = NEVER;
    long healthySinceMs;
    @Nullable Leadership leadership;
    @Nullable TrackerNode knownLeader;
    long leaderContactMs;
    long silenceMs;
    ClockReadings readings = new ClockReadings();
    long readingDueMs;

    Replica(TrackerNode node) {
      this.node = node;
    }
  }

  /** The tracker that is to lead if the leader fails, or -1. */
  int successorIndex = -1;

  private final int shardId;
  private final Trackers.Timing timing;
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
    replicas = nodes.stream().map(Replica::new).toList();
  }

  long getTerm() {
    return term;
  }

  /** Returns the replicas' endpoints: the committing leader's, the successor's, then the others. */
  List<Endpoint> listEndpoints(long nowMs) {
    Leadership committing = findCommittingLeader(nowMs);
    return replicas.stream()
        .map(replica -> replica.node)
        .sorted(
            Comparator.comparing(
                    (TrackerNode node) -> committing == null || node != committing.node)
                .thenComparing(node -> node.index != successorIndex))
        .map(node -> TrackerNode.getEndpoint(node.index))
        .toList();
  }

  /** Returns the indexes of the other trackers that could lead now. */
  List<Integer> listEligibleFollowers(long nowMs) {
    return replicas.stream()
        .filter(replica ->
            replica.leadership == null && canVote(replica, nowMs) && !replica.node.isIsolated)
        .map(replica -> replica.node.index)
        .toList();
  }

  /** Returns what {@code node} would tell a client; see {@link NodeContext.LeaderHints}. */
  @Nullable LeaderHint findHint(TrackerNode node) {
    for (Replica replica : replicas) {
      if (replica.node == node) {
        TrackerNode hinted = replica.knownLeader == null ? node : replica.knownLeader;
        return new LeaderHint(
            TrackerNode.getEndpoint(hinted.index), hinted == node, replica.silenceMs);
      }
    }
    return null;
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
  private @Nullable Leadership findLeadership(TrackerNode node) {
    for (Replica replica : replicas) {
      if (replica.node == node) {
        return replica.leadership;
      }
    }
    return null;
  }

  /** Advances recoveries and elections. Call before each window. */
  void updateRoles(long nowMs) {
    for (Replica replica : replicas) {
      updateRecovery(replica, nowMs);
    }
    int batchCount = leader == null ? 0 : leader.takeProposalCount();
    Leadership committing = findCommittingLeader(nowMs);
    for (Replica replica : replicas) {
      replica.node.cpu.chargeBatches(batchCount, nowMs);
      updateLeadership(replica, committing, nowMs);
    }
    Replica preferred = replicas.getFirst();
    if (committing != null) {
      electionMs = NEVER;
      Replica successor = committing.node.isIsolated ? findSuccessor(nowMs) : null;
      if (successor != null && successor.node != committing.node && !successor.node.isIsolated) {
        startTerm(successor, nowMs);
      } else if (committing.node != preferred.node
          && !preferred.node.isIsolated
          && nowMs - REBALANCE_DELAY_MS - 1_000L * (shardId % 16) > preferred.healthySinceMs) {
        startTerm(preferred, nowMs);
      }
    } else if (term == 0 && canVote(preferred, nowMs)) {
      startTerm(preferred, nowMs);
    } else if (electionMs == NEVER || !hasQuorum(nowMs)) {
      long timeoutMs = timing.electionTimeout().toMillis();
      // As in replication, a paused leader is kept longer than a dead or unreachable one.
      boolean isPaused = leader != null && leader.isProcessAlive() && !leader.node.isActive(nowMs);
      electionMs =
          nowMs + (isPaused ? 2 * timeoutMs : timeoutMs / 2) + random.nextLong(timeoutMs / 2);
    } else if (nowMs >= electionMs) {
      List<Replica> voters = new ArrayList<>(replicas);
      voters.removeIf(replica -> !canVote(replica, nowMs));
      // The successor usually wins.
      Replica successor = random.nextInt(10) > 0 ? findSuccessor(nowMs) : null;
      startTerm(successor != null ? successor : voters.get(random.nextInt(voters.size())), nowMs);
    }
    if (leader != null) {
      leader.setQuorum(leader == findCommittingLeader(nowMs), nowMs);
    }
    replicas.forEach(replica -> updateLeaderContact(replica, nowMs));
  }

  private @Nullable Replica findSuccessor(long nowMs) {
    return replicas.stream()
        .filter(replica -> replica.node.index == successorIndex && canVote(replica, nowMs))
        .findFirst()
        .orElse(null);
  }

  private void updateLeaderContact(Replica replica, long nowMs) {
    Leadership committing = findCommittingLeader(nowMs);
    if (committing != null && replica.node.isConnected(nowMs)) {
      replica.knownLeader = committing.node;
      replica.leaderContactMs = nowMs;
      if (nowMs >= replica.readingDueMs) {
        replica.readingDueMs = nowMs + ClockReadings.INTERVAL_MS;
        replica.readings.addReading(
            new ClockReading(
                term,
                committing.node.getThread(shardId).toLocalTime(nowMs),
                replica.node.getThread(shardId).toLocalTime(nowMs)));
      }
    } else if (replica.leadership != null) {
      replica.leaderContactMs = nowMs;
    }
    replica.silenceMs = nowMs - replica.leaderContactMs;
    if (replica.silenceMs >= timing.electionTimeout().toMillis()) {
      replica.knownLeader = null;
    }
  }

  /** Every restart is suspect: the replica votes again only after all members have answered. */
  private void updateRecovery(Replica replica, long nowMs) {
    if (replica.generation != replica.node.generation) {
      replica.generation = replica.node.generation;
      replica.isVoter = false;
      replica.knownLeader = null;
      replica.leaderContactMs = nowMs;
      replica.readings = new ClockReadings();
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

  private void updateLeadership(Replica replica, @Nullable Leadership committing, long nowMs) {
    Leadership leadership = replica.leadership;
    if (leadership == null) {
      return;
    }
    boolean isIsolated = leadership != committing && replica.node.isActive(nowMs);
    leadership.isolatedSinceMs = isIsolated ? Math.min(leadership.isolatedSinceMs, nowMs) : NEVER;
    // A connected node hears of a later term with the next heartbeat.
    long timeoutMs = timing.electionTimeout().toMillis();
    long stepDownMs =
        leadership != leader && replica.node.isConnected(nowMs)
            ? timeoutMs / 10
            : timeoutMs * STEP_DOWN_TIMEOUT_FACTOR;
    if (!leadership.isProcessAlive() || nowMs - stepDownMs >= leadership.isolatedSinceMs) {
      leadership.endTerm();
      replica.leadership = null;
    }
  }

  private void startTerm(Replica winner, long nowMs) {
    if (leader != null) {
      leader.setQuorum(false, nowMs);
      leader.handOverProposals(table, random);
    }
    leader =
        new Leadership(
            shardId, ++term, winner.node, table, winner.readings.getReadings(), random.nextLong());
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
