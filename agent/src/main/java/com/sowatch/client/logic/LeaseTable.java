package com.sowatch.client.logic;

import com.sowatch.protocol.Acknowledgement;
import com.sowatch.protocol.Assignment;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.HeldLease;
import com.sowatch.protocol.LeaseWindow;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.RangeExtension;
import com.sowatch.protocol.Relay;
import com.sowatch.protocol.SourceFailure;
import com.sowatch.protocol.SourceList;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.ViewingReport;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The assignments that a viewer holds. */
final class LeaseTable implements SourceSelector {

  /** A due piece waits this long, and the guard, for a window before it asks for another. */
  private static final int MAX_WINDOW_WAIT_MS = Cadence.START_TOLERANCE_MS + LeaseWindow.CELL_MS;

  /** A list that takes longer than a reply may is not just delayed by a lost datagram. */
  private static final int LIST_TIMEOUT_MS = Timing.REPLY_TIMEOUT_MS;

  /** A piece that is further ahead can wait for a scheduled exchange to find its source. */
  static final int COVERAGE_HORIZON_MS = 12_000;

  final PathTable paths;
  final WindowTiming timing = new WindowTiming();

  private final List<LeasedSource> leases = new ArrayList<>(2);

  /** Leases that were given up with bytes that are yet to be reported. */
  private final List<LeasedSource> releasedLeases = new ArrayList<>(0);

  private final FailureReports failures = new FailureReports();

  // The first piece, in the current poll, that needs a source and that no lease can serve.
  private int blockedPiece = -1;
  private boolean isBlockedPieceCritical;

  /** In the current poll, a piece that is due soon was in no lease's range. */
  private boolean hasUncoveredPiece;

  private int discardCount;
  private boolean isStartDirect = true;
  private boolean hasStartedDirectly;
  private long missedSourceId = Long.MIN_VALUE;
  private long latestMissMs = Long.MIN_VALUE;

  /** When, in the current poll, a lease first becomes usable for a piece that it was refused. */
  private long retryMs = Long.MAX_VALUE;

  /** A source was discarded, and no list has replaced it yet. */
  private boolean isReplacementNeeded;

  /** Runs from when a due piece has no lease until the next list, across pieces and reads. */
  private long listTimeoutMs = Long.MAX_VALUE;

  /** Until then, pieces without a lease come from an origin. */
  private long originEndMs = Long.MIN_VALUE;

  private boolean hasOnlyOrigins;
  private boolean isServersOnly;
  private boolean isOriginAdvised;

  LeaseTable(PathTable paths) {
    this.paths = paths;
  }

  @Override
  public @Nullable Source acquireSource(
      int titleId, int piece, Urgency urgency, long playbackTimeMs, long nowMs) {
    LeasedSource best = null;
    boolean isCovered = false;
    boolean isInRange = false;
    long latestMs = Math.max(nowMs, playbackTimeMs + MAX_WINDOW_WAIT_MS + timing.getGuardMs());
    for (LeasedSource lease : leases) {
      if (lease.canServe(titleId, piece, nowMs)) {
        long startMs = lease.schedule.findStartMs(playbackTimeMs, timing, nowMs);
        isInRange = true;
        isCovered |= startMs <= latestMs;
        // A piece that is not due can wait for the peer that replaces a server.
        boolean isUsable =
            lease.isReady()
                && !(lease.isReplaced && lease.isServer() && urgency.compareTo(Urgency.DUE) < 0);
        if (startMs > nowMs) {
          retryMs = Math.min(retryMs, startMs);
        } else if (isUsable
            && !lease.isBusy
            && (best == null || isPreferred(lease, best, urgency))) {
          best = lease;
        }
      }
    }
    // Where a list would have a server as the bridge to a peer's window, it has nothing.
    isOriginAdvised =
        isInRange
            ? hasOnlyOrigins && !isCovered && !isReplacementNeeded && urgency == Urgency.DUE
            : nowMs < originEndMs;
    hasUncoveredPiece |=
        !isInRange && !isOriginAdvised && playbackTimeMs < nowMs + COVERAGE_HORIZON_MS;
    if (best != null) {
      best.isBusy = true;
    } else if ((urgency == Urgency.DUE || urgency == Urgency.CRITICAL)
        && !isOriginAdvised
        && blockedPiece < 0
        && (!isCovered || isReplacementNeeded)) {
      blockedPiece = piece;
      listTimeoutMs = Math.min(listTimeoutMs, nowMs + LIST_TIMEOUT_MS);
      isBlockedPieceCritical = urgency == Urgency.CRITICAL;
    }
    return best;
  }

