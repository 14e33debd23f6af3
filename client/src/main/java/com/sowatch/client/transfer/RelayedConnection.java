package com.sowatch.client.transfer;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.Ticket;
import com.sowatch.source.relay.RelayEncoder;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.handler.ssl.SslHandler;

/**
 * A viewer's TLS connection to a source through a relay, for one lease. The key is the source's, so
 * the relay can neither read nor alter what it forwards.
 */
final class RelayedConnection {
  private final Channel channel;

  RelayedConnection(
      Downloader downloader, Endpoint relay, Ticket relayTicket, KeyFingerprint sourceKey) {
    channel =
        downloader
            .openConnection(
                relay,
                sourceKey,
                opened -> {
                  opened.pipeline().addLast(new RelayEncoder(relayTicket));
                  return new ResponseReader(opened);
                })
            .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
            .channel();
  }

  /** Call at once. {@code onClosed} also follows a failed handshake. */
  void addListeners(Runnable onOpened, Runnable onClosed) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls == null) {
      channel.eventLoop().execute(onClosed);
      return;
    }
    var unused =
        tls.handshakeFuture()
            .addListener(handshake -> {
              if (handshake.isSuccess()) {
                onOpened.run();
              }
            });
    var unusedClose = channel.closeFuture().addListener(ignored -> onClosed.run());
  }

  void renewTicket(Ticket relayTicket) {
    RelayEncoder.sendTicket(channel, relayTicket);
  }

  void startDownload(Download download) {
    ResponseReader reader = channel.pipeline().get(ResponseReader.class);
    if (reader != null && channel.isActive()) {
      reader.sendRequest(download);
    } else {
      download.end(FailureKind.UNREACHABLE);
    }
  }

  void close() {
    var unused = channel.close();
  }
}
