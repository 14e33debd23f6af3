package com.sowatch.lab.cluster;

import com.sowatch.lab.network.TransferMessage;
import com.sowatch.protocol.Endpoint;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.FixedLengthFrameDecoder;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A TCP connection from this host to each other host, for the messages of modelled transfers only.
 * A connection starts with the run's tag, which the acceptor answers with its clock if it is its
 * own. It answers each empty frame likewise.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the channel, which is detected.
final class HostMesh implements AutoCloseable {
  private static final int RETRY_MS = 200;
  private static final int CLOCK_PROBE_INTERVAL_MS = 1_000;
  private static final int MAX_PENDING_BYTES = 16 << 20;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final List<Endpoint> hosts;
  private final int hostIndex;
  private final byte[] runTag;
  private final RunClock clock;
  private final ClockSkew clockSkew = new ClockSkew();
  private final AtomicReferenceArray<Channel> channels;
  private final CountDownLatch pendingConnections;
  private final AtomicLong firstLossNs = new AtomicLong();
  private volatile int lostHostIndex = -1;

  /** {@code runTag} proves that a host knows the trackers' keys and runs the same experiment. */
  HostMesh(List<Endpoint> hosts, int hostIndex, byte[] runTag, RunClock clock) {
    this.clock = clock;
    this.hosts = hosts;
    this.hostIndex = hostIndex;
    this.runTag = runTag.clone();
    channels = new AtomicReferenceArray<>(hosts.size());
    pendingConnections = new CountDownLatch(hosts.size() - 1);
  }

  /** Listens on this host's address, and keeps trying to connect to the others. */
  void start(TransferRouter router) throws IOException, InterruptedException {
    ChannelFuture binding =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new LengthFieldBasedFrameDecoder(256, 0, 1, 0, 1),
                            new Acceptor(router::routeMessage));
                  }
                })
            .bind(hosts.get(hostIndex).toSocketAddress())
            .await();
    if (!binding.isSuccess()) {
      throw new IOException(
          "cannot listen on " + hosts.get(hostIndex) + ": " + binding.cause().getMessage(),
          binding.cause());
    }
    IntStream.range(0, hosts.size()).filter(host -> host != hostIndex).forEach(this::connectHost);
    int intervalMs = router.getFlushIntervalMs();
    loops.scheduleWithFixedDelay(
        () -> router.flushMessages(this::sendFrames), 0, intervalMs, TimeUnit.MILLISECONDS);
  }

  /** Waits until every other host has accepted the run's tag; throws at the start of the run. */
  void waitUntilConnected() throws IOException, InterruptedException {
    if (!pendingConnections.await(clock.getRemainingNs(0), TimeUnit.NANOSECONDS)) {
      List<Endpoint> missing =
          IntStream.range(0, hosts.size())
              .filter(host -> host != hostIndex && channels.get(host) == null)
              .mapToObj(hosts::get)
              .toList();
      throw new IOException(
          ("at the start time, %d hosts are unreachable or have another scenario, key file or"
                  + " options; the first is %s")
              .formatted(missing.size(), missing.stream().findFirst().orElse(null)));
    }
  }

  /** Sends and releases {@code frames}. */
  private void sendFrames(int host, ByteBuf frames) {
    Channel channel = channels.get(host);
    if (channel != null && channel.isWritable()) {
      channel.writeAndFlush(frames, channel.voidPromise());
      return;
    }
    frames.release();
    if (firstLossNs.compareAndSet(0, System.nanoTime())) {
      lostHostIndex = host;
    }
  }

  /** Returns why the run is void, if a message was lost before {@code timeMs}; else null. */
  @Nullable String findLoss(long timeMs) {
    long lossMs = (firstLossNs.get() - clock.startNs()) / 1_000_000;
    return lostHostIndex >= 0 && lossMs < timeMs
        ? "host %d lost its connection to host %d at %d ms"
            .formatted(hostIndex, lostHostIndex, lossMs)
        : null;
  }

  /**
   * Returns why the run is void, if another host's clock was too far from this one's; else null.
   */
  @Nullable String findClockSkew(int toleranceMs) {
    return clockSkew.findExcess(hostIndex, toleranceMs);
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).syncUninterruptibly();
  }

  private void connectHost(int host) {
    new Bootstrap()
        .group(loops)
        .channel(NioSocketChannel.class)
        .option(
            ChannelOption.WRITE_BUFFER_WATER_MARK,
            new WriteBufferWaterMark(MAX_PENDING_BYTES, MAX_PENDING_BYTES))
        .handler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                channel
                    .pipeline()
                    .addLast(new FixedLengthFrameDecoder(Long.BYTES), new Connector(host));
              }
            })
        .connect(hosts.get(host).toSocketAddress())
        .channel()
        .closeFuture()
        .addListener(_ -> {
          if (channels.get(host) == null && !loops.isShuttingDown()) {
            loops.schedule(() -> connectHost(host), RETRY_MS, TimeUnit.MILLISECONDS);
          }
        });
  }

  private abstract static class Handler extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }

  private final class Connector extends Handler {
    private final int host;
    private long probeSentMs;

    Connector(int host) {
      this.host = host;
    }

    @Override
    public void channelActive(ChannelHandlerContext context) {
      sendProbe(context, runTag);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf answer) {
      clockSkew.recordProbe(host, probeSentMs, answer.readLong(), clock.getNowMs());
      if (channels.compareAndSet(host, null, context.channel())) {
        pendingConnections.countDown();
      }
      loops.schedule(
          () -> sendProbe(context, new byte[0]), CLOCK_PROBE_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }

    private void sendProbe(ChannelHandlerContext context, byte[] frame) {
      probeSentMs = clock.getNowMs();
      context.writeAndFlush(Unpooled.buffer().writeByte(frame.length).writeBytes(frame));
    }
  }

  private final class Acceptor extends Handler {
    private final Consumer<TransferMessage> receiver;
    private boolean isAccepted;

    Acceptor(Consumer<TransferMessage> receiver) {
      this.receiver = receiver;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      if (isAccepted && frame.isReadable()) {
        receiver.accept(TransferCodec.readMessage(frame));
      } else if (isAccepted || MessageDigest.isEqual(runTag, ByteBufUtil.getBytes(frame))) {
        isAccepted = true;
        context.writeAndFlush(Unpooled.copyLong(clock.getNowMs()));
      } else {
        context.close();
      }
    }
  }
}
