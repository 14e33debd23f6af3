package com.sowatch.server.publishing;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.sowatch.server.media.TitleSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Remembers which manifest each source had, so that a resumed run does not read it again. A source
 * is known by its file index, and by its files' paths, inodes, sizes and times. A lost line costs
 * only time.
 */
final class SourceDigests {
  private static final Logger LOGGER = LoggerFactory.getLogger(SourceDigests.class);

  private final Path file;
  private final Set<String> lines = new HashSet<>();

  SourceDigests(Path contentDirectory) {
    file = contentDirectory.resolve(".source-digests");
    try {
      lines.addAll(Files.readAllLines(file, ISO_8859_1));
    } catch (NoSuchFileException _) {
      // No earlier run has published several titles here.
    } catch (IOException e) {
      LOGGER.warn("Reading every source again, because {} is unreadable: {}", file, e.toString());
    }
  }

  /**
   * Returns a text that any change to {@code source} changes. Call it before reading the content.
   */
  static String readFingerprint(TitleSource source) throws IOException {
    var hasher = Hashing.sha256().newHasher().putString(source.layout().toString(), UTF_8);
    if (source.index() != null) {
      hasher.putBytes(source.index().encode());
    }
    for (TitleSource.Extent extent : source.extents()) {
      // A copying tool can preserve the modification time, but not the inode's change time.
      hasher.putString(extent + " " + Files.getAttribute(extent.file(), "unix:ctime"), UTF_8);
    }
    return hasher.hash().toString();
  }

  /** Returns the line that states that a source has the manifest with {@code digest}. */
  static String formatLine(String fingerprint, String digest) {
    return Hashing.sha256().hashString(fingerprint + digest, UTF_8).toString();
  }

  /** Returns whether an earlier run has stored {@code line}. */
  boolean containsLine(String line) {
    return lines.contains(line);
  }

  void appendLines(List<String> newLines) {
    try {
      Files.write(file, newLines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      LOGGER.warn(
          "A later run reads these sources again, because {} is unwritable: {}",
          file,
          e.toString());
    }
  }
}
