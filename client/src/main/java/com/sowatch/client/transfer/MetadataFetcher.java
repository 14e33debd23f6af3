package com.sowatch.client.transfer;

import com.sowatch.client.logic.RequestPace;
import com.sowatch.protocol.FailureKind;
import com.sowatch.protocol.Numbers;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.content.TitleDescriptor;
import com.sowatch.source.http.PieceProtocol;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a manifest or a part of a tree from the descriptor's servers, of which the metadata URL of a
 * title with origins is the last. It asks one more server at every failure, at a rising rate while
 * all are silent, and at a falling rate while bytes arrive, in case another is faster. Downloads
 * share the downlink, so those that cannot finish first are cancelled. A descriptor may lack a live
 * server, so it is renewed while none of its servers delivers.
 */
public final class MetadataFetcher<T> {
  /** Remembers the server that delivered last, so that later fetches do not wait for a dead one. */
  public static final class Preference {
    private @Nullable ServerAddress server;

    public @Nullable ServerAddress getServer() {
      return server;
    }
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataFetcher.class);

  /** Counts from the request to the last server, and from the last progress. */
  private static final int TIMEOUT_MS = 20_000;

  /** Fewer bytes are not progress, so that a trickling server still times out. */
  private static final int MIN_PROGRESS_BYTES = 8_192;

  /** A slow link pauses for seconds after a loss, and more requests would only cause the next. */
  private static final int STALL_MS = 6_000;

  /** After this much of a pause, a cancelled server is asked as soon as a new one would be. */
  private static final int PAUSE_MS = 2_000;

  /** An ordinary download has begun by then, and causes no request to the account service. */
  private static final int RENEWAL_DELAY_MS = 2_000;

  /** The time for two renewals after the last failure, since the first may come from a cache. */
  private static final int RENEWAL_TIMEOUT_MS = 5_000;

  /** A failed server may be restarting, or may accept the next access pass. */
  private static final int RETRY_DELAY_MS = 2_000;

  private static final int RATE_WINDOW_MS = 500;
  private static final int MAX_COMPARISON_SPACING_MS = 4_000;
  private static final int REPEAT_SPACING_MS = 8_000;

  private record Retry(ServerAddress server, long dueMs) {}

  private final EventLoop eventLoop;
  private final Consumer<Download> downloader;
  private final Supplier<TitleDescriptor> descriptorSupplier;
  private final Runnable renewalRequester;
  private final Runnable refusalListener;
  private final MetadataRequest<T> request;
  private final Preference preference;
  private final Set<ServerAddress> knownServers = new HashSet<>();
  private final Queue<ServerAddress> unaskedServers = new ArrayDeque<>();

  /** Asked again after the others, since the download that was ahead may slow down or fail. */
  private final Queue<ServerAddress> cancelledServers = new ArrayDeque<>();

  /** Retries run while the fetch waits anyway. Until one receives bytes, it extends no timeout. */
  private final Queue<Retry> retries = new ArrayDeque<>();

  /** Those that have failed after some bytes. Retrying them twice could go on for ever. */
  private final Set<ServerAddress> disconnectedServers = new HashSet<>();

  private final List<Attempt> attempts = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private final long startMs;
  private TitleDescriptor descriptor;
  private @Nullable Future<?> timer;
  private int requestCount;
  private int comparisonSpacingMs = RequestPace.MAX_SPACING_MS;
  private long uncountedBytes;
  private long lastRequestMs;
  private long timeoutStartMs;
  private long lastFailureMs;
  private long lastProgressMs = Long.MIN_VALUE;
  private long windowEndMs = Long.MIN_VALUE;

  /**
   * Creates a fetcher. None of the callbacks may block.
   *
   * @param downloader starts a download, as {@link Downloader#startDownload} does
   * @param descriptorSupplier returns the latest descriptor, always of the same title
   * @param renewalRequester asks for a newer descriptor, and must limit the rate of requests
   * @param refusalListener runs when a server has answered, but not with the resource
   */
  public MetadataFetcher(
      EventLoop eventLoop,
      Consumer<Download> downloader,
      MetadataRequest<T> request,
      Preference preference,
      Supplier<TitleDescriptor> descriptorSupplier,
      Runnable renewalRequester,
      Runnable refusalListener) {
    this.request = request;
    this.preference = preference;
    this.refusalListener = refusalListener;
    this.eventLoop = eventLoop;
    this.downloader = downloader;
    this.descriptorSupplier = descriptorSupplier;
    this.renewalRequester = renewalRequester;
    descriptor = descriptorSupplier.get();
    startMs = readClockMs();
    lastFailureMs = startMs;
  }

