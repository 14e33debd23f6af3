package com.sowatch.core.retention;

import static com.sowatch.core.flat.Rows.NEVER;
import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.TimeColumn;
import com.sowatch.core.index.Locator;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.lease.SlotAccounts;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.Playbacks;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.core.ranking.SourceSearch;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/** Wakes a dormant peer for a viewer that has no near source, or is about to have none. */
final class WakePlanner {
  private static final int SEARCH_INTERVAL_MS = 7_000;

  /** A peer that has not come by then has left, or has no slot to spare. */
  private static final int WAKE_TIMEOUT_MS = 2_500;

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

  private static final RowLayout.Segment SEGMENT = MemberLayout.WAKE_PLANNER;
  private static final TimeColumn SEARCH_DUE_MS = SEGMENT.addTime();
  private static final FlagColumn IS_AWAITING_PEER = SEGMENT.addFlag();

  // A woken peer keeps a slot for the shard until then, or until it has a lease.
  private static final TimeColumn NEEDED_UNTIL_MS = SEGMENT.addTime();
  private static final IntColumn NEEDED_WEIGHT = SEGMENT.addInt(12);

  // The wake requests since the peer's last exchange, and the time of the latest.
  private static final IntColumn UNANSWERED_COUNT = SEGMENT.addInt(2);
  private static final TimeColumn WOKEN_MS = SEGMENT.addTime();

  /** The shard that has asked this one to wake the peer. */
  private static final IntColumn WAKING_SHARD_ID =
      SEGMENT.addInt(DormantRecords.SHARD_BITS, DormantRecords.NO_SHARD);

  private record Wake(long peerReference, long timeMs) {}

  private final int shardId;
  private final Rows rows;
  private final Members members;
  private final Holdings holdings;
  private final Playbacks playbacks;
  private final SlotAccounts slots;
  private final Leases leases;
  private final Locator locator;
  private final Ranker ranker;
  private final SourceSearch search;
  private final DormantRecords records;
  private final DormantIndex dormant;
  private final Queue<Wake> recentWakes = new ArrayDeque<>();
  private List<WakeRequest> requests = new ArrayList<>();

  WakePlanner(
      int shardId,
      MemberTables tables,
      Locator locator,
      Ranker ranker,
      SourceSearch search,
      DormantRecords records,
      DormantIndex dormant) {
    this.shardId = shardId;
    rows = tables.rows;
    members = tables.members;
    holdings = tables.holdings;
    playbacks = tables.playbacks;
    slots = tables.slots;
    leases = tables.leases;
    this.locator = locator;
    this.ranker = ranker;
    this.search = search;
    this.records = records;
    this.dormant = dormant;
  }

  /** Call after the ranker has answered {@code demand}. */
  void planWake(int viewer, Demand demand, long nowMs) {
    if (nowMs < rows.get(viewer, SEARCH_DUE_MS)) {
      return;
    }
    int piece = findUncoveredPiece(viewer, demand);
    if (piece < 0
        || piece + MIN_PIECE_COUNT > Limits.MAX_PIECE_COUNT
        || !(ranker.isRelayMissing() || dormant.containsTitle(demand.titleId()))) {
      return;
    }
    rows.set(viewer, SEARCH_DUE_MS, nowMs + SEARCH_INTERVAL_MS);
    float score = findLeasedScore(viewer, demand, piece);
    // Few viewers have a dormant holder, so only those search the other peers.
    if (score <= Ranker.COSTLY_SCORE
        || !(ranker.isRelayMissing()
            || dormant.containsHolder(
                viewer, demand.titleId(), piece, piece + MIN_PIECE_COUNT, score - WAKE_MARGIN))) {
      return;
    }
    score = Math.min(score, search.findPeerScore(piece, score));
    if (score <= Ranker.COSTLY_SCORE) {
      return;
    }
    int peer =
        dormant.findPeer(
            viewer, demand.titleId(), piece, piece + MIN_PIECE_COUNT, score - WAKE_MARGIN);
    float limit = peer == NONE ? score - WAKE_MARGIN : Ranker.COSTLY_SCORE;
    boolean isRelayed =
        (peer == NONE || ranker.isCostly(peer))
            && ranker.allowsRelay()
            && tryWakeRelayedPath(viewer, demand.titleId(), piece + MIN_PIECE_COUNT, limit, nowMs);
    if (!isRelayed && peer != NONE) {
      wakePeer(peer, locator.findIspId(peer) == locator.findIspId(viewer), nowMs);
    }
    if ((isRelayed || peer != NONE) && piece <= demand.firstPiece() + WAKE_PIECE_COUNT) {
      rows.set(viewer, SEARCH_DUE_MS, nowMs + WAKE_TIMEOUT_MS);
      rows.set(viewer, IS_AWAITING_PEER, true);
    }
  }

