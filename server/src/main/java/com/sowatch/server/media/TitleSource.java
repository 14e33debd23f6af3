package com.sowatch.server.media;

import com.sowatch.protocol.Track;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.storage.FileStamp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.OptionalDouble;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where the bytes of a title come from. Reading it copies and hashes nothing.
 *
 * @param extents in the order of their offsets; the bytes between them are zeros
 * @param index null for a single file
 * @param expectedDigest of the manifest that the bytes must have, if the source stores one
 */
public record TitleSource(
    Manifest.Layout layout,
    List<Extent> extents,
    @Nullable FileIndex index,
    @Nullable String expectedDigest) {
  /** Hidden files, and what file systems, desktops and storage appliances put beside media. */
  private static final Pattern SYSTEM_NAME_PATTERN =
      Pattern.compile(
          "(?is)\\..*|thumbs\\.db|desktop\\.ini|lost\\+found|system volume information"
              + "|\\$recycle\\.bin|__macosx|@eadir|[#@](recycle|snapshot)|@recently-snapshot");

  public TitleSource(Manifest.Layout layout, List<Extent> extents, @Nullable FileIndex index) {
    this(layout, extents, index, null);
  }

  /** The bytes of a file from {@code fileOffset} to its end, and their offset in the title. */
  public record Extent(Path file, FileStamp stamp, long fileOffset, long titleOffset) {
    public long getTitleEnd() {
      return titleOffset + stamp.byteCount() - fileOffset;
    }
  }

  /** Lists the entries of {@code directory} that may be media, in the order of their names. */
  public static List<Path> listEntries(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .filter(path -> !SYSTEM_NAME_PATTERN.matcher(path.getFileName().toString()).matches())
          .sorted()
          .toList();
    }
  }

  /** Returns whether {@code path} stands for HLS or DASH output, and not for a single file. */
  public static boolean isPackage(Path path) {
    return Files.isDirectory(path) || PackageReader.isPlaylist(path.toString());
  }

  /** Reads a media file, a directory of HLS or DASH output, or one playlist and what it names. */
  public static TitleSource readPath(Path path, int pieceBytes) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    if (!attributes.isDirectory() && (!attributes.isRegularFile() || attributes.size() == 0)) {
      throw new IOException(path + " is not a directory, or a regular file with at least one byte");
    }
    if (isPackage(path)) {
      return PackageReader.readPackage(path, pieceBytes);
    }
    var extent = new Extent(path.toRealPath(), FileStamp.readStamp(path), 0, 0);
    return new TitleSource(
        new Manifest.Layout(extent.getTitleEnd(), pieceBytes, 0), List.of(extent), null);
  }

  /**
   * Returns the mean bitrate of the file or of the fastest track; empty if a file's format does not
   * reveal its duration.
   */
  public OptionalDouble findBitsPerSecond() throws IOException {
    if (index != null) {
      return index.tracks().stream()
          .mapToInt(Track::pieceDurationMs)
          .mapToDouble(durationMs -> layout.pieceBytes() * 8_000.0 / durationMs)
          .max();
    }
    Extent extent = extents.getFirst();
    return DurationProbe.findSeconds(extent.file(), extent.fileOffset(), layout.getPieceCount())
        .stream()
        .map(seconds -> layout.byteCount() * 8 / seconds)
        .findAny();
  }
}
