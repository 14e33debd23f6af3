package com.sowatch.core.index;

import com.sowatch.core.ShardCapacity;
import com.sowatch.core.member.Member;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.protocol.Reachability;
import java.util.function.Predicate;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** The ranges of the peers that a shard can wake. No list is built from it. */
public final class DormantIndex implements HolderIndex.Visitor {
  /** A long range saves later changes of source, so it may be this much further away. */
  private static final float SHORT_RANGE_WEIGHT = 0.3f;

  /** The remaining pieces that cost half of {@link #SHORT_RANGE_WEIGHT}. */
  private static final float HALF_WEIGHT_PIECE_COUNT = 32;

  private final Locator locator;
  private final Predicate<Member> filter;
  private final Predicate<Member> isDisabled;

  /** By {@link #createKey}. Open peers are apart, because some viewers can use no others. */
  private final Int2ObjectHashMap<HolderIndex> indexes = new Int2ObjectHashMap<>();

  private long maxRangeCount = Long.MAX_VALUE;
  private long maxIndexCount = Long.MAX_VALUE;
  private long rangeCount;

  // The search in progress.
  private Member viewer = new Member(0, 0);
  private int piece;

  private float costLimit;
  private Predicate<Member> searchFilter;
  private @Nullable Member bestPeer;
  private float bestScore;

  /** {@code filter} tests a holder for the viewer of the current search. */
  public DormantIndex(Locator locator, Predicate<Member> filter, Predicate<Member> isDisabled) {
    this.isDisabled = isDisabled;
    this.filter = filter;
    searchFilter = filter;
    this.locator = locator;
  }

  /** {@code freeBytes} is what the shard's state may still grow by. */
  public void setCapacity(ShardCapacity capacity, long freeBytes) {
    maxRangeCount = capacity.getMaxRangeCount();
    maxIndexCount =
        Math.min(
            capacity.getMaxIndexedTitleCount(),
            indexes.size() + freeBytes / ShardCapacity.INDEXED_TITLE_BYTES);
  }

  public int getIndexCount() {
    return indexes.size();
  }

  /** Indexes the ranges of a peer anew, as far as there is room, unless it is disabled. */
  public void addPeer(Member peer) {
    removePeer(peer);
    // Inherited records may exceed this tracker's capacity.
    if (rangeCount + peer.record.ranges.length > maxRangeCount || isDisabled.test(peer)) {
      return;
    }
    rangeCount += peer.record.ranges.length;
    locator.locateMember(peer);
    long[] ranges = peer.record.ranges;
    var entries = new HolderIndex.Entry[ranges.length];
    int[] keys = new int[ranges.length];
    for (int i = 0; i < ranges.length; i++) {
      keys[i] =
          createKey(
              PieceRanges.getTitleId(ranges[i]), peer.cache.reachability == Reachability.OPEN);
      if (indexes.size() < maxIndexCount || indexes.containsKey(keys[i])) {
        entries[i] =
            indexes
                .computeIfAbsent(keys[i], _ -> new HolderIndex())
                .addRange(peer, PieceRanges.getStart(ranges[i]), PieceRanges.getEnd(ranges[i]));
      }
    }
    peer.index.dormantEntries = entries;
    peer.index.dormantKeys = keys;
  }

  /** Removes a disabled peer, and adds any other that is missing. */
  public void updatePeer(Member peer) {
    if (peer.index.dormantEntries == null || isDisabled.test(peer)) {
      addPeer(peer);
    }
  }

  public void removePeer(Member peer) {
    HolderIndex.@Nullable Entry[] entries = peer.index.dormantEntries;
    int[] keys = peer.index.dormantKeys;
    for (int i = 0; entries != null && keys != null && i < entries.length; i++) {
      rangeCount--;
      HolderIndex.removeRange(entries[i]);
      indexes.computeIfPresent(keys[i], (_, index) -> index.isEmpty() ? null : index);
    }
    peer.index.dormantEntries = null;
    peer.index.dormantKeys = null;
  }

  public boolean containsTitle(int titleId) {
    return indexes.containsKey(createKey(titleId, false))
        || indexes.containsKey(createKey(titleId, true));
  }

  /** Returns the best holder of some pieces that the viewer can reach below a scaled cost. */
  public @Nullable Member findPeer(
      Member newViewer, int titleId, int firstPiece, int endPiece, float limit) {
    viewer = newViewer;
    piece = firstPiece;
    costLimit = limit;
    searchFilter = filter;
    bestPeer = null;
    bestScore = limit + SHORT_RANGE_WEIGHT;
    if (!viewer.cache.reachability.needsOpenSource()) {
      searchIndex(createKey(titleId, false), endPiece);
    }
    if (bestPeer == null || findCost(bestPeer.location.group) > SHORT_RANGE_WEIGHT) {
      searchIndex(createKey(titleId, true), endPiece);
    }
    return bestPeer;
  }

  /** Repeats the last {@link #findPeer} among the peers behind NAT, whatever the viewer's class. */
  public @Nullable Member findFilteredPeer(
      int titleId, int endPiece, float limit, Predicate<Member> isSuitable) {
    costLimit = limit;
    searchFilter = isSuitable;
    bestPeer = null;
    bestScore = limit + SHORT_RANGE_WEIGHT;
    searchIndex(createKey(titleId, false), endPiece);
    return bestPeer;
  }

  @Override
  public float scoreRange(HolderIndex.Entry entry, int location, int endPiece) {
    float cost = findCost(locator.getGroup(location, entry));
    return cost >= costLimit
        ? Float.MAX_VALUE
        : cost
            + SHORT_RANGE_WEIGHT
                * HALF_WEIGHT_PIECE_COUNT
                / (HALF_WEIGHT_PIECE_COUNT + (float) (endPiece - piece));
  }

  @Override
  public float getScoreLimit() {
    return bestScore;
  }

  @Override
  public boolean visitRange(HolderIndex.Entry entry, float score) {
    if (searchFilter.test(entry.holder)) {
      bestPeer = entry.holder;
      bestScore = score;
    }
    return true;
  }

  private void searchIndex(int key, int endPiece) {
    HolderIndex index = indexes.get(key);
    if (index != null) {
      index.search(viewer.location.localityKey, piece, endPiece, this);
    }
  }

  private float findCost(int group) {
    var topology = locator.getTopology();
    return topology.getCostScale().scaleCost(topology.getCost(group, viewer.location.group));
  }

  private static int createKey(int titleId, boolean isOpen) {
    return 2 * titleId + (isOpen ? 1 : 0);
  }
}
