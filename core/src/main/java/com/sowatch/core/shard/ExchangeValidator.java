package com.sowatch.core.shard;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.Sender;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Offer;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Role;

/** Checks that an exchange fits its sender's role and the limits. */
record ExchangeValidator(MemberTables tables, HoldingsUpdater updater) {
  /** {@code member} is {@link com.sowatch.core.flat.Rows#NONE} for a new sender. */
  boolean isValid(int member, Sender sender, Exchange exchange) {
    boolean isServer = sender.getRole() == Role.SERVER;
    if (sender.getRole() == Role.OPERATOR
        || (isServer && exchange.demand() != null)
        || (exchange.isCopier() && exchange.purpose() != Purpose.HEARTBEAT)
        || (member != NONE
            && (tables.holdings.hasRecord(member) || tables.sessions.isHeard(member))
            && tables.members.isServer(member) != isServer)) {
      return false;
    }
    Offer offer = exchange.offer();
    if (offer == null) {
      return true;
    }
    // No echo verifies an alternate endpoint, so a peer could direct viewers to any host.
    return (isServer || offer.alternateEndpoint() == null)
        && (offer.budget() < Limits.MAX_SLOT_COUNT || offer.budgetCells() == 0)
        && updater.isUpdateValid(member, isServer, offer.update());
  }
}
