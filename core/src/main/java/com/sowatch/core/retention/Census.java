package com.sowatch.core.retention;

import com.sowatch.core.member.PieceRanges;
import com.sowatch.protocol.RetentionValue;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import org.agrona.collections.Int2ObjectHashMap;

/** The copies of a shard's titles and the demand for them, in each ISP. */
final class Census {
  /**
   * An ISP's demand for a title starts at the ISP's share of the title's, and follows its own
   * fetches once there are about this many: those of a few viewers.
   */
  private static final double PRIOR_FETCH_COUNT = 1_500;

  /** A holder is evidence of one view, which a leader counts as at least this long ago. */
  private static final double PRIOR_VIEW_HOURS = 1;

  /** A tally without copies is dropped once its fetches have decayed below this. */
  private static final double NEGLIGIBLE_FETCH_COUNT = 100;

  private static final int SWEPT_TITLES_PER_TICK = 2;

  /** Bounds the tallies of one peer's titles in one ISP. It suffices for a cache of about 1 TB. */
  private static final int MAX_PEER_BYTES = 256 << 10;

  private static final Tally EMPTY = new Tally();
  private static final TitleTallies NO_TITLE = new TitleTallies(-1, EMPTY, Map.of());

  private record TitleTallies(int titleId, Tally total, Map<String, Tally> byIspName) {}

  /** The inputs of {@link RetentionModel} for the blocks of one title in one ISP. */
  record Estimate(
      Tally isp, Tally total, double ispFetchRate, double totalFetchRate, double restrictedShare) {
    /**
     * Discounts the value by the copies that the ISP usually has. Where those are many, a block
     * that has few now will have more before its holders leave.
     */
    int computeCopyValue(int block, boolean isOpen) {
      double usualCount = total.getCopyCount(block) * ispFetchRate / totalFetchRate;
      double doublingCount = 2 * StrictMath.log1p(usualCount) / StrictMath.log(2);
      // A copy is of use only once all the present holders have left.
      doublingCount += isp.getCopyCount(block) - 1;
      return computeValue(block, isOpen, 0)
          - (int) (RetentionValue.STEPS_PER_DOUBLING * doublingCount);
    }

    /** {@code ownCount} is 1 if the tallies include the holder's own copy, else 0. */
    int computeValue(int block, boolean isOpen, int ownCount) {
      int ownOpenCount = isOpen ? ownCount : 0;
      var others =
          new RetentionModel.Copies(
              isp.getCopyCount(block) - ownCount,
              isp.getOpenCopyCount(block) - ownOpenCount,
              total.getCopyCount(block) - ownCount,
              total.getOpenCopyCount(block) - ownOpenCount);
      return RetentionModel.computeValue(
          ispFetchRate, totalFetchRate, others, isOpen ? restrictedShare : 0);
    }
  }

  private final Int2ObjectHashMap<TitleTallies> titles = new Int2ObjectHashMap<>();
  private final Queue<TitleTallies> sweepQueue = new ArrayDeque<>();
  private final Map<String, FetchCounter> fetchesByIspName = new HashMap<>();
  private final FetchCounter allFetches = new FetchCounter();
  private final FetchCounter restrictedFetches = new FetchCounter();
  private final long startMs;
  private long byteCount;
  private long maxByteCount = Long.MAX_VALUE;

  Census(long nowMs) {
    startMs = nowMs;
  }

  long getByteCount() {
    return byteCount;
  }

  void setMaxByteCount(long count) {
    maxByteCount = count;
  }

  /** {@code isRestricted} is whether the viewer reaches only open peers. */
  void addFetches(int titleId, String ispName, boolean isRestricted, int pieceCount, long nowMs) {
    if (byteCount >= maxByteCount) {
      return;
    }
    TitleTallies title = getOrAddTitle(titleId);
    title.total.fetches.addFetches(pieceCount, nowMs);
    getOrAddIsp(title, ispName).fetches.addFetches(pieceCount, nowMs);
    fetchesByIspName
        .computeIfAbsent(ispName, _ -> new FetchCounter())
        .addFetches(pieceCount, nowMs);
    allFetches.addFetches(pieceCount, nowMs);
    if (isRestricted) {
      restrictedFetches.addFetches(pieceCount, nowMs);
    }
  }

  /**
   * Counts {@code heldRanges}, which {@link PieceRanges} reads, in place of the peer's earlier
   * ones. Counts none if they are too large, or the census is full.
   */
  void replaceCopies(CacheState peer, long[] heldRanges, String ispName, boolean isOpen) {
    long[] ranges = hasRoom(heldRanges) ? heldRanges : CacheState.NO_RANGES;
    long[] previous = peer.countedRanges;
    boolean isComparable =
        previous.length == ranges.length
            && peer.isCountedAsOpen == isOpen
            && peer.countedIspName.equals(ispName);
    for (int i = 0; i < Math.max(previous.length, ranges.length); i++) {
      if (isComparable && hasSameBlocks(previous[i], ranges[i])) {
        continue;
      }
      if (i < ranges.length) {
        addCopies(ranges[i], ispName, isOpen, 1);
      }
      if (i < previous.length) {
        addCopies(previous[i], peer.countedIspName, peer.isCountedAsOpen, -1);
      }
    }
    if (previous.length == ranges.length) {
      System.arraycopy(ranges, 0, previous, 0, ranges.length);
    } else {
      peer.countedRanges = ranges.clone();
    }
    peer.countedIspName = ispName;
    peer.isCountedAsOpen = isOpen;
  }

