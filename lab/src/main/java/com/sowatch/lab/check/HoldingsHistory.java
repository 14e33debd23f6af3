package com.sowatch.lab.check;

import com.sowatch.protocol.Holding;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Timing;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The holdings that each shard may have had for one source when it decided a list: from the value
 * that was acknowledged before the viewer asked, to the latest one that was sent.
 */
final class HoldingsHistory {
  private static final class Version {
    final RangeSet items;
    @Nullable Version previous;

    /** When a later value was acknowledged. */
    long supersededMs = Long.MAX_VALUE;

    Version(RangeSet items, @Nullable Version previous) {
      this.items = items;
      this.previous = previous;
    }
  }

  /** Sorted. A map would cost several times the memory for the single scope of most peers. */
  private long[] keys = {};

  private Version[] latestVersions = {};

  void onSent(int shardId, List<Holding> holdings) {
    for (Holding holding : holdings) {
      long key = getKey(shardId, holding.scope());
      int index = Arrays.binarySearch(keys, key);
      if (index < 0) {
        insertVersion(-index - 1, key, new Version(holding.items(), null));
      } else if (!latestVersions[index].items.equals(holding.items())) {
        latestVersions[index] = new Version(holding.items(), latestVersions[index]);
      }
    }
  }

  void onAcknowledged(int shardId, List<Holding> holdings, long nowMs) {
    for (Holding holding : holdings) {
      for (Version version = findLatest(shardId, holding.scope());
          version != null && version.previous != null;
          version = version.previous) {
        version.previous.supersededMs = Math.min(version.previous.supersededMs, nowMs);
        if (version.previous.supersededMs < nowMs - 2L * Timing.REPLY_TIMEOUT_MS) {
          version.previous = null;
        }
      }
    }
  }

  /** Returns whether any value since {@code sinceMs} has the items {@code start} to {@code end}. */
  boolean mayContain(int shardId, int scope, int start, int end, long sinceMs) {
    for (Version version = findLatest(shardId, scope);
        version != null && version.supersededMs >= sinceMs;
        version = version.previous) {
      if (version.items.findNextAbsent(start) >= end) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Version findLatest(int shardId, int scope) {
    int index = Arrays.binarySearch(keys, getKey(shardId, scope));
    return index < 0 ? null : latestVersions[index];
  }

  private void insertVersion(int index, long key, Version version) {
    int movedCount = keys.length - index;
    keys = Arrays.copyOf(keys, keys.length + 1);
    latestVersions = Arrays.copyOf(latestVersions, keys.length);
    System.arraycopy(keys, index, keys, index + 1, movedCount);
    System.arraycopy(latestVersions, index, latestVersions, index + 1, movedCount);
    keys[index] = key;
    latestVersions[index] = version;
  }

  private static long getKey(int shardId, int scope) {
    return (long) shardId << Integer.SIZE | scope;
  }
}
