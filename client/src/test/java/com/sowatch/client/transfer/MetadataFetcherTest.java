package com.sowatch.client.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.client.MockServers;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.TrackerDirectory;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Fetches a manifest of 1.9 MB in simulated time. Downloads share the downlink equally. */
class MetadataFetcherTest {
  private static final int STEP_MS = 10;
  private static final Title TITLE = new Title(5, 60_000 * 250_000L, 250_000, 500);
  private static final Manifest MANIFEST =
      Manifest.fromHashes(TITLE.byteCount(), TITLE.pieceBytes(), new byte[60_000 * 32]);
  private static final int MANIFEST_BYTES = MANIFEST.getEncoding().remaining();

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final Map<Download, Integer> startMsByDownload = new LinkedHashMap<>();
  private CompletableFuture<Manifest> result;
  private TitleDescriptor descriptor;
  private TitleDescriptor renewedDescriptor;
  private int renewalCount;
  private Predicate<Download> isRefused = download -> false;
  private int nowMs;
  private int downlinkBytesPerMs = 250;
  private int firstByteMs = 50;
  private IntUnaryOperator bytesPerStepByServer = server -> Integer.MAX_VALUE;

  @ParameterizedTest
  @CsvSource({"1, 16, 50", "10, 250, 50", "10, 16, 50", "512, 250, 50", "512, 250, 3000"})
  void manyServersBarelyDelayASlowDownlink(int serverCount, int bytesPerMs, int delayMs) {
    downlinkBytesPerMs = bytesPerMs;
    firstByteMs = delayMs;

    startFetch(serverCount);
    runUntil(2 * delayMs + 2_000 + MANIFEST_BYTES / bytesPerMs * 3 / 2);

    assertThat(result).isCompleted();
  }

  @Test
  void serverIsAskedAgainIfAReusedConnectionIsSilent() {
    startFetch(1);
    channel.runPendingTasks();
    Download first = listRunningDownloads().get(0);
    first.isConnectionReused = true;
    startMsByDownload.put(first, 1_000_000);

    runUntil(12_000);

    assertThat(result).isCompleted();
    assertThat(startMsByDownload).hasSize(2);
  }

