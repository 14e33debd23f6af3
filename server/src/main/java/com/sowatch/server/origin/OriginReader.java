package com.sowatch.server.origin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sowatch.protocol.OriginFiles;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.io.Urls;
import com.sowatch.source.origin.OriginClient;
import com.sowatch.source.origin.OriginException;
import com.sowatch.source.origin.OriginRequest;
import com.sowatch.source.origin.RangeReader;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** Reads one title's files from the origin of one published URL. Thread-safe. */
public final class OriginReader {
  private static final Duration SIGNATURE_VALIDITY = Duration.ofHours(1);
  private static final int SAMPLE_BYTES = 1_024;
  private static final int COMMENTED_SAMPLE_BYTES = 16 << 10;
  private static final Pattern LEADING_COMMENT_PATTERN = Pattern.compile("\\uFEFF?\\s*<!--");

  /** {@code finalUrl} is the URL after any redirects. */
  public record WholeFile(URI finalUrl, ByteBuffer bytes) {}

  /** The length and the first bytes of a file. */
  public record Sample(URI finalUrl, long byteCount, ByteBuffer start) {
    public boolean hasEqualContent(Sample other) {
      return byteCount == other.byteCount && start.equals(other.start);
    }
  }

  private final OriginClient client;
  private final URI url;
  private final OriginSigner signer;
  private final ReadRetrier retrier;
  private final Map<String, URI> playerUrlsByPath = new ConcurrentHashMap<>();

  /** {@code attemptCount} is that of a read that finds the origin unavailable. */
  public OriginReader(OriginClient client, URI url, OriginSigner signer, int attemptCount) {
    this(client, url, signer, new ReadRetrier(attemptCount, false));
  }

  private OriginReader(OriginClient client, URI url, OriginSigner signer, ReadRetrier retrier) {
    this.client = client;
    this.url = url;
    this.signer = signer;
    this.retrier = retrier;
  }

  /** Returns a reader that also waits for the origin's rate limit. */
  public static OriginReader forPublisher(
      OriginClient client, URI url, OriginSigner signer, int attemptCount) {
    return new OriginReader(client, url, signer, new ReadRetrier(attemptCount, true));
  }

  public URI getUrl() {
    return url;
  }

  /** Reads the file from {@code playerUrl} from now on, and not from where viewers do. */
  public void setPlayerUrl(String path, URI playerUrl) {
    playerUrlsByPath.put(path, playerUrl);
  }

  public boolean hasPlayerUrl(String path) {
    return playerUrlsByPath.containsKey(path);
  }

  /** Returns a reader of the URLs that viewers request. */
  public OriginReader withoutPlayerUrls() {
    return new OriginReader(client, url, signer, retrier);
  }

  /** Returns whether requests have an S3 signature, and none of a playlist's parameters. */
  public boolean signsEachFile() {
    return signer.signsEachFile(url);
  }

  /** Adds the published URL's parameters to {@code fileUrl}, if that is in its directory. */
  public URI addPublishedQuery(URI fileUrl) {
    if (!isInDirectory(fileUrl)) {
      return fileUrl;
    }
    URI result = TitleOrigins.replaceQuery(fileUrl, url.getRawQuery());
    return signsEachFile() ? result : UrlQueries.mergeQuery(result, fileUrl.getRawQuery());
  }

  /** By a range request, since a presigned URL does not allow HEAD. */
  public Sample readSample(URI fileUrl) throws IOException {
    Sample sample = readSample(fileUrl, SAMPLE_BYTES);
    // The root element, which tells subtitles from a page, may follow a long comment.
    return sample.byteCount() > SAMPLE_BYTES
            && LEADING_COMMENT_PATTERN.matcher(UTF_8.decode(sample.start().duplicate())).lookingAt()
        ? readSample(fileUrl, COMMENTED_SAMPLE_BYTES)
        : sample;
  }

  private Sample readSample(URI fileUrl, int maxBytes) throws IOException {
    return retrier.repeatRead(() -> {
      try (OriginRequest request = client.createRequest(signUrl(fileUrl))) {
        byte[] start = request.readStart(maxBytes);
        if (request.getFileLength() < 0) {
          throw new OriginException(
              OriginException.Fault.NO_RANGES, url, "gives no file length in Content-Range");
        }
        return new Sample(request.getFinalUrl(), request.getFileLength(), ByteBuffer.wrap(start));
      }
    });
  }

  public WholeFile readFile(URI fileUrl, int maxBytes) throws IOException {
    return retrier.repeatRead(() -> {
      try (OriginRequest request = client.createRequest(signUrl(fileUrl))) {
        byte[] bytes = request.readFile(maxBytes, _ -> {});
        return new WholeFile(request.getFinalUrl(), ByteBuffer.wrap(bytes));
      }
    });
  }

  /** Returns unverified bytes of the title that {@code files} hold. */
  public byte[] readRange(OriginFiles files, long offset, int length) throws IOException {
    // readEachFile has its own attempts. Repeating it would never end, since its successes reset
    // them.
    Optional<byte[]> bytes =
        retrier.repeatRead(() ->
            retrier.isThrottled()
                ? Optional.empty()
                : Optional.of(readOnce(files, offset, offset + length)));
    return bytes.isPresent() ? bytes.get() : readEachFile(files, offset, offset + length);
  }

  /** Returns the verified piece. {@code files} are the manifest's. */
  public byte[] readPiece(Manifest manifest, OriginFiles files, int piece) throws IOException {
    byte[] bytes =
        readRange(files, (long) piece * manifest.getPieceBytes(), manifest.getPieceLength(piece));
    if (!manifest.matchesPiece(piece, ByteBuffer.wrap(bytes))) {
      throw new OriginException(
          OriginException.Fault.CHANGED,
          url,
          "has changed: piece " + piece + " does not match its hash");
    }
    return bytes;
  }

  @Override
  public String toString() {
    return Urls.formatOrigin(url);
  }

  /** Under a rate limit, a range of many files would rarely succeed as a whole. */
  private byte[] readEachFile(OriginFiles files, long start, long end) throws IOException {
    ByteBuffer output = ByteBuffer.allocate((int) (end - start));
    for (OriginFiles.Extent file : files.selectRange(start, end).files()) {
      long partStart = Math.max(start, file.titleOffset());
      long partEnd = Math.min(end, file.getTitleEnd());
      output.put(
          (int) (partStart - start), retrier.repeatRead(() -> readOnce(files, partStart, partEnd)));
    }
    return output.array();
  }

  private byte[] readOnce(OriginFiles files, long start, long end) throws IOException {
    return new RangeReader(client, files, file -> locateFile(file.path()), start, end)
        .readAllBytes();
  }

  private URI locateFile(String path) {
    URI playerUrl = playerUrlsByPath.get(path);
    return signUrl(playerUrl != null ? playerUrl : TitleOrigins.resolveFile(url, path));
  }

  private URI signUrl(URI fileUrl) {
    return isInDirectory(fileUrl)
        ? signer.prepareSigning(url, Instant.now().plus(SIGNATURE_VALIDITY)).apply(fileUrl)
        : fileUrl;
  }

  /** Neither a token nor a signature may follow a redirect to another host or directory. */
  private boolean isInDirectory(URI fileUrl) {
    return Urls.hasEqualOrigin(url, fileUrl)
        && fileUrl.getRawPath().startsWith(TitleOrigins.getDirectoryPath(url));
  }
}
