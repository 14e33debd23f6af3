package com.sowatch.server.media;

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
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** A packager's output on an origin. The lengths of its files are requested concurrently. */
public final class OriginPackage implements PackageFiles {
  private static final int CONCURRENT_REQUEST_COUNT = 32;

  private final OriginReader reader;
  private final ExecutorService executor;
  private final Map<String, Future<Long>> byteCounts = new HashMap<>();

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

  /** Reads the playlist at the reader's URL, and what it names. */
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
  public void addFile(String path) {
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
      return AbsoluteReferences.makeRelative(
          reader.readFile(path, FileIndex.MAX_ENCODED_BYTES), path, reader.url());
    } catch (OriginException e) {
      throw describeFailure(path, e);
    }
  }

  private static IOException describeFailure(String path, Throwable cause) {
    return new IOException(PackageDirectory.quoteText(path) + ": " + cause.getMessage(), cause);
  }
}
