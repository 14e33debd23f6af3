package com.sowatch.lab.check;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.HeldLease;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.RangeExtension;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Ticket;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Usage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Checks the lists that one viewer receives and its use of their leases, and times its requests.
 */
final class ListRecorder {
  private static final long NEVER = Long.MAX_VALUE;

  /** Longer than the interval between a viewer's heartbeats. */
  private static final int RETRY_TOLERANCE_MS = 6_000;

  private static final class Lease {
    long id;
    long sourceId;
    int shardId;
    long grantedMs;
    long expiryMs;
    long mapVersion;
    boolean isOutdated;

    void reset(Observation.LeaseGranted grant, long listMapVersion, boolean isListOutdated) {
      id = grant.leaseId();
      sourceId = grant.sourceId();
      shardId = grant.shardId();
      grantedMs = grant.timeMs();
      expiryMs = grant.firstSentMs() + Timing.LEASE_MS;
      mapVersion = listMapVersion;
      isOutdated = isListOutdated;
    }
  }

  private final ViewerRecorder viewer;
  private final PartitionRecorder partition;
  private final Measurements measurements;
  private final RecordList<Lease> leases = new RecordList<>(2, Lease::new);
  private long mapVersion;
  private long mapVersionServedMs;

  /** When the viewer first asked for the list that it is still waiting for. */
  private long requestedMs = NEVER;

  private long latestRequestActivityMs;

  /** A refused viewer that names no demand by this time no longer needs the list. */
  private long retryDeadlineMs = NEVER;

  ListRecorder(ViewerRecorder viewer) {
    this.viewer = viewer;
    partition = viewer.partition;
    measurements = viewer.measurements;
    mapVersion = partition.closedMapVersions.remove(viewer.id);
  }

  void onClosed(long nowMs) {
    if (mapVersion > 0 && nowMs < partition.settings.scoreEndMs()) {
      partition.closedMapVersions.put(viewer.id, mapVersion);
    }
  }

  void onExchangeBegun(Exchange exchange, long nowMs) {
    if (nowMs > retryDeadlineMs) {
      abandonRequest();
      retryDeadlineMs = NEVER;
    }
    if (exchange.purpose().isListRequest()) {
      requestedMs = Math.min(requestedMs, nowMs);
      latestRequestActivityMs = nowMs;
      retryDeadlineMs = NEVER;
    } else if (exchange.demand() != null) {
      retryDeadlineMs = Math.max(retryDeadlineMs, nowMs + RETRY_TOLERANCE_MS);
    }
    for (int i = leases.size() - 1; i >= 0; i--) {
      Lease lease = leases.get(i);
      if (lease.shardId == exchange.shardId() && !isHeld(lease.id, exchange.usage())) {
        leases.removeRecord(lease);
        long releasedMs =
            Math.max(
                lease.grantedMs,
                nowMs + partition.getHostLagMs() - partition.settings.getClockToleranceMs());
        partition.recordObservation(
            new Observation.LeaseReleased(releasedMs, lease.sourceId, viewer.id, lease.id));
      }
    }
  }

  void onAnswered(
      Exchange exchange, Reachability reachability, ShardLink link, Reply reply, long nowMs) {
    long firstSentMs = link.firstSentMs;
    Acknowledgement acknowledgement = reply.acknowledgement();
    if (acknowledgement != null) {
      recordAcknowledgement(exchange, firstSentMs, acknowledgement, nowMs);
    }
    if (reply.list() != null) {
      checkCoverage(exchange.demand(), reply.list(), reply.shardId(), nowMs);
      recordList(exchange, reachability, link, reply.list(), nowMs);
      partition.countList(reply.list().mapVersion(), nowMs);
      measurements.add(Metric.LIST_REQUESTS, nowMs, exchange.purpose().isListRequest() ? 1 : 0);
      endRequest(nowMs);
    } else if (!exchange.purpose().isListRequest()) {
      if (acknowledgement != null && !acknowledgement.extensions().isEmpty()) {
        endRequest(nowMs);
      }
    } else if (reply.refusal() != null) {
      retryDeadlineMs = nowMs + reply.refusal().retryAfterMs() + RETRY_TOLERANCE_MS;
      RefusalReason reason = reply.refusal().reason();
      recordRefusal(reason, exchange.purpose(), nowMs);
      // DEFERRED replaces NO_SOURCE while a server is unheard. Only a refresh has another cause.
      boolean lacksSource =
          reason == RefusalReason.NO_SOURCE
              || (reason == RefusalReason.DEFERRED && exchange.purpose() != Purpose.REFRESH);
      if (lacksSource && exchange.demand() != null) {
        measurements.noSourceCounts.merge(
            RefusalAudit.createKey(exchange.demand().titleId(), nowMs), 1L, Long::sum);
      }
    } else {
      viewer.recordViolation(
          Promise.LIVE_SOURCE,
          nowMs,
          "got neither a list nor a refusal from shard %d for %s"
              .formatted(reply.shardId(), exchange.demand()));
    }
  }

