package com.sowatch.source.net;

import com.sowatch.protocol.Exchange;
import com.sowatch.protocol.RefusalReason;
import com.sowatch.protocol.Reply;
import com.sowatch.protocol.Timing;
import com.sowatch.protocol.auth.AccessPass;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.io.Urls;
import com.sowatch.protocol.tls.ClientTls;
import com.sowatch.protocol.wire.ExchangeJson;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Posts exchanges to any of several trackers, which forwards them to the shard's leader. Confined
 * to the event loop.
 */
final class HttpsTransport implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpsTransport.class);

  /** Longer than a tracker waits, so that a timeout means that the tracker is unreachable. */
  private static final Duration TIMEOUT = Duration.ofMillis(Timing.REPLY_TIMEOUT_MS + 2_000);

  private static final int MAX_PENDING_COUNT = 16;
  private static final int MAX_BACKOFF_EXPONENT = 6;

  /** After this many responses in a row from no leader, the tracker may be cut off from them. */
  private static final int MAX_LEADERLESS_COUNT = 2;

  private final EventLoop loop;
  private final ReplyListener listener;
  private final Supplier<HttpClient> httpClientFactory;
  private final LongSupplier clockMs;
  private final LogThrottle failureThrottle = new LogThrottle();
  private final Map<Long, CompletableFuture<?>> pendingBySequence = new HashMap<>();
  private @Nullable MultiAddressClient httpClient;
  private List<URI> urls = List.of();

  /** Starts at random, which spreads clients over the URLs. */
  private int urlIndex = ThreadLocalRandom.current().nextInt(1 << 30);

  private int failureCount;
  private int leaderlessCount;
  private long notBeforeMs = Long.MIN_VALUE;

  HttpsTransport(
      EventLoop loop,
      Supplier<HttpClient> httpClientFactory,
      LongSupplier clockMs,
      ReplyListener listener) {
    this.clockMs = clockMs;
    this.loop = loop;
    this.httpClientFactory = httpClientFactory;
    this.listener = listener;
  }

  void setUrls(List<URI> newUrls) {
    newUrls.forEach(ExchangeJson::checkUrl);
    urls = List.copyOf(newUrls);
  }

  /** Returns false if it has no URL, is backing off, or has this exchange or too many pending. */
  boolean trySend(Credential credential, @Nullable AccessPass pass, Exchange exchange) {
    if (urls.isEmpty()
        || clockMs.getAsLong() < notBeforeMs
        || pendingBySequence.size() >= MAX_PENDING_COUNT
        || pendingBySequence.containsKey(exchange.sequence())) {
      return false;
    }
    int attemptIndex = urlIndex;
    URI url = urls.get(urlIndex % urls.size());
    // A proxy may log the URL, so it gets the form of the pass that servers refuse.
    AccessPass exchangePass = pass == null ? null : pass.deriveExchangePass();
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                URI.create(ExchangeJson.resolveBaseUrl(url, exchangePass) + ExchangeJson.PATH))
            .header("Authorization", "Bearer " + credential.toText())
            .header("Content-Type", "application/json");
    if (httpClient == null) {
      // A tracker is silent or refuses under overload too, so only the next exchange moves on.
      httpClient =
          new MultiAddressClient(
              httpClientFactory.get(), TIMEOUT.multipliedBy(2), false, ExchangeJson.MAX_BYTES);
    }
    CompletableFuture<HttpResponse<byte[]>> pending =
        httpClient.sendAsync(request, "POST", ExchangeJson.encodeExchange(exchange));
    pendingBySequence.put(exchange.sequence(), pending);
    // A request's own timeout would not cover the body; cancelling aborts the whole exchange.
    var timer =
        loop.schedule(() -> pending.cancel(true), TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
    var unused =
        pending.whenCompleteAsync(
            (response, error) -> {
              timer.cancel(false);
              if (pendingBySequence.remove(exchange.sequence()) == null) {
                return;
              }
              String failure = error == null ? handleResponse(response) : error.toString();
              if (failure == null) {
                failureCount = 0;
              } else if (attemptIndex == urlIndex) {
                recordFailure(url, failure);
              }
            },
            loop);
    return true;
  }

  @Override
  public void close() {
    List.copyOf(pendingBySequence.values()).forEach(pending -> pending.cancel(true));
    pendingBySequence.clear();
  }

  /** Returns why the response is unusable, or null. */
  private @Nullable String handleResponse(HttpResponse<byte[]> response) {
    try {
      ClientTls.checkServerCertificate(response);
    } catch (IOException e) {
      return e.toString();
    }
    int status = response.statusCode();
    if (status == 401) {
      listener.onCredentialRejected();
    }
    if (status == 504) {
      // It stands for a lost datagram, as when a later exchange has superseded this one.
      recordResponse(false);
      return null;
    }
    if (status != 200) {
      return "status " + status;
    }
    Reply reply;
    try {
      reply = ExchangeJson.decodeReply(response.body());
    } catch (IllegalArgumentException e) {
      return "the body is not a reply";
    }
    RefusalReason reason = reply.refusal() == null ? null : reply.refusal().reason();
    recordResponse(reason != RefusalReason.NOT_LEADER && reason != RefusalReason.NO_QUORUM);
    listener.onReply(reply);
    return null;
  }

  /** Changes the URL without a backoff, since every tracker answers so during an election. */
  private void recordResponse(boolean isFromLeader) {
    leaderlessCount = isFromLeader ? 0 : leaderlessCount + 1;
    if (leaderlessCount == MAX_LEADERLESS_COUNT) {
      leaderlessCount = 0;
      urlIndex++;
    }
  }

  /**
   * Backs off once every URL has failed. Clients then mostly use UDP during an outage, so that its
   * end does not bring a TLS handshake from each of them.
   */
  private void recordFailure(URI url, String failure) {
    urlIndex++;
    int exponent = Math.min(++failureCount - urls.size(), MAX_BACKOFF_EXPONENT);
    if (exponent >= 0) {
      int backoffMs = ThreadLocalRandom.current().nextInt(250, 750) << exponent;
      notBeforeMs = clockMs.getAsLong() + backoffMs;
    }
    if (failureThrottle.tryAcquire()) {
      LOGGER.warn(
          "An exchange with {} failed: {}", Urls.formatOrigin(url), Urls.redactUrls(failure));
    }
  }
}
