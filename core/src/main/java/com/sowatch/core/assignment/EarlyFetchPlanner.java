package com.sowatch.core.assignment;

import static com.sowatch.core.flat.Rows.NEVER;
import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.lease.Availability;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.core.member.Playbacks;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.core.ranking.SourceSearch;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Finds later pieces that a viewer with a costly source should fetch now, out of order. Either a
 * near peer has them and may not keep them, or a viewer of the same ISP that uploads nothing is
 * about to fetch them from outside: passed on by this viewer, they enter the ISP once for both.
 * Neither adds a costly byte, even if this viewer never plays them. See journal/early-fetching.md.
 */
final class EarlyFetchPlanner {
  /**
   * Pieces from {@code firstPiece} on are to be fetched {@code leadMs} before their turns.
   *
   * @param holder the near peer to fetch from, or none for the best source
   */
  record Plan(int firstPiece, int leadMs, int holder) {}

  private static final int MAX_HOLDER_LEAD_MS = 400_000;
  private static final int MAX_RECIPIENT_LEAD_MS = 800_000;

  /** A viewer is this far ahead of its recipient, which then has a choice of windows on it. */
  private static final int RECIPIENT_MARGIN_MS = 32_000;

  /** A holder reports an eviction about this long before it, and the viewer needs a frame. */
  private static final int EVICTION_MARGIN_MS = LeaseWindow.FRAME_MS;

  private static final int SHORTAGE_VALIDITY_MS = 15_000;

  private final Members members;
  private final Holdings holdings;
  private final Playbacks playbacks;
  private final Leases leases;
  private final Availability availability;
  private final Ranker ranker;
  private final SourceSearch search;

  // The request being planned.
  private int viewer;
  private Demand demand = new Demand(0, 0, 0, 1, 0, false, false);
  private Cadence cadence = new Cadence(1, Cadence.MIN_INTERVAL_MS, 0, 0, 1, 0, 0);
  private long nowMs;

  EarlyFetchPlanner(MemberTables tables, Ranker ranker, SourceSearch search) {
    members = tables.members;
    holdings = tables.holdings;
    playbacks = tables.playbacks;
    leases = tables.leases;
    availability = tables.availability;
    this.ranker = ranker;
    this.search = search;
  }

  void beginRequest(int newViewer, Demand newDemand, Cadence newCadence, long newNowMs) {
    viewer = newViewer;
    demand = newDemand;
    cadence = newCadence;
    nowMs = newNowMs;
  }

  /**
   * Returns what to fetch early, or null.
   *
   * @param current the lease on which the viewer does so already
   * @param isSearching whether to look for a new holder or recipient
   */
  @Nullable Plan findPlan(int current, boolean isSearching) {
    int recipient = playbacks.findRecipient(viewer);
    if (recipient != NONE && !isUsefulTo(recipient)) {
      playbacks.setSuppliedUntilMs(recipient, NEVER);
      recipient = NONE;
    }
    Plan plan = null;
    if (recipient == NONE && current != NONE && !ranker.isCostly(leases.getSource(current))) {
      plan = planForHolder(leases.getSource(current), leases.getLeadMs(current));
    }
    if (recipient == NONE && plan == null && isSearching) {
      plan = findHolderPlan();
      recipient = plan == null ? findRecipient() : NONE;
    }
    playbacks.setRecipient(viewer, recipient);
    return recipient == NONE ? plan : planForRecipient(recipient, current);
  }

  /** Returns the demand for the pieces of {@code plan} that are fetched before the next list. */
  Demand buildDemand(Plan plan) {
    int endPiece = findPiece(plan.leadMs() + (plan.holder() == NONE ? Timing.REFRESH_MS : 0));
    return buildDemand(plan.firstPiece(), plan.holder() == NONE ? endPiece - plan.firstPiece() : 1);
  }

  private Demand buildDemand(int firstPiece, int pieceCount) {
    return demand
        .moveTo(firstPiece, pieceCount)
        .withCadence(cadence.withStartMs(2 * LeaseWindow.FRAME_MS));
  }

