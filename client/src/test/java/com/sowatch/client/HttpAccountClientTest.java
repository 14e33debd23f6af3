package com.sowatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpAccountClientTest {
  @ParameterizedTest
  @CsvSource({
    "'', /v1/credentials",
    "/, /v1/credentials",
    "/account, /account/v1/credentials",
    "/a%20b/account/, /a%20b/account/v1/credentials"
  })
  void requestsKeepThePathOfTheServiceUri(String basePath, String expectedPath) throws IOException {
    List<String> paths = new CopyOnWriteArrayList<>();
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          paths.add(exchange.getRequestURI().getRawPath());
          exchange.sendResponseHeaders(401, -1);
        });
    server.start();
    try {
      var client =
          new HttpAccountClient(
              URI.create("http://localhost:" + server.getAddress().getPort() + basePath));

      assertThatThrownBy(() -> client.fetchCredential(null))
          .isInstanceOf(AccessRefusedException.class);

      assertThat(paths).containsExactly(expectedPath);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void interruptedRequestThrowsInterruptedIoException() throws IOException {
    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var client = new HttpAccountClient(URI.create("http://localhost:" + silent.getLocalPort()));

      Thread.currentThread().interrupt();
      Throwable failure = catchThrowable(() -> client.fetchCredential(null));

      assertThat(Thread.interrupted()).isTrue();
      assertThat(failure).isInstanceOf(InterruptedIOException.class);
    }
  }
}
