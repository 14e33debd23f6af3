package com.sowatch.core.lease;

import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.Supplies;
import com.sowatch.core.reputation.Reputations;

/** Whether a source can take a lease, whoever the viewer is. */
public final class Availability {
  private final Members members;
  private final Holdings holdings;
  private final Supplies supplies;
  private final Reputations reputations;
  private final SlotAccounts slots;

  public Availability(
      Members members,
      Holdings holdings,
      Supplies supplies,
      Reputations reputations,
      SlotAccounts slots) {
    this.members = members;
    this.holdings = holdings;
    this.supplies = supplies;
    this.reputations = reputations;
    this.slots = slots;
  }

  /** Returns whether a list may name the source. */
  public boolean isListable(int source, long nowMs) {
    return nowMs < supplies.getListableUntilMs(source)
        && !holdings.isBanned(source)
        && (members.isServer(source) || !reputations.isBackedOff(source, nowMs));
  }

  public boolean hasFreeSlot(int source) {
    return hasFreeRun(source, slots.getMinWindowCellCount(source));
  }

  /** A peer that has been backed off gets one lease until a transfer succeeds. */
  public boolean hasFreeRun(int source, int cellCount) {
    boolean isOnProbation = !members.isServer(source) && reputations.isOnProbation(source);
    return !(isOnProbation && slots.isEndpointLeased(source))
        && Windows.findRuns(slots.findFreeCells(source), cellCount) != 0;
  }
}
