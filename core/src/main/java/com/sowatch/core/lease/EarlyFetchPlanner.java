package com.sowatch.core.lease;

import com.sowatch.core.member.Member;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Timing;
import org.jspecify.annotations.Nullable;

/**
 * Finds later pieces that a viewer with a costly source should fetch now, out of order. Either a
 * near peer has them and may not keep them, or a viewer of the same ISP that uploads nothing is
 * about to fetch them from outside: relayed through this viewer, they enter the ISP once for both.
 * Neither adds a costly byte, even if this viewer never plays them. See journal/early-fetching.md.
 */
final class EarlyFetchPlanner {
  /**
   * Pieces from {@code firstPiece} on are to be fetched {@code leadMs} before their turns.
   *
   * @param holder the near peer to fetch from, or null for the best source
   */
  record Plan(int firstPiece, int leadMs, @Nullable Member holder) {}

  private static final int MAX_HOLDER_LEAD_MS = 400_000;
  private static final int MAX_RELAY_LEAD_MS = 800_000;

  /** A relay is this far ahead of its target, which then has a choice of windows on it. */
  private static final int RELAY_MARGIN_MS = 32_000;

  /** A holder reports an eviction about this long before it, and the viewer needs a frame. */
  private static final int EVICTION_MARGIN_MS = LeaseWindow.FRAME_MS;

  private static final int SHORTAGE_VALIDITY_MS = 15_000;

  private final Ranker ranker;
  private final Member viewer;
  private final Demand demand;
  private final Cadence cadence;
  private final long nowMs;

  EarlyFetchPlanner(Ranker ranker, Member viewer, Demand demand, Cadence cadence, long nowMs) {
    this.ranker = ranker;
    this.viewer = viewer;
    this.demand = demand;
    this.cadence = cadence;
    this.nowMs = nowMs;
  }

  /**
   * Returns what to fetch early, or null.
   *
   * @param current the lease on which the viewer does so already
   * @param isSearching whether to look for a new holder or target
   */
  @Nullable Plan findPlan(@Nullable Lease current, boolean isSearching) {
    Member target = viewer.playback.relayTarget;
    if (target != null && !isRelayUseful(target)) {
      target.playback.relayedUntilMs = Member.NEVER;
      target = null;
    }
    Plan plan = null;
    if (target == null && current != null && !ranker.isCostly(current.source)) {
      plan = planForHolder(current.source, current.leadMs);
    }
    if (target == null && plan == null && isSearching) {
      plan = findHolderPlan();
      target = plan == null ? findRelayTarget() : null;
    }
    viewer.playback.relayTarget = target;
    return target == null ? plan : planRelay(target, current);
  }

  /** Returns the demand for the pieces of {@code plan} that are fetched before the next list. */
  Demand buildDemand(Plan plan) {
    int endPiece = findPiece(plan.leadMs() + (plan.holder() == null ? Timing.REFRESH_MS : 0));
    return buildDemand(plan.firstPiece(), plan.holder() == null ? endPiece - plan.firstPiece() : 1);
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
        Member holder = ranker.findPeer(Ranker.DISTANT_SCORE);
        plan = holder == null || ranker.isCostly(holder) ? null : planForHolder(holder, 0);
      } else if (leadMs == 0) {
        break;
      }
    }
    ranker.setDemand(demand);
    return plan;
  }

  private @Nullable Plan planForHolder(Member holder, int minLeadMs) {
    for (long range : holder.record.ranges) {
      int firstPiece =
          PieceRanges.getStart(range) + Math.ceilDiv(EVICTION_MARGIN_MS, cadence.intervalMs());
      long leadMs = Math.max(minLeadMs, findTurnMs(firstPiece) + 2 * LeaseWindow.FRAME_MS);
      if (PieceRanges.getTitleId(range) == demand.titleId()
          && PieceRanges.getStart(range) > demand.firstPiece()
          && firstPiece < PieceRanges.getEnd(range)
          && leadMs <= getMaxLeadMs()) {
        return new Plan(firstPiece, (int) leadMs, holder);
      }
    }
    return null;
  }

  private @Nullable Member findRelayTarget() {
    return !viewer.isListable(nowMs) || !viewer.hasFreeSlot()
        ? null
        : ranker.findRelayTarget(target ->
            nowMs >= target.playback.relayedUntilMs && isInShortage(target) && isInReach(target));
  }

  private boolean isRelayUseful(Member target) {
    boolean isServed = false;
    for (Lease lease : target.account.leases) {
      isServed |= lease.source == viewer;
    }
    return (isServed || isInShortage(target)) && isInReach(target);
  }

  private boolean isInShortage(Member target) {
    return nowMs < target.playback.shortageMs + SHORTAGE_VALIDITY_MS;
  }

  private boolean isInReach(Member target) {
    if (target.watchedTitleId != demand.titleId()) {
      return false;
    }
    long leadMs = findRelayLeadMs(target);
    return leadMs > 2 * LeaseWindow.FRAME_MS
        && leadMs <= Math.min(MAX_RELAY_LEAD_MS, getMaxLeadMs());
  }

  private long findRelayLeadMs(Member target) {
    return viewer.playback.originMs
        - target.playback.originMs
        + RELAY_MARGIN_MS
        + LeaseWindow.FRAME_MS;
  }

  private Plan planRelay(Member target, @Nullable Lease current) {
    target.playback.relayedUntilMs = nowMs + Timing.LEASE_MS;
    int leadMs = (int) findRelayLeadMs(target);
    // A running relay leaves no hole in front of its target.
    int firstPiece =
        current == null
            ? findPiece(leadMs - LeaseWindow.FRAME_MS)
            : Math.max(current.firstPiece, findPiece(leadMs - RELAY_MARGIN_MS));
    return new Plan(firstPiece, leadMs, null);
  }

  private int getMaxLeadMs() {
    return cadence.maxLeadSeconds() * 1_000;
  }

  /** Returns the time until the turn of {@code piece}. */
  private long findTurnMs(int piece) {
    return cadence.startMs() + (long) (piece - demand.firstPiece()) * cadence.intervalMs();
  }

  /** Returns the first piece whose turn is at least {@code delayMs} away. */
  private int findPiece(int delayMs) {
    return demand.firstPiece() + Math.ceilDiv(delayMs - cadence.startMs(), cadence.intervalMs());
  }
}
