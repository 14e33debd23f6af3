package com.sowatch.lab.check;

import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Timing;
import java.util.Arrays;

/**
 * The recent values of one scope in one shard, as ranges that are updated in place. A range that a
 * later value contains is dropped, because the later value is valid for at least as long.
 */
final class ScopeHistory {
  // The fields of a range in `ranges`. A range is superseded when a later value is acknowledged.
  private static final int BOUNDS = 0;
  private static final int SUPERSEDED_MS = 1;
  private static final int FIELD_COUNT = 2;

  // The SUPERSEDED_MS of the latest value, and of earlier ones until an acknowledgement.
  private static final long LATEST = Long.MAX_VALUE;
  private static final long NOT_YET = LATEST - 1;

  private long[] ranges;
  private int length;

  ScopeHistory(int initialRangeCapacity) {
    ranges = new long[initialRangeCapacity * FIELD_COUNT];
  }

  void onSent(RangeSet items) {
    for (int i = length - FIELD_COUNT; i >= 0; i -= FIELD_COUNT) {
      if (items.findNextAbsent(getStart(i)) >= getEnd(i)) {
        removeAt(i);
      } else {
        ranges[i + SUPERSEDED_MS] = Math.min(ranges[i + SUPERSEDED_MS], NOT_YET);
      }
    }
    int newLength = length + items.getRangeCount() * FIELD_COUNT;
    if (newLength > ranges.length) {
      ranges = Arrays.copyOf(ranges, newLength + length);
    }
    for (int range = 0; length < newLength; range++, length += FIELD_COUNT) {
      ranges[length + BOUNDS] = (long) items.getStart(range) << Integer.SIZE | items.getEnd(range);
      ranges[length + SUPERSEDED_MS] = LATEST;
    }
  }

  void onAcknowledged(long nowMs) {
    for (int i = length - FIELD_COUNT; i >= 0; i -= FIELD_COUNT) {
      long supersededMs = ranges[i + SUPERSEDED_MS];
      if (supersededMs < nowMs - 2L * Timing.REPLY_TIMEOUT_MS) {
        removeAt(i);
      } else if (supersededMs != LATEST) {
        ranges[i + SUPERSEDED_MS] = Math.min(supersededMs, nowMs);
      }
    }
  }

  /** Returns whether any value since {@code sinceMs} has the items {@code start} to {@code end}. */
  boolean mayContain(int start, int end, long sinceMs) {
    for (int i = 0; i < length; i += FIELD_COUNT) {
      if (getStart(i) <= start && end <= getEnd(i) && ranges[i + SUPERSEDED_MS] >= sinceMs) {
        return true;
      }
    }
    return false;
  }

  private int getStart(int offset) {
    return (int) (ranges[offset + BOUNDS] >> Integer.SIZE);
  }

  private int getEnd(int offset) {
    return (int) ranges[offset + BOUNDS];
  }

  private void removeAt(int offset) {
    length -= FIELD_COUNT;
    System.arraycopy(ranges, length, ranges, offset, FIELD_COUNT);
  }
}