  /**
   * The viewer ignores the list, but a tracker still must not have issued it for a silent source.
   */
  void onStaleList(int shardId, SourceList list, int readDelayMs, long nowMs) {
    for (Assignment assignment : list.assignments()) {
      partition.recordObservation(
          new Observation.SourceListed(
              nowMs,
              assignment.sourceId(),
              shardId,
              viewer.id,
              0,
              list.titleId(),
              0,
              0,
              readDelayMs));
    }
  }

  /**
   * A request that the viewer abandons counts with the time for which it is known to have waited.
   */
  void abandonRequest() {
    if (latestRequestActivityMs > requestedMs) {
      endRequest(latestRequestActivityMs);
    }
    requestedMs = NEVER;
  }

  /** Checks that the viewer may use {@code ticket}, at the start or the end of a transfer. */
  void checkTicket(Ticket ticket, long sourceId, boolean isStart, long nowMs) {
    Lease lease = findLease(ticket.leaseId());
    if (lease == null || lease.sourceId != sourceId || nowMs >= lease.expiryMs) {
      // A transfer that is cancelled at the expiry ends a moment after it.
      if (isStart || lease == null) {
        viewer.recordViolation(
            Promise.SLOTS,
            nowMs,
            "uses lease %d of source %d, which it does not hold"
                .formatted(ticket.leaseId(), sourceId));
      }
    } else if (isStart && lease.isOutdated) {
      viewer.recordViolation(
          Promise.MAP_VERSION,
          nowMs,
          "uses a list of map version %d that arrived after one of version %d"
              .formatted(lease.mapVersion, mapVersion));
    }
  }

  private void recordAcknowledgement(
      Exchange exchange, long firstSentMs, Acknowledgement acknowledgement, long nowMs) {
    Demand demand = exchange.demand();
    List<RangeExtension> extensions = acknowledgement.extensions();
    for (int i = 0; i < extensions.size(); i++) {
      RangeExtension extension = extensions.get(i);
      Lease lease = findLease(extension.leaseId());
      if (lease != null && demand != null) {
        partition.recordObservation(
            new Observation.SourceListed(
                nowMs,
                lease.sourceId,
                exchange.shardId(),
                viewer.id,
                firstSentMs,
                demand.titleId(),
                demand.firstPiece(),
                extension.endPiece(),
                0));
      }
    }
    List<SourceFailure> failures = exchange.usage().failures();
    for (int i = 0; i < failures.size(); i++) {
      SourceFailure failure = failures.get(i);
      if (failure.kind() == FailureKind.CORRUPT) {
        partition.recordObservation(
            new Observation.CorruptionReported(
                nowMs, failure.sourceId(), exchange.shardId(), viewer.id));
      }
    }
  }

  private void checkCoverage(@Nullable Demand demand, SourceList list, int shardId, long nowMs) {
    boolean isCovered =
        demand != null
            && list.titleId() == demand.titleId()
            && list.firstPiece() <= demand.firstPiece();
    for (Assignment assignment : list.assignments()) {
      isCovered = isCovered && demand != null && assignment.endPiece() >= demand.getEndPiece();
    }
    // An assignment for later pieces covers nothing that was asked for.
    isCovered &= list.assignments().stream().anyMatch(other -> other.skippedPieceCount() == 0);
    if (!isCovered) {
      viewer.recordViolation(
          Promise.LIVE_SOURCE,
          nowMs,
          "got from shard %d a list of title %d from piece %d to %s, which does not cover %s"
              .formatted(
                  shardId,
                  list.titleId(),
                  list.firstPiece(),
                  list.assignments().stream().map(Assignment::endPiece).toList(),
                  demand));
    }
  }

