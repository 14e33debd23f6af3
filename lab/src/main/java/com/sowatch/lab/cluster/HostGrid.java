package com.sowatch.lab.cluster;

/**
 * Arranges hosts in a square grid, in which a message takes at most two hops: along a row, then
 * along a column. Each host then writes to about {@code 2 * sqrt(hostCount)} others, so its batches
 * are larger and fewer than if it wrote to all.
 */
record HostGrid(int hostCount, int columnCount) {
  /** Up to this many hosts form one row. */
  private static final int MAX_SINGLE_ROW_COUNT = 10;

  /** A write costs far more than the messages in it. */
  private static final int MAX_WRITES_PER_MS = 2;

  HostGrid(int hostCount) {
    this(
        hostCount,
        hostCount <= MAX_SINGLE_ROW_COUNT ? hostCount : (int) Math.ceil(Math.sqrt(hostCount)));
  }

  /** Returns the host to which {@code source} sends a message for {@code destination}. */
  int findNextHop(int source, int destination) {
    int rowNeighbor = getIntersection(source, destination);
    if (rowNeighbor == source) {
      return destination;
    }
    // The last row may be incomplete.
    return rowNeighbor < hostCount ? rowNeighbor : getIntersection(destination, source);
  }

  /** Returns how often a host writes to each neighbor, which is the longest delay of one hop. */
  int getFlushIntervalMs() {
    int neighborCount = columnCount + Math.ceilDiv(hostCount, columnCount) - 2;
    return Math.max(1, Math.ceilDiv(neighborCount, MAX_WRITES_PER_MS));
  }

  private int getIntersection(int rowMember, int columnMember) {
    return rowMember / columnCount * columnCount + columnMember % columnCount;
  }
}
