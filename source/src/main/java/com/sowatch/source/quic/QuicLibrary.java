package com.sowatch.source.quic;

import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.source.tls.PinnedTrustManager;
import com.sowatch.source.tls.SourceIdentity;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.http3.Http3;
import io.netty.handler.codec.quic.Quic;
import io.netty.handler.codec.quic.QuicSslContext;
import io.netty.handler.codec.quic.QuicSslContextBuilder;
import io.netty.handler.codec.quic.QuicSslEngine;
import org.slf4j.LoggerFactory;

/** Netty's native QUIC library and its TLS contexts. Loading it blocks for tenths of a second. */
public final class QuicLibrary {
  private static final class SharedContext {
    static final PinnedTrustManager TRUST_MANAGER = new PinnedTrustManager(null);
    static final QuicSslContext CONTEXT =
        QuicSslContextBuilder.forClient()
            .trustManager(TRUST_MANAGER)
            .endpointIdentificationAlgorithm(null)
            .applicationProtocols(Http3.supportedApplicationProtocols())
            .build();
  }

  private QuicLibrary() {}

  /** Returns false, with a warning, on a platform for which Netty has no native library. */
  public static boolean tryLoad() {
    if (!Quic.isAvailable()) {
      LoggerFactory.getLogger(QuicLibrary.class)
          .warn(
              "QUIC is unavailable on {} {}, so transfers use TCP and cannot cross a NAT: {}",
              System.getProperty("os.name"),
              System.getProperty("os.arch"),
              String.valueOf(Quic.unavailabilityCause()));
      return false;
    }
    var unused = SharedContext.CONTEXT;
    return true;
  }

  public static QuicSslContext createServerContext(SourceIdentity identity) {
    return QuicSslContextBuilder.forServer(
            identity.getPrivateKey(), null, identity.getCertificate())
        .applicationProtocols(Http3.supportedApplicationProtocols())
        .build();
  }

  /** The engine has no peer host, so it never resumes a session, which would skip the check. */
  static QuicSslEngine createClientEngine(ByteBufAllocator allocator, KeyFingerprint fingerprint) {
    QuicSslEngine engine = SharedContext.CONTEXT.newEngine(allocator);
    SharedContext.TRUST_MANAGER.pinKey(engine, fingerprint);
    return engine;
  }
}