  @Test
  void fasterServerOvertakesSlowOnes() {
    bytesPerStepByServer = server -> server < 3 ? 200 : Integer.MAX_VALUE;

    startFetch(4);
    runUntil(15_000);

    assertThat(result).isCompleted();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void cancelledServerIsAskedAgainWhenTheLeadingOneStops(boolean isDisconnected) {
    startFetch(2);
    runUntil(5_000);
    List<Download> running = listRunningDownloads();
    assertThat(running).hasSize(1);

    bytesPerStepByServer = server -> server == 0 ? 0 : Integer.MAX_VALUE;
    if (isDisconnected) {
      running.get(0).end(FailureKind.UNREACHABLE);
    }
    runUntil(16_000);

    assertThat(result).isCompleted();
  }

  @Test
  void cancelledServerOvertakesALeadingOneThatSlowsDown() {
    startFetch(3);
    runUntil(5_000);
    assertThat(listRunningDownloads()).hasSize(1);

    bytesPerStepByServer = server -> server == 0 ? 80 : Integer.MAX_VALUE;
    runUntil(30_000);

    assertThat(result).isCompleted();
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void silentOrTricklingServersTimeOut(int bytesPerStep) {
    bytesPerStepByServer = server -> bytesPerStep;

    startFetch(3);
    runUntil(20_000);
    assertThat(result).isNotDone();
    runUntil(45_000);

    assertThat(result).isCompletedExceptionally();
    assertThat(listRunningDownloads()).isEmpty();
  }

  @Test
  void cancellationEndsTheDownloads() {
    startFetch(10);
    runUntil(1_000);

    result.cancel(true);
    channel.runPendingTasks();

    assertThat(listRunningDownloads()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void serverOfARenewedDescriptorIsAsked(boolean isDisconnected) {
    bytesPerStepByServer = server -> server == 0 ? 0 : Integer.MAX_VALUE;
    startFetch(1);
    runUntil(100);
    if (isDisconnected) {
      listRunningDownloads().get(0).end(FailureKind.UNREACHABLE);
    }
    runUntil(4_000);

    renewedDescriptor = createDescriptor(2);
    runUntil(14_000);

    assertThat(result).isCompleted();
  }

  @Test
  void renewalsWithoutANewServerDoNotExtendTheFetch() {
    isRefused = download -> true;

    startFetch(1);
    runUntil(6_000);

    assertThat(renewalCount).isPositive();
    assertThat(result).isCompletedExceptionally();
    assertThat(startMsByDownload).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"1, 2000", "2, 12000"})
  void restartedServerIsAskedAgain(int serverCount, int restartMs) {
    bytesPerStepByServer = server -> server == 0 ? Integer.MAX_VALUE : 0;
    isRefused = download -> download.source.endpoint().port() == 1 && nowMs < restartMs;

    startFetch(serverCount);
    runUntil(restartMs + 11_000);

    assertThat(result).isCompleted();
  }

  @ParameterizedTest
  @CsvSource({"1, 0, 6000", "512, 0, 6000", "2, 100000, 30000"})
  void retriesOfFailingServersEnd(int serverCount, int sentBytes, int endMs) {
    isRefused = download -> download.getReceivedBytes() >= sentBytes;

    startFetch(serverCount);
    runUntil(endMs + serverCount * STEP_MS);

    assertThat(result).isCompletedExceptionally();
  }

  @Test
  void progressingDownloadRequestsNoRenewal() {
    startFetch(1);
    runUntil(10_000);

    assertThat(result).isCompleted();
    assertThat(renewalCount).isZero();
  }

  private static TitleDescriptor createDescriptor(int serverCount) {
    List<ServerAddress> servers =
        IntStream.range(0, serverCount)
            .mapToObj(id -> new ServerAddress(id, createEndpoint(id), MockServers.FINGERPRINT))
            .toList();
    var trackers = new TrackerDirectory(1, List.of(List.of(createEndpoint(0))));
    return new TitleDescriptor(
        "film", TITLE, MANIFEST.getDigest(), trackers, List.of(), servers, "pass");
  }

  private void startFetch(int serverCount) {
    descriptor = createDescriptor(serverCount);
    renewedDescriptor = descriptor;
    channel.freezeTime();
    result =
        new MetadataFetcher<>(
                channel.eventLoop(),
                download -> startMsByDownload.put(download, nowMs),
                MetadataRequest.forManifest(descriptor),
                new MetadataFetcher.Preference(),
                () -> descriptor,
                () -> {
                  renewalCount++;
                  descriptor = renewedDescriptor;
                },
                () -> {})
            .startFetch();
  }

  private static Endpoint createEndpoint(int serverId) {
    return Endpoint.fromAddress(InetAddress.getLoopbackAddress(), serverId + 1);
  }

  private List<Download> listRunningDownloads() {
    return startMsByDownload.keySet().stream().filter(download -> !download.isEnded()).toList();
  }

  private int getServerLimit(Download download) {
    return bytesPerStepByServer.applyAsInt(download.source.endpoint().port() - 1);
  }

  private void runUntil(int endMs) {
    for (; nowMs < endMs && !result.isDone(); nowMs += STEP_MS) {
      listRunningDownloads().stream()
          .filter(isRefused)
          .forEach(download -> download.end(FailureKind.UNREACHABLE));
      List<Download> sending =
          listRunningDownloads().stream()
              .filter(download -> nowMs >= startMsByDownload.get(download) + firstByteMs)
              .filter(download -> getServerLimit(download) > 0)
              .toList();
      for (Download download : sending) {
        int share = downlinkBytesPerMs * STEP_MS / sending.size();
        int length =
            Math.min(download.getRemainingBytes(), Math.min(share, getServerLimit(download)));
        download.appendBytes(
            Unpooled.wrappedBuffer(
                MANIFEST.getEncoding().slice(download.getReceivedBytes(), length)));
        if (download.getRemainingBytes() == 0) {
          download.end(null);
        }
      }
      channel.advanceTimeBy(STEP_MS, TimeUnit.MILLISECONDS);
      channel.runPendingTasks();
    }
    channel.runPendingTasks();
  }

  @Test
  void pauseForARetransmissionDoesNotAskEveryServer() {
    downlinkBytesPerMs = 8;
    startFetch(8);
    runUntil(30_000);

    bytesPerStepByServer = server -> 0;
    runUntil(34_000);

    assertThat(listRunningDownloads()).hasSizeLessThanOrEqualTo(3);
  }
}
