package com.sowatch.client;

import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.Title;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousCloseException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** A read-only view of a title with its own position. It keeps the current piece in memory. */
final class TitleChannel implements SeekableByteChannel {
  private final OpenTitle openTitle;
  private final Title title;
  private volatile boolean isOpen = true;
  private volatile @Nullable Future<?> pendingRequest;
  private long position;
  private int loadedPiece = -1;
  private byte[] loadedBytes = new byte[0];

  TitleChannel(OpenTitle openTitle) {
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
    int piece = (int) (position / title.pieceBytes());
    if (piece != loadedPiece) {
      loadedBytes = loadPiece(piece);
      loadedPiece = piece;
    }
    openTitle.awaitAccess();
    checkOpen();
    int offset = (int) (position % title.pieceBytes());
    int length = Math.min(destination.remaining(), loadedBytes.length - offset);
    destination.put(loadedBytes, offset, length);
    position += length;
    return length;
  }

  @Override
  public synchronized long position() throws IOException {
    checkOpen();
    return position;
  }

  @Override
  public synchronized SeekableByteChannel position(long newPosition) throws IOException {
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
    isOpen = false;
    Future<?> request = pendingRequest;
    if (request != null) {
      request.cancel(false);
    }
  }

  private byte[] loadPiece(int piece) throws IOException {
    while (true) {
      CompletableFuture<Optional<byte[]>> request = openTitle.requestPiece(piece);
      pendingRequest = request;
      if (!isOpen) {
        request.cancel(false);
      }
      try {
        Optional<byte[]> bytes =
            Futures.awaitResult(request, openTitle.getReadTimeout())
                .or(() -> openTitle.readCachedPiece(piece));
        if (bytes.isPresent()) {
          return bytes.get();
        }
      } catch (CancellationException e) {
        throw (IOException) new AsynchronousCloseException().initCause(e);
      } catch (ClosedChannelException | InterruptedIOException e) {
        openTitle.checkNotWithdrawn();
        throw e;
      } catch (IOException e) {
        throw new IOException(
            "cannot read piece " + piece + " of title " + title.id() + ": " + e.getMessage(), e);
      }
    }
  }

  private void checkOpen() throws IOException {
    openTitle.checkNotWithdrawn();
    if (!isOpen()) {
      throw new ClosedChannelException();
    }
  }
}
