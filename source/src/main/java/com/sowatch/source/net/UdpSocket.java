package com.sowatch.source.net;

import com.sowatch.protocol.wire.Datagrams;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.DatagramChannel;
import io.netty.channel.socket.DatagramChannelConfig;
import io.netty.channel.socket.DatagramPacket;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.channel.unix.SegmentedDatagramPacket;
import java.io.IOException;
import java.net.Inet6Address;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A UDP socket on one event loop. On an epoll loop it reads with {@code recvmmsg} and writes with
 * {@code sendmmsg}. Methods are for the loop's thread unless they say otherwise.
 */
public final class UdpSocket implements AutoCloseable {
  /** Receives datagrams on the event loop. */
  public interface Receiver {
    /** {@code datagram} is valid only during the call. */
    void onDatagram(ByteBuffer datagram, InetSocketAddress sender);

    /** Ends a run of datagrams, which is all that were waiting, up to 16 system calls' worth. */
    default void onReadComplete() {}
  }

  /** Sizes the buffers. The operating system may grant less than is asked. */
  public enum Capacity {
    /** For exchanges alone. */
    SMALL(4, 256 << 10),
    /** For a viewer, whose socket also carries pieces. */
    MEDIUM(16, 2 << 20),
    /** For a load generator: covers a garbage collection pause at full load. */
    LARGE(64, 16 << 20);

    private final int datagramsPerCall;
    private final int bufferBytes;

    Capacity(int datagramsPerCall, int bufferBytes) {
      this.datagramsPerCall = datagramsPerCall;
      this.bufferBytes = bufferBytes;
    }

