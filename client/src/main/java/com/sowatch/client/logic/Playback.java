package com.sowatch.client.logic;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;

/**
 * The turns of a title's pieces: one every piece duration from a join or seek, paused by stalls.
 */
final class Playback {
  final Title title;

  /** The first piece for which no job has been created, and that was not found in the cache. */
  int nextPiece;

  /** Pieces from this one on are not fetched. */
  int endPiece;

  /** No piece from this one on has been skipped because it was held. */
  int skippedEndPiece;

  /** The piece that a player with its own pace is reading, or -1 if turns follow the clock. */
  int readerPiece = -1;

  private int anchorPiece;
  private long anchorTurnMs;

  Playback(Title title, int piece, long nowMs) {
    Arguments.checkRange("piece", piece, 0, title.getPieceCount() - 1);
    this.title = title;
    nextPiece = piece;
    endPiece = title.getPieceCount();
    setTurn(piece, nowMs);
  }

  long getTurnMs(int piece) {
    return anchorTurnMs + (long) (piece - anchorPiece) * title.pieceDurationMs();
  }

  /** Returns the first piece whose turn is at or after {@code nowMs}. */
  int findNextTurn(long nowMs) {
    long turnCount = Numbers.ceilDiv(nowMs - anchorTurnMs, title.pieceDurationMs());
    return Numbers.clamp(anchorPiece + turnCount, anchorPiece, title.getPieceCount());
  }

  void setTurn(int piece, long turnMs) {
    anchorPiece = piece;
    anchorTurnMs = turnMs;
  }

  /** Delays later turns while {@code missingPiece} is overdue. */
  void applyStall(int missingPiece, long nowMs) {
    anchorTurnMs += Math.max(0, nowMs - getTurnMs(missingPiece) - Timing.PIECE_DEADLINE_MS);
  }

  void skipHeldPieces(PieceInventory inventory) {
    int absentPiece = inventory.findNextAbsent(title.id(), nextPiece);
    if (absentPiece > nextPiece) {
      nextPiece = absentPiece;
      skippedEndPiece = absentPiece;
    }
  }
}
