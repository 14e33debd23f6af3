package com.sowatch.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.PublicKey;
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
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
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

  /** Bounds how long a withdrawn key can resume an earlier session. */
  private static final int SESSION_TIMEOUT_SECONDS = 60;

  private final PresentedKey presentedKey = new PresentedKey();
  private final PinnedKeys pinnedKeys = new PinnedKeys();
  private final SSLContext sslContext;

  private ClusterIdentity() {
    try {
      sslContext = SSLContext.getInstance("TLSv1.3");
      sslContext.init(new KeyManager[] {presentedKey}, new TrustManager[] {pinnedKeys}, null);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("TLS 1.3 is unavailable", e);
    }
    sslContext.getServerSessionContext().setSessionTimeout(SESSION_TIMEOUT_SECONDS);
  }

  /** Presents the key derived from the first secret, and trusts the keys of all of them. */
  public static ClusterIdentity deriveFromSecrets(List<byte[]> secrets) {
    var identity = new ClusterIdentity();
    identity.replaceSecrets(secrets);
    return identity;
  }

  /** Applies {@code secrets} to later handshakes, and to {@link #isTrusted}. */
  public synchronized void replaceSecrets(List<byte[]> secrets) {
    if (secrets.isEmpty() || secrets.stream().anyMatch(each -> each.length < MIN_SECRET_BYTES)) {
      throw new IllegalArgumentException(
          "expected one or more cluster secrets of at least " + MIN_SECRET_BYTES + " bytes each");
    }
    try {
      List<KeyPair> keyPairs = new ArrayList<>();
      for (byte[] secret : secrets) {
        keyPairs.add(deriveKeyPair(secret));
      }
      KeyPair ownKeys = keyPairs.getFirst();
      presentedKey.replaceKey(ownKeys.getPrivate(), createCertificate(ownKeys));
      pinnedKeys.replaceKeys(keyPairs.stream().map(KeyPair::getPublic).toList());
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

  /** Returns whether {@code key} is derived from one of the current secrets. */
  public boolean isTrusted(PublicKey key) {
    return pinnedKeys.isTrusted(key);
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

  private static X509Certificate createCertificate(KeyPair keyPair)
      throws GeneralSecurityException, OperatorCreationException {
    var name = new X500Name("CN=sowatch-cluster");
    var builder =
        new JcaX509v3CertificateBuilder(
            name,
            BigInteger.ONE,
            Date.from(Instant.EPOCH),
            Date.from(Instant.parse("9999-12-31T23:59:59Z")), // RFC 5280: no expiry.
            name,
            keyPair.getPublic());
    return new JcaX509CertificateConverter()
        .getCertificate(
            builder.build(new JcaContentSignerBuilder(KEY_ALGORITHM).build(keyPair.getPrivate())));
  }
}
