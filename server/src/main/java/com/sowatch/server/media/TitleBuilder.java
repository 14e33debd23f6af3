package com.sowatch.server.media;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.Track;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.Manifest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.DoubleStream;

/**
 * Collects the files that playlists name, and lays them out as one title. A rendition's files are
 * consecutive and in playback order. A file belongs to the first rendition that names it.
 */
final class TitleBuilder {
  /** Initialization data is usually 1 KB, and a segment index 12 bytes for each segment. */
  private static final int MAX_HEAD_BYTES = 1 << 20;

  /** An MPD need not say where a file's index ends. This covers three hours of 2 s segments. */
  private static final int MIN_INDEX_READ_BYTES = 64 << 10;

  private static final int MAX_SMALL_FILE_BYTES = 4_096;
  private static final int MAX_SEGMENT_COUNT = 1_000_000;

  /** Formats round durations differently, which must not change a published title's digest. */
  private static final double DURATION_TOLERANCE = 0.1;

  private final PackageFiles directory;
  private final Map<String, byte[]> playlists = new LinkedHashMap<>();
  private final Map<String, MediaFile> filesByPath = new HashMap<>();
  private final List<Rendition> renditions = new ArrayList<>();
  private int segmentCount;

  private final class MediaFile {
    final String path;

    final Rendition rendition;
    final FileDuration duration = new FileDuration();
    int headLength;

    MediaFile(String path, Rendition rendition) {
      this.path = path;

      this.rendition = rendition;
    }

    /**
     * An origin's file may have to wait for it, so it is not read for a whole segment until the
     * end.
     */
    long getByteCount() throws IOException {
      return directory.getByteCount(path);
    }

    long getTailLength() throws IOException {
      return getByteCount() - headLength;
    }
  }

  /** The files of one media playlist or DASH representation. */
  final class Rendition {
    private final List<MediaFile> files = new ArrayList<>();
    private final double startSeconds;

    /** The sum of the segments in its own files. */
    private double statedSeconds;

    private Rendition(double startSeconds) {
      this.startSeconds = startSeconds;
    }

    boolean isAtTitleStart() {
      return startSeconds == 0;
    }

    /** Adds a segment from {@code startOffset} to {@code endOffset}, or to its file's end for 0. */
    void addSegment(String path, long startOffset, long endOffset, double seconds)
        throws IOException {
      MediaFile file = addTimedFile(path, endOffset, seconds);
      directory.addRange(path, startOffset, endOffset);
      if (startOffset == 0 && endOffset == 0) {
        file.duration.addWholeFile(seconds);
        return;
      }
      long end = endOffset == 0 ? file.getByteCount() : endOffset;
      if (startOffset < end) {
        file.duration.addByteRange(this, startOffset, end, seconds);
      }
    }

    /** Adds a file whose index ends at {@code indexEnd}, to be played from a time of its own. */
    void addIndexedFile(String path, long indexEnd, double mediaStartSeconds, double seconds)
        throws IOException {
      MediaFile file = addTimedFile(path, indexEnd, seconds);
      if (!file.duration.hasInterval()) {
        int length =
            (int) Math.min(file.getByteCount(), Math.max(file.headLength, MIN_INDEX_READ_BYTES));
        file.duration.setIndexSeconds(IndexDuration.parseSeconds(directory.readHead(path, length)));
      }
      file.duration.addInterval(mediaStartSeconds, seconds);
    }

    private MediaFile addTimedFile(String path, long endOffset, double seconds) throws IOException {
      if (++segmentCount > MAX_SEGMENT_COUNT) {
        throw new IOException("the title has more than " + MAX_SEGMENT_COUNT + " segments");
      }
      if (!(seconds >= 0 && Double.isFinite(seconds))) {
        throw new IOException(
            PackageDirectory.quoteText(path) + " has the duration " + seconds + " s");
      }
      MediaFile file = addFile(path, endOffset, FileKind.MEDIA);
      if (file.rendition == this) {
        statedSeconds += seconds;
      }
      return file;
    }

    /** Adds what players need before any segment: a file up to {@code endOffset}, or 0 for all. */
    void addHead(String path, long endOffset) throws IOException {
      MediaFile file = addFile(path, endOffset, FileKind.MEDIA);
      directory.addRange(path, 0, endOffset);
      long length = endOffset == 0 ? file.getByteCount() : endOffset;
      if (length <= MAX_HEAD_BYTES) {
        file.headLength = Math.max(file.headLength, (int) length);
      }
    }

