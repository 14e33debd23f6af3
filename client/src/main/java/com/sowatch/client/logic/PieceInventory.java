package com.sowatch.client.logic;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.RangeSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The index of a viewer's cache, which evicts the oldest piece first. A piece stops being reported
 * a few pieces before it is evicted, so that the eviction reaches the tracker before a viewer that
 * was sent here asks for it.
 */
public final class PieceInventory {
  /** Observes changes. */
  public interface Listener {
    void onReportedPiecesChanged(int titleId);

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

  private static final int NOTICE_PIECE_COUNT = 3;

  private final Map<Integer, RangeSet> reportedPieces = HashMap.newHashMap(1);
  private final List<Run> reportedRuns = new ArrayList<>(2);

  /** Single pieces that are held but no longer reported, oldest first. */
  private final List<Run> expiringPieces = new ArrayList<>(0);

  private @Nullable Listener listener;
  private int capacity;
  private int reportedCount;

  // The entry of reportedPieces that changed last, which almost every lookup is for.
  private int recentTitleId = -1;
  private RangeSet recentPieces = RangeSet.EMPTY;

  /** Creates an empty inventory for at most {@code capacity} pieces. */
  public PieceInventory(int capacity) {
    setCapacity(capacity);
  }

  public void setListener(Listener newListener) {
    listener = newListener;
  }

  int getCapacity() {
    return capacity;
  }

  public void setCapacity(int newCapacity) {
    Arguments.checkRange("capacity", newCapacity, 1, Integer.MAX_VALUE);
    capacity = newCapacity;
    evictExcess();
  }

  public boolean containsPiece(int titleId, int piece) {
    if (getReportedPieces(titleId).contains(piece)) {
      return true;
    }
    for (Run run : expiringPieces) {
      if (run.contains(titleId, piece)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the first piece from {@code piece} on that is not held, whether reported or not. */
  int findNextAbsent(int titleId, int piece) {
    RangeSet reported = getReportedPieces(titleId);
    int absentPiece = reported.findNextAbsent(piece);
    while (!expiringPieces.isEmpty() && containsPiece(titleId, absentPiece)) {
      absentPiece = reported.findNextAbsent(absentPiece + 1);
    }
    return absentPiece;
  }

  public RangeSet getReportedPieces(int titleId) {
    return titleId == recentTitleId
        ? recentPieces
        : reportedPieces.getOrDefault(titleId, RangeSet.EMPTY);
  }

  /** Returns the titles with reported pieces, most recently added first. */
  public List<Integer> getTitleIds() {
    return reportedRuns.reversed().stream().map(run -> run.titleId).distinct().toList();
  }

  /** Adds the verified pieces from {@code start} to {@code end}, exclusive, as the newest. */
  public void addPieces(int titleId, int start, int end) {
    Arguments.checkRange("titleId", titleId, 0, Limits.MAX_TITLE_ID);
    Arguments.checkRange("start", start, 0, Limits.MAX_PIECE_COUNT - 1);
    Arguments.checkRange("end", end, start + 1L, Limits.MAX_PIECE_COUNT);
    expiringPieces.removeIf(run -> run.titleId == titleId && start <= run.start && run.start < end);
    RangeSet pieces = getReportedPieces(titleId);
    for (int piece = start; piece < end; piece++) {
      if (!pieces.contains(piece)) {
        Run last = reportedRuns.isEmpty() ? null : reportedRuns.getLast();
        if (last != null && last.titleId == titleId && last.end == piece) {
          last.end++;
        } else {
          reportedRuns.add(new Run(titleId, piece, piece + 1));
        }
        reportedCount++;
      }
    }
    setReportedPieces(titleId, pieces.addRange(start, end));
    evictExcess();
  }

  /** Forgets a piece whose stored bytes are missing or damaged. */
  public void removePiece(int titleId, int piece) {
    expiringPieces.removeIf(run -> run.contains(titleId, piece));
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
        reportedCount--;
        setReportedPieces(titleId, getReportedPieces(titleId).removeRange(piece, piece + 1));
        return;
      }
    }
  }

  private void evictExcess() {
    while (reportedCount > capacity - Math.min(NOTICE_PIECE_COUNT, capacity / 4)) {
      Run oldest = reportedRuns.getFirst();
      Run piece = new Run(oldest.titleId, oldest.start, oldest.start + 1);
      removePiece(piece.titleId, piece.start);
      expiringPieces.add(piece);
      evictExpiringPieces();
    }
    evictExpiringPieces();
  }

  private void evictExpiringPieces() {
    while (!expiringPieces.isEmpty() && reportedCount + expiringPieces.size() > capacity) {
      Run piece = expiringPieces.removeFirst();
      if (listener != null) {
        listener.onPieceEvicted(piece.titleId, piece.start);
      }
    }
  }

  private void setReportedPieces(int titleId, RangeSet pieces) {
    recentTitleId = titleId;
    recentPieces = pieces;
    if (pieces.isEmpty()) {
      reportedPieces.remove(titleId);
    } else {
      reportedPieces.put(titleId, pieces);
    }
    if (listener != null) {
      listener.onReportedPiecesChanged(titleId);
    }
  }
}