  Estimate estimateDemand(int titleId, String ispName, long nowMs) {
    TitleTallies title = titles.getOrDefault(titleId, NO_TITLE);
    Tally isp = title.byIspName.getOrDefault(ispName, EMPTY);
    FetchCounter ispFetches = fetchesByIspName.get(ispName);
    double allCount = allFetches.getCount(nowMs) + 1;
    double ispShare = ((ispFetches == null ? 0 : ispFetches.getCount(nowMs)) + 1) / allCount;
    double titleCount = title.total.fetches.getCount(nowMs);
    // No shard knows a title's length, but somebody holds its end.
    int pieceCount = Blocks.getStartPiece(Math.max(1, title.total.getEndBlock()));
    double hours = FetchCounter.computeWindowHours(nowMs - startMs);
    double totalRate =
        Math.max(1 / Math.max(hours, PRIOR_VIEW_HOURS), titleCount / hours / pieceCount);
    double ispBias =
        (PRIOR_FETCH_COUNT + isp.fetches.getCount(nowMs))
            / (PRIOR_FETCH_COUNT + ispShare * titleCount);
    return new Estimate(
        isp,
        title.total,
        totalRate * Math.min(1, ispShare * ispBias),
        totalRate,
        restrictedFetches.getCount(nowMs) / allCount);
  }

  /** Drops what is no longer held or fetched of a few more titles. */
  void sweepTitles(long nowMs) {
    for (int i = 0; i < SWEPT_TITLES_PER_TICK && !sweepQueue.isEmpty(); i++) {
      TitleTallies title = sweepQueue.remove();
      int ispCount = title.byIspName.size();
      title.byIspName.values().removeIf(tally -> isUnused(tally, nowMs));
      byteCount -= (long) (ispCount - title.byIspName.size()) * Tally.estimateBytes(0);
      if (isUnused(title.total, nowMs)) {
        byteCount -= (1L + title.byIspName.size()) * Tally.estimateBytes(0);
        titles.remove(title.titleId);
      } else {
        sweepQueue.add(title);
      }
    }
  }

  static int getStartBlock(long range) {
    return Blocks.countBlocksBelow(PieceRanges.getStart(range));
  }

  static int getEndBlock(long range) {
    return Blocks.countBlocksBelow(PieceRanges.getEnd(range));
  }

  private static boolean hasSameBlocks(long range, long other) {
    return PieceRanges.getTitleId(range) == PieceRanges.getTitleId(other)
        && getStartBlock(range) == getStartBlock(other)
        && getEndBlock(range) == getEndBlock(other);
  }

  private static boolean isUnused(Tally tally, long nowMs) {
    return tally.getEndBlock() == 0 && tally.fetches.getCount(nowMs) < NEGLIGIBLE_FETCH_COUNT;
  }

  private void addCopies(long range, String ispName, boolean isOpen, int change) {
    int startBlock = getStartBlock(range);
    int endBlock = getEndBlock(range);
    if (startBlock < endBlock) {
      TitleTallies title = getOrAddTitle(PieceRanges.getTitleId(range));
      Tally isp = getOrAddIsp(title, ispName);
      byteCount -= Tally.estimateBytes(title.total.getEndBlock() + isp.getEndBlock());
      title.total.addCopies(startBlock, endBlock, isOpen, change);
      isp.addCopies(startBlock, endBlock, isOpen, change);
      byteCount += Tally.estimateBytes(title.total.getEndBlock() + isp.getEndBlock());
    }
  }

  private boolean hasRoom(long[] ranges) {
    long peerBytes = 0;
    for (int i = 0; i < ranges.length; i++) {
      peerBytes +=
          PieceRanges.isLastOfTitle(ranges, i) ? Tally.estimateBytes(getEndBlock(ranges[i])) : 0;
    }
    return peerBytes <= MAX_PEER_BYTES && byteCount + peerBytes <= maxByteCount;
  }

  private Tally getOrAddIsp(TitleTallies title, String ispName) {
    return title.byIspName.computeIfAbsent(ispName, _ -> createTally());
  }

  private Tally createTally() {
    byteCount += Tally.estimateBytes(0);
    return new Tally();
  }

  private TitleTallies getOrAddTitle(int titleId) {
    TitleTallies title = titles.get(titleId);
    if (title == null) {
      title = new TitleTallies(titleId, createTally(), new HashMap<>());
      titles.put(titleId, title);
      sweepQueue.add(title);
    }
    return title;
  }
}