  /** Callable on any thread. Completing or cancelling the result ends the downloads. */
  public CompletableFuture<T> startFetch() {
    eventLoop.execute(() -> pollDownloads(true));
    var unused =
        result.whenCompleteAsync(
            (ignoredValue, ignoredError) -> {
              cancelTimer();
              attempts.forEach(attempt -> attempt.download.cancel());
            },
            eventLoop);
    return result;
  }

  private void pollDownloads(boolean isRequestDue) {
    if (result.isDone()) {
      return;
    }
    long nowMs = readClockMs();
    measureProgress(nowMs);
    boolean isReceiving = isReceiving(nowMs);
    refreshServers(isReceiving, nowMs);
    attempts.forEach(attempt -> attempt.retryIfSilent(nowMs));
    Queue<ServerAddress> candidates = unaskedServers.isEmpty() ? cancelledServers : unaskedServers;
    if (candidates.isEmpty()) {
      long deadlineMs =
          attempts.stream().allMatch(Attempt::isUnansweredRetry)
              ? lastFailureMs + RENEWAL_TIMEOUT_MS
              : Math.max(timeoutStartMs, lastProgressMs) + TIMEOUT_MS;
      if (nowMs >= deadlineMs) {
        fail();
        return;
      }
      if (nowMs >= computeNextRetryMs(isReceiving)) {
        startAttempt(new Attempt(retries.remove().server(), true), nowMs);
      }
    } else if ((isRequestDue && !isReceiving) || nowMs >= computeNextRequestMs(isReceiving)) {
      if (isReceiving) {
        comparisonSpacingMs = Math.min(2 * comparisonSpacingMs, MAX_COMPARISON_SPACING_MS);
      }
      timeoutStartMs = nowMs;
      startAttempt(new Attempt(candidates.remove(), false), nowMs);
    }
    long nextMs =
        Math.min(
            windowEndMs,
            candidates.isEmpty()
                ? computeNextRetryMs(isReceiving)
                : computeNextRequestMs(isReceiving));
    cancelTimer();
    timer = eventLoop.schedule(() -> pollDownloads(false), nextMs - nowMs, TimeUnit.MILLISECONDS);
  }

  private void startAttempt(Attempt attempt, long nowMs) {
    lastRequestMs = nowMs;
    requestCount++;
    attempts.add(attempt);
    LOGGER.debug("Asking {} for the {}", attempt.server.endpoint(), request.name());
    downloader.accept(attempt.download);
  }

  private long computeNextRetryMs(boolean isReceiving) {
    return isReceiving || retries.isEmpty()
        ? Long.MAX_VALUE
        : Math.max(retries.element().dueMs(), computeNextRequestMs(false));
  }

  private long readClockMs() {
    return TimeUnit.NANOSECONDS.toMillis(eventLoop.ticker().nanoTime());
  }

  private void refreshServers(boolean isReceiving, long nowMs) {
    descriptor = descriptorSupplier.get();
    if (unaskedServers.isEmpty()) {
      Stream.concat(
              descriptor.servers().stream(),
              Stream.ofNullable(descriptor.origins())
                  .map(ignored -> OriginConnections.METADATA_SERVICE))
          .sorted(Comparator.comparing(server -> !server.equals(preference.server)))
          .filter(knownServers::add)
          .forEach(unaskedServers::add);
    }
    if (unaskedServers.isEmpty() && !isReceiving && nowMs >= startMs + RENEWAL_DELAY_MS) {
      renewalRequester.run();
    }
  }

  private boolean isReceiving(long nowMs) {
    return nowMs < lastProgressMs + STALL_MS && attempts.stream().anyMatch(Attempt::hasBegun);
  }

  private long computeNextRequestMs(boolean isReceiving) {
    if (!isReceiving) {
      return lastRequestMs + RequestPace.computeSpacingMs(Math.max(1, requestCount));
    }
    int repeatSpacingMs =
        Numbers.clamp(
            lastProgressMs + PAUSE_MS - lastRequestMs,
            MAX_COMPARISON_SPACING_MS,
            REPEAT_SPACING_MS);
    return lastRequestMs + (unaskedServers.isEmpty() ? repeatSpacingMs : comparisonSpacingMs);
  }

