package com.sowatch.core.retention;

import com.sowatch.core.member.PieceRanges;
import com.sowatch.protocol.RetentionValue;
import java.util.ArrayDeque;
import java.util.Queue;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/** The copies of a shard's titles and the demand for them, in each ISP. */
final class CopyCounts {
  /**
   * An ISP's demand for a title starts at the ISP's share of the title's, and follows its own
   * fetches once there are about this many: those of a few viewers.
   */
  private static final double PRIOR_FETCH_COUNT = 1_500;

  /** A holder is evidence of one view, which a leader counts as at least this long ago. */
  private static final double PRIOR_VIEW_HOURS = 1;

  /** A tally without copies is dropped once its fetches have decayed below this. */
  private static final double NEGLIGIBLE_FETCH_COUNT = 100;

  private static final int TITLES_PER_SWEEP = 2;

  /** Bounds the tallies of one peer's titles in one ISP. It suffices for a cache of about 1 TB. */
  private static final int MAX_PEER_BYTES = 256 << 10;

  private static final Tally EMPTY = new Tally();
  private static final TitleTallies NO_TITLE =
      new TitleTallies(-1, EMPTY, new FetchCounter(), new Int2ObjectHashMap<>());

  private record TitleTallies(
      int titleId, Tally total, FetchCounter multiSlotFetches, Int2ObjectHashMap<Tally> byIspId) {}

  /** The inputs of {@link RetentionModel} for the blocks of one title in one ISP. */
  record Estimate(
      Tally isp,
      Tally total,
      double ispFetchRate,
      double totalFetchRate,
      double restrictedShare,
      boolean isMultiSlot) {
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
          ispFetchRate, totalFetchRate, others, isOpen ? restrictedShare : 0, isMultiSlot);
    }
  }

  private final Int2ObjectHashMap<TitleTallies> titles = new Int2ObjectHashMap<>();
  private final Queue<TitleTallies> sweepQueue = new ArrayDeque<>();
  private final Int2ObjectHashMap<FetchCounter> fetchesByIspId = new Int2ObjectHashMap<>();
  private final FetchCounter allFetches = new FetchCounter();
  private final FetchCounter restrictedFetches = new FetchCounter();
  private final long startMs;
  private long byteCount;
  private long maxByteCount = Long.MAX_VALUE;

  CopyCounts(long nowMs) {
    startMs = nowMs;
  }

  long getByteCount() {
    return byteCount;
  }

  void setMaxByteCount(long count) {
    maxByteCount = count;
  }

  /** {@code isRestricted} is whether the viewer reaches only open peers. */
  void addFetches(int titleId, int ispId, boolean isRestricted, int pieceCount, long nowMs) {
    if (byteCount >= maxByteCount) {
      return;
    }
    TitleTallies title = getOrAddTitle(titleId);
    title.total.fetches.addFetches(pieceCount, nowMs);
    getOrAddIsp(title, ispId).fetches.addFetches(pieceCount, nowMs);
    fetchesByIspId.computeIfAbsent(ispId, _ -> new FetchCounter()).addFetches(pieceCount, nowMs);
    allFetches.addFetches(pieceCount, nowMs);
    if (isRestricted) {
      restrictedFetches.addFetches(pieceCount, nowMs);
    }
  }

  /** Notes that a viewer with several slots made {@code pieceCount} of the added fetches. */
  void addMultiSlotFetches(int titleId, int pieceCount, long nowMs) {
    TitleTallies title = titles.get(titleId);
    if (title != null) {
      title.multiSlotFetches.addFetches(pieceCount, nowMs);
    }
  }

  Estimate estimateDemand(int titleId, int ispId, long nowMs) {
    TitleTallies title = titles.getOrDefault(titleId, NO_TITLE);
    Tally isp = title.byIspId.getOrDefault(ispId, EMPTY);
    FetchCounter ispFetches = fetchesByIspId.get(ispId);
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
        restrictedFetches.getCount(nowMs) / allCount,
        2 * title.multiSlotFetches.getCount(nowMs) > titleCount);
  }

  /** Drops what is no longer held or fetched of a few more titles. */
  void sweepTitles(long nowMs) {
    for (int i = 0; i < TITLES_PER_SWEEP && !sweepQueue.isEmpty(); i++) {
      TitleTallies title = sweepQueue.remove();
      int ispCount = title.byIspId.size();
      title
          .byIspId
          .keySet()
          .removeIfInt(ispId -> isUnused(title.byIspId.getOrDefault(ispId, EMPTY), nowMs));
      byteCount -= (long) (ispCount - title.byIspId.size()) * Tally.estimateBytes(0);
      if (isUnused(title.total, nowMs)) {
        byteCount -= (1L + title.byIspId.size()) * Tally.estimateBytes(0);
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

  static boolean hasSameBlocks(long range, long other) {
    return PieceRanges.getTitleId(range) == PieceRanges.getTitleId(other)
        && getStartBlock(range) == getStartBlock(other)
        && getEndBlock(range) == getEndBlock(other);
  }

  private static boolean isUnused(Tally tally, long nowMs) {
    return tally.getEndBlock() == 0 && tally.fetches.getCount(nowMs) < NEGLIGIBLE_FETCH_COUNT;
  }

  /** Adds {@code change} copies of one of the {@link PieceRanges}. */
  void addCopies(long range, int ispId, boolean isOpen, int change) {
    int startBlock = getStartBlock(range);
    int endBlock = getEndBlock(range);
    if (startBlock < endBlock) {
      TitleTallies title = getOrAddTitle(PieceRanges.getTitleId(range));
      Tally isp = getOrAddIsp(title, ispId);
      byteCount -= Tally.estimateBytes(title.total.getEndBlock() + isp.getEndBlock());
      title.total.addCopies(startBlock, endBlock, isOpen, change);
      isp.addCopies(startBlock, endBlock, isOpen, change);
      byteCount += Tally.estimateBytes(title.total.getEndBlock() + isp.getEndBlock());
    }
  }

  /** Returns whether one peer's sorted {@code ranges} may be counted. */
  boolean hasRoom(LongArrayList ranges) {
    long peerBytes = 0;
    for (int i = 0; i < ranges.size(); i++) {
      long range = ranges.getLong(i);
      boolean isLastOfTitle =
          i == ranges.size() - 1
              || PieceRanges.getTitleId(range) != PieceRanges.getTitleId(ranges.getLong(i + 1));
      peerBytes += isLastOfTitle ? Tally.estimateBytes(getEndBlock(range)) : 0;
    }
    return peerBytes <= MAX_PEER_BYTES && byteCount + peerBytes <= maxByteCount;
  }

  private Tally getOrAddIsp(TitleTallies title, int ispId) {
    return title.byIspId.computeIfAbsent(ispId, _ -> createTally());
  }

  private Tally createTally() {
    byteCount += Tally.estimateBytes(0);
    return new Tally();
  }

  private TitleTallies getOrAddTitle(int titleId) {
    TitleTallies title = titles.get(titleId);
    if (title == null) {
      title =
          new TitleTallies(titleId, createTally(), new FetchCounter(), new Int2ObjectHashMap<>());
      titles.put(titleId, title);
      sweepQueue.add(title);
    }
    return title;
  }
}
