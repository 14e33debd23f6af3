package com.sowatch.client.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.source.runtime.IoThreads;
import com.sun.net.httpserver.HttpServer;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DownloaderTest {
  @ParameterizedTest
  @CsvSource({"503, true", "429, false", "403, false"})
  void onlyABusyServerInvitesARetry(int status, boolean isRetryExpected) throws Exception {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", exchange -> exchange.sendResponseHeaders(status, -1));
    server.start();
    try (var threads = new IoThreads(1, 1)) {
      var failure = new CompletableFuture<FailureKind>();
      Endpoint source = Endpoint.fromSocketAddress(server.getAddress());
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
