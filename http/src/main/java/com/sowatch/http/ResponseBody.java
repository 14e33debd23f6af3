package com.sowatch.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelFuture;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes a response from a handler to the event loop, a block at a time. A writer fills one block
 * while a window of earlier ones is sent. A response below one block is one write, and never waits.
 */
final class ResponseBody extends OutputStream {
  /** With one, every block waits for two thread wake-ups; see journal/http-server.md. */
  private static final int MIN_WINDOW_BLOCK_COUNT = 4;

  /** Keeps the socket busy while a handler reads and hashes its next 2 MB. */
  private static final int MAX_WINDOW_BLOCK_COUNT = 32;

  /** The window grows with the body, so a client that reads little gets little buffered for it. */
  private static final int BODY_BYTES_PER_WINDOW_BLOCK = 1 << 20;

  private final HttpConnection connection;
  private final long expectedByteCount;
  private final boolean isKeepAlive;
  private @Nullable HttpResponse unsentHead;
  private final Queue<ChannelFuture> pendingWrites = new ArrayDeque<>();
  private byte[] block = new byte[0];
  private int blockByteCount;
  private long byteCount;

  /** {@code expectedByteCount} may be {@link HttpCall#UNKNOWN_LENGTH}. */
  ResponseBody(
      HttpConnection connection, HttpResponse head, long expectedByteCount, boolean isKeepAlive) {
    this.connection = connection;
    this.expectedByteCount = expectedByteCount;
    this.isKeepAlive = isKeepAlive;
    unsentHead = head;
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int count) throws IOException {
    Objects.checkFromIndexSize(offset, count, bytes.length);
    byteCount += count;
    if (expectedByteCount != HttpCall.UNKNOWN_LENGTH && byteCount > expectedByteCount) {
      throw describeWrongLength();
    }
    for (int copiedCount = 0; copiedCount < count; ) {
      int length = Math.min(count - copiedCount, HttpConnection.BLOCK_BYTES - blockByteCount);
      if (length == HttpConnection.BLOCK_BYTES) {
        prepareWrite();
        // Netty would copy a heap buffer to a direct one.
        ByteBuf content = connection.channel.alloc().ioBuffer(length);
        sendBlock(content.writeBytes(bytes, offset + copiedCount, length));
      } else {
        appendToBlock(bytes, offset + copiedCount, length);
      }
      copiedCount += length;
    }
  }

  @Override
  public void flush() throws IOException {
    prepareWrite();
    sendBlock(takeBlock());
  }

  /** Sends the rest. {@link #close} has no effect, so that a handler that throws cannot do so. */
  void finishBody() throws IOException {
    if (byteCount < expectedByteCount) {
      throw describeWrongLength();
    }
    awaitWrites(0);
    HttpResponse head = unsentHead;
    LastHttpContent lastPart =
        head == null
            ? new DefaultLastHttpContent(takeBlock())
            : new DefaultFullHttpResponse(
                head.protocolVersion(),
                head.status(),
                takeBlock(),
                head.headers(),
                EmptyHttpHeaders.INSTANCE);
    connection.finishCall(lastPart, isKeepAlive);
  }

  private void appendToBlock(byte[] bytes, int offset, int length) throws IOException {
    if (blockByteCount + length > block.length) {
      int capacity = Math.max(blockByteCount + length, 2 * block.length);
      block = Arrays.copyOf(block, Math.min(capacity, HttpConnection.BLOCK_BYTES));
    }
    System.arraycopy(bytes, offset, block, blockByteCount, length);
    blockByteCount += length;
    if (blockByteCount == HttpConnection.BLOCK_BYTES) {
      flush();
    }
  }

  private void prepareWrite() throws IOException {
    int windowBlockCount =
        Math.clamp(
            byteCount / BODY_BYTES_PER_WINDOW_BLOCK,
            MIN_WINDOW_BLOCK_COUNT,
            MAX_WINDOW_BLOCK_COUNT);
    awaitWrites(windowBlockCount - 1);
    if (unsentHead != null) {
      var _ = connection.channel.write(unsentHead);
      unsentHead = null;
    }
  }

  private void sendBlock(ByteBuf content) {
    pendingWrites.add(connection.channel.writeAndFlush(new DefaultHttpContent(content)));
  }

  private ByteBuf takeBlock() {
    ByteBuf content = Unpooled.wrappedBuffer(block, 0, blockByteCount);
    block = new byte[0];
    blockByteCount = 0;
    return content;
  }

  void awaitWrites(int maxPendingCount) throws IOException {
    while (pendingWrites.size() > maxPendingCount) {
      ChannelFuture write = pendingWrites.remove();
      if (!write.isDone()) {
        connection.awaitClient(
            () -> write.await(connection.timeout.toNanos(), TimeUnit.NANOSECONDS));
      }
      if (!write.isSuccess()) {
        throw new IOException("cannot write to the client", write.cause());
      }
    }
    if (!connection.channel.isActive()) {
      throw new IOException("the connection is closed");
    }
  }

  private IOException describeWrongLength() {
    return new IOException(
        "the response body has " + byteCount + " bytes; expected " + expectedByteCount);
  }
}
