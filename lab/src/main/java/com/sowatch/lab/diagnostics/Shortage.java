package com.sowatch.lab.diagnostics;

import com.sowatch.lab.diagnostics.RangeLog.Range;
import com.sowatch.protocol.Title;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import org.agrona.collections.LongArrayList;

/** The pieces of one title that a set of viewers must get from outside the set. */
final class Shortage {
  /** A viewer that this many others can pass pieces to is taken to reach every cache. */
  private static final int MAX_UPSTREAM_COUNT = 12;

  /** The pieces that no cache had in time. */
  final BitSet absent = new BitSet();

  private final BitSet shared = new BitSet();
  private final BitSet unshared = new BitSet();
  private long unsharedCount;

  private final Title title;
  private final List<Range> supplies;
  private final List<Range> relays;
  private final BiPredicate<Long, Long> canConnect;
  private final int[] arrivalTimesMs;

  /** See {@link DemandLog}. {@code canConnect} takes the ids of a source and of a viewer. */
  Shortage(
      Title title, List<Range> supplies, List<Range> relays, BiPredicate<Long, Long> canConnect) {
    this.title = title;
    this.supplies = supplies;
    this.relays = relays;
    this.canConnect = canConnect;
    arrivalTimesMs = computeArrivalTimes(supplies);
  }

  void addNeed(Range need) {
    BitSet missing = findMissingPieces(need, arrivalTimesMs);
    absent.or(missing);
    LongArrayList upstreamIds = findUpstreamIds(need.peerId());
    if (upstreamIds.size() < MAX_UPSTREAM_COUNT) {
      List<Range> reachable =
          supplies.stream()
              .filter(supply -> supply.start() < need.end() && need.start() < supply.end())
              .filter(supply ->
                  upstreamIds.stream().anyMatch(id -> canConnect.test(supply.peerId(), id)))
              .toList();
      missing = findMissingPieces(need, computeArrivalTimes(reachable));
    }
    if (upstreamIds.size() > 1) {
      shared.or(missing);
    } else {
      unshared.or(missing);
      unsharedCount += missing.cardinality();
    }
  }

  /** Leaves these pieces out, except for the viewers that no other viewer can serve. */
  void excludePieces(BitSet pieces) {
    absent.andNot(pieces);
    shared.andNot(pieces);
  }

  /** Returns the transfers from outside, if only the title's viewers fetch it. */
  long countTransfersWithoutCopies() {
    // A viewer that fetched a piece by itself may pass it on.
    return unsharedCount + shared.stream().filter(piece -> !unshared.get(piece)).count();
  }

  /** Returns the viewer, and the viewers from which a chain of connections leads to it. */
  private LongArrayList findUpstreamIds(long viewerId) {
    var ids = new LongArrayList();
    ids.addLong(viewerId);
    for (int i = 0; i < ids.size(); i++) {
      for (int j = 0; j < relays.size() && ids.size() < MAX_UPSTREAM_COUNT; j++) {
        long relayId = relays.get(j).peerId();
        if (!ids.containsLong(relayId) && canConnect.test(relayId, ids.getLong(i))) {
          ids.addLong(relayId);
        }
      }
    }
    return ids;
  }

  private int[] computeArrivalTimes(List<Range> ranges) {
    int[] timesMs = new int[title.getPieceCount()];
    Arrays.fill(timesMs, Integer.MAX_VALUE);
    for (Range range : ranges) {
      for (int piece = range.start(); piece < range.end(); piece++) {
        timesMs[piece] = Math.min(timesMs[piece], (int) range.timeMs());
      }
    }
    return timesMs;
  }

  private BitSet findMissingPieces(Range need, int[] timesMs) {
    var missing = new BitSet();
    for (int piece = need.start(); piece < need.end(); piece++) {
      if (timesMs[piece]
          > need.timeMs() + (long) (piece - need.start()) * title.pieceDurationMs()) {
        missing.set(piece);
      }
    }
    return missing;
  }
}
