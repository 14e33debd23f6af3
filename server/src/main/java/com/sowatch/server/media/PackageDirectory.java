package com.sowatch.server.media;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.protocol.Urls;
import com.sowatch.protocol.content.FileIndex;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * The directory of a packager's output. Every reference in a playlist goes through it, so that none
 * can name a file outside. Its paths are relative and decoded, with {@code /} as the separator.
 */
final class PackageDirectory {
  private static final Pattern ABSOLUTE_PATTERN = Pattern.compile("/|[A-Za-z][A-Za-z0-9+.-]*:");
  private static final Pattern QUERY_PATTERN = Pattern.compile("(?s)[?#].*");

  /** Browsers treat a backslash as a slash, and drop some control characters. */
  private static final Pattern FORBIDDEN_PATTERN = Pattern.compile("[/\\\\\\p{Cc}\\uFFFD]");

  /** Packagers write an empty subtitle segment for an interval without cues. */
  private static final Pattern SUBTITLE_PATTERN = Pattern.compile("(?i)\\.(web)?vtt$");

  private final Path root;

  PackageDirectory(Path root) throws IOException {
    this.root = root.toRealPath();
  }

  /**
   * Resolves a URI reference as a player does, by RFC 3986. {@link java.net.URI} would refuse the
   * unencoded names that packagers write, and would keep encoded dot segments.
   *
   * @param basePath of a file, or of a directory with a final slash
   */
  static String resolveReference(String basePath, String reference) throws IOException {
    String encodedPath = QUERY_PATTERN.matcher(reference.strip()).replaceFirst("");
    if (ABSOLUTE_PATTERN.matcher(encodedPath).lookingAt()) {
      throw refuseReference(reference, "is a URL or an absolute path; expected a relative path");
    }
    if (encodedPath.isEmpty()) {
      return basePath;
    }
    if (encodedPath.contains("//")) {
      throw refuseReference(reference, "has an empty path segment");
    }
    List<String> directories = new ArrayList<>(List.of(basePath.split("/", -1)));
    directories.removeLast();
    String fileName = "";
    for (String encodedSegment : encodedPath.split("/", -1)) {
      if (!fileName.isEmpty()) {
        directories.add(fileName);
      }
      String segment = decodeSegment(encodedSegment, reference);
      if (segment.equals("..")) {
        if (directories.isEmpty()) {
          throw refuseReference(reference, "is outside the published directory");
        }
        directories.removeLast();
      }
      fileName = segment.equals(".") || segment.equals("..") ? "" : segment;
    }
    directories.add(fileName);
    return String.join("/", directories);
  }

  /** Returns {@code text} in quotes, shortened and without control characters. */
  static String quoteText(String text) {
    String shortened = text.length() > 200 ? text.substring(0, 200) + "..." : text;
    return "'" + shortened.replaceAll("\\p{Cc}", "?") + "'";
  }

  boolean containsFile(String path) {
    return Files.exists(root.resolve(path));
  }

  /** Returns the real path of a regular file that is not empty, or holds subtitles. */
  Path locateFile(String path) throws IOException {
    Path file;
    try {
      file = root.resolve(path).toRealPath();
    } catch (NoSuchFileException e) {
      throw new IOException(quoteText(path) + " does not exist in " + root, e);
    }
    if (!file.startsWith(root)) {
      throw refuseReference(path, "is a symbolic link to outside the published directory");
    }
    if (!Files.isRegularFile(file)
        || (Files.size(file) == 0 && !SUBTITLE_PATTERN.matcher(path).find())) {
      throw refuseReference(path, "is not a regular file with at least one byte");
    }
    return file;
  }

  byte[] readPlaylist(String path) throws IOException {
    Path file = locateFile(path);
    if (Files.size(file) > FileIndex.MAX_ENCODED_BYTES) {
      throw refuseReference(path, "exceeds " + FileIndex.MAX_ENCODED_BYTES + " bytes");
    }
    return Files.readAllBytes(file);
  }

  private static String decodeSegment(String encoded, String reference) throws IOException {
    String segment;
    try {
      segment = URLDecoder.decode(encoded.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException e) {
      throw refuseReference(reference, "has a % without two hexadecimal digits; write it as %25");
    }
    if (FORBIDDEN_PATTERN.matcher(segment).find()) {
      throw refuseReference(
          reference, "has a backslash, an encoded slash, a control character or invalid UTF-8");
    }
    return segment;
  }

  private static IOException refuseReference(String reference, String cause) {
    return new IOException(
        quoteText(Urls.redactUrls(QUERY_PATTERN.matcher(reference).replaceFirst("")))
            + " "
            + cause);
  }
}
