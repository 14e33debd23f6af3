package com.sowatch.server.account;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.util.JSONObjectUtils;
import com.sowatch.protocol.io.Json;
import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.protocol.io.Urls;
import com.sowatch.protocol.tls.ClientTls;
import com.sowatch.server.account.JwksSchedule.Outcome;
import com.sowatch.server.catalogue.StoredCopy;
import com.sowatch.source.net.LogThrottle;
import com.sowatch.source.runtime.MonotonicClock;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The identity provider's public keys. Unlike the library's cache, it keeps them across a restart,
 * tells whether the provider is down, and delays no request with a known key. Thread-safe.
 */
final class JwksCache implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(JwksCache.class);
  private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(60);
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_RESPONSE_BYTES = 1 << 20;

  private record StoredKeys(URI url, String jwks) {}

  private final URI url;
  private final SSLContext tlsContext;
  private final @Nullable StoredCopy<StoredKeys> file;
  private final Semaphore refreshRequests = new Semaphore(0);
  private final LogThrottle throttle = new LogThrottle();
  private final Thread thread = Thread.ofVirtual().unstarted(this::refreshUntilInterrupted);
  private final CountDownLatch firstRefresh = new CountDownLatch(1);
  private volatile CountDownLatch nextRefresh = firstRefresh;
  private volatile JWKSet keys = new JWKSet();
  private final JwksSchedule schedule = new JwksSchedule(MonotonicClock.readMs());

  // Owned by the fetching thread.
  private @Nullable HttpClient client;

  private JwksCache(LoginConfig config, @Nullable Path storedCopy) throws IOException {
    url = config.jwksUrl();
    tlsContext = ClientTls.createContext(config.trustFile());
    file =
        storedCopy == null
            ? null
            : new StoredCopy<>(storedCopy, "sowatch-jwks/1", StoredKeys.class);
    StoredKeys stored = file == null ? null : file.readContent();
    if (stored != null && stored.url.equals(url)) {
      try {
        keys = parseKeys(stored.jwks);
      } catch (ParseException e) {
        LOGGER.warn("Ignoring {}: {}", storedCopy, e.getMessage());
      }
    }
  }

  static JwksCache start(LoginConfig config, @Nullable Path storedCopy) throws IOException {
    var cache = new JwksCache(config, storedCopy);
    cache.thread.start();
    return cache;
  }

  JWKSet getKeys() {
    return keys;
  }

  /** Returns whether the latest fetch failed. */
  boolean isFailing() {
    return schedule.getOutcome() != Outcome.FETCHED;
  }

  /** Returns whether the provider is down, by a recent fetch. */
  boolean detectOutage() throws InterruptedException {
    firstRefresh.await();
    if (schedule.isOutcomeStale(MonotonicClock.readMs())) {
      refreshKeys();
    }
    return schedule.getOutcome() == Outcome.OUTAGE;
  }

  /**
   * Fetches the keys again, and returns whether that succeeded. After a failure it returns false at
   * once, so that an outage holds no request. While forged tokens have emptied the schedule's
   * bucket, it returns true at once.
   */
  boolean refreshKeys() throws InterruptedException {
    CountDownLatch refresh = nextRefresh;
    if (refreshRequests.availablePermits() == 0) {
      refreshRequests.release();
    }
    if (isFailing()) {
      return false;
    }
    if (schedule.getNextFetchMs() - MonotonicClock.readMs() <= JwksSchedule.THROTTLED_SPACING_MS) {
      refresh.await();
    }
    return !isFailing();
  }

  @Override
  public void close() {
    thread.interrupt();
    if (file != null) {
      file.flushContent();
    }
  }

  private void refreshUntilInterrupted() {
    try {
      while (true) {
        // A caller that gets the new latch requests its refresh after this.
        refreshRequests.drainPermits();
        CountDownLatch refresh = nextRefresh;
        nextRefresh = new CountDownLatch(1);
        try {
          updateKeys();
        } finally {
          refresh.countDown();
        }
        long spacingMs = Math.max(0, schedule.getNextFetchMs() - MonotonicClock.readMs());
        Thread.sleep(spacingMs);
        if (!isFailing()) {
          var _ =
              refreshRequests.tryAcquire(
                  REFRESH_INTERVAL.toMillis() - spacingMs, TimeUnit.MILLISECONDS);
        }
      }
    } catch (InterruptedException e) {
      schedule.recordRateLimit(0, MonotonicClock.readMs()); // No caller waits again.
      nextRefresh.countDown();
      if (client != null) {
        client.shutdownNow();
      }
    }
  }

  private void updateKeys() throws InterruptedException {
    Duration retryDelay = null;
    try {
      HttpResponse<String> response = fetchDocument();
      if (response.statusCode() != 200) {
        if (response.statusCode() == 429) {
          retryDelay = readRetryDelay(response);
        }
        throw new IOException("HTTP status " + response.statusCode());
      }
      storeKeys(parseKeys(response.body()));
      schedule.recordSuccess(MonotonicClock.readMs());
    } catch (IOException | ParseException | RuntimeException e) {
      if (!thread.isInterrupted() && throttle.tryAcquire()) {
        LOGGER.warn(
            "Cannot fetch the JWKS from {}; using {} known keys: {}",
            Urls.formatOrigin(url),
            keys.size(),
            e instanceof IOException failure
                ? ServiceRequests.describeFailure(failure)
                : e.getMessage());
      }
      if (retryDelay == null) {
        schedule.recordFailure(MonotonicClock.readMs());
      } else {
        schedule.recordRateLimit(retryDelay.toMillis(), MonotonicClock.readMs());
      }
    }
  }

  private void storeKeys(JWKSet fetched) {
    if (fetched.isEmpty() && throttle.tryAcquire()) {
      LOGGER.warn("The JWKS of {} has no usable key, so all logins fail", Urls.formatOrigin(url));
    }
    if (!fetched.equals(keys)) {
      keys = fetched;
      if (file != null) {
        file.setPendingContent(new StoredKeys(url, fetched.toString()));
      }
    }
    if (file != null) {
      file.startFlush();
    }
  }

  /** Skips unusable keys, as RFC 7517 section 5 says. The library would refuse the whole set. */
  private static JWKSet parseKeys(String document) throws ParseException {
    List<Object> members = JSONObjectUtils.getJSONArray(JSONObjectUtils.parse(document), "keys");
    if (members == null) {
      throw new ParseException("the member keys is missing", 0);
    }
    List<JWK> parsedKeys = new ArrayList<>();
    for (Object member : members) {
      try {
        parsedKeys.add(JWK.parse(Json.toText(member)));
      } catch (ParseException | RuntimeException e) {
        LOGGER.debug("Ignoring a key of the JWKS: {}", e.getMessage());
      }
    }
    return new JWKSet(parsedKeys).toPublicJWKSet();
  }

  /** A date in {@code Retry-After} counts as the longest delay. */
  private static Duration readRetryDelay(HttpResponse<?> response) {
    Long seconds = Longs.tryParse(response.headers().firstValue("Retry-After").orElse("0"));
    return seconds == null
        ? REFRESH_INTERVAL
        : Comparators.min(Duration.ofSeconds(seconds), REFRESH_INTERVAL);
  }

  /** A silent HTTP/2 connection outlives its timeouts, so only a new one's failure counts. */
  private HttpResponse<String> fetchDocument() throws IOException, InterruptedException {
    HttpClient previous = client;
    if (previous != null) {
      try {
        return sendRequest(previous);
      } catch (IOException e) {
        LOGGER.debug("Fetching the JWKS again on a new connection", e);
      }
    }
    return sendRequest(
        HttpClient.newBuilder()
            .sslContext(tlsContext)
            .followRedirects(
                url.getScheme().equals("https")
                    ? HttpClient.Redirect.NORMAL
                    : HttpClient.Redirect.NEVER)
            .build());
  }

  /** Keeps {@code sender} as {@link #client} only if it gets a response. */
  private HttpResponse<String> sendRequest(HttpClient sender)
      throws IOException, InterruptedException {
    client = null;
    try {
      HttpResponse<String> response =
          sender
              .sendAsync(
                  HttpRequest.newBuilder(url).build(),
                  BodyHandlers.limiting(BodyHandlers.ofString(), MAX_RESPONSE_BYTES))
              .get(FETCH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      ClientTls.checkServerCertificate(response);
      client = sender;
      return response;
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    } catch (TimeoutException e) {
      throw new IOException("timed out after " + FETCH_TIMEOUT.toSeconds() + " s", e);
    } finally {
      if (client == null) {
        sender.shutdownNow();
      }
    }
  }
}
