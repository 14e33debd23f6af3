package com.sowatch.core.index;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.protocol.Demand;
import com.sowatch.protocol.X;

/**
 * Brings what a group of searches will read into the CPU's caches. One search waits for each level
 * of its trie in turn. Here all descend together, so their cache misses overlap.
 */
public final class SearchPrefetcher {
  private static final int MAX_SEARCH_COUNT = 128;

  private final HolderIndex holders;
  private final Locator locator;

  private final int[] viewers = new int[MAX_SEARCH_COUNT];
  private final long[] keys = new long[MAX_SEARCH_COUNT];
  private final Demand[] demands = new Demand[MAX_SEARCH_COUNT];
  private final int[] nodes = new int[MAX_SEARCH_COUNT];

  /** Where each search goes on after its leaf. */
  private final int[] siblings = new int[MAX_SEARCH_COUNT];

  private int count;

  public SearchPrefetcher(HolderIndex holders, Locator locator) {
    this.holders = holders;
    this.locator = locator;
  }

  /** Ignores a {@code root} that is {@link com.sowatch.core.flat.Rows#NONE}. */
  public void addSearch(int root, int viewer, Demand demand) {
    if (root != NONE && count < MAX_SEARCH_COUNT) {
      viewers[count] = viewer;
      keys[count] = locator.findLocalityKey(viewer);
      demands[count] = demand;
      nodes[count] = root;
      siblings[count++] = NONE;
    }
  }

  /** Reads the first two leaves of each added search, which are usually all that it scans. */
  public long touchLeaves() {
    long sum = touchNearestLeaves();
    System.arraycopy(siblings, 0, nodes, 0, count);
    sum += touchNearestLeaves();
    count = 0;
    return sum;
  }

  private long touchNearestLeaves() {
    for (boolean hasDescended = true; hasDescended; ) {
      hasDescended = false;
      for (int i = 0; i < count; i++) {
        int child = nodes[i] == NONE ? NONE : holders.findChild(nodes[i], keys[i]);
        if (child != NONE) {
          siblings[i] = holders.findChild(nodes[i], ~keys[i]);
          nodes[i] = child;
          hasDescended = true;
        }
      }
    }
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += nodes[i] == NONE ? 0 : holders.touchEntries(nodes[i]);
    }
    for (int i = 0; X.is(5) && i < count; i++) {
      if (nodes[i] != NONE) {
        sum += holders.touchCosts(nodes[i], demands[i], locator.locateMember(viewers[i]));
      }
    }
    return sum;
  }
}
