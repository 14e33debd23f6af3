package com.sowatch.core.shard;

import com.sowatch.core.ShardCapacity;
import com.sowatch.core.assignment.LeaseLedger;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.retention.CacheService;
import com.sowatch.core.state.MemberTables;

/** Keeps the parts of a leader's state within its {@link ShardCapacity}. */
record StateLimiter(
    MemberTables tables,
    HoldingsUpdater updater,
    SwarmRegistry swarms,
    LeaseLedger ledger,
    CacheService caches) {
  /**
   * Lets each kind of state grow into the bytes that are free, and returns those in use. For an
   * exchange with a demand, those omit what it may borrow.
   */
  long updateLimits(ShardCapacity capacity, boolean hasDemand) {
    long rangeCount = tables.holdings.getTotalRangeCount();
    long stateBytes =
        (long) tables.members.getCount() * ShardCapacity.MEMBER_BYTES
            + rangeCount * ShardCapacity.RANGE_BYTES
            + tables.rows.getFreeListBytes()
            + (long) ledger.getLeaseCount() * ShardCapacity.LEASE_BYTES
            + (long) swarms.getSwarmCount() * ShardCapacity.INDEXED_TITLE_BYTES
            + tables.histories.getArchivedCount() * ShardCapacity.HISTORY_ENTRY_BYTES
            + caches.estimateBytes();
    if (hasDemand) {
      stateBytes -= capacity.computeBorrowedBytes(caches.getDormantBytes());
    }
    long freeBytes = Math.max(0, capacity.getMaxStateBytes(hasDemand) - stateBytes);
    updater.setMaxRangeCount(
        Math.min(capacity.getMaxRangeCount(), rangeCount + freeBytes / ShardCapacity.RANGE_BYTES));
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
