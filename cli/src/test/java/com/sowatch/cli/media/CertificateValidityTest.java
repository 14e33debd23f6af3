package com.sowatch.cli.media;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.cli.CommandRunner;
import com.sowatch.client.HttpAccountClient;
import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import com.sowatch.http.TlsFiles;
import com.sowatch.source.runtime.CloseStack;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A certificate in a trust file is trusted only within its validity period. */
@Timeout(60)
class CertificateValidityTest {
  private record Identity(X500Name name, KeyPair keys, X509Certificate certificate) {}

  private static final int VALID = -1;
  private static final int EXPIRED = -3;
  private static final int NOT_YET_VALID = 1;

  private final CloseStack resources = new CloseStack();
  private final AtomicInteger requestCount = new AtomicInteger();
  @TempDir private Path directory;

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {EXPIRED, NOT_YET_VALID})
  void noCredentialIsSentToASelfSignedCertificateOutsideItsPeriod(int startDay) throws Exception {
    Identity server = createIdentity("server", startDay, null);
    URI url = startService(server);
    Path trustFile = writePem("trust.pem", server.certificate());

    assertThatThrownBy(() -> requestValue(url, trustFile))
        .hasMessageContaining("expired or not yet valid");
    Path state = directory.resolve("state");
    var watch =
        CommandRunner.tryLocal(
            "watch",
            "film",
            "--account",
            url,
            "--trust-file",
            trustFile,
            "--state-directory",
            state);
    assertThat(watch.errors()).contains("expired or not yet valid");
    assertThat(requestCount).hasValue(0);
  }

  @ParameterizedTest
  @ValueSource(ints = {EXPIRED, NOT_YET_VALID})
  void authorityOutsideItsPeriodIsNotTrusted(int startDay) throws Exception {
    Identity authority = createIdentity("authority", startDay, null);
    URI url = startService(createIdentity("server", VALID, authority));
    Identity other = createIdentity("other", VALID, null);
    Path trustFile = writePem("trust.pem", authority.certificate(), other.certificate());

    assertThatThrownBy(() -> requestValue(url, trustFile)).hasMessageContaining("is not trusted");
    assertThat(requestCount).hasValue(0);
  }

  @Test
  void expiredCertificateInTheTrustFileDoesNotAffectTheOthers() throws Exception {
    Identity authority = createIdentity("authority", VALID, null);
    URI url = startService(createIdentity("server", VALID, authority));
    Identity expired = createIdentity("authority", EXPIRED, null);

    assertThat(
            requestValue(
                url, writePem("trust.pem", expired.certificate(), authority.certificate())))
        .isOne();
  }

  @Test
  void sdkRefusesAnExpiredCertificateThatTheApplicationsClientAccepts() throws Exception {
    Identity server = createIdentity("server", EXPIRED, null);
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    store.setCertificateEntry("server", server.certificate());
    var factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, factory.getTrustManagers(), null);
    HttpClient client = resources.push(HttpClient.newBuilder().sslContext(context).build());

    assertThatThrownBy(
            () -> new HttpAccountClient(startService(server), client).fetchCredential(null))
        .hasMessageContaining("expired or not yet valid");
  }

  /** The client of commands, servers, the account service and trackers. */
  private static int requestValue(URI url, Path trustFile) throws IOException {
    try (var client = new AdminClient(new AdminSettings(List.of(url), trustFile), () -> "secret")) {
      return client.sendUnguardedJson("POST", "/v1/credentials", List.of(), Integer.class);
    }
  }

  private URI startService(Identity identity) throws IOException {
    var tls =
        new TlsFiles(
            writePem("tls.pem", identity.certificate()),
            writePem(
                "tls.key", new JcaPKCS8Generator(identity.keys().getPrivate(), null).generate()));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    HttpService service = resources.push(new HttpService(address, tls, _ -> null));
    service.addRoute(
        "POST",
        "/v1/credentials",
        Access.PUBLIC,
        call -> call.sendJson(requestCount.incrementAndGet()));
    service.start();
    return URI.create("https://127.0.0.1:" + service.getLocalAddress().getPort());
  }

  /** The certificate is valid for two days, and self-signed if {@code issuer} is null. */
  private static Identity createIdentity(String name, int startDay, Identity issuer)
      throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("EC").generateKeyPair();
    var subject = new X500Name("CN=" + name);
    Instant start = Instant.now().plus(Duration.ofDays(startDay));
    var names = new GeneralNames(new GeneralName(GeneralName.iPAddress, "127.0.0.1"));
    var holder =
        new JcaX509v3CertificateBuilder(
                issuer == null ? subject : issuer.name(),
                BigInteger.ONE,
                Date.from(start),
                Date.from(start.plus(Duration.ofDays(2))),
                subject,
                keys.getPublic())
            .addExtension(Extension.subjectAlternativeName, false, names)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(issuer == null))
            .build(
                new JcaContentSignerBuilder("SHA256withECDSA")
                    .build((issuer == null ? keys : issuer.keys()).getPrivate()));
    return new Identity(subject, keys, new JcaX509CertificateConverter().getCertificate(holder));
  }

  private Path writePem(String name, Object... objects) throws IOException {
    Path file = directory.resolve(name);
    try (var writer = new JcaPEMWriter(Files.newBufferedWriter(file))) {
      for (Object object : objects) {
        writer.writeObject(object);
      }
    }
    return file;
  }
}
