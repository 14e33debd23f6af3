package com.sowatch.server.media;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.protocol.OriginFiles;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.server.origin.OriginReader;
import com.sowatch.source.origin.OriginException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;

/** A packager's output on an origin. The lengths of its files are requested concurrently. */
public final class OriginPackage implements PackageFiles {
  private static final int CONCURRENT_REQUEST_COUNT = 32;
  private static final int SNIFFED_BYTES = 1_024;
  private static final Pattern PLAYLIST_START_PATTERN =
      Pattern.compile("\\uFEFF?\\s*(?:#EXTM3U|(?=<)[^\\x00]*<(?:\\w+:)?MPD[\\s>])");
  private static final Pattern HTML_START_PATTERN =
      Pattern.compile("(?i)\\uFEFF?\\s*(?=<)[^\\x00]*<(?:!DOCTYPE html|html|head|body)[\\s>]");

  private final OriginReader reader;
  private final ExecutorService executor;
  private final Map<String, Future<Long>> byteCounts = new HashMap<>();

  /** Those that were redirected to another directory, until one of their files is checked. */
  private final Set<String> redirectedPlaylistPaths = new HashSet<>();

  private OriginPackage(OriginReader reader, ExecutorService executor) {
    this.reader = reader;
    this.executor = executor;
  }

  /** Returns the decoded name of the file at {@code url}. */
  public static String findFileName(URI url) {
    return url.getPath().substring(url.getPath().lastIndexOf('/') + 1);
  }

  public static boolean isPackage(URI url) {
    return PackageReader.isPlaylist(findFileName(url));
  }

  /** Throws if the single file of {@code byteCount} bytes is a playlist or a web page. */
  public static void checkSingleFile(OriginReader reader, long byteCount) throws IOException {
    byte[] start =
        reader.readRange(
            OriginFiles.forSingleFile(byteCount), 0, (int) Math.min(byteCount, SNIFFED_BYTES));
    String text = new String(start, UTF_8);
    if (HTML_START_PATTERN.matcher(text).lookingAt()) {
      throw new IOException(
          "the file on "
              + reader
              + " is an HTML page, such as a sign-in or an error page; expected a media file");
    }
    if (PLAYLIST_START_PATTERN.matcher(text).lookingAt()) {
      throw new IOException(
          "the file on " + reader + " is a playlist, so its URL's path must end in .m3u8 or .mpd");
    }
  }

  /** Reads the playlist at the reader's URL, and what it names. Fills the reader's queries. */
  public static FileIndex readIndex(OriginReader reader, int pieceBytes) throws IOException {
    ExecutorService executor =
        Executors.newFixedThreadPool(
            CONCURRENT_REQUEST_COUNT, Thread.ofPlatform().daemon().factory());
    try {
      return PackageReader.readIndex(
          new OriginPackage(reader, executor), findFileName(reader.url()), pieceBytes);
    } catch (UncheckedIOException | IllegalArgumentException e) {
      throw new IOException(PackageReader.describeFailure(e), e);
    } finally {
      executor.shutdownNow();
    }
  }

  /** A title has one file for a path, but an origin may select a file by the query. */
  @Override
  public String resolveReference(String basePath, String reference) throws IOException {
    String path = PackageDirectory.resolveTarget(basePath, reference);
    String target = reference.strip().replaceFirst("(?s)#.*", "");
    String query = target.replaceFirst("^[^?]*\\??", "");
    boolean namesFile = !target.isEmpty() && !path.isEmpty() && !path.endsWith("/");
    if (namesFile && !reader.queries().addQuery(path, query)) {
      throw new IOException(
          PackageDirectory.quoteText(path)
              + " is named with different queries; each file needs a path of its own");
    }
    if (reader.dropsVersion(path)) {
      throw new IOException(
          PackageDirectory.quoteText(path) + " is named with a versionId; expected its path alone");
    }
    return path;
  }

  @Override
  public boolean containsFile(String path) throws IOException {
    try {
      return reader.readByteCount(path) >= 0;
    } catch (OriginException e) {
      // S3 denies a missing object to a reader that may not list the bucket.
      if (e.getFault() == OriginException.Fault.MISSING
          || e.getFault() == OriginException.Fault.DENIED) {
        return false;
      }
      throw describeFailure(path, e);
    }
  }

  @Override
  public void addFile(String path) throws IOException {
    checkRedirect(path);
    byteCounts.put(path, executor.submit(() -> reader.readByteCount(path)));
  }

  @Override
  public long getByteCount(String path) throws IOException {
    try {
      long byteCount = Objects.requireNonNull(byteCounts.get(path)).get();
      if (byteCount == 0 && !PackageDirectory.isSubtitleFile(path)) {
        throw new IOException(PackageDirectory.quoteText(path) + " is empty");
      }
      return byteCount;
    } catch (ExecutionException e) {
      throw describeFailure(path, Objects.requireNonNull(e.getCause()));
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the origin");
    }
  }

  @Override
  public ByteBuffer readHead(String path, int length) throws IOException {
    var file = new OriginFiles.Extent(path, 0, 0, getByteCount(path), List.of());
    try {
      return ByteBuffer.wrap(reader.readRange(new OriginFiles(List.of(file)), 0, length));
    } catch (OriginException e) {
      throw describeFailure(path, e);
    }
  }

  @Override
  public byte[] readPlaylist(String path) throws IOException {
    try {
      OriginReader.WholeFile file = reader.readFile(path, FileIndex.MAX_ENCODED_BYTES);
      byte[] bytes = AbsoluteReferences.makeRelative(file.bytes().array(), path, reader.url());
      // A redirect does not change what absolute references name.
      if (file.isFromOtherDirectory() && file.bytes().equals(ByteBuffer.wrap(bytes))) {
        redirectedPlaylistPaths.add(path);
      }
      return bytes;
    } catch (OriginException e) {
      throw describeFailure(path, e);
    }
  }

  /**
   * Players resolve references against a playlist's URL after its redirects. The files at the URL
   * before them are the same only if they are redirected too.
   */
  private void checkRedirect(String path) throws IOException {
    if (redirectedPlaylistPaths.removeIf(
            playlist -> path.startsWith(playlist.substring(0, playlist.lastIndexOf('/') + 1)))
        && !reader.isRedirected(path)) {
      throw new IOException(
          PackageDirectory.quoteText(path)
              + " is not redirected, but its playlist is redirected to another directory; publish"
              + " the URL that the redirect leads to");
    }
  }

  private static IOException describeFailure(String path, Throwable cause) {
    return new IOException(PackageDirectory.quoteText(path) + ": " + cause.getMessage(), cause);
  }
}
