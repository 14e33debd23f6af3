package com.sowatch.server.account;

import com.nimbusds.jose.jwk.JWKSet;
import com.sowatch.protocol.io.ServiceRequests;
import com.sowatch.protocol.io.Urls;
import com.sowatch.protocol.tls.ClientTls;
import com.sowatch.server.catalogue.StoredCopy;
import com.sowatch.source.net.LogThrottle;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.text.ParseException;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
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

  /** Anyone can request a refresh, with a token that names an unknown key. */
  private static final Duration MIN_REFRESH_SPACING = Duration.ofSeconds(1);

  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_RESPONSE_BYTES = 1 << 20;

  private record StoredKeys(URI url, String jwks) {}

  private final URI url;
  private final HttpClient client;
  private final @Nullable StoredCopy<StoredKeys> file;
  private final Semaphore refreshRequests = new Semaphore(0);
  private final LogThrottle throttle = new LogThrottle();
  private final Thread thread = Thread.ofVirtual().unstarted(this::refreshUntilInterrupted);
  private volatile CountDownLatch nextRefresh = new CountDownLatch(1);
  private volatile JWKSet keys = new JWKSet();
  private volatile boolean isFailing;

  private JwksCache(LoginConfig config, @Nullable Path storedCopy) throws IOException {
    url = config.jwksUrl();
    client =
        HttpClient.newBuilder().sslContext(ClientTls.createContext(config.trustFile())).build();
    file =
        storedCopy == null
            ? null
            : new StoredCopy<>(storedCopy, "sowatch-jwks/1", StoredKeys.class);
    StoredKeys stored = file == null ? null : file.readContent();
    if (stored != null && stored.url.equals(url)) {
      try {
        keys = JWKSet.parse(stored.jwks);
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
    return isFailing;
  }

  /**
   * Fetches the keys again, and returns whether that succeeded. After a failure it returns false at
   * once, so that an outage holds no request.
   */
  boolean refreshKeys() throws InterruptedException {
    CountDownLatch refresh = nextRefresh;
    if (refreshRequests.availablePermits() == 0) {
      refreshRequests.release();
    }
    if (isFailing) {
      return false;
    }
    refresh.await();
    return !isFailing;
  }

  @Override
  public void close() {
    thread.interrupt();
    client.shutdownNow();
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
          isFailing = !tryUpdateKeys();
        } finally {
          refresh.countDown();
        }
        Thread.sleep(MIN_REFRESH_SPACING);
        Duration delay = isFailing ? FETCH_TIMEOUT : REFRESH_INTERVAL;
        var _ = refreshRequests.tryAcquire(delay.toMillis(), TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      isFailing = true;
      nextRefresh.countDown();
    }
  }

  private boolean tryUpdateKeys() throws InterruptedException {
    try {
      JWKSet fetched = JWKSet.parse(fetchDocument()).toPublicJWKSet();
      if (fetched.isEmpty()) {
        throw new IOException("it has no public key");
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
      return true;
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
      return false;
    }
  }

  private String fetchDocument() throws IOException, InterruptedException {
    var future =
        client.sendAsync(
            HttpRequest.newBuilder(url).build(),
            BodyHandlers.limiting(BodyHandlers.ofString(), MAX_RESPONSE_BYTES));
    try {
      HttpResponse<String> response = future.get(FETCH_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
      ClientTls.checkServerCertificate(response);
      if (response.statusCode() != 200) {
        throw new IOException("HTTP status " + response.statusCode());
      }
      return response.body();
    } catch (ExecutionException e) {
      throw new IOException(e.getMessage(), e);
    } catch (TimeoutException e) {
      throw new IOException("timed out after " + FETCH_TIMEOUT.toSeconds() + " s", e);
    } finally {
      future.cancel(true);
    }
  }
}
