package com.sowatch.source.origin;

import com.sowatch.protocol.OriginFiles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a range of a title from one origin. It may span dozens of small files, so their requests
 * overlap, by less if the origin refuses some. The bytes are not verified. Any thread may close it.
 */
public final class RangeReader implements AutoCloseable {
  /** As many as a browser opens to one host. */
  private static final int MAX_REQUEST_COUNT = 6;

  /** For files of which one block has dozens, such as subtitles, once the origin has answered. */
  private static final int MAX_SMALL_FILE_REQUEST_COUNT = 32;

  private static final int MAX_SMALL_FILE_BYTES = 1_024;

  /**
   * The next request is sent once less is outstanding, so that it barely delays the bytes before
   * it.
   */
  private static final int MAX_OUTSTANDING_BYTES = 256 << 10;

  private static final int BUFFER_BYTES = 64 << 10;

  /** Takes the bytes in order. The array is reused. */
  @FunctionalInterface
  public interface Sink {
    void acceptBytes(byte[] bytes, int count);
  }

  private record Part(
      OriginFiles.Extent file,
      URI url,
      long start,
      int length,
      OriginRequest request,
      FutureTask<Boolean> opening) {}

  private final OriginClient client;
  private final List<Part> parts;
  private final long start;
  private final long end;
  private int maxRequestCount = MAX_REQUEST_COUNT;
  private boolean hasFailedRequest;
  private volatile boolean isClosed;
  private int openedCount;
  private long outstandingBytes;

  /** Prepares the read of the title's bytes from {@code start} to before {@code end}. */
  public RangeReader(
      OriginClient client,
      OriginFiles files,
      Function<OriginFiles.Extent, URI> locator,
      long start,
      long end) {
    this.client = client;
    this.start = start;
    this.end = end;
    parts =
        new CopyOnWriteArrayList<>(
            files.selectRange(start, end).files().stream()
                .map(file -> createPart(file, locator.apply(file)))
                .toList());
  }

  private Part createPart(OriginFiles.Extent file, URI url) {
    long partStart = Math.max(start, file.titleOffset());
    int length = (int) (Math.min(end, file.getTitleEnd()) - partStart);
    OriginRequest request = client.createRequest(url);
    var opening =
        new FutureTask<>(() -> {
          request.openRange(file.fileOffset() + partStart - file.titleOffset(), length);
          return true;
        });
    return new Part(file, url, partStart, length, request, opening);
  }

  /** See {@link OriginRequest#getConnectedMs}. */
  public long getConnectedMs() {
    return parts.isEmpty() ? -1 : parts.get(0).request.getConnectedMs();
  }

  public byte[] readAllBytes() throws IOException {
    ByteBuffer output = ByteBuffer.allocate((int) (end - start));
    readBytes((bytes, count) -> output.put(bytes, 0, count));
    return output.array();
  }

  /** Blocks until {@code sink} has had every byte. */
  public void readBytes(Sink sink) throws IOException {
    try {
      byte[] buffer = new byte[(int) Math.min(BUFFER_BYTES, end - start)];
      long position = start;
      for (int index = 0; index < parts.size(); index++) {
        writePadding(sink, buffer, parts.get(index).start - position);
        Part part = openPart(index);
        for (int count; (count = part.request.readBytes(buffer, 0, buffer.length)) > 0; ) {
          outstandingBytes -= count;
          openParts(index);
          sink.acceptBytes(buffer, count);
        }
        position = part.start + part.length;
      }
      writePadding(sink, buffer, end - position);
    } finally {
      close();
    }
  }

  @Override
  public void close() {
    isClosed = true;
    parts.forEach(part -> part.request.close());
  }

  /** Returns the part at {@code index} once it has its response. */
  private Part openPart(int index) throws IOException {
    while (true) {
      openParts(index);
      try {
        awaitResponse(parts.get(index));
        return parts.get(index);
      } catch (OriginException e) {
        if (e.getFault() != OriginException.Fault.UNAVAILABLE || !tryReduceOverlap(index)) {
          throw e;
        }
      }
    }
  }

  /**
   * An origin that has answered other parts may limit concurrent requests. If so, this reduces
   * them, and replaces the requests from {@code failedIndex} on, which may count toward that limit.
   */
  private boolean tryReduceOverlap(int failedIndex) throws InterruptedIOException {
    if (maxRequestCount == 1) {
      return false;
    }
    boolean hasAnswered = failedIndex > 0;
    for (int index = failedIndex; index < openedCount; index++) {
      Part part = parts.get(index);
      hasAnswered |= awaitFailure(part) == null;
      part.request.close();
      parts.set(index, createPart(part.file, part.url));
    }
    // A limit that only small files have exceeded may allow the usual overlap.
    if (openedCount - failedIndex <= maxRequestCount) {
      maxRequestCount /= 2;
    }
    hasFailedRequest = true;
    openedCount = failedIndex;
    outstandingBytes = 0;
    return hasAnswered && !isClosed;
  }

  private void openParts(int currentIndex) {
    while (openedCount < parts.size()
        && openedCount - currentIndex < getRequestLimit(parts.get(openedCount), currentIndex)
        && outstandingBytes < MAX_OUTSTANDING_BYTES) {
      Part part = parts.get(openedCount++);
      outstandingBytes += part.length;
      OriginClient.EXECUTOR.execute(part.opening);
    }
  }

  private int getRequestLimit(Part next, int currentIndex) {
    return currentIndex > 0 && !hasFailedRequest && next.file.length() <= MAX_SMALL_FILE_BYTES
        ? MAX_SMALL_FILE_REQUEST_COUNT
        : maxRequestCount;
  }

  /** Returns null once the part has its response. */
  private static @Nullable IOException awaitFailure(Part part) throws InterruptedIOException {
    try {
      part.opening.get();
      return null;
    } catch (ExecutionException e) {
      return e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for an origin");
    }
  }

  private static void awaitResponse(Part part) throws IOException {
    IOException failure = awaitFailure(part);
    if (failure != null) {
      throw failure;
    }
    long expectedLength = part.file.fileOffset() + part.file.length();
    long length = part.request.getFileLength();
    if (length >= 0 && length != expectedLength) {
      throw new OriginException(
          OriginException.Fault.CHANGED,
          part.url,
          "has changed: a file has " + length + " bytes instead of " + expectedLength);
    }
  }

  private static void writePadding(Sink sink, byte[] buffer, long byteCount) {
    for (long remaining = byteCount; remaining > 0; remaining -= buffer.length) {
      Arrays.fill(buffer, (byte) 0);
      sink.acceptBytes(buffer, (int) Math.min(remaining, buffer.length));
    }
  }
}
