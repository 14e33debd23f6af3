package com.sowatch.lab.diagnostics;

import com.sowatch.client.logic.PieceInventory;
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
  private static final int ISP_SHIFT =
      TITLE_SHIFT + Integer.SIZE - Integer.numberOfLeadingZeros(Limits.MAX_TITLE_ID);

  /** Removes the ISP from a key. */
  static final long ANY_ISP_MASK = (1L << ISP_SHIFT) - 1;

  /** The key of each viewer's next piece. */
  final LongArrayList demandKeys = new LongArrayList();

  /** Those of the viewers whose ISP has no server with the title. */
  final LongArrayList demandKeysWithoutLocalServer = new LongArrayList();

  /** For each source, its slots and then its number of ranges. */
  final IntArrayList sources = new IntArrayList();

  /** For each range of each source, the key of its start and then that of its end. */
  final LongArrayList rangeKeys = new LongArrayList();

  /** Includes those that play from their caches, as the denominator of the server share does. */
  int viewerCount;

  private final boolean includesCachedTitles;

  public SupplySnapshot(boolean includesCachedTitles) {
    this.includesCachedTitles = includesCachedTitles;
  }

  /**
   * Adds a viewer whose current turn is {@code piece}, and returns whether it needs a source.
   *
   * @param slotCount 0 unless it is an honest, reachable source
   * @param hasLocalServer whether a server in {@code isp} holds {@code title}
   */
  public boolean addViewer(
      Title title,
      int piece,
      PieceInventory inventory,
      int slotCount,
      int isp,
      boolean hasLocalServer) {
    viewerCount++;
    int nextPiece = inventory.getReportedPieces(title.id()).findNextAbsent(piece);
    boolean isFetching =
        nextPiece < title.getPieceCount() && nextPiece - piece <= MAX_PREFETCHED_PIECE_COUNT;
    if (isFetching) {
      long key = createKey(isp, title.id(), nextPiece);
      demandKeys.addLong(key);
      if (!hasLocalServer) {
        demandKeysWithoutLocalServer.addLong(key);
      }
    }
    if (slotCount > 0) {
      int rangeCount = 0;
      for (int titleId : includesCachedTitles ? inventory.getTitleIds() : List.of(title.id())) {
        RangeSet pieces = inventory.getReportedPieces(titleId);
        for (int range = 0; range < pieces.getRangeCount(); range++, rangeCount++) {
          rangeKeys.addLong(createKey(isp, titleId, pieces.getStart(range)));
          rangeKeys.addLong(createKey(isp, titleId, pieces.getEnd(range)));
        }
      }
      sources.addInt(slotCount);
      sources.addInt(rangeCount);
    }
    return isFetching;
  }

  /** Keys sort by ISP, then by title, then by piece. */
  private static long createKey(int isp, int titleId, int piece) {
    return (long) isp << ISP_SHIFT | (long) titleId << TITLE_SHIFT | piece;
  }
}
