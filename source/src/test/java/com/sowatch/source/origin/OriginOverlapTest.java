package com.sowatch.source.origin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sowatch.protocol.OriginFiles;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.tls.ClientTls;
import com.sowatch.source.runtime.CloseStack;
import com.sowatch.testing.ExpectedFailure;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Concurrent requests for files of one byte, whose names are their contents. */
class OriginOverlapTest {
  @AutoClose private final CloseStack resources = new CloseStack();
  private URI url;
  private OriginClient client;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void rangeIsReadFromAnOriginThatLimitsConcurrentRequests(int limit) throws IOException {
    var slots = new Semaphore(limit);
    startOrigin(exchange -> {
      if (slots.tryAcquire()) {
        LockSupport.parkNanos(30_000_000);
        slots.release();
        sendFile(exchange);
      } else {
        exchange.sendResponseHeaders(503, -1);
      }
    });

    assertThat(readFiles(8)).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
  }

  @Test
  @Timeout(60)
  void smallFilesAreRequested32AtATimeAfterTheFirst() throws IOException {
    var arrivals = new Phaser(32);
    startOrigin(exchange -> {
      if (!exchange.getRequestURI().getPath().equals("/0")) {
        arrivals.arriveAndAwaitAdvance();
      }
      sendFile(exchange);
    });

    assertThat(readFiles(33)).hasSize(33).isSorted();
  }

  @Test
  @Timeout(60)
  void refusalAmong32RequestsLeavesAnOverlapOfSix() throws IOException {
    Set<String> requestedPaths = ConcurrentHashMap.newKeySet();
    var repetitions = new Phaser(6);
    startOrigin(exchange -> {
      String path = exchange.getRequestURI().getPath();
      if (!requestedPaths.add(path)) {
        repetitions.arriveAndAwaitAdvance();
      } else if (path.equals("/9")) {
        exchange.sendResponseHeaders(503, -1);
        return;
      }
      sendFile(exchange);
    });

    assertThat(readFiles(33)).hasSize(33).isSorted();
  }

  @Test
  @ExpectedFailure("small-origin-files")
  void blockOfEmptySubtitlesArrivesWithinTheDeadline() throws IOException {
    startOrigin(exchange -> {
      LockSupport.parkNanos(150_000_000);
      sendFile(exchange);
    });
    var read = new FutureTask<>(() -> readFiles(Title.BLOCK_BYTES / "WEBVTT\n".length()));

    OriginClient.EXECUTOR.execute(read);

    assertThat(read).succeedsWithin(Duration.ofMillis(Timing.PIECE_DEADLINE_MS));
  }

  @Test
  void originThatRefusesEveryRequestGetsNoRepetition() throws IOException {
    var requestCount = new AtomicInteger();
    startOrigin(exchange -> {
      requestCount.incrementAndGet();
      exchange.sendResponseHeaders(503, -1);
    });

    assertThatThrownBy(() -> readFiles(8)).hasMessageContaining("503");
    assertThat(requestCount).hasValue(6);
  }

  @Test
  void requestAfterASilentReusedConnectionGetsANewOne() throws Exception {
    Set<InetSocketAddress> pooledAddresses = ConcurrentHashMap.newKeySet();
    var arrivals = new Phaser(3);
    var silenceStart = new CompletableFuture<Boolean>();
    startOrigin(exchange -> {
      if (arrivals.getPhase() == 0) {
        pooledAddresses.add(exchange.getRemoteAddress());
        arrivals.arriveAndAwaitAdvance();
      } else if (pooledAddresses.contains(exchange.getRemoteAddress())) {
        silenceStart.complete(true);
        return;
      }
      sendFile(exchange);
    });
    readFiles(3);
    var isReused = new AtomicBoolean();
    OriginRequest silent = resources.push(client.createRequest(url));
    silent.setReuseListener(() -> isReused.set(true));
    OriginClient.EXECUTOR.execute(new FutureTask<>(() -> silent.readRange(0, 1)));
    silenceStart.join();

    Thread.sleep(700);

    assertThat(readFiles(1)).containsExactly(0);
    assertThat(isReused).isTrue();
  }

  private byte[] readFiles(int count) throws IOException {
    List<OriginFiles.Extent> files =
        IntStream.range(0, count)
            .mapToObj(index -> new OriginFiles.Extent("" + index, 0, index, 1, List.of()))
            .toList();
    return new RangeReader(
            client, new OriginFiles(files), file -> url.resolve(file.path()), 0, count)
        .readAllBytes();
  }

  private static void sendFile(HttpExchange exchange) throws IOException {
    exchange.sendResponseHeaders(200, 1);
    exchange
        .getResponseBody()
        .write(Integer.parseInt(exchange.getRequestURI().getPath().substring(1)));
    exchange.close();
  }

  private void startOrigin(HttpHandler handler) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    ExecutorService executor = Executors.newCachedThreadPool();
    resources.<AutoCloseable>push(executor::shutdownNow);
    server.setExecutor(executor);
    server.createContext("/", handler);
    server.start();
    resources.<AutoCloseable>push(() -> server.stop(0));
    url = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/0");
    client =
        resources.push(
            new OriginClient(
                HostPolicy.forOrigins(new TitleOrigins(List.of(url), List.of())),
                new OriginClient.Settings(ClientTls::createDefaultContext, null)));
  }
}
