package com.sowatch.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.testing.ExpectedFailure;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsFilesTest {
  @TempDir Path directory;

  /** Prints the kind of context that the given files yield. */
  static final class ContextPrinter {
    private ContextPrinter() {}

    static void main(String[] arguments) throws IOException {
      var files = new TlsFiles(Path.of(arguments[0]), Path.of(arguments[1]));
      System.out.println(files.createServerContext(null).getClass().getSimpleName());
    }
  }

  @Test
  void keyOfAnotherCertificateIsRefused() throws IOException {
    TlsFiles files = generateFiles("new");
    var mismatched = new TlsFiles(files.certificateFile(), generateFiles("old").keyFile());

    assertThat(files.createServerContext(null).isServer()).isTrue();
    assertThatThrownBy(() -> mismatched.createServerContext(null))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("old.key is not the key of the first certificate");
  }

  @Test
  void jdkProviderIsUsedIfTheNativeLibraryCannotBeExtracted() throws Exception {
    TlsFiles files = generateFiles("tls");
    Path log = directory.resolve("output.log");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dio.netty.native.workdir=" + files.keyFile().resolve("not-a-directory"),
                "-cp",
                System.getProperty("java.class.path"),
                ContextPrinter.class.getName(),
                files.certificateFile().toString(),
                files.keyFile().toString())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();

    assertThat(process.waitFor()).as(Files.readString(log)).isZero();
    assertThat(Files.readString(log)).contains("JdkSslServerContext");
  }

  private TlsFiles generateFiles(String name) throws IOException {
    var files = new TlsFiles(directory.resolve(name + ".pem"), directory.resolve(name + ".key"));
    files.generateSelfSigned(List.of("127.0.0.1"), Duration.ofDays(1));
    return files;
  }

  @Test
  void clientCertificateMayHaveAnEd25519Key() throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();

    assertClientIsAuthenticated(keys, keys, "Ed25519");
  }

  @Test
  @ExpectedFailure("alto-16")
  void rsaAuthorityMayCertifyAnEd25519Key() throws Exception {
    assertClientIsAuthenticated(
        KeyPairGenerator.getInstance("Ed25519").generateKeyPair(),
        KeyPairGenerator.getInstance("RSA").generateKeyPair(),
        "SHA256withRSA");
  }

  private static X509Certificate issueCertificate(
      String subject, KeyPair keys, KeyPair issuerKeys, String algorithm) throws Exception {
    Instant now = Instant.now();
    var builder =
        new JcaX509v3CertificateBuilder(
            new X500Name("CN=issuer"),
            BigInteger.ONE,
            Date.from(now.minusSeconds(60)),
            Date.from(now.plusSeconds(600)),
            new X500Name(subject),
            keys.getPublic());
    return new JcaX509CertificateConverter()
        .getCertificate(
            builder.build(new JcaContentSignerBuilder(algorithm).build(issuerKeys.getPrivate())));
  }

  private void assertClientIsAuthenticated(KeyPair keys, KeyPair issuerKeys, String algorithm)
      throws Exception {
    TlsFiles files = generateFiles("tls");
    X509Certificate anchor = issueCertificate("CN=issuer", issuerKeys, issuerKeys, algorithm);
    X509Certificate certificate =
        keys.equals(issuerKeys)
            ? anchor
            : issueCertificate("CN=client", keys, issuerKeys, algorithm);
    Path trustFile = Files.write(directory.resolve("client.der"), anchor.getEncoded());
    SslHandler handler = files.createServerContext(trustFile).newHandler(ByteBufAllocator.DEFAULT);
    var server = new EmbeddedChannel(handler);
    var client =
        new EmbeddedChannel(
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .ciphers(List.of("TLS_CHACHA20_POLY1305_SHA256"))
                .keyManager(keys.getPrivate(), certificate)
                .trustManager(files.certificateFile().toFile())
                .build()
                .newHandler(ByteBufAllocator.DEFAULT, "127.0.0.1", 443));

    exchangeMessages(client, server);

    assertThatCode(handler.engine().getSession()::getPeerCertificates).doesNotThrowAnyException();
  }

  @Test
  void listenerWithClientCertificatesAcceptsChaCha20() throws Exception {
    TlsFiles files = generateFiles("tls");
    SslHandler server =
        files.createServerContext(files.certificateFile()).newHandler(ByteBufAllocator.DEFAULT);
    SslHandler client =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .ciphers(List.of("TLS_CHACHA20_POLY1305_SHA256"))
            .trustManager(files.certificateFile().toFile())
            .build()
            .newHandler(ByteBufAllocator.DEFAULT, "127.0.0.1", 443);

    exchangeMessages(new EmbeddedChannel(client), new EmbeddedChannel(server));

    assertThat(server.handshakeFuture().isSuccess()).isTrue();
  }

  private static void exchangeMessages(EmbeddedChannel client, EmbeddedChannel server) {
    while (!client.outboundMessages().isEmpty()) {
      server.writeInbound(client.outboundMessages().remove());
      while (!server.outboundMessages().isEmpty()) {
        client.writeInbound(server.outboundMessages().remove());
      }
    }
  }
}
