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

/**
 * Remembers which manifest each source had, so that a resumed run does not read it again. A source
 * is known by its files' paths, inodes, sizes and modification times. A lost line costs only time.
 */
final class SourceDigests {
  private final Path file;
  private final Set<String> lines = new HashSet<>();

  SourceDigests(Path contentDirectory) throws IOException {
    file = contentDirectory.resolve(".source-digests");
    try {
      lines.addAll(Files.readAllLines(file, ISO_8859_1));
    } catch (NoSuchFileException _) {
      // No earlier run has published several titles here.
    }
  }

  /** Returns the line that states that {@code source} has the manifest with {@code digest}. */
  static String formatLine(TitleSource source, String digest) {
    var hasher = Hashing.sha256().newHasher().putString(source.layout() + digest, UTF_8);
    source.extents().forEach(extent -> hasher.putString(extent.toString(), UTF_8));
    return hasher.hash().toString();
  }

  /** Returns whether an earlier run has stored {@code line}. */
  boolean containsLine(String line) {
    return lines.contains(line);
  }

  void appendLines(List<String> newLines) throws IOException {
    Files.write(file, newLines, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
  }
}
