package com.sowatch.tracker.map;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.http.TlsFiles;
import com.sowatch.protocol.io.Json;
import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsParameters;
import com.sun.net.httpserver.HttpsServer;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.net.ssl.SSLParameters;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reads from ALTO servers that are built on the JDK's HTTP server. */
@Timeout(60)
class UpstreamConnectionTest {
  private static final InetSocketAddress LOOPBACK =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final Subscription.Login LOGIN = new Subscription.Login("admin", "p:ss w");
  private static final String DIRECTORY =
      "{'resources':{'n':{'uri':'?map=network','media-type':'application/alto-networkmap+json'},"
          + "'c':{'uri':'costs','media-type':'application/alto-costmap+json'}}}";

  private final List<HttpServer> servers = new ArrayList<>();
  private final List<String> authorizations = new CopyOnWriteArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void referencesResolveAgainstTheUrlAfterRedirects() throws IOException {
    HttpServer server = HttpServer.create(LOOPBACK, 0, "/alto/v1/", this::serveAlto);
    server.createContext("/old", redirectTo("/alto/v1/directory"));

    assertThat(countPids(new Subscription("s", startServer(server, "/old"), 1, null, null)))
        .isEqualTo(3);
  }

  @Test
  void basicAuthenticationNeedsTheRightPassword() throws IOException {
    URI url = startServer(createBasicServer(), "/alto/v1/directory");

    assertThat(countPids(new Subscription("s", url, 1, null, LOGIN, null, null))).isEqualTo(3);
    var wrongLogin = new Subscription.Login("admin", "wrong");
    assertThatThrownBy(() -> countPids(new Subscription("s", url, 1, null, wrongLogin, null, null)))
        .hasMessageContaining("HTTP status 401");
  }

  @Test
  void errorsAndStatusQuoteOnlyTheOrigin() throws IOException {
    URI url = startServer(createBasicServer(), "/s3cret?key=s3cret");
    var subscription = new Subscription("s", url, 1, null, null);

    assertThatThrownBy(() -> countPids(subscription))
        .hasMessageContaining(url.getAuthority())
        .hasMessageNotContaining("s3cret");
    assertThat(subscription + " " + new MapStatus.Upstream(url, "cannot connect to " + url))
        .doesNotContain("s3cret");
  }

  @Test
  void secretsStayWithTheDirectorysOrigin() throws IOException {
    URI openUrl =
        startServer(HttpServer.create(LOOPBACK, 0, "/", this::serveAlto), "/alto/v1/directory");
    URI basicUrl = startServer(createBasicServer(), "/alto/v1/directory");
    HttpServer origin = HttpServer.create(LOOPBACK, 0, "/open", redirectTo(openUrl.toString()));
    origin.createContext("/basic", redirectTo(basicUrl.toString()));
    URI originUrl = startServer(origin, "/open");

    assertThat(countPids(new Subscription("s", originUrl, 1, "token", null))).isEqualTo(3);
    assertThatThrownBy(() ->
            countPids(
                new Subscription("s", originUrl.resolve("/basic"), 1, null, LOGIN, null, null)))
        .hasMessageContaining("HTTP status 401");
    assertThat(authorizations).isEmpty();
  }

  @Test
  void clientCertificateAuthenticatesAndHttpsIsNeverLeft(@TempDir Path directory) throws Exception {
    var files = new TlsFiles(directory.resolve("tls.pem"), directory.resolve("tls.key"));
    files.generateSelfSigned(List.of("127.0.0.1"), Duration.ofDays(1));
    HttpsServer server = HttpsServer.create(LOOPBACK, 0, "/alto/v1/", this::serveAlto);
    URI plainUrl =
        startServer(HttpServer.create(LOOPBACK, 0, "/", this::serveAlto), "/alto/v1/directory");
    server.createContext("/plain", redirectTo(plainUrl.toString()));
    File certificateFile = files.certificateFile().toFile();
    var context =
        (JdkSslContext)
            SslContextBuilder.forServer(certificateFile, files.keyFile().toFile())
                .trustManager(certificateFile)
                .sslProvider(SslProvider.JDK)
                .build();
    server.setHttpsConfigurator(
        new HttpsConfigurator(context.context()) {
          @Override
          public void configure(HttpsParameters parameters) {
            SSLParameters tls = getSSLContext().getDefaultSSLParameters();
            tls.setNeedClientAuth(true);
            parameters.setSSLParameters(tls);
          }
        });
    URI url = startServer(server, "/alto/v1/directory");
    String pem = Files.readString(files.certificateFile());
    var identity = new Subscription.ClientCertificate(pem, Files.readString(files.keyFile()));

    assertThat(countPids(new Subscription("s", url, 1, null, null, pem, identity))).isEqualTo(3);
    assertThatThrownBy(() -> countPids(new Subscription("s", url, 1, null, pem)))
        .isInstanceOf(IOException.class);
    assertThatThrownBy(() ->
            countPids(new Subscription("s", url.resolve("/plain"), 1, null, null, pem, identity)))
        .hasMessageContaining("from https");
  }

  @Test
  void subscriptionThatRelease01StoredIsRead() {
    String stored =
        """
        {"id":"s","directory_url":"https://alto.example/d","poll_interval_seconds":60,
         "credential":"token","trusted_certificates":null}\
        """;

    assertThat(Json.MAPPER.readValue(stored, Subscription.class))
        .isEqualTo(new Subscription("s", URI.create("https://alto.example/d"), 60, "token", null));
  }

  private static int countPids(Subscription subscription) throws IOException {
    try (var connection = new UpstreamConnection(subscription)) {
      return connection.fetchMaps(connection.readDirectory()).maps().network().getPidCount();
    }
  }

  private HttpServer createBasicServer() throws IOException {
    HttpServer server = HttpServer.create(LOOPBACK, 0);
    server
        .createContext("/", this::serveAlto)
        .setAuthenticator(
            new BasicAuthenticator("alto") {
              @Override
              public boolean checkCredentials(String username, String password) {
                return LOGIN.equals(new Subscription.Login(username, password));
              }
            });
    return server;
  }

  private URI startServer(HttpServer server, String path) {
    servers.add(server);
    server.start();
    return URI.create(
        (server instanceof HttpsServer ? "https" : "http")
            + "://127.0.0.1:"
            + server.getAddress().getPort()
            + path);
  }

  private static HttpHandler redirectTo(String location) {
    return exchange -> {
      exchange.getResponseHeaders().set("Location", location);
      exchange.sendResponseHeaders(302, -1);
      exchange.close();
    };
  }

  private void serveAlto(HttpExchange exchange) throws IOException {
    authorizations.addAll(exchange.getRequestHeaders().getOrDefault("Authorization", List.of()));
    String body =
        switch (exchange.getRequestURI().toString()) {
          case "/alto/v1/directory" -> DIRECTORY;
          case "/alto/v1/directory?map=network" -> TestCluster.NETWORK;
          case "/alto/v1/costs" -> TestCluster.formatCosts(3);
          default -> "";
        };
    exchange.sendResponseHeaders(body.isEmpty() ? 404 : 200, 0);
    exchange.getResponseBody().write(body.replace('\'', '"').getBytes(UTF_8));
    exchange.close();
  }
}