  /** Returns whether the current exchange has woken a peer that the viewer needs at once. */
  boolean isAwaitingPeer(int viewer) {
    return rows.get(viewer, IS_AWAITING_PEER);
  }

  /** Call before {@link #planWake}. A source that has failed is replaced without delay. */
  void recordExchange(int viewer, boolean hasFailure) {
    rows.set(viewer, IS_AWAITING_PEER, false);
    if (hasFailure) {
      rows.set(viewer, SEARCH_DUE_MS, NEVER);
    }
  }

  /** Returns whether a peer that offers only cached titles has a lease, or is about to get one. */
  boolean isNeeded(int peer, long nowMs) {
    return slots.isLeased(peer) || nowMs < rows.get(peer, NEEDED_UNTIL_MS);
  }

  /** Returns the demand weight for a peer that offers only cached titles: 0 makes it dormant. */
  int adjustDemandWeight(int peer, int weight, long nowMs) {
    if (slots.isLeased(peer)) {
      rows.set(peer, NEEDED_UNTIL_MS, NEVER);
      return weight;
    }
    return isNeeded(peer, nowMs) ? rows.get(peer, NEEDED_WEIGHT) : 0;
  }

  /** Call for each exchange of a peer that offers only cached titles. */
  void recordAnswer(int peer, long nowMs) {
    if (rows.get(peer, UNANSWERED_COUNT) > 0
        && nowMs < rows.get(peer, WOKEN_MS) + Timing.WAKE_REQUEST_MS + LATE_NEEDED_MS) {
      long neededUntilMs = Math.max(rows.get(peer, NEEDED_UNTIL_MS), nowMs + LATE_NEEDED_MS);
      rows.set(peer, NEEDED_UNTIL_MS, neededUntilMs);
    }
    rows.set(peer, UNANSWERED_COUNT, 0);
  }

  /** Makes the peers that have not answered candidates again. */
  void restoreSilentPeers(long nowMs) {
    while (!recentWakes.isEmpty() && nowMs >= recentWakes.element().timeMs + REPEAT_MS) {
      Wake wake = recentWakes.remove();
      int peer = members.resolveReference(wake.peerReference);
      if (peer != NONE
          && rows.get(peer, WOKEN_MS) == wake.timeMs
          && records.isCacheOnly(peer)
          && rows.get(peer, UNANSWERED_COUNT) > 0
          && rows.get(peer, UNANSWERED_COUNT) < MAX_UNANSWERED_COUNT) {
        dormant.addPeer(peer);
      }
    }
  }

  /** Keeps another shard's request for {@link #takeWakingShardId}. */
  void forwardWake(int peer, int wakingShardId) {
    rows.set(peer, WAKING_SHARD_ID, wakingShardId);
  }

  /** Returns {@link DormantRecords#NO_SHARD} if no shard has asked for the peer. */
  int takeWakingShardId(int peer) {
    int wakingShardId = rows.get(peer, WAKING_SHARD_ID);
    rows.set(peer, WAKING_SHARD_ID, DormantRecords.NO_SHARD);
    return wakingShardId;
  }

  List<WakeRequest> takeRequests() {
    if (requests.isEmpty()) {
      return List.of();
    }
    List<WakeRequest> taken = requests;
    requests = new ArrayList<>();
    return taken;
  }

