package com.sowatch.source.relay;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Ticket;
import com.sowatch.source.net.TcpChannels;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A source's connections to the relays of its leases. Confined to one event loop. */
public final class RelayDialer {
  private static final int CONNECT_TIMEOUT_MS = 5_000;

  private final Bootstrap bootstrap;
  private final Consumer<Channel> pieceServer;
  private final Set<Long> connectedLeaseIds = new HashSet<>();

  /**
   * {@code pieceServer} serves each connection as if its viewer had opened it.
   *
   * @param localAddress null to let the kernel choose
   */
  public RelayDialer(
      EventLoop eventLoop, @Nullable InetAddress localAddress, Consumer<Channel> pieceServer) {
    this.pieceServer = pieceServer;
    bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(TcpChannels.getSocketClass(eventLoop))
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS);
    if (localAddress != null) {
      bootstrap.localAddress(localAddress, 0);
    }
  }

  /** Does nothing while the ticket's lease has a connection. */
  public void dialRelay(Endpoint relay, Ticket ticket) {
    if (!connectedLeaseIds.add(ticket.leaseId())) {
      return;
    }
    ChannelFuture connecting =
        bootstrap.clone().handler(new RelayEncoder(ticket)).connect(relay.toSocketAddress());
    Channel channel = connecting.channel();
    var unused =
        connecting.addListener(result -> {
          if (!result.isSuccess()) {
            connectedLeaseIds.remove(ticket.leaseId());
            return;
          }
          var unusedClose =
              channel
                  .closeFuture()
                  .addListener(ignored -> connectedLeaseIds.remove(ticket.leaseId()));
          RelayEncoder.sendTicket(channel, ticket);
          pieceServer.accept(channel);
        });
  }
}
