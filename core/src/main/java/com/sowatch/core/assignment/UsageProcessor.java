package com.sowatch.core.assignment;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.ReceivedReport;
import com.sowatch.core.ShardObserver;
import com.sowatch.core.index.Indexes;
import com.sowatch.core.index.Locator;
import com.sowatch.core.index.ServerIndex;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.Leases;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.Members;
import com.sowatch.core.member.Sessions;
import com.sowatch.core.member.Supplies;
import com.sowatch.core.reachability.FailedPairs;
import com.sowatch.core.reachability.PairRules;
import com.sowatch.core.reachability.Relays;
import com.sowatch.core.reputation.FailureRecords;
import com.sowatch.core.reputation.LeaseHistories;
import com.sowatch.core.reputation.Reputations;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.ViewingReport;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Turns what a viewer reports about its sources into reputations, bans and metrics. */
public final class UsageProcessor {
  /** More than one lease delivers between two exchanges. */
  private static final int MAX_DELIVERED_KIBIBYTES = 1 << 20;

  private final Relays relays;
  private final Members members;
  private final Sessions sessions;
  private final Holdings holdings;
  private final Supplies supplies;
  private final FailedPairs failedPairs;
  private final PairRules pairRules;
  private final Reputations reputations;
  private final FailureRecords failureRecords;
  private final LeaseHistories histories;
  private final Leases leases;
  private final Locator locator;
  private final SwarmRegistry swarms;
  private final ServerIndex servers;
  private final LeaseLedger ledger;
  private final ShardObserver observer;
  private final List<ReceivedReport> receivedReports = new ArrayList<>();

  public UsageProcessor(
      MemberTables tables, Indexes indexes, LeaseLedger ledger, ShardObserver observer) {
    relays = tables.relays;
    members = tables.members;
    sessions = tables.sessions;
    holdings = tables.holdings;
    supplies = tables.supplies;
    failedPairs = tables.failedPairs;
    pairRules = tables.pairRules;
    reputations = tables.reputations;
    failureRecords = tables.failureRecords;
    histories = tables.histories;
    leases = tables.leases;
    locator = indexes.locator();
    swarms = indexes.swarms();
    servers = indexes.servers();
    this.ledger = ledger;
    this.observer = observer;
  }

