package com.sowatch.core.lease;

import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.member.Member;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.protocol.Hashing;

/**
 * Lets a viewer with a costly source claim a busy peer from a viewer that has a choice.
 *
 * <p>Greedy matching goes wrong when one viewer's only good source was given to another, for which
 * a second source is nearly as good. As in an auction, each lease has a price: what its viewer
 * would lose by moving. A viewer that gains more than that places a claim. Nothing is revoked: the
 * occupant moves at its next heartbeat if it still can, and the slot is then kept for the claimant.
 *
 * <p>If the occupant would lose too much, the peer becomes contended instead: its viewers fill
 * their buffers at the slots' full rate and then release them, so that they take turns. Claims are
 * advice, so they are not logged. See journal/turn-taking.md.
 */
public final class ClaimBroker {
  /** A claim moves two viewers, so it must gain more than a plain switch. */
  private static final float CLAIM_MARGIN = 0.25f;

  /** What taking turns costs in wasted buffers and extra lists. It caps every lease's price. */
  private static final float TURN_TAKING_PRICE = 0.25f;

  /** Waiting viewers that ask within this time of each other contend for different peers. */
  private static final int CONTENTION_SPACING_MS = 3_000;

  /**
   * Taking turns ends the contention that caused it, so it outlasts the evidence: by this long, and
   * up to as long again, so that peers that became contended together do not stop together.
   */
  private static final int CONTENTION_DURATION_MS = 200_000;

  /** The same for a distant viewer, whose buffer wastes costly bytes at a seek. */
  private static final int COSTLY_CONTENTION_DURATION_MS = 40_000;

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

  public ClaimBroker(Ranker ranker, SwarmRegistry swarms) {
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

  /** Returns the price of a slot on a busy peer, by a claim or by taking turns. */
  public static float getSlotPrice(Member peer, long nowMs) {
    return nowMs < peer.claims.contendedAtMs + CONTENTION_SPACING_MS
        ? peer.claims.claimPrice
        : Math.min(peer.claims.claimPrice, TURN_TAKING_PRICE);
  }

  /** See {@link com.sowatch.core.index.Swarm#trySendAhead}. */
  static void sendAhead(Member viewer, long nowMs) {
    viewer.claims.leadingUntilMs = nowMs + LEADING_DURATION_MS;
  }

  /** Returns whether others are waiting for a slot that {@code viewer} has, or for its pieces. */
  public static boolean isSourceContended(Member viewer, long nowMs) {
    if (nowMs < viewer.claims.leadingUntilMs) {
      return true;
    }
    for (Lease lease : viewer.account.leases) {
      if (isContended(lease, nowMs) || getBid(lease, nowMs) > 0) {
        return true;
      }
    }
    return false;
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
    if (bid - peer.claims.claimPrice <= CLAIM_MARGIN) {
      peer.claims.contendedAtMs = nowMs;
    } else {
      peer.claims.claim =
          new Claim(viewer, peer.claims.claimableLease, bid, nowMs + CLAIM_DURATION_MS);
      viewer.claims.ownClaim = peer.claims.claim;
      swarms.updateIndexes(peer, nowMs);
    }
  }

  /**
   * A peer that lets its leases be renewed but not replaced needs a slot for another shard, so its
   * viewers take turns with that shard's.
   */
  public static void detectRecalledSlot(Member source, long nowMs) {
    int leaseCount = source.account.leaseCount;
    if (!source.isServer
        && source.supply.budget < leaseCount
        && leaseCount <= source.supply.leaseLimit) {
      source.claims.contendedAtMs = nowMs;
    }
  }

  /** Ends the viewer's claim, if any, because it has taken a new source. */
  public static void withdrawClaim(Member viewer) {
    if (viewer.claims.ownClaim != null) {
      endClaim(viewer.claims.ownClaim);
    }
  }

  private static boolean isContended(Lease lease, long nowMs) {
    int durationMs = lease.isCostly ? COSTLY_CONTENTION_DURATION_MS : CONTENTION_DURATION_MS;
    int jitterMs = Math.floorMod(Hashing.mixBits(lease.source.peerId), durationMs);
    return nowMs < lease.source.claims.contendedAtMs + durationMs + jitterMs;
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
