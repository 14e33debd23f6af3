package com.sowatch.server.origin;

import com.sowatch.protocol.OriginFiles;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.io.Urls;
import com.sowatch.source.origin.OriginClient;
import com.sowatch.source.origin.OriginException;
import com.sowatch.source.origin.OriginRequest;
import com.sowatch.source.origin.RangeReader;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;

/**
 * Reads one title's files from the origin at {@code url}. Thread-safe.
 *
 * @param attemptCount of a read that finds the origin unavailable
 * @param queries sent in addition to the URL's; only a publisher knows any
 */
public record OriginReader(
    OriginClient client, URI url, OriginSigner signer, int attemptCount, PlaylistQueries queries) {
  private static final Duration SIGNATURE_VALIDITY = Duration.ofHours(1);
  private static final int FIRST_RETRY_DELAY_MS = 250;

  /** {@code isFromOtherDirectory} if a redirect has left the file's directory. */
  public record WholeFile(ByteBuffer bytes, boolean isFromOtherDirectory) {}

  public OriginReader(OriginClient client, URI url, OriginSigner signer, int attemptCount) {
    this(client, url, signer, attemptCount, new PlaylistQueries());
  }

  public OriginReader withQueries(PlaylistQueries newQueries) {
    return new OriginReader(client, url, signer, attemptCount, newQueries);
  }

  /** Returns whether {@link #queries} change the file's URL. */
  public boolean addsQuery(String path) {
    return !signer.signsEachFile(url) && !locateFile(path).equals(signFile(path));
  }

  /** Returns whether the file's query selects a version that an S3 signature does not cover. */
  public boolean dropsVersion(String path) {
    return signer.signsEachFile(url) && queries.hasParameter(path, "versionId");
  }

  /**
   * By a range request, since a presigned URL does not allow HEAD. {@code path} is empty for a
   * single file.
   */
  public long readByteCount(String path) throws IOException {
    return repeatRead(() -> {
      try (OriginRequest request = client.createRequest(locateFile(path))) {
        var _ = request.readRange(0, 1);
        if (request.getFileLength() < 0) {
          throw new OriginException(
              OriginException.Fault.NO_RANGES, url, "gives no file length in Content-Range");
        }
        return request.getFileLength();
      }
    });
  }

  public WholeFile readFile(String path, int maxBytes) throws IOException {
    return repeatRead(() -> {
      URI fileUrl = locateFile(path);
      try (OriginRequest request = client.createRequest(fileUrl)) {
        byte[] bytes = request.readFile(maxBytes, _ -> {});
        return new WholeFile(
            ByteBuffer.wrap(bytes),
            !request.getFinalUrl().resolve(".").equals(fileUrl.resolve(".")));
      }
    });
  }

  /** Returns whether the origin answers a request for the file with a redirect. */
  public boolean isRedirected(String path) throws IOException {
    return repeatRead(() -> {
      URI fileUrl = locateFile(path);
      try (OriginRequest request = client.createRequest(fileUrl)) {
        try {
          var _ = request.readRange(0, 1);
        } catch (OriginException e) {
          if (e.getFault() != OriginException.Fault.MISSING) {
            throw e;
          }
        }
        return !request.getFinalUrl().equals(fileUrl);
      }
    });
  }

  /** Returns unverified bytes of the title that {@code files} hold. */
  public byte[] readRange(OriginFiles files, long offset, int length) throws IOException {
    return repeatRead(() ->
        new RangeReader(client, files, file -> locateFile(file.path()), offset, offset + length)
            .readAllBytes());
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

  /** S3 refuses a parameter that the signature does not cover. */
  private URI locateFile(String path) {
    return signer.signsEachFile(url) ? signFile(path) : queries.mergeQuery(path, signFile(path));
  }

  private URI signFile(String path) {
    return signer
        .prepareSigning(url, Instant.now().plus(SIGNATURE_VALIDITY))
        .apply(TitleOrigins.resolveFile(url, path));
  }

  private <T> T repeatRead(Read<T> read) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return read.runRead();
      } catch (OriginException e) {
        if (attempt >= attemptCount || e.getFault() != OriginException.Fault.UNAVAILABLE) {
          throw e;
        }
      }
      try {
        Thread.sleep((long) FIRST_RETRY_DELAY_MS << (attempt - 1));
      } catch (InterruptedException _) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for the origin");
      }
    }
  }

  private interface Read<T> {
    T runRead() throws IOException;
  }
}
