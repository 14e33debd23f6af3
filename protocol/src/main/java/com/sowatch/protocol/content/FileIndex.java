package com.sowatch.protocol.content;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.OriginFiles;
import com.sowatch.protocol.Track;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The tracks and files of a title that was published from a directory. It is part of the {@link
 * Manifest}, so the digest covers it. docs/pieces.md has the encoding.
 *
 * @param tracks they partition the title's pieces, in order
 * @param files the first is the master playlist or MPD
 */
public record FileIndex(List<Track> tracks, List<Entry> files) {
  public static final int MAX_ENCODED_BYTES = 32 << 20;

  private static final int TRACK_BYTES = 3 * Integer.BYTES;

  /**
   * A file, which consists of {@code head} and then {@code tailLength} bytes of the title from
   * {@code tailOffset}. Playlists, keys and initialization data are heads, so that a player can
   * start, or switch rendition, without a piece that it would not play.
   *
   * @param path relative, with {@code /} as the separator
   */
  public record Entry(String path, ByteBuffer head, long tailOffset, long tailLength) {
    public Entry {
      head = head.slice().asReadOnlyBuffer();
      Arguments.checkRange("tailOffset", tailOffset, 0, Long.MAX_VALUE / 2);
      Arguments.checkRange("tailLength", tailLength, 0, Long.MAX_VALUE / 2);
    }

    @Override
    public ByteBuffer head() {
      return head.duplicate();
    }

    public long getLength() {
      return head.remaining() + tailLength;
    }

    private int getEncodedLength() {
      return computePathLength(path) + Integer.BYTES + head.remaining() + 2 * Long.BYTES;
    }
  }

  public FileIndex {
    tracks = List.copyOf(tracks);
    files = List.copyOf(files);
    Arguments.checkRange("the number of tracks", tracks.size(), 1, Integer.MAX_VALUE);
    Arguments.checkRange("the number of files", files.size(), 1, Integer.MAX_VALUE);
    int nextPiece = 0;
    for (Track track : tracks) {
      Arguments.checkRange("firstPiece", track.firstPiece(), nextPiece, nextPiece);
      nextPiece = track.endPiece();
    }
  }

  /** Returns the layout of a title that ends with its last file. */
  public Manifest.Layout computeLayout(int pieceBytes) {
    long byteCount =
        files.stream().mapToLong(file -> file.tailOffset + file.tailLength).max().orElse(0);
    return new Manifest.Layout(byteCount, pieceBytes, getEncodedLength());
  }

  /** Returns where an origin has the title's bytes. */
  public OriginFiles listOriginFiles() {
    return new OriginFiles(
        files.stream()
            .filter(file -> file.tailLength > 0)
            .map(file ->
                new OriginFiles.Extent(
                    file.path, file.head.remaining(), file.tailOffset, file.tailLength, List.of()))
            .toList());
  }

  public int getEncodedLength() {
    long length =
        (long) computeTracksLength(tracks)
            + Integer.BYTES
            + files.stream().mapToLong(Entry::getEncodedLength).sum();
    Arguments.checkRange("the length of the file index", length, 0, MAX_ENCODED_BYTES);
    return (int) length;
  }

  public byte[] encode() {
    ByteBuffer output = ByteBuffer.allocate(getEncodedLength());
    encodeTracks(tracks, output);
    output.putInt(files.size());
    for (Entry file : files) {
      encodePath(file.path, output);
      output.putInt(file.head.remaining()).put(file.head());
      output.putLong(file.tailOffset).putLong(file.tailLength);
    }
    return output.array();
  }

  public static FileIndex decode(ByteBuffer input) {
    try {
      List<Track> tracks = decodeTracks(input);
      List<Entry> files = new ArrayList<>();
      for (int count = input.getInt(); count > 0; count--) {
        String path = decodePath(input);
        files.add(
            new Entry(path, takeBytes(input, input.getInt()), input.getLong(), input.getLong()));
      }
      return new FileIndex(tracks, files);
    } catch (BufferUnderflowException | IndexOutOfBoundsException e) {
      throw new IllegalArgumentException("the file index is truncated", e);
    }
  }

  static List<Track> decodeTracks(ByteBuffer input) {
    List<Track> tracks = new ArrayList<>();
    for (int count = input.getInt(); count > 0; count--) {
      tracks.add(new Track(input.getInt(), input.getInt(), input.getInt()));
    }
    return tracks;
  }

  static int computeTracksLength(List<Track> tracks) {
    return Integer.BYTES + TRACK_BYTES * tracks.size();
  }

  static void encodeTracks(List<Track> tracks, ByteBuffer output) {
    output.putInt(tracks.size());
    for (Track track : tracks) {
      output.putInt(track.firstPiece()).putInt(track.endPiece()).putInt(track.pieceDurationMs());
    }
  }

  static int computePathLength(String path) {
    return Integer.BYTES + path.getBytes(UTF_8).length;
  }

  static void encodePath(String path, ByteBuffer output) {
    byte[] bytes = path.getBytes(UTF_8);
    output.putInt(bytes.length).put(bytes);
  }

  static String decodePath(ByteBuffer input) {
    return UTF_8.decode(takeBytes(input, input.getInt())).toString();
  }

  static ByteBuffer takeBytes(ByteBuffer input, int length) {
    ByteBuffer bytes = input.slice(input.position(), length);
    input.position(input.position() + length);
    return bytes;
  }
}
