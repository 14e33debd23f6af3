package com.sowatch.source.origin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.protocol.OriginFiles;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.tls.ClientTls;
import com.sowatch.source.http.ByteRange;
import com.sowatch.source.origin.OriginException.Fault;
import com.sowatch.source.runtime.CloseStack;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.GZIPOutputStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every name resolves to the loopback address, where the test's two servers listen. */
class OriginClientTest {
  private static final byte[] CONTENT = "0123456789".getBytes(UTF_8);

  private final CloseStack resources = new CloseStack();
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private Duration timeout = Duration.ofSeconds(30);

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void readsARangeAcrossFilesAndPadding() throws IOException {
    URI url = startServer("localhost", OriginClientTest::sendRange);
    List<OriginFiles.Extent> files = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      files.add(new OriginFiles.Extent("a b+" + index, 7, 4L * index, 3, List.of()));
    }

    byte[] bytes =
        new RangeReader(
                createClient(url),
                new OriginFiles(files),
                file -> TitleOrigins.resolveFile(url, file.path()),
                1,
                82)
            .readAllBytes();

    assertThat(new String(bytes, UTF_8)).isEqualTo("89\0" + "789\0".repeat(19) + "\0\0");
    assertThat(requests).hasSize(20).contains("/title/a%20b%2B19?token=secret null");
  }

  @Test
  void fileOfAnotherLengthHasChanged() throws IOException {
    URI url = startServer("localhost", OriginClientTest::sendRange);

    assertFault(
        new RangeReader(createClient(url), OriginFiles.forSingleFile(9), _ -> url, 0, 5)
            ::readAllBytes,
        Fault.CHANGED);
  }

  @ParameterizedTest
  @CsvSource({
    "200, , 10, NO_RANGES",
    "206, bytes 0-2/10, 3, NO_RANGES",
    "206, bytes 2-9/10, 8, NO_RANGES",
    "206, bytes 2-3/4, 2, CHANGED",
    "206, bytes 2-4/10, 2, UNAVAILABLE",
    "206, bytes 2-4/10, 4, UNAVAILABLE",
    "416, bytes */1, 1, CHANGED",
    "403, , 1, DENIED",
    "404, , 1, MISSING",
    "503, , 1, UNAVAILABLE"
  })
  void refusesAnyOtherResponseThanTheRange(int status, String range, int length, Fault fault)
      throws IOException {
    URI url =
        startServer(
            "localhost",
            exchange -> {
              exchange.getResponseHeaders().set("Content-Range", String.valueOf(range));
              exchange.sendResponseHeaders(status, length);
              exchange.getResponseBody().write(CONTENT, 0, length);
            });

    assertFault(() -> createClient(url).createRequest(url).readRange(2, 3), fault);
  }

  @Test
  void followsARedirectOnlyToAnAllowedHostAndWithoutCredentials() throws IOException {
    URI target =
        TitleOrigins.replaceQuery(
            startServer("edge.cdn.internal", OriginClientTest::sendRange), null);
    URI url = startServer("localhost", redirectTo(target.toString()));

    for (String host :
        List.of(
            "*.cdn.internal",
            "*.other.internal:" + target.getPort(),
            "cdn.internal:" + target.getPort())) {
      assertFault(
          () -> createClient(url, host).createRequest(url).readRange(0, 1), Fault.FORBIDDEN_HOST);
    }
    assertThat(requests).hasSize(3);
    requests.clear();
    OriginRequest request =
        createClient(url, "*.cdn.internal:" + target.getPort()).createRequest(url);

    assertThat(request.setAuthorization("pass").readRange(2, 3)).asString().isEqualTo("234");
    assertThat(requests).containsExactly("/title/file?token=secret pass", "/title/file null");
  }

  @ParameterizedTest
  @CsvSource({
    "again, UNAVAILABLE",
    "file:///title, FORBIDDEN_HOST",
    "'http://[?token=secret', UNAVAILABLE"
  })
  void refusesALoopAndOtherLocations(String location, Fault fault) throws IOException {
    URI url = startServer("localhost", redirectTo(location));

    assertFault(() -> createClient(url).createRequest(url).readRange(0, 1), fault);
    assertThat(requests).hasSizeLessThanOrEqualTo(6);
  }

  @Test
  void publicNameLeadsToAPrivateAddressOnlyIfThatIsNamed() throws IOException {
    URI url = startServer("cdn.example.com", OriginClientTest::sendRange);

    assertFault(() -> createClient(url).createRequest(url).readRange(0, 1), Fault.FORBIDDEN_HOST);
    assertThat(requests).isEmpty();
    assertThat(createClient(url, "127.0.0.1").createRequest(url).readRange(0, 1))
        .asString()
        .isEqualTo("0");
  }

  /** It makes no connection. */
  @ParameterizedTest
  @CsvSource({
    "192.0.2.1, true",
    "172.32.0.1, true",
    "2001:db8::1, true",
    "64:ff9b::192.0.2.1, true",
    "0.0.0.0, false",
    "10.1.2.3, false",
    "100.64.0.1, false",
    "127.9.9.9, false",
    "169.254.0.9, false",
    "172.31.0.1, false",
    "192.168.1.1, false",
    "255.255.255.255, false",
    "::1, false",
    "::, false",
    "fd00::1, false",
    "fe80::1, false",
    "::ffff:10.0.0.1, false",
    "64:ff9b::10.0.0.1, false",
    "2002:a00:1::1, false"
  })
  void classifiesAddresses(String address, boolean isPublic) {
    var policy =
        HostPolicy.forOrigins(
            new TitleOrigins(List.of(URI.create("https://cdn.example.com/a")), List.of()));

    assertThat(policy.allowsAddress("cdn.example.com", InetAddress.ofLiteral(address)))
        .isEqualTo(isPublic);
  }

  @ParameterizedTest
  @CsvSource({"aws-chunked, false", "'aws-chunked,gzip', true", "br, true"})
  void refusesARangeOnlyIfItsEncodingIsACompression(String encoding, boolean isRefused)
      throws IOException {
    URI url =
        startServer(
            "localhost",
            exchange -> {
              exchange.getResponseHeaders().set("Content-Encoding", encoding);
              sendRange(exchange);
            });
    OriginRequest request = createClient(url).createRequest(url);

    if (isRefused) {
      assertFault(() -> request.readRange(2, 3), Fault.NO_RANGES);
    } else {
      assertThat(request.readRange(2, 3)).asString().isEqualTo("234");
    }
  }

  @Test
  void followsARedirectThatOnlyBrowsersAccept() throws IOException {
    URI target = startServer("video_store", OriginClientTest::sendRange);
    String host = target.getRawAuthority();
    // The server sends each character as a byte, which makes these two the UTF-8 of one letter.
    URI url = startServer("localhost", redirectTo("http://" + host + "/[\u00c3\u00a9]?a=b|c"));

    assertThat(createClient(url, host).createRequest(url).readRange(2, 3)).hasSize(3);
    assertThat(requests.get(1)).startsWith("/%5B%C3%A9%5D?a=b%7Cc ");
  }

  @Test
  void boundsTheSizeOfACompressedFile() throws IOException {
    URI url =
        startServer(
            "localhost",
            exchange -> {
              exchange.getResponseHeaders().set("Content-Encoding", "gzip");
              exchange.sendResponseHeaders(200, 0);
              try (var gzip = new GZIPOutputStream(exchange.getResponseBody())) {
                gzip.write(new byte[100_000]);
              }
            });
    OriginClient client = createClient(url);

    assertThat(client.createRequest(url).readFile(100_000, _ -> {})).hasSize(100_000);
    assertThatThrownBy(() -> client.createRequest(url).readFile(99_999, _ -> {}))
        .hasMessageContaining("exceeds 99999 bytes");
  }

  @Test
  void boundsTheTimeOfATricklingResponse() throws IOException {
    timeout = Duration.ofMillis(500);
    URI url =
        startServer(
            "localhost",
            exchange -> {
              exchange.getResponseHeaders().set("Content-Range", "bytes 0-999/1000");
              exchange.sendResponseHeaders(206, 1_000);
              for (int index = 0; index < 1_000; index++) {
                exchange.getResponseBody().write(0);
                exchange.getResponseBody().flush();
                LockSupport.parkNanos(20_000_000);
              }
            });

    assertThatThrownBy(() -> createClient(url).createRequest(url).readRange(0, 1_000))
        .hasMessageContaining("timed out");
  }

  private static void assertFault(ThrowingCallable call, Fault fault) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            OriginException.class, error -> assertThat(error.getFault()).isEqualTo(fault))
        .hasMessageNotContaining("secret")
        .hasNoCause();
  }

  private OriginClient createClient(URI url, String... allowedHosts) {
    var settings =
        new OriginClient.Settings(
            ClientTls::createDefaultContext,
            null,
            _ -> new InetAddress[] {InetAddress.ofLiteral("127.0.0.1")},
            timeout);
    return resources.push(
        new OriginClient(
            HostPolicy.forOrigins(new TitleOrigins(List.of(url), List.of(allowedHosts))),
            settings));
  }

  private URI startServer(String host, HttpHandler handler) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            requests.add(
                exchange.getRequestURI()
                    + " "
                    + exchange.getRequestHeaders().getFirst("Authorization"));
            handler.handle(exchange);
          }
        });
    server.start();
    resources.<AutoCloseable>push(() -> server.stop(0));
    return URI.create(
        "http://%s:%d/title/file?token=secret".formatted(host, server.getAddress().getPort()));
  }

  private static HttpHandler redirectTo(String location) {
    return exchange -> {
      exchange.getResponseHeaders().set("Location", location);
      exchange.sendResponseHeaders(302, -1);
    };
  }

  private static void sendRange(HttpExchange exchange) throws IOException {
    ByteRange range =
        ByteRange.parseHeader(exchange.getRequestHeaders().getFirst("Range"), CONTENT.length);
    range.writeHeaders(exchange.getResponseHeaders()::set);
    exchange.sendResponseHeaders(range.status(), range.length());
    exchange.getResponseBody().write(CONTENT, (int) range.offset(), (int) range.length());
  }
}
