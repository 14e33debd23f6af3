package com.sowatch.core.assignment;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.Authenticator;
import com.sowatch.core.hint.HintQueue;
import com.sowatch.core.index.Swarm;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.Availability;
import com.sowatch.core.lease.Claims;
import com.sowatch.core.lease.LeaseRole;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.lease.RelayWindows;
import com.sowatch.core.lease.SlotAccounts;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.Playbacks;
import com.sowatch.core.member.Sessions;
import com.sowatch.core.member.Supplies;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.core.ranking.SourceSearch;
import com.sowatch.core.ranking.WindowPlanner;
import com.sowatch.core.reachability.PairRules;
import com.sowatch.core.reputation.Reputations;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeExtension;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Decides which leases a viewer keeps, replaces and gains, and writes them as a list. */
public final class Assigner {
  /** How much better a new source must score between two refreshes, where it costs a list. */
  private static final float UPGRADE_MARGIN = 0.4f;

  /** Until the viewer has had its next refresh. */
  private static final int SHORTFALL_MS = Timing.REFRESH_MS + 2_000;

  private final Members members;
  private final Sessions sessions;
  private final Holdings holdings;
  private final Supplies supplies;
  private final Playbacks playbacks;
  private final PairRules pairRules;
  private final Reputations reputations;
  private final SlotAccounts slots;
  private final Leases leases;
  private final Claims claims;
  private final Availability availability;
  private final RelayWindows relayWindows;
  private final HintQueue hints;
  private final Ranker ranker;
  private final SourceSearch search;
  private final WindowPlanner windows;
  private final LeaseLedger ledger;
  private final ClaimBroker broker;
  private final LeadPolicy leads;
  private final LeaseSelector selector;
  private final Authenticator authenticator;
  private final RelayTickets relayTickets;
  private final IntArrayList listed = new IntArrayList();

  public Assigner(
      MemberTables tables,
      SwarmRegistry swarms,
      Ranker ranker,
      SourceSearch search,
      LeaseLedger ledger,
      Authenticator authenticator) {
    members = tables.members;
    sessions = tables.sessions;
    holdings = tables.holdings;
    supplies = tables.supplies;
    playbacks = tables.playbacks;
    pairRules = tables.pairRules;
    reputations = tables.reputations;
    slots = tables.slots;
    leases = tables.leases;
    claims = tables.claims;
    availability = tables.availability;
    relayWindows = tables.relayWindows;
    hints = tables.hints;
    this.ranker = ranker;
    this.search = search;
    windows = ranker.getWindowPlanner();
    this.ledger = ledger;
    this.authenticator = authenticator;
    relayTickets = new RelayTickets(tables, authenticator);
    broker = new ClaimBroker(tables, swarms, ranker, search);
    leads = new LeadPolicy(tables, windows);
    selector = new LeaseSelector(tables, ranker, search, ledger, broker, leads);
  }