  private @Nullable Plan findHolderPlan() {
    int maxLeadMs = Math.min(MAX_HOLDER_LEAD_MS, getMaxLeadMs());
    Plan plan = null;
    // The index finds the ranges that contain a given piece.
    for (int leadMs = maxLeadMs / 4; plan == null && leadMs <= maxLeadMs; leadMs *= 2) {
      if (leadMs > cadence.startMs() + LeaseWindow.FRAME_MS) {
        ranker.setDemand(buildDemand(findPiece(leadMs), 1));
        int holder = search.findNearPeer();
        plan = holder == NONE ? null : planForHolder(holder, 0);
      } else if (leadMs == 0) {
        break;
      }
    }
    ranker.setDemand(demand);
    return plan;
  }

  private @Nullable Plan planForHolder(int holder, int minLeadMs) {
    for (int i = 0; i < holdings.getRangeCount(holder); i++) {
      long range = holdings.getRange(holder, i);
      int firstPiece =
          PieceRanges.getStart(range) + Math.ceilDiv(EVICTION_MARGIN_MS, cadence.intervalMs());
      long leadMs = Math.max(minLeadMs, findPlaybackTimeMs(firstPiece) + 2 * LeaseWindow.FRAME_MS);
      if (PieceRanges.getTitleId(range) == demand.titleId()
          && PieceRanges.getStart(range) > demand.firstPiece()
          && firstPiece < PieceRanges.getEnd(range)
          && leadMs <= getMaxLeadMs()) {
        return new Plan(firstPiece, (int) leadMs, holder);
      }
    }
    return null;
  }

  private int findRecipient() {
    return !availability.isListable(viewer, nowMs) || !availability.hasFreeSlot(viewer)
        ? NONE
        : ranker.findRecipient(recipient ->
            !playbacks.isSupplied(recipient, nowMs)
                && isInShortage(recipient)
                && isInReach(recipient));
  }

  private boolean isUsefulTo(int recipient) {
    return (leases.hasLease(recipient, viewer) || isInShortage(recipient)) && isInReach(recipient);
  }

  private boolean isInShortage(int recipient) {
    return nowMs < playbacks.getShortageMs(recipient) + SHORTAGE_VALIDITY_MS;
  }

  private boolean isInReach(int recipient) {
    if (members.getWatchedTitleId(recipient) != demand.titleId()) {
      return false;
    }
    long leadMs = findRecipientLeadMs(recipient);
    return leadMs > 2 * LeaseWindow.FRAME_MS
        && leadMs <= Math.min(MAX_RECIPIENT_LEAD_MS, getMaxLeadMs());
  }

  private long findRecipientLeadMs(int recipient) {
    return playbacks.getOriginMs(viewer)
        - playbacks.getOriginMs(recipient)
        + RECIPIENT_MARGIN_MS
        + LeaseWindow.FRAME_MS;
  }

  private Plan planForRecipient(int recipient, int current) {
    playbacks.setSuppliedUntilMs(recipient, nowMs + Timing.LEASE_MS);
    int leadMs = (int) findRecipientLeadMs(recipient);
    // A running fetch leaves no hole in front of its recipient.
    int firstPiece =
        current == NONE
            ? findPiece(leadMs - LeaseWindow.FRAME_MS)
            : Math.max(leases.getFirstPiece(current), findPiece(leadMs - RECIPIENT_MARGIN_MS));
    return new Plan(firstPiece, leadMs, NONE);
  }

  private int getMaxLeadMs() {
    return cadence.maxLeadSeconds() * 1_000;
  }

  /** Returns the time until the turn of {@code piece}. */
  private long findPlaybackTimeMs(int piece) {
    return cadence.startMs() + (long) (piece - demand.firstPiece()) * cadence.intervalMs();
  }

  /** Returns the first piece whose turn is at least {@code delayMs} away. */
  private int findPiece(int delayMs) {
    return demand.firstPiece() + Math.ceilDiv(delayMs - cadence.startMs(), cadence.intervalMs());
  }
}
