package com.sowatch.core.index;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.alto.Topology;
import com.sowatch.core.flat.IntColumn;
import com.sowatch.core.flat.ListColumn;
import com.sowatch.core.flat.RowLayout;
import com.sowatch.core.flat.Rows;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.core.routing.LocalityKey;
import com.sowatch.protocol.Cadence;
import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Limits;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/**
 * A forest of binary tries on {@link LocalityKey}. Each has the piece ranges of one title at a set
 * of peers, and is named by its root.
 *
 * <p>A search descends toward the viewer's key first, so it meets the viewer's group, then its
 * metro, then its ISP, then the rest. It stops after a bounded number of ranges, so its cost does
 * not grow with the swarm. Each node bounds the ranges below it, which prunes the common hopeless
 * searches: for a piece that only busy peers have reached, and for one that all have evicted.
 *
 * <p>Position is deliberately no part of the key. Every holder's range advances with every
 * heartbeat, and here that is one store into a leaf.
 */
public final class HolderIndex {
  /**
   * Receives the ranges that cover a search's pieces: in each leaf, those that score below the
   * limit, lowest first. It must not use the index.
   */
  public interface Visitor {
    /** Returns whether the search has an acceptable candidate so far. */
    boolean visitRange(int holder, float score);

    /** Announces the first {@code count} of {@code groups}, before their ranges are scored. */
    default void prefetchGroups(int[] groups, int count) {}

    /** Returns a score of at least 0 for a range of a holder in {@code group}. */
    default float scoreRange(int group, int endPiece) {
      return 0;
    }

    /** A finite limit implies an acceptable candidate. */
    default float getScoreLimit() {
      return Float.POSITIVE_INFINITY;
    }

    /**
     * Returns how many leading bits of its locality code a range's group must share with the
     * search's key to score below {@code scoreLimit}; more than 32 if no range can.
     */
    default int findMinSharedBitCount(float scoreLimit) {
      return 0;
    }
  }

  private static final int DEFAULT_MAX_LEAF_SIZE = 64;

  /** A search that has found a candidate stops after this many ranges. */
  private static final int SCAN_TARGET = 64;

  private static final int SCAN_LIMIT = 2_048;

  private static final RowLayout LAYOUT = new RowLayout();
  private static final RowLayout.Segment NODE = LAYOUT.addSegment(12);

  // Bounds, never too tight. Updates widen them and searches tighten them.
  private static final IntColumn MIN_START = NODE.addInt(21);
  private static final IntColumn MAX_END = NODE.addInt(21);
  private static final IntColumn MAX_WINDOW = NODE.addInt(FreeWindow.BIT_COUNT);

  private static final IntColumn DEPTH = NODE.addInt(6);
  private static final IntColumn LEFT = NODE.addInt(32);
  private static final IntColumn RIGHT = NODE.addInt(32);
  private static final IntColumn PARENT = NODE.addInt(32);

  /** A leaf's {@link LeafEntries#packSpan spans}, which are all that a scan reads. */
  private static final ListColumn SPANS = NODE.addList(24);

  /** The {@link LeafEntries#packOwner owner} of each span. */
  private static final ListColumn OWNERS = NODE.addList(24);

  /** Every span has a group of this locations version, or of a later one. */
  private static final IntColumn VERSION = NODE.addInt(Locator.VERSION_BITS);

  private static final IntColumn ROOT_TAG = NODE.addInt(32);

  private final Rows nodes = new Rows(LAYOUT, 0);
  private final Rows memberRows;
  private final ListColumn positions;
  private final Locator locator;
  private final int maxLeafSize;

  // The search in progress.
  private long[] candidates = new long[DEFAULT_MAX_LEAF_SIZE];
  private int[] groups = new int[DEFAULT_MAX_LEAF_SIZE];
  private int scannedCount;
  private boolean hasCandidate;
  private float scoreLimit;
  private int minSharedBitCount;

  /**
   * Creates an empty forest.
   *
   * @param positions gets the leaf and slot of each of a holder's ranges; 0 if it is not indexed
   */
  public HolderIndex(Rows memberRows, ListColumn positions, Locator locator) {
    this(memberRows, positions, locator, DEFAULT_MAX_LEAF_SIZE);
  }

  HolderIndex(Rows memberRows, ListColumn positions, Locator locator, int maxLeafSize) {
    this.maxLeafSize = maxLeafSize;
    this.memberRows = memberRows;
    this.positions = positions;
    this.locator = locator;
  }

