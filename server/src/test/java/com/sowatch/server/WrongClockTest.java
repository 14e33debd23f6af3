package com.sowatch.server;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.configuration.ConfigLoader;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.content.CredentialGrant;
import com.sowatch.server.account.AccountConfig;
import com.sowatch.server.account.AccountService;
import com.sowatch.server.catalogue.DirectClient;
import com.sowatch.source.runtime.CloseStack;
import io.netty.handler.codec.DateFormatter;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The trackers' clocks are shifted, which makes this process's clock wrong by the same amount. */
@Timeout(120)
class WrongClockTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final CloseStack resources = new CloseStack();
  private final KeyRing keyRing = KeyRing.generate();
  @TempDir private Path directory;

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {7_200, -7_200})
  void serverJudgesPassesByTheTrackersTime(long shiftSeconds) throws Exception {
    Instant trackerTime = Instant.now().plusSeconds(shiftSeconds);
    Files.writeString(directory.resolve("access.keys"), keyRing.deriveAccessKeys().toText());
    Files.writeString(
        directory.resolve("credential"),
        keyRing.issueCredential(Role.SERVER, 1, trackerTime.plusSeconds(3_600), null).toText());
    Path file =
        writeConfig(
            shiftSeconds,
            """
            content_directory: content
            credential_file: credential
            access_keys_file: access.keys
            health_address: 127.0.0.1:0
            drain_seconds: 0
            """);
    ContentServer server =
        resources.push(
            ContentServer.start(
                ConfigLoader.loadConfig(file, ServerConfig.ROLE, ServerConfig.class)));

    // The server holds no title, so an accepted pass gets 404.
    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> {
          assertThat(fetchStatus(server, trackerTime.plusSeconds(600))).isEqualTo(404);
          assertThat(fetchStatus(server, trackerTime.minusSeconds(10))).isEqualTo(403);
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {7_200, -7_200})
  void accountServiceIssuesInTheTrackersTime(long shiftSeconds) throws Exception {
    Files.writeString(directory.resolve("account.keys"), keyRing.deriveAccountKeys().toText());
    Path file = writeConfig(shiftSeconds, "account_keys_file: account.keys");
    AccountService service =
        resources.push(
            AccountService.start(
                ConfigLoader.loadConfig(file, AccountConfig.ROLE, AccountConfig.class)));
    HttpClient http = resources.push(HttpClient.newHttpClient());
    HttpRequest request =
        HttpRequest.newBuilder(service.getUri().resolve("/v1/credentials"))
            .POST(HttpRequest.BodyPublishers.noBody())
            .build();

    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> {
          Credential credential =
              CredentialGrant.fromJson(http.send(request, BodyHandlers.ofByteArray()).body())
                  .credential();
          Instant expected = Instant.now().plusSeconds(shiftSeconds + 3_600);
          assertThat(credential.token().getExpiry())
              .isBetween(expected.minusSeconds(10), expected.plusSeconds(10));
        });
  }

  private int fetchStatus(ContentServer server, Instant passExpiry) throws Exception {
    var address = new ServerAddress(1, server.getAddress(), server.getKeyFingerprint());
    String pass = keyRing.deriveAccessKeys().issuePass(2, 0, passExpiry);
    HttpRequest request =
        DirectClient.createRequest(address, "/v1/titles/0/pieces/0", pass).build();
    try (var client = new DirectClient(TIMEOUT)) {
      return client.sendRequest(address, request, BodyHandlers.discarding()).get().statusCode();
    }
  }

  /** One of the three trackers has this process's wrong time. */
  private Path writeConfig(long shiftSeconds, String text) throws IOException {
    List<String> urls =
        List.of(startTracker(0), startTracker(shiftSeconds), startTracker(shiftSeconds));
    return Files.writeString(
        directory.resolve("config.yaml"),
        "listen_address: 127.0.0.1:0\ntrackers: {urls: %s}\n%s".formatted(urls, text));
  }

  /** Starts a stub that refuses every request, since HTTP libraries set the date themselves. */
  private String startTracker(long shiftSeconds) throws IOException {
    ServerSocket listener =
        resources.push(new ServerSocket(0, 50, InetAddress.getLoopbackAddress()));
    Thread.startVirtualThread(() -> {
      while (!listener.isClosed()) {
        try (Socket socket = listener.accept()) {
          var _ = socket.getInputStream().read();
          String date = DateFormatter.format(Date.from(Instant.now().plusSeconds(shiftSeconds)));
          String response =
              "HTTP/1.1 400 Bad Request\r\nConnection: close\r\nDate: " + date + "\r\n\r\n";
          socket.getOutputStream().write(response.getBytes(US_ASCII));
          socket.shutdownOutput();
          socket.getInputStream().transferTo(OutputStream.nullOutputStream());
        } catch (IOException _) {
          // The client or the test has closed its socket.
        }
      }
    });
    return "'http://127.0.0.1:" + listener.getLocalPort() + "'";
  }
}
