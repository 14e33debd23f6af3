package com.sowatch.server.media;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sowatch.protocol.OriginFiles;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.server.origin.OriginReader;
import com.sowatch.server.origin.OriginReader.Sample;
import com.sowatch.server.origin.OriginReader.WholeFile;
import com.sowatch.server.origin.UrlQueries;
import com.sowatch.source.origin.OriginException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * A packager's output on an origin. Each reference yields a path in the title, and the URL that a
 * player requests for it from the origin. Files are sampled concurrently.
 */
public final class OriginPackage implements PackageFiles {
  private static final int CONCURRENT_REQUEST_COUNT = 32;

  private final OriginReader reader;
  private final ExecutorService executor;
  private final PlayerRequests requests;
  private final PlaylistRewriter rewriter = new PlaylistRewriter();
  private final String entryPath;
  private final Map<String, Future<Long>> byteCounts = new HashMap<>();

  /** For each file, and for each directory that is a base URL. */
  private final Map<String, URI> playerUrlsByPath = new HashMap<>();

  /** Their bytes have the rewriter's placeholders. */
  private final Map<String, WholeFile> playlistsByPath = new HashMap<>();

  /** An alias names a file with another query than its first URL, as for a token of one range. */
  private final Map<String, URI> latestAliasesByPath = new HashMap<>();

  private final Map<URI, String> uncheckedPathsByAlias = new HashMap<>();
  private final Set<URI> checkedAliases = new HashSet<>();

  /** Whether the origin reads a plus sign in a path as a space, as S3 does; null until needed. */
  private @Nullable Boolean isPlusASpace;

  private OriginPackage(OriginReader reader, ExecutorService executor) {
    this.reader = reader;
    this.executor = executor;
    requests = new PlayerRequests(reader);
    entryPath = findFileName(reader.getUrl());
    playerUrlsByPath.put(
        entryPath, TitleOrigins.replaceQuery(reader.getUrl(), reader.getUrl().getRawQuery()));
  }

  /** Returns the decoded name of the file at {@code url}. */
  public static String findFileName(URI url) {
    return url.getPath().substring(url.getPath().lastIndexOf('/') + 1);
  }

  public static boolean isPackage(URI url) {
    return PackageReader.isPlaylist(findFileName(url));
  }

  /** Returns the length of a single file. Throws if it is empty, a playlist or an error body. */
  public static long inspectSingleFile(OriginReader reader) throws IOException {
    Sample sample = reader.readSample(reader.getUrl());
    if (sample.byteCount() == 0) {
      throw new IOException("the file on " + reader + " is empty");
    }
    if (PlayerRequests.startsLikePlaylist(sample.start())) {
      throw new IOException(
          "the file on " + reader + " is a playlist, so its URL's path must end in .m3u8 or .mpd");
    }
    checkKind("the file on " + reader, sample, FileKind.MEDIA);
    return sample.byteCount();
  }

  /**
   * Reads the playlist at the reader's URL, and what it names. Sets the reader's player URLs.
   *
   * @param isQueryPrivate whether the result must not contain the query of the reader's URL
   */
  public static FileIndex readIndex(OriginReader reader, int pieceBytes, boolean isQueryPrivate)
      throws IOException {
    ExecutorService executor =
        Executors.newFixedThreadPool(
            CONCURRENT_REQUEST_COUNT, Thread.ofPlatform().daemon().factory());
    try {
      var files = new OriginPackage(reader, executor);
      FileIndex index = PackageReader.readIndex(files, files.entryPath, pieceBytes);
      files.checkAliases();
      index = files.rewritePlaylists(index, isQueryPrivate);
      if (isQueryPrivate) {
        PrivateQuery.checkAbsent(reader.getUrl(), index);
      }
      return index;
    } catch (UncheckedIOException | IllegalArgumentException e) {
      throw new IOException(PackageReader.describeFailure(e), e);
    } finally {
      executor.shutdownNow();
    }
  }

