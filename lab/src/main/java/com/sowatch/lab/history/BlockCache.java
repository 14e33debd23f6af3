package com.sowatch.lab.history;

import static com.sowatch.core.retention.RetentionModel.BLOCK_PIECE_COUNT;

import com.sowatch.client.logic.PieceInventory;
import com.sowatch.lab.workload.Session;
import com.sowatch.protocol.RetentionValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * A cache that follows the eviction rule of {@link PieceInventory} a block at a time, since that
 * class takes too long for the 60 billion pieces of the earlier sessions of {@code homes}.
 */
final class BlockCache {
  /** The tracker's view of the blocks that one device holds. */
  interface Guide {
    /** {@code isCounted} is whether the device's own copy is among the counted ones. */
    int computeValue(int titleId, int block, boolean isCounted);

    void addCopies(int titleId, int block, int delta);
  }

  // An entry is a range within one block: its title id, start, length, counted flag and value.
  private static final long VALUE_MASK = 0xFF;
  private static final long COUNTED_BIT = 1 << 8;
  private static final int LENGTH_SHIFT = 9;
  private static final int LENGTH_MASK = 0x1FF;
  private static final int START_SHIFT = 18;
  private static final int START_MASK = (1 << 21) - 1;
  private static final int TITLE_SHIFT = 39;

  private final int capacity;

  /** Sorted and disjoint. */
  private long[] entries = {};

  private int entryCount;
  private int pieceCount;
  private int playedTitleId = -1;
  private int playedEndPiece;

  BlockCache(int capacity) {
    this.capacity = capacity;
  }

  BlockCache copy() {
    var copy = new BlockCache(capacity);
    copy.entries = entries.clone();
    copy.entryCount = entryCount;
    copy.pieceCount = pieceCount;
    return copy;
  }

  /** Adds the pieces from {@code start} to {@code end}, exclusive, without evicting. */
  void playPieces(int titleId, int start, int end) {
    playedTitleId = titleId;
    playedEndPiece = end;
    long key =
        (long) titleId << TITLE_SHIFT | (long) (start - start % BLOCK_PIECE_COUNT) << START_SHIFT;
    int index = -Arrays.binarySearch(entries, 0, entryCount, key) - 1;
    while (start < end) {
      boolean hasNext = index < entryCount && getTitleId(entries[index]) == titleId;
      int nextStart = hasNext ? getStart(entries[index]) : Integer.MAX_VALUE;
      if (nextStart <= start) {
        start = Math.max(start, getEnd(entries[index++]));
        continue;
      }
      int blockEnd = start - start % BLOCK_PIECE_COUNT + BLOCK_PIECE_COUNT;
      int length = Math.min(Math.min(end, nextStart), blockEnd) - start;
      long entry = (long) titleId << TITLE_SHIFT | (long) start << START_SHIFT;
      if (start % BLOCK_PIECE_COUNT > 0 && index > 0 && isAdjacent(entries[index - 1], entry)) {
        entries[index - 1] += (long) length << LENGTH_SHIFT;
      } else {
        insertEntry(index++, entry | (long) length << LENGTH_SHIFT);
      }
      pieceCount += length;
      start += length;
    }
  }

  /** Blends in new values, and then evicts what exceeds the capacity. */
  void applyGuide(Guide guide) {
    for (int i = 0; i < entryCount; i++) {
      long entry = entries[i];
      int value = guide.computeValue(getTitleId(entry), getBlock(entry), isCounted(entry));
      int storedValue = (int) (entry & VALUE_MASK);
      entries[i] +=
          (storedValue == 0 ? value : RetentionValue.blendValues(storedValue, value)) - storedValue;
    }
    while (pieceCount > capacity) {
      evictRange(guide);
    }
  }

  /** Makes the guide's counts include this cache's present blocks, or none of them. */
  void updateCounts(Guide guide, boolean isOnline) {
    for (int i = 0; i < entryCount; i++) {
      long entry = entries[i];
      int middle = getBlock(entry) * BLOCK_PIECE_COUNT + BLOCK_PIECE_COUNT / 2;
      boolean isCopy = isOnline && getStart(entry) <= middle && middle < getEnd(entry);
      if (isCopy != isCounted(entry)) {
        guide.addCopies(getTitleId(entry), getBlock(entry), isCopy ? 1 : -1);
        entries[i] ^= COUNTED_BIT;
      }
    }
  }

