package com.sowatch.core.retention;

import com.sowatch.core.member.Holdings;
import com.sowatch.protocol.RetentionValue;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Chooses what a peer should copy inside its ISP. See journal/isp-copies.md. */
final class CopyPlanner {
  /** An ISP's candidates are the titles of its latest counted peers. */
  private static final int CANDIDATE_COUNT = 512;

  private static final int SAMPLE_SIZE = 16;
  private static final int MAX_BLOCK_COUNT = 4;

  /** A ring of title ids. */
  private static final class Candidates {
    final IntArrayList titleIds = new IntArrayList();
    int writeIndex;
    int readIndex;
  }

  private final Holdings holdings;
  private final CopyCounts counts;
  private final Int2ObjectHashMap<Candidates> candidatesByIspId = new Int2ObjectHashMap<>();

  CopyPlanner(Holdings holdings, CopyCounts counts) {
    this.holdings = holdings;
    this.counts = counts;
  }

  void addCandidate(int ispId, int titleId) {
    Candidates candidates = candidatesByIspId.computeIfAbsent(ispId, _ -> new Candidates());
    if (candidates.titleIds.size() < CANDIDATE_COUNT) {
      candidates.titleIds.addInt(titleId);
    } else {
      candidates.titleIds.setInt(candidates.writeIndex, titleId);
      candidates.writeIndex = (candidates.writeIndex + 1) % CANDIDATE_COUNT;
    }
  }

  /** Returns the best range of a few titles that the ISP holds, if it reaches {@code minValue}. */
  @Nullable RetentionValue findOrder(
      int peer, int ispId, boolean isOpen, int minValue, long nowMs) {
    Candidates candidates = candidatesByIspId.get(ispId);
    RetentionValue best = null;
    for (int i = 0;
        candidates != null && i < Math.min(SAMPLE_SIZE, candidates.titleIds.size());
        i++) {
      candidates.readIndex = (candidates.readIndex + 1) % candidates.titleIds.size();
      int titleId = candidates.titleIds.getInt(candidates.readIndex);
      RetentionValue range = findRange(peer, ispId, isOpen, titleId, minValue, nowMs);
      best = range != null && (best == null || range.value() > best.value()) ? range : best;
    }
    return best;
  }

  private @Nullable RetentionValue findRange(
      int peer, int ispId, boolean isOpen, int titleId, int minValue, long nowMs) {
    CopyCounts.Estimate estimate = counts.estimateDemand(titleId, ispId, nowMs);
    int bestStart = 0;
    int bestCount = 0;
    int bestSum = 0;
    int count = 0;
    int sum = 0;
    for (int block = 0; block < estimate.isp().getEndBlock(); block++) {
      boolean isAvailable =
          estimate.isp().getCopyCount(block) > 0
              && !holdings.hasPiece(peer, titleId, Blocks.getMiddlePiece(block));
      int value = isAvailable ? estimate.computeCopyValue(block, isOpen) : 0;
      if (value < minValue || count == MAX_BLOCK_COUNT) {
        count = 0;
        sum = 0;
      }
      if (value >= minValue) {
        count++;
        sum += value;
      }
      if (sum - count * (minValue - 1) > bestSum - bestCount * (minValue - 1)) {
        bestStart = block + 1 - count;
        bestCount = count;
        bestSum = sum;
      }
    }
    if (bestCount == 0) {
      return null;
    }
    // Only the middle piece of a block is known to be held.
    boolean isStartHeld = bestStart == 0 || estimate.isp().getCopyCount(bestStart - 1) > 0;
    return new RetentionValue(
        titleId,
        isStartHeld ? Blocks.getStartPiece(bestStart) : Blocks.getMiddlePiece(bestStart),
        Blocks.getStartPiece(bestStart + bestCount),
        bestSum / bestCount);
  }
}
