package com.sowatch.admin;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Requests whose own timeout is too long to detect a tracker that has stopped. */
@Timeout(90)
@Execution(ExecutionMode.CONCURRENT)
class LongRequestTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  @Test
  void requestLeavesATrackerThatAnswersNothing() throws IOException {
    try (var paused = new ServerSocket(0, 50, LOOPBACK);
        HttpService service = startService(new CountDownLatch(0))) {
      assertThat(fetchResult(paused.getLocalPort(), service.getLocalAddress().getPort()))
          .isEqualTo("done");
    }
  }

  @Test
  void requestWaitsForATrackerThatAnswersProbes() throws IOException {
    try (HttpService service = startService(new CountDownLatch(2))) {
      assertThat(fetchResult(service.getLocalAddress().getPort())).isEqualTo("done");
    }
  }

  /** The result is sent once {@code probes} has been counted down. */
  private static HttpService startService(CountDownLatch probes) throws IOException {
    var service = new HttpService(new InetSocketAddress(LOOPBACK, 0), null, Role::valueOf);
    service.addRoute(
        "GET",
        "/health",
        Access.PUBLIC,
        call -> {
          probes.countDown();
          call.sendJson("running");
        });
    service.addRoute(
        "GET",
        "/result",
        Access.PUBLIC,
        call -> {
          probes.await();
          call.sendJson("done");
        });
    service.start();
    return service;
  }

  private static String fetchResult(int... ports) throws IOException {
    var urls = Arrays.stream(ports).mapToObj(port -> URI.create("http://127.0.0.1:" + port));
    try (var client = new AdminClient(new AdminSettings(urls.toList(), null), () -> "")) {
      return AdminClient.readJson(
          client.sendRequest("/result", request -> request.timeout(Duration.ofMinutes(30))),
          String.class);
    }
  }
}
