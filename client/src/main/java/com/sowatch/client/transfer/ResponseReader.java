package com.sowatch.client.transfer;

import com.sowatch.protocol.FailureKind;
import com.sowatch.source.http.PieceProtocol;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one download at a time on a TCP connection or a QUIC stream. */
class ResponseReader extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOGGER = LoggerFactory.getLogger(ResponseReader.class);

  final Channel channel;
  @Nullable Download download;
  private boolean isKeepAlive;

  ResponseReader(Channel channel) {
    this.channel = channel;
  }

  void sendRequest(Download next) {
    download = next;
    next.channel = channel;
    var request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, next.path);
    request.headers().set(HttpHeaderNames.HOST, next.source.endpoint().toString());
    request.headers().set(HttpHeaderNames.AUTHORIZATION, next.authorization);
    if (next.isCompressionAllowed) {
      request.headers().set(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.GZIP);
    }
    if (next.rangeOffset >= 0) {
      long lastByte = next.rangeOffset + next.getRemainingBytes() - 1;
      request.headers().set(HttpHeaderNames.RANGE, "bytes=" + next.rangeOffset + "-" + lastByte);
    } else if (next.offset > 0) {
      request.headers().set(HttpHeaderNames.RANGE, "bytes=" + next.offset + "-");
    }
    var unused = channel.writeAndFlush(request).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  /** A response is complete. Called before its download ends. */
  void onResponseEnded(boolean isReusable) {}

  /** The channel has closed before the response to {@code interrupted} was complete. */
  void onInterrupted(Download interrupted) {
    interrupted.end(FailureKind.UNREACHABLE);
  }

  void countEncryptedBytes(int byteCount) {
    if (download != null) {
      download.countEncryptedBytes(byteCount);
    }
  }

  void closeChannel() {
    var unused = channel.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (download == null && message.equals(LastHttpContent.EMPTY_LAST_CONTENT)) {
      return;
    }
    if (download == null || download.isEnded() || message.decoderResult().isFailure()) {
      closeChannel();
    } else if (!acceptMessage(download, message)) {
      download.end(FailureKind.REFUSED);
      closeChannel();
    } else if (message instanceof LastHttpContent || download.getRemainingBytes() == 0) {
      // QUIC ends the stream with a frame of its own, which a complete download does not await.
      Download finished = download;
      download = null;
      onResponseEnded(isKeepAlive);
      finished.end(finished.getRemainingBytes() == 0 ? null : FailureKind.UNREACHABLE);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (download != null && !download.isEnded()) {
      onInterrupted(download);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing the connection to {}", channel.remoteAddress(), cause);
    closeChannel();
  }

  private boolean acceptMessage(Download current, HttpObject message) {
    if (message instanceof HttpResponse response) {
      isKeepAlive = HttpUtil.isKeepAlive(response);
      current.status = response.status().code();
      current.titleVersion = parseHeader(response, PieceProtocol.VERSION_HEADER, 0);
      current.ageSeconds = parseHeader(response, PieceProtocol.AGE_HEADER, Long.MAX_VALUE);
      current.isCompressed =
          current.isCompressionAllowed
              && response
                  .headers()
                  .contains(HttpHeaderNames.CONTENT_ENCODING, HttpHeaderValues.GZIP, true);
      return current.status == (current.offset > 0 || current.rangeOffset >= 0 ? 206 : 200)
          && current.acceptContentLength(HttpUtil.getContentLength(response, -1L));
    }
    ByteBuf content = ((HttpContent) message).content();
    if (content.readableBytes() > current.getRemainingBytes()) {
      return false;
    }
    current.appendBytes(content);
    return true;
  }

  private static long parseHeader(HttpResponse response, String name, long defaultValue) {
    String text = response.headers().get(name);
    return text != null && text.matches("[0-9]{1,18}") ? Long.parseLong(text) : defaultValue;
  }
}
