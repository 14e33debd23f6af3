package com.sowatch.source.http;

import com.sowatch.source.storage.FileIo;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * Sends part of a file as a response body, with one chunk in memory. It reads on the event loop, as
 * {@code sendfile} would, since {@link com.sowatch.source.storage.PieceVerifier} has just had the
 * piece in the page cache. Netty's ChunkedWriteHandler would not do: a QUIC stream stays writable
 * while it queues.
 */
final class FileSender {
  static final int CHUNK_BYTES = 64 * 1_024;

  private final Channel channel;
  private final FileChannel file;
  private final long offset;
  private final long length;
  private final ChannelPromise result;
  private long sentBytes;

  FileSender(Channel channel, FileChannel file, long offset, long length) {
    this.channel = channel;
    this.file = file;
    this.offset = offset;
    this.length = length;
    result = channel.newPromise();
  }

  /** Sends the body and closes the file. */
  ChannelFuture sendBody() {
    var unused = result.addListener(ignored -> closeFile(file));
    sendChunk();
    return result;
  }

  long getSentBytes() {
    return sentBytes;
  }

  /** Opens {@code path}, and brings the first chunk of a body into the page cache. It blocks. */
  static FileChannel openCachedFile(Path path, long offset, long length) throws IOException {
    FileChannel file = FileChannel.open(path);
    try {
      FileIo.readFully(file, offset, ByteBuffer.allocate((int) Math.min(CHUNK_BYTES, length)));
      return file;
    } catch (IOException e) {
      closeFile(file);
      throw e;
    }
  }

  static void closeFile(FileChannel file) {
    try {
      file.close();
    } catch (IOException e) {
      LoggerFactory.getLogger(FileSender.class).debug("Cannot close a piece's file", e);
    }
  }

  private void sendChunk() {
    int chunkBytes = (int) Math.min(CHUNK_BYTES, length - sentBytes);
    ByteBuf chunk = channel.alloc().directBuffer(chunkBytes).writerIndex(chunkBytes);
    try {
      FileIo.readFully(file, offset + sentBytes, chunk.nioBuffer().slice());
    } catch (IOException e) {
      chunk.release();
      result.setFailure(e);
      return;
    }
    boolean isLast = sentBytes + chunkBytes == length;
    var content = isLast ? new DefaultLastHttpContent(chunk) : new DefaultHttpContent(chunk);
    var unused =
        channel
            .writeAndFlush(content)
            .addListener(write -> {
              if (!write.isSuccess()) {
                result.setFailure(write.cause());
                return;
              }
              sentBytes += chunkBytes;
              if (isLast) {
                result.setSuccess();
              } else {
                sendChunk();
              }
            });
  }
}
