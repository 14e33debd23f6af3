package com.sowatch.service.http;

import com.sowatch.protocol.auth.SecretFiles;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.jspecify.annotations.Nullable;

/**
 * A server's TLS identity, as PEM files.
 *
 * @param certificateFile the certificate, followed by any intermediate ones
 * @param keyFile the unencrypted private key
 */
public record TlsFiles(Path certificateFile, Path keyFile) {
  public SSLContext createServerContext() throws IOException {
    try (InputStream certificates = Files.newInputStream(certificateFile);
        InputStream key = Files.newInputStream(keyFile)) {
      return buildContext(SslContextBuilder.forServer(certificates, key));
    } catch (IllegalArgumentException e) {
      throw new IOException(certificateFile + " and " + keyFile + ": " + e.getMessage(), e);
    }
  }

  /** Returns a context that trusts the certificates in {@code trustFile}, or else the JDK's. */
  public static SSLContext createClientContext(@Nullable Path trustFile) throws IOException {
    if (trustFile == null) {
      return buildContext(SslContextBuilder.forClient());
    }
    try (InputStream certificates = Files.newInputStream(trustFile)) {
      return buildContext(SslContextBuilder.forClient().trustManager(certificates));
    } catch (IllegalArgumentException e) {
      throw new IOException(trustFile + ": " + e.getMessage(), e);
    }
  }

  /** Creates both files, with a self-signed certificate for the given names and addresses. */
  public void generateSelfSigned(List<String> hosts, Duration validity) throws IOException {
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair keyPair = generator.generateKeyPair();
      var subject = new X500Name("CN=sowatch");
      Instant now = Instant.now();
      GeneralName[] names = hosts.stream().map(TlsFiles::toGeneralName).toArray(GeneralName[]::new);
      var certificate =
          new JcaX509v3CertificateBuilder(
                  subject,
                  new BigInteger(128, new SecureRandom()),
                  Date.from(now.minus(Duration.ofDays(1))),
                  Date.from(now.plus(validity)),
                  subject,
                  keyPair.getPublic())
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
              .build(new JcaContentSignerBuilder("SHA256withECDSA").build(keyPair.getPrivate()));
      SecretFiles.writeSecret(
          keyFile, formatPem(new JcaPKCS8Generator(keyPair.getPrivate(), null)));
      Files.writeString(certificateFile, formatPem(certificate));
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

  private static SSLContext buildContext(SslContextBuilder builder) throws SSLException {
    return ((JdkSslContext) builder.sslProvider(SslProvider.JDK).build()).context();
  }
}
