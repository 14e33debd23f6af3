package com.sowatch.core.assignment;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.hint.HintQueue;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.Claims;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.core.ranking.SourceSearch;
import com.sowatch.core.state.MemberTables;

/**
 * Lets a viewer with a costly source claim a busy peer from a viewer that has a choice.
 *
 * <p>Greedy matching goes wrong when one viewer's only good source was given to another, for which
 * a second source is nearly as good. As in an auction, each lease has a price: what its viewer
 * would lose by moving. A viewer that gains more than that places a claim. Nothing is revoked: the
 * occupant gets a hint and moves if it still can, and the slot is then kept for the claimant.
 */
final class ClaimBroker {
  /** A claim moves two viewers, so it must gain more than a plain switch. */
  private static final float CLAIM_MARGIN = 0.25f;

  /** The occupant moves, then confirms it, then the claimant asks: three heartbeats. */
  private static final int CLAIM_DURATION_MS = 14_000;

  private final HintQueue hints;
  private final Leases leases;
  private final Claims claims;
  private final SwarmRegistry swarms;
  private final Ranker ranker;
  private final SourceSearch search;

  ClaimBroker(MemberTables tables, SwarmRegistry swarms, Ranker ranker, SourceSearch search) {
    hints = tables.hints;
    leases = tables.leases;
    claims = tables.claims;
    this.swarms = swarms;
    this.ranker = ranker;
    this.search = search;
  }

  /**
   * Declines any claim on a lease that its viewer keeps, and publishes the lease's price.
   *
   * @param price infinite if the viewer has no other source
   */
  void setPrice(int lease, float price, long nowMs) {
    if (claims.offerLease(lease, price, nowMs)) {
      swarms.updateIndexes(leases.getSource(lease), nowMs);
    }
  }

  /** Contends for the best busy peer, if that beats the {@code score} of the viewer's source. */
  void placeClaim(int viewer, float score, long nowMs) {
    if (claims.isAwaitingRelease(viewer, nowMs)) {
      return;
    }
    claims.withdrawClaim(viewer);
    int peer = score > CLAIM_MARGIN ? search.findClaimablePeer(score - CLAIM_MARGIN) : NONE;
    if (peer == NONE || leases.getViewer(claims.getClaimableLease(peer)) == viewer) {
      return;
    }
    float bid = score - ranker.scoreSource(peer);
    if (bid - claims.getSlotPrice(peer) > CLAIM_MARGIN) {
      claims.addClaim(viewer, peer, bid, nowMs + CLAIM_DURATION_MS);
      hints.addHint(leases.getViewer(claims.getClaimableLease(peer)), nowMs);
      swarms.updateIndexes(peer, nowMs);
    }
  }
}