  /** Call before the leases that {@code usage} omits are released. */
  public void processUsage(int viewer, Usage usage, long nowMs) {
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      int kibibytes = LeaseLedger.findDeliveredKibibytes(usage, leases.getId(lease));
      int source = leases.getSource(lease);
      if (kibibytes > 0 && leases.isOnRelay(lease)) {
        relays.recordDelivery(source);
      } else if (kibibytes > 0 && sessions.isHeard(source)) {
        long byteCount = Math.min(kibibytes, MAX_DELIVERED_KIBIBYTES) * 1_024L;
        recordDelivery(viewer, source, byteCount, usage, nowMs);
      }
    }
    for (int i = 0; i < usage.failures().size(); i++) {
      SourceFailure failure = usage.failures().get(i);
      int source = members.findMember(failure.sourceId());
      if (source != NONE && source != viewer && wasAssigned(viewer, source, nowMs)) {
        recordFailure(viewer, source, failure.kind(), nowMs);
        failureRecords.writeRecord(source, nowMs);
      } else if (source != NONE
          && failure.kind() == FailureKind.CORRUPT
          && histories.mayHaveEndedLease(source, viewer)) {
        recordCorruption(viewer, source, false);
        swarms.updateIndexes(source, nowMs);
      } else if (source != NONE
          && failure.kind() == FailureKind.NO_PATH
          && !members.isServer(source)) {
        // The pair has failed in another shard. Without a lease here, only this viewer is affected.
        reputations.avoidCarriedPair(viewer, source, nowMs);
      }
    }
    observer.onUsage(usage);
  }

  /**
   * Collects the reports that no exchange up to {@code acceptedSequence} has had. Only the leader
   * that the viewer echoes, and that still has its session, takes one as certainly new.
   *
   * @param withdrawnTitleIds a refusal may have counted a report of those
   */
  public void processViewingReports(
      int viewer,
      Exchange exchange,
      long acceptedSequence,
      long term,
      Set<Integer> withdrawnTitleIds) {
    boolean isSessionNew = acceptedSequence == 0 || exchange.echo().term() != term;
    List<ViewingReport> reports = exchange.usage().viewingReports();
    for (int i = 0; i < reports.size(); i++) {
      ViewingReport report = reports.get(i);
      long firstSequence = report.firstSequence();
      if ((firstSequence == 0 ? exchange.sequence() : firstSequence) > acceptedSequence) {
        receivedReports.add(
            new ReceivedReport(
                ReceivedReport.computeId(members.getPeerId(viewer), exchange, report),
                locator.getTopology(),
                locator.locateMember(viewer),
                swarms.isInCohort(viewer),
                report,
                isSessionNew
                    || report.isMoved()
                    || (!withdrawnTitleIds.isEmpty()
                        && withdrawnTitleIds.contains(report.titleId()))));
      }
    }
  }

  /** Returns the reports that were collected since the previous call. */
  public List<ReceivedReport> takeReports() {
    List<ReceivedReport> reports = List.copyOf(receivedReports);
    receivedReports.clear();
    return reports;
  }

  private void recordDelivery(int viewer, int source, long byteCount, Usage usage, long nowMs) {
    if (!members.isServer(source)) {
      failedPairs.recordSuccess(viewer, source);
    }
    if (usage.failures().isEmpty()) {
      reputations.recordSuccess(source, nowMs);
      ServerIndex.Site site = servers.findSite(source);
      if (site != null) {
        site.reputation.recordSuccess(nowMs);
      }
      boolean isTimely = usage.pieceCount() > 0 && usage.latePieceCount() == 0;
      int slowSource = reputations.recordDelivery(viewer, source, isTimely, nowMs);
      if (slowSource != NONE) {
        blameSource(viewer, slowSource, FailureKind.SLOW, nowMs);
        failureRecords.writeRecord(slowSource, nowMs);
      }
    }
    observer.onDelivery(
        locator.getTopology(),
        locator.locateMember(source),
        locator.locateMember(viewer),
        swarms.isInCohort(viewer),
        members.getWatchedTitleId(viewer),
        members.isServer(source),
        byteCount);
  }

  /** A source that was abandoned earlier can still turn out to have sent corrupt bytes. */
  private boolean wasAssigned(int viewer, int source, long nowMs) {
    return reputations.isAvoidingAssigned(viewer, source, nowMs)
        || leases.hasLease(viewer, source)
        || histories.hasEndedLease(source, viewer);
  }

  private void recordFailure(int viewer, int source, FailureKind kind, long nowMs) {
    reputations.avoidSource(viewer, source, kind, nowMs);
    for (int lease = leases.getFirst(viewer); lease != NONE; lease = leases.getNext(lease)) {
      if (leases.getSource(lease) == source) {
        ledger.setRetired(lease, true);
        if (leases.isOnRelay(lease)) {
          relays.recordFailure(source, members.getPeerId(viewer), nowMs);
        }
      }
    }
    boolean isCounted =
        kind == FailureKind.NO_PATH
            ? !members.isServer(source) && pairRules.recordFailure(viewer, source, nowMs)
            : reputations.recordReport(viewer, source, kind, nowMs);
    if (isCounted) {
      blameSource(viewer, source, kind, nowMs);
    }
  }

  private void blameSource(int viewer, int source, FailureKind kind, long nowMs) {
    reputations.recordFailure(source, viewer, nowMs);
    ServerIndex.Site site = servers.findSite(source);
    if (site != null) {
      site.reputation.recordFailure(members.getPeerId(viewer), nowMs);
    } else if (kind == FailureKind.CORRUPT && !members.isServer(source)) {
      recordCorruption(viewer, source, true);
    } else if (kind == FailureKind.UNREACHABLE) {
      // One viewer proves nothing, but if the peer also misses a heartbeat, it has probably left.
      supplies.shortenListing(source, supplies.getHeartbeatDueMs(source));
    }
    swarms.updateIndexes(source, nowMs);
  }

  private void recordCorruption(int viewer, int peer, boolean isLeaseProven) {
    if (histories.recordCorruption(peer, viewer, isLeaseProven)) {
      holdings.banPeer(peer);
    }
  }
}
