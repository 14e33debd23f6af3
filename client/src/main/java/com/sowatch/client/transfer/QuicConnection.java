package com.sowatch.client.transfer;

import com.sowatch.protocol.FailureKind;
import com.sowatch.source.quic.RequestStreams;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http3.DefaultHttp3UnknownFrame;
import io.netty.handler.codec.http3.Http3;
import io.netty.handler.codec.http3.Http3RequestStreamInitializer;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicStreamChannel;
import io.netty.handler.codec.quic.QuicStreamType;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An established HTTP/3 connection to a peer. It keeps both NAT mappings open, and closes itself
 * when the peer stops answering, as it does when either mapping has changed.
 */
final class QuicConnection {
  /** Routers keep an idle UDP mapping for 30 s or more. */
  private static final int KEEP_ALIVE_INTERVAL_MS = 10_000;

  /** After this much silence in a download, a keep-alive shows the source a new mapping. */
  private static final int CHECK_INTERVAL_MS = 250;

  private static final int MAX_SILENT_CHECK_COUNT = 12;

  /**
   * After a change of mapping the connection lives on, but quiche does not resend what was lost on
   * the old path.
   */
  private static final int STREAM_TIMEOUT_SECONDS = 6;

  private static final int STREAM_RETRY_MS = 20;

  /** RFC 9114 section 7.2.8: receivers ignore it. Netty cannot send QUIC's own PING. */
  private static final long RESERVED_FRAME_TYPE = 0x40;

  private final QuicChannel channel;
  private @Nullable Future<?> timer;
  private long packetCount;
  private int silentCheckCount;
  private boolean isReleased;
  private int streamCount;

  QuicConnection(QuicChannel channel) {
    this.channel = channel;
    setTimer(this::sendKeepAlive, KEEP_ALIVE_INTERVAL_MS);
    var unused = channel.closeFuture().addListener(ignored -> cancelTimer());
  }

  void startDownload(Download download) {
    if (download.isEnded()) {
      return;
    }
    if (channel.isActive() && channel.peerAllowedStreams(QuicStreamType.BIDIRECTIONAL) <= 0) {
      // A source may raise its stream limit only after the last allowed stream has reached it.
      var unusedRetry =
          channel
              .eventLoop()
              .schedule(() -> startDownload(download), STREAM_RETRY_MS, TimeUnit.MILLISECONDS);
      return;
    }
    var initializer =
        new Http3RequestStreamInitializer() {
          @Override
          protected void initRequestStream(QuicStreamChannel stream) {
            RequestStreams.addHttpCodec(stream, false);
          }
        };
    Future<QuicStreamChannel> opening = Http3.newRequestStream(channel, initializer);
    var unused =
        opening.addListener(ignored -> {
          if (opening.isSuccess()) {
            sendRequest(opening.getNow(), download);
          } else {
            download.end(FailureKind.UNREACHABLE);
          }
        });
  }

  /** Closes the connection once its downloads have ended. */
  void release() {
    isReleased = true;
    if (streamCount == 0) {
      close();
    }
  }

  private void close() {
    var unused = channel.close();
  }

  private void sendRequest(Channel stream, Download download) {
    if (streamCount++ == 0 && silentCheckCount == 0) {
      scheduleCheck();
    }
    var unused = stream.closeFuture().addListener(ignored -> onStreamClosed());
    var reader = new ResponseReader(stream);
    stream.pipeline().addLast(new ReadTimeoutHandler(STREAM_TIMEOUT_SECONDS), reader);
    if (download.isEnded()) {
      reader.closeChannel();
    } else {
      reader.sendRequest(download);
    }
  }

  private void onStreamClosed() {
    streamCount--;
    if (isReleased) {
      // The library is within a call on this connection, which closing would free.
      channel.eventLoop().execute(this::release);
    }
  }

  private void sendKeepAlive() {
    QuicStreamChannel controlStream = Http3.getLocalControlStream(channel);
    if (controlStream != null) {
      var unused =
          controlStream.writeAndFlush(
              new DefaultHttp3UnknownFrame(RESERVED_FRAME_TYPE, Unpooled.EMPTY_BUFFER));
    }
    scheduleCheck();
  }

  private void scheduleCheck() {
    packetCount = countReceivedPackets();
    setTimer(this::checkLiveness, CHECK_INTERVAL_MS);
  }

  private void checkLiveness() {
    silentCheckCount = countReceivedPackets() == packetCount ? silentCheckCount + 1 : 0;
    if (silentCheckCount >= MAX_SILENT_CHECK_COUNT) {
      close();
    } else if (silentCheckCount > 0) {
      sendKeepAlive();
    } else if (streamCount > 0) {
      scheduleCheck();
    } else {
      setTimer(this::sendKeepAlive, KEEP_ALIVE_INTERVAL_MS);
    }
  }

  /** On the event loop the library answers at once. */
  private long countReceivedPackets() {
    return channel.collectStats().getNow().recv();
  }

  private void setTimer(Runnable action, int delayMs) {
    cancelTimer();
    if (channel.isOpen()) {
      timer = channel.eventLoop().schedule(action, delayMs, TimeUnit.MILLISECONDS);
    }
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }
}
