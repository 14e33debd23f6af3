package com.sowatch.source.tls;

import com.sowatch.protocol.KeyFingerprint;
import com.sowatch.protocol.content.Manifest;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.ByteBuffer;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.ECParameterSpec;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** The key with which a source proves that it is the one that a list or a descriptor names. */
public final class SourceIdentity {
  private static final ECGenParameterSpec CURVE = new ECGenParameterSpec("secp256r1");

  /** Viewers check only the key, but other TLS libraries may insist on a current certificate. */
  private static final Duration VALIDITY = Duration.ofDays(3_650);

  private final KeyPair keyPair;
  private @Nullable X509Certificate certificate;

  private SourceIdentity(KeyPair keyPair) {
    this.keyPair = keyPair;
  }

  public static SourceIdentity generate() {
    return new SourceIdentity(generateKeyPair());
  }

  /** Returns the identity that belongs to a secret of 32 bytes. */
  public static SourceIdentity derive(byte[] seed) {
    try {
      AlgorithmParameters parameters = AlgorithmParameters.getInstance("EC");
      parameters.init(CURVE);
      ECParameterSpec curve = parameters.getParameterSpec(ECParameterSpec.class);
      return new SourceIdentity(Certificates.deriveKeyPair(curve, seed));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + CURVE.getName(), e);
    }
  }

  /** Returns a random key pair on the curve P-256. */
  public static KeyPair generateKeyPair() {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(CURVE);
      return generator.generateKeyPair();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + CURVE.getName(), e);
    }
  }

  public KeyFingerprint getFingerprint() {
    return computeFingerprint(keyPair.getPublic());
  }

  public PrivateKey getPrivateKey() {
    return keyPair.getPrivate();
  }

  /** The first call in a process takes most of a second, so keep it off the event loops. */
  public synchronized X509Certificate getCertificate() {
    if (certificate == null) {
      certificate = Certificates.createSelfSigned(keyPair, List.of(), VALIDITY);
    }
    return certificate;
  }

  /** Returns a context for TCP. Netty picks BoringSSL where its native library loads. */
  public SslContext createServerContext() {
    try {
      return SslContextBuilder.forServer(getPrivateKey(), getCertificate())
          .protocols(PinnedTls.PROTOCOL)
          .build();
    } catch (SSLException e) {
      throw new IllegalStateException("cannot create a TLS server context", e);
    }
  }

  static KeyFingerprint computeFingerprint(PublicKey key) {
    return KeyFingerprint.fromDigest(Manifest.hashBytes(ByteBuffer.wrap(key.getEncoded())));
  }
}
