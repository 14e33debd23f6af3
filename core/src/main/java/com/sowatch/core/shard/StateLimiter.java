package com.sowatch.core.shard;

import com.sowatch.core.ShardCapacity;
import com.sowatch.core.assignment.LeaseLedger;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.retention.CacheService;
import com.sowatch.core.state.MemberTables;

/** Keeps the parts of a leader's state within its {@link ShardCapacity}. */
final class StateLimiter {
  final MemberTables tables;
  final LeaseLedger ledger;
  private final HoldingsUpdater updater;
  private final SwarmRegistry swarms;
  private final CacheService caches;

  /** See {@link ShardCapacity#computeFormerHeapBytes}. An earlier leader's share is unknown. */
  private long formerHeapBytes = Long.MAX_VALUE;

  private long maxTitleSetBytes = Long.MAX_VALUE;

  StateLimiter(
      MemberTables tables,
      HoldingsUpdater updater,
      SwarmRegistry swarms,
      LeaseLedger ledger,
      CacheService caches) {
    this.tables = tables;
    this.updater = updater;
    this.swarms = swarms;
    this.ledger = ledger;
    this.caches = caches;
  }

  /** Takes the servers' titles from the shard's {@code share}, and returns the rest. */
  ShardCapacity divideShare(ShardCapacity share) {
    maxTitleSetBytes = share.getMaxTitleSetBytes();
    return share.deductTitleSets(tables.holdings.getTotalTitleSetBytes());
  }

  boolean hasRoomForServer() {
    return tables.holdings.projectTitleSetBytes() <= maxTitleSetBytes;
  }

  long estimateStateBytes() {
    return (long) tables.members.getCount() * ShardCapacity.MEMBER_BYTES
        + tables.holdings.getTotalRangeCount() * ShardCapacity.RANGE_BYTES
        + tables.rows.getFreeListBytes()
        + (long) ledger.getLeaseCount() * ShardCapacity.LEASE_BYTES
        + (long) swarms.getSwarmCount() * ShardCapacity.INDEXED_TITLE_BYTES
        + tables.histories.getArchivedCount() * ShardCapacity.HISTORY_ENTRY_BYTES
        + caches.estimateBytes();
  }

  /**
   * Lets each kind of state grow into the bytes that are free, and returns those in use. For an
   * exchange with a demand, those omit what it may borrow.
   */
  long updateLimits(ShardCapacity capacity, boolean hasDemand) {
    long rangeCount = tables.holdings.getTotalRangeCount();
    long stateBytes = estimateStateBytes();
    formerHeapBytes = capacity.computeFormerHeapBytes(formerHeapBytes, stateBytes);
    long maxRangeCount = capacity.getMaxRangeCount();
    if (hasDemand) {
      // Until a new leader has loaded its dormant peers, any of the state may be theirs.
      long dormantBytes = caches.isLoadingDormantPeers() ? stateBytes : caches.getDormantBytes();
      stateBytes -= capacity.computeBorrowedBytes(dormantBytes, formerHeapBytes);
      maxRangeCount = new ShardCapacity(formerHeapBytes).getMaxRangeCount();
    }
    long freeBytes = Math.max(0, capacity.getMaxStateBytes(hasDemand) - stateBytes);
    updater.setMaxRangeCount(
        Math.min(maxRangeCount, rangeCount + freeBytes / ShardCapacity.RANGE_BYTES));
    swarms.setMaxSwarmCount(
        Math.min(
            capacity.getMaxIndexedTitleCount(),
            swarms.getSwarmCount() + freeBytes / ShardCapacity.INDEXED_TITLE_BYTES));
    ledger.setMaxLeaseCount(
        Math.min(
            capacity.getMaxLeaseCount(),
            ledger.getLeaseCount() + freeBytes / ShardCapacity.LEASE_BYTES));
    // A full shard keeps its evidence, which has a small share.
    tables.histories.setMaxArchivedCount(capacity.getMaxExtraHistoryCount());
    caches.setCapacity(capacity, freeBytes);
    return stateBytes;
  }
}
