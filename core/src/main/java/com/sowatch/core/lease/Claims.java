package com.sowatch.core.lease;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.flat.SparseColumn;
import com.sowatch.core.member.MemberLayout;
import org.jspecify.annotations.Nullable;

/** The claims on busy peers, and the prices of their slots. They are advice, and are not logged. */
public final class Claims {
  private static final RowLayout.Segment SEGMENT = MemberLayout.CLAIMS;

  /** The lease on the peer that its viewer could give up most cheaply, and what that would cost. */
  private static final IntColumn CLAIMABLE_LEASE = SEGMENT.addInt(Leases.LEASE_BITS);

  private static final IntColumn PRICE_BITS = SEGMENT.addInt(Float.SIZE);
  private static final FlagColumn IS_CLAIMED = SEGMENT.addFlag();
  private static final FlagColumn IS_CLAIMANT = SEGMENT.addFlag();

  /**
   * A claim on a lease of {@code peer}, by which {@code claimant} would improve its score by {@code
   * bid}. It ends before its claimant is removed, but may outlive its peer.
   */
  private static final class Claim {
    final int claimant;
    final int peer;
    final long leaseReference;
    final float bid;
    final long expiryMs;

    /** The size of the lease's window at its release. */
    int releasedCellCount;

    Claim(int claimant, int peer, long leaseReference, float bid, long expiryMs) {
      this.claimant = claimant;
      this.peer = peer;
      this.leaseReference = leaseReference;
      this.bid = bid;
      this.expiryMs = expiryMs;
    }

    boolean isActive(long nowMs) {
      return nowMs < expiryMs;
    }
  }

  private final Rows rows;
  private final Leases leases;
  private final SlotAccounts slots;
  private final SparseColumn<Claim> claimsByPeer;
  private final SparseColumn<Claim> claimsByClaimant;

  public Claims(Rows rows, Leases leases, SlotAccounts slots) {
    this.rows = rows;
    this.leases = leases;
    this.slots = slots;
    claimsByPeer = new SparseColumn<>(rows, IS_CLAIMED);
    claimsByClaimant = new SparseColumn<>(rows, IS_CLAIMANT);
  }

  public int getClaimableLease(int peer) {
    return rows.get(peer, CLAIMABLE_LEASE);
  }

  /** Returns what the occupant that could move most cheaply from a busy peer would lose. */
  public float getSlotPrice(int peer) {
    return Float.intBitsToFloat(rows.get(peer, PRICE_BITS));
  }

  public boolean isClaimable(int peer, long nowMs) {
    int lease = getClaimableLease(peer);
    return lease != NONE && !leases.isRetired(lease) && findActiveClaim(peer, nowMs) == null;
  }

  /** Returns whether the peer's last free slot is being kept for another viewer. */
  public boolean isKeptFrom(int peer, int viewer, long nowMs) {
    Claim claim = findActiveClaim(peer, nowMs);
    return claim != null
        && claim.claimant != viewer
        && findLease(claim) == NONE
        && slots.countSpareCells(peer) < 2 * claim.releasedCellCount;
  }

  /** Returns whether the peer has a claim, even an expired one. */
  public boolean wasClaimed(int peer) {
    return rows.get(peer, IS_CLAIMED);
  }

  /** Returns the bid of the active claim on {@code lease}, or 0. */
  public float getBid(int lease, long nowMs) {
    Claim claim = findActiveClaim(leases.getSource(lease), nowMs);
    return claim != null && findLease(claim) == lease ? claim.bid : 0;
  }

  /**
   * Returns whether {@code lease} has been claimed, or the slot that its viewer claimed is free.
   */
  public boolean isRerankingDue(int lease, long nowMs) {
    Claim ownClaim = claimsByClaimant.get(leases.getViewer(lease));
    return getBid(lease, nowMs) > 0 || (ownClaim != null && findLease(ownClaim) == NONE);
  }

  /**
   * Returns whether the viewer takes part in a claim, which a long heartbeat interval would delay.
   */
  public boolean hasActiveClaim(int viewer, long nowMs) {
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      if (getBid(lease, nowMs) > 0) {
        return true;
      }
    }
    Claim ownClaim = claimsByClaimant.get(viewer);
    return ownClaim != null && ownClaim.isActive(nowMs);
  }

  /** Returns whether the viewer's claim is active, and the occupant has not moved yet. */
  public boolean isAwaitingRelease(int viewer, long nowMs) {
    Claim claim = claimsByClaimant.get(viewer);
    return claim != null && claim.isActive(nowMs) && findLease(claim) != NONE;
  }

  /**
   * Declines any claim on a lease that its viewer keeps, and returns whether {@code price} is now
   * that of its source.
   */
  public boolean offerLease(int lease, float price, long nowMs) {
    int peer = leases.getSource(lease);
    Claim claim = claimsByPeer.get(peer);
    if (claim != null && findLease(claim) == lease) {
      withdrawClaim(claim.claimant);
    }
    boolean isCheapest =
        getClaimableLease(peer) == lease || !isClaimable(peer, nowMs) || price < getSlotPrice(peer);
    if (isCheapest) {
      rows.set(peer, CLAIMABLE_LEASE, lease);
      rows.set(peer, PRICE_BITS, Float.floatToRawIntBits(Math.max(0, price)));
    }
    return isCheapest;
  }

  /**
   * Claims the peer's {@link #getClaimableLease claimable lease}. The viewer must have no claim.
   */
  public void addClaim(int viewer, int peer, float bid, long expiryMs) {
    long leaseReference = leases.getRows().getReference(getClaimableLease(peer));
    var claim = new Claim(viewer, peer, leaseReference, bid, expiryMs);
    claimsByPeer.set(peer, claim);
    claimsByClaimant.set(viewer, claim);
  }

  /** Ends the viewer's claim, if it has one. */
  public void withdrawClaim(int viewer) {
    Claim claim = claimsByClaimant.get(viewer);
    if (claim != null) {
      claimsByClaimant.set(viewer, null);
      if (claimsByPeer.get(claim.peer) == claim) {
        claimsByPeer.set(claim.peer, null);
      }
    }
  }

  /** Call before {@code lease} is removed. Returns the viewer that waits for it, if any. */
  public int recordRelease(int lease, long nowMs) {
    int peer = leases.getSource(lease);
    if (getClaimableLease(peer) == lease) {
      rows.set(peer, CLAIMABLE_LEASE, NONE);
    }
    Claim claim = claimsByPeer.get(peer);
    if (claim == null || findLease(claim) != lease) {
      return NONE;
    }
    claim.releasedCellCount = leases.getWindow(lease).cellCount();
    return claim.isActive(nowMs) ? claim.claimant : NONE;
  }

  private @Nullable Claim findActiveClaim(int peer, long nowMs) {
    Claim claim = claimsByPeer.get(peer);
    return claim != null && claim.isActive(nowMs) ? claim : null;
  }

  /** Returns {@link Rows#NONE} once the lease has been released. */
  private int findLease(Claim claim) {
    return leases.getRows().resolveReference(claim.leaseReference);
  }
}
