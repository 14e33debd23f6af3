package com.sowatch.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.protocol.Role;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.channels.ClosedByInterruptException;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class IdleWatchdogTest {
  @Test
  void stalledResponseTimesOutAndLeavesTheThreadUsable() throws Exception {
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (HttpService http = new HttpService(address, null, _ -> Role.OPERATOR)) {
      http.addRoute(
          "GET",
          "/",
          Access.PUBLIC,
          call -> {
            call.startStream("text/plain").flush();
            Thread.sleep(Duration.ofMinutes(1));
          });
      http.start();
      URI url = URI.create("http://127.0.0.1:" + http.getLocalAddress().getPort());
      try (var client = HttpClient.newHttpClient()) {
        var response =
            client.send(HttpRequest.newBuilder(url).build(), BodyHandlers.ofInputStream());
        InputStream body = IdleWatchdog.guardInput(response.body(), Duration.ofMillis(50));

        assertThatThrownBy(body::read).isInstanceOf(SocketTimeoutException.class);
        assertThat(Thread.currentThread().isInterrupted()).isFalse();
        client.shutdownNow();
      }
    }
  }

  @Test
  @Timeout(60)
  void callThatFailsBeforeTheInterruptReturnsIsReportedAsATimeout() {
    var read =
        new FutureTask<>(
            () -> IdleWatchdog.runWithTimeout(Duration.ZERO, IdleWatchdogTest::failOnInterrupt));
    new Thread(read) {
      /** Holds the watchdog's thread until the reader has ended or waits for its lock. */
      @Override
      public void interrupt() {
        super.interrupt();
        while (isAlive() && getState() != State.BLOCKED) {
          LockSupport.parkNanos(1_000_000);
        }
      }
    }.start();

    assertThatThrownBy(read::get).hasCauseInstanceOf(SocketTimeoutException.class);
  }

  private static Void failOnInterrupt() throws IOException {
    while (!Thread.currentThread().isInterrupted()) {
      LockSupport.park();
    }
    throw new ClosedByInterruptException();
  }
}
