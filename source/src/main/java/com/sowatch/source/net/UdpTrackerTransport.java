package com.sowatch.source.net;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.source.TrackerTransport;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** One viewer's or server's UDP socket. Call {@link #send} on the event loop. */
public final class UdpTrackerTransport implements TrackerTransport, AutoCloseable {
  private final MultiplexedTransport transport;
  private volatile Credential credential;

  /**
   * Binds a socket, from any thread.
   *
   * @param loop a NIO or an epoll event loop, on which {@code listener} is called
   * @param localAddress usually the wildcard address with port 0
   */
  public UdpTrackerTransport(
      EventLoop loop, InetSocketAddress localAddress, Credential credential, ReplyListener listener)
      throws IOException {
    this.credential = credential;
    var clients =
        new MultiplexedTransport.Clients() {
          @Override
          public @Nullable SessionKey findSessionKey(long peerId) {
            Credential current = UdpTrackerTransport.this.credential;
            return peerId == current.token().peerId() ? current.sessionKey() : null;
          }

          @Override
          public void onReply(long peerId, Reply reply) {
            listener.onReply(reply);
          }

          @Override
          public void onTokenExpired(long peerId) {
            listener.onCredentialRejected();
          }
        };
    transport = MultiplexedTransport.open(loop, localAddress, UdpSocket.Capacity.SMALL, clients);
  }

  /** Switches to a renewed credential, from any thread. A reply in flight counts as lost. */
  public void setCredential(Credential renewed) {
    credential = renewed;
  }

  @Override
  public void send(Endpoint tracker, Exchange exchange) {
    transport.writeExchange(credential, tracker, exchange);
    transport.flush();
  }

  /** May be called from any thread. */
  @Override
  public void close() {
    transport.close();
  }
}
