package com.sowatch.core.index;

import com.sowatch.core.MemberPrefetcher;
import com.sowatch.core.member.Member;
import com.sowatch.core.routing.LocalityKey;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Demand;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The piece ranges of one title at a set of peers, in a binary trie on {@link LocalityKey}.
 *
 * <p>A search descends toward the viewer's key first, so it meets the viewer's group, then its
 * metro, then its ISP, then the rest. It stops after a bounded number of ranges, so its cost does
 * not grow with the swarm. Each node bounds the ranges below it, which prunes the common hopeless
 * searches: for a piece that only busy peers have reached, and for one that all have evicted.
 *
 * <p>Position is deliberately no part of the key. Every holder's range advances with every
 * heartbeat, and here that is two stores into a leaf.
 */
public final class HolderIndex {
  private static final int MAX_LEAF_SIZE = 64;

  /** A search that has found a candidate stops after this many ranges. */
  private static final int SCAN_TARGET = 64;

  private static final int SCAN_LIMIT = 2_048;

  private static final int START = 0;
  private static final int END = 1;
  private static final int LOCATION = 2;
  private static final int WINDOW = 3;
  private static final int STRIDE = 4;

  /** One range of one holder. */
  public static final class Entry {
    public final Member holder;
    private long key;
    private Node leaf;
    private int index;

    private Entry(Member holder, Node leaf) {
      this.holder = holder;
      this.leaf = leaf;
    }
  }

  /**
   * Receives the ranges that cover a search's pieces: in each leaf, those that score below the
   * limit, lowest first. It must not modify the index.
   */
  public interface Visitor {
    /** Returns whether the search has an acceptable candidate so far. */
    boolean visitRange(Entry entry, float score);

    /** Returns a score of at least 0. See {@link Locator#getGroup} for {@code location}. */
    default float scoreRange(Entry entry, int location, int endPiece) {
      return 0;
    }

    /** A finite limit implies an acceptable candidate. */
    default float getScoreLimit() {
      return Float.POSITIVE_INFINITY;
    }
  }

  private static final class Node {
    final @Nullable Node parent;
    final int depth;

    // Both null in a leaf. An array would add a cache miss to each level of a search.
    @Nullable Node left;
    @Nullable Node right;

    // Bounds, never too tight. Updates widen them and searches tighten them.
    int minStart = Integer.MAX_VALUE;
    int maxEnd;
    int maxWindow;

    // A leaf's ranges are packed, so that a scan touches no holder until it has a candidate.
    int size;
    int[] ranges = new int[2 * STRIDE];
    Entry[] entries = new Entry[2];

    Node(@Nullable Node parent) {
      this.parent = parent;
      depth = parent == null ? 0 : parent.depth + 1;
    }

    boolean isLeaf() {
      return left == null;
    }

    /** Returns the child that {@code key} belongs to; {@code ~key} selects the other one. */
    Node selectChild(long key) {
      boolean isRight = (key >>> (LocalityKey.BIT_COUNT - 1 - depth) & 1) == 1;
      return Objects.requireNonNull(isRight ? right : left);
    }
  }

  private Node root = new Node(null);
  private int scannedCount;
  private boolean hasCandidate;

  /** Adds a range at the holder's current location and key. */
  Entry addRange(Member holder, int start, int end) {
    Entry entry = new Entry(holder, root);
    entry.key = holder.location.localityKey;
    insertEntry(root, entry, start, end, Locator.packLocation(holder));
    return entry;
  }

  static void updateRange(@Nullable Entry entry, int start, int end) {
    if (entry == null) {
      return;
    }
    entry.leaf.ranges[entry.index * STRIDE + START] = start;
    entry.leaf.ranges[entry.index * STRIDE + END] = end;
    for (Node node = entry.leaf;
        node != null && (start < node.minStart || end > node.maxEnd);
        node = node.parent) {
      node.minStart = Math.min(node.minStart, start);
      node.maxEnd = Math.max(node.maxEnd, end);
    }
  }

  /** Sets the {@link FreeWindow} by which {@link #findWindow} selects the entry. */
  static void updateWindow(@Nullable Entry entry, int window) {
    if (entry == null) {
      return;
    }
    entry.leaf.ranges[entry.index * STRIDE + WINDOW] = window;
    for (Node node = entry.leaf;
        node != null && FreeWindow.mergeWindows(node.maxWindow, window) != node.maxWindow;
        node = node.parent) {
      node.maxWindow = FreeWindow.mergeWindows(node.maxWindow, window);
    }
  }