  @Override
  public long findListTimeoutMs(int titleId, int piece, long nowMs) {
    boolean isCovered = leases.stream().anyMatch(lease -> lease.canServe(titleId, piece, nowMs));
    return isCovered ? Long.MAX_VALUE : listTimeoutMs;
  }

  /** A shard gives its cheaper sources the longer leads. */
  private static boolean isPreferred(LeasedSource lease, LeasedSource other, Urgency urgency) {
    return lease.isServer() == other.isServer()
        ? lease.schedule.getLeadMs() > other.schedule.getLeadMs()
        : lease.isServer() == (urgency == Urgency.CRITICAL);
  }

  @Override
  public int getLeadMs() {
    int leadMs = Assignment.DEFAULT_LEAD_MS;
    for (LeasedSource lease : leases) {
      leadMs = Math.max(leadMs, lease.schedule.getHorizonMs(timing));
    }
    return leadMs;
  }

  @Override
  public boolean needsPrefetches() {
    return leases.stream().anyMatch(lease -> !lease.isServer() || lease.schedule.hasLongLead());
  }

  @Override
  public int findEarlyPiece() {
    for (LeasedSource lease : leases) {
      if (lease.isEarly() && !lease.isDropped && !lease.isBusy) {
        return lease.firstPiece;
      }
    }
    return -1;
  }

  @Override
  public int getSourceCount() {
    int sourceCount = 0;
    for (LeasedSource lease : leases) {
      sourceCount += lease.isDropped ? 0 : 1;
    }
    return sourceCount;
  }

  List<LeasedSource> getLeases() {
    return leases;
  }

  boolean isReplacementNeeded() {
    return isReplacementNeeded;
  }

  @Override
  public boolean handleWindowMiss(Transfer transfer, FailureKind failure, long nowMs) {
    LeasedSource missed = (LeasedSource) transfer.getSource();
    if (failure == FailureKind.REFUSED
        && missed.schedule.tryPostpone(transfer.startedMs, timing, nowMs)) {
      return true;
    }
    // A second miss in a row is more likely the source's fault, unless transfers shared the
    // downlink.
    boolean wasShared =
        transfer.startedMs < latestMissMs
            || leases.stream().anyMatch(lease -> lease != missed && lease.isBusy);
    if (failure == FailureKind.CORRUPT
        || !missed.schedule.isNearEnd(transfer, nowMs)
        || (missed.getSourceId() == missedSourceId && !wasShared)) {
      return false;
    }
    missedSourceId = missed.getSourceId();
    latestMissMs = nowMs;
    timing.recordOverrun();
    requestSources();
    dropLeases(lease -> lease == missed);
    return true;
  }

  @Override
  public boolean isOriginAdvised() {
    return isOriginAdvised;
  }

  void setHasOnlyOrigins(boolean newHasOnlyOrigins) {
    hasOnlyOrigins = newHasOnlyOrigins;
  }

  void setServersOnly(boolean isNowServersOnly) {
    isServersOnly = isNowServersOnly;
    if (isServersOnly && leases.stream().anyMatch(lease -> !lease.isServer())) {
      requestSources();
      dropLeases(lease -> !lease.isServer());
    }
  }

  void setOriginEndMs(long endMs) {
    originEndMs = endMs;
  }

