package com.sowatch.replication.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.CoalescingBufferQueue;

/**
 * Passes a large frame to TLS one chunk at a time. Netty would encrypt all of it before it sends a
 * byte, and meanwhile serve no other connection of the event loop, whose peers then time out.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write fails the promises of its frames.
final class ChunkedWriter extends ChannelOutboundHandlerAdapter {
  static final int CHUNK_BYTES = 256 << 10;

  /** Counts toward the channel's water mark. */
  private final CoalescingBufferQueue queue;

  ChunkedWriter(Channel channel) {
    queue = new CoalescingBufferQueue(channel, 4, true);
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    var frame = (ByteBuf) message;
    if (!queue.isEmpty()) {
      queue.add(frame, promise);
    } else if (frame.readableBytes() <= CHUNK_BYTES) {
      context.write(frame, promise);
    } else {
      queue.add(frame, promise);
      writeChunk(context);
    }
  }

  private void writeChunk(ChannelHandlerContext context) {
    ChannelPromise promise = context.newPromise();
    ByteBuf chunk = queue.remove(CHUNK_BYTES, promise);
    if (!queue.isEmpty()) {
      promise.addListener(result -> {
        if (result.isSuccess()) {
          // Unlike a submitted task, a scheduled one runs only after the loop has polled for I/O.
          context.executor().schedule(() -> writeChunk(context), 0, NANOSECONDS);
        } else {
          queue.releaseAndFailAll(result.cause());
          context.close();
        }
      });
    }
    context.writeAndFlush(chunk, promise);
  }
}