  @Override
  public String resolveReference(String basePath, String reference) throws IOException {
    String target = reference.strip().replaceFirst("(?s)#.*", "");
    if (target.isEmpty()) {
      return basePath;
    }
    String path;
    if (rewriter.hasPlaceholder(target)) {
      PlaylistRewriter.AbsoluteReference absolute = rewriter.resolvePlaceholder(basePath, target);
      path = PackageDirectory.resolveTarget("", absolute.relativePart());
      target = absolute.text();
    } else {
      path = PackageDirectory.resolveTarget(basePath, target);
    }
    URI url = TitleOrigins.resolveReference(getBaseUrl(basePath), target);
    if (path.isEmpty() || path.endsWith("/")) {
      url = TitleOrigins.replaceQuery(url, null);
    } else if (path.contains("+") && url.getRawPath().contains("+") && isPlusASpace(path)) {
      path = path.replace('+', ' ');
    }
    addPlayerUrl(path, url);
    if (latestAliasesByPath.containsKey(path) && playlistsByPath.containsKey(path)) {
      throw describeAliasedFile(path);
    }
    return path;
  }

  @Override
  public boolean containsFile(String path) throws IOException {
    // Only that redirect may supply the file's token.
    if (requests.isRedirectedToMedia(path, getPlayerUrl(path))) {
      return true;
    }
    try {
      URI url = reader.addPublishedQuery(getPlayerUrl(path));
      return FileKind.MEDIA.findMismatch(reader.readSample(url)).isEmpty();
    } catch (OriginException e) {
      // S3 denies a missing object to a reader that may not list the bucket.
      if (e.getFault() == OriginException.Fault.MISSING
          || e.getFault() == OriginException.Fault.DENIED) {
        return e.getFault() == OriginException.Fault.DENIED && containsViewerFile(path);
      }
      throw describeFailure(path, e);
    }
  }

  @Override
  public void addFile(String path, FileKind kind) {
    URI playerUrl = getPlayerUrl(path);
    byteCounts.put(
        path,
        executor.submit(() -> {
          Sample sample = requests.readSample(path, playerUrl);
          checkKind(PackageDirectory.quoteText(path), sample, kind);
          return sample.byteCount();
        }));
  }

  @Override
  public void addRange(String path, long startOffset, long endOffset) throws IOException {
    URI alias = latestAliasesByPath.get(path);
    if (alias == null) {
      return;
    }
    if (endOffset == 0) {
      throw describeAliasedFile(path);
    }
    checkedAliases.add(alias);
    uncheckedPathsByAlias.remove(alias);
    try {
      if (!requests.hasEqualRange(path, getByteCount(path), alias, startOffset, endOffset)) {
        throw describeAliasedFile(path);
      }
    } catch (OriginException e) {
      throw describeFailure(path, e);
    }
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
    if (!playlistsByPath.containsKey(path)) {
      WholeFile file = readCompletePlaylist(path);
      URI finalEntryUrl = path.equals(entryPath) ? file.finalUrl() : getBaseUrl(entryPath);
      byte[] bytes =
          rewriter.insertPlaceholders(
              file.bytes().array(), path, List.of(reader.getUrl(), finalEntryUrl));
      playlistsByPath.put(path, new WholeFile(file.finalUrl(), ByteBuffer.wrap(bytes)));
    }
    return Objects.requireNonNull(playlistsByPath.get(path)).bytes().array();
  }

  /**
   * A response without a length may end early, and a master playlist has no last tag that would
   * show it. Only the lines are counted, since each response may have other tokens.
   */
  private WholeFile readCompletePlaylist(String path) throws IOException {
    try {
      WholeFile file = requests.readPlaylist(path, getPlayerUrl(path));
      if (countLines(file) != countLines(requests.readPlaylist(path, getPlayerUrl(path)))) {
        throw new IOException(
            PackageDirectory.quoteText(path)
                + " differs between two requests, so it is live or a response was incomplete");
      }
      return file;
    } catch (OriginException e) {
      throw describeFailure(path, e);
    }
  }