  @Override
  public boolean isStartDirect() {
    return isStartDirect;
  }

  @Override
  public void onDirectStart() {
    hasStartedDirectly = true;
  }

  /** Returns whether a first piece has gone to a server since the previous call. */
  boolean takeDirectStart() {
    boolean hadStarted = hasStartedDirectly;
    hasStartedDirectly = false;
    return hadStarted;
  }

  void setStartDirect(boolean newIsStartDirect) {
    isStartDirect = newIsStartDirect;
  }

  @Override
  public void releaseSource(Source source, int deliveredBytes, long nowMs) {
    LeasedSource lease = (LeasedSource) source;
    lease.isBusy = false;
    lease.deliveredBytes += deliveredBytes;
    lease.hasDelivered |= deliveredBytes > 0;
    dropLeases(ignored -> false);
  }

  @Override
  public void discardSource(Source source, @Nullable FailureKind failure, long nowMs) {
    requestSources();
    Relay relay = source.getRelay();
    if (relay != null && failure != FailureKind.CORRUPT) {
      dropLeases(lease -> lease == source);
      if (failure != null) {
        failures.addCircuitFailure(
            ((LeasedSource) source).shardId, source.getSourceId(), relay, nowMs);
      }
      return;
    }
    dropLeases(lease -> lease.getSourceId() == source.getSourceId());
    if (failure != null) {
      confirmFailure(source, failure, nowMs);
    }
  }

  @Override
  public void confirmFailure(Source source, FailureKind failure, long nowMs) {
    // Encryption is end to end, so only the source can have sent corrupt bytes.
    if (source.getRelay() == null || failure == FailureKind.CORRUPT) {
      failures.addFailure(((LeasedSource) source).shardId, source.getSourceId(), failure, nowMs);
    }
  }

  @Override
  public void requestSources() {
    discardCount++;
    isReplacementNeeded = true;
  }

  void beginPoll() {
    retryMs = Long.MAX_VALUE;
    blockedPiece = -1;
    isBlockedPieceCritical = false;
    hasUncoveredPiece = false;
  }

  /** Returns whether the viewer has a need or a report that its shard cannot foresee. */
  boolean hasNews(int shardId) {
    return hasUncoveredPiece || !getFailures(shardId).isEmpty();
  }

  /** Returns the first due piece that no lease could serve since the last clearing, or -1. */
  int getBlockedPiece() {
    return blockedPiece;
  }

  long getRetryMs() {
    return retryMs;
  }

  boolean isBlockedPieceCritical() {
    return isBlockedPieceCritical;
  }

  /** Returns a number that changes with each discarded source. */
  int getDiscardCount() {
    return discardCount;
  }

  /** Adopts a list. Its leases count from {@code firstSentMs}, which precedes their grant. */
  void applyList(int shardId, SourceList list, long firstSentMs, long nowMs) {
    boolean hasPeer = false;
    originEndMs = Long.MIN_VALUE;
    listTimeoutMs = Long.MAX_VALUE;
    isReplacementNeeded = false;
    List<LeasedSource> listed = new ArrayList<>(list.assignments().size());
    for (Assignment assignment : list.assignments()) {
      if (failures.containsSourceOrRelay(shardId, assignment)
          || (isServersOnly && !assignment.isServer())) {
        isReplacementNeeded = true;
        continue;
      }
      LeasedSource lease = findLease(shardId, assignment.ticket().leaseId());
      if (lease == null) {
        lease = new LeasedSource(shardId, assignment);
        leases.add(lease);
      }
      lease.assignment = assignment;
      lease.schedule.update(assignment, timing, firstSentMs, nowMs);
      lease.setRange(
          list.firstPiece() + assignment.skippedPieceCount(), assignment.endPiece(), firstSentMs);
      lease.expiryMs = firstSentMs + Timing.LEASE_MS;
      lease.isDropped = false;
      lease.isReplaced = false;
      connectLease(lease, nowMs);
      listed.add(lease);
      hasPeer |= !assignment.isServer();
    }
    // After a move, the former shard's peers remain better than the new shard's servers.
    boolean keepsFormerPeers = !hasPeer;
    for (LeasedSource lease : leases) {
      lease.isReplaced |=
          !listed.contains(lease)
              && (lease.shardId == shardId || lease.isServer() || !keepsFormerPeers);
    }
    boolean isListReady = listed.stream().allMatch(LeasedSource::isReady);
    dropLeases(lease -> lease.isReplaced && (isListReady || !lease.isReady()));
    // Transfers under replaced leases can leave no room in an exchange for all the new ones.
    if (2 * leases.size() > Limits.MAX_HELD_LEASE_COUNT) {
      int excessCount =
          leases.stream()
                  .filter(lease -> lease.shardId == shardId)
                  .mapToInt(LeasedSource::getLeaseCount)
                  .sum()
              - Limits.MAX_HELD_LEASE_COUNT;
      List<LeasedSource> excess =
          leases.stream()
              .filter(lease -> lease.shardId == shardId && !lease.isBusy)
              .limit(Math.max(0, excessCount))
              .toList();
      dropLeases(excess::contains);
    }
  }

