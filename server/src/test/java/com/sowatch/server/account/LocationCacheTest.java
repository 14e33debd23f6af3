package com.sowatch.server.account;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.AdminSettings;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleLocation;
import com.sowatch.http.Access;
import com.sowatch.http.HttpError;
import com.sowatch.http.HttpService;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.server.catalogue.CatalogueFollower;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class LocationCacheTest {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

  private final AtomicLong queryCount = new AtomicLong();
  private final AtomicLong nowMs = new AtomicLong(1_000);

  @Test
  void crowdSharesTheLatestAnswerAndLaterViewersGetTheirOwn() throws Exception {
    try (var tracker = new HttpService(new InetSocketAddress(LOOPBACK, 0), null, _ -> null)) {
      tracker.addRoute(
          "GET", "/v1/titles/film/location", Access.PUBLIC, call -> call.sendJson(answerQuery()));
      tracker.start();
      URI url = URI.create("http://" + Endpoint.fromSocketAddress(tracker.getLocalAddress()));
      try (var admin = new AdminClient(new AdminSettings(List.of(url), null), () -> "");
          var cache =
              new LocationCache(
                  admin, new CatalogueFollower(admin, "follower", null), nowMs::get)) {
        for (int i = 0; i < 1_000; i++) {
          assertThat(locateServerId(cache)).isEqualTo(Math.min(i + 1, 21));
        }
        assertThat(queryCount).hasValue(21);

        nowMs.addAndGet(5);

        assertThat(locateServerId(cache)).isEqualTo(22);
        assertThat(locateServerId(cache)).isEqualTo(22);
      }
    }
  }

  @Test
  @Timeout(120)
  void crowdForATitleWithoutServersSharesQueriesAndHoldsFewConnections() throws Exception {
    var isReported = new AtomicBoolean();
    var pendingQueryCount = new AtomicLong();
    try (var tracker = new HttpService(new InetSocketAddress(LOOPBACK, 0), null, _ -> null)) {
      tracker.addRoute(
          "GET", "/v1/titles/film/location", Access.PUBLIC, call -> call.sendJson(answerQuery()));
      tracker.addRoute(
          "GET",
          "/v1/titles/pending/location",
          Access.PUBLIC,
          call -> {
            pendingQueryCount.incrementAndGet();
            TitleLocation full = answerQuery();
            call.sendJson(
                isReported.get()
                    ? full
                    : new TitleLocation(full.entry(), full.directory(), List.of(), 0));
          });
      tracker.start();
      URI url = URI.create("http://" + Endpoint.fromSocketAddress(tracker.getLocalAddress()));
      try (var viewers = Executors.newVirtualThreadPerTaskExecutor();
          var admin = new AdminClient(new AdminSettings(List.of(url), null), () -> "");
          var cache =
              new LocationCache(
                  admin, new CatalogueFollower(admin, "follower", null), nowMs::get)) {
        long startNs = System.nanoTime();
        List<Future<TitleLocation>> joins =
            Stream.generate(() ->
                    viewers.submit(
                        () -> cache.locateTitle(new TitleSelector("pending", null), LOOPBACK)))
                .limit(5_000)
                .toList();
        try {
          // The clock stands still, so no wait ends by a timeout.
          await()
              .atMost(Duration.ofSeconds(50))
              .until(() -> joins.stream().filter(join -> !join.isDone()).count() <= 256);
          assertThat(locateServerId(cache)).isPositive();
          assertThat(pendingQueryCount.get())
              .isLessThanOrEqualTo(1 + (System.nanoTime() - startNs) / 200_000_000);
        } finally {
          isReported.set(true);
        }

        await().atMost(Duration.ofSeconds(50)).until(() -> joins.stream().allMatch(Future::isDone));
        assertThat(joins)
            .filteredOn(join -> join.state() == Future.State.SUCCESS)
            .hasSizeGreaterThanOrEqualTo(256);
        assertThat(joins)
            .filteredOn(join -> join.state() == Future.State.FAILED)
            .extracting(join -> ((HttpError) join.exceptionNow()).getStatus())
            .containsOnly(503);
      }
    }
  }

  private static long locateServerId(LocationCache cache) throws Exception {
    return cache
        .locateTitle(new TitleSelector("film", null), LOOPBACK)
        .servers()
        .getFirst()
        .serverId();
  }

  /** The server's id is the number of the query. */
  private TitleLocation answerQuery() {
    Endpoint address = Endpoint.fromAddress(LOOPBACK, 1);
    return new TitleLocation(
        new CatalogueEntry("film", new Title(0, 1, 1, 1), "0".repeat(64)),
        new TrackerDirectory(1, List.of(List.of(address))),
        List.of(new ServerAddress(queryCount.incrementAndGet(), address)),
        0);
  }
}
