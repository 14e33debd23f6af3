package com.sowatch.core.lease;

import com.sowatch.core.member.Member;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.core.ranking.RelaySearch;
import com.sowatch.core.ranking.WindowPlanner;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Relay;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Composes one list from a viewer's leases and new ones: first the capacity that playback needs,
 * then bridges for the pieces that are due before those windows open, then capacity to fetch ahead.
 */
final class LeaseSelector {
  /** How much better a new source must score to replace a working one. */
  private static final float SWITCH_MARGIN = 0.1f;

  /** Bounds the slots that one viewer can tie up, across its restarts too. */
  private static final int MAX_LEASES_PER_VIEWER = 2 * Limits.MAX_HELD_LEASE_COUNT;

  private static final int MAX_SKIPPED_PIECE_COUNT = 65_535;

  /** What a viewer loses with an early lease: less than one that needs the slot now would gain. */
  private static final float EARLY_LEASE_PRICE = 0.3f;

  private final Ranker ranker;
  private final WindowPlanner windows;
  private final LeaseLedger ledger;
  private final ClaimBroker claims;
  private final Member viewer;
  private final Demand demand;
  private final Purpose purpose;
  private final long nowMs;

  /** The viewer's usable leases that have not been selected, best first. */
  private final List<Lease> held;

  private final List<Lease> selected = new ArrayList<>(2);
  private int relayCount;

  LeaseSelector(
      Ranker ranker,
      LeaseLedger ledger,
      ClaimBroker claims,
      Member viewer,
      Demand demand,
      Purpose purpose,
      List<Lease> held,
      long nowMs) {
    this.ranker = ranker;
    windows = ranker.getWindowPlanner();
    this.ledger = ledger;
    this.claims = claims;
    this.viewer = viewer;
    this.demand = demand;
    this.purpose = purpose;
    this.held = held;
    this.nowMs = nowMs;
  }

  List<Lease> getSelected() {
    return selected;
  }

  void selectForPlayback() {
    // One assignment is left for a bridge.
    int maxSize = Math.max(demand.slotCount(), demand.getMaxListSize() - 1);
    int missingCount = windows.getNeededCount();
    while (missingCount > 0 && selected.size() < maxSize) {
      int minCount = Math.ceilDiv(missingCount, maxSize - selected.size());
      WindowPlanner.Gap gap = windows.findGap(selected, false);
      windows.seekWindow(
          missingCount, minCount, gap == null ? windows.getStartMs() : gap.startMs(), false);
      Lease lease = findHeldLease(minCount);
      lease = lease == null ? grantLease(findSource()) : improveLease(lease);
      if (lease == null && selected.isEmpty()) {
        lease = grantLease(ranker.findBusyPeerWithWindow());
      }
      if (lease == null) {
        return;
      }
      lease.role = Lease.Role.PLAYBACK;
      held.remove(lease);
      selectLease(lease);
      if (!LeadPolicy.isFetchingAhead(lease, windows) && purpose != Purpose.REPAIR) {
        ledger.narrowLease(lease, windows.narrowWindow(lease, missingCount), nowMs);
      }
      missingCount -= windows.countPieces(lease);
    }
  }

  /** A copy takes idle time of a peer, claims nothing, and yields to any claim. */
  void selectForCopy() {
    windows.seekWindow(windows.getNeededCount(), 1, windows.getStartMs(), false);
    Lease lease =
        held.isEmpty() ? grantLease(ranker.findPeer(Float.POSITIVE_INFINITY)) : held.getFirst();
    if (lease != null && ClaimBroker.getBid(lease, nowMs) == 0) {
      lease.role = Lease.Role.PLAYBACK;
      claims.setPrice(lease, 0, nowMs);
      selectLease(lease);
    }
  }

  void selectBridges() {
    boolean isRepair = purpose == Purpose.REPAIR;
    WindowPlanner.Gap gap = windows.findGap(selected, isRepair);
    while (gap != null && selected.size() < demand.getMaxListSize()) {
      Lease bridge = findHeldBridge(gap, isRepair);
      if (bridge == null) {
        windows.seekWindow(gap.pieceCount(), 1, gap.startMs(), true);
        bridge = grantLease(findSource());
      }
      if (bridge == null) {
        return;
      }
      bridge.role = Lease.Role.BRIDGE;
      held.remove(bridge);
      selectLease(bridge);
      gap = windows.findGap(selected, isRepair);
    }
  }

