package com.sowatch.core;

import com.sowatch.protocol.Limits;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows about one peer or server. The holdings, the ban and the leases are durable;
 * everything else is restated by each exchange.
 */
final class Member {
  static final long NEVER = Long.MIN_VALUE;
  static final Lease[] NO_LEASES = {};

  final long peerId;
  boolean isServer;

  // The session.
  boolean hasIncarnation;
  long incarnation;
  long lastSequence;

  /** Until this leader hears the member, the latest time at which an earlier one can have. */
  long lastHeardMs;

  long lastEchoedStampMs = NEVER;
  long rateLimitMs = NEVER;
  @Nullable Sender sender;
  long cookie;

  // The location, valid if locationsVersion is the locator's.
  int locationsVersion;
  int group;
  long localityKey;

  // As a source.
  boolean hasRecord;

  /** Whether the record has the number of an earlier {@link RetentionEpoch}. */
  boolean isRecordEpochOutdated;

  long holdingsIncarnation;
  long holdingsSequence;

  /** A peer's holdings, for {@link PieceRanges}. */
  long[] ranges = PieceRanges.NONE;

  /** A server's holdings, once it has reported any. */
  @Nullable TitleSet titles;

  boolean isBanned;
  long listableUntilMs = NEVER;
  int port;
  int budget;
  int leaseLimit;
  int loadPercent;

  /** The source's clock minus the leader's, too low by the delay of the last exchange. */
  long clockOffsetMs;

  int leaseCount;
  int retiredLeaseCount;
  int recentDemand;
  @Nullable Reputation reputation;

  /** One entry for each of {@code ranges}, in order, while the peer can take a lease. */
  HolderIndex.Entry @Nullable [] indexEntries;

  /** Whether those entries are in the index of claimable peers, instead of that of free ones. */
  boolean isIndexedAsClaimable;

  boolean isIndexKeyOutdated;

  /**
   * The lease on this peer that its viewer could give up most cheaply, and what that would cost.
   */
  @Nullable Lease claimableLease;

  float claimPrice;
  ClaimBroker.@Nullable Claim claim;

  /** When a viewer last wanted the peer and could neither have nor claim a slot. */
  long contendedAtMs = NEVER;

  ServerIndex.@Nullable Site site;

  // As a viewer.
  Lease[] leases = NO_LEASES;
  int watchedTitleId = -1;

  /** The peer whose lease the viewer gave up last. It can still be accused. */
  long lastReleasedSourceId = NEVER;

  boolean hasExpiredLease;

  ClaimBroker.@Nullable Claim ownClaim;
  @Nullable AvoidedSources avoidedSources;

  Member(long peerId, long lastHeardMs) {
    this.peerId = peerId;
    this.lastHeardMs = lastHeardMs;
  }

  Sender getSender() {
    return Objects.requireNonNull(sender, "the member has not been heard in this term");
  }

  /** Returns the number of the stored holdings, or 0 if an earlier incarnation reported them. */
  long getHoldingsSequence(long ofIncarnation) {
    return holdingsIncarnation == ofIncarnation ? holdingsSequence : 0;
  }

  /** Returns whether a list may name this source. */
  boolean isListable(long nowMs) {
    return nowMs < listableUntilMs && !isBanned && (isServer || !isBackedOff(nowMs));
  }

  boolean isBackedOff(long nowMs) {
    return reputation != null && reputation.isBackedOff(nowMs);
  }

  /** A peer that has been backed off gets one lease until a transfer succeeds. */
  boolean hasFreeSlot() {
    boolean isOnProbation = !isServer && reputation != null && reputation.isOnProbation();
    return leaseCount < (isOnProbation ? Math.min(1, budget) : budget);
  }

  boolean isClaimable(long nowMs) {
    return claimableLease != null
        && !claimableLease.isRetired
        && (claim == null || !claim.isActive(nowMs));
  }

  /**
   * Returns whether the peer's last free slot is being kept for a viewer other than {@code viewer}.
   */
  boolean isKeptFrom(Member viewer, long nowMs) {
    return claim != null
        && claim.isActive(nowMs)
        && claim.claimant() != viewer
        && leaseCount + 1 >= budget;
  }

  /** Returns the exclusive end of the reported pieces from {@code piece} on. */
  int findEndPiece(int titleId, int piece) {
    if (titles != null) {
      return titles.containsTitle(titleId) ? Limits.MAX_PIECE_COUNT : piece;
    }
    return PieceRanges.findEndPiece(ranges, titleId, piece);
  }

  boolean hasPiece(int titleId, int piece) {
    return piece >= 0 && findEndPiece(titleId, piece) > piece;
  }

  boolean isAvoiding(Member source, long nowMs) {
    return avoidedSources != null && avoidedSources.containsSource(source, nowMs);
  }
}
