package com.sowatch.source.net;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Probe;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.TitleStateQuery;
import com.sowatch.protocol.TrackerMessage;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.wire.ClientCodec;
import com.sowatch.protocol.wire.Punches;
import com.sowatch.source.TrackerTransport;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One viewer's or server's UDP socket. Call {@link #send} on the event loop. For many identities on
 * one socket, use {@link ClientCodec} with a {@link UdpSocket}.
 */
public final class UdpTrackerTransport implements TrackerTransport, AutoCloseable {
  private final UdpSocket socket;
  private final ReplyListener listener;
  private final ClientCodec codec = new ClientCodec();
  private final RejectionLog rejections = new RejectionLog();
  private volatile Credential credential;
  private volatile @Nullable AccessPass accessPass;

  /**
   * Binds a socket, from any thread.
   *
   * @param loop a NIO or an epoll event loop, on which {@code listener} is called
   * @param localAddress usually the wildcard address with port 0
   */
  public UdpTrackerTransport(
      EventLoop loop, InetSocketAddress localAddress, Credential credential, ReplyListener listener)
      throws IOException {
    this(UdpSocket.bind(loop, localAddress, UdpSocket.Capacity.SMALL), credential, listener);
  }

  /** Takes over {@code socket}, which other protocols may share. */
  public UdpTrackerTransport(UdpSocket socket, Credential credential, ReplyListener listener) {
    this.socket = socket;
    this.credential = credential;
    this.listener = listener;
    socket.startReceiving(this::receiveDatagram);
  }

  /** Switches to a renewed credential, from any thread. A reply in flight counts as lost. */
  public void setCredential(Credential renewed) {
    credential = renewed;
  }

  /** Sets the pass that goes with every exchange, from any thread. */
  public void setAccessPass(@Nullable AccessPass pass) {
    accessPass = pass;
  }

  @Override
  public void send(Endpoint tracker, Exchange exchange) {
    socket.write(codec.sealExchange(credential, accessPass, exchange), tracker.toSocketAddress());
    socket.flush();
  }

  public void sendProbe(Endpoint tracker, Probe probe) {
    socket.write(codec.sealProbe(credential, probe), tracker.toSocketAddress());
    socket.flush();
  }

  public void sendQuery(Endpoint tracker, TitleStateQuery query) {
    socket.write(codec.sealQuery(credential, query), tracker.toSocketAddress());
    socket.flush();
  }

  /** May be called from any thread. */
  @Override
  public void close() {
    socket.close();
  }

  private void receiveDatagram(ByteBuffer datagram, InetSocketAddress sender) {
    if (Punches.isPunch(datagram)) {
      listener.onPunch(Punches.decodeLeaseId(datagram), Endpoint.fromSocketAddress(sender));
      return;
    }
    try {
      TrackerMessage message = codec.openMessage(credential.sessionKey(), datagram);
      if (message instanceof Reply reply) {
        listener.onReply(reply);
      } else {
        listener.onTraversalMessage(message);
      }
    } catch (RejectedException e) {
      rejections.recordRejection(e, sender);
      if (e.getRejectionCause() == RejectionCause.EXPIRED) {
        listener.onCredentialRejected();
      }
    }
  }
}