  /**
   * Wakes what a relayed path lacks: its holder, its relay or both. Open peers are in the shards of
   * the titles that they watch, so a shard of rare titles has few of its own.
   */
  private boolean tryWakeRelayedPath(
      int viewer, int titleId, int endPiece, float limit, long nowMs) {
    int holder =
        ranker.isRelayMissing() ? NONE : dormant.findRelayedPeer(viewer, titleId, endPiece, limit);
    if (holder == NONE && !ranker.isRelayMissing()) {
      return false;
    }
    if (holder == NONE || !search.getRelaySearch().hasFreeRelay()) {
      int relay = holder != NONE && ranker.isCostly(holder) ? NONE : dormant.findRelay(viewer);
      if (relay == NONE) {
        return false;
      }
      wakePeer(relay, true, nowMs);
    }
    if (holder != NONE) {
      wakePeer(holder, locator.findIspId(holder) == locator.findIspId(viewer), nowMs);
    }
    return true;
  }

  private void wakePeer(int peer, boolean isInSameIsp, long nowMs) {
    dormant.removePeer(peer);
    recentWakes.add(new Wake(members.getReference(peer), nowMs));
    int unansweredCount = Math.min(rows.get(peer, UNANSWERED_COUNT) + 1, MAX_UNANSWERED_COUNT);
    rows.set(peer, UNANSWERED_COUNT, unansweredCount);
    rows.set(peer, WOKEN_MS, nowMs);
    rows.set(peer, NEEDED_UNTIL_MS, nowMs + NEEDED_MS);
    rows.set(peer, NEEDED_WEIGHT, isInSameIsp ? SAME_ISP_WEIGHT : SERVER_WEIGHT);
    requests.add(new WakeRequest(members.getPeerId(peer), records.getWakeShardId(peer), shardId));
  }

  /** Returns the first piece for which the viewer lacks a near source, or -1 if it is not soon. */
  private int findUncoveredPiece(int viewer, Demand demand) {
    int intervalMs =
        demand.cadence() == null ? Timing.PIECE_DEADLINE_MS : demand.cadence().intervalMs();
    if (leases.getFirst(viewer) == NONE) {
      // A viewer then fetches from an origin meanwhile, and a copier waits.
      return (playbacks.isCopier(viewer) ? demand.getEndPiece() : demand.firstPiece())
          + WAKE_PIECE_COUNT;
    }
    int piece = -1;
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      int source = leases.getSource(lease);
      if (leases.isRetired(lease) || leases.isOnRelay(lease)) {
        continue;
      }
      if (ranker.isCostly(source) && ranker.isRenewable(lease)) {
        return demand.firstPiece() + WAKE_PIECE_COUNT;
      }
      int endPiece = ranker.findEndPiece(source);
      if (endPiece - demand.firstPiece() <= Math.ceilDiv(LOOKAHEAD_MS, intervalMs)
          && ranker.isRenewable(lease)
          && !isGrowing(source, demand.titleId(), endPiece)) {
        piece = endPiece;
      }
    }
    return piece;
  }

  /**
   * Returns the score that a woken peer has to beat: that of the costliest source of the viewer's
   * playback, even beside a near one; without any, that of its best holder of {@code piece}.
   */
  private float findLeasedScore(int viewer, Demand demand, int piece) {
    float costlyScore = 0;
    float holderScore = Float.POSITIVE_INFINITY;
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      int source = leases.getSource(lease);
      if (leases.isRetired(lease) || !ranker.isRenewable(lease)) {
        continue;
      }
      if (leases.isForPlayback(lease) && ranker.isCostly(source)) {
        costlyScore = Math.max(costlyScore, ranker.scoreSource(source));
      } else if (holdings.hasPiece(source, demand.titleId(), piece)) {
        holderScore = Math.min(holderScore, ranker.scoreSource(source));
      }
    }
    return Math.min(ranker.getServerPrice(), costlyScore > 0 ? costlyScore : holderScore);
  }

  private boolean isGrowing(int source, int titleId, int endPiece) {
    return playbacks.getFetchedTitleId(source) == titleId
        && Math.abs(playbacks.getFetchedPiece(source) - endPiece) <= WAKE_PIECE_COUNT;
  }
}
