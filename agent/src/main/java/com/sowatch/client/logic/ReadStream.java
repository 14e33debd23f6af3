package com.sowatch.client.logic;

import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;

/** Reads that advance through one track. They may come from many short-lived channels. */
final class ReadStream {
  /** A sequential reader reports its position at least this often. */
  static final int MAX_UNREPORTED_BYTES = 256 * 1_024;

  /** Until the reads have covered this much, they may be a probe, and nothing is prefetched. */
  private static final int MIN_SEQUENTIAL_BYTES = 64 * 1_024;

  /** Longer than a piece takes, so that a stream stays starved from one wait to the next. */
  private static final int STARVATION_MS = 8_000;

  final Track track;

  /** The offset in the title of the latest read, and its piece. */
  long position;

  int piece;
  long lastReadMs;
  boolean isSequential;

  long readBytes;

  /** Where the latest read that had to wait did so first. */
  long readStartPosition;

  /** Where that read will stop; 0 once its reader has closed. */
  long readEndPosition;

  /**
   * That read has overlapped with those of more tracks than a player plays. ffmpeg opens a segment
   * of every rendition, and leaves most of them unread.
   */
  boolean isProbed;

  /** Where the first read stops, if that is a start; else 0. See {@link DirectStarts}. */
  long firstReadEndPosition;

  boolean readsWholeSegments;

  /** How much later than its latest read the player needs those bytes, if it has told. */
  int slackMs;

  /** The player is expected to go on in this rendition. Only {@link ReadAheadPolicy} writes it. */
  boolean isChosen;

  /** The player has probably left, so nothing is prefetched until the next read. */
  boolean isSuspended;

  /** The first piece after {@link #piece} that is neither held nor being fetched. */
  int nextPiece;

  /** Pieces from this one on are not prefetched. */
  int endPiece;

  private final int pieceBytes;
  private final long startPosition;

  // The waits that followed each other within STARVATION_MS, and the latest one.
  private int waitCount;
  private int waitedPiece = -1;
  private long waitedMs;

  ReadStream(Track track, int pieceBytes, long position) {
    this.track = track;
    this.pieceBytes = pieceBytes;
    startPosition = position;
    piece = (int) (position / pieceBytes);
  }

  void recordRead(long newPosition, long nowMs) {
    int newPiece = (int) (newPosition / pieceBytes);
    isSequential |= newPosition - startPosition >= MIN_SEQUENTIAL_BYTES || newPiece > piece;
    position = newPosition;
    piece = newPiece;
    lastReadMs = nowMs;
    isSuspended = false;
  }

  /** Less than a block is not counted, such as a subtitle's segment. */
  boolean hasOpenRead() {
    return readEndPosition - position > Title.BLOCK_BYTES;
  }

  /**
   * Returns the length of a probed read's next request: half of what it has read, or what a round
   * trip carries. Like a TCP window, it stops the bytes for a reader that has stopped.
   */
  long computeProbeBytes(LinkEstimator link) {
    int minBytes = Math.max(Title.BLOCK_BYTES, link.estimateRoundTripBytes());
    return Math.max(minBytes, (position - readStartPosition) / 2);
  }

  int getFirstPiece() {
    return (int) (startPosition / pieceBytes);
  }

  /** Returns the offset of {@link #position} in its piece. */
  int getOffset() {
    return (int) (position % pieceBytes);
  }

  void recordWait(long nowMs) {
    if (piece != startPosition / pieceBytes && piece != waitedPiece) {
      waitCount = countRecentWaits(nowMs) + 1;
      waitedPiece = piece;
      waitedMs = nowMs;
    }
  }

  void clearWaits() {
    waitCount = 0;
  }

  /** Returns for how many pieces in a row the reader has been faster than its supply. */
  int countRecentWaits(long nowMs) {
    return nowMs - waitedMs < STARVATION_MS ? waitCount : 0;
  }

  /** Returns when a reader at the track's mean bitrate would reach {@code laterPiece}. */
  long getPlaybackTimeMs(int laterPiece) {
    return getPlaybackTimeAtMs((long) laterPiece * pieceBytes);
  }

  long getPlaybackTimeAtMs(long laterPosition) {
    long byteCount = laterPosition - position;
    return lastReadMs
        + slackMs
        + (long) ((double) byteCount / pieceBytes * track.pieceDurationMs());
  }
}
