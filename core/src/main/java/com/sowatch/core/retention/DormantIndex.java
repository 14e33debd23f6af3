package com.sowatch.core.retention;

import static com.sowatch.core.flat.Rows.NONE;

import com.sowatch.core.ShardCapacity;
import com.sowatch.core.flat.ListColumn;
import com.sowatch.core.index.HolderIndex;
import com.sowatch.core.index.Indexes;
import com.sowatch.core.index.Locator;
import com.sowatch.core.index.SwarmRegistry;
import com.sowatch.core.member.Holdings;
import com.sowatch.core.member.MemberLayout;
import com.sowatch.core.member.PieceRanges;
import com.sowatch.core.ranking.Ranker;
import com.sowatch.core.reachability.Relays;
import com.sowatch.core.state.MemberTables;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Reachability;
import java.util.function.IntConsumer;
import org.agrona.collections.Int2IntHashMap;

/** The ranges of the peers that a shard can wake. No list is built from it. */
final class DormantIndex implements HolderIndex.Visitor {
  /** A long range saves later changes of source, so it may be this much further away. */
  private static final float SHORT_RANGE_WEIGHT = 0.3f;

  /** The remaining pieces that cost half of {@link #SHORT_RANGE_WEIGHT}. */
  private static final float HALF_WEIGHT_PIECE_COUNT = 32;

  /** The key of the trie of relays, in which each has piece 0, whatever it holds. */
  private static final int RELAY_KEY = createKey(Limits.MAX_TITLE_ID + 1, Reachability.OPEN);

  /** The class of the trie that has every peer but open ones and browsers. */
  private static final Reachability FILTERED = Reachability.INDEPENDENT_MAPPING;

  private static final long RELAY_RANGE = PieceRanges.packRange(0, 0, 1);

  private static final ListColumn POSITIONS =
      MemberLayout.DORMANT_INDEX.addList(MemberLayout.RANGE_COUNT_BITS);

  private final Holdings holdings;
  private final Relays relays;
  private final Locator locator;
  private final SwarmRegistry swarms;
  private final DormantRecords records;
  private final Ranker ranker;
  private final HolderIndex holders;
  private final IntConsumer trieRemover = this::removeTrie;

  /** By {@link #createKey}. Open peers are apart, because some viewers can use no others. */
  private final Int2IntHashMap rootsByKey = new Int2IntHashMap(NONE);

  private long maxRangeCount = Long.MAX_VALUE;
  private long maxTrieCount = Long.MAX_VALUE;
  private long rangeCount;

  // The search in progress.
  private int piece;
  private float costLimit;
  private boolean isRelayed;
  private int bestPeer;
  private float bestScore;

  DormantIndex(MemberTables tables, Indexes indexes, DormantRecords records, Ranker ranker) {
    holdings = tables.holdings;
    relays = tables.relays;
    locator = indexes.locator();
    swarms = indexes.swarms();
    this.records = records;
    this.ranker = ranker;
    holders = new HolderIndex(tables.rows, POSITIONS, locator);
  }

  /** {@code freeBytes} is what the shard's state may still grow by. */
  void setCapacity(ShardCapacity capacity, long freeBytes) {
    maxRangeCount = capacity.getMaxRangeCount();
    maxTrieCount =
        Math.min(
            capacity.getMaxIndexedTitleCount(),
            rootsByKey.size() + freeBytes / ShardCapacity.INDEXED_TITLE_BYTES);
  }

  int getTrieCount() {
    return rootsByKey.size();
  }

  /** Indexes the ranges of a peer anew, as far as there is room, unless it is disabled. */
  void addPeer(int peer) {
    removePeer(peer);
    Reachability peerClass = records.getReachability(peer);
    boolean isOpen = peerClass == Reachability.OPEN;
    int heldCount = holdings.getRangeCount(peer);
    int count = heldCount + (isOpen && relays.getSlotCount(peer) > 0 ? 1 : 0);
    // Inherited records may exceed this tracker's capacity.
    if (rangeCount + count > maxRangeCount || swarms.isDisabled(peer)) {
      return;
    }
    rangeCount += count;
    holders.addHolder(peer, count);
    for (int i = 0; i < count; i++) {
      long range = i < heldCount ? holdings.getRange(peer, i) : RELAY_RANGE;
      int key = i == heldCount ? RELAY_KEY : createKey(PieceRanges.getTitleId(range), peerClass);
      if (!rootsByKey.containsKey(key) && rootsByKey.size() < maxTrieCount) {
        rootsByKey.put(key, holders.addTrie(key));
      }
      if (rootsByKey.containsKey(key)) {
        holders.addRange(rootsByKey.get(key), peer, i, range, 0);
      }
    }
  }

