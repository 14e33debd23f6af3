package com.sowatch.cli.media;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.AccessRefusedException;
import com.sowatch.client.ManifestIndex;
import com.sowatch.client.TitleFiles;
import com.sowatch.client.TitleWithdrawnException;
import com.sowatch.protocol.Track;
import com.sowatch.protocol.content.FileIndex;
import com.sowatch.protocol.content.Manifest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class PlayerGatewayTest {
  private static final String CONTENT = "..456789..";
  private static final Manifest MANIFEST =
      Manifest.fromHashes(
          CONTENT.length(),
          CONTENT.length(),
          new byte[Manifest.HASH_BYTES],
          new FileIndex(
              List.of(new Track(0, 1, 1)),
              List.of(
                  new FileIndex.Entry("h l s/ü.m3u8", UTF_8.encode("#EXTM3U"), 0, 0),
                  new FileIndex.Entry("a.mpd", UTF_8.encode("<MPD/>"), 0, 0),
                  new FileIndex.Entry("a.html", UTF_8.encode("<p>"), 0, 0),
                  new FileIndex.Entry("v[1].m4s", UTF_8.encode("0123"), 2, 6))));

  private final AtomicInteger openChannelCount = new AtomicInteger();
  private final List<Boolean> uploadStates = new CopyOnWriteArrayList<>();
  private volatile ReadHook readHook = _ -> {};
  private volatile IOException accessFailure;

  private PlayerGateway gateway;

  private interface ReadHook {
    void onRead(long position) throws IOException, InterruptedException;
  }

  @BeforeEach
  void startGateway() throws IOException {
    var origins = new OriginPolicy(List.of("HTTPS://Player.example:443/"));
    gateway =
        new PlayerGateway(
            "a/b",
            MANIFEST.getDigest(),
            new TitleFiles(
                new ManifestIndex("a/b", CONTENT.length(), MANIFEST.findFileIndex()),
                _ -> new ByteChannel()),
            uploadStates::add,
            () -> List.of("record"),
            0,
            origins);
  }

  @Test
  void servesTheDiagnostics() throws IOException {
    try (var body = gateway.getUri().resolve("/.sowatch/diagnostics").toURL().openStream()) {
      assertThat(body).hasContent("[\"record\"]");
    }
  }

  @AfterEach
  void closeGateway() {
    gateway.close();
  }

  @Test
  void switchesUploadsForLocalProgramsButNotForWebPages() throws IOException {
    assertThat(sendRequest("PUT", "/uploads/off")).startsWith("HTTP/1.1 204");
    assertThat(sendRequest("PUT", "/uploads/on")).startsWith("HTTP/1.1 204");

    assertThat(sendRequest("POST", "/uploads/off")).startsWith("HTTP/1.1 405");
    assertThat(sendRequest("PUT", "/uploads/off", "Host: a.example")).startsWith("HTTP/1.1 421");
    assertThat(sendRequest("OPTIONS", "/uploads/off", "Origin: https://player.example"))
        .contains("Access-Control-Allow-Methods: GET, HEAD\r\n");
    assertThat(uploadStates).containsExactly(false, true);
  }

  @Test
  void servesOnlyTheFilesOfTheIndexWithTheirTypes() throws IOException {
    assertThat(gateway.getUri().getRawPath()).isEqualTo("/a%2Fb/h%20l%20s/%C3%BC.m3u8");
    assertThat(sendRequest("GET", "h%20l%20s/ü.m3u8"))
        .contains("Content-Type: application/vnd.apple.mpegurl")
        .endsWith("\n#EXTM3U");
    assertThat(sendRequest("GET", "h%20l%20s/u%CC%88.m3u8")).endsWith("\n#EXTM3U");
    assertThat(sendRequest("GET", "a.mpd?x=1")).contains("application/dash+xml", "sandbox");
    assertThat(sendRequest("GET", "a.html")).contains("application/octet-stream");
    assertThat(sendRequest("GET", "../../etc/passwd")).startsWith("HTTP/1.1 404");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          GET  | Accept: */*                                    | 200 | 0123456789
          GET  | Range: bytes=1-2                               | 206 | 12
          GET  | Range: bytes=2-6                               | 206 | 23456
          GET  | Range: bytes=-3                                | 206 | 789
          GET  | Range: bytes=10-                               | 416 | ''
          HEAD | Range: bytes=1-2                               | 200 | ''
          GET  | If-None-Match: "x", W/TAG                      | 304 | ''
          HEAD | If-None-Match: *                               | 304 | ''
          GET  | If-None-Match: TAG;Range: bytes=10-            | 304 | ''
          GET  | If-None-Match: "x"                             | 200 | 0123456789
          GET  | If-Match: "x";If-Match: TAG                    | 200 | 0123456789
          HEAD | If-Match: W/TAG;If-None-Match: TAG             | 412 | ''
          GET  | If-Range: TAG;Range: bytes=9-                  | 206 | 9
          GET  | If-Range: W/TAG;Range: bytes=9-                | 200 | 0123456789
          GET  | If-Range: Sun, 06 Nov 1994 08:49:37 GMT;Range: bytes=9- | 200 | 0123456789
          HEAD | Host: LOCALHOST:1                              | 200 | ''
          HEAD | Host: rebound.example                          | 421 | ''
          HEAD | Host: 127.0.0.1.example                        | 421 | ''
          """)
  void answersRangesAndConditions(String method, String headers, int status, String body)
      throws IOException {
    String tag = '"' + MANIFEST.getDigest() + '"';

    String response = sendRequest(method, "v[1].m4s", headers.replace("TAG", tag).split(";"));

    assertThat(response).startsWith("HTTP/1.1 " + status).endsWith("\r\n\r\n" + body);
    if (status < 400) {
      assertThat(response).contains("ETag: " + tag);
    }
  }

  @Test
  void onlyAllowedOriginsMayRead() throws IOException {
    String allowed = "Origin: https://player.example";
    String other = "Origin: https://player.example.org";

    assertThat(sendRequest("GET", "missing", allowed))
        .contains("Access-Control-Allow-" + allowed, "Vary: Origin");
    assertThat(sendRequest("OPTIONS", "a.mpd", allowed, "Access-Control-Request-Headers: range"))
        .contains("204", "Access-Control-Allow-" + allowed, "Allow-Headers: range");
    assertThat(sendRequest("GET", "a.mpd", other)).doesNotContain("Access-Control");
    for (String method : List.of("GET", "OPTIONS")) {
      assertThat(sendRequest(method, "a.mpd", allowed)).contains("Allow-Credentials: true");
    }

    assertThat(sendRequest("OPTIONS", "a.mpd", other)).startsWith("HTTP/1.1 403");
    assertThatThrownBy(() -> new OriginPolicy(List.of("example.com")))
        .hasMessageContaining("SCHEME://HOST");
  }

  @Test
  void disconnectEndsABlockedRead() throws Exception {
    var started = new CountDownLatch(1);
    readHook =
        _ -> {
          started.countDown();
          Thread.sleep(Long.MAX_VALUE);
        };

    try (Socket _ = startRequest("GET", "v[1].m4s")) {
      started.await();
    }

    await().atMost(Duration.ofSeconds(50)).until(() -> openChannelCount.get() == 0);
  }

  @Test
  void timeoutFailsARequestButNotAStartedResponse() throws IOException {
    var timeoutCount = new AtomicInteger();
    readHook =
        position -> {
          if (position == 5 && timeoutCount.incrementAndGet() < 4) {
            throw new SocketTimeoutException("no piece");
          }
        };

    assertThat(sendRequest("GET", "v[1].m4s", "Range: bytes=7-")).startsWith("HTTP/1.1 502");
    assertThat(sendRequest("GET", "v[1].m4s")).endsWith("\n0123456789");
  }

  /** The JVM reads the preference once, so {@link Ipv6Player} runs in its own. */
  @Test
  void answersItsOwnUrlIfTheJvmPrefersIpv6() throws Exception {
    Process player =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Djava.net.preferIPv6Addresses=true",
                "-cp",
                System.getProperty("java.class.path"),
                Ipv6Player.class.getName())
            .redirectErrorStream(true)
            .start();
    assertThat(new String(player.getInputStream().readAllBytes(), UTF_8)).contains("HTTP/1.1 200");
  }

  static final class Ipv6Player {
    private Ipv6Player() {}

    static void main() throws IOException {
      var test = new PlayerGatewayTest();
      test.startGateway();
      try {
        IO.println(
            test.sendRequest("GET", "a.mpd", "Host: " + test.gateway.getUri().getAuthority()));
      } finally {
        test.closeGateway();
      }
    }
  }

  @Test
  void withdrawnTitleHasNoPlaylists() throws IOException {
    accessFailure = new TitleWithdrawnException("withdrawn");

    assertThat(sendRequest("GET", "a.mpd", "If-None-Match: *")).startsWith("HTTP/1.1 410");
  }

  @Test
  void refusalIsAnsweredWith403BeforeAndDuringARead() throws IOException {
    readHook =
        _ -> {
          throw new AccessRefusedException("refused");
        };
    assertThat(sendRequest("GET", "v[1].m4s", "Range: bytes=7-")).startsWith("HTTP/1.1 403");

    accessFailure = new AccessRefusedException("refused");
    assertThat(sendRequest("GET", "a.mpd")).startsWith("HTTP/1.1 403");
  }

  private String sendRequest(String method, String path, String... headers) throws IOException {
    try (Socket socket = startRequest(method, path, headers)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private Socket startRequest(String method, String path, String... headers) throws IOException {
    var request =
        new StringBuilder(
            method + (path.startsWith("/") ? " " : " /a%2Fb/") + path + " HTTP/1.1\r\n");
    for (String header : headers) {
      request.append(header).append("\r\n");
    }
    var socket = new Socket(gateway.getUri().getHost(), gateway.getUri().getPort());
    socket.getOutputStream().write((request + "Connection: close\r\n\r\n").getBytes(UTF_8));
    return socket;
  }

  /** Returns one byte of {@link #CONTENT} for each read. */
  private final class ByteChannel implements SeekableByteChannel {
    private long position;
    private boolean isOpen = true;

    ByteChannel() {
      openChannelCount.incrementAndGet();
    }

    @Override
    public int read(ByteBuffer destination) throws IOException {
      try {
        readHook.onRead(position);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException();
      }
      destination.put((byte) CONTENT.charAt((int) position++));
      return 1;
    }

    @Override
    public long position() {
      return position;
    }

    @Override
    public SeekableByteChannel position(long newPosition) throws IOException {
      if (accessFailure != null) {
        throw accessFailure;
      }
      position = newPosition;
      return this;
    }

    @Override
    public long size() {
      return CONTENT.length();
    }

    @Override
    public int write(ByteBuffer source) {
      throw new UnsupportedOperationException();
    }

    @Override
    public SeekableByteChannel truncate(long size) {
      throw new UnsupportedOperationException();
    }

    @Override
    public boolean isOpen() {
      return isOpen;
    }

    @Override
    public void close() {
      if (isOpen) {
        isOpen = false;
        openChannelCount.decrementAndGet();
      }
    }
  }
}
