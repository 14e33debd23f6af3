package com.sowatch.core.lease;

import com.sowatch.core.Authenticator;
import com.sowatch.core.Sender;
import com.sowatch.core.index.Swarm;
import com.sowatch.core.member.Member;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.core.ranking.WindowPlanner;
import com.sowatch.core.reachability.PairRules;
import com.sowatch.core.reachability.RelayTickets;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeExtension;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which leases a viewer keeps, replaces and gains, and writes them as a list. */
public final class Assigner {
  /** How much better a new source must score between two refreshes, where it costs a list. */
  private static final float UPGRADE_MARGIN = 0.4f;

  private final Ranker ranker;
  private final WindowPlanner windows;
  private final LeaseLedger ledger;
  private final ClaimBroker claims;
  private final Authenticator authenticator;

  public Assigner(
      Ranker ranker, LeaseLedger ledger, ClaimBroker claims, Authenticator authenticator) {
    this.claims = claims;
    this.ranker = ranker;
    windows = ranker.getWindowPlanner();
    this.ledger = ledger;
    this.authenticator = authenticator;
  }

  /**
   * Returns the ranges of the viewer's current leases if they still meet its demand, or null if it
   * needs a new list. This is the whole cost of most heartbeats.
   */
  public @Nullable List<RangeExtension> extendLeases(Member viewer, Demand demand, long nowMs) {
    List<RangeExtension> extensions = new ArrayList<>(demand.slotCount());
    List<Lease> listed = new ArrayList<>(demand.slotCount());
    for (Lease lease : viewer.account.leases) {
      if (lease.isOfCurrentIncarnation() && !lease.isRetired) {
        ledger.completeNarrowing(lease, nowMs);
        if (lease.isOnRelay()
            || (isEarly(lease, demand)
                && isUsable(lease)
                && !ClaimBroker.isRerankingDue(lease, nowMs))) {
          continue;
        }
        // A lease from this very exchange means that its reply was lost.
        if (lease.source.isServer
            || lease.role == Lease.Role.BRIDGE
            || lease.role == Lease.Role.EARLY
            || (lease.role == Lease.Role.PREFETCH && !LeadPolicy.isFetchingAhead(lease, windows))
            || !isUsable(lease)
            || ClaimBroker.isRerankingDue(lease, nowMs)
            || lease.grantedSequence == viewer.session.lastSequence) {
          return null;
        }
        int endPiece = ranker.findEndPiece(lease.source);
        if ((endPiece < demand.getEndPiece() && !isAboutToHold(lease.source, demand))
            || seekUpgrade(lease, nowMs)) {
          return null;
        }
        extensions.add(new RangeExtension(lease.id, endPiece));
        listed.add(lease);
      }
    }
    boolean isSufficient =
        windows.countPieces(listed) >= windows.getNeededCount()
            && windows.findGap(listed, false) == null;
    return isSufficient && listed.size() <= demand.getMaxListSize() ? extensions : null;
  }