  private static long countLines(WholeFile file) {
    return new String(file.bytes().array(), ISO_8859_1).lines().count();
  }

  private FileIndex rewritePlaylists(FileIndex index, boolean removesQueries) throws IOException {
    List<FileIndex.Entry> entries = new ArrayList<>();
    for (FileIndex.Entry file : index.files()) {
      if (byteCounts.containsKey(file.path())) {
        entries.add(file);
        continue;
      }
      byte[] bytes = new byte[file.head().remaining()];
      file.head().get(bytes);
      bytes = rewriter.replacePlaceholders(bytes, file.path());
      bytes = removesQueries ? PlaylistRewriter.removeQueries(bytes, file.path()) : bytes;
      entries.add(new FileIndex.Entry(file.path(), ByteBuffer.wrap(bytes), 0, 0));
    }
    return new FileIndex(index.tracks(), entries);
  }

  /** A title has one file for a path, but an origin may have one for each URL. */
  private void addPlayerUrl(String path, URI url) throws IOException {
    URI earlierUrl = playerUrlsByPath.computeIfAbsent(path, _ -> url);
    if (!PlayerRequests.hasEqualPath(earlierUrl, url)) {
      throw new IOException(
          PackageDirectory.quoteText(path)
              + " stands for two URLs, because of a redirect or their schemes; publish the URL"
              + " that the redirect leads to, and name each file by one URL");
    }
    if (Objects.equals(earlierUrl.getRawQuery(), url.getRawQuery())) {
      latestAliasesByPath.remove(path);
    } else {
      latestAliasesByPath.put(path, url);
      if (!checkedAliases.contains(url)) {
        uncheckedPathsByAlias.put(url, path);
      }
    }
    // S3 refuses a parameter that the signature does not cover.
    if (reader.signsEachFile()
        && UrlQueries.splitQuery(url.getRawQuery()).stream()
            .anyMatch(parameter -> UrlQueries.parseName(parameter).equals("versionId"))) {
      throw new IOException(
          PackageDirectory.quoteText(path) + " is named with a versionId; expected its path alone");
    }
  }

  /** Throws if an alias was not that of a byte range. */
  private void checkAliases() throws IOException {
    if (!uncheckedPathsByAlias.isEmpty()) {
      throw describeAliasedFile(Collections.min(uncheckedPathsByAlias.values()));
    }
  }

  private static IOException describeAliasedFile(String path) {
    return new IOException(
        PackageDirectory.quoteText(path)
            + " is named with different queries; each file needs a path of its own");
  }

  /** Viewers encode a plus sign, so such an origin's files get paths with spaces. */
  private boolean isPlusASpace(String path) throws IOException {
    if (isPlusASpace == null) {
      isPlusASpace = !containsViewerFile(path) && containsViewerFile(path.replace('+', ' '));
    }
    return isPlusASpace;
  }

  private boolean containsViewerFile(String path) throws IOException {
    return requests.findSample(TitleOrigins.resolveFile(reader.getUrl(), path)).isPresent();
  }

  /** Players resolve a playlist's references against its URL after any redirects. */
  private URI getBaseUrl(String path) {
    WholeFile playlist = playlistsByPath.get(path);
    return playlist != null ? playlist.finalUrl() : getPlayerUrl(path);
  }

  private URI getPlayerUrl(String path) {
    return Objects.requireNonNull(playerUrlsByPath.get(path));
  }

  private static void checkKind(String subject, Sample sample, FileKind kind) throws IOException {
    Optional<String> mismatch = kind.findMismatch(sample);
    if (mismatch.isPresent()) {
      throw new IOException(
          "%s is %s, such as a sign-in page or an error message; expected %s"
              .formatted(subject, mismatch.get(), kind == FileKind.KEY ? "a key" : "a media file"));
    }
  }

  private static IOException describeFailure(String path, Throwable cause) {
    String prefix = cause instanceof OriginException ? PackageDirectory.quoteText(path) + ": " : "";
    return new IOException(prefix + cause.getMessage(), cause);
  }
}