    /** Adds a file without a duration. A small one is kept out of the pieces. */
    void addAuxiliaryFile(String path) throws IOException {
      addUntimedFile(path, FileKind.AUXILIARY);
    }

    void addUntimedFile(String path, FileKind kind) throws IOException {
      if (addFile(path, 0, kind).getByteCount() <= MAX_SMALL_FILE_BYTES) {
        addHead(path, 0);
      }
    }

    /** Keeps the whole file out of the pieces, which peers store and send. */
    void addKeyFile(String path, FileKind kind) throws IOException {
      Arguments.checkRange(
          "the size of the key file " + PackageDirectory.quoteText(path),
          addFile(path, 0, kind).getByteCount(),
          1,
          MAX_HEAD_BYTES);
      addHead(path, 0);
    }

    private MediaFile addFile(String path, long endOffset, FileKind kind) throws IOException {
      MediaFile file = filesByPath.get(path);
      if (file == null) {
        directory.addFile(path, kind);
        file = new MediaFile(path, this);
        filesByPath.put(path, file);
        files.add(file);
      }
      if (endOffset < 0 || (endOffset > 0 && endOffset > file.getByteCount())) {
        throw new IOException(
            "%s has %d bytes, but a byte range ends at %d"
                .formatted(PackageDirectory.quoteText(path), file.getByteCount(), endOffset));
      }
      return file;
    }

    private long getTailLength() throws IOException {
      long length = 0;
      for (MediaFile file : files) {
        length += file.getTailLength();
      }
      return length;
    }

    private int computePieceDurationMs(int pieceBytes) throws IOException {
      DoubleStream.Builder durations = DoubleStream.builder();
      for (MediaFile file : files) {
        durations.add(file.duration.computeSeconds(file.getTailLength()));
      }
      double fileSeconds = durations.build().sum();
      double durationSeconds =
          Math.abs(fileSeconds - statedSeconds) <= DURATION_TOLERANCE * fileSeconds
              ? statedSeconds
              : fileSeconds;
      long durationMs = Math.round(1_000 * durationSeconds * pieceBytes / getTailLength());
      return durationSeconds == 0
          ? Title.MAX_PIECE_DURATION_MS
          : Math.clamp(durationMs, 1, Title.MAX_PIECE_DURATION_MS);
    }
  }

  TitleBuilder(PackageFiles directory) {
    this.directory = directory;
  }

  /** The first playlist is the one that players open. */
  void addPlaylist(String path, byte[] bytes) {
    playlists.put(path, bytes);
  }

  boolean containsPath(String path) {
    return playlists.containsKey(path) || filesByPath.containsKey(path);
  }

  Rendition addRendition() {
    return addRendition(0);
  }

  /** Adds a rendition of the period that starts at {@code startSeconds}. */
  Rendition addRendition(double startSeconds) {
    renditions.add(new Rendition(startSeconds));
    return renditions.getLast();
  }

  /**
   * A rendition starts a new piece, and so a track, unless it fits into the rest of the current
   * one. Playback then starts with whole pieces of its own, and a short title is not padded.
   */
  FileIndex buildIndex(int pieceBytes) throws IOException {
    List<FileIndex.Entry> entries = new ArrayList<>();
    playlists.forEach(
        (path, bytes) -> entries.add(new FileIndex.Entry(path, ByteBuffer.wrap(bytes), 0, 0)));
    List<Track> tracks = new ArrayList<>();

    long offset = 0;
    long headBytes = 0;
    for (Rendition rendition : renditions) {
      long alignedOffset = Math.ceilDiv(offset, pieceBytes) * pieceBytes;
      if (offset + rendition.getTailLength() > alignedOffset) {
        offset = alignedOffset;
        var layout = new Manifest.Layout(offset + rendition.getTailLength(), pieceBytes, 0);
        tracks.add(
            new Track(
                (int) (offset / pieceBytes),
                layout.getPieceCount(),
                rendition.computePieceDurationMs(pieceBytes)));
      }
      for (MediaFile file : rendition.files) {
        headBytes += file.headLength;
        Arguments.checkRange(
            "the length of the file index", headBytes, 0, FileIndex.MAX_ENCODED_BYTES);
        ByteBuffer head =
            file.headLength == 0
                ? ByteBuffer.allocate(0)
                : directory.readHead(file.path, file.headLength);
        entries.add(new FileIndex.Entry(file.path, head, offset, file.getTailLength()));
        offset += file.getTailLength();
      }
    }
    if (offset == 0) {
      throw new IOException("the playlists name no media segment");
    }
    return new FileIndex(tracks, entries);
  }
}
