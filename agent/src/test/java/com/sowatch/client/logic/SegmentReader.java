package com.sowatch.client.logic;

import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;

/** A player's requests for one track: a segment of 4 s each, while it has under 12 s buffered. */
final class SegmentReader {
  private static final int SEGMENT_MS = 4_000;
  private static final int BUFFER_MS = 12_000;
  private static final int STEP_MS = 10;

  private final TestViewer viewer;
  private final TestCluster cluster;
  private final Title title;
  private final int segmentBytes;
  private final long startMs;
  private long position;
  private long endPosition;
  private int remainingCount;
  private int claimedPiece = -1;
  private long bufferEndMs;

  long readBytes;
  long stallMs;

  /** The time that the first segment took, or 0. */
  long startDelayMs;

  SegmentReader(TestViewer viewer, Title title, Track track, int firstSegment, int segmentCount) {
    this.viewer = viewer;
    this.title = title;
    cluster = viewer.cluster;
    segmentBytes = (int) ((long) title.pieceBytes() * SEGMENT_MS / track.pieceDurationMs());
    position = (long) track.firstPiece() * title.pieceBytes() + (long) firstSegment * segmentBytes;
    endPosition = position + segmentBytes;
    remainingCount = segmentCount;
    startMs = cluster.nowMs;
    readBlocks();
  }

  boolean isFinished() {
    return remainingCount == 0;
  }

  private void readBlocks() {
    while (!isFinished() && cluster.nowMs >= bufferEndMs - BUFFER_MS && tryReadBlocks()) {
      if (position == endPosition) {
        finishSegment();
      }
    }
    if (!isFinished()) {
      cluster.scheduleEvent(cluster.nowMs + STEP_MS, this::readBlocks);
    }
  }

  private boolean tryReadBlocks() {
    int piece = (int) (position / title.pieceBytes());
    int offset = (int) (position % title.pieceBytes());
    int endOffset =
        viewer.containsPiece(title.id(), piece)
            ? title.pieceBytes()
            : Math.min(title.pieceBytes(), viewer.blocks.findMissingBlock(piece, offset));
    if (endOffset <= offset) {
      if (claimedPiece != piece || !viewer.agent.isAwaited(piece)) {
        claimedPiece = piece;
        viewer.agent.awaitBytes(position, endPosition, cluster.nowMs);
        viewer.poll();
      }
      return false;
    }
    int byteCount = (int) Math.min(endOffset - offset, endPosition - position);
    position += byteCount;
    readBytes += byteCount;
    viewer.agent.recordRead(position - 1, cluster.nowMs);
    viewer.agent.countReadBytes(position - 1, byteCount);
    viewer.poll();
    return true;
  }

  private void finishSegment() {
    if (claimedPiece >= 0) {
      viewer.agent.releasePiece(claimedPiece, cluster.nowMs);
      viewer.poll();
      claimedPiece = -1;
    }
    if (bufferEndMs == 0) {
      startDelayMs = cluster.nowMs - startMs;
    } else {
      stallMs += Math.max(0, cluster.nowMs - bufferEndMs);
    }
    bufferEndMs = Math.max(bufferEndMs, cluster.nowMs) + SEGMENT_MS;
    endPosition += segmentBytes;
    remainingCount--;
  }
}
