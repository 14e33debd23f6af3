package com.sowatch.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.http.Access;
import com.sowatch.http.HttpService;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class TrackerDiscoveryTest {
  private volatile List<URI> memberUrls = List.of();
  private volatile boolean isConfirmed;

  @Test
  void clientOutlivesItsConfiguredTracker() throws IOException {
    try (HttpService configured = startTracker();
        HttpService replacement = startTracker();
        var client =
            new AdminClient(new AdminSettings(List.of(getUrl(configured)), null), () -> "");
        var discovery = new TrackerDiscovery(client, Duration.ofMillis(20))) {
      memberUrls = List.of(getUrl(replacement));
      await().until(() -> client.getUrls().contains(getUrl(replacement)));

      configured.close();

      assertThat(client.getJson("/v1/trackers", URI[].class)).hasSize(1);
      await().until(discovery::isReachable);
      replacement.close();
      await().until(() -> !discovery.isReachable());
    }
  }

  @Test
  void correctedUrlsAreUsedOnceNoTrackerAnswers() throws IOException {
    try (HttpService configured = startTracker();
        HttpService restored = startTracker();
        var client =
            new AdminClient(new AdminSettings(List.of(getUrl(configured)), null), () -> "");
        var discovery = new TrackerDiscovery(client, Duration.ofMillis(20))) {
      var readCount = new AtomicInteger();
      await().until(discovery::isReachable);
      discovery.setUrlReader(
          () -> {
            if (readCount.incrementAndGet() == 1) {
              throw new IllegalArgumentException("the file is incomplete");
            }
            return List.of(getUrl(restored));
          },
          () -> true);
      await().during(Duration.ofMillis(200)).until(() -> readCount.get() == 0);

      configured.close();

      await().until(() -> client.getUrls().contains(getUrl(restored)) && discovery.isReachable());
    }
  }

  @Test
  void correctedUrlsAreUsedBesideATrackerWithoutAQuorum() throws IOException {
    try (HttpService survivor = startTracker();
        HttpService restored = startTracker();
        var client = new AdminClient(new AdminSettings(List.of(getUrl(survivor)), null), () -> "");
        var discovery = new TrackerDiscovery(client, Duration.ofMillis(20))) {
      await().until(discovery::isReachable);

      discovery.setUrlReader(() -> List.of(getUrl(restored)), () -> false);

      await().until(() -> client.getUrls().contains(getUrl(restored)));
    }
  }

  @Test
  void onlyAConfirmedListRemovesLearnedUrls() throws IOException {
    try (HttpService configured = startTracker();
        HttpService member = startTracker();
        HttpService removed = startTracker();
        var client =
            new AdminClient(new AdminSettings(List.of(getUrl(configured)), null), () -> "");
        var _ = new TrackerDiscovery(client, Duration.ofMillis(20))) {
      memberUrls = List.of(getUrl(member));
      await().until(() -> client.getUrls().contains(getUrl(member)));

      memberUrls = List.of(getUrl(removed));
      await().until(() -> client.getUrls().contains(getUrl(removed)));
      assertThat(client.getUrls()).contains(getUrl(member));

      isConfirmed = true;
      await().until(() -> !client.getUrls().contains(getUrl(member)));
    }
  }

  private HttpService startTracker() throws IOException {
    var service =
        new HttpService(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), null, _ -> null);
    service.addRoute(
        "GET",
        "/v1/trackers",
        Access.PUBLIC,
        call -> {
          List<URI> urls = memberUrls;
          call.setResponseHeader(TrackerDiscovery.CONFIRMED_HEADER, Boolean.toString(isConfirmed));
          call.sendJson(urls);
        });
    service.start();
    return service;
  }

  private static URI getUrl(HttpService service) {
    return URI.create("http://127.0.0.1:" + service.getLocalAddress().getPort());
  }
}
