package com.sowatch.lab.diagnostics;

import com.sowatch.launcher.RouterKind;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/** Ranges of pieces by title, in 16 bytes each, since a full-size run has 20 million. */
final class RangeLog {
  private static final RouterKind[] ROUTERS = RouterKind.values();
  private static final int ROUTER_BITS = 3;
  private static final int ISP_BITS = 17;

  /** The pieces from {@code start} to {@code end}, exclusive, of a viewer behind {@code router}. */
  record Range(int isp, RouterKind router, long timeMs, int start, int end) {}

  final Int2ObjectHashMap<LongArrayList> wordsByTitle = new Int2ObjectHashMap<>();

  @SuppressWarnings("EnumOrdinal") // Never stored outside this process.
  void addRange(int titleId, Range range) {
    LongArrayList words = wordsByTitle.computeIfAbsent(titleId, (int _) -> new LongArrayList());
    words.addLong((range.timeMs << ISP_BITS | range.isp) << ROUTER_BITS | range.router.ordinal());
    words.addLong((long) range.start << Integer.SIZE | range.end);
  }

  List<Range> listRanges(int titleId) {
    List<Range> ranges = new ArrayList<>();
    LongArrayList words = wordsByTitle.get(titleId);
    for (int i = 0; words != null && i < words.size(); i += 2) {
      long header = words.getLong(i);
      long bounds = words.getLong(i + 1);
      ranges.add(
          new Range(
              (int) (header >> ROUTER_BITS) & ((1 << ISP_BITS) - 1),
              ROUTERS[(int) header & ((1 << ROUTER_BITS) - 1)],
              header >> (ISP_BITS + ROUTER_BITS),
              (int) (bounds >> Integer.SIZE),
              (int) bounds));
    }
    return ranges;
  }
}
