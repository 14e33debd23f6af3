package com.sowatch.http;

import com.sowatch.source.http.ConnectionLimiter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Date;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to an {@link HttpService}. It runs one call at a time, and reads on during the
 * call, so that it notices a disconnect at once. Its fields belong to its event loop.
 */
final class HttpConnection extends ChannelDuplexHandler {
  /** The unit of buffering and of progress: a client has one timeout for each block of a body. */
  static final int BLOCK_BYTES = 64 * 1_024;

  private static final Logger LOG = LoggerFactory.getLogger(HttpConnection.class);
  private static final int MAX_PIPELINED_MESSAGE_COUNT = 128;

  final Channel channel;
  final Duration timeout;

  private final ConnectionLimiter limiter;
  private final Consumer<HttpCall> callStarter;

  /** Decoded messages that the current call has no room for, or that are pipelined behind it. */
  private final Queue<HttpObject> backlog = new ArrayDeque<>();

  private @Nullable HttpCall call;
  private @Nullable Future<?> timer;
  private boolean isInsideRequest;
  private boolean isInputClosed;
  private boolean isClosing;

  /** Waits for the client; returns false after a timeout. */
  @FunctionalInterface
  interface ClientWait {
    boolean awaitProgress() throws InterruptedException;
  }

  HttpConnection(
      Channel channel,
      Duration timeout,
      ConnectionLimiter limiter,
      Consumer<HttpCall> callStarter) {
    this.channel = channel;
    this.timeout = timeout;
    this.limiter = limiter;
    this.callStarter = callStarter;
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    restartTimer();
    limiter.addConnection(channel);
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    limiter.removeConnection(channel);
    cancelTimer();
    backlog.forEach(ReferenceCountUtil::release);
    backlog.clear();
    if (call != null) {
      call.onDisconnect();
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (channel.isActive() && message instanceof HttpObject part) {
      backlog.add(part);
      processBacklog();
      if (!isInsideRequest && backlog.size() > MAX_PIPELINED_MESSAGE_COUNT) {
        closeChannel();
      }
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      // A client may close its half after a complete request, and still read the response.
      isInputClosed = true;
      processBacklog();
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (message instanceof HttpResponse response) {
      response.headers().set(HttpHeaderNames.DATE, DateFormatter.format(Date.from(Instant.now())));
    }
    var _ = context.write(message, promise);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOG.debug("Closing the connection from {}", channel.remoteAddress(), cause);
    closeChannel();
  }

  /** Blocks a handler's thread in {@code wait}, during which the limiter may close the channel. */
  void awaitClient(ClientWait wait) throws IOException {
    limiter.setIdle(channel, true);
    try {
      if (!wait.awaitProgress()) {
        closeChannel();
        throw new SocketTimeoutException("the client stalled for " + timeout.toMillis() + " ms");
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the client");
    } finally {
      limiter.setIdle(channel, false);
    }
  }

  /** Call on any thread when the current call can take more input, or needs its client's state. */
  void resumeInput() {
    runOnEventLoop(this::processBacklog);
  }

  /** Ends the current call with the last part of its response. Callable on any thread. */
  void finishCall(LastHttpContent lastPart, boolean isKeepAlive) {
    runOnEventLoop(() -> {
      restartTimer();
      ChannelFuture _ =
          channel
              .writeAndFlush(lastPart)
              .addListener(write -> onResponseSent(write.isSuccess(), isKeepAlive));
    });
  }

  void closeChannel() {
    var _ = channel.close();
  }

  private void onResponseSent(boolean isSuccess, boolean isKeepAlive) {
    call = null;
    isClosing = !isKeepAlive;
    if (isSuccess) {
      restartTimer();
      processBacklog();
    } else {
      closeChannel();
    }
  }

  private void processBacklog() {
    while (!backlog.isEmpty() && canProcessMessage()) {
      HttpObject part = backlog.remove();
      try {
        processMessage(part);
      } finally {
        ReferenceCountUtil.release(part);
      }
    }
    channel.config().setAutoRead(backlog.isEmpty());
    boolean isInputOver = isInputClosed && backlog.isEmpty();
    // Closing before the end of the request would reset the connection, and lose the response.
    if (call == null
        ? isInputOver || (isClosing && !isInsideRequest)
        : isInputOver && (isInsideRequest || call.isCancellable())) {
      closeChannel();
    }
  }

  private boolean canProcessMessage() {
    if (isInsideRequest) {
      return call == null || call.getRequestBuffer().hasRoom();
    }
    return call == null && !isClosing;
  }

  private void processMessage(HttpObject part) {
    boolean isMalformed = part.decoderResult().isFailure();
    if (part instanceof HttpRequest request) {
      cancelTimer();
      limiter.setIdle(channel, false);
      // The decoder discards all input after a malformed message.
      isInsideRequest = !isMalformed;
      call = new HttpCall(this, request);
      callStarter.accept(call);
    } else if (isMalformed) {
      closeChannel();
    } else if (part instanceof HttpContent content) {
      isInsideRequest = !(content instanceof LastHttpContent);
      if (call != null) {
        call.getRequestBuffer().appendContent(content.content(), !isInsideRequest);
      }
    }
  }

  /** Gives the client one timeout to take the response's end, or to send the next headers. */
  private void restartTimer() {
    cancelTimer();
    if (channel.isActive()) {
      limiter.setIdle(channel, true);
      timer =
          channel.eventLoop().schedule(this::closeChannel, timeout.toNanos(), TimeUnit.NANOSECONDS);
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void runOnEventLoop(Runnable task) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException e) {
      LOG.debug("The service has closed the connection from {}", channel.remoteAddress());
    }
  }
}
