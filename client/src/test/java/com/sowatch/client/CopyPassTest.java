package com.sowatch.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sowatch.protocol.Demand;
import com.sowatch.protocol.Endpoint;
import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.Purpose;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Stamp;
import com.sowatch.protocol.Usage;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.wire.ExchangeJson;
import com.sowatch.source.net.FallbackTransport;
import com.sowatch.source.net.ReplyListener;
import com.sowatch.source.net.UdpSocket;
import com.sowatch.source.runtime.IoThreads;
import com.sun.net.httpserver.HttpServer;
import io.netty.channel.EventLoop;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CopyPassTest extends ViewerFixture implements ReplyListener {
  @Override
  public void onReply(Reply reply) {}

  @Override
  public void onCredentialRejected() {}

  @Test
  @Timeout(60)
  void copiersExchangeUrlHoldsNoAccessPass() throws Exception {
    var anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var requestPath = new CompletableFuture<String>();
    HttpServer listener = HttpServer.create(anyPort, 0);
    resources.<AutoCloseable>push(() -> listener.stop(0));
    listener.createContext("/", request -> requestPath.complete(request.getRequestURI().getPath()));
    listener.start();
    URI url = URI.create("http://" + Endpoint.fromSocketAddress(listener.getAddress()));
    Credential credential = fetchCredential(null).credential();
    AccessPass pass = AccessPass.parse(fetchDescriptor("title", credential).accessPass());
    URI copyUrl = URI.create(ExchangeJson.resolveBaseUrl(url, pass.deriveExchangePass()));
    EventLoop loop = resources.push(new IoThreads(1, 1)).getEventLoops().next();
    var nowMs = new AtomicLong();
    FallbackTransport transport =
        resources.push(
            new FallbackTransport(
                UdpSocket.bind(loop, anyPort, UdpSocket.Capacity.SMALL),
                credential,
                this::getHttpClient,
                () -> nowMs.addAndGet(1_000),
                this));
    var tracker = Endpoint.fromAddress(anyPort.getAddress(), silentTracker.getLocalPort());
    var demand = new Demand(pass.titleId(), 0, 1, 1, 0, false, false);
    var exchange =
        new Exchange(0, 1, 1, Purpose.HEARTBEAT, Stamp.NONE, 1, null, demand, Usage.NONE, 0);

    loop.execute(() -> {
      transport.setUrls(List.of(url));
      transport.setCopyPass(pass);
      for (int i = 0; i < 5; i++) {
        transport.send(tracker, exchange.withCacheRole(null, true));
      }
    });

    assertThat(requestPath.get()).startsWith(copyUrl.getPath()).doesNotContain(pass.toText());
  }
}
