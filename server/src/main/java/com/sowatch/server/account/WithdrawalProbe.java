package com.sowatch.server.account;

import com.sowatch.admin.TitleLocation;
import com.sowatch.protocol.Limits;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.server.catalogue.DirectClient;
import com.sowatch.source.http.PieceProtocol;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks a title's servers whether it is withdrawn, while this service cannot follow the catalogue.
 * It cannot tell a partition from an outage of all trackers, but the servers' answers can.
 * Thread-safe.
 */
final class WithdrawalProbe {
  private static final int INTERVAL_MS = 5_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  /** After this time from a probe's start, requests use the previous result. */
  private static final int MAX_WAIT_MS = 500;

  private static final int SERVER_COUNT = 3;
  private static final int MAX_CONCURRENT_PROBE_COUNT = 16;

  private static final class Probe {
    final CountDownLatch completion = new CountDownLatch(1);
    final long startMs;

    /** The server that has answered 410. Only its own later answer reverses that. */
    volatile @Nullable ServerAddress refusingServer;

    Probe(long startMs, @Nullable ServerAddress refusingServer) {
      this.startMs = startMs;
      this.refusingServer = refusingServer;
    }
  }

  private final IntFunction<String> passIssuer;
  private final LongSupplier clockMs;
  private final Map<Integer, Probe> probesByTitleId = new ConcurrentHashMap<>();
  private final Semaphore permits = new Semaphore(MAX_CONCURRENT_PROBE_COUNT);

  WithdrawalProbe(IntFunction<String> passIssuer, LongSupplier clockMs) {
    this.passIssuer = passIssuer;
    this.clockMs = clockMs;
  }

  boolean isWithdrawn(TitleLocation location) throws InterruptedException {
    long nowMs = clockMs.getAsLong();
    Probe probe =
        probesByTitleId.compute(
            location.entry().title().id(),
            (_, old) ->
                (old == null || nowMs >= old.startMs + INTERVAL_MS) && permits.tryAcquire()
                    ? startProbe(
                        location, new Probe(nowMs, old == null ? null : old.refusingServer))
                    : old);
    if (probe == null) {
      return false;
    }
    var _ = probe.completion.await(probe.startMs + MAX_WAIT_MS - nowMs, TimeUnit.MILLISECONDS);
    return probe.refusingServer != null;
  }

  /** Call it while the catalogue is current. */
  void discardResults() {
    if (!probesByTitleId.isEmpty()) {
      probesByTitleId.clear();
    }
  }

  private Probe startProbe(TitleLocation location, Probe probe) {
    Thread.startVirtualThread(() -> {
      try (var client = new DirectClient(TIMEOUT)) {
        int titleId = location.entry().title().id();
        CompletableFuture.allOf(
                selectServers(location, probe).stream()
                    .map(server -> askServer(client, server, titleId, probe))
                    .toArray(CompletableFuture<?>[]::new))
            .exceptionally(_ -> null)
            .join();
      } finally {
        probe.completion.countDown();
        permits.release();
      }
    });
    return probe;
  }

  private static List<ServerAddress> selectServers(TitleLocation location, Probe probe) {
    ServerAddress refusingServer = probe.refusingServer;
    if (refusingServer != null) {
      return List.of(refusingServer);
    }
    List<ServerAddress> servers = new ArrayList<>(location.servers());
    Collections.shuffle(servers);
    return servers.stream()
        .filter(server -> server.keyFingerprint() != null)
        .limit(SERVER_COUNT)
        .toList();
  }

  /** No title has the requested piece, so the answer is 404 or 410, and takes no slot. */
  private CompletableFuture<Void> askServer(
      DirectClient client, ServerAddress server, int titleId, Probe probe) {
    String path = PieceProtocol.formatPiecePath(titleId, Limits.MAX_PIECE_COUNT);
    var request = DirectClient.createRequest(server, path, passIssuer.apply(titleId)).build();
    return client
        .sendRequest(server, request, HttpResponse.BodyHandlers.discarding())
        .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .thenAccept(response -> {
          if (response.statusCode() == 410) {
            probe.refusingServer = server;
          } else if (response.statusCode() == 404 && server.equals(probe.refusingServer)) {
            probe.refusingServer = null;
          }
        });
  }
}
