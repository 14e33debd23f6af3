package com.sowatch.client.logic;

import com.sowatch.protocol.Track;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Groups reads into streams by their positions, and decides which streams the player has left. */
final class ReadStreams {
  private static final int MAX_STREAM_COUNT = 16;

  /** A read this many pieces from a stream's latest one continues it. */
  private static final int MAX_PIECE_DISTANCE = 2;

  /** A stream ends when others are read this long after it: more than any usual segment lasts. */
  private static final int MAX_IDLE_MS = 12_000;

  /** Video and audio. */
  private static final int MAX_PLAYED_TRACK_COUNT = 2;

  private final List<Track> tracks;
  private final int pieceBytes;

  /** The least recently read first. */
  private final List<ReadStream> streams = new ArrayList<>();

  private long probeEndMs = Long.MIN_VALUE;

  ReadStreams(List<Track> tracks, int pieceBytes) {
    this.tracks = tracks;
    this.pieceBytes = pieceBytes;
  }

  /**
   * Returns the stream of a read. A new one may be a seek or a switch of rendition, so it suspends
   * the others; those that the player still uses resume with their next read.
   */
  ReadStream recordRead(long position, IntPredicate isAwaited, long nowMs) {
    ReadStream nearest = findStream(position);
    for (ReadStream stream : streams) {
      stream.isSuspended |=
          (nearest == null || nowMs - stream.lastReadMs > MAX_IDLE_MS)
              && !isAwaited.test(stream.piece);
    }
    ReadStream current =
        nearest == null ? new ReadStream(findTrack(position), pieceBytes, position) : nearest;
    // The first read of a title may be an application's way to fill the cache before it plays.
    current.isSequential |= streams.isEmpty();
    streams.remove(current);
    streams.add(current);
    if (streams.size() > MAX_STREAM_COUNT) {
      streams.remove(0);
    }
    current.recordRead(position, nowMs);
    return current;
  }

  /** A channel may close after its player has sought, so this revives no stream. */
  void recordClose(long position, long nowMs) {
    ReadStream stream = findStream(position);
    if (stream != null && !stream.isSuspended && position > stream.position) {
      stream.recordRead(position, nowMs);
    }
    if (stream != null && position < stream.readEndPosition) {
      endRead(stream, position);
    }
  }

  void suspendStreamsAt(int piece) {
    for (ReadStream stream : streams) {
      if (stream.piece == piece) {
        stream.isSuspended = true;
        endRead(stream, stream.position);
      }
    }
  }

  /** The reader at the position of {@code stream} waits, and will read to {@code endPosition}. */
  void recordWaitingRead(ReadStream stream, long endPosition, boolean isJump, long nowMs) {
    if (endPosition != stream.readEndPosition) {
      stream.readStartPosition = stream.position;
      stream.readEndPosition = endPosition;
      // A player that has just probed the tracks does so again after a seek.
      stream.isProbed = isJump && nowMs < probeEndMs;
    }
    markProbedStreams(nowMs);
  }

  private void markProbedStreams(long nowMs) {
    List<ReadStream> recentStreams =
        streams.stream()
            .filter(
                stream -> !stream.readsWholeSegments && nowMs - stream.lastReadMs <= MAX_IDLE_MS)
            .toList();
    List<ReadStream> openStreams = recentStreams.stream().filter(ReadStream::hasOpenRead).toList();
    if (countTracks(openStreams) > MAX_PLAYED_TRACK_COUNT) {
      openStreams.forEach(stream -> stream.isProbed = true);
      // A switch of rendition explains only one more track.
      if (countTracks(recentStreams) > MAX_PLAYED_TRACK_COUNT + 1) {
        probeEndMs = nowMs + MAX_IDLE_MS;
      }
    }
  }

  private static long countTracks(List<ReadStream> someStreams) {
    return someStreams.stream().map(stream -> stream.track).distinct().count();
  }

  /**
   * A player's next requests can overtake the abort of this one, which then looked like a probe.
   */
  private void endRead(ReadStream stream, long position) {
    if (position < stream.readEndPosition - 1) {
      streams.forEach(other -> other.isProbed = false);
    }
    stream.readEndPosition = 0;
  }

  /** The readers of {@code piece} stood still while they waited for it. */
  void resumeStreamsAt(int piece, long nowMs) {
    for (ReadStream stream : streams) {
      if (stream.piece == piece) {
        stream.lastReadMs = nowMs;
      }
    }
  }

  List<ReadStream> listActiveStreams() {
    return streams.stream().filter(stream -> !stream.isSuspended).toList();
  }

  @Nullable ReadStream findStream(long position) {
    Track track = findTrack(position);
    ReadStream nearest = null;
    for (ReadStream stream : streams) {
      if (stream.track.equals(track)
          && Math.abs(stream.piece - position / pieceBytes) <= MAX_PIECE_DISTANCE
          && (nearest == null
              || Math.abs(stream.position - position) < Math.abs(nearest.position - position))) {
        nearest = stream;
      }
    }
    return nearest;
  }

  private Track findTrack(long position) {
    return tracks.stream()
        .filter(track -> position / pieceBytes < track.endPiece())
        .findFirst()
        .orElseThrow();
  }
}
