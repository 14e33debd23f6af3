package com.sowatch.server.media;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.sowatch.admin.TitleNames;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.io.Urls;
import com.sowatch.source.storage.FileIo;
import com.sowatch.source.storage.FileStamp;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * The directory of a packager's output. Every reference in a playlist goes through it, so that none
 * can name a file outside. Its paths are relative and decoded, with {@code /} as the separator.
 */
final class PackageDirectory implements PackageFiles {
  private static final Pattern ABSOLUTE_PATTERN = Pattern.compile("/|[A-Za-z][A-Za-z0-9+.-]*:");

  /** One letter before a colon is a Windows drive. */
  private static final Pattern REMOTE_PATTERN =
      Pattern.compile("(?i)//|(?!file:)[a-z][a-z0-9+.-]+:");

  private static final Pattern QUERY_PATTERN = Pattern.compile("(?s)[?#].*");

  /** Browsers treat a backslash as a slash, and drop some control characters. */
  private static final Pattern FORBIDDEN_PATTERN = Pattern.compile("[/\\\\\\p{Cc}\\uFFFD]");

  /** Packagers write an empty subtitle segment for an interval without cues. */
  private static final Pattern SUBTITLE_PATTERN = Pattern.compile("(?i)\\.(web)?vtt$");

  private record LocatedFile(Path path, FileStamp stamp) {}

  private final Path root;
  private final Map<String, LocatedFile> filesByPath = new HashMap<>();

  /** For each directory in which a name was missing, its entries by the NFC form of their names. */
  private final Map<Path, ListMultimap<String, Path>> entriesByDirectory = new HashMap<>();

  PackageDirectory(Path root) throws IOException {
    this.root = root.toRealPath();
  }

  /**
   * Resolves a URI reference as a player does, by RFC 3986. {@link java.net.URI} would refuse the
   * unencoded names that packagers write, and would keep encoded dot segments.
   *
   * @param basePath of a file, or of a directory with a final slash
   */
  static String resolveTarget(String basePath, String reference) throws IOException {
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

  /** Returns whether a player resolves {@code reference} without the title. */
  static boolean isRemote(String reference) {
    return REMOTE_PATTERN.matcher(reference.strip()).lookingAt();
  }

  /** Returns {@code text} in quotes, shortened and without control characters. */
  static String quoteText(String text) {
    String shortened = text.length() > 200 ? text.substring(0, 200) + "..." : text;
    return "'" + shortened.replaceAll("\\p{Cc}", "?") + "'";
  }

  /** Returns whether the file may be empty. */
  static boolean isSubtitleFile(String path) {
    return SUBTITLE_PATTERN.matcher(path).find();
  }

  /** Returns where the files of {@code index} are, which were all added. */
  List<TitleSource.Extent> listExtents(FileIndex index) {
    List<TitleSource.Extent> extents = new ArrayList<>();
    for (FileIndex.Entry entry : index.files()) {
      if (entry.tailLength() > 0) {
        LocatedFile file = getFile(entry.path());
        extents.add(
            new TitleSource.Extent(
                file.path, file.stamp, entry.head().remaining(), entry.tailOffset()));
      }
    }
    return extents;
  }

  @Override
  public void addFile(String path, FileKind kind) throws IOException {
    Path file = locateFile(path);
    filesByPath.put(path, new LocatedFile(file, FileStamp.readStamp(file)));
  }

  @Override
  public long getByteCount(String path) {
    return getFile(path).stamp.byteCount();
  }

  @Override
  public ByteBuffer readHead(String path, int length) throws IOException {
    ByteBuffer head = ByteBuffer.allocate(length);
    try (FileChannel channel = FileChannel.open(getFile(path).path, LinkOption.NOFOLLOW_LINKS)) {
      FileIo.readFully(channel, 0, head);
    }
    return head;
  }

  @Override
  public boolean containsFile(String path) throws IOException {
    return Files.exists(resolvePath(path));
  }

  private LocatedFile getFile(String path) {
    return Objects.requireNonNull(filesByPath.get(path));
  }

  /** Returns the real path of a regular file that is not empty, or holds subtitles. */
  private Path locateFile(String path) throws IOException {
    Path file;
    try {
      file = resolvePath(path).toRealPath();
    } catch (NoSuchFileException e) {
      throw new IOException(quoteText(path) + " does not exist in " + root, e);
    }
    if (!file.startsWith(root)) {
      throw refuseReference(path, "is a symbolic link to outside the published directory");
    }
    if (!Files.isRegularFile(file) || (Files.size(file) == 0 && !isSubtitleFile(path))) {
      throw refuseReference(path, "is not a regular file with at least one byte");
    }
    return file;
  }

  @Override
  public byte[] readPlaylist(String path) throws IOException {
    Path file = locateFile(path);
    if (Files.size(file) > FileIndex.MAX_ENCODED_BYTES) {
      throw refuseReference(path, "exceeds " + FileIndex.MAX_ENCODED_BYTES + " bytes");
    }
    return Files.readAllBytes(file);
  }

  /** A file that was named on macOS often has decomposed accents, unlike the references to it. */
  private Path resolvePath(String path) throws IOException {
    if (Files.exists(root.resolve(path))) {
      return root.resolve(path);
    }
    Path file = root;
    for (String name : Splitter.on('/').split(path)) {
      List<Path> matches =
          Files.exists(file.resolve(name)) || !Files.isDirectory(file)
              ? List.of()
              : listEntries(file).get(TitleNames.normalizeName(name));
      if (matches.size() > 1) {
        throw refuseReference(
            path, "matches several files that differ only in Unicode normalization");
      }
      file = matches.isEmpty() ? file.resolve(name) : matches.getFirst();
    }
    return file;
  }

  private ListMultimap<String, Path> listEntries(Path directory) throws IOException {
    ListMultimap<String, Path> entries = entriesByDirectory.get(directory);
    if (entries == null) {
      try (DirectoryStream<Path> paths = Files.newDirectoryStream(directory)) {
        entries =
            Multimaps.index(paths, path -> TitleNames.normalizeName(path.getFileName().toString()));
      }
      entriesByDirectory.put(directory, entries);
    }
    return entries;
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