  /** Returns the root of a new trie. {@code tag} is only for {@link #getTag}. */
  public int addTrie(int tag) {
    int root = addNode(NONE);
    nodes.set(root, ROOT_TAG, tag);
    return root;
  }

  public int getTag(int root) {
    return nodes.get(root, ROOT_TAG);
  }

  /** The trie must be empty. */
  public void removeTrie(int root) {
    nodes.removeRow(root);
  }

  public boolean isEmpty(int root) {
    return isLeaf(root) && getSize(root) == 0;
  }

  public int countRanges(int node) {
    return isLeaf(node)
        ? getSize(node)
        : countRanges(nodes.get(node, LEFT)) + countRanges(nodes.get(node, RIGHT));
  }

  /** Call before {@link #addRange}, for a holder that is not in this forest. */
  public void addHolder(int holder, int rangeCount) {
    memberRows.resizeList(holder, positions, rangeCount);
  }

  /** Returns the count of the latest {@link #addHolder}, or 0. */
  public int getRangeCount(int holder) {
    return memberRows.getLength(holder, positions);
  }

  /** Adds one of the holder's {@link PieceRanges} at its current location. */
  public void addRange(int root, int holder, int rangeIndex, long range, int window) {
    long span = LeafEntries.packSpan(PieceRanges.getStart(range), PieceRanges.getEnd(range), 0);
    insertEntry(root, span, LeafEntries.packOwner(holder, rangeIndex, window));
  }

  void updateRange(int holder, int rangeIndex, int start, int end) {
    long position = memberRows.get(holder, positions, rangeIndex);
    int leaf = getLeaf(position);
    if (leaf != NONE) {
      int group = LeafEntries.getGroup(nodes.get(leaf, SPANS, getSlot(position)));
      nodes.set(leaf, SPANS, getSlot(position), LeafEntries.packSpan(start, end, group));
      widenBounds(leaf, start, end);
    }
  }

  /** Sets the {@link FreeWindow} by which {@link #findWindow} selects the holder. */
  void updateWindow(int holder, int window) {
    for (int i = 0; i < getRangeCount(holder); i++) {
      long position = memberRows.get(holder, positions, i);
      int leaf = getLeaf(position);
      if (leaf != NONE) {
        nodes.set(leaf, OWNERS, getSlot(position), LeafEntries.packOwner(holder, i, window));
        widenWindow(leaf, window);
      }
    }
  }

  /** Passes the root of each trie that this leaves empty to {@code emptyTrieListener}. */
  public void removeHolder(int holder, IntConsumer emptyTrieListener) {
    for (int i = 0; i < getRangeCount(holder); i++) {
      long position = memberRows.get(holder, positions, i);
      if (getLeaf(position) != NONE) {
        int leaf = removeEntry(getLeaf(position), getSlot(position));
        if (getSize(leaf) == 0 && nodes.get(leaf, PARENT) == NONE) {
          emptyTrieListener.accept(leaf);
        }
      }
    }
    memberRows.resizeList(holder, positions, 0);
  }

  /** Brings the holder's positions into the cache. */
  long touchPositions(int holder) {
    return memberRows.touchList(holder, positions);
  }

  /** Brings the span of the holder's last range into the cache. */
  long touchSpan(int holder) {
    int count = getRangeCount(holder);
    long position = count == 0 ? 0 : memberRows.get(holder, positions, count - 1);
    return position == 0 ? 0 : nodes.get(getLeaf(position), SPANS, getSlot(position));
  }

  /** Visits the ranges nearest to {@code key} that cover {@code firstPiece} to {@code endPiece}. */
  public void search(int root, long key, int firstPiece, int endPiece, Visitor visitor) {
    scannedCount = 0;
    hasCandidate = false;
    scoreLimit = Float.POSITIVE_INFINITY;
    minSharedBitCount = 0;
    if (isWorthSearching(root, firstPiece, endPiece)) {
      updateLimit(visitor);
      searchNode(root, Integer.SIZE, key, firstPiece, endPiece, visitor);
    }
  }

  /**
   * Returns the suitable holder nearest to {@code key} that has the pieces of {@code demand}, and a
   * free window for a piece of {@code cadence}. Holders without one do not count toward the limit.
   */
  public int findWindow(
      int root, long key, Demand demand, Cadence cadence, IntPredicate isSuitable) {
    scannedCount = 0;
    return findWindowBelow(root, key, demand, cadence, isSuitable);
  }

