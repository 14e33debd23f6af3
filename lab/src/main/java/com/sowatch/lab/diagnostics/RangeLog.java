package com.sowatch.lab.diagnostics;

import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/** Ranges of pieces by title, in 24 bytes each, since a full-size run has 20 million. */
final class RangeLog {
  /** A viewer's pieces from {@code start} to {@code end}, exclusive. */
  record Range(long peerId, int isp, long timeMs, int start, int end) {}

  final Int2ObjectHashMap<LongArrayList> wordsByTitle = new Int2ObjectHashMap<>();

  void addRange(int titleId, Range range) {
    LongArrayList words = wordsByTitle.computeIfAbsent(titleId, (int _) -> new LongArrayList());
    words.addLong(range.peerId);
    words.addLong(range.timeMs << Integer.SIZE | range.isp);
    words.addLong((long) range.start << Integer.SIZE | range.end);
  }

  List<Range> listRanges(int titleId) {
    List<Range> ranges = new ArrayList<>();
    LongArrayList words = wordsByTitle.get(titleId);
    for (int i = 0; words != null && i < words.size(); i += 3) {
      long timeAndIsp = words.getLong(i + 1);
      long bounds = words.getLong(i + 2);
      ranges.add(
          new Range(
              words.getLong(i),
              (int) timeAndIsp,
              timeAndIsp >> Integer.SIZE,
              (int) (bounds >> Integer.SIZE),
              (int) bounds));
    }
    return ranges;
  }
}
