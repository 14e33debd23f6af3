package com.sowatch.http;

import com.sowatch.protocol.auth.SecretFiles;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * Generates a key and its certificate. It is apart from {@link TlsFiles} so that clients do not
 * load Bouncy Castle, whose signed jars are slow to open.
 */
final class SelfSignedCertificate {
  private SelfSignedCertificate() {}

  static void writeFiles(TlsFiles files, List<String> hosts, Duration validity) throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair keyPair = generator.generateKeyPair();
      var serialNumber = new BigInteger(128, new SecureRandom());
      // Of the certificates in a trust file that share a subject, OpenSSL tries only the first.
      var subject = new X500Name("CN=sowatch " + serialNumber.toString(16));
      Instant now = Instant.now();
      GeneralName[] names =
          hosts.stream().map(SelfSignedCertificate::toGeneralName).toArray(GeneralName[]::new);
      var certificate =
          new JcaX509v3CertificateBuilder(
                  subject,
                  serialNumber,
                  Date.from(now.minus(Duration.ofDays(1))),
                  Date.from(now.plus(validity)),
                  subject,
                  keyPair.getPublic())
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keyPair.getPrivate()));
      SecretFiles.writeSecret(
          files.keyFile(), formatPem(new JcaPKCS8Generator(keyPair.getPrivate(), null)));
      Files.writeString(files.certificateFile(), formatPem(certificate));
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot generate a certificate", e);
    }
  }

  private static GeneralName toGeneralName(String host) {
    boolean isAddress = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(isAddress ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static String formatPem(Object content) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    return text.toString();
  }
}
