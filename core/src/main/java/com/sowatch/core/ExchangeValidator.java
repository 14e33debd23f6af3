package com.sowatch.core;

import com.sowatch.core.member.Member;
import com.sowatch.core.member.MemberRegistry;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Role;
import org.jspecify.annotations.Nullable;

/** Checks that an exchange fits its sender's role and the limits. */
final class ExchangeValidator {
  private ExchangeValidator() {}

  static boolean isValid(@Nullable Member member, Sender sender, Exchange exchange) {
    boolean isServer = sender.getRole() == Role.SERVER;
    if (sender.getRole() == Role.OPERATOR
        || (isServer && exchange.demand() != null)
        || (exchange.isCopier() && exchange.purpose() != Purpose.HEARTBEAT)
        || (member != null
            && (member.record.hasRecord || member.session.sender != null)
            && member.isServer != isServer)) {
      return false;
    }
    Offer offer = exchange.offer();
    if (offer == null) {
      return true;
    }
    long[] ranges = member == null ? PieceRanges.NONE : member.record.ranges;
    // No echo verifies an alternate endpoint, so a peer could direct viewers to any host.
    return (isServer || offer.alternateEndpoint() == null)
        && (offer.budget() < Limits.MAX_SLOT_COUNT || offer.budgetCells() == 0)
        && MemberRegistry.isUpdateValid(ranges, isServer, offer.update());
  }
}
