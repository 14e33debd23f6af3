package com.sowatch.protocol.tls;

import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * The JDK's validation against the trust anchors that are valid at the time of the handshake. By
 * itself, the JDK checks no date of an anchor, and a self-signed certificate is one.
 */
final class ValidAnchorTrustManager extends X509ExtendedTrustManager {
  private @Nullable List<X509Certificate> anchors;
  private List<X509Certificate> delegateAnchors = List.of();
  private @Nullable X509ExtendedTrustManager delegate;

  /** With null, it loads the JDK's anchors at the first handshake. */
  ValidAnchorTrustManager(@Nullable List<X509Certificate> anchors) {
    this.anchors = anchors;
  }

  static void checkValidity(X509Certificate certificate) throws CertificateException {
    if (!isValid(certificate)) {
      throw new CertificateException(
          "its TLS certificate is expired or not yet valid: it is valid from %s until %s"
              .formatted(
                  certificate.getNotBefore().toInstant(), certificate.getNotAfter().toInstant()));
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    getDelegate(chain).checkServerTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    getDelegate(chain).checkServerTrusted(chain, authType, socket);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    getDelegate(chain).checkServerTrusted(chain, authType, engine);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    throw new CertificateException("a client's context trusts no client");
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
      throws CertificateException {
    checkClientTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return new X509Certificate[0];
  }

  private synchronized X509ExtendedTrustManager getDelegate(X509Certificate[] chain)
      throws CertificateException {
    checkValidity(chain[0]);
    try {
      if (anchors == null) {
        anchors = List.of(createManager(null).getAcceptedIssuers());
      }
      List<X509Certificate> valid =
          anchors.stream().filter(ValidAnchorTrustManager::isValid).toList();
      if (!valid.isEmpty() && !valid.equals(delegateAnchors)) {
        KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
        store.load(null, null);
        for (X509Certificate anchor : valid) {
          store.setCertificateEntry(Integer.toString(store.size()), anchor);
        }
        delegate = createManager(store);
      }
      delegateAnchors = valid;
    } catch (GeneralSecurityException | IOException e) {
      throw new CertificateException("cannot load the trusted certificates: " + e.getMessage(), e);
    }
    if (delegateAnchors.isEmpty()) {
      throw new CertificateException("every trusted certificate is expired or not yet valid");
    }
    return Objects.requireNonNull(delegate);
  }

  private static X509ExtendedTrustManager createManager(@Nullable KeyStore store)
      throws GeneralSecurityException {
    var factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
  }

  private static boolean isValid(X509Certificate certificate) {
    Instant now = Instant.now();
    return !now.isBefore(certificate.getNotBefore().toInstant())
        && !now.isAfter(certificate.getNotAfter().toInstant());
  }
}
