package com.sowatch.client.logic;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.RetentionValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The index of a viewer's cache. Of the pieces that are not pinned for playback, it evicts those
 * without a retention value, oldest first, and then the least valuable. A piece stops being
 * reported a few pieces before it is evicted, so that the eviction reaches the tracker before a
 * viewer that was sent here asks for it. See journal/retention.md.
 */
public final class PieceInventory {
  /** Observes changes. */
  public interface Listener {
    default void onReportedPiecesChanged(int titleId) {}

    void onPieceEvicted(int titleId, int piece);
  }

  /** Consecutive pieces of one title that were added in order. */
  private static final class Run {
    final int titleId;
    int start;
    int end;

    Run(int titleId, int start, int end) {
      this.titleId = titleId;
      this.start = start;
      this.end = end;
    }

    boolean contains(int otherTitleId, int piece) {
      return titleId == otherTitleId && start <= piece && piece < end;
    }
  }

  private record PieceSizes(int pieceSize, int lastPiece, int lastPieceSize) {}

  private static final PieceSizes UNIT_SIZES = new PieceSizes(1, -1, 1);

  /** About what the shortest title occupies on a disk, with its directory and manifest. */
  private static final int MIN_LAST_PIECE_BYTES = 16 * 1_024;

  private static final int NOTICE_PIECE_COUNT = 3;

  /** The newest pieces, this fraction of the cache, are kept for the viewers just behind. */
  public static final int RECENT_SHARE_DIVISOR = 10;

  /** Each further range costs its viewers a change of source. */
  public static final int SPLIT_PENALTY = 4 * RetentionValue.STEPS_PER_DOUBLING;

  /** A shorter range counts as half as valuable. */
  public static final int SHORT_RANGE_PIECE_COUNT = 24;

  private final List<Run> reportedRuns = new ArrayList<>(2);
  private @Nullable RetentionTable retention;

  /** The keys of the pieces that are held but no longer reported, oldest first. None is pinned. */
  private final long[] expiringKeys = new long[NOTICE_PIECE_COUNT + 1];

  private int expiringCount;

  private @Nullable Listener listener;

  /** The pieces of a title without an entry have the size 1. */
  private @Nullable Map<Integer, PieceSizes> pieceSizes;

  private long maxSize;
  private long reportedSize;

  /** The size of the pieces that are played, in which the capacity is counted. */
  private int playedPieceSize = 1;

  private int pinnedTitleId = -1;

  /** The starts of the pinned ranges, which divide the cache evenly. */
  private int[] pinnedStartPieces = new int[1];

  /** For each pinned range, the end of the pieces from its start on that are evicted last. */
  private int[] upcomingEndPieces = new int[1];

  // The reported pieces of the playing title, or else the last changed one. Most lookups are for
  // it.
  private int recentTitleId = -1;
  private RangeSet recentPieces = RangeSet.EMPTY;

  /** Those of the other titles; most viewers have none. */
  private @Nullable Map<Integer, RangeSet> otherPieces;

  /** Creates an empty inventory for at most {@code capacity} pieces. */
  public PieceInventory(int capacity) {
    setCapacity(capacity);
  }

  public void setListener(Listener newListener) {
    listener = newListener;
  }

  int getCapacity() {
    return Numbers.clamp(maxSize / playedPieceSize, 1, Integer.MAX_VALUE);
  }

  public void setCapacity(int newCapacity) {
    Arguments.checkRange("capacity", newCapacity, 1, Integer.MAX_VALUE);
    setMaxSize(newCapacity, 1);
  }

  /** Bounds the sum of the pieces' sizes. One played piece always fits. */
  public void setMaxSize(long newMaxSize, int newPlayedPieceSize) {
    playedPieceSize = newPlayedPieceSize;
    maxSize = Math.max(newMaxSize, newPlayedPieceSize);
    restorePinnedPieces();
    evictExcess();
  }