  private int findWindowBelow(
      int node, long key, Demand demand, Cadence cadence, IntPredicate isSuitable) {
    if (!FreeWindow.mayFitPiece(nodes.get(node, MAX_WINDOW), cadence)
        || !isWorthSearching(node, demand.firstPiece(), demand.getEndPiece())) {
      return NONE;
    }
    if (isLeaf(node)) {
      return findWindowInLeaf(node, demand, cadence, isSuitable);
    }
    int near = selectChild(node, key);
    int far = selectChild(node, ~key);
    int holder = findWindowBelow(near, key, demand, cadence, isSuitable);
    holder = holder == NONE ? findWindowBelow(far, key, demand, cadence, isSuitable) : holder;
    int window = FreeWindow.mergeWindows(nodes.get(near, MAX_WINDOW), nodes.get(far, MAX_WINDOW));
    nodes.set(node, MAX_WINDOW, window);
    return holder;
  }

  private int findWindowInLeaf(int leaf, Demand demand, Cadence cadence, IntPredicate isSuitable) {
    scannedCount++;
    int maxWindow = 0;
    for (int slot = 0; slot < getSize(leaf); slot++) {
      long owner = nodes.get(leaf, OWNERS, slot);
      long span = nodes.get(leaf, SPANS, slot);
      maxWindow = FreeWindow.mergeWindows(maxWindow, LeafEntries.getWindow(owner));
      if (FreeWindow.mayFitPiece(LeafEntries.getWindow(owner), cadence)
          && LeafEntries.getStart(span) <= demand.firstPiece()
          && LeafEntries.getEnd(span) >= demand.getEndPiece()) {
        scannedCount++;
        if (isSuitable.test(LeafEntries.getHolder(owner))) {
          return LeafEntries.getHolder(owner);
        }
      }
    }
    nodes.set(leaf, MAX_WINDOW, maxWindow);
    return NONE;
  }

  private boolean isWorthSearching(int node, int firstPiece, int endPiece) {
    return nodes.get(node, MIN_START) <= firstPiece
        && nodes.get(node, MAX_END) >= endPiece
        && scannedCount < SCAN_LIMIT;
  }

  /** No locality code below {@code node} shares more than {@code sharedBitCount} with the key. */
  private void searchNode(
      int node, int sharedBitCount, long key, int firstPiece, int endPiece, Visitor visitor) {
    if (sharedBitCount < minSharedBitCount || !isWorthSearching(node, firstPiece, endPiece)) {
      return;
    }
    if (isLeaf(node)) {
      visitCandidates(node, scoreLeaf(node, key, firstPiece, endPiece, visitor), visitor);
      updateLimit(visitor);
      return;
    }
    int near = selectChild(node, key);
    searchNode(near, sharedBitCount, key, firstPiece, endPiece, visitor);
    int farBitCount = Math.min(sharedBitCount, nodes.get(node, DEPTH));
    if (farBitCount < minSharedBitCount || (hasCandidate && scannedCount >= SCAN_TARGET)) {
      return; // Tightening the bounds would cost a cache miss on each level.
    }
    int far = selectChild(node, ~key);
    searchNode(far, farBitCount, key, firstPiece, endPiece, visitor);
    nodes.set(node, MIN_START, Math.min(nodes.get(near, MIN_START), nodes.get(far, MIN_START)));
    nodes.set(node, MAX_END, Math.max(nodes.get(near, MAX_END), nodes.get(far, MAX_END)));
  }

  private void updateLimit(Visitor visitor) {
    float limit = visitor.getScoreLimit();
    if (limit != scoreLimit) {
      scoreLimit = limit;
      minSharedBitCount = limit > 0 ? visitor.findMinSharedBitCount(limit) : Integer.SIZE + 1;
    }
  }

