package com.sowatch.source.tls;

import io.netty.util.NetUtil;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECParameterSpec;
import java.security.spec.ECPrivateKeySpec;
import java.security.spec.ECPublicKeySpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.jcajce.provider.asymmetric.util.EC5Util;
import org.bouncycastle.math.ec.ECPoint;
import org.bouncycastle.math.ec.FixedPointCombMultiplier;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * What the JDK cannot do with keys. It is a class apart so that its callers do not load Bouncy
 * Castle, whose signed jars are slow to open.
 */
public final class Certificates {
  private Certificates() {}

  /** Returns a certificate of an EC key for the names and addresses in {@code hosts}, if any. */
  public static X509Certificate createSelfSigned(
      KeyPair keyPair, List<String> hosts, Duration validity) {
    var serialNumber = new BigInteger(128, new SecureRandom());
    // Of the certificates in a trust file that share a subject, OpenSSL tries only the first.
    var subject = new X500Name("CN=sowatch " + serialNumber.toString(16));
    Instant now = Instant.now();
    var builder =
        new JcaX509v3CertificateBuilder(
            subject,
            serialNumber,
            Date.from(now.minus(Duration.ofDays(1))),
            Date.from(now.plus(validity)),
            subject,
            keyPair.getPublic());
    try {
      if (!hosts.isEmpty()) {
        GeneralName[] names =
            hosts.stream().map(Certificates::toGeneralName).toArray(GeneralName[]::new);
        builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      }
      var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(keyPair.getPrivate());
      return new JcaX509CertificateConverter().getCertificate(builder.build(signer));
    } catch (GeneralSecurityException | OperatorCreationException | IOException e) {
      throw new IllegalStateException("cannot generate a certificate", e);
    }
  }

  /** Returns the key pair on {@code curve} that the uniformly random {@code seed} determines. */
  static KeyPair deriveKeyPair(ECParameterSpec curve, byte[] seed) throws GeneralSecurityException {
    BigInteger scalar =
        new BigInteger(1, seed).mod(curve.getOrder().subtract(BigInteger.ONE)).add(BigInteger.ONE);
    ECPoint generator = EC5Util.convertPoint(curve, curve.getGenerator());
    ECPoint point = new FixedPointCombMultiplier().multiply(generator, scalar);
    KeyFactory factory = KeyFactory.getInstance("EC");
    return new KeyPair(
        factory.generatePublic(new ECPublicKeySpec(EC5Util.convertPoint(point), curve)),
        factory.generatePrivate(new ECPrivateKeySpec(scalar, curve)));
  }

  private static GeneralName toGeneralName(String host) {
    boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }
}
