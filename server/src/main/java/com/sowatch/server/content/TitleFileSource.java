package com.sowatch.server.content;

import com.sowatch.protocol.content.Manifest;
import com.sowatch.server.media.TitleSource;
import com.sowatch.source.storage.FileStamp;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Pattern;

/** Reads a server's title file as the source of a publication with the same manifest. */
public final class TitleFileSource {
  /** A file with such a name and without the magic is damaged, and is no media file either. */
  private static final Pattern NAME_PATTERN =
      Pattern.compile("[0-9]+\\.title(\\..+\\.(quarantined|deleted|discarded))?");

  private TitleFileSource() {}

  public static boolean isTitleFile(Path path) throws IOException {
    return Files.isRegularFile(path)
        && (NAME_PATTERN.matcher(String.valueOf(path.getFileName())).matches()
            || TitleFile.hasMagic(path));
  }

  /** {@code pieceBytes}, if given, must be the file's. */
  public static TitleSource readSource(Path path, OptionalInt pieceBytes) throws IOException {
    FileStamp stamp = FileStamp.readStamp(path);
    try {
      TitleFile file = TitleFile.readHeader(path);
      Manifest.Layout layout = file.layout();
      var extent =
          new TitleSource.Extent(path.toRealPath(), stamp, TitleFile.getContentOffset(layout), 0);
      if (extent.getTitleEnd() < layout.byteCount()) {
        throw new TitleFile.FormatException("the content is truncated");
      }
      if (pieceBytes.orElse(layout.pieceBytes()) != layout.pieceBytes()) {
        throw new IOException(
            "%s has pieces of %d bytes; omit --piece-bytes".formatted(path, layout.pieceBytes()));
      }
      Manifest manifest = file.readManifest();
      return new TitleSource(
          layout, List.of(extent), manifest.findFileIndex(), manifest.getDigest());
    } catch (TitleFile.FormatException e) {
      throw new IOException(path + " is damaged: " + e.getMessage(), e);
    }
  }
}
