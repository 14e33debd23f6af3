package com.sowatch.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.http.Access;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.http.IdleWatchdog;
import com.sowatch.http.TlsFiles;
import com.sowatch.protocol.Role;
import com.sowatch.protocol.tls.ClientTls;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class AdminClientTest {
  private static final InetSocketAddress ANY_PORT =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
  private static final InetAddress SECOND_ADDRESS = InetAddress.ofLiteral("127.0.0.2");

  @TempDir Path directory;
  private final List<AutoCloseable> resources = new ArrayList<>();

  @AfterEach
  void closeResources() throws Exception {
    for (AutoCloseable resource : resources) {
      resource.close();
    }
  }

  @Test
  void refusesPlainHttpBeyondLoopback() {
    assertThatThrownBy(() -> new HttpService(new InetSocketAddress(0), null, _ -> null))
        .hasMessageContaining("needs TLS");
  }

  @Test
  void pathParameterStaysOneSegment() throws IOException {
    HttpService service = startService(null);
    service.addRoute(
        "GET", "/echo/{text}", Access.SERVER, call -> call.sendJson(call.getPathParameter("text")));
    AdminClient client = createClient("SERVER", null, getUrl("http", service));

    for (String text : List.of("a/b", "..", "a+b c%2F?#", "é😀")) {
      assertThat(client.getJson("/echo/" + AdminClient.encodeText(text), String.class))
          .isEqualTo(text);
    }
  }

  @Test
  void responseThatFailsMidwayIsNotTakenAsComplete() throws IOException {
    HttpService service = startService(null);
    service.addRoute(
        "GET",
        "/stream",
        Access.PUBLIC,
        call -> {
          call.startStream("text/plain").write(new byte[100_000]);
          throw new IOException("the disk failed");
        });
    AdminClient client = createClient("", null, getUrl("http", service));

    assertThatThrownBy(() -> client.sendRequest("/stream", _ -> {}).body().readAllBytes())
        .isInstanceOf(IOException.class);
  }

  @Test
  @Timeout(60)
  void clientTimesOutWhenTheTrackerStallsInsideTheBody() throws IOException {
    HttpService service = startService(null);
    service.addRoute(
        "GET",
        "/value",
        Access.PUBLIC,
        call -> {
          call.startStream("application/json").flush();
          Thread.sleep(Duration.ofMinutes(5));
        });
    AdminClient client = createClient("", null, getUrl("http", service));

    assertThatThrownBy(() -> client.getJson("/value", Integer.class))
        .hasMessageContaining("stalled");
  }

  @Test
  void readMovesOnFromATrackerThatFailsInsideTheBody() throws IOException {
    HttpService failing = startService(null);
    failing.addRoute(
        "GET",
        "/value",
        Access.PUBLIC,
        call -> {
          OutputStream body = call.startStream("application/json");
          body.write(" ".repeat(1_000_000).getBytes(StandardCharsets.UTF_8));
          throw new IOException("the disk has failed");
        });
    HttpService working = startService(null);
    working.addRoute("GET", "/value", Access.PUBLIC, call -> call.sendJson(7));
    AdminClient client = createClient("", null, getUrl("http", failing), getUrl("http", working));

    assertThat(client.getJson("/value", Integer.class)).isEqualTo(7);
  }

  @Test
  void trustFileWithoutCertificatesIsRefused() throws IOException {
    for (String text : List.of("", "not a certificate")) {
      Path file = Files.writeString(directory.resolve("trust.pem"), text);

      assertThatThrownBy(() -> ClientTls.createContext(file))
          .hasMessageStartingWith(file + ": expected PEM certificates");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 503})
  void clientSkipsUnavailableTrackersButNotRefusals(int status) throws IOException {
    HttpService unavailable = startService(null);
    unavailable.addRoute(
        "GET",
        "/value",
        Access.PUBLIC,
        _ -> {
          throw new HttpError(status, "the disk has failed");
        });
    HttpService working = startService(null);
    working.addRoute("GET", "/value", Access.PUBLIC, call -> call.sendJson(7));
    AdminClient client =
        createClient("", null, getUrl("http", unavailable), getUrl("http", working));

    assertThat(client.getJson("/value", Integer.class)).isEqualTo(7);
    assertThatThrownBy(() -> client.getJson("/other", Integer.class)).hasMessage("no such route");
  }

  @Test
  void clientTrustsOnlyTheGivenCertificateForItsHosts() throws IOException {
    TlsFiles tls = generateTls("good", "127.0.0.1");
    TlsFiles otherTls = generateTls("other", "tracker.example");
    HttpService service = startService(tls);
    HttpService otherService = startService(otherTls);
    service.addRoute("GET", "/value", Access.OPERATOR, call -> call.sendJson(7));
    URI url = getUrl("https", service);

    assertThat(
            createClient("OPERATOR", tls.certificateFile(), url).getJson("/value", Integer.class))
        .isEqualTo(7);
    AdminClient client =
        createClient("OPERATOR", otherTls.certificateFile(), url, getUrl("https", otherService));
    assertThatThrownBy(() -> client.getJson("/value", Integer.class))
        .hasMessageContainingAll(
            "its TLS certificate is not trusted", "No subject alternative names matching");
  }

  @Test
  void writeTakesANewBaseOnlyIfNoAttemptHasAnUnknownOutcome() throws IOException {
    var revision = new AtomicInteger();
    List<String> bases = new CopyOnWriteArrayList<>();
    HttpService service = startService(null);
    service.addRoute(
        "GET", "/v1/revision", Access.PUBLIC, call -> call.sendJson(revision.incrementAndGet()));
    service.addRoute(
        "PUT",
        "/value",
        Access.PUBLIC,
        call -> {
          bases.add(call.findRequestHeader(AdminClient.BASE_REVISION_HEADER));
          throw bases.size() == 2
              ? new HttpError(503, "no quorum")
              : new HttpError(409, "conflict", true);
        });
    URI url = getUrl("http", service);
    AdminClient client = createClient("", null, url, url);

    assertThatThrownBy(() -> client.sendJson("PUT", "/value", 7, Integer.class))
        .hasMessage("conflict");
    assertThat(bases).containsExactly("1", "2", "2");
  }

  @Test
  void staleCopyIsReadOnlyIfNoTrackerHasACurrentOne() throws IOException {
    HttpService stale = startService(null);
    stale.addRoute(
        "GET",
        "/value",
        Access.PUBLIC,
        call -> {
          if (call.getQueryParameter("allow_stale") == null) {
            throw new HttpError(503, "no quorum");
          }
          call.sendJson(6);
        });
    HttpService current = startService(null);
    current.addRoute("GET", "/value", Access.PUBLIC, call -> call.sendJson(7));
    var warningCount = new AtomicInteger();

    assertThat(
            createClient("", null, getUrl("http", stale), getUrl("http", current))
                .getJsonOrStale("/value", Integer.class, warningCount::incrementAndGet))
        .isEqualTo(7);
    assertThat(
            createClient("", null, getUrl("http", stale))
                .getJsonOrStale("/value", Integer.class, warningCount::incrementAndGet))
        .isEqualTo(6);
    assertThat(warningCount).hasValue(1);
  }

  @Test
  void clientSkipsATrackerThatLacksTheRoute() throws IOException {
    HttpService upgraded = startService(null);
    upgraded.addRoute("GET", "/value", Access.PUBLIC, call -> call.sendJson(7));
    AdminClient client =
        createClient("", null, getUrl("http", startService(null)), getUrl("http", upgraded));

    assertThat(client.getJson("/value", Integer.class)).isEqualTo(7);
  }

  @Test
  void credentialIsRejectedOnlyIfNoTrackerAcceptsIt() throws IOException {
    URI rejecting = startFailingService(401);
    HttpService current = startService(null);
    current.addRoute("GET", "/value", Access.PUBLIC, call -> call.sendJson(7));

    assertThat(
            createClient("", null, rejecting, getUrl("http", current))
                .getJson("/value", Integer.class))
        .isEqualTo(7);
    for (int status : List.of(401, 503)) {
      AdminClient client = createClient("", null, rejecting, startFailingService(status));
      assertThatThrownBy(() -> client.getJson("/value", Integer.class))
          .isInstanceOfSatisfying(
              HttpError.class, error -> assertThat(error.getStatus()).isEqualTo(status));
    }
  }

  @Test
  void minorityOfTrackersCannotRejectACredential() throws IOException {
    URI down = URI.create("http://127.0.0.1:" + reservePort());
    AdminClient client = createClient("", null, startFailingService(401), down, down);

    assertThatThrownBy(() -> client.getJson("/value", Integer.class))
        .hasMessageContainingAll("refused", "cannot connect")
        .isInstanceOfSatisfying(
            HttpError.class, error -> assertThat(error.getStatus()).isEqualTo(503));
  }

  private URI startFailingService(int status) throws IOException {
    HttpService service = startService(null);
    service.addRoute(
        "GET",
        "/value",
        Access.PUBLIC,
        _ -> {
          throw new HttpError(status, "refused");
        });
    return getUrl("http", service);
  }

  @Test
  void secondAddressOfANameStreamsBothWaysOverTls() throws IOException {
    TlsFiles tls = generateTls("name", "localhost");
    HttpService service = startService(SECOND_ADDRESS, reservePort(), tls);
    service.addRoute(
        "POST",
        "/echo",
        Access.OPERATOR,
        call -> {
          byte[] body = call.getRequestBody().readAllBytes();
          call.startStream("application/zip").write(body);
        });
    byte[] expected = new byte[3_000_000];
    new Random(1).nextBytes(expected);
    Consumer<HttpRequest.Builder> upload =
        request ->
            request.POST(BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(expected)));
    AdminClient client = createTwoAddressClient(service, tls);
    AdminClient peerClient = createTwoAddressClient(service, tls);

    assertThat(client.sendRequest("/echo", upload).body().readAllBytes()).isEqualTo(expected);
    assertThat(
            peerClient
                .sendRequest(client.getUrls().getFirst(), "/echo", upload)
                .body()
                .readAllBytes())
        .isEqualTo(expected);
  }

  @Test
  void secondAddressNeedsACertificateForTheName() throws IOException {
    TlsFiles tls = generateTls("address", SECOND_ADDRESS.getHostAddress());
    AdminClient client =
        createTwoAddressClient(startService(SECOND_ADDRESS, reservePort(), tls), tls);

    assertThatThrownBy(() -> client.getJson("/value", Integer.class))
        .hasMessageContaining("matching localhost");
  }

  @Test
  @Timeout(60)
  void clientLeavesAStaleOrSilentAddressOfAName() throws IOException {
    HttpService first = startService(null);
    HttpService second = startService(SECOND_ADDRESS, first.getLocalAddress().getPort(), null);
    first.addRoute("GET", "/value", Access.PUBLIC, call -> call.sendJson(1));
    second.addRoute("GET", "/value", Access.PUBLIC, _ -> Thread.sleep(Duration.ofMinutes(5)));
    second.addRoute(
        "GET",
        "/stream",
        Access.PUBLIC,
        call -> {
          call.startStream("text/plain").flush();
          Thread.sleep(Duration.ofMinutes(5));
        });
    AdminClient client = createTwoAddressClient(first, null);

    client.preferNextTracker();

    try (InputStream body = client.sendRequest("/stream", _ -> {}).body()) {
      assertThatThrownBy(IdleWatchdog.guardInput(body, Duration.ZERO)::read)
          .hasMessageContaining("stalled");
    }
    assertThat(client.getJson("/value", Integer.class)).isOne();
  }

  private AdminClient createTwoAddressClient(HttpService service, TlsFiles tls) throws IOException {
    URI url =
        URI.create(
            (tls == null ? "http" : "https")
                + "://localhost:"
                + service.getLocalAddress().getPort());
    var client =
        new AdminClient(
            new AdminSettings(List.of(url), tls == null ? null : tls.certificateFile()),
            () -> "OPERATOR",
            _ -> new InetAddress[] {ANY_PORT.getAddress(), SECOND_ADDRESS});
    resources.add(client);
    return client;
  }

  /** Returns a port that refuses connections at the first address. */
  private int reservePort() throws IOException {
    var socket = new Socket();
    resources.add(socket);
    socket.bind(ANY_PORT);
    return socket.getLocalPort();
  }

  private TlsFiles generateTls(String name, String host) throws IOException {
    var tls = new TlsFiles(directory.resolve(name + ".pem"), directory.resolve(name + ".key"));
    tls.generateSelfSigned(List.of(host), Duration.ofDays(1));
    return tls;
  }

  private HttpService startService(TlsFiles tls) throws IOException {
    return startService(ANY_PORT.getAddress(), 0, tls);
  }

  private HttpService startService(InetAddress address, int port, TlsFiles tls) throws IOException {
    var service = new HttpService(new InetSocketAddress(address, port), tls, Role::valueOf);
    resources.add(service);
    service.start();
    return service;
  }

  private AdminClient createClient(String credential, Path trustFile, URI... urls)
      throws IOException {
    var client = new AdminClient(new AdminSettings(List.of(urls), trustFile), () -> credential);
    resources.add(client);
    return client;
  }

  private static URI getUrl(String scheme, HttpService service) {
    return URI.create(scheme + "://127.0.0.1:" + service.getLocalAddress().getPort());
  }
}