  /** Adds a lease for later pieces, or lengthens the lead if they are the next ones. */
  void selectForEarlyFetch(@Nullable Lease current) {
    Cadence cadence = demand.cadence();
    Lease best = selected.getFirst();
    if (cadence == null || demand.isUrgent() || !ranker.isCostly(best.source)) {
      return;
    }
    var planner = new EarlyFetchPlanner(ranker, viewer, demand, cadence, nowMs);
    EarlyFetchPlanner.Plan plan = planner.findPlan(current, purpose == Purpose.REFRESH);
    if (plan == null) {
      return;
    }
    int skippedCount = plan.firstPiece() - demand.firstPiece();
    if (plan.holder() == null && skippedCount <= windows.getNeededCount()) {
      selected.forEach(
          lease -> lease.leadMs = lease.role == Lease.Role.PLAYBACK ? plan.leadMs() : lease.leadMs);
    } else if (selected.size() < demand.getMaxListSize()
        && skippedCount <= MAX_SKIPPED_PIECE_COUNT) {
      Demand earlyDemand = planner.buildDemand(plan);
      ranker.setDemand(earlyDemand);
      Lease lease = findEarlyLease(plan, earlyDemand, current);
      ranker.setDemand(demand);
      if (lease != null) {
        lease.role = Lease.Role.EARLY;
        lease.firstPiece = plan.firstPiece();
        lease.leadMs = plan.leadMs();
        selectLease(lease);
      }
    }
  }

  private @Nullable Lease findEarlyLease(
      EarlyFetchPlanner.Plan plan, Demand earlyDemand, @Nullable Lease current) {
    if (current != null
        && (plan.holder() == null || plan.holder() == current.source)
        && (current.findRelayLease() == null || relayCount < Relay.MAX_COUNT_PER_LIST)
        && ranker.findEndPiece(current.source) >= earlyDemand.getEndPiece()) {
      if (ClaimBroker.getBid(current, nowMs) > 0) {
        return null;
      }
      if (!current.source.isServer) {
        claims.setPrice(current, EARLY_LEASE_PRICE, nowMs);
      }
      return current;
    }
    // With less capacity, the viewer would fall behind the eviction or its target.
    int neededCount = windows.getNeededCount();
    windows.seekWindow(neededCount, neededCount, windows.getStartMs(), false);
    Member holder = plan.holder();
    Member source = holder == null ? ranker.findSource(Float.POSITIVE_INFINITY) : holder;
    return source == null || !source.hasFreeSlot() || ranker.isContended(source)
        ? null
        : grantLease(source);
  }

  /** Adds idle time of the best source, which yields to any claim. */
  void selectForPrefetch() {
    Lease best = selected.getFirst();
    int missingCount =
        LeadPolicy.PREFETCH_FACTOR * windows.getNeededCount() - windows.countPieces(selected);
    if (selected.getLast().role == Lease.Role.EARLY
        || !LeadPolicy.isFetchingAhead(best, windows)
        || selected.size() >= demand.getMaxListSize()
        || missingCount <= 0) {
      return;
    }
    Lease extra = null;
    for (Lease lease : held) {
      extra = extra == null && lease.source == best.source ? lease : extra;
    }
    if (extra == null && best.source.hasFreeSlot() && !best.source.isKeptFrom(viewer, nowMs)) {
      windows.seekWindow(missingCount, 1, windows.getStartMs(), false);
      extra = windows.findWindow(best.source) == null ? null : grantLease(best.source);
    }
    if (extra != null && ClaimBroker.getBid(extra, nowMs) == 0) {
      extra.role = Lease.Role.PREFETCH;
      extra.leadMs = best.leadMs;
      claims.setPrice(extra, 0, nowMs);
      selectLease(extra);
    }
  }

  private void selectLease(Lease lease) {
    selected.add(lease);
    if (lease.findRelayLease() != null && ++relayCount == Relay.MAX_COUNT_PER_LIST) {
      ranker.getRelaySearch().disable();
      held.removeIf(other -> other.findRelayLease() != null);
    }
  }

