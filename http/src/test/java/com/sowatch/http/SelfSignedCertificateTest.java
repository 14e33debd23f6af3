package com.sowatch.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SelfSignedCertificateTest {
  @TempDir Path directory;

  @Test
  void renewedCertificateHasAnotherSubjectSoThatOneTrustFileCanHoldBoth() throws Exception {
    assertThat(generateCertificate("new").getSubjectX500Principal())
        .isNotEqualTo(generateCertificate("old").getSubjectX500Principal());
  }

  @Test
  void certificateWithTrailingSpacesIsLoaded() throws Exception {
    X509Certificate certificate = generateCertificate("tls");
    var files = new TlsFiles(directory.resolve("tls.pem"), directory.resolve("tls.key"));
    Files.writeString(
        files.certificateFile(), Files.readString(files.certificateFile()).replace("\n", "  \n"));

    assertThat(files.createServerContext(null).isServer()).isTrue();
    assertThat(files.readExpiry()).isEqualTo(certificate.getNotAfter().toInstant());
  }

  private X509Certificate generateCertificate(String name) throws Exception {
    var files = new TlsFiles(directory.resolve(name + ".pem"), directory.resolve(name + ".key"));
    files.generateSelfSigned(List.of("192.0.2.1"), Duration.ofDays(1));
    try (InputStream input = Files.newInputStream(files.certificateFile())) {
      return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input);
    }
  }
}
