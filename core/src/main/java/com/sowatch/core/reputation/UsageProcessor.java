package com.sowatch.core.reputation;

import com.sowatch.core.ShardObserver;
import com.sowatch.core.index.Locator;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.Lease;
import com.sowatch.core.lease.LeaseLedger;
import com.sowatch.core.member.Member;
import com.sowatch.core.member.MemberRegistry;
import com.sowatch.core.reachability.FailedPairs;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.Usage;
import java.util.Arrays;

/** Turns what a viewer reports about its sources into reputations, bans and metrics. */
public final class UsageProcessor {
  /** More than one lease delivers between two exchanges. */
  private static final int MAX_DELIVERED_KIBIBYTES = 1 << 20;

  private final MemberRegistry members;
  private final LeaseLedger ledger;
  private final SwarmRegistry swarms;
  private final Locator locator;
  private final ShardObserver observer;

  public UsageProcessor(
      MemberRegistry members,
      LeaseLedger ledger,
      SwarmRegistry swarms,
      Locator locator,
      ShardObserver observer) {
    this.members = members;
    this.ledger = ledger;
    this.swarms = swarms;
    this.locator = locator;
    this.observer = observer;
  }

  /** Call before the leases that {@code usage} omits are released. */
  public void processUsage(Member viewer, Usage usage, long nowMs) {
    for (Lease lease : viewer.account.leases) {
      int kibibytes =
          Math.min(LeaseLedger.findDeliveredKibibytes(usage, lease), MAX_DELIVERED_KIBIBYTES);
      if (kibibytes > 0 && lease.isOnRelay()) {
        lease.source.relay.recordDelivery();
      } else if (kibibytes > 0 && lease.source.session.sender != null) {
        recordDelivery(viewer, lease.source, kibibytes * 1_024L, usage, nowMs);
      }
    }
    for (SourceFailure failure : usage.failures()) {
      Member source = members.findMember(failure.sourceId());
      if (source != null && source != viewer && wasAssigned(viewer, source, nowMs)) {
        recordFailure(viewer, source, failure.kind(), nowMs);
        members.logFailures(source, nowMs);
      } else if (source != null
          && failure.kind() == FailureKind.CORRUPT
          && source.record.mayHaveEndedLeaseOf(viewer.peerId)) {
        members.recordCorruption(source, viewer, false);
        swarms.updateIndexes(source, nowMs);
      }
    }
    observer.onUsage(usage);
  }

  private void recordDelivery(
      Member viewer, Member source, long byteCount, Usage usage, long nowMs) {
    if (!source.isServer) {
      FailedPairs.recordSuccess(viewer, source);
    }
    if (usage.failures().isEmpty()) {
      if (source.reputation != null) {
        source.reputation.recordSuccess(nowMs);
      }
      if (source.index.site != null) {
        source.index.site.reputation.recordSuccess(nowMs);
      }
      if (viewer.accuserHistory != null) {
        boolean isTimely = usage.pieceCount() > 0 && usage.latePieceCount() == 0;
        Member slowSource = viewer.accuserHistory.recordDelivery(source, isTimely, nowMs);
        if (slowSource != null && members.findMember(slowSource.peerId) == slowSource) {
          blameSource(viewer, slowSource, FailureKind.SLOW, nowMs);
          members.logFailures(slowSource, nowMs);
        }
      }
    }
    observer.onDelivery(
        locator.getTopology(),
        locator.locateMember(source),
        locator.locateMember(viewer),
        source.isServer,
        byteCount);
  }

  /** A source that was abandoned earlier can still turn out to have sent corrupt bytes. */
  private static boolean wasAssigned(Member viewer, Member source, long nowMs) {
    return viewer.isAvoiding(source, nowMs)
        || source.record.hasEndedLeaseOf(viewer.peerId)
        || Arrays.stream(viewer.account.leases).anyMatch(lease -> lease.source == source);
  }

  private void recordFailure(Member viewer, Member source, FailureKind kind, long nowMs) {
    if (viewer.avoidedSources == null) {
      viewer.avoidedSources = new AvoidedSources();
    }
    viewer.avoidedSources.addSource(source, kind, nowMs);
    for (Lease lease : viewer.account.leases) {
      if (lease.source == source) {
        ledger.setRetired(lease, true);
        if (lease.isOnRelay()) {
          source.relay.recordFailure(viewer.peerId, nowMs);
        }
      }
    }
    if (kind == FailureKind.NO_PATH) {
      if (!source.isServer && FailedPairs.recordFailure(viewer, source, nowMs)) {
        blameSource(viewer, source, kind, nowMs);
      }
      return;
    }
    if (viewer.accuserHistory == null) {
      viewer.accuserHistory = new AccuserHistory();
    }
    if (viewer.accuserHistory.recordFailure(source, kind, nowMs)) {
      blameSource(viewer, source, kind, nowMs);
    }
  }

  private void blameSource(Member viewer, Member source, FailureKind kind, long nowMs) {
    if (source.reputation == null) {
      source.reputation = new Reputation();
    }
    source.reputation.recordFailure(viewer.peerId, nowMs);
    if (source.index.site != null) {
      source.index.site.reputation.recordFailure(viewer.peerId, nowMs);
    } else if (kind == FailureKind.CORRUPT && !source.isServer) {
      members.recordCorruption(source, viewer, true);
    } else if (kind == FailureKind.UNREACHABLE) {
      // One viewer proves nothing, but if the peer also misses a heartbeat, it has probably left.
      source.supply.listableUntilMs =
          Math.min(source.supply.listableUntilMs, source.supply.heartbeatDueMs);
    }
    swarms.updateIndexes(source, nowMs);
  }
}