  /** Pieces of another size are other content, so they are evicted. */
  public void setPieceSizes(int titleId, int pieceBytes, long titleBytes) {
    int lastPiece = (int) ((titleBytes - 1) / pieceBytes);
    long lastBytes = Math.max(titleBytes - (long) lastPiece * pieceBytes, MIN_LAST_PIECE_BYTES);
    var sizes = new PieceSizes(pieceBytes, lastPiece, (int) Math.min(lastBytes, pieceBytes));
    if (!sizes.equals(getPieceSizes(titleId))) {
      evictTitles(id -> id == titleId);
      pieceSizes = Objects.requireNonNullElseGet(pieceSizes, HashMap::new);
      pieceSizes.put(titleId, sizes);
    }
  }

  /** Evicts all pieces of the titles whose ids match {@code isEvicted}, also pinned ones. */
  public void evictTitles(IntPredicate isEvicted) {
    for (long key : Arrays.copyOf(expiringKeys, expiringCount)) {
      if (isEvicted.test(getTitleId(key))) {
        evictPiece(getTitleId(key), (int) key);
      }
    }
    for (Run run : List.copyOf(reportedRuns)) {
      while (run.start < run.end && isEvicted.test(run.titleId)) {
        evictPiece(run.titleId, run.start);
      }
    }
  }

  private void evictPiece(int titleId, int piece) {
    removePiece(titleId, piece);
    if (listener != null) {
      listener.onPieceEvicted(titleId, piece);
    }
  }

  private PieceSizes getPieceSizes(int titleId) {
    return pieceSizes == null ? UNIT_SIZES : pieceSizes.getOrDefault(titleId, UNIT_SIZES);
  }

  private int getPieceSize(int titleId, int piece) {
    PieceSizes sizes = getPieceSizes(titleId);
    return piece == sizes.lastPiece() ? sizes.lastPieceSize() : sizes.pieceSize();
  }

  /**
   * Exempts the pieces from {@code startPiece} on from eviction, as many as the cache can report,
   * in place of those of the previous call.
   */
  void pinPieces(int titleId, int startPiece) {
    if (titleId != pinnedTitleId
        || pinnedStartPieces.length != 1
        || startPiece != pinnedStartPieces[0]) {
      int[] startPieces = {startPiece};
      pinPieces(titleId, startPieces, startPieces);
    }
  }

  /** The same for several ranges. What follows each, up to {@code endPieces}, is evicted last. */
  void pinPieces(int titleId, int[] startPieces, int[] endPieces) {
    pinnedTitleId = titleId;
    pinnedStartPieces = startPieces;
    upcomingEndPieces = endPieces;
    restorePinnedPieces();
    evictExcess();
  }

  void unpinPieces() {
    pinnedTitleId = -1;
  }

  /** Returns whether the piece is exempt from eviction, or will be once it is added. */
  boolean isPinned(int titleId, int piece) {
    return findUnpinnedPiece(titleId, piece) > piece;
  }

  /** Returns whether each pinned range covers its reader's next piece too. */
  public boolean canPinNextPieces() {
    return getMaxReportedCount() >= 2 * pinnedStartPieces.length;
  }

  private int findUnpinnedPiece(int titleId, int piece) {
    if (titleId == pinnedTitleId) {
      for (int startPiece : pinnedStartPieces) {
        int length =
            Math.min(getMaxReportedCount() / pinnedStartPieces.length, Limits.MAX_PIECE_COUNT);
        if (piece >= startPiece && piece - startPiece < length) {
          return findUnpinnedPiece(titleId, startPiece + length);
        }
      }
    }
    return piece;
  }

  /** Returns the first piece from {@code piece} on that is neither pinned nor ahead of a reader. */
  private int findUnneededPiece(int titleId, int piece) {
    int unpinnedPiece = findUnpinnedPiece(titleId, piece);
    for (int i = 0; titleId == pinnedTitleId && i < pinnedStartPieces.length; i++) {
      if (pinnedStartPieces[i] <= unpinnedPiece && unpinnedPiece < upcomingEndPieces[i]) {
        return findUnneededPiece(titleId, upcomingEndPieces[i]);
      }
    }
    return unpinnedPiece;
  }

