package com.sowatch.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.sowatch.protocol.tls.ClientTls;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.EdECPublicKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's TLS identity, as PEM files.
 *
 * @param certificateFile the certificate, followed by any intermediate ones
 * @param keyFile the unencrypted private key
 */
public record TlsFiles(Path certificateFile, Path keyFile) {
  private static final Logger LOG = LoggerFactory.getLogger(TlsFiles.class);
  private static final int MAX_HANDSHAKE_ROUND_COUNT = 8;

  /** BoringSSL, because handshakes are most of the cost of a join; see journal/http-server.md. */
  public SslContext createServerContext(@Nullable Path clientTrustFile) throws IOException {
    if (!OpenSsl.isAvailable()) {
      LOG.warn(
          "using the JDK's slower TLS, because BoringSSL cannot be loaded ({}); if java.io.tmpdir"
              + " is mounted noexec, set -Dio.netty.native.workdir",
          String.valueOf(OpenSsl.unavailabilityCause()));
    }
    X509Certificate[] clientAnchors =
        clientTrustFile == null
            ? null
            : readCertificates(clientTrustFile).toArray(X509Certificate[]::new);
    try (InputStream certificates = openPemText(Files.readString(certificateFile, ISO_8859_1));
        InputStream key = openPemText(Files.readString(keyFile, ISO_8859_1))) {
      SslContextBuilder builder = SslContextBuilder.forServer(certificates, key);
      // BoringSSL asks no client for an EdDSA certificate, and Netty cannot change that.
      if (!OpenSsl.isAvailable()
          || (clientAnchors != null
              && Stream.of(clientAnchors)
                  .anyMatch(anchor -> anchor.getPublicKey() instanceof EdECPublicKey))) {
        // Netty's default ciphers lack ChaCha20, and this filter selects the JDK's.
        builder
            .sslProvider(SslProvider.JDK)
            .ciphers(null, IdentityCipherSuiteFilter.INSTANCE_DEFAULTING_TO_SUPPORTED_CIPHERS);
      } else {
        builder.sslProvider(SslProvider.OPENSSL);
      }
      SslContext context =
          builder
              .clientAuth(clientAnchors == null ? ClientAuth.NONE : ClientAuth.OPTIONAL)
              .trustManager(clientAnchors)
              .build();
      checkHandshake(context);
      return context;
    } catch (IllegalArgumentException | SSLException e) {
      throw new IOException(
          "%s and %s: expected PEM with an RSA, ECDSA or Ed25519 key: %s"
              .formatted(certificateFile, keyFile, e.getMessage()),
          e);
    }
  }

  /** Returns the earliest expiry in the chain of the file's first certificate. */
  public Instant readExpiry() throws IOException {
    Instant expiry = Instant.MAX;
    for (X509Certificate certificate : readCertificates(certificateFile)) {
      expiry = Collections.min(List.of(expiry, certificate.getNotAfter().toInstant()));
      if (certificate.getIssuerX500Principal().equals(certificate.getSubjectX500Principal())) {
        break;
      }
    }
    return expiry;
  }

  /** Creates both files, with a self-signed certificate for the given names and addresses. */
  public void generateSelfSigned(List<String> hosts, Duration validity) throws IOException {
    SelfSignedCertificate.writeFiles(this, hosts, validity);
  }

  /** Neither provider compares the key with the certificate before a client connects. */
  private void checkHandshake(SslContext serverContext) throws IOException {
    SslHandler clientHandler =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build()
            .newHandler(ByteBufAllocator.DEFAULT);
    var server = new EmbeddedChannel(serverContext.newHandler(ByteBufAllocator.DEFAULT));
    var client = new EmbeddedChannel(clientHandler);
    try {
      for (int round = 0; round < MAX_HANDSHAKE_ROUND_COUNT; round++) {
        forwardMessages(client, server);
        forwardMessages(server, client);
      }
    } catch (DecoderException e) {
      LOG.debug("The trial handshake failed", e);
    } finally {
      for (EmbeddedChannel channel : List.of(client, server)) {
        var _ = channel.close();
        channel.releaseOutbound();
      }
    }
    if (!clientHandler.handshakeFuture().isSuccess()) {
      throw new IOException(
          "%s is not the key of the first certificate in %s, or TLS does not support it"
              .formatted(keyFile, certificateFile));
    }
  }

  /** Netty misreads a line with trailing blanks, which RFC 7468 allows. */
  public static InputStream openPemText(String text) {
    return new ByteArrayInputStream(text.replaceAll("(?m)[ \t]+$", "").getBytes(ISO_8859_1));
  }

  private static void forwardMessages(EmbeddedChannel sender, EmbeddedChannel receiver) {
    while (!sender.outboundMessages().isEmpty()) {
      receiver.writeInbound(sender.outboundMessages().remove());
    }
  }

  private static List<X509Certificate> readCertificates(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return ClientTls.readCertificates(input);
    } catch (CertificateException e) {
      throw new IOException(file + ": expected PEM certificates: " + e.getMessage(), e);
    }
  }
}
