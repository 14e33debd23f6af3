package com.sowatch.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigInteger;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyStore;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.EdECPrivateKeySpec;
import java.security.spec.NamedParameterSpec;
import java.security.spec.X509EncodedKeySpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import javax.crypto.KDF;
import javax.crypto.spec.HKDFParameterSpec;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.crypto.params.Ed25519PrivateKeyParameters;
import org.bouncycastle.crypto.util.SubjectPublicKeyInfoFactory;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * The TLS identity that every holder of the cluster secret shares: an Ed25519 key pair derived from
 * the secret with HKDF. Both ends of a connection pin the public key, so there is no certificate
 * authority, host name or expiry date to manage.
 */
public final class ClusterIdentity {
  public static final int MIN_SECRET_BYTES = 32;

  private static final String KEY_ALGORITHM = "Ed25519";
  private static final byte[] KEY_LABEL = "sowatch cluster TLS key 1".getBytes(UTF_8);

  private final SSLContext sslContext;

  private ClusterIdentity(SSLContext sslContext) {
    this.sslContext = sslContext;
  }

  /** Presents the key derived from the first secret, and trusts the keys of all of them. */
  public static ClusterIdentity deriveFromSecrets(List<byte[]> secrets) {
    if (secrets.isEmpty() || secrets.stream().anyMatch(each -> each.length < MIN_SECRET_BYTES)) {
      throw new IllegalArgumentException(
          "expected one or more cluster secrets of at least " + MIN_SECRET_BYTES + " bytes each");
    }
    try {
      List<KeyPair> keyPairs = new ArrayList<>();
      for (byte[] secret : secrets) {
        keyPairs.add(deriveKeyPair(secret));
      }
      var trustManager = new PinnedKeys(keyPairs.stream().map(KeyPair::getPublic).toList());
      SSLContext context = SSLContext.getInstance("TLSv1.3");
      context.init(
          createKeyManagers(keyPairs.getFirst()).getKeyManagers(),
          new TrustManager[] {trustManager},
          null);
      return new ClusterIdentity(context);
    } catch (GeneralSecurityException | IOException | OperatorCreationException e) {
      throw new IllegalStateException("cannot derive the cluster's TLS identity", e);
    }
  }

  /**
   * Returns a context for clients and servers. It trusts the cluster's keys under any host name. A
   * server must call {@code setNeedClientAuth(true)} and should enable only TLSv1.3.
   */
  public SSLContext getSslContext() {
    return sslContext;
  }

  private static KeyPair deriveKeyPair(byte[] secret) throws GeneralSecurityException, IOException {
    byte[] seed =
        KDF.getInstance("HKDF-SHA256")
            .deriveData(
                HKDFParameterSpec.ofExtract()
                    .addIKM(secret)
                    .thenExpand(KEY_LABEL, Ed25519PrivateKeyParameters.KEY_SIZE));
    byte[] encodedPublicKey =
        SubjectPublicKeyInfoFactory.createSubjectPublicKeyInfo(
                new Ed25519PrivateKeyParameters(seed).generatePublicKey())
            .getEncoded();
    KeyFactory factory = KeyFactory.getInstance(KEY_ALGORITHM);
    return new KeyPair(
        factory.generatePublic(new X509EncodedKeySpec(encodedPublicKey)),
        factory.generatePrivate(new EdECPrivateKeySpec(NamedParameterSpec.ED25519, seed)));
  }

  private static KeyManagerFactory createKeyManagers(KeyPair keyPair)
      throws GeneralSecurityException, IOException, OperatorCreationException {
    var name = new X500Name("CN=sowatch-cluster");
    var builder =
        new JcaX509v3CertificateBuilder(
            name,
            BigInteger.ONE,
            Date.from(Instant.EPOCH),
            Date.from(Instant.parse("9999-12-31T23:59:59Z")), // RFC 5280: no expiry.
            name,
            keyPair.getPublic());
    X509Certificate certificate =
        new JcaX509CertificateConverter()
            .getCertificate(
                builder.build(
                    new JcaContentSignerBuilder(KEY_ALGORITHM).build(keyPair.getPrivate())));
    char[] noPassword = {};
    KeyStore store = KeyStore.getInstance("PKCS12");
    store.load(null, null);
    store.setKeyEntry(
        "cluster", keyPair.getPrivate(), noPassword, new X509Certificate[] {certificate});
    KeyManagerFactory factory = KeyManagerFactory.getInstance("SunX509");
    factory.init(store, noPassword);
    return factory;
  }

  /** The handshake proves possession of the certificate's key, so only that key is examined. */
  private static final class PinnedKeys extends X509ExtendedTrustManager {
    private final List<PublicKey> keys;

    PinnedKeys(List<PublicKey> keys) {
      this.keys = keys;
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      if (!keys.contains(chain[0].getPublicKey())) {
        throw new CertificateException("the peer uses a different cluster secret");
      }
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, Socket socket)
        throws CertificateException {
      checkServerTrusted(chain, authType);
    }

    @Override
    public void checkServerTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
        throws CertificateException {
      checkServerTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType)
        throws CertificateException {
      checkServerTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, Socket socket)
        throws CertificateException {
      checkServerTrusted(chain, authType);
    }

    @Override
    public void checkClientTrusted(X509Certificate[] chain, String authType, SSLEngine engine)
        throws CertificateException {
      checkServerTrusted(chain, authType);
    }

    @Override
    public X509Certificate[] getAcceptedIssuers() {
      return new X509Certificate[0];
    }
  }
}
