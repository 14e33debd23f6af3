package com.sowatch.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.http.HttpService.ClientLimits;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class SlowClientTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(100);
  private static final int MAX_CONNECTION_COUNT = 200;

  private HttpService service;

  @AfterEach
  void closeService() {
    service.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "POST /read HTTP/1.1\r\nHost: a",
        "POST /read HTTP/1.1\r\nContent-Length: 9\r\n\r\n1"
      })
  void incompleteRequestIsDisconnectedWithoutResponse(String request) throws IOException {
    startService(null, SHORT_TIMEOUT);
    try (Socket socket = sendRequest(request)) {
      assertThat(readUntilClosed(socket)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"/empty, 204", "/unknown, 404"})
  void incompleteRequestIsDisconnectedAfterItsResponse(String path, int status) throws IOException {
    startService(null, Duration.ofSeconds(1));
    try (Socket socket = sendRequest("POST " + path + " HTTP/1.1\r\nContent-Length: 9\r\n\r\n1")) {
      assertThat(readUntilClosed(socket)).startsWith("HTTP/1.1 " + status);
    }
  }

  @Test
  void incompleteTlsHandshakeIsDisconnected(@TempDir Path directory) throws IOException {
    var tls = new TlsFiles(directory.resolve("tls.pem"), directory.resolve("tls.key"));
    tls.generateSelfSigned(List.of("127.0.0.1"), Duration.ofDays(1));
    startService(tls, SHORT_TIMEOUT);
    try (Socket socket = sendRequest("\u0016\u0003")) {
      assertThat(readUntilClosed(socket)).isEmpty();
    }
  }

  @Test
  void bodyThatArrivesByteByByteIsDisconnected() throws IOException {
    startService(null, SHORT_TIMEOUT);
    try (Socket socket = sendRequest("POST /read HTTP/1.1\r\nContent-Length: 2000\r\n\r\n")) {
      assertThatThrownBy(() -> sendBlocks(socket, 2_000, 1, 10)).isInstanceOf(IOException.class);
    }
  }

  @Test
  void clientThatStopsReadingIsDisconnected() throws Exception {
    startService(null, SHORT_TIMEOUT);
    var failure = new CompletableFuture<IOException>();
    service.addRoute(
        "GET",
        "/large",
        Access.PUBLIC,
        call -> {
          try {
            call.sendBytes(200, "text/plain", new byte[64 << 20]);
          } catch (IOException e) {
            failure.complete(e);
            throw e;
          }
        });
    try (Socket _ = sendRequest("GET /large HTTP/1.1\r\n\r\n")) {
      assertThat(failure.get()).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void interruptedHandlerIsAnsweredWith503() throws IOException {
    startService(null, Duration.ofSeconds(60));
    service.addRoute(
        "GET",
        "/interrupted",
        Access.PUBLIC,
        _ -> {
          throw new InterruptedIOException("the tracker is stopping");
        });
    try (Socket socket = sendRequest("GET /interrupted HTTP/1.0\r\n\r\n")) {
      assertThat(readUntilClosed(socket)).startsWith("HTTP/1.1 503");
    }
  }

  @Test
  void longJsonListIsEncodedAsTheClientReads() throws Exception {
    startService(null, Duration.ofSeconds(60));
    var encodedCount = new AtomicInteger();
    List<String> elements =
        new AbstractList<>() {
          @Override
          public String get(int index) {
            return "x".repeat(1_000) + encodedCount.incrementAndGet();
          }

          @Override
          public int size() {
            return 40_000;
          }
        };
    service.addRoute("GET", "/list", Access.PUBLIC, call -> call.sendJson(elements));

    try (Socket socket = sendRequest("GET /list HTTP/1.0\r\n\r\n")) {
      assertThat(socket.getInputStream().readNBytes(12)).asString(US_ASCII).endsWith("200");
      assertThat(encodedCount).hasValueLessThan(40_000);
      assertThat(readUntilClosed(socket).endsWith("x40000\"]")).isTrue();
    }
  }

  @Test
  void largeJsonResponsesOfSlowClientsAreBounded() throws Exception {
    startService(null, Duration.ofSeconds(60));
    String text = "x".repeat(16 << 20);
    service.addRoute("GET", "/large", Access.PUBLIC, call -> call.sendJson(text));
    List<Socket> sockets = new ArrayList<>();
    String statusLine = "";
    try {
      while (sockets.size() < 20 && !statusLine.endsWith("503")) {
        sockets.add(sendRequest("GET /large HTTP/1.1\r\n\r\n"));
        statusLine = new String(sockets.getLast().getInputStream().readNBytes(12), US_ASCII);
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
    assertThat(statusLine).endsWith("503");
  }

  @Test
  void pollsOfSlowClientsAreBoundedAndLeaveRoomForReadsAndWrites() throws Exception {
    startService(null, Duration.ofSeconds(60));
    String text = "x".repeat(16 << 20);
    service.addRoute("POST", "/poll", Access.PUBLIC, call -> call.sendJson(text));
    service.addRoute(
        "GET", "/status", Access.PUBLIC, call -> call.sendJson(text.substring(15 << 20)));
    service.addRoute("PUT", "/write", Access.PUBLIC, call -> call.sendJson(text));
    List<Socket> sockets = new ArrayList<>();
    try {
      List<String> pollStatuses = new ArrayList<>();
      for (int i = 0; i < 20; i++) {
        pollStatuses.add(readStatus(sockets, "POST /poll"));
      }
      assertThat(pollStatuses).contains("200", "503");
      assertThat(readStatus(sockets, "GET /status")).isEqualTo("200");
      for (int i = 0; i < 8; i++) {
        assertThat(readStatus(sockets, "PUT /write")).isEqualTo("200");
      }
    } finally {
      for (Socket socket : sockets) {
        socket.close();
      }
    }
  }

  /** Leaves the body unread, and adds the connection to {@code sockets}. */
  private String readStatus(List<Socket> sockets, String methodAndPath) throws IOException {
    sockets.add(sendRequest(methodAndPath + " HTTP/1.1\r\nContent-Length: 0\r\n\r\n"));
    return new String(sockets.getLast().getInputStream().readNBytes(12), US_ASCII).substring(9);
  }

  @Test
  void uploadAndStreamMayOutlastTheTimeout() throws Exception {
    startService(null, Duration.ofSeconds(1));
    service.addRoute(
        "GET",
        "/events",
        Access.PUBLIC,
        call -> {
          OutputStream events = call.startStream("text/event-stream");
          events.flush();
          Thread.sleep(1_500);
          events.write("event".getBytes(US_ASCII));
        });
    int byteCount = 30 * HttpConnection.BLOCK_BYTES;
    try (Socket stream = sendRequest("GET /events HTTP/1.0\r\n\r\n");
        Socket upload =
            sendRequest("POST /read HTTP/1.0\r\nContent-Length: " + byteCount + "\r\n\r\n")) {
      sendBlocks(upload, 30, HttpConnection.BLOCK_BYTES, 50);

      assertThat(readUntilClosed(upload)).endsWith("\r\n" + byteCount);
      assertThat(readUntilClosed(stream)).endsWith("\r\nevent");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/empty", "/unknown"})
  void abortedRequestsDoNotUseUpTheConnectionLimit(String path) throws IOException {
    startService(null, IdleWatchdog.DEFAULT_TIMEOUT);
    for (int i = 0; i <= MAX_CONNECTION_COUNT; i++) {
      try (Socket socket = sendRequest("POST " + path + " HTTP/1.1\r\nContent-Length: 9\r\n\r\n")) {
        socket.shutdownOutput();
        readUntilClosed(socket);
      }
    }
    try (Socket socket = sendRequest("POST /read HTTP/1.0\r\n\r\n")) {
      assertThat(readUntilClosed(socket)).contains("200 OK");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "POST /read HTTP/1.1\r\nHost: a",
        "POST /read HTTP/1.1\r\nContent-Length: 9\r\n\r\n1",
        "POST /unknown HTTP/1.1\r\nContent-Length: 9\r\n\r\n1",
        "POST /empty HTTP/1.1\r\n\r\n"
      })
  void stalledConnectionsLockNobodyOut(String request) throws Exception {
    startService(null, IdleWatchdog.DEFAULT_TIMEOUT);
    var started = new CountDownLatch(1);
    var released = new CountDownLatch(1);
    service.addRoute(
        "GET",
        "/busy",
        Access.PUBLIC,
        call -> {
          started.countDown();
          released.await();
          call.sendJson("done");
        });
    List<Socket> stalledSockets = new ArrayList<>();
    try (Socket busy = sendRequest("GET /busy HTTP/1.0\r\n\r\n")) {
      started.await();
      while (stalledSockets.size() < 5_000) {
        stalledSockets.add(sendRequest(request));
      }
      // This times out unless the limit has closed the oldest.
      readUntilClosed(stalledSockets.getFirst());

      try (Socket socket = sendRequest("POST /read HTTP/1.0\r\n\r\n")) {
        assertThat(readUntilClosed(socket)).contains("200 OK");
      }
      released.countDown();
      assertThat(readUntilClosed(busy)).endsWith("\"done\"");
    } finally {
      for (Socket socket : stalledSockets) {
        socket.close();
      }
    }
  }

  @Test
  void disconnectInterruptsAHandlerThatAskedForIt() throws Exception {
    startService(null, IdleWatchdog.DEFAULT_TIMEOUT);
    var started = new CountDownLatch(1);
    var interrupted = new CountDownLatch(1);
    service.addRoute(
        "GET",
        "/blocked",
        Access.PUBLIC,
        call -> {
          call.interruptOnDisconnect();
          started.countDown();
          try {
            Thread.sleep(Duration.ofHours(1));
          } catch (InterruptedException e) {
            interrupted.countDown();
          }
        });

    try (Socket _ = sendRequest("GET /blocked HTTP/1.1\r\n\r\n")) {
      started.await();
    }

    assertThat(interrupted.await(30, SECONDS)).isTrue();
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrderAfterAHalfClose() throws IOException {
    startService(null, IdleWatchdog.DEFAULT_TIMEOUT);
    try (Socket socket =
        sendRequest(
            "POST /unknown HTTP/1.1\r\nContent-Length: 2\r\n\r\nab"
                + "POST /read HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n3\r\nabc\r\n0\r\n\r\n"
                + "POST http://a/empty HTTP/1.1\r\n\r\n")) {
      socket.shutdownOutput();

      assertThat(readUntilClosed(socket)).containsSubsequence("404", "200 OK", "\r\n\r\n3", "204");
    }
  }

  @Test
  void longBodyFromAReusedBufferArrivesIntact() throws IOException {
    startService(null, IdleWatchdog.DEFAULT_TIMEOUT);
    var random = new Random(1);
    byte[] expected = new byte[40_000_000];
    random.nextBytes(expected);
    service.addRoute(
        "GET",
        "/long",
        Access.PUBLIC,
        call -> {
          call.sendHeaders(200, expected.length);
          byte[] buffer = new byte[3 * HttpConnection.BLOCK_BYTES];
          var input = new ByteArrayInputStream(expected);
          for (int count; (count = input.read(buffer, 1, random.nextInt(buffer.length))) >= 0; ) {
            call.getResponseBody().write(buffer, 1, count);
          }
        });

    try (Socket socket = sendRequest("GET /long HTTP/1.0\r\n\r\n")) {
      byte[] response = socket.getInputStream().readAllBytes();
      int bodyOffset = response.length - expected.length;

      assertThat(new String(response, 0, bodyOffset, US_ASCII)).endsWith("\r\n\r\n");
      assertThat(ByteBuffer.wrap(response).position(bodyOffset).mismatch(ByteBuffer.wrap(expected)))
          .isEqualTo(-1);
    }
  }

  @Test
  void malformedRequestGetsAnErrorAndIsDisconnected() throws IOException {
    startService(null, IdleWatchdog.DEFAULT_TIMEOUT);
    try (Socket garbage = sendRequest("not http\r\n\r\n");
        Socket length = sendRequest("POST /read HTTP/1.1\r\nContent-Length: x\r\n\r\n")) {
      assertThat(readUntilClosed(garbage)).startsWith("HTTP/1.1 400");
      assertThat(readUntilClosed(length)).startsWith("HTTP/1.1 400");
    }
  }

  @Test
  void connectionsOfOneAddressDoNotEvictThoseOfAnother() throws IOException {
    startService(null, IdleWatchdog.DEFAULT_TIMEOUT);
    InetSocketAddress address = service.getLocalAddress();
    List<Socket> flood = new ArrayList<>();
    try (var socket =
        new Socket(
            address.getAddress(), address.getPort(), InetAddress.ofLiteral("127.0.0.2"), 0)) {
      socket.setSoTimeout(10_000);
      for (int count = 0; count < 2 * MAX_CONNECTION_COUNT; count++) {
        flood.add(sendRequest(""));
      }
      assertThat(readUntilClosed(flood.getFirst())).isEmpty();

      socket.getOutputStream().write("POST /read HTTP/1.0\r\n\r\n".getBytes(US_ASCII));

      assertThat(readUntilClosed(socket)).contains("200 OK");
    } finally {
      for (Socket socket : flood) {
        socket.close();
      }
    }
  }

  private void startService(@Nullable TlsFiles tls, Duration timeout) throws IOException {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    service =
        new HttpService(
            address, tls, _ -> null, new ClientLimits(timeout, MAX_CONNECTION_COUNT, null));
    service.addRoute(
        "POST",
        "/read",
        Access.PUBLIC,
        call -> call.sendJson(call.getRequestBody().readAllBytes().length));
    service.addRoute("POST", "/empty", Access.PUBLIC, call -> call.sendHeaders(204, 0));
    service.start();
  }

  private Socket sendRequest(String request) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), service.getLocalAddress().getPort());
    socket.setSoTimeout(10_000);
    socket.getOutputStream().write(request.getBytes(US_ASCII));
    return socket;
  }

  private static void sendBlocks(Socket socket, int blockCount, int blockBytes, long intervalMs)
      throws IOException, InterruptedException {
    for (int i = 0; i < blockCount; i++) {
      socket.getOutputStream().write(new byte[blockBytes]);
      Thread.sleep(intervalMs);
    }
  }

  /** Throws {@link SocketTimeoutException} if the server keeps the connection open. */
  private static String readUntilClosed(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), US_ASCII);
  }
}
