package com.sowatch.source.net;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.RejectedException;
import com.sowatch.protocol.auth.RejectionCause;
import com.sowatch.protocol.auth.SessionKey;
import com.sowatch.protocol.wire.ClientCodec;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One UDP socket for any number of identities, each reply being attributed by the peer id in its
 * header. Methods are for the event loop's thread unless they say otherwise.
 */
public final class MultiplexedTransport implements AutoCloseable {
  /** The owners of the peer ids that use the socket. */
  public interface Clients {
    /** Returns the key of the credential that {@code peerId} sends with, or null if it is gone. */
    @Nullable SessionKey findSessionKey(long peerId);

    void onReply(long peerId, Reply reply);

    void onTokenExpired(long peerId);
  }

  private final UdpSocket socket;
  private final Clients clients;
  private final ClientCodec codec = new ClientCodec();
  private final RejectionLog rejections = new RejectionLog();

  private MultiplexedTransport(UdpSocket socket, Clients clients) {
    this.socket = socket;
    this.clients = clients;
  }

  /** Binds {@code localAddress}, from any thread. */
  public static MultiplexedTransport open(
      EventLoop loop, InetSocketAddress localAddress, UdpSocket.Capacity capacity, Clients clients)
      throws IOException {
    var transport = new MultiplexedTransport(UdpSocket.bind(loop, localAddress, capacity), clients);
    transport.socket.startReceiving(transport::receiveDatagram);
    return transport;
  }

  /** Queues an exchange until {@link #flush}; returns false if it was dropped at a full queue. */
  public boolean writeExchange(Credential credential, Endpoint tracker, Exchange exchange) {
    return socket.write(codec.sealExchange(credential, exchange), tracker.toSocketAddress());
  }

  public void flush() {
    socket.flush();
  }

  public UdpSocket getSocket() {
    return socket;
  }

  public RejectionLog getRejections() {
    return rejections;
  }

  /** May be called from any thread. */
  @Override
  public void close() {
    socket.close();
  }

  private void receiveDatagram(ByteBuffer datagram, InetSocketAddress sender) {
    long peerId = 0;
    try {
      peerId = ClientCodec.readRecipientId(datagram);
      SessionKey key = clients.findSessionKey(peerId);
      if (key != null) {
        clients.onReply(peerId, codec.openReply(key, datagram));
      }
    } catch (RejectedException e) {
      rejections.recordRejection(e, sender);
      if (e.getRejectionCause() == RejectionCause.EXPIRED) {
        clients.onTokenExpired(peerId);
      }
    }
  }
}
