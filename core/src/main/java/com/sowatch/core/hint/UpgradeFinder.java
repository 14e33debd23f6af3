package com.sowatch.core.hint;

import com.sowatch.core.index.Locator;
import com.sowatch.core.index.Swarm;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.Lease;
import com.sowatch.core.member.Member;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.core.ranking.ListService;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.protocol.Demand;

/**
 * Repeats the search of a viewer with a costly source when a peer that could serve it becomes free
 * or claimable, and hints the viewer if the search succeeds. See journal/hints.md.
 */
public final class UpgradeFinder {
  /** Bounds the searches for one range of a peer, most of which fail only for its class. */
  private static final int MAX_SEARCH_COUNT = 3;

  private final SwarmRegistry swarms;
  private final Locator locator;
  private final Ranker ranker;
  private final ListService listService;
  private final HintQueue hints;

  public UpgradeFinder(
      SwarmRegistry swarms,
      Locator locator,
      Ranker ranker,
      ListService listService,
      HintQueue hints) {
    this.swarms = swarms;
    this.locator = locator;
    this.ranker = ranker;
    this.listService = listService;
    this.hints = hints;
  }

  /** Call after the ranker has answered {@code demand}, and the viewer's interval is chosen. */
  public void recordDemand(Member viewer, Demand demand, long nowMs) {
    boolean isCostly = false;
    boolean hasServer = false;
    if (HintQueue.isHintUseful(viewer, nowMs)) {
      for (Lease lease : viewer.account.leases) {
        if (lease.isForPlayback() && lease.source.isListable(nowMs)) {
          hasServer |= lease.source.isServer;
          isCostly |=
              lease.source.isServer || ranker.scoreSource(lease.source) > Ranker.COSTLY_SCORE;
        }
      }
    }
    Swarm swarm = swarms.getSwarm(demand.titleId());
    if (isCostly) {
      if (swarm.upgradeCandidates == null) {
        swarm.upgradeCandidates = new UpgradeCandidates();
      }
      swarm.upgradeCandidates.putViewer(
          viewer, demand, locator.findIspName(viewer).hashCode(), hasServer, nowMs);
    } else if (swarm.upgradeCandidates != null) {
      swarm.upgradeCandidates.removeViewer(viewer);
    }
  }

  /** Looks for viewers of the peers that have entered an index since the previous call. */
  public void findUpgrades(long nowMs) {
    for (Member peer : swarms.takeIndexedPeers()) {
      if (peer.index.indexEntries != null && hints.hasBudget()) {
        offerPeer(peer, nowMs);
      }
    }
  }

  private void offerPeer(Member peer, long nowMs) {
    for (long range : peer.record.ranges) {
      Swarm swarm = swarms.findSwarm(PieceRanges.getTitleId(range));
      UpgradeCandidates candidates = swarm == null ? null : swarm.upgradeCandidates;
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
   * @param isNear see {@link UpgradeCandidates#matchViewer}
   */
  private boolean tryOfferRange(
      Member peer,
      long range,
      Swarm swarm,
      UpgradeCandidates candidates,
      boolean isNear,
      long nowMs) {
    int ispHash = locator.findIspName(peer).hashCode();
    int searchCount = 0;
    for (int i = 0; i < candidates.getCount() && searchCount < MAX_SEARCH_COUNT; i++) {
      Member viewer =
          candidates.matchViewer(
              i, ispHash, isNear, PieceRanges.getStart(range), PieceRanges.getEnd(range), nowMs);
      if (viewer == null
          || viewer == peer
          || viewer.watchedTitleId != PieceRanges.getTitleId(range)
          || !HintQueue.isHintUseful(viewer, nowMs)) {
        continue;
      }
      searchCount++;
      if (listService.seekUpgrade(viewer, candidates.predictDemand(i, nowMs), swarm, nowMs)) {
        hints.addHint(viewer, nowMs);
        return true;
      }
      if (!peer.hasFreeSlot() && !peer.isClaimable(nowMs)) {
        return true;
      }
    }
    return false;
  }
}
