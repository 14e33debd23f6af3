package com.sowatch.source.quic;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http3.Http3ErrorCode;
import io.netty.handler.codec.http3.Http3FrameToHttpObjectCodec;
import io.netty.handler.codec.quic.QuicStreamChannel;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes an HTTP/3 request stream look like an HTTP/1.1 connection that has one request. */
public final class RequestStreams {
  private static final Logger LOGGER = LoggerFactory.getLogger(RequestStreams.class);

  private RequestStreams() {}

  public static void addHttpCodec(Channel stream, boolean isServer) {
    stream.pipeline().addLast(new ResetHandler(), new Http3FrameToHttpObjectCodec(isServer));
  }

  /** Netty's close only ends the output, which would leave the other end sending. */
  private static final class ResetHandler extends ChannelDuplexHandler {
    @Override
    public void close(ChannelHandlerContext context, ChannelPromise promise) {
      var stream = (QuicStreamChannel) context.channel();
      if (stream.isOpen()) {
        int errorCode = Http3ErrorCode.H3_REQUEST_CANCELLED.code();
        var unused =
            stream.isOutputShutdown()
                ? stream.shutdownInput(errorCode)
                : stream.shutdown(errorCode);
      }
      var unused = context.close(promise);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOGGER.debug("Closing the stream {}", context.channel(), cause);
      var unused = context.channel().close();
    }
  }
}
