package com.sowatch.core.lease;

import com.sowatch.core.hint.HintQueue;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.member.Member;
import com.sowatch.core.ranking.Ranker;

/**
 * Lets a viewer with a costly source claim a busy peer from a viewer that has a choice.
 *
 * <p>Greedy matching goes wrong when one viewer's only good source was given to another, for which
 * a second source is nearly as good. As in an auction, each lease has a price: what its viewer
 * would lose by moving. A viewer that gains more than that places a claim. Nothing is revoked: the
 * occupant gets a hint and moves if it still can, and the slot is then kept for the claimant.
 *
 * <p>Claims are advice, so they are not logged.
 */
public final class ClaimBroker {
  /** A claim moves two viewers, so it must gain more than a plain switch. */
  private static final float CLAIM_MARGIN = 0.25f;

  /** The occupant moves, then confirms it, then the claimant asks: three heartbeats. */
  private static final int CLAIM_DURATION_MS = 14_000;

  private static final int LEADING_DURATION_MS = 120_000;

  /** A claim on {@code lease}, by which {@code claimant} would improve its score by {@code bid}. */
  public record Claim(Member claimant, Lease lease, float bid, long expiryMs) {
    public boolean isActive(long nowMs) {
      return nowMs < expiryMs;
    }
  }

  private final Ranker ranker;
  private final SwarmRegistry swarms;
  private final HintQueue hints;

  public ClaimBroker(Ranker ranker, SwarmRegistry swarms, HintQueue hints) {
    this.hints = hints;
    this.ranker = ranker;
    this.swarms = swarms;
  }

  /** Returns the bid of the active claim on {@code lease}, or 0. */
  static float getBid(Lease lease, long nowMs) {
    Claim claim = lease.source.claims.claim;
    return claim != null && claim.lease() == lease && claim.isActive(nowMs) ? claim.bid() : 0;
  }

  /**
   * Returns whether {@code lease} has been claimed, or the slot that its viewer claimed is free.
   */
  static boolean isRerankingDue(Lease lease, long nowMs) {
    Claim ownClaim = lease.viewer.claims.ownClaim;
    return getBid(lease, nowMs) > 0 || (ownClaim != null && ownClaim.lease().isReleased);
  }

  /** Returns what the occupant that could move most cheaply from a busy peer would lose. */
  public static float getSlotPrice(Member peer) {
    return peer.claims.claimPrice;
  }

  /** See {@link com.sowatch.core.index.Swarm#trySendAhead}. */
  static void sendAhead(Member viewer, long nowMs) {
    viewer.claims.leadingUntilMs = nowMs + LEADING_DURATION_MS;
  }

  /** Returns whether others are waiting for the viewer's pieces. */
  static boolean isLeading(Member viewer, long nowMs) {
    return nowMs < viewer.claims.leadingUntilMs;
  }

  /**
   * Returns whether the viewer takes part in a claim, which a long heartbeat interval would delay.
   */
  public static boolean hasActiveClaim(Member viewer, long nowMs) {
    for (Lease lease : viewer.account.leases) {
      if (getBid(lease, nowMs) > 0) {
        return true;
      }
    }
    return viewer.claims.ownClaim != null && viewer.claims.ownClaim.isActive(nowMs);
  }

  /**
   * Declines any claim on a lease that its viewer keeps, and publishes the lease's price.
   *
   * @param price infinite if the viewer has no other source
   */
  void setPrice(Lease lease, float price, long nowMs) {
    Member source = lease.source;
    if (source.claims.claim != null && source.claims.claim.lease() == lease) {
      endClaim(source.claims.claim);
    }
    if (source.claims.claimableLease == lease
        || !source.isClaimable(nowMs)
        || price < source.claims.claimPrice) {
      source.claims.claimableLease = lease;
      source.claims.claimPrice = Math.max(0, price);
      swarms.updateIndexes(source, nowMs);
    }
  }

  /** Contends for the best busy peer, if that beats the {@code score} of the viewer's source. */
  void placeClaim(Member viewer, float score, long nowMs) {
    Claim previous = viewer.claims.ownClaim;
    if (previous != null) {
      if (previous.isActive(nowMs) && !previous.lease().isReleased) {
        return;
      }
      endClaim(previous);
    }
    Member peer = score > CLAIM_MARGIN ? ranker.findClaimablePeer(score - CLAIM_MARGIN) : null;
    if (peer == null
        || peer.claims.claimableLease == null
        || peer.claims.claimableLease.viewer == viewer) {
      return;
    }
    float bid = score - ranker.scoreSource(peer);
    if (bid - peer.claims.claimPrice > CLAIM_MARGIN) {
      peer.claims.claim =
          new Claim(viewer, peer.claims.claimableLease, bid, nowMs + CLAIM_DURATION_MS);
      viewer.claims.ownClaim = peer.claims.claim;
      hints.addHint(peer.claims.claimableLease.viewer, nowMs);
      swarms.updateIndexes(peer, nowMs);
    }
  }

  /** Ends the viewer's claim, if any, because it has taken a new source. */
  public static void withdrawClaim(Member viewer) {
    if (viewer.claims.ownClaim != null) {
      endClaim(viewer.claims.ownClaim);
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private static void endClaim(Claim claim) {
    if (claim.lease().source.claims.claim == claim) {
      claim.lease().source.claims.claim = null;
    }
    if (claim.claimant().claims.ownClaim == claim) {
      claim.claimant().claims.ownClaim = null;
    }
  }
}