  /**
   * Returns the leases for a new list, granting new ones as needed. The result is empty if no
   * source is available.
   *
   * @param purpose a heartbeat replaces a working source only if it is costly
   */
  public List<Lease> selectLeases(
      Member viewer, Demand demand, Swarm swarm, Purpose purpose, long nowMs) {
    List<Lease> held = new ArrayList<>(demand.slotCount());
    Lease early = null;
    for (Lease lease : viewer.account.leases) {
      // Otherwise the viewer's own lease would be in the way of the slot that it needs now.
      if (!lease.window.isWhole()
          && lease.isOfCurrentIncarnation()
          && (demand.cadence() == null
              || (purpose == Purpose.REPAIR && lease.chargedWindow.isWhole()))) {
        ledger.widenLease(lease, nowMs);
      }
      if (!LeaseLedger.isRenewable(lease) && lease.source.isListable(nowMs)) {
        // Even if no list follows, so that the leases within the source's limit can be renewed.
        ledger.setRetired(lease, true);
      }
      if (!lease.isOfCurrentIncarnation()
          || !isUsable(lease)
          || viewer.isAvoiding(lease.source, nowMs)
          || (demand.getMaxListSize() > Relay.MAX_LIST_SIZE && lease.findRelayLease() != null)) {
        continue;
      }
      if (isEarly(lease, demand)) {
        early = lease.isRetired ? early : lease;
      } else if (ranker.findEndPiece(lease.source) >= demand.getEndPiece()) {
        ledger.completeNarrowing(lease, nowMs);
        held.add(lease);
      }
    }
    if (held.size() > 1) {
      held.sort(
          Comparator.<Lease>comparingDouble(lease -> ranker.scoreSource(lease.source))
              .thenComparing(lease -> lease.role));
    }
    var selector = new LeaseSelector(ranker, ledger, claims, viewer, demand, purpose, held, nowMs);
    if (viewer.cache.isCopier) {
      selector.selectForCopy();
      return selector.getSelected();
    }
    selector.selectForPlayback();
    List<Lease> selected = selector.getSelected();
    if (selected.isEmpty()) {
      // A server that the viewer has reported is the last choice, but is not excluded.
      for (Lease lease : viewer.account.leases) {
        if (lease.source.isServer
            && lease.isOfCurrentIncarnation()
            && isUsable(lease)
            && viewer.isAvoiding(lease.source, nowMs)
            && ranker.findEndPiece(lease.source) >= demand.getEndPiece()) {
          held.add(lease);
        }
      }
      if (!held.isEmpty()) {
        selector.selectForPlayback();
      }
    }
    if (!demand.isUrgent()) {
      recordShortage(viewer, demand, swarm, selected, nowMs);
    }
    if (!selected.isEmpty()) {
      selector.selectBridges();
      if (ClaimBroker.isLeading(viewer, nowMs)) {
        selected.getFirst().leadMs = LeadPolicy.LEADER_LEAD_MS;
      } else if (selected.getFirst().source.isServer) {
        selected.getFirst().leadMs = Assignment.DEFAULT_LEAD_MS;
      }
      selector.selectForEarlyFetch(early);
      selector.selectForPrefetch();
    }
    return selected;
  }

  private void recordShortage(
      Member viewer, Demand demand, Swarm swarm, List<Lease> selected, long nowMs) {
    if (selected.isEmpty() || selected.getLast().source.isServer) {
      if (!selected.isEmpty()
          && swarm.trySendAhead(demand.firstPiece(), viewer.supply.budget.getMaxCount(), nowMs)) {
        ClaimBroker.sendAhead(viewer, nowMs);
      }
      ranker.recordShortage(true);
    } else if (ranker.scoreSource(selected.getLast().source) > Ranker.COSTLY_SCORE) {
      ranker.recordShortage(false);
    }
  }

  /** Returns whether the viewer's last list already names exactly {@code selected}, all servers. */
  public boolean isUnchanged(Member viewer, List<Lease> selected, long nowMs) {
    for (Lease lease : viewer.account.leases) {
      boolean isListed = !lease.isRetired && lease.grantedSequence < viewer.session.lastSequence;
      if (lease.isOfCurrentIncarnation()
          && (selected.contains(lease)
              ? !isListed || !lease.source.isServer || !lease.isTicketCurrent
              : isListed)) {
        return false;
      }
    }
    return !ClaimBroker.isLeading(viewer, nowMs);
  }