  /** Returns the cache with the latest played run last. */
  StoredCache toStoredCache() {
    List<Session.Run> runs = new ArrayList<>();
    List<RetentionValue> values = new ArrayList<>(entryCount);
    for (int i = 0; i < entryCount; i++) {
      long entry = entries[i];
      int titleId = getTitleId(entry);
      boolean isJoined = i > 0 && isAdjacent(entries[i - 1], entry);
      int start = isJoined ? runs.removeLast().start() : getStart(entry);
      runs.add(new Session.Run(titleId, start, getEnd(entry)));
      int blockStart = getBlock(entry) * BLOCK_PIECE_COUNT;
      values.add(
          new RetentionValue(
              titleId, blockStart, blockStart + BLOCK_PIECE_COUNT, (int) (entry & VALUE_MASK)));
    }
    runs.sort(
        Comparator.comparing(run ->
            run.titleId() == playedTitleId
                && run.start() < playedEndPiece
                && playedEndPiece <= run.end()));
    return new StoredCache(runs, values);
  }

  private void evictRange(Guide guide) {
    int lowestIndex = 0;
    int lowestScore = Integer.MAX_VALUE;
    for (int i = 0; i < entryCount; i++) {
      if ((entries[i] & VALUE_MASK) - RetentionValue.STEPS_PER_DOUBLING >= lowestScore) {
        continue; // Its score cannot be lower, and takes longer to compute.
      }
      int score = computeScore(i);
      if (score < lowestScore) {
        lowestScore = score;
        lowestIndex = i;
      }
    }
    long entry = entries[lowestIndex];
    int count = Math.min(pieceCount - capacity, getLength(entry));
    pieceCount -= count;
    if (count < getLength(entry)) {
      boolean isRangeEnd = hasPrevious(lowestIndex) && !hasPrevious(lowestIndex + 1);
      entries[lowestIndex] +=
          (isRangeEnd ? 0 : (long) count << START_SHIFT) - ((long) count << LENGTH_SHIFT);
      return;
    }
    if (isCounted(entry)) {
      guide.addCopies(getTitleId(entry), getBlock(entry), -1);
    }
    System.arraycopy(entries, lowestIndex + 1, entries, lowestIndex, --entryCount - lowestIndex);
  }

  private int computeScore(int index) {
    long entry = entries[index];
    int score = (int) (entry & VALUE_MASK);
    if (getTitleId(entry) == playedTitleId) {
      int distance = getStart(entry) + getLength(entry) / 2 - playedEndPiece;
      if (distance >= -capacity / PieceInventory.RECENT_SHARE_DIVISOR && distance < capacity) {
        return 2 * RetentionValue.MAX_VALUE; // Recent, or pinned.
      }
    }
    boolean hasNext = hasPrevious(index + 1);
    if (hasPrevious(index)) {
      return hasNext ? score + PieceInventory.SPLIT_PENALTY : score;
    }
    int length = getLength(entry) + (hasNext ? getLength(entries[index + 1]) : 0);
    return length < PieceInventory.SHORT_RANGE_PIECE_COUNT
        ? score - RetentionValue.STEPS_PER_DOUBLING
        : score;
  }

  private boolean hasPrevious(int index) {
    return index > 0 && index < entryCount && isAdjacent(entries[index - 1], entries[index]);
  }

  private void insertEntry(int index, long entry) {
    if (entryCount == entries.length) {
      entries = Arrays.copyOf(entries, entryCount + entryCount / 8 + 4);
    }
    System.arraycopy(entries, index, entries, index + 1, entryCount++ - index);
    entries[index] = entry;
  }

  private static boolean isAdjacent(long first, long second) {
    return (first >>> START_SHIFT) + getLength(first) == second >>> START_SHIFT;
  }

  private static boolean isCounted(long entry) {
    return (entry & COUNTED_BIT) != 0;
  }

  private static int getTitleId(long entry) {
    return (int) (entry >>> TITLE_SHIFT);
  }

  private static int getBlock(long entry) {
    return getStart(entry) / BLOCK_PIECE_COUNT;
  }

  private static int getStart(long entry) {
    return (int) (entry >>> START_SHIFT) & START_MASK;
  }

  private static int getLength(long entry) {
    return (int) (entry >>> LENGTH_SHIFT) & LENGTH_MASK;
  }

  private static int getEnd(long entry) {
    return getStart(entry) + getLength(entry);
  }
}