  /**
   * Returns the ranges of the viewer's current leases if they still meet its demand, or null if it
   * needs a new list. This is the whole cost of most heartbeats.
   */
  @Nullable List<RangeExtension> extendLeases(int viewer, Demand demand, long nowMs) {
    List<RangeExtension> extensions = new ArrayList<>(demand.slotCount());
    listed.clear();
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      if (!leases.isOfCurrentIncarnation(lease) || leases.isRetired(lease)) {
        continue;
      }
      ledger.completeNarrowing(lease, nowMs);
      if (leases.isOnRelay(lease)) {
        continue;
      }
      if (!isUsable(lease) || claims.isRerankingDue(lease, nowMs)) {
        return null;
      }
      if (isEarly(lease, demand)) {
        continue;
      }
      // A lease from this very exchange means that its reply was lost.
      if (!isExtensible(lease) || leases.isFromLatestExchange(lease)) {
        return null;
      }
      int source = leases.getSource(lease);
      int endPiece = ranker.findEndPiece(source);
      if ((endPiece < demand.getEndPiece() && !isAboutToHold(source, demand))
          || seekUpgrade(viewer, source, hints.isAwaitingUpgrade(viewer), nowMs)) {
        return null;
      }
      extensions.add(new RangeExtension(leases.getId(lease), endPiece));
      listed.addInt(lease);
    }
    boolean isSufficient =
        windows.countPieces(listed) >= windows.getNeededCount()
            && windows.findGap(listed, false) == null;
    return isSufficient && listed.size() <= demand.getMaxListSize() ? extensions : null;
  }

  /**
   * Returns the leases for a new list, granting new ones as needed. The result is empty if no
   * source is available, and is valid until the next call.
   *
   * @param purpose a heartbeat replaces a working source only if it is costly
   */
  IntArrayList selectLeases(int viewer, Demand demand, Swarm swarm, Purpose purpose, long nowMs) {
    IntArrayList selected = selector.beginList(viewer, demand, purpose, nowMs);
    int early = reviewLeases(viewer, demand, purpose, nowMs);
    if (playbacks.isCopier(viewer)) {
      selector.selectForCopy();
      return selected;
    }
    selector.selectForPlayback();
    if (selected.isEmpty() && addAvoidedServers(viewer, demand, nowMs)) {
      selector.selectForPlayback();
    }
    if (!demand.isUrgent()) {
      recordShortage(viewer, demand, swarm, selected, nowMs);
      recordShortfall(selected, nowMs);
    }
    if (!selected.isEmpty()) {
      selector.selectBridges();
      int best = selected.getInt(0);
      if (playbacks.isLeading(viewer, nowMs)) {
        leases.setLeadMs(best, LeadPolicy.LEADER_LEAD_MS);
      } else if (leases.isOnServer(best)) {
        leases.setLeadMs(best, Assignment.DEFAULT_LEAD_MS);
      }
      selector.selectForEarlyFetch(early);
      selector.selectForPrefetch();
    }
    return selected;
  }

  /** Returns whether the viewer's last list already names exactly {@code selected}, all servers. */
  boolean isUnchanged(int viewer, IntArrayList selected, long nowMs) {
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      boolean isListed = !leases.isRetired(lease) && leases.isFromEarlierExchange(lease);
      if (leases.isOfCurrentIncarnation(lease)
          && (selected.containsInt(lease)
              ? !isListed || !leases.isOnServer(lease) || !leases.isTicketCurrent(lease)
              : isListed)) {
        return false;
      }
    }
    return !playbacks.isLeading(viewer, nowMs);
  }

  /** Renews {@code selected}, retires the viewer's other leases, and returns the list. */
  SourceList issueList(
      int viewer,
      Demand demand,
      IntArrayList selected,
      long mapVersion,
      boolean isProvisional,
      long nowMs) {
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      ledger.setRetired(lease, !isSelected(lease, selected));
    }
    int maxCostTier = 0;
    for (int i = 0; i < selected.size(); i++) {
      if (leases.getRole(selected.getInt(i)) == LeaseRole.PLAYBACK) {
        maxCostTier = Math.max(maxCostTier, findCostTier(selected.getInt(i)));
      }
    }
    List<Assignment> assignments = new ArrayList<>(selected.size());
    for (int i = 0; i < selected.size(); i++) {
      int lease = selected.getInt(i);
      ledger.renewLease(lease, nowMs);
      Assignment assignment = createAssignment(lease, demand, maxCostTier, isProvisional, nowMs);
      int relayLease = leases.findRelayLease(lease);
      if (relayLease != NONE) {
        ledger.completeNarrowing(relayLease, nowMs);
        ledger.renewLease(relayLease, nowMs);
        assignment = relayTickets.routeAssignment(assignment, relayLease, nowMs);
      }
      assignments.add(assignment);
    }
    return new SourceList(mapVersion, demand.titleId(), demand.firstPiece(), assignments);
  }

  /** Returns whether a heartbeat would now get a better peer, or else tries to claim one. */
  boolean seekUpgrade(int viewer, long nowMs) {
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      int source = leases.getSource(lease);
      if (leases.isForPlayback(lease)
          && availability.isListable(source, nowMs)
          && seekUpgrade(viewer, source, false, nowMs)) {
        return true;
      }
    }
    return false;
  }

  /** Passes the usable leases to the selector, and returns the one for early fetching, if any. */
  private int reviewLeases(int viewer, Demand demand, Purpose purpose, long nowMs) {
    int early = NONE;
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      int source = leases.getSource(lease);
      // Otherwise the viewer's own lease would be in the way of the slot that it needs now.
      if (!leases.getWindow(lease).isWhole()
          && leases.isOfCurrentIncarnation(lease)
          && (demand.cadence() == null
              || (purpose == Purpose.REPAIR && leases.getChargedWindow(lease).isWhole()))) {
        ledger.widenLease(lease, LeaseWindow.WHOLE, nowMs);
      }
      if (!leases.isRenewable(lease) && availability.isListable(source, nowMs)) {
        // Even if no list follows, so that the leases within the source's limit can be renewed.
        ledger.setRetired(lease, true);
      }
      if (!leases.isOfCurrentIncarnation(lease)
          || !isUsable(lease)
          || (members.isServer(source) && reputations.isAvoiding(viewer, source, nowMs))
          || (demand.getMaxListSize() > Relay.MAX_LIST_SIZE && leases.findRelay(lease) != NONE)) {
        continue;
      }
      if (isEarly(lease, demand)) {
        early = leases.isRetired(lease) ? early : lease;
      } else if (ranker.findEndPiece(source) >= demand.getEndPiece()) {
        ledger.completeNarrowing(lease, nowMs);
        selector.addHeldLease(lease);
      }
    }
    selector.sortHeldLeases();
    return early;
  }

  /**
   * A server that the viewer has reported is the last choice, but is not excluded. Returns whether
   * the selector has any held lease now.
   */
  private boolean addAvoidedServers(int viewer, Demand demand, long nowMs) {
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      int source = leases.getSource(lease);
      if (members.isServer(source)
          && leases.isOfCurrentIncarnation(lease)
          && isUsable(lease)
          && reputations.isAvoiding(viewer, source, nowMs)
          && ranker.findEndPiece(source) >= demand.getEndPiece()) {
        selector.addHeldLease(lease);
      }
    }
    return selector.hasHeldLease();
  }

  private void recordShortage(
      int viewer, Demand demand, Swarm swarm, IntArrayList selected, long nowMs) {
    int source = selected.isEmpty() ? NONE : leases.getSource(selected.getInt(selected.size() - 1));
    if (source == NONE || members.isServer(source)) {
      if (source != NONE
          && swarm.trySendAhead(demand.firstPiece(), slots.getMaxBudget(viewer), nowMs)) {
        playbacks.sendAhead(viewer, nowMs);
      }
      ranker.recordShortage(true);
    } else if (ranker.scoreSource(source) > Ranker.COSTLY_SCORE) {
      ranker.recordShortage(false);
    }
  }

  /**
   * If a costly source carries a part of the playback, makes the near sources and their relays
   * bring idle slot time from their other shards. See journal/slot-shortfalls.md.
   */
  private void recordShortfall(IntArrayList selected, long nowMs) {
    boolean hasCostlySource = false;
    for (int i = 0; i < selected.size() && selected.size() > 1; i++) {
      hasCostlySource |= findCostTier(selected.getInt(i)) > 0;
    }
    for (int i = 0; i < selected.size() && hasCostlySource; i++) {
      int lease = selected.getInt(i);
      if (findCostTier(lease) == 0) {
        supplies.setShortfallUntilMs(leases.getSource(lease), nowMs + SHORTFALL_MS);
        int relay = leases.findRelay(lease);
        if (relay != NONE) {
          supplies.setShortfallUntilMs(relay, nowMs + SHORTFALL_MS);
        }
      }
    }
  }

  private Assignment createAssignment(
      int lease, Demand demand, int maxCostTier, boolean isProvisional, long nowMs) {
    int source = leases.getSource(lease);
    int viewer = leases.getViewer(lease);
    LeaseWindow window = leases.getWindow(lease);
    int firstPiece =
        leases.getRole(lease) == LeaseRole.EARLY
            ? leases.getFirstPiece(lease)
            : demand.firstPiece();
    int costTier = findCostTier(lease);
    int leadMs =
        leads.getListedLeadMs(lease, costTier > 0, costTier < maxCostTier, isProvisional, demand);
    Ticket ticket =
        new Ticket(
            leases.getId(lease),
            members.isServer(source)
                ? sessions.getSender(viewer).getServerTicketSubject()
                : sessions.getSender(viewer).getTicketSubject(),
            demand.titleId(),
            sessions.getIncarnation(source),
            supplies.toSourceMs(source, nowMs + Timing.LEASE_MS),
            window,
            0,
            0);
    return pairRules
        .createAssignment(
            viewer,
            source,
            holdings.findEndPiece(source, demand.titleId(), firstPiece),
            authenticator.signTicket(sessions.getSender(source), ticket))
        .withSchedule(
            window.isWhole() ? 0 : windows.getTransferMs(lease),
            leadMs / 1_000,
            firstPiece - demand.firstPiece());
  }

  /**
   * Returns whether a far better peer is free than a costly source, or else tries to claim one.
   *
   * @param isAwaitingHint whether the {@link UpgradeFinder} has searched for every new peer
   */
  private boolean seekUpgrade(int viewer, int source, boolean isAwaitingHint, long nowMs) {
    float score = ranker.scoreSource(source);
    if (score <= Ranker.COSTLY_SCORE) {
      return false;
    }
    if (!isAwaitingHint && search.findPeer(score - UPGRADE_MARGIN) != NONE) {
      return true;
    }
    ranker.recordShortage(members.isServer(source));
    if (!isAwaitingHint) {
      broker.placeClaim(viewer, score, nowMs);
    }
    return false;
  }

  /** Returns 0 for a near peer, 1 for a distant one and 2 for a server. */
  private int findCostTier(int lease) {
    return leases.isOnServer(lease) ? 2 : ranker.isCostly(leases.getSource(lease)) ? 1 : 0;
  }

  /** Once the demand has reached its pieces, the lease is an ordinary one. */
  private boolean isEarly(int lease, Demand demand) {
    return leases.getRole(lease) == LeaseRole.EARLY
        && leases.getFirstPiece(lease) > demand.firstPiece();
  }

  private boolean isExtensible(int lease) {
    LeaseRole role = leases.getRole(lease);
    return !leases.isOnServer(lease)
        && (role == LeaseRole.PLAYBACK
            || (role == LeaseRole.PREFETCH && leads.isFetchingAhead(lease)));
  }

  /** Returns whether {@code lease} is in {@code selected}, or is on the relay of one that is. */
  private boolean isSelected(int lease, IntArrayList selected) {
    for (int i = 0; i < selected.size(); i++) {
      if (selected.getInt(i) == lease || leases.findRelayLease(selected.getInt(i)) == lease) {
        return true;
      }
    }
    return false;
  }

  private boolean isUsable(int lease) {
    int relayLease = leases.findRelayLease(lease);
    return ranker.isRenewable(lease)
        && leases.isRenewable(lease)
        && (relayLease == NONE || isRelayLeaseUsable(lease, relayLease))
        && windows.countPieces(lease) > 0;
  }

  private boolean isRelayLeaseUsable(int lease, int relayLease) {
    return leases.isRenewable(relayLease)
        && relayWindows.isAligned(
            leases.getWindow(lease),
            leases.getSource(lease),
            leases.getWindow(relayLease),
            leases.getSource(relayLease));
  }

  /** A viewer with a buffer waits for a source that is just ahead, as in a flash crowd. */
  private boolean isAboutToHold(int source, Demand demand) {
    return demand.pieceCount() == 0
        && members.getWatchedTitleId(source) == demand.titleId()
        && holdings.hasPiece(source, demand.titleId(), demand.firstPiece() - 1);
  }
}
