package com.sowatch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.io.ServiceRequests;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.channels.SeekableByteChannel;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An account service behind a proxy that requires a token in the URL, and may refuse it. */
@Timeout(45)
class AccessRefusalTest extends ViewerFixture {
  private static final String TOKEN = "s3cret";

  private HttpAccountClient account;
  private volatile String refusedPath = "/none";
  private volatile int refusalStatus;
  private volatile String refusalBody = "<html>Forbidden</html>";
  private volatile boolean isStale;
  private volatile Credential rejectedCredential;

  @BeforeEach
  void startProxy() throws IOException {
    var proxy = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    resources.<AutoCloseable>push(() -> proxy.stop(0));
    proxy.createContext("/" + TOKEN, this::handleRequest);
    proxy.start();
    account =
        new HttpAccountClient(
            URI.create(
                "http://user:%s@localhost:%d/%1$s?key=%1$s"
                    .formatted(TOKEN, proxy.getAddress().getPort())));
  }

  @ParameterizedTest
  @CsvSource({"401, /v1/", "403, /v1/", "401, /v1/descriptor", "403, /v1/descriptor"})
  void refusedRenewalFailsReadsUntilARenewalSucceeds(int status, String path) throws IOException {
    SeekableByteChannel channel = openCachedTitle(startProxiedViewer());

    refuseRequests(status, path);
    suspendedMs.addAndGet(41_000);

    await()
        .untilAsserted(() ->
            assertThatThrownBy(() -> readFirstByte(channel))
                .isInstanceOf(AccessRefusedException.class)
                .hasMessageContaining("HTTP status " + status)
                .hasMessageNotContaining(TOKEN));
    refusedPath = "/none";
    await().ignoreExceptions().until(() -> readFirstByte(channel) == content[0]);
  }

  @Test
  void refusedRenewalEndsAReadThatWaitsForItsPiece() throws IOException {
    startServer(Behavior.STALL_HALFWAY);
    SeekableByteChannel channel = startProxiedViewer().openTitle("title").openChannel();
    var read = new FutureTask<>(() -> readFirstByte(channel));
    DaemonThreads.start("reader", read);
    await().until(() -> !transfers.isEmpty());

    refuseRequests(403, "/v1/");
    suspendedMs.addAndGet(41_000);

    assertThatThrownBy(read::get).hasCauseInstanceOf(AccessRefusedException.class);
  }

  @Test
  void rejectedLoginKeepsTheGrantUntilThePassExpires() throws IOException {
    OpenTitle title = startProxiedViewerWithTitle();
    refusalBody = "{\"error\": \"expired\", \"code\": \"login_rejected\"}";
    refuseRequests(401, "/v1/");

    assertThatThrownBy(title.getGrant()::renew).isInstanceOf(AccessRefusedException.class);
    assertThat(readFirstByte(title.openChannel())).isEqualTo(content[0]);

    suspendedMs.addAndGet(validitySeconds * 1_000L);
    assertThatThrownBy(() -> readFirstByte(title.openChannel()))
        .isInstanceOfSatisfying(
            AccessRefusedException.class, e -> assertThat(e.isLoginRejected()).isTrue());
  }

  @Test
  void rejectionThatANewCredentialResolvesIsNoRefusal() throws IOException {
    OpenTitle title = startProxiedViewerWithTitle();
    rejectedCredential = credentials.get(0);

    title.getGrant().renew();

    assertThat(descriptorCredential).isEqualTo(credentials.get(1));
    assertThat(readFirstByte(title.openChannel())).isEqualTo(content[0]);
  }

  @ParameterizedTest
  @CsvSource({"401, true", "404, false", "429, false", "503, false"})
  void outageKeepsTheGrant(int status, boolean isStaleResponse) throws IOException {
    OpenTitle title = startProxiedViewerWithTitle();
    isStale = isStaleResponse;
    refuseRequests(status, "/v1/descriptor");

    assertThatThrownBy(title.getGrant()::renew).hasMessageContaining("HTTP status " + status);

    assertThat(readFirstByte(title.openChannel())).isEqualTo(content[0]);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{\"error\": \"token s3cret has expired\"}",
        "{\"message\": \"no route\", \"path\": \"/s3cret/v1/credentials\"}"
      })
  void errorQuotesOnlyTheOriginOfTheUrl(String body) {
    refusalBody = body;
    refuseRequests(502, "/v1/");

    assertThatThrownBy(() -> account.fetchCredential(null))
        .hasMessageMatching("account service http://localhost:[0-9]+: HTTP status 502");
  }

  private Viewer startProxiedViewer() throws IOException {
    ViewerBuilder builder = Viewer.createBuilder(account, stateDirectory).setListener(this);
    builder.wallClockMs = () -> System.currentTimeMillis() + suspendedMs.get();
    return resources.push(builder.start());
  }

  private OpenTitle startProxiedViewerWithTitle() throws IOException {
    startServer(Behavior.HONEST);
    return startProxiedViewer().openTitle("title");
  }

  private void refuseRequests(int status, String path) {
    refusalStatus = status;
    refusedPath = path;
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getPath();
    if (isStale) {
      exchange.getResponseHeaders().set(ServiceRequests.STALE_HEADER, "true");
    }
    if (path.contains(refusedPath)) {
      sendResponse(exchange, refusalStatus, refusalBody.getBytes(UTF_8));
    } else if (path.endsWith("/credentials")) {
      sendResponse(exchange, 200, fetchCredential(null).toJson());
    } else {
      String header = exchange.getRequestHeaders().getFirst("Authorization");
      Credential credential = Credential.parse(header.substring("Bearer ".length()));
      if (credential.equals(rejectedCredential)) {
        sendResponse(exchange, 401, new byte[0]);
      } else {
        sendResponse(exchange, 200, fetchDescriptor("title", credential).toJson());
      }
    }
  }

  private static void sendResponse(HttpExchange exchange, int status, byte[] body)
      throws IOException {
    exchange.sendResponseHeaders(status, 0);
    exchange.getResponseBody().write(body);
    exchange.close();
  }
}
