package com.sowatch.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;

/**
 * Passes a request's body from the event loop to a handler. A reader waits for the client at most
 * one timeout for each block; the time that it spends between reads is not counted.
 */
final class RequestBody extends InputStream {
  /** Bounds the memory of a body in tiny chunks. */
  private static final int CHUNK_OVERHEAD_BYTES = 64;

  private final HttpConnection connection;
  private final Queue<ByteBuffer> chunks = new ArrayDeque<>();
  private int bufferedBytes;
  private boolean isComplete;
  private boolean isAborted;
  private long blockWaitNs;
  private long blockByteCount;

  RequestBody(HttpConnection connection) {
    this.connection = connection;
  }

  synchronized boolean hasRoom() {
    return bufferedBytes < 2 * HttpConnection.BLOCK_BYTES;
  }

  synchronized void appendContent(ByteBuf content, boolean isLast) {
    if (content.isReadable()) {
      chunks.add(ByteBuffer.wrap(ByteBufUtil.getBytes(content)));
      bufferedBytes += content.readableBytes() + CHUNK_OVERHEAD_BYTES;
    }
    isComplete = isLast;
    notifyAll();
  }

  synchronized void abortInput() {
    isAborted = true;
    notifyAll();
  }

  @Override
  public int read() throws IOException {
    byte[] bytes = new byte[1];
    return readNBytes(bytes, 0, 1) == 1 ? Byte.toUnsignedInt(bytes[0]) : -1;
  }

  @Override
  public int read(byte[] bytes, int offset, int maxCount) throws IOException {
    Objects.checkFromIndexSize(offset, maxCount, bytes.length);
    if (maxCount == 0) {
      return 0;
    }
    if (!isReadable()) {
      connection.awaitClient(this::awaitChunk);
    }
    return takeBytes(bytes, offset, maxCount);
  }

  private synchronized boolean isReadable() {
    return !chunks.isEmpty() || isComplete || isAborted;
  }

  private synchronized boolean awaitChunk() throws InterruptedException {
    while (!isReadable() && blockWaitNs < connection.timeout.toNanos()) {
      long startNs = System.nanoTime();
      TimeUnit.NANOSECONDS.timedWait(this, connection.timeout.toNanos() - blockWaitNs);
      blockWaitNs += System.nanoTime() - startNs;
    }
    return isReadable();
  }

  private synchronized int takeBytes(byte[] bytes, int offset, int maxCount) throws EOFException {
    ByteBuffer chunk = chunks.peek();
    if (chunk == null) {
      if (isComplete) {
        return -1;
      }
      throw new EOFException("the connection closed inside the request body");
    }
    int count = Math.min(maxCount, chunk.remaining());
    chunk.get(bytes, offset, count);
    if (!chunk.hasRemaining()) {
      boolean wasFull = !hasRoom();
      bufferedBytes -= chunks.remove().capacity() + CHUNK_OVERHEAD_BYTES;
      if (wasFull && hasRoom()) {
        connection.resumeInput();
      }
    }
    blockByteCount += count;
    if (blockByteCount >= HttpConnection.BLOCK_BYTES) {
      blockWaitNs = 0;
      blockByteCount = 0;
    }
    return count;
  }
}