  /** Renews {@code selected}, retires the viewer's other leases, and returns the list. */
  public SourceList issueList(
      Member viewer, Demand demand, List<Lease> selected, long mapVersion, long nowMs) {
    for (Lease lease : viewer.account.leases) {
      ledger.setRetired(lease, !isSelected(lease, selected));
    }
    int maxCostTier = 0;
    for (Lease lease : selected) {
      maxCostTier =
          Math.max(maxCostTier, lease.role == Lease.Role.PLAYBACK ? findCostTier(lease) : 0);
    }
    List<Assignment> assignments = new ArrayList<>(selected.size());
    for (Lease lease : selected) {
      ledger.renewLease(lease, nowMs);
      Member source = lease.source;
      int firstPiece = lease.role == Lease.Role.EARLY ? lease.firstPiece : demand.firstPiece();
      int leadMs =
          LeadPolicy.getListedLeadMs(
              lease,
              ranker.isCostly(source),
              findCostTier(lease) < maxCostTier,
              demand.slotCount());
      long expiryMs = nowMs + source.supply.clockOffsetMs + Timing.LEASE_MS;
      Ticket ticket =
          new Ticket(
              lease.id,
              viewer.getSender().getTicketSubject(),
              demand.titleId(),
              source.session.incarnation,
              expiryMs,
              lease.window,
              0,
              0);
      Sender sender = source.getSender();
      Assignment assignment =
          PairRules.createAssignment(
                  viewer,
                  source,
                  source.findEndPiece(demand.titleId(), firstPiece),
                  authenticator.signTicket(sender, ticket))
              .withSchedule(
                  lease.window.isWhole() ? 0 : windows.getTransferMs(lease),
                  leadMs / 1_000,
                  firstPiece - demand.firstPiece());
      if (lease.findRelayLease() instanceof Lease relayLease) {
        ledger.completeNarrowing(relayLease, nowMs);
        ledger.renewLease(relayLease, nowMs);
        assignment = RelayTickets.routeAssignment(assignment, relayLease, authenticator, nowMs);
      }
      assignments.add(assignment);
    }
    return new SourceList(mapVersion, demand.titleId(), demand.firstPiece(), assignments);
  }

  /** Returns whether a heartbeat would now get a better peer, or else tries to claim one. */
  public boolean seekUpgrade(Member viewer, long nowMs) {
    for (Lease lease : viewer.account.leases) {
      if (lease.isForPlayback() && lease.source.isListable(nowMs) && seekUpgrade(lease, nowMs)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether a far better peer is free for a costly lease, or else tries to claim one. */
  private boolean seekUpgrade(Lease lease, long nowMs) {
    float score = ranker.scoreSource(lease.source);
    if (score <= Ranker.COSTLY_SCORE) {
      return false;
    }
    if (ranker.findPeer(score - UPGRADE_MARGIN) != null) {
      return true;
    }
    ranker.recordShortage(lease.source.isServer);
    claims.placeClaim(lease.viewer, score, nowMs);
    return false;
  }

  /** Returns 0 for a near peer, 1 for a distant one and 2 for a server. */
  private int findCostTier(Lease lease) {
    return lease.source.isServer ? 2 : ranker.isCostly(lease.source) ? 1 : 0;
  }

  /** Once the demand has reached its pieces, the lease is an ordinary one. */
  private static boolean isEarly(Lease lease, Demand demand) {
    return lease.role == Lease.Role.EARLY && lease.firstPiece > demand.firstPiece();
  }

  private static boolean isSelected(Lease lease, List<Lease> selected) {
    for (Lease other : selected) {
      if (other == lease || (other.id | Lease.RELAY_ID_BIT) == lease.id) {
        return true;
      }
    }
    return false;
  }

  private boolean isUsable(Lease lease) {
    Lease relayLease = lease.findRelayLease();
    return ranker.isRenewable(lease)
        && LeaseLedger.isRenewable(lease)
        && (relayLease == null || LeaseLedger.isRenewable(relayLease))
        && windows.countPieces(lease) > 0;
  }

  /** A viewer with a buffer waits for a source that is just ahead, as in a flash crowd. */
  private static boolean isAboutToHold(Member source, Demand demand) {
    return demand.pieceCount() == 0
        && source.watchedTitleId == demand.titleId()
        && source.hasPiece(demand.titleId(), demand.firstPiece() - 1);
  }
}
