package com.sowatch.lab.check;

import com.sowatch.protocol.Holding;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The holdings that each shard may have had for one source when it decided a list: from the value
 * that was acknowledged before the viewer asked, to the latest one that was sent.
 */
final class HoldingsHistory {
  private static final long NO_KEY = -1;

  /** Enough for a full cache, which changes both of its ends with every piece. */
  private static final int FIRST_RANGE_CAPACITY = 6;

  // The scope that was sent first. Most peers have no other.
  private long firstKey = NO_KEY;
  private final ScopeHistory firstScope = new ScopeHistory(FIRST_RANGE_CAPACITY);

  private @Nullable Long2ObjectHashMap<ScopeHistory> otherScopes;

  void onSent(int shardId, List<Holding> holdings) {
    for (int i = 0; i < holdings.size(); i++) {
      long key = getKey(shardId, holdings.get(i).scope());
      ScopeHistory history = findScope(key);
      (history == null ? addScope(key) : history).onSent(holdings.get(i).items());
    }
  }

  void onAcknowledged(int shardId, List<Holding> holdings, long nowMs) {
    for (int i = 0; i < holdings.size(); i++) {
      ScopeHistory history = findScope(getKey(shardId, holdings.get(i).scope()));
      if (history != null) {
        history.onAcknowledged(nowMs);
      }
    }
  }

  /** Returns whether any value since {@code sinceMs} has the items {@code start} to {@code end}. */
  boolean mayContain(int shardId, int scope, int start, int end, long sinceMs) {
    ScopeHistory history = findScope(getKey(shardId, scope));
    return history != null && history.mayContain(start, end, sinceMs);
  }

  private @Nullable ScopeHistory findScope(long key) {
    if (key == firstKey) {
      return firstScope;
    }
    return otherScopes == null ? null : otherScopes.get(key);
  }

  private ScopeHistory addScope(long key) {
    if (firstKey == NO_KEY) {
      firstKey = key;
      return firstScope;
    }
    if (otherScopes == null) {
      otherScopes = new Long2ObjectHashMap<>();
    }
    var history = new ScopeHistory(0);
    otherScopes.put(key, history);
    return history;
  }

  private static long getKey(int shardId, int scope) {
    return (long) shardId << Integer.SIZE | scope;
  }
}