    /** Returns the most datagrams between two calls of {@link Receiver#onReadComplete}. */
    public int getMaxReadCount() {
      return CALLS_PER_READ * datagramsPerCall;
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(UdpSocket.class);

  /** An oversized datagram is truncated to this length, which the codecs reject. */
  private static final int READ_BYTES = Datagrams.MAX_BYTES + 8;

  private static final int CALLS_PER_READ = 16;
  private static final String RECEIVER_NAME = "receiver";

  /** Linux's SO_MEMINFO: nine 32-bit counters, of which the last is the drops. */
  private static final RawUnixChannelOption MEMORY_INFO =
      new RawUnixChannelOption("SO_MEMINFO", 1, 55, 36);

  /** Linux's IP_TTL and IPV6_UNICAST_HOPS. The JDK has neither. */
  private static final IntegerUnixChannelOption IPV4_TTL =
      new IntegerUnixChannelOption("IP_TTL", 0, 2);

  private static final IntegerUnixChannelOption IPV6_TTL =
      new IntegerUnixChannelOption("IPV6_UNICAST_HOPS", 41, 16);
  private static final int DEFAULT_TTL = -1;

  private final DatagramChannel channel;
  private final LogThrottle errorThrottle = new LogThrottle();

  private UdpSocket(DatagramChannel channel) {
    this.channel = channel;
  }

  /** Returns the fastest kind of event loop on this platform. */
  public static IoHandlerFactory createIoHandlerFactory() {
    return Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  /** Binds a socket, from any thread. It receives nothing until {@link #startReceiving}. */
  public static UdpSocket bind(EventLoop loop, InetSocketAddress address, Capacity capacity)
      throws IOException {
    return bind(loop, address, capacity, false);
  }

  /** Like {@link #bind}, on a port that other sockets may share. */
  public static UdpSocket bindShared(EventLoop loop, InetSocketAddress address, Capacity capacity)
      throws IOException {
    return bind(loop, address, capacity, true);
  }

  private static UdpSocket bind(
      EventLoop loop, InetSocketAddress address, Capacity capacity, boolean isShared)
      throws IOException {
    boolean isEpoll = TcpChannels.isEpoll(loop);
    DatagramChannel channel = isEpoll ? new EpollDatagramChannel() : new NioDatagramChannel();
    UdpSocket socket = new UdpSocket(channel);
    var allocator =
        new FixedRecvByteBufAllocator(READ_BYTES * (isEpoll ? capacity.datagramsPerCall : 1));
    DatagramChannelConfig config = channel.config();
    config.setReuseAddress(isShared).setAutoRead(false).setRecvByteBufAllocator(allocator);
    // Netty counts datagrams here, also when one recvmmsg call returns many.
    allocator.maxMessagesPerRead(capacity.getMaxReadCount());
    config.setReceiveBufferSize(capacity.bufferBytes).setSendBufferSize(capacity.bufferBytes);
    config.setWriteBufferWaterMark(
        new WriteBufferWaterMark(capacity.bufferBytes / 2, capacity.bufferBytes));
    if (isEpoll) {
      config.setOption(EpollChannelOption.MAX_DATAGRAM_PAYLOAD_SIZE, READ_BYTES);
    }
    // Reserves the position, since another protocol may add its handlers first.
    channel.pipeline().addLast(RECEIVER_NAME, new ChannelInboundHandlerAdapter());
    loop.register(channel).syncUninterruptibly();
    ChannelFuture binding = channel.bind(address).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      socket.close();
      throw new IOException(
          "cannot bind UDP address " + address + ": " + binding.cause().getMessage(),
          binding.cause());
    }
    return socket;
  }

  /** Call once, from any thread. */
  public void startReceiving(Receiver receiver) {
    channel.pipeline().replace(RECEIVER_NAME, RECEIVER_NAME, new InboundHandler(receiver));
    channel.config().setAutoRead(true);
  }

  /** Queues a copy of {@code datagram} until {@link #flush}; returns false if the queue is full. */
  public boolean write(ByteBuffer datagram, InetSocketAddress recipient) {
    return writeBatch(datagram, datagram.remaining(), recipient);
  }

  /**
   * Like {@link #write}, for up to 64 concatenated datagrams of {@code datagramBytes} each. Where
   * the kernel can split them (UDP segmentation offload), they pass its network stack only once.
   * The recipient gets separate datagrams.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // A failure reaches exceptionCaught.
  public boolean writeBatch(ByteBuffer datagrams, int datagramBytes, InetSocketAddress recipient) {
    if (!channel.isWritable()) {
      return false;
    }
    ByteBuf content = channel.alloc().directBuffer(datagrams.remaining()).writeBytes(datagrams);
    if (content.readableBytes() > datagramBytes
        && channel instanceof EpollDatagramChannel
        && EpollDatagramChannel.isSegmentedDatagramPacketSupported()) {
      channel.write(
          new SegmentedDatagramPacket(content, datagramBytes, recipient), channel.voidPromise());
      return true;
    }
    while (content.readableBytes() > datagramBytes) {
      channel.write(
          new DatagramPacket(content.readRetainedSlice(datagramBytes), recipient),
          channel.voidPromise());
    }
    channel.write(new DatagramPacket(content, recipient), channel.voidPromise());
    return true;
  }

  public void flush() {
    channel.flush();
  }

  /** Sends {@code datagram} now, for at most {@code ttl} hops. Only Linux applies the limit. */
  public void sendWithTtl(ByteBuffer datagram, InetSocketAddress recipient, int ttl) {
    if (!channel.isOpen()) {
      return;
    }
    // Handlers in the pipeline may defer a flush, so it starts from the first one.
    ChannelHandlerContext first = channel.pipeline().firstContext();
    var option = recipient.getAddress() instanceof Inet6Address ? IPV6_TTL : IPV4_TTL;
    first.flush();
    channel.config().setOption(option, ttl);
    write(datagram, recipient);
    first.flush();
    channel.config().setOption(option, DEFAULT_TTL);
  }

  /** For a protocol that shares the socket. May be called from any thread. */
  public Channel getChannel() {
    return channel;
  }

  /** May be called from any thread. */
  public InetSocketAddress getLocalAddress() {
    return channel.localAddress();
  }

  /** Returns the datagrams that Linux dropped at this socket, modulo 2^32; elsewhere, 0. */
  public int getDropCount() {
    if (channel instanceof EpollDatagramChannel && channel.isOpen()) {
      return channel
          .config()
          .getOption(MEMORY_INFO)
          .order(ByteOrder.nativeOrder())
          .getInt(Integer.BYTES * 8);
    }
    return 0;
  }

  /** May be called from any thread. */
  @Override
  public void close() {
    if (channel.isOpen()) {
      channel.close().awaitUninterruptibly();
    }
  }

  private final class InboundHandler extends SimpleChannelInboundHandler<DatagramPacket> {
    private final Receiver receiver;

    InboundHandler(Receiver receiver) {
      super(DatagramPacket.class);
      this.receiver = receiver;
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, DatagramPacket packet) {
      ByteBuf content = packet.content();
      receiver.onDatagram(
          content.internalNioBuffer(content.readerIndex(), content.readableBytes()),
          packet.sender());
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      receiver.onReadComplete();
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      if (!errorThrottle.tryAcquire()) {
        return;
      }
      if (cause instanceof IOException) {
        LOGGER.warn("UDP socket {}: {}", getLocalAddress(), cause.toString());
      } else {
        LOGGER.error("UDP socket {}: a handler failed", getLocalAddress(), cause);
      }
    }
  }
}