  /** Removes a disabled peer, and adds any other that is missing. */
  void updatePeer(int peer) {
    if (holders.getRangeCount(peer) == 0 || swarms.isDisabled(peer)) {
      addPeer(peer);
    }
  }

  void removePeer(int peer) {
    rangeCount -= holders.getRangeCount(peer);
    holders.removeHolder(peer, trieRemover);
  }

  boolean containsTitle(int titleId) {
    return rootsByKey.containsKey(createKey(titleId, FILTERED))
        || rootsByKey.containsKey(createKey(titleId, Reachability.OPEN))
        || rootsByKey.containsKey(createKey(titleId, Reachability.WEBRTC));
  }

  /**
   * Returns the best holder of some pieces that the ranker's viewer can reach below a scaled cost.
   */
  int findPeer(int viewer, int titleId, int firstPiece, int endPiece, float limit) {
    piece = firstPiece;
    beginSearch(limit, false);
    Reachability viewerClass = records.getReachability(viewer);
    if (viewerClass.isBrowser()) {
      searchTrie(viewer, createKey(titleId, Reachability.WEBRTC), endPiece);
      return bestPeer;
    }
    if (!viewerClass.needsOpenSource()) {
      searchTrie(viewer, createKey(titleId, FILTERED), endPiece);
    }
    if (bestPeer == NONE
        || ranker.scoreGroup(locator.locateMember(bestPeer)) > SHORT_RANGE_WEIGHT) {
      searchTrie(viewer, createKey(titleId, Reachability.OPEN), endPiece);
    }
    return bestPeer;
  }

  /** Returns whether {@link #findPeer} or {@link #findRelayedPeer} would find a peer. */
  boolean containsHolder(int viewer, int titleId, int firstPiece, int endPiece, float limit) {
    return findPeer(viewer, titleId, firstPiece, endPiece, limit) != NONE
        || (ranker.allowsRelay() && findRelayedPeer(viewer, titleId, endPiece, limit) != NONE);
  }

  /** Repeats the last {@link #findPeer} among the peers behind NAT, whatever the viewer's class. */
  int findRelayedPeer(int viewer, int titleId, int endPiece, float limit) {
    beginSearch(limit, true);
    searchTrie(viewer, createKey(titleId, FILTERED), endPiece);
    return bestPeer;
  }

  /** Returns a near peer that offers to relay, and that the ranker's viewer can reach. */
  int findRelay(int viewer) {
    piece = 0;
    beginSearch(Ranker.COSTLY_SCORE, false);
    searchTrie(viewer, RELAY_KEY, 1);
    return bestPeer != NONE && locator.findIspId(bestPeer) == locator.findIspId(viewer)
        ? bestPeer
        : NONE;
  }

  @Override
  public float scoreRange(int group, int endPiece) {
    float cost = ranker.scoreGroup(group);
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
  public int findMinSharedBitCount(float scoreLimit) {
    return ranker.findMinSharedBitCount(Math.min(costLimit, scoreLimit));
  }

  @Override
  public boolean visitRange(int holder, float score) {
    Reachability holderClass = records.getReachability(holder);
    if (isRelayed
        ? ranker.isWorthWakingForRelay(holder, holderClass)
        : ranker.isWorthWaking(holder, holderClass)) {
      bestPeer = holder;
      bestScore = score;
    }
    return true;
  }

  private void beginSearch(float limit, boolean newIsRelayed) {
    costLimit = limit;
    isRelayed = newIsRelayed;
    bestPeer = NONE;
    bestScore = limit + SHORT_RANGE_WEIGHT;
  }

  private void searchTrie(int viewer, int key, int endPiece) {
    int root = rootsByKey.get(key);
    if (root != NONE) {
      holders.search(root, locator.findLocalityKey(viewer), piece, endPiece, this);
    }
  }

  private void removeTrie(int root) {
    rootsByKey.remove(holders.getTag(root));
    holders.removeTrie(root);
  }

  private static int createKey(int titleId, Reachability peerClass) {
    return 3 * titleId + (peerClass == Reachability.OPEN ? 1 : 0) + (peerClass.isBrowser() ? 2 : 0);
  }
}
