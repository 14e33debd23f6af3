package com.sowatch.client.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.client.MockServers;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.FailureKind;
import com.sowatch.source.runtime.IoThreads;
import com.sun.net.httpserver.HttpServer;
import io.netty.channel.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DownloaderTest {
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
