package com.sowatch.client.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sowatch.client.MockServers;
import com.sowatch.protocol.Endpoint;
import com.sowatch.source.runtime.IoThreads;
import com.sun.net.httpserver.HttpServer;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class IncompleteRecordTest {
  private static final int RECORD_BYTES = 16_384;

  /** Covers the handshake, the session tickets and the headers, but not the body's first record. */
  private static final int RELAYED_BYTES = 7_000;

  @Test
  void bytesOfAnIncompleteTlsRecordAreProgress() throws Exception {
    HttpServer server = MockServers.createServer();
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, RECORD_BYTES);
          exchange.getResponseBody().write(new byte[RECORD_BYTES]);
          exchange.close();
        });
    server.start();
    ExecutorService executor = Executors.newCachedThreadPool();
    try (var threads = new IoThreads(1, 1);
        var relay = new ServerSocket(0, 1, InetAddress.getLoopbackAddress());
        var serverSide =
            new Socket(server.getAddress().getAddress(), server.getAddress().getPort())) {
      var endpoint = Endpoint.fromSocketAddress((InetSocketAddress) relay.getLocalSocketAddress());
      var source = new SourceAddress(endpoint, MockServers.FINGERPRINT);
      var download = new Download(source, "/", "pass", 0, RECORD_BYTES, _ -> {});
      EventLoop eventLoop = threads.getEventLoops().next();
      eventLoop.execute(() -> new Downloader(eventLoop, null).startDownload(download));

      try (Socket clientSide = relay.accept()) {
        var _ =
            executor.submit(
                () -> clientSide.getInputStream().transferTo(serverSide.getOutputStream()));
        for (int count = 0; count < RELAYED_BYTES; count++) {
          clientSide.getOutputStream().write(serverSide.getInputStream().read());
        }

        await().until(() -> eventLoop.submit(download::getProgressBytes).get() > 0);
        assertThat(eventLoop.submit(download::getReceivedBytes).get()).isZero();
      }
    } finally {
      executor.shutdownNow();
      server.stop(0);
    }
  }
}
