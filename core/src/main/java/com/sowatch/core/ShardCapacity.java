package com.sowatch.core;

/**
 * Bounds a leader's state over all its members, since peer ids are free. The bounds are
 * proportional to the shard's share of the heap: one for each kind of state, and one for their sum.
 * See journal/bugs/core-1.md.
 *
 * @param hasMovedRecords whether the shard may still hold records of titles that have moved to
 *     added shards
 * @param nominalHeapBytes the share if all trackers had equally many replicas, and those had equal
 *     shares. Neither a tracker's loss nor the migration to added shards lowers it.
 * @param relativeWeight the share over the mean share of the tracker's replicas
 */
public record ShardCapacity(
    long heapBytes, boolean hasMovedRecords, long nominalHeapBytes, double relativeWeight) {
  /** For a shard that shares no tracker's heap, as in a simulation. */
  public static final ShardCapacity UNLIMITED = new ShardCapacity(Long.MAX_VALUE);

  // What a leader and its table take for each, with the copy of an array that is growing.
  public static final int MEMBER_BYTES = 1_150;
  public static final int LEASE_BYTES = 240;
  public static final int RANGE_BYTES = 160;
  public static final int INDEXED_TITLE_BYTES = 512;
  public static final int HISTORY_ENTRY_BYTES = 8;

  /** A leader has each server's titles twice: in its table, and decoded. */
  public static final int TITLE_SET_COPY_COUNT = 2;

  /** The part of a share that state takes at most: 70%, and the 20% that viewers may borrow. */
  public static final int MAX_USED_PERCENT = 90;

  public ShardCapacity(long heapBytes) {
    this(heapBytes, false, heapBytes, 1);
  }

  /** Returns the encoded length of all servers' titles from which new servers are refused. */
  public long getMaxTitleSetBytes() {
    return nominalHeapBytes / 4 * 3 / TITLE_SET_COPY_COUNT;
  }

  /**
   * Returns what the servers' titles leave for the other state, which is at least a sixth. All of a
   * tracker's replicas have the same titles, and divide their bytes as they do the heap.
   */
  public ShardCapacity deductTitleSets(long encodedBytes) {
    long titleSetBytes =
        (long) (relativeWeight * TITLE_SET_COPY_COUNT * encodedBytes * 100 / MAX_USED_PERCENT);
    return new ShardCapacity(
        Math.max(heapBytes / 6, heapBytes - titleSetBytes),
        hasMovedRecords,
        nominalHeapBytes,
        relativeWeight);
  }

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
   * Returns the part of an earlier share that {@code stateBytes} still needs, and at least this
   * share. A share can shrink at once, but state only as it expires. See
   * journal/bugs/share-cut-refuses-joins.md.
   *
   * @param previousBytes the previous result, which only a larger share raises
   */
  public long computeFormerHeapBytes(long previousBytes, long stateBytes) {
    return Math.max(heapBytes, Math.min(previousBytes, stateBytes / 3 * 4));
  }

  /**
   * Returns how much state viewers may add in place of state that will expire: that of dormant
   * peers, or of moved titles. It comes from the room for garbage, and from {@code formerHeapBytes}
   * if the share has shrunk.
   */
  public long computeBorrowedBytes(long dormantBytes, long formerHeapBytes) {
    long maxBytes = formerHeapBytes / 5 + (formerHeapBytes - heapBytes) / 3 * 2;
    return Math.max(Math.min(dormantBytes, maxBytes), hasMovedRecords ? heapBytes / 4 : 0);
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
