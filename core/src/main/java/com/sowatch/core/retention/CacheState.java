package com.sowatch.core.retention;

import com.sowatch.core.member.Member;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Reachability;
import com.sowatch.protocol.RetentionValue;
import org.jspecify.annotations.Nullable;

/** A viewer's part in a shard's {@link CacheService}. */
public final class CacheState {
  static final int NO_SHARD = -1;
  static final long[] NO_RANGES = {};

  // Read by every exchange.
  long censusDueMs = Member.NEVER;
  long valuesDueMs = Member.NEVER;
  long searchDueMs = Member.NEVER;

  /** Since the last census, of {@link #fetchedTitleId}. */
  int fetchCount;

  int fetchedTitleId = -1;
  int fetchedPiece;

  /** Whether the latest exchange asked for a copy order, or for a source of one. */
  public boolean isCopier;

  /** It counts as held from the start, so that no second peer is sent for it. */
  @Nullable RetentionValue copyOrder;

  public Reachability reachability = Reachability.UNKNOWN;

  /** The shard that has asked this one to wake the peer. */
  int wakingShardId = NO_SHARD;

  /** If the peer offers only cached titles here, the shard that gets its heartbeats. */
  int wakeShardId = NO_SHARD;

  // What the census counts for the peer.
  long[] countedRanges = NO_RANGES;
  String countedIspName = "";
  boolean isCountedAsOpen;
  boolean isExpiryScheduled;

  /** False if {@link #countedRanges} has at most a copy order. */
  boolean areHoldingsCounted;

  /** The title id and block, packed like a range, at which the next values start. */
  long valuesCursor;

  /** That of the logged registration, which locates a peer that this leader has not heard. */
  public @Nullable Endpoint address;

  // A woken peer keeps a slot for the shard until then, or until it has a lease.
  long neededUntilMs = Member.NEVER;
  int neededWeight;

  // The wake requests since the peer's last exchange, and the time of the latest.
  int unansweredWakeCount;
  long wokenMs;
}
