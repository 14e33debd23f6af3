package com.sowatch.core;

/**
 * Bounds a leader's state over all its members, since peer ids are free. The bounds are
 * proportional to the shard's share of the heap: one for each kind of state, and one for their sum.
 * See journal/bugs/core-1.md.
 */
public record ShardCapacity(long heapBytes) {
  /** For a shard that shares no tracker's heap, as in a simulation. */
  public static final ShardCapacity UNLIMITED = new ShardCapacity(Long.MAX_VALUE);

  // What a leader and its table take for each, with the copy of an array that is growing.
  public static final int MEMBER_BYTES = 1_150;
  public static final int LEASE_BYTES = 240;
  public static final int RANGE_BYTES = 160;
  public static final int INDEXED_TITLE_BYTES = 512;
  public static final int HISTORY_ENTRY_BYTES = 8;

  /**
   * Returns the state from which an exchange adds none. The rest of the share is for snapshots and
   * garbage. An exchange without a demand, such as a dormant peer's, needs no pass, so it must
   * leave room for the others.
   */
  public long getMaxStateBytes(boolean hasDemand) {
    return heapBytes / 10 * (hasDemand ? 7 : 5);
  }

  /** Returns the state from which new viewers are refused, so that members can still grow. */
  public long getMaxAdmissionBytes(boolean hasDemand) {
    return getMaxStateBytes(hasDemand) / 20 * 19;
  }

  /**
   * Returns the state from which dormant peers are evicted. It is above that of their admission.
   */
  public long getEvictionBytes() {
    return heapBytes / 20 * 11;
  }

  /**
   * Returns how much of dormant peers' state viewers may use before it has expired. It comes from
   * the room for garbage, and is needed when the share has shrunk.
   */
  public long getMaxBorrowedBytes() {
    return heapBytes / 5;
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

  /** Returns the most entries of all peers' lease archives. */
  public long getMaxExtraHistoryCount() {
    return heapBytes / 32 / HISTORY_ENTRY_BYTES;
  }

  public long getMaxCopyCountBytes() {
    return heapBytes / 8;
  }
}
