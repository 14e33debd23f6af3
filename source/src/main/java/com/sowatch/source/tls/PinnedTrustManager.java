package com.sowatch.source.tls;

import com.sowatch.protocol.KeyFingerprint;
import java.net.Socket;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Trusts a server only if its key has the expected fingerprint. Names, dates and issuers say
 * nothing about a self-signed certificate, and are ignored. Thread-safe.
 */
public final class PinnedTrustManager extends X509ExtendedTrustManager {
  private final Map<SSLEngine, KeyFingerprint> fingerprintsByEngine =
      Collections.synchronizedMap(new WeakHashMap<>());
  private final @Nullable KeyFingerprint defaultFingerprint;

  /** {@code defaultFingerprint} is for engines without {@link #pinKey}; null trusts none. */
  public PinnedTrustManager(@Nullable KeyFingerprint defaultFingerprint) {
    this.defaultFingerprint = defaultFingerprint;
  }

  /** Sets what {@code engine} accepts, so that one context can serve all sources. */
  public void pinKey(SSLEngine engine, KeyFingerprint fingerprint) {
    fingerprintsByEngine.put(engine, fingerprint);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    KeyFingerprint pinned = fingerprintsByEngine.remove(engine);
    checkKey(chain, pinned != null ? pinned : defaultFingerprint);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkKey(chain, defaultFingerprint);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    checkKey(chain, defaultFingerprint);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw new CertificateException("no client certificate is trusted");
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }

  private static void checkKey(X509Certificate[] chain, @Nullable KeyFingerprint expected)
      throws CertificateException {
    KeyFingerprint actual = SourceIdentity.computeFingerprint(chain[0].getPublicKey());
    if (!actual.equals(expected)) {
      throw new CertificateException("key fingerprint is " + actual + "; expected " + expected);
    }
  }
}
