package com.sowatch.core.assignment;

import static com.sowatch.core.flat.Rows.NONE;
import static com.sowatch.protocol.LeaseWindow.CELLS_PER_FRAME;

import com.sowatch.core.lease.Availability;
import com.sowatch.core.lease.Claims;
import com.sowatch.core.lease.LeaseRole;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.lease.SlotAccounts;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.Supplies;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.core.ranking.RelaySearch;
import com.sowatch.core.ranking.SourceSearch;
import com.sowatch.core.ranking.WindowPlanner;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Relay;
import org.agrona.collections.IntArrayList;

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

  private final Members members;
  private final Supplies supplies;
  private final SlotAccounts slots;
  private final Leases leases;
  private final Claims claims;
  private final Availability availability;
  private final Ranker ranker;
  private final SourceSearch search;
  private final WindowPlanner windows;
  private final LeaseLedger ledger;
  private final ClaimBroker broker;
  private final LeadPolicy leads;
  private final EarlyFetchPlanner earlyFetches;

  // The list being composed.
  private int viewer;
  private Demand demand = new Demand(0, 0, 0, 1, 0, false, false);
  private Purpose purpose = Purpose.HEARTBEAT;
  private long nowMs;

  /** The viewer's usable leases that have not been selected, best first. */
  private final IntArrayList held = new IntArrayList();

  private final IntArrayList selected = new IntArrayList();
  private int relayCount;

  LeaseSelector(
      MemberTables tables,
      Ranker ranker,
      SourceSearch search,
      LeaseLedger ledger,
      ClaimBroker broker,
      LeadPolicy leads) {
    members = tables.members;
    supplies = tables.supplies;
    slots = tables.slots;
    leases = tables.leases;
    claims = tables.claims;
    availability = tables.availability;
    this.ranker = ranker;
    this.search = search;
    windows = ranker.getWindowPlanner();
    this.ledger = ledger;
    this.broker = broker;
    this.leads = leads;
    earlyFetches = new EarlyFetchPlanner(tables, ranker, search);
  }

  /** Returns the selected leases, which the other methods add to, until the next call. */
  IntArrayList beginList(int newViewer, Demand newDemand, Purpose newPurpose, long newNowMs) {
    viewer = newViewer;
    demand = newDemand;
    purpose = newPurpose;
    nowMs = newNowMs;
    held.clear();
    selected.clear();
    relayCount = 0;
    return selected;
  }

  /** Adds a usable lease that the viewer has. */
  void addHeldLease(int lease) {
    held.addInt(lease);
  }

  boolean hasHeldLease() {
    return !held.isEmpty();
  }

  /** Orders the held leases by score, and then by role. */
  void sortHeldLeases() {
    for (int end = 1; end < held.size(); end++) {
      for (int i = end; i > 0 && isBetter(held.getInt(i), held.getInt(i - 1)); i--) {
        held.setInt(i, held.setInt(i - 1, held.getInt(i)));
      }
    }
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
      int lease = findHeldLease(minCount);
      lease = lease == NONE ? grantLease(findSource()) : improveLease(lease);
      if (lease == NONE && selected.isEmpty()) {
        lease = grantLease(search.findBusyPeerWithWindow());
      }
      if (lease == NONE) {
        return;
      }
      selectLease(lease, LeaseRole.PLAYBACK);
      widenNearLease(lease, missingCount);
      if (!leads.isFetchingAhead(lease) && purpose != Purpose.REPAIR) {
        ledger.narrowLease(lease, windows.narrowWindow(lease, missingCount), nowMs);
      }
      missingCount -= windows.countPieces(lease);
    }
  }

  /** A copy takes idle time of a peer, claims nothing, and yields to any claim. */
  void selectForCopy() {
    windows.seekWindow(windows.getNeededCount(), 1, windows.getStartMs(), false);
    int lease =
        held.isEmpty() ? grantLease(search.findPeer(Float.POSITIVE_INFINITY)) : held.getInt(0);
    if (lease != NONE && claims.getBid(lease, nowMs) == 0) {
      broker.setPrice(lease, 0, nowMs);
      selectLease(lease, LeaseRole.PLAYBACK);
    }
  }

  void selectBridges() {
    boolean isRepair = purpose == Purpose.REPAIR;
    WindowPlanner.Gap gap = windows.findGap(selected, isRepair);
    while (gap != null && selected.size() < demand.getMaxListSize()) {
      int bridge = findHeldBridge(gap, isRepair);
      if (bridge == NONE) {
        windows.seekWindow(gap.pieceCount(), 1, gap.startMs(), true);
        bridge = grantLease(findSource());
      }
      if (bridge == NONE) {
        return;
      }
      selectLease(bridge, LeaseRole.BRIDGE);
      gap = windows.findGap(selected, isRepair);
    }
  }

  /**
   * Adds a lease for later pieces, or lengthens the lead if they are the next ones.
   *
   * @param current the lease on which the viewer fetches early already, if any
   */
  void selectForEarlyFetch(int current) {
    Cadence cadence = demand.cadence();
    int best = selected.getInt(0);
    if (cadence == null || demand.isUrgent() || !ranker.isCostly(leases.getSource(best))) {
      return;
    }
    earlyFetches.beginRequest(viewer, demand, cadence, nowMs);
    EarlyFetchPlanner.Plan plan = earlyFetches.findPlan(current, purpose == Purpose.REFRESH);
    if (plan == null) {
      return;
    }
    int skippedCount = plan.firstPiece() - demand.firstPiece();
    if (plan.holder() == NONE && skippedCount <= windows.getNeededCount()) {
      for (int i = 0; i < selected.size(); i++) {
        if (leases.getRole(selected.getInt(i)) == LeaseRole.PLAYBACK) {
          leases.setLeadMs(selected.getInt(i), plan.leadMs());
        }
      }
    } else if (selected.size() < demand.getMaxListSize()
        && skippedCount <= MAX_SKIPPED_PIECE_COUNT) {
      Demand earlyDemand = earlyFetches.buildDemand(plan);
      ranker.setDemand(earlyDemand);
      int lease = findEarlyLease(plan.holder(), earlyDemand, current);
      ranker.setDemand(demand);
      if (lease != NONE) {
        selectLease(lease, LeaseRole.EARLY);
        leases.setFirstPiece(lease, plan.firstPiece());
        leases.setLeadMs(lease, plan.leadMs());
      }
    }
  }

  /** Adds idle time of the best source, which yields to any claim. */
  void selectForPrefetch() {
    int best = selected.getInt(0);
    int missingCount =
        LeadPolicy.PREFETCH_FACTOR * windows.getNeededCount() - windows.countPieces(selected);
    if (leases.getRole(selected.getInt(selected.size() - 1)) == LeaseRole.EARLY
        || !leads.isFetchingAhead(best)
        || selected.size() >= demand.getMaxListSize()
        || missingCount <= 0) {
      return;
    }
    int source = leases.getSource(best);
    int extra = NONE;
    for (int i = 0; extra == NONE && i < held.size(); i++) {
      extra = leases.getSource(held.getInt(i)) == source ? held.getInt(i) : NONE;
    }
    if (extra == NONE
        && availability.hasFreeSlot(source)
        && !claims.isKeptFrom(source, viewer, nowMs)) {
      windows.seekWindow(missingCount, 1, windows.getStartMs(), false);
      extra = windows.findWindow(source) == null ? NONE : grantLease(source);
    }
    if (extra != NONE && claims.getBid(extra, nowMs) == 0) {
      selectLease(extra, LeaseRole.PREFETCH);
      leases.setLeadMs(extra, leases.getLeadMs(best));
      broker.setPrice(extra, 0, nowMs);
    }
  }

  private void selectLease(int lease, LeaseRole role) {
    leases.setRole(lease, role);
    held.removeInt(lease);
    selected.addInt(lease);
    if (isRelayed(lease) && ++relayCount == Relay.MAX_COUNT_PER_LIST) {
      ranker.disallowRelays();
      held.removeIfInt(this::isRelayed);
    }
  }

  /** A second lease on the same peer would need another guard, and through a relay another path. */
  private void widenNearLease(int lease, int pieceCount) {
    int source = leases.getSource(lease);
    if (!leases.getWindow(lease).isWhole()
        && windows.countPieces(lease) < pieceCount
        && !ranker.isCostly(source)
        && !claims.isKeptFrom(source, viewer, nowMs)) {
      LeaseWindow window = windows.findWiderWindow(lease, pieceCount);
      if (window != null) {
        ledger.widenLease(lease, window, nowMs);
      }
    }
  }

  private boolean isRelayed(int lease) {
    return leases.findRelayLease(lease) != NONE;
  }

  private boolean isBetter(int lease, int other) {
    float score = ranker.scoreSource(leases.getSource(lease));
    float otherScore = ranker.scoreSource(leases.getSource(other));
    return score < otherScore
        || (score == otherScore && leases.getRole(lease).compareTo(leases.getRole(other)) < 0);
  }

  private int findEarlyLease(int holder, Demand earlyDemand, int current) {
    if (current != NONE
        && (holder == NONE || holder == leases.getSource(current))
        && (!isRelayed(current) || relayCount < Relay.MAX_COUNT_PER_LIST)
        && ranker.findEndPiece(leases.getSource(current)) >= earlyDemand.getEndPiece()) {
      if (claims.getBid(current, nowMs) > 0) {
        return NONE;
      }
      if (!leases.isOnServer(current)) {
        broker.setPrice(current, EARLY_LEASE_PRICE, nowMs);
      }
      return current;
    }
    // With less capacity, the viewer would fall behind the eviction or its target.
    int neededCount = windows.getNeededCount();
    windows.seekWindow(neededCount, neededCount, windows.getStartMs(), false);
    int source = holder == NONE ? search.findSource(Float.POSITIVE_INFINITY) : holder;
    return source == NONE || !availability.hasFreeSlot(source) || ranker.isContended(source)
        ? NONE
        : grantLease(source);
  }

  private int findHeldLease(int minCount) {
    for (int i = 0; i < held.size(); i++) {
      int lease = held.getInt(i);
      if (leases.getWindow(lease).isWhole() || windows.countPieces(lease) >= minCount) {
        return lease;
      }
    }
    return NONE;
  }

  private int findHeldBridge(WindowPlanner.Gap gap, boolean isRepair) {
    for (int i = 0; i < held.size(); i++) {
      selected.pushInt(held.getInt(i));
      WindowPlanner.Gap remaining = windows.findGap(selected, isRepair);
      selected.popInt();
      if (remaining == null || remaining.startMs() > gap.startMs()) {
        return held.getInt(i);
      }
    }
    return NONE;
  }

  private int findSource() {
    if (!ledger.hasRoomForPeerLease()) {
      return search.findServer(Float.POSITIVE_INFINITY);
    }
    int server = demand.isUrgent() ? search.findServer(Float.POSITIVE_INFINITY) : NONE;
    return server != NONE && !ranker.isFailingServer(server)
        ? server
        : search.findSource(Float.POSITIVE_INFINITY);
  }

  /** Returns a new lease on a better source; or else {@code lease}, after trying to claim one. */
  private int improveLease(int lease) {
    int source = leases.getSource(lease);
    boolean isServer = members.isServer(source);
    float score = ranker.scoreSource(source);
    boolean isReranking = purpose.isListRequest();
    if ((demand.isUrgent() && !ranker.isFailingServer(source))
        || leases.isFromLatestExchange(lease)
        || !(isReranking
            || isServer
            || score > Ranker.COSTLY_SCORE
            || claims.isRerankingDue(lease, nowMs))) {
      return lease;
    }
    float bid = claims.getBid(lease, nowMs);
    float relayPrice = isRelayed(lease) ? RelaySearch.getPrice(ranker.isCostly(source)) : 0;
    int alternative;
    if (isServer) {
      alternative =
          isReranking ? search.findSource(score) : search.findPeer(Float.POSITIVE_INFINITY);
    } else {
      // A viewer with a near server can yield its peer to one whose servers are all distant.
      alternative = search.findOtherSource(lease, score + relayPrice + bid - SWITCH_MARGIN);
    }
    float loss =
        alternative == NONE || alternative == source
            ? Float.POSITIVE_INFINITY
            : ranker.scoreSource(alternative)
                + (ranker.isEligible(alternative)
                    ? 0
                    : RelaySearch.getPrice(ranker.isCostly(alternative)))
                - score
                - relayPrice;
    // The first test spares most refreshes the window's price.
    boolean isBetter =
        loss < bid - SWITCH_MARGIN
            && loss < bid - (SWITCH_MARGIN + windows.priceWindow(alternative));
    int better = isBetter ? grantLease(alternative) : NONE;
    if (better != NONE) {
      return better;
    }
    if (!isServer) {
      broker.setPrice(lease, loss, nowMs);
      boolean isScarce =
          !ranker.isCostly(source)
              && (alternative == NONE || ranker.isCostly(alternative))
              && !ranker.isContended(source);
      leases.setLeadMs(
          lease, isScarce ? leads.chooseScarceLeadMs(source) : Assignment.DEFAULT_LEAD_MS);
    }
    broker.placeClaim(viewer, score, nowMs);
    return lease;
  }

  /**
   * Returns {@link com.sowatch.core.flat.Rows#NONE} if that is the source, or the source cannot
   * take the lease.
   */
  private int grantLease(int source) {
    if (source == NONE) {
      return NONE;
    }
    boolean isDirect = ranker.isEligible(source);
    int relay = isDirect ? NONE : search.getRelaySearch().findRelay(source);
    LeaseWindow window =
        isDirect || relay != NONE ? windows.findRelayedWindow(source, relay) : null;
    if (window == null
        || leases.countLeases(viewer) >= MAX_LEASES_PER_VIEWER
        || !(members.isServer(source) || ledger.hasRoomForPeerLease())) {
      return NONE;
    }
    claims.withdrawClaim(viewer);
    supplies.addRecentDemand(source, 1);
    int cellCount = windows.countMinCells(source);
    if (cellCount < CELLS_PER_FRAME) {
      slots.setMinWindowCellCount(source, cellCount);
    }
    int lease = ledger.grantLease(source, viewer, window, nowMs);
    if (relay != NONE) {
      ledger.grantRelayLease(lease, relay, nowMs);
    }
    return lease;
  }
}