  /** For {@link MemberPrefetcher}: reads the entry, its leaf or its range, by {@code depth}. */
  public static int readEntry(@Nullable Entry entry, int depth) {
    if (entry == null) {
      return 0;
    }
    return switch (depth) {
      case 0 -> entry.index;
      case 1 -> entry.leaf.maxEnd;
      default -> entry.leaf.ranges[entry.index * STRIDE];
    };
  }

  static void removeRange(@Nullable Entry entry) {
    if (entry == null) {
      return;
    }
    Node leaf = entry.leaf;
    int last = --leaf.size;
    leaf.entries[entry.index] = leaf.entries[last];
    leaf.entries[entry.index].index = entry.index;
    System.arraycopy(leaf.ranges, last * STRIDE, leaf.ranges, entry.index * STRIDE, STRIDE);
    Arrays.fill(leaf.entries, last, last + 1, null);
    if (leaf.size < MAX_LEAF_SIZE / 4) {
      mergeLeaves(leaf.parent);
    }
  }

  /** Visits the ranges nearest to {@code key} that cover {@code firstPiece} to {@code endPiece}. */
  public void search(long key, int firstPiece, int endPiece, Visitor visitor) {
    scannedCount = 0;
    hasCandidate = false;
    searchNode(root, key, firstPiece, endPiece, visitor);
  }

  /**
   * Returns the suitable holder nearest to {@code key} that has the pieces of {@code demand}, and a
   * free window for a piece of {@code cadence}. Holders without one do not count toward the limit.
   */
  public @Nullable Member findWindow(
      long key, Demand demand, Cadence cadence, Predicate<Member> isSuitable) {
    scannedCount = 0;
    return findWindow(root, key, demand, cadence, isSuitable);
  }

  private @Nullable Member findWindow(
      Node node, long key, Demand demand, Cadence cadence, Predicate<Member> isSuitable) {
    if (!FreeWindow.mayFitPiece(node.maxWindow, cadence)
        || node.minStart > demand.firstPiece()
        || node.maxEnd < demand.getEndPiece()
        || scannedCount >= SCAN_LIMIT) {
      return null;
    }
    if (node.isLeaf()) {
      return findWindowInLeaf(node, demand, cadence, isSuitable);
    }
    Node near = node.selectChild(key);
    Node far = node.selectChild(~key);
    Member holder = findWindow(near, key, demand, cadence, isSuitable);
    holder = holder == null ? findWindow(far, key, demand, cadence, isSuitable) : holder;
    node.maxWindow = FreeWindow.mergeWindows(near.maxWindow, far.maxWindow);
    return holder;
  }

  private @Nullable Member findWindowInLeaf(
      Node leaf, Demand demand, Cadence cadence, Predicate<Member> isSuitable) {
    scannedCount++;
    int maxWindow = 0;
    for (int i = 0; i < leaf.size; i++) {
      int window = leaf.ranges[i * STRIDE + WINDOW];
      maxWindow = FreeWindow.mergeWindows(maxWindow, window);
      if (FreeWindow.mayFitPiece(window, cadence)
          && leaf.ranges[i * STRIDE + START] <= demand.firstPiece()
          && leaf.ranges[i * STRIDE + END] >= demand.getEndPiece()) {
        scannedCount++;
        if (isSuitable.test(leaf.entries[i].holder)) {
          return leaf.entries[i].holder;
        }
      }
    }
    leaf.maxWindow = maxWindow;
    return null;
  }

  boolean isEmpty() {
    return root.isLeaf() && root.size == 0;
  }

  public int countRanges() {
    return countRanges(root);
  }

  private static int countRanges(@Nullable Node node) {
    return node == null ? 0 : node.size + countRanges(node.left) + countRanges(node.right);
  }

  private void searchNode(Node node, long key, int firstPiece, int endPiece, Visitor visitor) {
    if (node.minStart > firstPiece || node.maxEnd < endPiece || scannedCount >= SCAN_LIMIT) {
      return;
    }
    if (node.isLeaf()) {
      searchLeaf(node, key, firstPiece, endPiece, visitor);
      return;
    }
    Node near = node.selectChild(key);
    searchNode(near, key, firstPiece, endPiece, visitor);
    if (hasCandidate && scannedCount >= SCAN_TARGET) {
      return; // Tightening the bounds would cost a cache miss on each level.
    }
    Node far = node.selectChild(~key);
    searchNode(far, key, firstPiece, endPiece, visitor);
    node.minStart = Math.min(near.minStart, far.minStart);
    node.maxEnd = Math.max(near.maxEnd, far.maxEnd);
  }

