package com.sowatch.source.quic;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.KeyFingerprint;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.socket.DatagramPacket;
import io.netty.handler.codec.http3.Http3;
import io.netty.handler.codec.http3.Http3ClientConnectionHandler;
import io.netty.handler.codec.http3.Http3ServerConnectionHandler;
import io.netty.handler.codec.quic.QuicChannel;
import io.netty.handler.codec.quic.QuicCodecBuilder;
import io.netty.handler.codec.quic.QuicCongestionControlAlgorithm;
import io.netty.handler.codec.quic.QuicConnectionAddress;
import io.netty.handler.codec.quic.QuicSslContext;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens and accepts HTTP/3 connections on a UDP socket that also carries other datagrams. Netty's
 * codecs have one role each, so packets go to one of two by their connection id. Confined to the
 * socket's event loop.
 */
public final class QuicSocket {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuicSocket.class);

  private static final int IDLE_TIMEOUT_MS = 30_000;

  /** Fits IPv6's minimum MTU, so that no tunnel fragments it. */
  private static final int MAX_PACKET_BYTES = 1_232;

  /** One piece in flight: 8 Mbit/s needs far less, and a fast path is limited by the CPU. */
  private static final int DOWNLOAD_WINDOW_BYTES = 2 << 20;

  private static final int REQUEST_WINDOW_BYTES = 8 << 10;
  private static final int MAX_REQUEST_COUNT = 32;
  private static final int CONNECTION_ID_BYTES = 12;

  private static final int LONG_HEADER_BIT = 0x80;
  private static final int FIXED_BIT = 0x40;
  private static final int SHORT_HEADER_ID_OFFSET = 1;
  private static final int LONG_HEADER_ID_OFFSET = 6;

  private static final AttributeKey<KeyFingerprint> FINGERPRINT =
      AttributeKey.valueOf(QuicSocket.class, "fingerprint");
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Channel channel;

  /** Starts the ids of the connections that this end opens. */
  private final int clientIdPrefix = RANDOM.nextInt();

  private final CodecInlet clientInlet = new CodecInlet();
  private final CodecInlet serverInlet = new CodecInlet();

  /** Call {@link QuicLibrary#tryLoad} first. Other datagrams pass on to the socket's handlers. */
  public QuicSocket(Channel channel) {
    this.channel = channel;
    ChannelHandler clientCodec =
        configureCodec(Http3.newQuicClientCodecBuilder())
            .initialMaxData(2L * DOWNLOAD_WINDOW_BYTES)
            .initialMaxStreamDataBidirectionalLocal(DOWNLOAD_WINDOW_BYTES)
            .sslEngineProvider(connection ->
                QuicLibrary.createClientEngine(
                    connection.alloc(), connection.attr(FINGERPRINT).get()))
            .build();
    // The client's codec is last, because only it can handle an outbound connect.
    channel.pipeline().addFirst(new Demultiplexer()).addLast(serverInlet, clientInlet, clientCodec);
  }

  /** Connects to a source that must have the key {@code fingerprint}. Cancel it to give up. */
  public Future<QuicChannel> connect(Endpoint source, KeyFingerprint fingerprint) {
    ByteBuffer id =
        ByteBuffer.allocate(CONNECTION_ID_BYTES).putInt(clientIdPrefix).putLong(RANDOM.nextLong());
    // Cancelling Netty's own future would leave the handshake running.
    Promise<QuicChannel> result = channel.eventLoop().newPromise();
    Future<QuicChannel> handshake =
        QuicChannel.newBootstrap(channel)
            .attr(FINGERPRINT, fingerprint)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel connection) {
                    connection
                        .pipeline()
                        .addLast(new Http3ClientConnectionHandler(), new ErrorLog());
                    var unused =
                        result.addListener(ignored -> closeIfCancelled(result, connection));
                  }
                })
            .localConnectionAddress(new QuicConnectionAddress(id.array()))
            .remoteAddress(source.toSocketAddress())
            .connect();
    var unused =
        handshake.addListener(ignored -> {
          if (handshake.isSuccess()) {
            result.trySuccess(handshake.getNow());
          } else {
            result.tryFailure(handshake.cause());
          }
        });
    return result;
  }

  /**
   * Starts to accept connections, unless the socket has closed. Call it once.
   *
   * @param onConnection gets each connection at its first packet, before its handshake ends
   * @param onRequestStream gets each request stream, with an HTTP codec in its pipeline
   */
  public void startAccepting(
      QuicSslContext context, Consumer<Channel> onConnection, Consumer<Channel> onRequestStream) {
    if (!channel.isOpen()) {
      return;
    }
    var streamInitializer =
        new ChannelInitializer<Channel>() {
          @Override
          protected void initChannel(Channel stream) {
            RequestStreams.addHttpCodec(stream, true);
            onRequestStream.accept(stream);
          }
        };
    // No Retry packet: it would add a round trip, and QUIC limits amplification without it.
    ChannelHandler serverCodec =
        configureCodec(Http3.newQuicServerCodecBuilder())
            .sslContext(context)
            .initialMaxData((long) MAX_REQUEST_COUNT * REQUEST_WINDOW_BYTES)
            .initialMaxStreamDataBidirectionalRemote(REQUEST_WINDOW_BYTES)
            .initialMaxStreamsBidirectional(MAX_REQUEST_COUNT)
            .handler(
                new ChannelInitializer<Channel>() {
                  @Override
                  protected void initChannel(Channel connection) {
                    connection
                        .pipeline()
                        .addLast(
                            new Http3ServerConnectionHandler(streamInitializer), new ErrorLog());
                    onConnection.accept(connection);
                  }
                })
            .build();
    channel.pipeline().addAfter(channel.pipeline().context(serverInlet).name(), null, serverCodec);
    serverInlet.isOpen = true;
  }

  private static void closeIfCancelled(Future<?> result, Channel connection) {
    if (result.isCancelled()) {
      var unused = connection.close();
    }
  }

  private static <B extends QuicCodecBuilder<B>> B configureCodec(B builder) {
    return builder
        .localConnectionIdLength(CONNECTION_ID_BYTES)
        .maxIdleTimeout(IDLE_TIMEOUT_MS, TimeUnit.MILLISECONDS)
        .maxSendUdpPayloadSize(MAX_PACKET_BYTES)
        .maxRecvUdpPayloadSize(MAX_PACKET_BYTES)
        // CUBIC would fill the router's buffer with every piece; see journal/yielding.md.
        .congestionControlAlgorithm(QuicCongestionControlAlgorithm.BBR)
        // BBR expects it, and otherwise loses packets in bursts; see journal/bugs/paths-1.md.
        .pacing(true);
  }

  /** Precedes a codec in the pipeline, so that a packet can skip the handlers before it. */
  private static final class CodecInlet extends ChannelInboundHandlerAdapter {
    private @Nullable ChannelHandlerContext context;
    private boolean isOpen;
    private boolean hasRead;

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
      context = added;
    }

    void passPacket(DatagramPacket packet) {
      if (context != null) {
        hasRead = true;
        context.fireChannelRead(packet);
      }
    }

    void completeRead() {
      if (context != null && hasRead) {
        hasRead = false;
        context.fireChannelReadComplete();
      }
    }
  }

  private final class Demultiplexer extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      DatagramPacket packet = (DatagramPacket) message;
      ByteBuf content = packet.content();
      int start = content.readerIndex();
      if (!content.isReadable()) {
        // Netty sends one after it has closed a connection.
        packet.release();
        return;
      }
      if (content.readableBytes() < LONG_HEADER_ID_OFFSET + Integer.BYTES
          || (content.getByte(start) & FIXED_BIT) == 0) {
        context.fireChannelRead(packet);
        return;
      }
      boolean isLong = (content.getByte(start) & LONG_HEADER_BIT) != 0;
      int idOffset = isLong ? LONG_HEADER_ID_OFFSET : SHORT_HEADER_ID_OFFSET;
      if (content.getInt(start + idOffset) == clientIdPrefix) {
        clientInlet.passPacket(packet);
      } else if (serverInlet.isOpen) {
        serverInlet.passPacket(packet);
      } else {
        packet.release();
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      clientInlet.completeRead();
      serverInlet.completeRead();
      context.fireChannelReadComplete();
    }
  }

  /** The library closes a connection after a fatal error. Anyone can cause one, so no warning. */
  private static final class ErrorLog extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOGGER.debug("An error on the connection {}", context.channel(), cause);
    }
  }
}
