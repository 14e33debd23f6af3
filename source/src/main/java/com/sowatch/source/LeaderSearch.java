package com.sowatch.source;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.TrackerDirectory;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the tracker for a link's next datagram. While the leader is silent, every second datagram
 * goes to an alternate: first the successor that the route names, then the other replicas, and then
 * any tracker, because every replica of a stale route may be gone.
 */
final class LeaderSearch {
  /** After a timeout under a live leader, the path or the leader is probably dropping datagrams. */
  private static final int LOSS_MEMORY_COUNT = 8;

  private Route route;
  private Endpoint leader;
  private Endpoint target;
  private @Nullable Endpoint silentLeader;

  /** The latest alternate that was asked, unless a tracker has replied since. */
  private @Nullable Endpoint silentAlternate;

  private boolean isAskingAlternate;
  private boolean hasAskedAlternate;
  private int alternateIndex;
  private int timeoutCount;

  /** For this many more answers, a first timeout is taken for a lost datagram. */
  private int lossyAnswerCount;

  LeaderSearch(Route route) {
    this.route = route;
    leader = route.replicas().get(0);
    target = leader;
  }

  Route getRoute() {
    return route;
  }

  void updateRoute(Route newRoute) {
    if (newRoute.routingVersion() >= route.routingVersion()) {
      route = newRoute;
    }
  }

  /** Returns whether the next target may hold the exchange until it has been elected. */
  boolean isElectionPossible() {
    return isAskingAlternate && lossyAnswerCount == 0;
  }

  boolean isSuccessorUntried() {
    return !hasAskedAlternate;
  }

  Endpoint selectTarget(TrackerDirectory directory, RandomGenerator random) {
    target = leader;
    if (isAskingAlternate) {
      List<Endpoint> alternates =
          route.replicas().stream().filter(replica -> !replica.equals(leader)).toList();
      int index = alternateIndex % (alternates.size() + 1);
      if (index == alternates.size()) {
        int shardCount = directory.getShardCount();
        int otherShardId = route.shardId() + 1 + random.nextInt(Math.max(1, shardCount - 1));
        alternates = directory.shardReplicas().get(otherShardId % shardCount);
        index = random.nextInt(alternates.size());
      }
      target = alternates.get(index);
      silentAlternate = target;
      hasAskedAlternate = true;
    }
    return target;
  }

  /** Returns whether the latest target has already missed a datagram as the presumed leader. */
  boolean isRetryingLeader() {
    return target.equals(silentLeader);
  }

  void onTimeout() {
    silentLeader = target.equals(leader) ? leader : silentLeader;
    timeoutCount++;
    // Once the successor has been asked, a source's last attempts within its stamp's validity
    // follow.
    boolean isLastChance = timeoutCount <= 3 && hasAskedAlternate && !isAskingAlternate;
    if ((timeoutCount == 1 && lossyAnswerCount > 0) || isLastChance) {
      return;
    }
    alternateIndex += isAskingAlternate ? 1 : 0;
    isAskingAlternate = !isAskingAlternate;
  }

  /**
   * Adopts the route's first replica as the leader. Returns false if that is the one just asked.
   */
  boolean followHint() {
    Endpoint hint = route.replicas().get(0);
    silentAlternate = null;
    if (hint.equals(target)) {
      onLeaderUnknown();
      return false;
    }
    alternateIndex = hint.equals(leader) ? alternateIndex : 0;
    leader = hint;
    isAskingAlternate = false;
    return true;
  }

  /** The tracker that was asked may be cut off from the others, so the search goes on. */
  void onLeaderUnknown() {
    silentAlternate = null;
    alternateIndex += isAskingAlternate ? 1 : 0;
    isAskingAlternate = true;
  }

  /**
   * A reply does not name its sender, and may answer an earlier copy of the exchange. A wrong guess
   * lasts only until the next hint or timeout.
   */
  void onAnswered(boolean isNewTerm) {
    target = isNewTerm && silentAlternate != null ? silentAlternate : target;
    silentAlternate = null;
    lossyAnswerCount =
        timeoutCount > 0 && leader.equals(target)
            ? LOSS_MEMORY_COUNT
            : Math.max(0, lossyAnswerCount - 1);
    timeoutCount = 0;
    hasAskedAlternate = false;
    silentLeader = null;
    leader = target;
    isAskingAlternate = false;
    alternateIndex = 0;
  }
}