  private void measureProgress(long nowMs) {
    for (Attempt attempt : attempts) {
      uncountedBytes += attempt.countNewBytes();
    }
    if (uncountedBytes >= MIN_PROGRESS_BYTES) {
      uncountedBytes = 0;
      lastProgressMs = nowMs;
    }
    if (nowMs < windowEndMs) {
      return;
    }
    windowEndMs = nowMs + RATE_WINDOW_MS;
    for (Attempt attempt : List.copyOf(attempts)) {
      if (isReceiving(nowMs) && attempts.stream().anyMatch(attempt::isOutrunBy)) {
        attempt.download.cancel();
        attempts.remove(attempt);
        cancelledServers.add(attempt.server);
      }
    }
    attempts.forEach(attempt -> attempt.windowStartBytes = attempt.progressBytes);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
    }
  }

  private void onDownloadEnded(Attempt attempt, @Nullable FailureKind failure) {
    String cause = String.valueOf(failure == null ? FailureKind.CORRUPT : failure);
    try {
      if (failure == null) {
        T value = request.decoder().apply(attempt.download);
        LOGGER.debug("Got {} bytes of the {}", attempt.download.getReceivedBytes(), request.name());
        preference.server = attempt.server;
        result.complete(value);
        return;
      }
    } catch (IllegalArgumentException e) {
      cause = String.valueOf(e.getMessage());
    }
    attempts.remove(attempt);
    if (failure != FailureKind.UNREACHABLE) {
      refusalListener.run();
    }
    long nowMs = readClockMs();
    if (!attempt.isUnansweredRetry()) {
      lastFailureMs = nowMs;
      failures.add(
          Objects.requireNonNullElse(
              attempt.download.error, attempt.server.endpoint() + " " + cause));
    }
    if (failure != null
        && (attempt.download.getProgressBytes() == 0 || disconnectedServers.add(attempt.server))) {
      retries.add(new Retry(attempt.server, nowMs + RETRY_DELAY_MS));
    }
    pollDownloads(true);
  }

  private void fail() {
    result.completeExceptionally(
        new IOException(
            "none of the %d servers of title %d supplied its %s; %d timed out; failures: %s"
                .formatted(
                    knownServers.size(),
                    descriptor.title().id(),
                    request.name(),
                    attempts.size(),
                    failures)));
  }

  /** A running download from one server. */
  private final class Attempt {
    final ServerAddress server;
    final boolean isRetry;
    final Download download;
    int progressBytes;
    int windowStartBytes;
    private long silenceEndMs = readClockMs() + RETRY_DELAY_MS;

    Attempt(ServerAddress server, boolean isRetry) {
      this.isRetry = isRetry;
      this.server = server;
      download =
          new Download(
              new SourceAddress(server.endpoint(), server.keyFingerprint()),
              request.path(),
              PieceProtocol.PASS_PREFIX + descriptor.accessPass(),
              0,
              request.length(),
              failure -> onDownloadEnded(this, failure));
      request.configurer().accept(download);
    }

    /** Repeats a request once, beside itself, if its reused connection may be dead. */
    void retryIfSilent(long nowMs) {
      if (nowMs >= silenceEndMs && download.isConnectionReused && !hasBegun()) {
        silenceEndMs = Long.MAX_VALUE;
        retries.add(new Retry(server, nowMs));
      }
    }

    boolean isUnansweredRetry() {
      return isRetry && download.getProgressBytes() == 0;
    }

    boolean hasBegun() {
      return progressBytes > 0;
    }

    int countNewBytes() {
      int newBytes = Math.max(0, download.getProgressBytes() - progressBytes);
      progressBytes += newBytes;
      return newBytes;
    }

    /** The download with the most bytes is never outrun, so no cancellation loses progress. */
    boolean isOutrunBy(Attempt other) {
      return windowStartBytes > 0
          && other.progressBytes >= progressBytes
          && other != this
          && other.progressBytes > other.windowStartBytes
          && other.estimateRemainingWindows() <= estimateRemainingWindows();
    }

    private double estimateRemainingWindows() {
      return download.getRemainingBytes() / (double) (progressBytes - windowStartBytes);
    }
  }
}