  /** A renewed lease keeps its path, unless the source has moved or restarted. */
  private void connectLease(LeasedSource lease, long nowMs) {
    if (!lease.isServer() && (lease.connector == null || !lease.isBusy)) {
      PeerConnector connector = paths.retainConnector(lease.assignment, nowMs);
      disconnectLease(lease);
      lease.connector = connector;
    } else if (lease.getRelay() != null
        && lease.connector != null
        && lease.connector.canCarry(lease.assignment)) {
      lease.connector.setAssignment(lease.assignment);
    }
  }

  private void disconnectLease(LeasedSource lease) {
    if (lease.connector != null) {
      paths.releaseConnector(lease.connector);
      lease.connector = null;
    }
  }

  /** Gives up the leases whose paths have failed, and those whose replacements have opened. */
  void updatePaths(long nowMs) {
    boolean hasReplaced = false;
    boolean isListReady = !isReplacementNeeded;
    LeasedSource failed = null;
    for (LeasedSource lease : leases) {
      if (!lease.isDropped) {
        hasReplaced |= lease.isReplaced;
        isListReady &= lease.isReplaced || lease.isReady();
        // A running transfer reports its own failure.
        failed =
            lease.connector != null && lease.connector.hasFailed() && !lease.isBusy
                ? lease
                : failed;
      }
    }
    if (failed != null && failed.connector != null) {
      // Cancelling a transfer ends a relayed path.
      boolean isExcused = failed.getRelay() != null && failed.hasDelivered;
      discardSource(failed, isExcused ? null : failed.connector.getFailure(), nowMs);
      updatePaths(nowMs);
    } else if (hasReplaced && isListReady) {
      dropLeases(lease -> lease.isReplaced);
    }
  }

  /** The viewer's mapping has changed, so its peers' routers no longer admit it. */
  void reopenIdlePaths(long nowMs) {
    failures.forgetFailedPairs();
    for (LeasedSource lease : leases) {
      PeerConnector connector = lease.connector;
      if (connector != null
          && leases.stream().noneMatch(other -> other.isBusy && other.connector == connector)) {
        paths.reconnect(connector, nowMs);
      }
    }
  }

  void applyAcknowledgement(
      int shardId, Exchange exchange, Acknowledgement acknowledgement, long firstSentMs) {
    if (exchange.demand() != null) {
      timing.recordStamp(shardId, acknowledgement.stamp(), firstSentMs);
    }
    failures.removeAcknowledged(shardId, exchange.usage().failures());
    for (RangeExtension extension : acknowledgement.extensions()) {
      LeasedSource lease = findLease(shardId, extension.leaseId());
      if (lease != null
          && exchange.demand() != null
          && exchange.demand().titleId() == lease.getTicket().titleId()) {
        lease.setRange(exchange.demand().firstPiece(), extension.endPiece(), firstSentMs);
      }
    }
  }

