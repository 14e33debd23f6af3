import io.netty.bootstrap.*;
import io.netty.buffer.*;
import io.netty.channel.*;
import io.netty.channel.epoll.*;
import io.netty.handler.codec.quic.*;
import io.netty.handler.ssl.util.*;
import io.netty.pkitesting.*;
import java.net.*;
import java.util.*;
import java.util.concurrent.*;

public class Quic {
  static <B extends QuicCodecBuilder<B>> B cfg(B b, QuicSslContext c) {
    return b.sslContext(c)
        .maxIdleTimeout(60, TimeUnit.SECONDS)
        .initialMaxData(8 << 20)
        .initialMaxStreamDataBidirectionalLocal(4 << 20)
        .initialMaxStreamDataBidirectionalRemote(4 << 20)
        .initialMaxStreamsBidirectional(100)
        .congestionControlAlgorithm(
            QuicCongestionControlAlgorithm.valueOf(System.getProperty("cc", "CUBIC")));
  }

  public static void main(String[] a) throws Exception {
    var g = new MultiThreadIoEventLoopGroup(1, EpollIoHandler.newFactory());
    if (a[0].equals("up")) {
      var cert =
          new CertificateBuilder()
              .subject("CN=p")
              .setIsCertificateAuthority(true)
              .ecp256()
              .buildSelfSigned();
      ByteBuf piece =
          Unpooled.unreleasableBuffer(Unpooled.directBuffer(2_000_000).writerIndex(2_000_000));
      var b =
          cfg(
                  new QuicServerCodecBuilder(),
                  QuicSslContextBuilder.forServer(
                          cert.getKeyPair().getPrivate(), null, cert.getCertificate())
                      .applicationProtocols("s")
                      .build())
              .tokenHandler(null)
              .streamHandler(
                  new ChannelInitializer<QuicStreamChannel>() {
                    protected void initChannel(QuicStreamChannel s) {
                      s.pipeline()
                          .addLast(
                              new ChannelInboundHandlerAdapter() {
                                public void channelRead(ChannelHandlerContext c, Object m) {
                                  ByteBuf r = (ByteBuf) m;
                                  boolean u = r.isReadable() && r.getByte(0) == 1,
                                      p = r.isReadable() && r.getByte(0) == 0;
                                  r.release();
                                  try {
                                    if (u) System.out.println("  uploader " + Common.usage());
                                  } catch (Exception e) {
                                  }
                                  if (u || p)
                                    c.writeAndFlush(p ? piece.duplicate() : piece.slice(0, 1))
                                        .addListener(QuicStreamChannel.SHUTDOWN_OUTPUT);
                                }
                              });
                    }
                  });
      if (Boolean.getBoolean("gso"))
        b.option(
            QuicChannelOption.SEGMENTED_DATAGRAM_PACKET_ALLOCATOR,
            EpollQuicUtils.newSegmentedAllocator(10));
      new Bootstrap()
          .group(g)
          .channel(EpollDatagramChannel.class)
          .handler(b.build())
          .bind(7000)
          .sync();
      System.in.read();
      System.exit(0);
    }
    Channel ch =
        new Bootstrap()
            .group(g)
            .channel(EpollDatagramChannel.class)
            .option(ChannelOption.SO_RCVBUF, 4 << 20)
            .handler(
                cfg(
                        new QuicClientCodecBuilder(),
                        QuicSslContextBuilder.forClient()
                            .trustManager(InsecureTrustManagerFactory.INSTANCE)
                            .applicationProtocols("s")
                            .build())
                    .build())
            .bind(0)
            .sync()
            .channel();
    List<Long> first = new ArrayList<>(), whole = new ArrayList<>();
    QuicChannel q = null;
    for (int i = 0; i < 21; i++) {
      long t = System.nanoTime();
      q =
          QuicChannel.newBootstrap(ch)
              .remoteAddress(new InetSocketAddress("10.9.0.1", 7000))
              .streamHandler(new ChannelInboundHandlerAdapter())
              .connect()
              .get();
      long f = fetch(q, 0);
      first.add((f - t) / 1000000);
      whole.add((System.nanoTime() - t) / 1000000);
      if (i == 0 || i == 20) fetch(q, 1);
    }
    System.out.println("cold first byte " + first.get(0));
    Collections.sort(first);
    Collections.sort(whole);
    System.out.println(
        "first byte p50 " + first.get(10) + " ms, piece p50 " + whole.get(10) + " ms");
    int n = Integer.parseInt(a[1]);
    for (int i = 0; i < n / 4; i++) fetch(q, 0);
    fetch(q, 1);
    long t = System.nanoTime();
    for (int i = 0; i < n; i++) fetch(q, 0);
    System.out.println(
        n * 2 + " MB at " + Math.round(n * 16 / ((System.nanoTime() - t) / 1e9)) + " Mbit/s");
    fetch(q, 1);
    System.exit(0);
  }

  static long fetch(QuicChannel q, int kind) throws Exception {
    var done = new CompletableFuture<Long>();
    var s =
        q.createStream(
                QuicStreamType.BIDIRECTIONAL,
                new ChannelInboundHandlerAdapter() {
                  long f;
                  int n;

                  public void channelRead(ChannelHandlerContext c, Object m) {
                    if (f == 0) f = System.nanoTime();
                    n += ((ByteBuf) m).readableBytes();
                    ((ByteBuf) m).release();
                    if (n >= (kind == 0 ? 2_000_000 : 1)) done.complete(f);
                  }
                })
            .get();
    s.writeAndFlush(Unpooled.wrappedBuffer(new byte[] {(byte) kind}))
        .addListener(QuicStreamChannel.SHUTDOWN_OUTPUT);
    return done.get(30, TimeUnit.SECONDS);
  }
}