  public boolean containsTitle(int titleId) {
    return !getReportedPieces(titleId).isEmpty()
        || Arrays.stream(expiringKeys, 0, expiringCount)
            .anyMatch(key -> getTitleId(key) == titleId);
  }

  public boolean containsPiece(int titleId, int piece) {
    if (getReportedPieces(titleId).contains(piece)) {
      return true;
    }
    for (int i = 0; i < expiringCount; i++) {
      if (expiringKeys[i] == createKey(titleId, piece)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the first piece from {@code piece} on that is not held, whether reported or not. */
  int findNextAbsent(int titleId, int piece) {
    RangeSet reported = getReportedPieces(titleId);
    int absentPiece = reported.findNextAbsent(piece);
    while (expiringCount > 0 && containsPiece(titleId, absentPiece)) {
      absentPiece = reported.findNextAbsent(absentPiece + 1);
    }
    return absentPiece;
  }

  public RangeSet getReportedPieces(int titleId) {
    if (titleId == recentTitleId) {
      return recentPieces;
    }
    return otherPieces == null ? RangeSet.EMPTY : otherPieces.getOrDefault(titleId, RangeSet.EMPTY);
  }

  /** Returns the titles with reported pieces, most recently added first. */
  public List<Integer> getTitleIds() {
    List<Run> newestFirst = new ArrayList<>(reportedRuns);
    Collections.reverse(newestFirst);
    return newestFirst.stream().map(run -> run.titleId).distinct().toList();
  }

  /** Adds the verified pieces from {@code start} to {@code end}, exclusive, as the newest. */
  public void addPieces(int titleId, int start, int end) {
    Arguments.checkRange("titleId", titleId, 0, Limits.MAX_TITLE_ID);
    Arguments.checkRange("start", start, 0, Limits.MAX_PIECE_COUNT - 1);
    Arguments.checkRange("end", end, start + 1L, Limits.MAX_PIECE_COUNT);
    reportPieces(titleId, start, end);
    evictExcess();
  }

  private void reportPieces(int titleId, int start, int end) {
    removeExpiringKeys(createKey(titleId, start), createKey(titleId, end));
    RangeSet pieces = getReportedPieces(titleId);
    for (int piece = start; piece < end; piece++) {
      if (!pieces.contains(piece)) {
        Run last = reportedRuns.isEmpty() ? null : reportedRuns.get(reportedRuns.size() - 1);
        if (last != null && last.titleId == titleId && last.end == piece) {
          last.end++;
        } else {
          reportedRuns.add(new Run(titleId, piece, piece + 1));
        }
        reportedSize += getPieceSize(titleId, piece);
      }
    }
    setReportedPieces(titleId, pieces.addRange(start, end));
  }

  /** Sets the value of a range, and of the title's adjacent pieces that have none. */
  public void putRetentionValue(RetentionValue value) {
    retention = Objects.requireNonNullElseGet(retention, RetentionTable::new);
    retention.putValue(value);
  }

  /** Returns whether a piece of {@code range} would displace nothing of nearly its value. */
  boolean hasRoomFor(RetentionValue range) {
    if (reportedSize + getPieceSizes(range.titleId()).pieceSize() <= getMaxReportedSize()) {
      return true;
    }
    long key = retention == null ? -1 : findLeastValuableKey(retention);
    return retention != null
        && key >= 0
        && retention.findValue(getTitleId(key), (int) key) + RetentionValue.STEPS_PER_DOUBLING
            <= range.value();
  }

  void addCopiedPiece(RetentionValue order, int piece) {
    if (getReportedPieces(order.titleId()).isEmpty()) {
      putRetentionValue(order);
    }
    addPieces(order.titleId(), piece, piece + 1);
  }

  /** Combines a tracker's value with the earlier ones of its range. */
  void blendRetentionValue(RetentionValue value) {
    if (getReportedPieces(value.titleId()).isEmpty()) {
      return;
    }
    int storedValue =
        retention == null
            ? RetentionTable.UNKNOWN_VALUE
            : retention.findExactValue(value.titleId(), value.startPiece());
    putRetentionValue(
        storedValue == RetentionTable.UNKNOWN_VALUE
            ? value
            : new RetentionValue(
                value.titleId(),
                value.startPiece(),
                value.endPiece(),
                RetentionValue.blendValues(storedValue, value.value())));
  }

  /** Returns whether the title has values, and all are below {@code value}. */
  boolean isValuedBelow(int titleId, int value) {
    int highestValue =
        retention == null ? RetentionTable.UNKNOWN_VALUE : retention.findHighestValue(titleId);
    return highestValue != RetentionTable.UNKNOWN_VALUE && highestValue < value;
  }

  /** Returns what {@link #putRetentionValue} needs to restore the values. */
  public List<RetentionValue> listRetentionValues() {
    return retention == null ? List.of() : retention.listValues();
  }

  /** Forgets a piece whose stored bytes are missing or damaged. */
  public void removePiece(int titleId, int piece) {
    removeExpiringKeys(createKey(titleId, piece), createKey(titleId, piece) + 1);
    for (int i = 0; i < reportedRuns.size(); i++) {
      Run run = reportedRuns.get(i);
      if (run.contains(titleId, piece)) {
        if (run.start < piece) {
          reportedRuns.add(i++, new Run(titleId, run.start, piece));
        }
        run.start = piece + 1;
        if (run.start == run.end) {
          reportedRuns.remove(i);
        }
        reportedSize -= getPieceSize(titleId, piece);
        setReportedPieces(titleId, getReportedPieces(titleId).removeRange(piece, piece + 1));
        if (retention != null && getReportedPieces(titleId).isEmpty()) {
          retention.removeTitle(titleId);
        }
        return;
      }
    }
  }

  private int getMaxReportedCount() {
    return getCapacity() - getNoticeCount();
  }

  private long getMaxReportedSize() {
    return maxSize - (long) getNoticeCount() * playedPieceSize;
  }

  private int getNoticeCount() {
    return Math.min(NOTICE_PIECE_COUNT, getCapacity() / 4);
  }

  /** Reports the expiring pieces that have become pinned. Then call {@link #evictExcess}. */
  private void restorePinnedPieces() {
    for (int i = expiringCount - 1; i >= 0; i--) {
      int titleId = getTitleId(expiringKeys[i]);
      int piece = (int) expiringKeys[i];
      if (isPinned(titleId, piece)) {
        reportPieces(titleId, piece, piece + 1);
      }
    }
  }

  private void evictExcess() {
    while (reportedSize > getMaxReportedSize()) {
      long key = retention == null ? -1 : findLeastValuableKey(retention);
      key = key >= 0 ? key : findOldestUnpinnedKey();
      removePiece(getTitleId(key), (int) key);
      expiringKeys[expiringCount++] = key;
      evictExpiringPieces();
    }
    evictExpiringPieces();
  }

  private long findOldestUnpinnedKey() {
    long remainingSize = reportedSize - maxSize / RECENT_SHARE_DIVISOR;
    for (Run run : reportedRuns) {
      int piece = findUnneededPiece(run.titleId, run.start);
      if (piece < run.end && computePrefixSize(run, piece) < remainingSize) {
        return createKey(run.titleId, piece);
      }
      remainingSize -= computePrefixSize(run, run.end);
    }
    for (Run run : reportedRuns) {
      int piece = findUnpinnedPiece(run.titleId, run.start);
      if (piece < run.end) {
        return createKey(run.titleId, piece);
      }
    }
    throw new IllegalStateException(
        "all reported pieces are pinned; their size is " + reportedSize);
  }

  /** Returns the size of the pieces of {@code run} that precede {@code endPiece}. */
  private long computePrefixSize(Run run, int endPiece) {
    return endPiece == run.start
        ? 0
        : (long) (endPiece - run.start - 1) * getPieceSizes(run.titleId).pieceSize()
            + getPieceSize(run.titleId, endPiece - 1);
  }

  /** Shortens a range from an end where it can. Returns -1 if all pieces are pinned or recent. */
  private long findLeastValuableKey(RetentionTable values) {
    long lowestKey = -1;
    int lowestScore = Integer.MAX_VALUE;
    long remainingSize = reportedSize - maxSize / RECENT_SHARE_DIVISOR;
    for (int i = 0; i < reportedRuns.size() && remainingSize > 0; i++) {
      Run run = reportedRuns.get(i);
      int titleId = run.titleId;
      RangeSet pieces = getReportedPieces(titleId);
      int pieceSize = getPieceSizes(titleId).pieceSize();
      int runEnd =
          run.start
              + (int) Math.min(run.end - run.start, Numbers.ceilDiv(remainingSize, pieceSize));
      remainingSize -= computePrefixSize(run, runEnd);
      int end;
      for (int start = findUnneededPiece(titleId, run.start);
          start < runEnd;
          start = findUnneededPiece(titleId, end)) {
        int score = values.findValue(titleId, start);
        if (score == RetentionTable.UNKNOWN_VALUE) {
          return createKey(titleId, start);
        }
        end = Math.min(runEnd, values.findEndPiece(titleId, start));
        int rangeEnd = pieces.findNextAbsent(start);
        int piece = start;
        if (!pieces.contains(start - 1)) {
          boolean isShort = rangeEnd - start < SHORT_RANGE_PIECE_COUNT;
          score -= isShort ? RetentionValue.STEPS_PER_DOUBLING : 0;
        } else if (end == rangeEnd && !isPinned(titleId, end - 1)) {
          piece = end - 1;
        } else {
          score += SPLIT_PENALTY;
        }
        if (score < lowestScore) {
          lowestScore = score;
          lowestKey = createKey(titleId, piece);
        }
      }
    }
    return lowestKey;
  }

  private void evictExpiringPieces() {
    while (expiringCount > NOTICE_PIECE_COUNT
        || (expiringCount > 0 && computeHeldSize() > maxSize)) {
      evictPiece(getTitleId(expiringKeys[0]), (int) expiringKeys[0]);
    }
  }

  private long computeHeldSize() {
    long size = reportedSize;
    for (int i = 0; i < expiringCount; i++) {
      size += getPieceSize(getTitleId(expiringKeys[i]), (int) expiringKeys[i]);
    }
    return size;
  }

  private void removeExpiringKeys(long startKey, long endKey) {
    int keptCount = 0;
    for (int i = 0; i < expiringCount; i++) {
      if (expiringKeys[i] < startKey || expiringKeys[i] >= endKey) {
        expiringKeys[keptCount++] = expiringKeys[i];
      }
    }
    expiringCount = keptCount;
  }

  private static long createKey(int titleId, int piece) {
    return ((long) titleId << Integer.SIZE) + piece;
  }

  private static int getTitleId(long key) {
    return (int) (key >> Integer.SIZE);
  }

  private void setReportedPieces(int titleId, RangeSet pieces) {
    if (titleId != recentTitleId && (recentTitleId < 0 || recentTitleId != pinnedTitleId)) {
      putOtherPieces(recentTitleId, recentPieces);
      putOtherPieces(titleId, RangeSet.EMPTY);
      recentTitleId = titleId;
    }
    if (titleId == recentTitleId) {
      recentPieces = pieces;
    } else {
      putOtherPieces(titleId, pieces);
    }
    if (listener != null) {
      listener.onReportedPiecesChanged(titleId);
    }
  }

  private void putOtherPieces(int titleId, RangeSet pieces) {
    if (!pieces.isEmpty()) {
      otherPieces = Objects.requireNonNullElseGet(otherPieces, HashMap::new);
      otherPieces.put(titleId, pieces);
    } else if (otherPieces != null) {
      otherPieces.remove(titleId);
    }
  }
}
