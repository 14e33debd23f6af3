package com.sowatch.core.lease;

import com.sowatch.core.member.Member;
import org.jspecify.annotations.Nullable;

/** What {@link ClaimBroker} knows about the claims on a peer, and about a viewer's own. */
public final class ClaimState {
  /**
   * The lease on this peer that its viewer could give up most cheaply, and what that would cost.
   */
  public @Nullable Lease claimableLease;

  float claimPrice;
  public ClaimBroker.@Nullable Claim claim;

  public ClaimBroker.@Nullable Claim ownClaim;

  /** Until then, the viewer keeps a deep buffer so that others can follow it. */
  long leadingUntilMs = Member.NEVER;
}
