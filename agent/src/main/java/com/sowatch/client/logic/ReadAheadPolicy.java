package com.sowatch.client.logic;

import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import java.util.List;

/**
 * Decides when bytes that no reader has asked for are fetched. Without them a viewer loads the link
 * as a web player does, and the player measures that link. With them, pieces fit their peers'
 * windows and are complete in time for other viewers. See journal/blocks.md.
 */
final class ReadAheadPolicy {
  /** What an uploader may fetch and leave unread, as a share of what it has read. */
  private static final double MAX_UNREAD_SHARE = 0.05;

  /** A player has chosen a rendition once it has read this much. Probes and ad periods are less. */
  private static final int MIN_CHOSEN_MS = 12_000;

  /** The link's rate over the highest bitrate, above which a player has nothing higher to try. */
  private static final double MIN_HEADROOM = 1.5;

  private final Title title;
  private final MemoryCache memory;
  private final LinkEstimator link;
  private final boolean isSingleTrack;
  private final double maxTrackBytesPerMs;
  private final long initialReceivedBytes;
  private long readBytes;

  ReadAheadPolicy(Title title, List<Track> tracks, MemoryCache memory, LinkEstimator link) {
    this.title = title;
    this.memory = memory;
    this.link = link;
    isSingleTrack = tracks.size() == 1;
    maxTrackBytesPerMs =
        (double) title.pieceBytes()
            / tracks.stream().mapToInt(Track::pieceDurationMs).min().orElseThrow();
    initialReceivedBytes = link.getEndedTransferBytes();
  }

  void recordRead(ReadStream stream, int byteCount) {
    stream.readBytes += byteCount;
    readBytes += byteCount;
  }

  /** Returns whether only the blocks that the stream's readers wait for are fetched. */
  boolean isOnDemand(ReadStream stream) {
    return !isSingleTrack && !stream.isChosen && memory.canVerifyBlocks(stream.piece);
  }

  /**
   * Ends or resumes the fetching of {@code stream} on demand.
   *
   * @param isRequested whether the sources that the tracker has listed need it to end
   */
  void updateStream(
      ReadStream stream, int streamCount, boolean isRequested, boolean isUploading, long nowMs) {
    // A prefetched segment arrives at once, so the player would choose more than the link carries.
    boolean hasHeadroom = link.getCapacityBytesPerMs() >= MIN_HEADROOM * maxTrackBytesPerMs;
    double readMs = (double) stream.readBytes / title.pieceBytes() * stream.track.pieceDurationMs();
    boolean isAffordable =
        isUploading && computeSpareBytes() >= (long) streamCount * title.pieceBytes();
    boolean isPlayed = readMs >= MIN_CHOSEN_MS && nowMs - stream.lastReadMs < MIN_CHOSEN_MS;
    stream.isChosen =
        hasHeadroom && (stream.isChosen || (isPlayed && (isRequested || isAffordable)));
  }

  /**
   * Returns whether to fetch the rest of a partial piece that no stream will read, so that it can
   * be cached and uploaded. In a single file, the bytes before a seek's target are always fetched.
   */
  boolean shouldCompletePiece(int piece, boolean isUploading) {
    int length = title.getPieceLength(piece);
    int missingBytes = 0;
    int offset = memory.findMissingBlock(piece, 0);
    while (offset < length) {
      int endOffset = Math.min(length, memory.findVerifiedBlock(piece, offset));
      missingBytes += endOffset - offset;
      offset = endOffset == length ? length : memory.findMissingBlock(piece, endOffset);
    }
    return (isSingleTrack && memory.findMissingBlock(piece, length - 1) >= length)
        || (isUploading && link.isFast() && missingBytes <= computeSpareBytes());
  }

  private long computeSpareBytes() {
    long unreadBytes = link.getEndedTransferBytes() - initialReceivedBytes - readBytes;
    return (long) (MAX_UNREAD_SHARE * readBytes) - Math.max(0, unreadBytes);
  }
}
