package com.sowatch.source.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SniHandler;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How one port serves both the SDK, which pins a key and sends no server name, and browsers, which
 * can only verify a name.
 *
 * @param namedContext for clients that send a server name
 * @param allowsPlaintext only for a listener on loopback
 */
public record ServerTls(
    SslContext pinnedContext, @Nullable SslContext namedContext, boolean allowsPlaintext) {
  private static final int HANDSHAKE_RECORD_TYPE = 22;

  ChannelHandler createHandler(ByteBufAllocator allocator) {
    if (!allowsPlaintext) {
      return createTlsHandler(allocator);
    }
    return new ByteToMessageDecoder() {
      @Override
      protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        if (input.getByte(input.readerIndex()) == HANDSHAKE_RECORD_TYPE) {
          context.pipeline().replace(this, null, createTlsHandler(allocator));
        } else {
          context.pipeline().remove(this);
        }
      }
    };
  }

  private ChannelHandler createTlsHandler(ByteBufAllocator allocator) {
    SslContext named = namedContext;
    return named == null
        ? pinnedContext.newHandler(allocator)
        : new SniHandler(hostName -> hostName == null ? pinnedContext : named);
  }
}
