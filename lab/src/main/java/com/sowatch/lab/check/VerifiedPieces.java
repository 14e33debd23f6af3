package com.sowatch.lab.check;

import com.sowatch.protocol.RangeSet;
import java.util.Arrays;

/** The pieces that passed a viewer's verification and are still cached. Updated in place. */
final class VerifiedPieces {
  // The fields of a range in `ranges`.
  private static final int TITLE_ID = 0;
  private static final int START = 1;
  private static final int END = 2;
  private static final int FIELD_COUNT = 3;

  /** Unordered. The ranges of one title neither overlap nor touch. */
  private int[] ranges = new int[4 * FIELD_COUNT];

  private int length;

  /** Returns the title's first piece at or above {@code piece} that is not in the set. */
  int findNextAbsent(int titleId, int piece) {
    for (int i = 0; i < length; i += FIELD_COUNT) {
      if (overlaps(i, titleId, piece, piece + 1)) {
        return ranges[i + END];
      }
    }
    return piece;
  }

  /** Adds the pieces from {@code start} to {@code end}, exclusive. */
  void addRange(int titleId, int start, int end) {
    int mergedStart = start;
    int mergedEnd = end;
    for (int i = length - FIELD_COUNT; i >= 0; i -= FIELD_COUNT) {
      if (overlaps(i, titleId, start - 1, end + 1)) {
        mergedStart = Math.min(mergedStart, ranges[i + START]);
        mergedEnd = Math.max(mergedEnd, ranges[i + END]);
        removeAt(i);
      }
    }
    appendRange(titleId, mergedStart, mergedEnd);
  }

  void removePiece(int titleId, int piece) {
    for (int i = 0; i < length; i += FIELD_COUNT) {
      if (overlaps(i, titleId, piece, piece + 1)) {
        int start = ranges[i + START];
        int end = ranges[i + END];
        removeAt(i);
        appendRange(titleId, start, piece);
        appendRange(titleId, piece + 1, end);
        return;
      }
    }
  }

  RangeSet toRangeSet(int titleId) {
    RangeSet pieces = RangeSet.EMPTY;
    for (int i = 0; i < length; i += FIELD_COUNT) {
      if (ranges[i + TITLE_ID] == titleId) {
        pieces = pieces.addRange(ranges[i + START], ranges[i + END]);
      }
    }
    return pieces;
  }

  private boolean overlaps(int offset, int titleId, int start, int end) {
    return ranges[offset + TITLE_ID] == titleId
        && ranges[offset + START] < end
        && start < ranges[offset + END];
  }

  private void appendRange(int titleId, int start, int end) {
    if (start < end) {
      if (length == ranges.length) {
        ranges = Arrays.copyOf(ranges, 2 * length);
      }
      ranges[length + TITLE_ID] = titleId;
      ranges[length + START] = start;
      ranges[length + END] = end;
      length += FIELD_COUNT;
    }
  }

  private void removeAt(int offset) {
    length -= FIELD_COUNT;
    System.arraycopy(ranges, length, ranges, offset, FIELD_COUNT);
  }
}
