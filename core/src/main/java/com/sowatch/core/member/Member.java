package com.sowatch.core.member;

import com.sowatch.core.Sender;
import com.sowatch.core.hint.HintState;
import com.sowatch.core.index.IndexState;
import com.sowatch.core.index.Location;
import com.sowatch.core.lease.ClaimState;
import com.sowatch.core.lease.LeaseAccount;
import com.sowatch.core.ranking.WindowPlanner;
import com.sowatch.core.reachability.PathState;
import com.sowatch.core.reachability.RelayState;
import com.sowatch.core.reputation.AccuserHistory;
import com.sowatch.core.reputation.AvoidedSources;
import com.sowatch.core.reputation.Reputation;
import com.sowatch.core.retention.CacheState;
import com.sowatch.protocol.AddressFamily;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Limits;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows about one peer or server. Its {@link SourceRecord} and leases are durable;
 * everything else is restated by each exchange.
 */
public final class Member {
  public static final long NEVER = Long.MIN_VALUE;

  public final long peerId;
  public final Session session = new Session();
  public final PathState path = new PathState();
  public final RelayState relay = new RelayState();
  public final Location location = new Location();
  public final SourceRecord record = new SourceRecord();
  public final Supply supply = new Supply();
  public final LeaseAccount account = new LeaseAccount();
  public final IndexState index = new IndexState();
  public final ClaimState claims = new ClaimState();
  public final CacheState cache = new CacheState();
  public final Playback playback = new Playback();
  public final HintState hint = new HintState();
  public boolean isServer;

  /** That of the address that the member sends from. */
  public AddressFamily family = AddressFamily.IPV4;

  public int watchedTitleId = -1;
  public @Nullable Reputation reputation;
  public @Nullable AvoidedSources avoidedSources;
  public @Nullable AccuserHistory accuserHistory;

  public Member(long peerId, long lastExchangeMs) {
    this.peerId = peerId;
    session.lastExchangeMs = lastExchangeMs;
  }

  public Sender getSender() {
    return Objects.requireNonNull(session.sender, "the member has not been heard in this term");
  }

  /** Also for a dormant peer that only an earlier leader has heard. */
  public Endpoint getAddress() {
    return session.sender == null && cache.address != null
        ? cache.address
        : getSender().getAddress();
  }

  /** Returns the number of the stored holdings, or 0 if an earlier incarnation reported them. */
  public long getHoldingsSequence(long ofIncarnation) {
    return record.holdingsIncarnation == ofIncarnation ? record.holdingsSequence : 0;
  }

  public boolean isReachableFrom(AddressFamily viewerFamily) {
    return family == viewerFamily
        || (supply.alternateEndpoint != null
            && supply.alternateEndpoint.getFamily() == viewerFamily);
  }

  /** Returns where a viewer of {@code viewerFamily} connects to this source, or null. */
  public @Nullable Endpoint findEndpoint(AddressFamily viewerFamily) {
    if (family == viewerFamily) {
      return getSender().getAddress().withPort(supply.port);
    }
    return isReachableFrom(viewerFamily) ? supply.alternateEndpoint : null;
  }

  /** Returns whether a list may name this source. */
  public boolean isListable(long nowMs) {
    return nowMs < supply.listableUntilMs && !record.isBanned && (isServer || !isBackedOff(nowMs));
  }

  public boolean isBackedOff(long nowMs) {
    return reputation != null && reputation.isBackedOff(nowMs);
  }

  public boolean hasFreeSlot() {
    return hasFreeRun(supply.minWindowCellCount);
  }

  /** A peer that has been backed off gets one lease until a transfer succeeds. */
  public boolean hasFreeRun(int cellCount) {
    boolean isOnProbation = !isServer && reputation != null && reputation.isOnProbation();
    return !(isOnProbation && account.getEndpointLeasedTime().getMaxCount() > 0)
        && WindowPlanner.findRuns(findFreeCells(), cellCount) != 0;
  }

  /** Returns the cells in which the budget allows another lease. */
  public long findFreeCells() {
    return supply.budget.findCellsAbove(account.getEndpointLeasedTime());
  }

  public boolean isClaimable(long nowMs) {
    return claims.claimableLease != null
        && !claims.claimableLease.isRetired
        && (claims.claim == null || !claims.claim.isActive(nowMs));
  }

  /**
   * Returns whether the peer's last free slot is being kept for a viewer other than {@code viewer}.
   */
  public boolean isKeptFrom(Member viewer, long nowMs) {
    return claims.claim != null
        && claims.claim.isActive(nowMs)
        && claims.claim.claimant() != viewer
        && claims.claim.lease().isReleased
        && supply.budget.countCells() - account.leased.countCells()
            < 2 * claims.claim.lease().window.cellCount();
  }

  /** Returns the exclusive end of the reported pieces from {@code piece} on. */
  public int findEndPiece(int titleId, int piece) {
    if (record.titles != null) {
      return record.titles.containsTitle(titleId) ? Limits.MAX_PIECE_COUNT : piece;
    }
    return PieceRanges.findEndPiece(record.ranges, titleId, piece);
  }

  public boolean hasPiece(int titleId, int piece) {
    return piece >= 0 && findEndPiece(titleId, piece) > piece;
  }

  public boolean isAvoiding(Member source, long nowMs) {
    return avoidedSources != null
        && avoidedSources.containsSource(source, path.findPathResetMs(source.path), nowMs);
  }
}
