package com.sowatch.core;

import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.lease.LeaseLedger;
import com.sowatch.core.member.MemberRegistry;
import com.sowatch.core.retention.CacheService;

/** Keeps the parts of a leader's state within its {@link ShardCapacity}. */
record StateLimiter(
    MemberRegistry members, SwarmRegistry swarms, LeaseLedger ledger, CacheService caches) {
  /** Lets each kind of state grow into the bytes that are free, and returns those in use. */
  long updateLimits(ShardCapacity capacity, boolean hasDemand) {
    long stateBytes =
        (long) members.getMemberCount() * ShardCapacity.MEMBER_BYTES
            + members.getRangeCount() * ShardCapacity.RANGE_BYTES
            + (long) ledger.getLeaseCount() * ShardCapacity.LEASE_BYTES
            + (long) swarms.getSwarmCount() * ShardCapacity.INDEXED_TITLE_BYTES
            + members.getExtraHistoryCount() * ShardCapacity.HISTORY_ENTRY_BYTES
            + caches.estimateBytes();
    long freeBytes = Math.max(0, capacity.getMaxStateBytes(hasDemand) - stateBytes);
    members.setMaxRangeCount(
        Math.min(
            capacity.getMaxRangeCount(),
            members.getRangeCount() + freeBytes / ShardCapacity.RANGE_BYTES));
    swarms.setMaxSwarmCount(
        Math.min(
            capacity.getMaxIndexedTitleCount(),
            swarms.getSwarmCount() + freeBytes / ShardCapacity.INDEXED_TITLE_BYTES));
    ledger.setMaxLeaseCount(
        Math.min(
            capacity.getMaxLeaseCount(),
            ledger.getLeaseCount() + freeBytes / ShardCapacity.LEASE_BYTES));
    // A full shard keeps its evidence, which has a small share.
    members.setMaxExtraHistoryCount(capacity.getMaxExtraHistoryCount());
    caches.setCapacity(capacity, freeBytes);
    return stateBytes;
  }
}
