package com.sowatch.source;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Route;
import com.sowatch.protocol.TrackerDirectory;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the tracker for a link's next datagram. While the leader is silent, some datagrams go to
 * an alternate: first the successor that the route names, then the other replicas, and then any
 * tracker, because every replica of a stale route may be gone.
 */
final class LeaderSearch {
  /** After a timeout under a live leader, the path or the leader is probably dropping datagrams. */
  private static final int LOSS_MEMORY_COUNT = 8;

  /** A server repeats quickly, and must reach an overloaded leader. It asks that this often. */
  private static final int SERVER_LEADER_ATTEMPT_COUNT = 4;

  private final boolean isServer;

  /**
   * Up to this many timeouts, the leader gets two attempts for each alternate. It is random, or at
   * the end of an outage all links could be asking the leader together.
   */
  private final int earlyTimeoutCount;

  private Route route;
  private Endpoint leader;
  private Endpoint target;
  private @Nullable Endpoint silentLeader;

  /** The latest alternate that was asked, unless a tracker has replied since. */
  private @Nullable Endpoint silentAlternate;

  private boolean isAskingAlternate;
  private boolean hasAskedAlternate;
  private boolean wasAnswerAmbiguous;

  /** Whether a hint has replaced the presumed leader since a leader last answered. */
  private boolean isLeaderHinted;

  /** Whether a tracker has named the presumed leader since a leader last answered. */
  private boolean isLeaderConfirmed;

  /** Whether only the presumed leader can have sent some acknowledgement of the latest term. */
  private boolean isLeaderProved;

  private int alternateIndex;
  private int timeoutCount;

  /** The timeouts at the leader since an alternate was asked. */
  private int leaderTimeoutCount;

  /** Whether the alternates are asked in a row, up to the last replica. */
  private boolean isSweeping;

  /** For this many more answers, a first timeout is taken for a lost datagram. */
  private int lossyAnswerCount;

  LeaderSearch(Route route, boolean isServer, RandomGenerator random) {
    earlyTimeoutCount = random.nextInt(4, 8);
    this.isServer = isServer;
    this.route = route;
    leader = route.replicas().get(0);
    target = leader;
  }

  Endpoint getLeader() {
    return leader;
  }

  Route getRoute() {
    return route;
  }