  /**
   * Scores every covering range before any holder is read, so that those cache misses overlap.
   * Returns the number of {@link #candidates}, each of which has the score's bits, which order like
   * non-negative floats, and then the rotated slot.
   */
  private int scoreLeaf(int leaf, long key, int firstPiece, int endPiece, Visitor visitor) {
    if (nodes.get(leaf, VERSION) != locator.getLocationsVersion()) {
      relocateEntries(leaf);
    }
    int count = collectCoveringSlots(leaf, firstPiece, endPiece);
    if (minSharedBitCount > 0) {
      count = retainNearSlots(count, LocalityKey.getLocalityCode(key));
    }
    visitor.prefetchGroups(groups, count);
    int size = getSize(leaf);
    // Ties start at a slot that depends on the viewer, and not at the first to register.
    int rotation = size == 0 ? 0 : (int) (key & Integer.MAX_VALUE) % size;
    for (int i = 0; i < count; i++) {
      int slot = (int) candidates[i];
      float score = visitor.scoreRange(groups[i], LeafEntries.getEnd(nodes.get(leaf, SPANS, slot)));
      candidates[i] =
          (long) Float.floatToRawIntBits(score) << Integer.SIZE
              | (slot < rotation ? slot + size : slot);
    }
    return count;
  }

  /**
   * Stores them in {@link #candidates} and their groups in {@link #groups}, and returns their
   * number. It also tightens the leaf's bounds.
   */
  private int collectCoveringSlots(int leaf, int firstPiece, int endPiece) {
    int size = getSize(leaf);
    if (size > candidates.length) {
      candidates = new long[size];
      groups = new int[size];
    }
    long[] spans = nodes.getArray(leaf, SPANS);
    int offset = nodes.getOffset(leaf, SPANS);
    int minStart = Limits.MAX_PIECE_COUNT;
    int maxEnd = 0;
    int count = 0;
    for (int slot = 0; slot < size; slot++) {
      long span = spans[offset + slot];
      int start = LeafEntries.getStart(span);
      int end = LeafEntries.getEnd(span);
      minStart = Math.min(minStart, start);
      maxEnd = Math.max(maxEnd, end);
      candidates[count] = slot;
      groups[count] = LeafEntries.getGroup(span);
      // 1 if neither difference is negative. A branch here would often be mispredicted.
      count += ~((firstPiece - start) | (end - endPiece)) >>> (Integer.SIZE - 1);
    }
    nodes.set(leaf, MIN_START, minStart);
    nodes.set(leaf, MAX_END, maxEnd);
    scannedCount += size;
    return count;
  }

  /** Spares the other candidates a lookup of their cost, which nearly always misses the cache. */
  private int retainNearSlots(int count, int localityCode) {
    Topology topology = locator.getTopology();
    int nearCount = 0;
    for (int i = 0; i < count; i++) {
      int difference = topology.getLocalityCode(groups[i]) ^ localityCode;
      candidates[nearCount] = candidates[i];
      groups[nearCount] = groups[i];
      nearCount += Integer.numberOfLeadingZeros(difference) >= minSharedBitCount ? 1 : 0;
    }
    hasCandidate |= nearCount < count;
    return nearCount;
  }