  /** Scores every range first, so that those cache misses overlap and few holders are read. */
  private void searchLeaf(Node leaf, long key, int firstPiece, int endPiece, Visitor visitor) {
    int minStart = Integer.MAX_VALUE;
    int maxEnd = 0;
    int[] ranges = leaf.ranges;
    // Ties start at an index that depends on the viewer, and not at the first to register.
    int rotation = leaf.size == 0 ? 0 : (int) (key & Integer.MAX_VALUE) % leaf.size;
    // The score's bits, which order like non-negative floats, and then the rotated index.
    long[] candidates = new long[leaf.size];
    int count = 0;
    for (int i = 0; i < leaf.size; i++) {
      int start = ranges[i * STRIDE + START];
      int end = ranges[i * STRIDE + END];
      minStart = Math.min(minStart, start);
      maxEnd = Math.max(maxEnd, end);
      if (start <= firstPiece && end >= endPiece) {
        float score = visitor.scoreRange(leaf.entries[i], ranges[i * STRIDE + LOCATION], end);
        candidates[count++] =
            (long) Float.floatToRawIntBits(score) << Integer.SIZE
                | (i < rotation ? i + leaf.size : i);
      }
    }
    leaf.minStart = minStart;
    leaf.maxEnd = maxEnd;
    scannedCount += leaf.size;
    for (; count > 0; count--) {
      long candidate = removeMinimum(candidates, count);
      float score = Float.intBitsToFloat((int) (candidate >>> Integer.SIZE));
      float limit = visitor.getScoreLimit();
      if (score >= limit) {
        hasCandidate |= limit < Float.POSITIVE_INFINITY;
        return;
      }
      hasCandidate = visitor.visitRange(leaf.entries[(int) candidate % leaf.size], score);
    }
  }

  /** Removes the lowest of the first {@code count} values. Few are taken, so a sort costs more. */
  private static long removeMinimum(long[] values, int count) {
    long minimum = values[count - 1];
    for (int i = 0; i < count - 1; i++) {
      long value = values[i];
      values[i] = Math.max(value, minimum);
      minimum = Math.min(value, minimum);
    }
    return minimum;
  }

  private static void insertEntry(Node subtree, Entry entry, int start, int end, int location) {
    Node node = subtree;
    while (true) {
      if (node.size >= MAX_LEAF_SIZE && node.depth < LocalityKey.BIT_COUNT) {
        splitLeaf(node);
      }
      if (node.isLeaf()) {
        break;
      }
      node = node.selectChild(entry.key);
    }
    if (node.size == node.entries.length) {
      node.entries = Arrays.copyOf(node.entries, Math.max(2, 2 * node.size));
      node.ranges = Arrays.copyOf(node.ranges, node.entries.length * STRIDE);
    }
    entry.leaf = node;
    entry.index = node.size++;
    node.entries[entry.index] = entry;
    node.ranges[entry.index * STRIDE + LOCATION] = location;
    updateRange(entry, start, end);
    updateWindow(entry, entry.holder.index.freeWindow);
  }

  private static void splitLeaf(Node node) {
    Entry[] entries = node.entries;
    int[] ranges = node.ranges;
    int size = node.size;
    node.left = new Node(node);
    node.right = new Node(node);
    node.entries = new Entry[0];
    node.ranges = new int[0];
    node.size = 0;
    moveEntries(entries, ranges, size, node);
  }

  private static void mergeLeaves(@Nullable Node parent) {
    for (Node node = parent; node != null; node = node.parent) {
      Node left = Objects.requireNonNull(node.left);
      Node right = Objects.requireNonNull(node.right);
      if (!left.isLeaf() || !right.isLeaf() || left.size + right.size >= MAX_LEAF_SIZE / 2) {
        return;
      }
      node.left = null;
      node.right = null;
      moveEntries(left.entries, left.ranges, left.size, node);
      moveEntries(right.entries, right.ranges, right.size, node);
    }
  }

  private static void moveEntries(Entry[] entries, int[] ranges, int size, Node target) {
    for (int i = 0; i < size; i++) {
      insertEntry(
          target,
          entries[i],
          ranges[i * STRIDE + START],
          ranges[i * STRIDE + END],
          ranges[i * STRIDE + LOCATION]);
    }
  }
}
