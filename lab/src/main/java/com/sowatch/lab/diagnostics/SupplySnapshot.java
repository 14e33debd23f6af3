package com.sowatch.lab.diagnostics;

import com.sowatch.client.logic.PieceInventory;
import com.sowatch.launcher.RouterKind;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.RangeSet;
import com.sowatch.protocol.Title;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongArrayList;

/** What some viewers need next at one instant, and what they could serve. */
public final class SupplySnapshot {
  /** A viewer that holds more than this many pieces ahead is playing from a cache or a buffer. */
  public static final int MAX_PREFETCHED_PIECE_COUNT = 3;

  private static final int TITLE_SHIFT =
      Integer.SIZE - Integer.numberOfLeadingZeros(Limits.MAX_PIECE_COUNT);

  /** A demand's key has the index of its class from this bit on. */
  static final int CLASS_SHIFT = 56;

  static final int SOURCE_FIELD_COUNT = 3;

  /** A source that can serve one of these can serve those before it. */
  private static final List<RouterKind> DEMAND_CLASSES =
      List.of(RouterKind.OPEN, RouterKind.INDEPENDENT_MAPPING, RouterKind.DEPENDENT_MAPPING);

  /** The key of each viewer's next piece. */
  final LongArrayList demandKeys = new LongArrayList();

  /** For each source, its slots, its number of ranges, and how many demand classes it serves. */
  final IntArrayList sources = new IntArrayList();

  /** For each range of each source, the key of its start and then that of its end. */
  final LongArrayList rangeKeys = new LongArrayList();

  /** Includes those that play from their caches, as the denominator of the server share does. */
  int viewerCount;

  public final UplinkCensus uplinks = new UplinkCensus();

  private final boolean includesCachedTitles;

  public SupplySnapshot(boolean includesCachedTitles) {
    this.includesCachedTitles = includesCachedTitles;
  }

  /**
   * Adds a viewer whose current turn is {@code piece}, and returns whether it needs a source.
   *
   * @param slotCount 0 unless it is an honest, reachable source
   */
  public boolean addViewer(
      Title title, int piece, PieceInventory inventory, RouterKind router, int slotCount) {
    viewerCount++;
    int nextPiece = inventory.getReportedPieces(title.id()).findNextAbsent(piece);
    boolean isFetching =
        nextPiece < title.getPieceCount() && nextPiece - piece <= MAX_PREFETCHED_PIECE_COUNT;
    if (isFetching) {
      demandKeys.addLong(
          createKey(title.id(), nextPiece) | (long) findDemandClass(router) << CLASS_SHIFT);
    }
    if (slotCount > 0) {
      int rangeCount = 0;
      for (int titleId : includesCachedTitles ? inventory.getTitleIds() : List.of(title.id())) {
        RangeSet pieces = inventory.getReportedPieces(titleId);
        for (int range = 0; range < pieces.getRangeCount(); range++, rangeCount++) {
          rangeKeys.addLong(createKey(titleId, pieces.getStart(range)));
          rangeKeys.addLong(createKey(titleId, pieces.getEnd(range)));
        }
      }
      sources.addInt(slotCount);
      sources.addInt(rangeCount);
      sources.addInt((int) DEMAND_CLASSES.stream().filter(router::canServe).count());
    }
    return isFetching;
  }

  private static int findDemandClass(RouterKind viewer) {
    return 2
        - (int) DEMAND_CLASSES.stream().skip(1).filter(source -> source.canServe(viewer)).count();
  }

  /** Keys sort by title, then by piece. */
  private static long createKey(int titleId, int piece) {
    return (long) titleId << TITLE_SHIFT | piece;
  }
}
