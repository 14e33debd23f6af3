package com.sowatch.source.tls;

import com.sowatch.protocol.KeyFingerprint;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;

/** The client side of TLS over TCP to a source whose key fingerprint is known. */
public final class PinnedTls {
  static final String PROTOCOL = "TLSv1.3";

  /** Loaded at the first use, since it loads BoringSSL. */
  private static final class SharedContext {
    static final PinnedTrustManager TRUST_MANAGER = new PinnedTrustManager(null);
    static final SslContext CONTEXT = createContext();

    private static SslContext createContext() {
      try {
        return SslContextBuilder.forClient()
            .protocols(PROTOCOL)
            .trustManager(TRUST_MANAGER)
            .endpointIdentificationAlgorithm(null)
            .build();
      } catch (SSLException e) {
        throw new IllegalStateException("cannot create a TLS client context", e);
      }
    }
  }

  private PinnedTls() {}

  /** Does now what the first {@link #createHandler} would otherwise do. */
  public static void loadLibrary() {
    var unused = SharedContext.CONTEXT;
  }

  /** The engine has no peer host, so it never resumes a session, which would skip the check. */
  public static SslHandler createHandler(ByteBufAllocator allocator, KeyFingerprint fingerprint) {
    SslHandler handler = SharedContext.CONTEXT.newHandler(allocator);
    SharedContext.TRUST_MANAGER.pinKey(handler.engine(), fingerprint);
    return handler;
  }

  /** Returns a context for the JDK's clients that trusts only one source. */
  public static SSLContext createJdkContext(KeyFingerprint fingerprint) {
    try {
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(null, new TrustManager[] {new PinnedTrustManager(fingerprint)}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + PROTOCOL, e);
    }
  }
}
