package com.sowatch.core.assignment;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.flat.Rows;
import com.sowatch.core.hint.HintQueue;
import com.sowatch.core.hint.UpgradeCandidates;
import com.sowatch.core.index.Indexes;
import com.sowatch.core.index.Locator;
import com.sowatch.core.index.Swarm;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.Availability;
import com.sowatch.core.lease.Claims;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Demand;

/**
 * Repeats the search of a viewer with a costly source when a peer that could serve it becomes free
 * or claimable, and hints the viewer if the search succeeds. See journal/hints.md.
 */
public final class UpgradeFinder {
  /** Bounds the searches for one range of a peer, most of which fail only for its class. */
  private static final int MAX_SEARCH_COUNT = 3;

  private final Rows rows;
  private final Members members;
  private final Holdings holdings;
  private final Leases leases;
  private final Claims claims;
  private final Availability availability;
  private final HintQueue hints;
  private final SwarmRegistry swarms;
  private final Locator locator;
  private final Ranker ranker;
  private final ListService listService;

  public UpgradeFinder(
      MemberTables tables, Indexes indexes, Ranker ranker, ListService listService) {
    rows = tables.rows;
    members = tables.members;
    holdings = tables.holdings;
    leases = tables.leases;
    claims = tables.claims;
    availability = tables.availability;
    hints = tables.hints;
    swarms = indexes.swarms();
    locator = indexes.locator();
    this.ranker = ranker;
    this.listService = listService;
  }

  /** Call after the ranker has answered {@code demand}, and the viewer's interval is chosen. */
  public void recordDemand(int viewer, Demand demand, long nowMs) {
    boolean isCostly = false;
    boolean hasServer = false;
    if (hints.isHintUseful(viewer, nowMs)) {
      for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
        int source = leases.getSource(lease);
        if (leases.isForPlayback(lease) && availability.isListable(source, nowMs)) {
          hasServer |= members.isServer(source);
          isCostly = isCostly || hasServer || ranker.scoreSource(source) > Ranker.COSTLY_SCORE;
        }
      }
    }
    if (isCostly) {
      UpgradeCandidates candidates =
          swarms.getSwarm(demand.titleId()).getOrAddUpgradeCandidates(rows);
      hints.setAwaitingUpgrade(
          viewer,
          candidates.tryPutViewer(
              viewer, demand, locator.findIspId(viewer), hasServer, nowMs, hints.getDueMs(viewer)));
    } else if (hints.isAwaitingUpgrade(viewer)) {
      hints.setAwaitingUpgrade(viewer, false);
      UpgradeCandidates candidates = swarms.getSwarm(demand.titleId()).findUpgradeCandidates();
      if (candidates != null) {
        candidates.removeViewer(viewer);
      }
    }
  }

  /** Looks for viewers of the peers that have entered an index since the previous call. */
  public void findUpgrades(long nowMs) {
    swarms.visitIndexedPeers(peer -> {
      if (hints.hasBudget()) {
        offerPeer(peer, nowMs);
      }
    });
  }

  private void offerPeer(int peer, long nowMs) {
    for (int i = 0; i < holdings.getRangeCount(peer); i++) {
      long range = holdings.getRange(peer, i);
      Swarm swarm = swarms.findSwarm(PieceRanges.getTitleId(range));
      UpgradeCandidates candidates = swarm == null ? null : swarm.findUpgradeCandidates();
      if (swarm != null
          && candidates != null
          && (tryOfferRange(peer, range, swarm, candidates, true, nowMs)
              || tryOfferRange(peer, range, swarm, candidates, false, nowMs))) {
        return;
      }
    }
  }

  /**
   * Returns whether a viewer was hinted, or has claimed the peer.
   *
   * @param isNear see {@link UpgradeCandidates#findMatch}
   */
  private boolean tryOfferRange(
      int peer, long range, Swarm swarm, UpgradeCandidates candidates, boolean isNear, long nowMs) {
    int ispId = locator.findIspId(peer);
    int titleId = PieceRanges.getTitleId(range);
    int index = -1;
    for (int searchCount = 0; searchCount < MAX_SEARCH_COUNT; ) {
      index = candidates.findMatch(index + 1, ispId, isNear, range, nowMs);
      if (index < 0) {
        return false;
      }
      int viewer = candidates.getViewer(index);
      if (viewer == NONE
          || viewer == peer
          || members.getWatchedTitleId(viewer) != titleId
          || !hints.isHintUseful(viewer, nowMs)) {
        continue;
      }
      searchCount++;
      Demand demand = candidates.predictDemand(index, titleId, nowMs);
      if (listService.seekUpgrade(viewer, demand, swarm, nowMs)) {
        hints.addHint(viewer, nowMs);
        hints.setAwaitingUpgrade(viewer, false);
        candidates.removeViewer(viewer);
        return true;
      }
      if (!availability.hasFreeSlot(peer) && !claims.isClaimable(peer, nowMs)) {
        return true;
      }
    }
    return false;
  }
}