  private void recordList(
      Exchange exchange, Reachability reachability, ShardLink link, SourceList list, long nowMs) {
    long firstSentMs = link.firstSentMs;
    boolean isOutdated = list.mapVersion() < mapVersion;
    if (list.mapVersion() > mapVersion) {
      mapVersion = list.mapVersion();
      mapVersionServedMs = nowMs;
    } else if (isOutdated && firstSentMs > mapVersionServedMs) {
      // If the exchanges overlapped, the shard could not know, and the viewer must drop the list.
      viewer.recordViolation(
          Promise.MAP_VERSION,
          nowMs,
          "got map version %d from shard %d, after version %d at %d ms"
              .formatted(list.mapVersion(), exchange.shardId(), mapVersion, mapVersionServedMs));
    }
    for (Assignment assignment : list.assignments()) {
      Relay relay = assignment.relay();
      // Both ends dial a relay over TCP, so the source may be of any class that uploads.
      recordGrant(
          assignment.sourceId(),
          assignment.ticket(),
          relay == null ? reachability : Reachability.OPEN,
          link,
          list.mapVersion(),
          nowMs);
      if (relay != null) {
        recordGrant(
            relay.relayId(),
            relay.ticket(),
            Reachability.UDP_BLOCKED,
            link,
            list.mapVersion(),
            nowMs);
        partition.recordObservation(
            new Observation.SourceListed(
                nowMs,
                relay.relayId(),
                exchange.shardId(),
                viewer.id,
                firstSentMs,
                list.titleId(),
                0,
                0,
                0));
      }
      partition.recordObservation(
          new Observation.SourceListed(
              nowMs,
              assignment.sourceId(),
              exchange.shardId(),
              viewer.id,
              firstSentMs,
              list.titleId(),
              list.firstPiece() + assignment.skippedPieceCount(),
              assignment.endPiece(),
              0));
    }
  }

  private void recordGrant(
      long sourceId,
      Ticket ticket,
      Reachability reachability,
      ShardLink link,
      long listMapVersion,
      long nowMs) {
    boolean isOutdated = listMapVersion < mapVersion;
    long leaseId = ticket.leaseId();
    var grant =
        new Observation.LeaseGranted(
            nowMs,
            sourceId,
            link.shardId,
            viewer.id,
            leaseId,
            link.firstSentMs,
            link.firstSentLagMs,
            partition.getClockLagMs(),
            reachability,
            ticket.window().getCells());
    Lease previous = findLease(leaseId);
    // Dropping an outdated renewal leaves the viewer with the lease of its earlier list.
    if (previous == null || !isOutdated) {
      if (previous != null) {
        leases.removeRecord(previous);
      }
      leases.appendRecord().reset(grant, listMapVersion, isOutdated);
      partition.recordObservation(grant);
    }
  }

  /** A redirect or a request for an echo costs latency, but is a step toward a list. */
  private void recordRefusal(RefusalReason reason, Purpose purpose, long nowMs) {
    latestRequestActivityMs = nowMs;
    if (reason == RefusalReason.WRONG_SHARD || reason == RefusalReason.ECHO_REQUIRED) {
      return;
    }
    measurements.add(Metric.LIST_REQUESTS, nowMs, 1);
    if (reason == RefusalReason.DEFERRED && purpose == Purpose.REFRESH && hasUsableLease(nowMs)) {
      measurements.add(Metric.DEFERRED_LIST_REQUESTS, nowMs, 1);
      requestedMs = NEVER;
    } else {
      measurements.add(Metric.REFUSED_LIST_REQUESTS, nowMs, 1);
      measurements.add(measurements.getSeries(Measurements.REFUSAL_PREFIX + reason), nowMs, 1);
    }
  }

  private void endRequest(long nowMs) {
    if (requestedMs != NEVER) {
      measurements.recordListLatency(requestedMs, nowMs);
      requestedMs = NEVER;
    }
  }

  private boolean hasUsableLease(long nowMs) {
    for (int i = 0; i < leases.size(); i++) {
      if (nowMs < leases.get(i).expiryMs) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Lease findLease(long leaseId) {
    for (int i = 0; i < leases.size(); i++) {
      if (leases.get(i).id == leaseId) {
        return leases.get(i);
      }
    }
    return null;
  }

  private static boolean isHeld(long leaseId, Usage usage) {
    List<HeldLease> held = usage.leases();
    for (int i = 0; i < held.size(); i++) {
      if (held.get(i).leaseId() == leaseId) {
        return true;
      }
    }
    return false;
  }
}
