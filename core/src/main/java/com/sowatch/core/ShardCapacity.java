package com.sowatch.core;

/**
 * Bounds a leader's state over all its members, since peer ids are free. The bounds are
 * proportional to the shard's share of the heap. See journal/bugs/core-1.md.
 */
public record ShardCapacity(long heapBytes) {
  /** For a shard that shares no tracker's heap, as in a simulation. */
  public static final ShardCapacity UNLIMITED = new ShardCapacity(Long.MAX_VALUE);

  public long getMaxMemberCount() {
    return heapBytes / 1_024;
  }

  public long getMaxLeaseCount() {
    return heapBytes / 1_024;
  }

  /** Returns the most piece ranges in all peers' records. */
  public long getMaxRangeCount() {
    return heapBytes / 256;
  }

  /** Returns the most titles that holdings alone add to one index. */
  public long getMaxIndexedTitleCount() {
    return heapBytes / 8_192;
  }

  public long getMaxCensusBytes() {
    return heapBytes / 8;
  }
}
