package com.sowatch.http;

import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.source.tls.Certificates;
import com.sowatch.source.tls.SourceIdentity;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.security.KeyPair;
import java.time.Duration;
import java.util.List;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;

/**
 * Generates a key and its certificate. It is apart from {@link TlsFiles} so that clients do not
 * load Bouncy Castle, whose signed jars are slow to open.
 */
final class SelfSignedCertificate {
  private SelfSignedCertificate() {}

  static void writeFiles(TlsFiles files, List<String> hosts, Duration validity) throws IOException {
    KeyPair keyPair = SourceIdentity.generateKeyPair();
    SecretFiles.writeSecret(
        files.keyFile(), formatPem(new JcaPKCS8Generator(keyPair.getPrivate(), null)));
    Files.writeString(
        files.certificateFile(),
        formatPem(Certificates.createSelfSigned(keyPair, hosts, validity)));
  }

  private static String formatPem(Object content) throws IOException {
    var text = new StringWriter();
    try (var writer = new JcaPEMWriter(text)) {
      writer.writeObject(content);
    }
    return text.toString();
  }
}