  private @Nullable Lease findHeldLease(int minCount) {
    for (Lease lease : held) {
      if (lease.window.isWhole() || windows.countPieces(lease) >= minCount) {
        return lease;
      }
    }
    return null;
  }

  private @Nullable Lease findHeldBridge(WindowPlanner.Gap gap, boolean isRepair) {
    for (Lease lease : held) {
      selected.add(lease);
      WindowPlanner.Gap remaining = windows.findGap(selected, isRepair);
      selected.removeLast();
      if (remaining == null || remaining.startMs() > gap.startMs()) {
        return lease;
      }
    }
    return null;
  }

  private @Nullable Member findSource() {
    if (!ledger.hasRoomForPeerLease()) {
      return ranker.findServer(Float.POSITIVE_INFINITY);
    }
    Member server = demand.isUrgent() ? ranker.findServer(Float.POSITIVE_INFINITY) : null;
    return server != null && !ranker.isFailingServer(server)
        ? server
        : ranker.findSource(Float.POSITIVE_INFINITY);
  }

  /** Returns a new lease on a better source; or else {@code lease}, after trying to claim one. */
  private Lease improveLease(Lease lease) {
    Member source = lease.source;
    float score = ranker.scoreSource(source);
    boolean isReranking = purpose.isListRequest();
    if ((demand.isUrgent() && !ranker.isFailingServer(source))
        || lease.grantedSequence == viewer.session.lastSequence
        || !(isReranking
            || source.isServer
            || score > Ranker.COSTLY_SCORE
            || ClaimBroker.isRerankingDue(lease, nowMs))) {
      return lease;
    }
    Member alternative;
    if (source.isServer) {
      alternative =
          isReranking ? ranker.findSource(score) : ranker.findPeer(Float.POSITIVE_INFINITY);
    } else {
      // A viewer with a near server can yield its peer to one whose servers are all distant.
      alternative = ranker.findOtherSource(lease);
    }
    float loss =
        alternative == null || alternative == source
            ? Float.POSITIVE_INFINITY
            : ranker.scoreSource(alternative)
                + (ranker.isEligible(alternative) ? 0 : RelaySearch.RELAY_PRICE)
                - score
                - (lease.findRelayLease() == null ? 0 : RelaySearch.RELAY_PRICE);
    float margin = SWITCH_MARGIN + (alternative == null ? 0 : ranker.priceWindow(alternative));
    Lease better =
        loss < ClaimBroker.getBid(lease, nowMs) - margin ? grantLease(alternative) : null;
    if (better != null) {
      return better;
    }
    if (!source.isServer) {
      claims.setPrice(lease, loss, nowMs);
      boolean isScarce =
          !ranker.isCostly(source)
              && (alternative == null || ranker.isCostly(alternative))
              && !ranker.isContended(source);
      lease.leadMs =
          isScarce ? LeadPolicy.chooseScarceLeadMs(source, windows) : Assignment.DEFAULT_LEAD_MS;
    }
    claims.placeClaim(viewer, score, nowMs);
    return lease;
  }

  private @Nullable Lease grantLease(@Nullable Member source) {
    if (source == null) {
      return null;
    }
    boolean isDirect = ranker.isEligible(source);
    Member relay = isDirect ? null : ranker.getRelaySearch().findRelay(source);
    windows.setRelay(relay);
    LeaseWindow window = isDirect || relay != null ? windows.findWindow(source) : null;
    windows.setRelay(null);
    if (window == null
        || viewer.account.leases.length >= MAX_LEASES_PER_VIEWER
        || !(source.isServer || ledger.hasRoomForPeerLease())) {
      return null;
    }
    ClaimBroker.withdrawClaim(viewer);
    source.supply.recentDemand++;
    int cellCount = windows.countMinCells(source);
    if (cellCount < LeaseWindow.CELLS_PER_FRAME) {
      source.supply.minWindowCellCount = cellCount;
    }
    Lease lease = ledger.grantLease(source, viewer, window, nowMs);
    lease.leadMs = Assignment.DEFAULT_LEAD_MS;
    if (relay != null) {
      ledger.grantRelayLease(lease, relay, nowMs);
    }
    return lease;
  }
}
