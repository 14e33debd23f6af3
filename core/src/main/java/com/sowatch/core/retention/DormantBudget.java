package com.sowatch.core.retention;

import com.sowatch.core.ShardCapacity;
import com.sowatch.core.flat.FlagColumn;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.member.MemberLayout;

/**
 * Counts the state of the peers that offer only cached titles, and chooses those that a full shard
 * evicts. An evicted peer's exchanges are refused, so it expires like a silent one, and its
 * acknowledged holdings last as long. See journal/bugs/dormant-blocks-joins.md.
 */
final class DormantBudget {
  private static final IntColumn BYTE_COUNT = MemberLayout.DORMANT_BUDGET.addInt(31);
  private static final FlagColumn IS_EVICTED = MemberLayout.DORMANT_BUDGET.addFlag();

  private final Rows rows;
  private long totalBytes;
  private long evictedBytes;

  DormantBudget(Rows rows) {
    this.rows = rows;
    rows.addRemovalListener(this::removePeer);
  }

  long getTotalBytes() {
    return totalBytes;
  }

  boolean tryEvictPeer(int peer, long stateBytes, ShardCapacity capacity) {
    if (rows.get(peer, IS_EVICTED)) {
      return stateBytes >= capacity.getMaxAdmissionBytes(false);
    }
    int byteCount = rows.get(peer, BYTE_COUNT);
    if (byteCount == 0 || stateBytes - evictedBytes < capacity.getEvictionBytes()) {
      return false;
    }
    rows.set(peer, IS_EVICTED, true);
    evictedBytes += byteCount;
    return true;
  }

  /** Counts the peer anew, and ends its eviction. */
  void addPeer(int peer, int rangeCount) {
    removePeer(peer);
    int byteCount = ShardCapacity.MEMBER_BYTES + rangeCount * ShardCapacity.RANGE_BYTES;
    rows.set(peer, BYTE_COUNT, byteCount);
    totalBytes += byteCount;
  }

  void removePeer(int peer) {
    int byteCount = rows.get(peer, BYTE_COUNT);
    totalBytes -= byteCount;
    evictedBytes -= rows.get(peer, IS_EVICTED) ? byteCount : 0;
    rows.set(peer, BYTE_COUNT, 0);
    rows.set(peer, IS_EVICTED, false);
  }
}
