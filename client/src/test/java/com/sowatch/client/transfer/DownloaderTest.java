package com.sowatch.client.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.MockServers;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.source.runtime.IoThreads;
import com.sun.net.httpserver.HttpServer;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DownloaderTest {
  @Test
  void downloadEndsWithItsLastByteEvenIfTheStreamDoesNot() {
    var stream = new EmbeddedChannel();
    var reader = new ResponseReader(stream);
    stream.pipeline().addLast(reader);
    var failure = new CompletableFuture<FailureKind>();
    var source = new SourceAddress(Endpoint.parse("127.0.0.1:1"), MockServers.FINGERPRINT);
    reader.sendRequest(new Download(source, "/", "pass", 0, 3, failure::complete));
    var response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    HttpUtil.setContentLength(response, 3);

    stream.writeInbound(response, new DefaultHttpContent(Unpooled.wrappedBuffer(new byte[3])));

    assertThat(failure).isCompletedWithValue(null);
  }

  @Test
  void chunksOfOneTlsRecordGiveNoArrivalRate() {
    var source = new SourceAddress(Endpoint.parse("127.0.0.1:1"), MockServers.FINGERPRINT);
    var download = new Download(source, "/", "pass", 0, 65_536, _ -> {});

    download.appendBytes(Unpooled.wrappedBuffer(new byte[1_000]));
    download.appendBytes(Unpooled.wrappedBuffer(new byte[15_384]));
    assertThat(download.getArrivalBytesPerMs()).isZero();

    download.appendBytes(Unpooled.wrappedBuffer(new byte[16_384]));
    assertThat(download.getArrivalBytesPerMs()).isPositive();
  }

  @Test
  void parallelDownloadsKeepTheirConnections() throws Exception {
    Set<InetSocketAddress> clientAddresses = ConcurrentHashMap.newKeySet();
    HttpServer server = MockServers.createServer();
    server.createContext(
        "/",
        exchange -> {
          clientAddresses.add(exchange.getRemoteAddress());
          exchange.sendResponseHeaders(200, 1);
          exchange.getResponseBody().write(0);
          exchange.close();
        });
    server.start();
    try (var threads = new IoThreads(1, 1)) {
      var source =
          new SourceAddress(
              Endpoint.fromSocketAddress(server.getAddress()), MockServers.FINGERPRINT);
      EventLoop eventLoop = threads.getEventLoops().next();
      var downloader = new Downloader(eventLoop, null);

      for (int round = 0; round < 2; round++) {
        var endedCount = new CountDownLatch(3);
        eventLoop.execute(() -> {
          for (int i = 0; i < 3; i++) {
            downloader.startDownload(
                new Download(source, "/", "pass", 0, 1, _ -> endedCount.countDown()));
          }
        });
        assertThat(endedCount.await(30, TimeUnit.SECONDS)).isTrue();
      }

      assertThat(clientAddresses).hasSize(3);
    } finally {
      server.stop(0);
    }
  }

  @Test
  void silentReusedConnectionClosesTheIdleOnes() throws Exception {
    HttpServer server = MockServers.createServer();
    server.createContext("/silent", _ -> {});
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 1);
          exchange.getResponseBody().write(0);
          exchange.close();
        });
    server.start();
    try (var threads = new IoThreads(1, 1)) {
      var source =
          new SourceAddress(
              Endpoint.fromSocketAddress(server.getAddress()), MockServers.FINGERPRINT);
      EventLoop eventLoop = threads.getEventLoops().next();
      var downloader = new Downloader(eventLoop, null);
      var endedCount = new CountDownLatch(3);
      List<Download> downloads =
          Stream.generate(
                  () -> new Download(source, "/", "pass", 0, 1, _ -> endedCount.countDown()))
              .limit(3)
              .toList();
      eventLoop.execute(() -> downloads.forEach(downloader::startDownload));
      assertThat(endedCount.await(30, TimeUnit.SECONDS)).isTrue();

      eventLoop.execute(
          () -> downloader.startDownload(new Download(source, "/silent", "pass", 0, 1, _ -> {})));

      await()
          .atMost(15, TimeUnit.SECONDS)
          .until(() -> downloads.stream().filter(Download::isConnected).count() == 1);
    } finally {
      server.stop(0);
    }
  }

  @ParameterizedTest
  @CsvSource({"503, true", "429, false", "403, false"})
  void onlyABusyServerInvitesARetry(int status, boolean isRetryExpected) throws Exception {
    HttpServer server = MockServers.createServer();
    server.createContext("/", exchange -> exchange.sendResponseHeaders(status, -1));
    server.start();
    try (var threads = new IoThreads(1, 1)) {
      var failure = new CompletableFuture<FailureKind>();
      var source =
          new SourceAddress(
              Endpoint.fromSocketAddress(server.getAddress()), MockServers.FINGERPRINT);
      var download = new Download(source, "/", "pass", 0, 1, failure::complete);
      EventLoop eventLoop = threads.getEventLoops().next();

      eventLoop.execute(() -> new Downloader(eventLoop, null).startDownload(download));

      assertThat(failure.get(30, TimeUnit.SECONDS)).isEqualTo(FailureKind.REFUSED);
      assertThat(download.isRetryInvited()).isEqualTo(isRetryExpected);
    } finally {
      server.stop(0);
    }
  }
}
