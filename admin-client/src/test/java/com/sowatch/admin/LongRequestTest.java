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
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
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
  void waitingRequestsShareAProbe() throws Exception {
    var probeCount = new AtomicInteger();
    var probeEnd = new CountDownLatch(1);
    try (var service = new HttpService(new InetSocketAddress(LOOPBACK, 0), null, Role::valueOf)) {
      service.addRoute(
          "GET",
          "/health",
          Access.PUBLIC,
          call -> {
            probeCount.incrementAndGet();
            Thread.sleep(Duration.ofSeconds(2));
            probeEnd.countDown();
            call.sendJson("running");
          });
      service.addRoute(
          "GET",
          "/result",
          Access.PUBLIC,
          call -> {
            probeEnd.await();
            call.sendJson("done");
          });
      service.start();
      var urls = List.of(URI.create("http://127.0.0.1:" + service.getLocalAddress().getPort()));
      try (var client = new AdminClient(new AdminSettings(urls, null), () -> "");
          var executor = Executors.newVirtualThreadPerTaskExecutor()) {
        Callable<String> request =
            () -> AdminClient.readJson(client.sendRequest("/result", _ -> {}), String.class);

        assertThat(executor.invokeAll(Collections.nCopies(20, request)))
            .allMatch(result -> result.resultNow().equals("done"));
      }
    }
    assertThat(probeCount).hasValueLessThan(10);
  }

  @Test
  void requestWaitsForATrackerThatAnswersProbes() throws IOException {
    try (HttpService service = startService(new CountDownLatch(2))) {
      assertThat(fetchResult(service.getLocalAddress().getPort())).isEqualTo("done");
    }
  }

  @Test
  void uploadWaitsForAProbeThatItsOwnPacketsDelay() throws IOException {
    var probes = new CountDownLatch(1);
    try (var service = new HttpService(new InetSocketAddress(LOOPBACK, 0), null, Role::valueOf)) {
      service.addRoute(
          "GET",
          "/health",
          Access.PUBLIC,
          call -> {
            Thread.sleep(Duration.ofSeconds(12));
            probes.countDown();
            call.sendJson("running");
          });
      service.addRoute(
          "PUT",
          "/result",
          Access.PUBLIC,
          call -> {
            int byteCount = call.getRequestBody().readAllBytes().length;
            probes.await();
            call.sendJson(byteCount);
          });
      service.start();
      var urls = List.of(URI.create("http://127.0.0.1:" + service.getLocalAddress().getPort()));
      try (var client = new AdminClient(new AdminSettings(urls, null), () -> "")) {
        var body = BodyPublishers.ofByteArray(new byte[200_000]);

        var response = client.sendRequest("/result", request -> request.PUT(body));

        assertThat(AdminClient.readJson(response, Integer.class)).isEqualTo(200_000);
      }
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
