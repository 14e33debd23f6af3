package com.sowatch.core.retention;

import com.sowatch.core.index.DormantIndex;
import com.sowatch.core.index.Locator;
import com.sowatch.core.lease.Lease;
import com.sowatch.core.member.Member;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.core.ranking.RelaySearch;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Wakes a dormant peer for a viewer that has no near source, or is about to have none. */
final class WakePlanner {
  /** A peer that has not come by then has left, or has no slot to spare. */
  private static final int SEARCH_INTERVAL_MS = 7_000;

  /** How long a woken peer waits for a lease. */
  private static final int NEEDED_MS = 30_000;

  /** With this little left at its near source, a viewer needs the next one. */
  private static final int LOOKAHEAD_MS = 24_000;

  /** The pieces that a viewer fetches elsewhere while a peer wakes. */
  private static final int WAKE_PIECE_COUNT = 2;

  /** A shorter range does not repay the exchanges. */
  private static final int MIN_PIECE_COUNT = 4;

  /** How much lower a dormant peer's cost must be than the score of the best listed source. */
  private static final float WAKE_MARGIN = 0.5f;

  // The demand weights of a slot that keeps a transfer in its ISP, and of one that replaces a
  // server. Both exceed any weight of the peer's other shards, which have left the slot idle.
  private static final int SAME_ISP_WEIGHT = 2_048;
  private static final int SERVER_WEIGHT = 512;

  /** A peer that has not answered in this time may be asked again: it may only have been busy. */
  private static final int REPEAT_MS = 30_000;

  private static final int MAX_UNANSWERED_COUNT = 3;

  /** How long a peer that comes late waits for a lease. */
  private static final int LATE_NEEDED_MS = 10_000;

  private record Wake(Member peer, long timeMs) {}

  private final Queue<Wake> recentWakes = new ArrayDeque<>();
  private final int shardId;
  private final Locator locator;
  private final Ranker ranker;
  private final DormantIndex dormant;
  private List<WakeRequest> requests = new ArrayList<>();

  WakePlanner(int shardId, Locator locator, Ranker ranker, DormantIndex dormant) {
    this.shardId = shardId;
    this.locator = locator;
    this.ranker = ranker;
    this.dormant = dormant;
  }

  /** Call after the ranker has answered {@code demand}. */
  void planWake(Member viewer, Demand demand, long nowMs) {
    if (nowMs < viewer.cache.searchDueMs) {
      return;
    }
    int piece = findUncoveredPiece(viewer, demand);
    if (piece < 0
        || piece + MIN_PIECE_COUNT > Limits.MAX_PIECE_COUNT
        || !dormant.containsTitle(demand.titleId())) {
      return;
    }
    viewer.cache.searchDueMs = nowMs + SEARCH_INTERVAL_MS;
    float score = findLeasedScore(viewer, demand, piece);
    score = Math.min(score, ranker.findPeerScore(piece, score));
    if (score <= Ranker.COSTLY_SCORE) {
      return;
    }
    Member peer =
        dormant.findPeer(
            viewer, demand.titleId(), piece, piece + MIN_PIECE_COUNT, score - WAKE_MARGIN);
    RelaySearch relays = ranker.getRelaySearch();
    if ((peer == null || ranker.isCostly(peer)) && relays.hasFreeRelay()) {
      float limit = peer == null ? score - WAKE_MARGIN : Ranker.COSTLY_SCORE;
      Member relayed =
          dormant.findFilteredPeer(
              demand.titleId(), piece + MIN_PIECE_COUNT, limit, relays::isWorthWaking);
      peer = relayed == null ? peer : relayed;
    }
    if (peer != null) {
      dormant.removePeer(peer);
      recentWakes.add(new Wake(peer, nowMs));
      peer.cache.unansweredWakeCount++;
      peer.cache.wokenMs = nowMs;
      peer.cache.neededUntilMs = nowMs + NEEDED_MS;
      peer.cache.neededWeight =
          locator.findIspName(peer).equals(locator.findIspName(viewer))
              ? SAME_ISP_WEIGHT
              : SERVER_WEIGHT;
      requests.add(new WakeRequest(peer.peerId, peer.cache.wakeShardId, shardId));
    }
  }

  /** Call for each exchange of a peer that offers only cached titles. */
  static void recordAnswer(CacheState peer, long nowMs) {
    if (peer.unansweredWakeCount > 0
        && nowMs < peer.wokenMs + Timing.WAKE_REQUEST_MS + LATE_NEEDED_MS) {
      peer.neededUntilMs = Math.max(peer.neededUntilMs, nowMs + LATE_NEEDED_MS);
    }
    peer.unansweredWakeCount = 0;
  }

  /** Makes the peers that have not answered candidates again. */
  void restoreSilentPeers(long nowMs) {
    while (!recentWakes.isEmpty() && nowMs >= recentWakes.element().timeMs + REPEAT_MS) {
      Wake wake = recentWakes.remove();
      CacheState state = wake.peer.cache;
      if (state.wokenMs == wake.timeMs
          && state.wakeShardId != CacheState.NO_SHARD
          && state.unansweredWakeCount > 0
          && state.unansweredWakeCount < MAX_UNANSWERED_COUNT) {
        dormant.addPeer(wake.peer);
      }
    }
  }

  List<WakeRequest> takeRequests() {
    if (requests.isEmpty()) {
      return List.of();
    }
    List<WakeRequest> taken = requests;
    requests = new ArrayList<>();
    return taken;
  }

  /** Returns the first piece for which the viewer lacks a near source, or -1 if it is not soon. */
  private int findUncoveredPiece(Member viewer, Demand demand) {
    int intervalMs =
        demand.cadence() == null ? Timing.PIECE_DEADLINE_MS : demand.cadence().intervalMs();
    int piece =
        viewer.cache.isCopier && viewer.account.leases.length == 0
            ? demand.getEndPiece() + WAKE_PIECE_COUNT
            : -1;
    for (Lease lease : viewer.account.leases) {
      if (lease.isRetired || !ranker.isRenewable(lease)) {
        continue;
      }
      Member source = lease.source;
      if (ranker.isCostly(source)) {
        return demand.firstPiece() + WAKE_PIECE_COUNT;
      }
      int endPiece = ranker.findEndPiece(source);
      if (endPiece - demand.firstPiece() <= Math.ceilDiv(LOOKAHEAD_MS, intervalMs)
          && !isGrowing(source, demand.titleId(), endPiece)) {
        piece = endPiece;
      }
    }
    return piece;
  }

  /** Returns the lowest score of the viewer's sources that hold {@code piece}, servers aside. */
  private float findLeasedScore(Member viewer, Demand demand, int piece) {
    float score = ranker.getServerPrice();
    for (Lease lease : viewer.account.leases) {
      if (!lease.isRetired
          && ranker.isRenewable(lease)
          && lease.source.hasPiece(demand.titleId(), piece)) {
        score = Math.min(score, ranker.scoreSource(lease.source));
      }
    }
    return score;
  }

  private static boolean isGrowing(Member source, int titleId, int endPiece) {
    return source.cache.fetchedTitleId == titleId
        && Math.abs(source.cache.fetchedPiece - endPiece) <= WAKE_PIECE_COUNT;
  }
}
