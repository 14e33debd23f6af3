package com.sowatch.source.net;

import com.sowatch.protocol.Endpoint;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** A bound TCP port. Connections wait in its backlog until {@link #startAccepting}. */
public final class TcpListener implements AutoCloseable {
  private final Channel channel;
  private volatile Consumer<Channel> initializer = ignored -> {};

  /** Binds {@code address}. Do not call it on one of {@code eventLoops}. */
  public TcpListener(EventLoopGroup eventLoops, InetSocketAddress address) throws IOException {
    EventLoop acceptingLoop = eventLoops.next();
    ChannelFuture binding =
        new ServerBootstrap()
            .group(acceptingLoop, eventLoops)
            .channel(TcpChannels.getListenerClass(acceptingLoop))
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel accepted) {
                    initializer.accept(accepted);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on "
              + Endpoint.fromSocketAddress(address)
              + ": "
              + binding.cause().getMessage(),
          binding.cause());
    }
    channel = binding.channel();
  }

  /** Passes each new connection to {@code newInitializer}, on that connection's event loop. */
  public void startAccepting(Consumer<Channel> newInitializer) {
    initializer = newInitializer;
    channel.config().setAutoRead(true);
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) channel.localAddress();
  }

  @Override
  public void close() {
    var unused = channel.close().awaitUninterruptibly();
  }
}