  private void visitCandidates(int leaf, int candidateCount, Visitor visitor) {
    for (int count = candidateCount; count > 0; count--) {
      long candidate = removeMinimum(candidates, count);
      float score = Float.intBitsToFloat((int) (candidate >>> Integer.SIZE));
      float limit = visitor.getScoreLimit();
      if (score >= limit) {
        hasCandidate |= limit < Float.POSITIVE_INFINITY;
        return;
      }
      long owner = nodes.get(leaf, OWNERS, (int) candidate % getSize(leaf));
      hasCandidate = visitor.visitRange(LeafEntries.getHolder(owner), score);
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

  /** The holders keep their leaf until their next heartbeat, but are scored by their new groups. */
  private void relocateEntries(int leaf) {
    for (int slot = 0; slot < getSize(leaf); slot++) {
      int group = locator.locateMember(LeafEntries.getHolder(nodes.get(leaf, OWNERS, slot)));
      nodes.set(leaf, SPANS, slot, LeafEntries.replaceGroup(nodes.get(leaf, SPANS, slot), group));
    }
    nodes.set(leaf, VERSION, locator.getLocationsVersion());
  }

  private void insertEntry(int subtree, long span, long owner) {
    int holder = LeafEntries.getHolder(owner);
    long key = locator.findLocalityKey(holder);
    int node = subtree;
    while (!isLeaf(node) || trySplitLeaf(node)) {
      node = selectChild(node, key);
    }
    int slot = getSize(node);
    if (slot == 0) {
      nodes.set(node, VERSION, locator.getLocationsVersion());
    }
    resizeLeaf(node, slot + 1);
    storeEntry(node, slot, LeafEntries.replaceGroup(span, locator.locateMember(holder)), owner);
    widenBounds(node, LeafEntries.getStart(span), LeafEntries.getEnd(span));
    widenWindow(node, LeafEntries.getWindow(owner));
  }

  /** Returns the leaf that has the remaining entries. */
  private int removeEntry(int leaf, int slot) {
    int last = getSize(leaf) - 1;
    if (slot != last) {
      storeEntry(leaf, slot, nodes.get(leaf, SPANS, last), nodes.get(leaf, OWNERS, last));
    }
    resizeLeaf(leaf, last);
    int node = leaf;
    for (int parent = nodes.get(leaf, PARENT);
        last < maxLeafSize / 4 && parent != NONE && tryMergeChildren(parent);
        parent = nodes.get(parent, PARENT)) {
      node = parent;
    }
    return node;
  }

  private void storeEntry(int leaf, int slot, long span, long owner) {
    nodes.set(leaf, SPANS, slot, span);
    nodes.set(leaf, OWNERS, slot, owner);
    long position = (long) leaf << Integer.SIZE | slot;
    memberRows.set(
        LeafEntries.getHolder(owner), positions, LeafEntries.getRangeIndex(owner), position);
  }

  private boolean trySplitLeaf(int leaf) {
    if (getSize(leaf) < maxLeafSize || nodes.get(leaf, DEPTH) == LocalityKey.BIT_COUNT) {
      return false;
    }
    nodes.set(leaf, LEFT, addNode(leaf));
    nodes.set(leaf, RIGHT, addNode(leaf));
    copyEntries(leaf, leaf);
    resizeLeaf(leaf, 0);
    return true;
  }

  private boolean tryMergeChildren(int node) {
    int left = nodes.get(node, LEFT);
    int right = nodes.get(node, RIGHT);
    if (!isLeaf(left) || !isLeaf(right) || getSize(left) + getSize(right) >= maxLeafSize / 2) {
      return false;
    }
    nodes.set(node, LEFT, NONE);
    nodes.set(node, RIGHT, NONE);
    copyEntries(left, node);
    copyEntries(right, node);
    nodes.removeRow(left);
    nodes.removeRow(right);
    return true;
  }

  private void copyEntries(int source, int subtree) {
    for (int slot = 0; slot < getSize(source); slot++) {
      insertEntry(subtree, nodes.get(source, SPANS, slot), nodes.get(source, OWNERS, slot));
    }
  }

  private void widenBounds(int leaf, int start, int end) {
    for (int node = leaf;
        node != NONE && (start < nodes.get(node, MIN_START) || end > nodes.get(node, MAX_END));
        node = nodes.get(node, PARENT)) {
      nodes.set(node, MIN_START, Math.min(nodes.get(node, MIN_START), start));
      nodes.set(node, MAX_END, Math.max(nodes.get(node, MAX_END), end));
    }
  }

  private void widenWindow(int leaf, int window) {
    for (int node = leaf; node != NONE; node = nodes.get(node, PARENT)) {
      int merged = FreeWindow.mergeWindows(nodes.get(node, MAX_WINDOW), window);
      if (merged == nodes.get(node, MAX_WINDOW)) {
        return;
      }
      nodes.set(node, MAX_WINDOW, merged);
    }
  }

  private int addNode(int parent) {
    int node = nodes.addRow();
    nodes.set(node, PARENT, parent);
    nodes.set(node, DEPTH, parent == NONE ? 0 : nodes.get(parent, DEPTH) + 1);
    nodes.set(node, MIN_START, Limits.MAX_PIECE_COUNT);
    return node;
  }

  private void resizeLeaf(int leaf, int size) {
    nodes.resizeList(leaf, SPANS, size);
    nodes.resizeList(leaf, OWNERS, size);
  }

  /** Returns the child that {@code key} belongs to; {@code ~key} selects the other one. */
  private int selectChild(int node, long key) {
    boolean isRight = (key >>> (LocalityKey.BIT_COUNT - 1 - nodes.get(node, DEPTH)) & 1) == 1;
    return isRight ? nodes.get(node, RIGHT) : nodes.get(node, LEFT);
  }

  private boolean isLeaf(int node) {
    return nodes.get(node, LEFT) == NONE;
  }

  private int getSize(int leaf) {
    return nodes.getLength(leaf, SPANS);
  }

  private static int getLeaf(long position) {
    return (int) (position >>> Integer.SIZE);
  }

  private static int getSlot(long position) {
    return (int) position;
  }
}
