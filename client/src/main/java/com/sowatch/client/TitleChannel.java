package com.sowatch.client;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Title;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousCloseException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A read-only view of a title with its own position. It keeps the latest piece or blocks in memory.
 */
final class TitleChannel implements SeekableByteChannel {
  /**
   * The scheduler learns of a reader's progress within a piece after this many bytes, or this long.
   */
  private static final int PROGRESS_BYTES = 256 * 1_024;

  private static final int PROGRESS_MS = 1_000;

  private final OpenTitle openTitle;
  private final Title title;
  private final long endPosition;
  private volatile boolean isOpen = true;
  private volatile @Nullable CompletableFuture<Optional<VerifiedBytes>> pendingRequest;
  private long position;

  /** The position of the last byte read, or -1 before it and while a read waits. */
  private volatile long lastReadPosition = -1;

  private long reportedPosition;
  private long reportedMs;
  private final AtomicInteger unreportedBytes = new AtomicInteger();
  private VerifiedBytes loaded = VerifiedBytes.NONE;

  /** The reader is expected to stop at {@code endPosition}. */
  TitleChannel(OpenTitle openTitle, long endPosition) {
    this.endPosition = endPosition;
    this.openTitle = openTitle;
    title = openTitle.getTitle();
  }

  @Override
  public synchronized int read(ByteBuffer destination) throws IOException {
    checkOpen();
    if (position >= title.byteCount()) {
      return -1;
    }
    if (!destination.hasRemaining()) {
      return 0;
    }
    if (!loaded.containsPosition(position)) {
      loaded = loadBytes(position < endPosition ? endPosition : position + destination.remaining());
    }
    openTitle.awaitAccess(this);
    checkOpen();
    int offset = (int) (position - loaded.position());
    int length = Math.min(destination.remaining(), loaded.bytes().length - offset);
    destination.put(loaded.bytes(), offset, length);
    unreportedBytes.addAndGet(length);
    position += length;
    reportProgress();
    return length;
  }

  private void reportProgress() {
    long nowMs = MonotonicClock.readMs();
    lastReadPosition = position - 1;
    if (Math.abs(position - reportedPosition) < PROGRESS_BYTES
        && nowMs - reportedMs < PROGRESS_MS) {
      return;
    }
    openTitle.recordRead(this, position - 1, unreportedBytes.getAndSet(0));
    reportedPosition = position;
    reportedMs = nowMs;
  }

  @Override
  public synchronized long position() throws IOException {
    checkOpen();
    return position;
  }

  /** Also waits for the grant, which covers the files in the manifest too. */
  @Override
  public synchronized SeekableByteChannel position(long newPosition) throws IOException {
    openTitle.awaitAccess(this);
    checkOpen();
    Arguments.checkRange("position", newPosition, 0, Long.MAX_VALUE);
    position = newPosition;
    return this;
  }

  @Override
  public long size() throws IOException {
    checkOpen();
    return title.byteCount();
  }

  @Override
  public int write(ByteBuffer source) {
    throw new NonWritableChannelException();
  }

  @Override
  public SeekableByteChannel truncate(long size) {
    throw new NonWritableChannelException();
  }

  @Override
  public boolean isOpen() {
    return isOpen && openTitle.isOpen();
  }

  /** Also ends a read that is blocked in another thread. */
  @Override
  public void close() {
    boolean wasOpen = isOpen;
    isOpen = false;
    CompletableFuture<Optional<VerifiedBytes>> request = pendingRequest;
    if (request != null) {
      request.cancel(false);
    }

    if (wasOpen) {
      openTitle.recordClose(this, lastReadPosition, unreportedBytes.getAndSet(0));
    }
  }

  private VerifiedBytes loadBytes(long readEndPosition) throws IOException {
    int piece = (int) (position / title.pieceBytes());
    lastReadPosition = -1;
    while (true) {
      CompletableFuture<Optional<VerifiedBytes>> request =
          openTitle.requestBytes(this, position, readEndPosition);
      pendingRequest = request;
      if (!isOpen) {
        request.cancel(false);
      }
      try {
        Optional<VerifiedBytes> bytes =
            openTitle.readBytes(piece, Futures.awaitResult(request, openTitle.getReadTimeout()));
        if (bytes.isPresent()) {
          return bytes.get();
        }
      } catch (CancellationException e) {
        throw (IOException) new AsynchronousCloseException().initCause(e);
      } catch (SocketTimeoutException e) {
        throw (IOException) new SocketTimeoutException(describeFailure(piece, e)).initCause(e);
      } catch (ClosedChannelException | InterruptedIOException e) {
        openTitle.getGrant().checkAccess();
        throw e;
      } catch (IOException e) {
        throw new IOException(describeFailure(piece, e), e);
      } finally {
        pendingRequest = null;
        if (request.isCancelled()) {
          openTitle.onRequestCancelled();
        }
      }
    }
  }

  private String describeFailure(int piece, IOException failure) {
    String faults = openTitle.getMetadata().origins.describeFailures(piece);
    return "cannot read piece "
        + piece
        + " of title "
        + title.id()
        + ": "
        + failure.getMessage()
        + (faults.isEmpty() ? "" : "; " + faults);
  }

  private void checkOpen() throws IOException {
    openTitle.checkNotWithdrawn();
    if (!isOpen()) {
      throw new ClosedChannelException();
    }
  }
}
