package com.sowatch.core.lease;

import com.sowatch.core.Authenticator;
import com.sowatch.core.Sender;
import com.sowatch.core.index.Swarm;
import com.sowatch.core.member.Member;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.core.reachability.PairRules;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.RangeExtension;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which leases a viewer keeps, replaces and gains, and writes them as a list. */
public final class Assigner {
  /** How much better a new source must score to replace a working one. */
  private static final float SWITCH_MARGIN = 0.1f;

  /** The same between two refreshes, where a switch costs an extra list. */
  private static final float UPGRADE_MARGIN = 0.4f;

  /** Bounds the slots that one viewer can tie up, across its restarts too. */
  private static final int MAX_LEASES_PER_VIEWER = 2 * Limits.MAX_HELD_LEASE_COUNT;

  private final Ranker ranker;
  private final LeaseLedger ledger;
  private final ClaimBroker claims;
  private final Authenticator authenticator;

  public Assigner(
      Ranker ranker, LeaseLedger ledger, ClaimBroker claims, Authenticator authenticator) {
    this.claims = claims;
    this.ranker = ranker;
    this.ledger = ledger;
    this.authenticator = authenticator;
  }

  /**
   * Returns the ranges of the viewer's current leases if they still meet its demand, or null if it
   * needs a new list. This is the whole cost of most heartbeats.
   */
  public @Nullable List<RangeExtension> extendLeases(Member viewer, Demand demand, long nowMs) {
    List<RangeExtension> extensions = new ArrayList<>(demand.slotCount());
    for (Lease lease : viewer.account.leases) {
      if (lease.isOfCurrentIncarnation() && !lease.isRetired) {
        // A lease from this very exchange means that its reply was lost.
        if (lease.source.isServer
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
      }
    }
    return extensions.size() == demand.slotCount() ? extensions : null;
  }

  /**
   * Returns the leases for a new list, granting new ones as needed. The result is empty if no
   * source is available.
   *
   * @param isReranking whether working sources may be replaced by better ones; costly ones always
   *     may be
   */
  public List<Lease> selectLeases(
      Member viewer, Demand demand, Swarm swarm, boolean isReranking, long nowMs) {
    List<Lease> selected = new ArrayList<>(demand.slotCount());
    for (Lease lease : viewer.account.leases) {
      if (lease.isOfCurrentIncarnation()
          && isUsable(lease)
          && !viewer.isAvoiding(lease.source, nowMs)
          && ranker.findEndPiece(lease.source) >= demand.getEndPiece()) {
        selected.add(lease);
      }
    }
    if (selected.size() > 1) {
      selected.sort(Comparator.comparingDouble(lease -> ranker.scoreSource(lease.source)));
      selected.subList(Math.min(selected.size(), demand.slotCount()), selected.size()).clear();
    }
    for (int i = selected.size() - 1; i >= 0 && !demand.isUrgent(); i--) {
      Lease lease = selected.get(i);
      if ((isReranking
              || lease.source.isServer
              || ranker.scoreSource(lease.source) > Ranker.COSTLY_SCORE
              || ClaimBroker.isRerankingDue(lease, nowMs))
          && lease.grantedSequence < viewer.session.lastSequence
          && viewer.account.leases.length < MAX_LEASES_PER_VIEWER) {
        selected.set(i, improveLease(lease, isReranking, nowMs));
      }
    }
    while (selected.size() < demand.slotCount()
        && viewer.account.leases.length < MAX_LEASES_PER_VIEWER) {
      Member source = demand.isUrgent() ? ranker.findServer(Float.POSITIVE_INFINITY) : null;
      source = source == null ? ranker.findSource(Float.POSITIVE_INFINITY) : source;
      if (source == null) {
        break;
      }
      selected.add(grantLease(source, viewer, nowMs));
    }
    if (!demand.isUrgent() && (selected.isEmpty() || selected.getLast().source.isServer)) {
      if (!selected.isEmpty()
          && swarm.trySendAhead(demand.firstPiece(), viewer.supply.budget, nowMs)) {
        ClaimBroker.sendAhead(viewer, nowMs);
      }
      ranker.recordShortage(true);
    } else if (!demand.isUrgent()
        && ranker.scoreSource(selected.getLast().source) > Ranker.COSTLY_SCORE) {
      ranker.recordShortage(false);
    }
    return selected;
  }

  /** Returns whether the viewer's last list already names exactly {@code selected}, all servers. */
  public static boolean isUnchanged(Member viewer, List<Lease> selected) {
    for (Lease lease : viewer.account.leases) {
      boolean isListed = !lease.isRetired && lease.grantedSequence < viewer.session.lastSequence;
      if (lease.isOfCurrentIncarnation()
          && selected.contains(lease) != (isListed && lease.source.isServer)) {
        return false;
      }
    }
    return true;
  }

  /** Renews {@code selected}, retires the viewer's other leases, and returns the list. */
  public SourceList issueList(
      Member viewer, Demand demand, List<Lease> selected, long mapVersion, long nowMs) {
    for (Lease lease : viewer.account.leases) {
      LeaseLedger.setRetired(lease, true);
    }
    List<Assignment> assignments = new ArrayList<>(selected.size());
    for (Lease lease : selected) {
      LeaseLedger.renewLease(lease, nowMs);
      Member source = lease.source;
      long expiryMs = nowMs + source.supply.clockOffsetMs + Timing.LEASE_MS;
      Ticket ticket =
          new Ticket(
              lease.id,
              viewer.peerId,
              demand.titleId(),
              source.session.incarnation,
              expiryMs,
              0,
              0);
      Sender sender = source.getSender();
      assignments.add(
          PairRules.createAssignment(
              viewer,
              source,
              ranker.findEndPiece(source),
              authenticator.signTicket(sender, ticket)));
    }
    return new SourceList(mapVersion, demand.titleId(), demand.firstPiece(), assignments);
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
    ranker.recordShortage(false);
    claims.placeClaim(lease.viewer, score, nowMs);
    return false;
  }

  /** Returns a new lease on a better source; or else {@code lease}, after trying to claim one. */
  private Lease improveLease(Lease lease, boolean isReranking, long nowMs) {
    Member source = lease.source;
    float score = ranker.scoreSource(source);
    Member alternative;
    if (source.isServer) {
      alternative =
          isReranking ? ranker.findSource(score) : ranker.findPeer(Float.POSITIVE_INFINITY);
    } else {
      // A viewer with a near server can yield its peer to one whose servers are all distant.
      alternative = ranker.findSource(Float.POSITIVE_INFINITY);
    }
    float loss =
        alternative == null || alternative == source
            ? Float.POSITIVE_INFINITY
            : ranker.scoreSource(alternative) - score;
    if (alternative != null && loss < ClaimBroker.getBid(lease, nowMs) - SWITCH_MARGIN) {
      return grantLease(alternative, lease.viewer, nowMs);
    }
    if (!source.isServer) {
      claims.setPrice(lease, loss, nowMs);
    }
    claims.placeClaim(lease.viewer, score, nowMs);
    return lease;
  }

  private Lease grantLease(Member source, Member viewer, long nowMs) {
    ClaimBroker.withdrawClaim(viewer);
    source.supply.recentDemand++;
    Lease lease = ledger.grantLease(source, viewer, nowMs);
    lease.isCostly = ranker.scoreSource(source) > Ranker.COSTLY_SCORE;
    return lease;
  }

  private boolean isUsable(Lease lease) {
    return ranker.isRenewable(lease.source) && LeaseLedger.isRenewable(lease);
  }

  /** A viewer with a buffer waits for a source that is just ahead, as in a flash crowd. */
  private static boolean isAboutToHold(Member source, Demand demand) {
    return demand.pieceCount() == 0
        && source.watchedTitleId == demand.titleId()
        && source.hasPiece(demand.titleId(), demand.firstPiece() - 1);
  }
}
