package com.sowatch.client.logic;

import java.util.List;

/**
 * Sends the whole first read after a join or a seek to a server, and not only its first piece. A
 * web player shows nothing until it has a whole segment, which usually spans two pieces.
 */
final class DirectStarts {
  private static final int MAX_PIECE_COUNT = 4;

  private DirectStarts() {}

  /** Marks the jobs for the missing bytes of each first read, and limits them to those bytes. */
  static void markJobs(List<ReadStream> streams, List<PieceJob> jobs, MemoryCache memory) {
    for (ReadStream stream : streams) {
      if (stream.readsWholeSegments) {
        markJobs(stream, jobs, memory);
      }
    }
  }

  private static void markJobs(ReadStream stream, List<PieceJob> jobs, MemoryCache memory) {
    for (PieceJob job : jobs) {
      int piece = job.getPiece();
      int offset = piece == stream.piece ? stream.getOffset() : 0;
      long endOffset = stream.firstReadEndPosition - (long) piece * job.getTitle().pieceBytes();
      if (job.isIdle()
          && job.getAttemptCount() == 0
          && piece >= stream.piece
          && piece - stream.getFirstPiece() < MAX_PIECE_COUNT
          && memory.findMissingBlock(piece, offset) < endOffset) {
        // The next piece needs no slot, or its request would cost a round trip after this one's.
        job.setNeed(offset, endOffset, job.isOnDemand() || piece == stream.piece + 1);
        job.markAsStartPiece();
      }
    }
  }
}
