package com.sowatch.protocol.tls;

import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/** TLS for clients, which trust a certificate only within its validity period. */
public final class ClientTls {
  private ClientTls() {}

  /** Returns a context that trusts the PEM certificates in {@code trustFile}, or else the JDK's. */
  public static SSLContext createContext(@Nullable Path trustFile) throws IOException {
    if (trustFile == null) {
      return createDefaultContext();
    }
    try (InputStream input = Files.newInputStream(trustFile)) {
      return createContext(createTrustManager(input));
    } catch (GeneralSecurityException e) {
      throw new IOException(trustFile + ": expected PEM certificates: " + e.getMessage(), e);
    }
  }

  /** Returns a manager that trusts the PEM certificates in {@code input}, or else the JDK's. */
  public static TrustManager createTrustManager(@Nullable InputStream input)
      throws GeneralSecurityException {
    if (input == null) {
      return new ValidAnchorTrustManager(null);
    }
    return new ValidAnchorTrustManager(readCertificates(input));
  }

  /** Reads one or more PEM certificates. */
  public static List<X509Certificate> readCertificates(InputStream input)
      throws CertificateException {
    List<X509Certificate> certificates = new ArrayList<>();
    for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(input)) {
      certificates.add((X509Certificate) each);
    }
    if (certificates.isEmpty()) {
      throw new CertificateException("the file has none");
    }
    return certificates;
  }

  /** Returns a context that trusts the JDK's certificates. */
  public static SSLContext createDefaultContext() {
    try {
      return createContext(createTrustManager(null));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks TLS", e);
    }
  }

  /**
   * Throws if the server's certificate is not valid now. A connection or a resumed session can
   * outlast it, and an application's own client may not have checked it.
   */
  public static void checkServerCertificate(HttpResponse<?> response) throws IOException {
    SSLSession session = response.sslSession().orElse(null);
    try {
      if (session != null) {
        ValidAnchorTrustManager.checkValidity((X509Certificate) session.getPeerCertificates()[0]);
      }
    } catch (CertificateException e) {
      throw (IOException) new SSLPeerUnverifiedException(e.getMessage()).initCause(e);
    }
  }

  private static SSLContext createContext(TrustManager manager) throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, new TrustManager[] {manager}, null);
    return context;
  }
}