  /** Gives up the shard's leases that cannot serve {@code piece}; all of them if it is negative. */
  void dropUselessLeases(int shardId, int titleId, int piece, long nowMs) {
    dropLeases(
        lease -> lease.shardId == shardId && (piece < 0 || !lease.canServe(titleId, piece, nowMs)));
  }

  /** See {@link FailureReports#carryFailedPairs}. */
  void carryFailedPairs(int shardId, long nowMs) {
    failures.carryFailedPairs(shardId, nowMs);
  }

  void forgetShard(int shardId) {
    dropLeases(lease -> lease.shardId == shardId);
    failures.forgetShard(shardId);
  }

  /** Returns the earliest expiry among the shard's current leases; the maximum if it has none. */
  long getEarliestExpiryMs(int shardId) {
    long expiryMs = Long.MAX_VALUE;
    for (LeasedSource lease : leases) {
      if (lease.shardId == shardId && !lease.isDropped && !lease.isReplaced) {
        expiryMs = Math.min(expiryMs, lease.expiryMs);
      }
    }
    return expiryMs;
  }

  /** Adds the shard's leases and failures to {@code counts}, and zeroes the delivered bytes. */
  Usage takeUsage(int shardId, Usage counts, List<ViewingReport> reports, long nowMs) {
    for (int i = leases.size() - 1; i >= 0; i--) {
      if (nowMs >= leases.get(i).expiryMs) {
        disconnectLease(leases.remove(i));
      }
    }
    List<HeldLease> held = takeDeliveries(leases, shardId, Limits.MAX_HELD_LEASE_COUNT);
    List<HeldLease> released = List.of();
    if (!releasedLeases.isEmpty()) {
      released = takeDeliveries(releasedLeases, shardId, Limits.MAX_HELD_LEASE_COUNT - held.size());
      releasedLeases.removeIf(lease -> lease.shardId == shardId || nowMs >= lease.expiryMs);
    }
    failures.downgradeOldReports(nowMs);
    return new Usage(
        held,
        failures.getFailures(shardId),
        counts.pieceCount(),
        counts.latePieceCount(),
        counts.directKibibytes(),
        released,
        reports);
  }

  private static List<HeldLease> takeDeliveries(
      List<LeasedSource> sources, int shardId, int maxCount) {
    List<HeldLease> deliveries = new ArrayList<>(sources.size());
    for (LeasedSource lease : sources) {
      if (lease.shardId == shardId && deliveries.size() + lease.getLeaseCount() <= maxCount) {
        int kibibytes =
            Numbers.clamp(Numbers.ceilDiv(lease.deliveredBytes, 1_024), 0, Integer.MAX_VALUE);
        deliveries.add(new HeldLease(lease.getLeaseId(), kibibytes));
        Relay relay = lease.getRelay();
        if (relay != null) {
          deliveries.add(new HeldLease(relay.ticket().leaseId(), kibibytes));
        }
        lease.deliveredBytes = 0;
      }
    }
    return deliveries;
  }

  List<SourceFailure> getFailures(int shardId) {
    return failures.getFailures(shardId);
  }

  private void dropLeases(Predicate<LeasedSource> isDropped) {
    for (int i = leases.size() - 1; i >= 0; i--) {
      LeasedSource lease = leases.get(i);
      lease.isDropped |= isDropped.test(lease);
      if (lease.isDropped && !lease.isBusy) {
        disconnectLease(leases.remove(i));
        if (lease.deliveredBytes > 0) {
          releasedLeases.add(lease);
        }
      }
    }
  }

  private @Nullable LeasedSource findLease(int shardId, long leaseId) {
    for (LeasedSource lease : leases) {
      if (lease.shardId == shardId && lease.getLeaseId() == leaseId) {
        return lease;
      }
    }
    return null;
  }
}
