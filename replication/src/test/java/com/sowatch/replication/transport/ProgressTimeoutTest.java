package com.sowatch.replication.transport;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.sowatch.replication.ClusterIdentity;
import com.sowatch.replication.HostSettings;
import com.sowatch.replication.ReplicationException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ProgressTimeoutTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(2);
  private static final byte[] EMPTY = {};

  private Transport server;
  private Transport client;

  @BeforeEach
  void startTransports() throws IOException {
    server = new Transport(createSettings(1));
    client = new Transport(createSettings(2));
    server.registerHandler("hang", (_, _) -> new CompletableFuture<>());
    server.registerHandler("echo", (_, request) -> completedFuture(request));
    client.sendRequest(1, Lane.LOG, "echo", EMPTY, Duration.ofSeconds(30)).join();
  }

  @AfterEach
  void closeTransports() {
    client.close();
    server.close();
  }

  @Test
  void appendDoesNotTimeOutWhileEarlierOnesAreAnswered() {
    var requestCount = new AtomicInteger();
    server.registerHandler(
        "slow",
        (_, request) ->
            new CompletableFuture<byte[]>()
                .completeOnTimeout(request, 100L * requestCount.incrementAndGet(), MILLISECONDS));

    List<CompletableFuture<byte[]>> responses =
        IntStream.range(0, 40)
            .mapToObj(_ -> client.sendRequest(1, Lane.LOG, "slow", EMPTY, TIMEOUT))
            .toList();

    assertThat(responses.getLast().join()).isEmpty();
  }

  @Test
  void appendTimesOutAlthoughLaterOnesAreAnswered() {
    CompletableFuture<byte[]> response = client.sendRequest(1, Lane.LOG, "hang", EMPTY, TIMEOUT);

    await()
        .atMost(Duration.ofSeconds(30))
        .until(() -> {
          client.sendRequest(1, Lane.LOG, "echo", EMPTY, Duration.ofSeconds(30)).join();
          return response.isDone();
        });

    assertThatThrownBy(response::join).hasMessageContaining("within the timeout");
  }

  @Test
  void requestTimesOutOnlyOnceItReportsNoProgress() {
    var checkCount = new AtomicInteger();
    var checkCountAtFailure = new CompletableFuture<Integer>();
    var callback =
        new Transport.Callback() {
          @Override
          public void onResponse(byte[] response) {
            checkCountAtFailure.cancel(false);
          }

          @Override
          public void onFailure(ReplicationException failure) {
            checkCountAtFailure.complete(checkCount.get());
          }

          @Override
          public long getIdleNanos() {
            return checkCount.incrementAndGet() < 3 ? 0 : Long.MAX_VALUE;
          }
        };

    client.sendRequest(1, Lane.CONTROL, "hang", EMPTY, Duration.ofMillis(50), callback);

    assertThat(checkCountAtFailure.join()).isEqualTo(3);
  }

  private HostSettings createSettings(int nodeId) {
    return new HostSettings(
        "test",
        nodeId,
        Path.of("unused"),
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        ClusterIdentity.deriveFromSecrets(List.of(new byte[32])),
        _ -> server.getLocalAddress(),
        HostSettings.DEFAULT_ELECTION_TIMEOUT,
        HostSettings.DEFAULT_SNAPSHOT_THRESHOLD_BYTES);
  }
}