  void replaceRoute(Route newRoute) {
    route = newRoute;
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

  boolean hasRecentLoss() {
    return lossyAnswerCount > 0;
  }

  /** Records whether a leader's answer needed a second copy of the exchange. */
  void recordLoss(boolean wasLost) {
    lossyAnswerCount = wasLost ? LOSS_MEMORY_COUNT : Math.max(0, lossyAnswerCount - 1);
  }

  /** Returns whether the presumed leader has missed a datagram. */
  boolean isLeaderSilent() {
    return leader.equals(silentLeader);
  }

  boolean hasAskedAlternate() {
    return hasAskedAlternate;
  }

  boolean isAwaitingAlternate() {
    return target.equals(silentAlternate);
  }

  /** Asks the leader next, and then each other replica. */
  void startSweep() {
    isSweeping = true;
    isAskingAlternate = false;
    alternateIndex = 0;
  }

  /** If an alternate has been silent too, asks the next one, which knows whether either leads. */
  void skipSilentLeader() {
    isAskingAlternate |= silentAlternate != null;
  }

  /** If a round has ended before its sweep, asks the leader next. */
  void endSweep() {
    isAskingAlternate &= !isSweeping;
    isSweeping = false;
  }

  /** Returns whether the route names another leader than the presumed one. */
  boolean isLeaderOutdated() {
    return !route.replicas().get(0).equals(leader);
  }

  Endpoint selectTarget(TrackerDirectory directory, RandomGenerator random) {
    target = leader;
    if (isAskingAlternate) {
      List<Endpoint> alternates = listAlternates(route.replicas());
      int index = alternateIndex % (alternates.size() + 1);
      if (index == alternates.size()) {
        int shardCount = directory.getShardCount();
        int otherShardId = route.shardId() + 1 + random.nextInt(Math.max(1, shardCount - 1));
        alternates = listAlternates(directory.shardReplicas().get(otherShardId % shardCount));
        index = random.nextInt(Math.max(1, alternates.size()));
      }
      target = alternates.isEmpty() ? leader : alternates.get(index);
      silentAlternate = target;
      hasAskedAlternate = true;
      leaderTimeoutCount = 0;
    }
    return target;
  }

  private List<Endpoint> listAlternates(List<Endpoint> replicas) {
    return replicas.stream().filter(replica -> !replica.equals(leader)).toList();
  }

  /** Returns whether the latest target has already missed a datagram as the presumed leader. */
  boolean isRetryingLeader() {
    return target.equals(silentLeader);
  }

  /** With {@code isLossLikely}, the leader gets a second attempt before the first alternate. */
  void onTimeout(boolean isLossLikely) {
    silentLeader = target.equals(leader) ? leader : silentLeader;
    timeoutCount++;
    if (isAskingAlternate) {
      alternateIndex++;
      isSweeping &= alternateIndex < route.replicas().size() - 1;
      isAskingAlternate = isSweeping;
    } else {
      leaderTimeoutCount++;
      isAskingAlternate = isSweeping || leaderTimeoutCount >= countLeaderAttempts(isLossLikely);
    }
  }

  private int countLeaderAttempts(boolean isLossLikely) {
    // A new leader may be late, and the first alternate is then often the dead one.
    boolean isNewLeader = isLeaderHinted && silentAlternate == null;
    if (!hasAskedAlternate && !isNewLeader) {
      return isLossLikely ? 2 : 1;
    }
    return isServer
        ? SERVER_LEADER_ATTEMPT_COUNT
        : isNewLeader ? 3 : timeoutCount <= earlyTimeoutCount ? 2 : 1;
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
    isSweeping = false;
    isLeaderHinted |= !hint.equals(leader);
    isLeaderConfirmed = true;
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
   * An acknowledgement does not name its sender, and may answer an earlier copy of the exchange. So
   * a silent leader is replaced only with further evidence, or, if it was itself a guess, at the
   * second such reply in a row.
   *
   * @param isLeaderSuspect whether the term is new, or the leader has missed a whole exchange
   */
  void onAcknowledged(boolean isLeaderSuspect) {
    boolean isAmbiguous = isAwaitingAlternate() && !isLeaderConfirmed && !isLeaderProved;
    Endpoint sender = leader;
    if (!isLeaderHinted && (isLeaderSuspect || (isAmbiguous && wasAnswerAmbiguous))) {
      sender = silentAlternate != null ? silentAlternate : isLeaderSilent() ? target : leader;
    }
    boolean keepsLeader = sender.equals(leader);
    isLeaderProved =
        keepsLeader
            && (!hasAskedAlternate || isLeaderConfirmed || (isLeaderProved && !isLeaderSuspect));
    adoptLeader(sender);
    wasAnswerAmbiguous = isAmbiguous && keepsLeader;
  }

  /** A new term's reply has not answered the pending exchange, so it counts as a hint. */
  void onElected() {
    onAcknowledged(true);
    isLeaderHinted = true;
  }

  /** For a reply whose term cannot be compared. An alternate that has sent a hint is no leader. */
  void onAnswered() {
    Endpoint sender = isAwaitingAlternate() && !isLeaderConfirmed ? target : leader;
    isLeaderProved &= sender.equals(leader);
    adoptLeader(sender);
  }

  private void adoptLeader(Endpoint sender) {
    silentAlternate = null;
    timeoutCount = 0;
    leaderTimeoutCount = 0;
    isSweeping = false;
    hasAskedAlternate = false;
    wasAnswerAmbiguous = false;
    isLeaderHinted = false;
    isLeaderConfirmed = false;
    silentLeader = null;
    leader = sender;
    target = sender;
    isAskingAlternate = false;
    alternateIndex = 0;
  }
}
