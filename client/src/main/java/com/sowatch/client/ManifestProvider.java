package com.sowatch.client;

import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.transfer.Downloader;
import com.sowatch.client.transfer.ManifestFetcher;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Supplies verified manifests. Thread-safe; it blocks, so never call it on the event loop. */
final class ManifestProvider {
  private final EventLoop eventLoop;
  private final Downloader downloader;
  private final PieceCache cache;
  private final CacheWriter cacheWriter;
  private final Map<ManifestFetcher, CompletableFuture<Manifest>> runningFetches =
      new ConcurrentHashMap<>();
  private volatile boolean areFetchesAborted;

  ManifestProvider(
      EventLoop eventLoop, Downloader downloader, PieceCache cache, CacheWriter cacheWriter) {
    this.eventLoop = eventLoop;
    this.downloader = downloader;
    this.cache = cache;
    this.cacheWriter = cacheWriter;
  }

  /** Returns the descriptor's manifest from the cache, or fetches and stores it. */
  Manifest loadManifest(TitleDescriptor descriptor) throws IOException {
    return loadManifest(() -> descriptor, () -> {}, new CompletableFuture<>());
  }

  /** Starts the renewals of {@code grant}, and also asks the servers of its later descriptors. */
  Manifest loadManifest(TitleGrant grant) throws IOException {
    var denial = new CompletableFuture<Boolean>();
    grant.startRenewals(() -> {}, () -> denial.complete(true));
    try {
      return loadManifest(grant::getDescriptor, grant::requestUrgentRenewal, denial);
    } catch (IOException e) {
      grant.checkAccess();
      throw e;
    }
  }

  private Manifest loadManifest(
      Supplier<TitleDescriptor> descriptorSupplier,
      Runnable renewalRequester,
      CompletableFuture<?> denial)
      throws IOException {
    TitleDescriptor descriptor = descriptorSupplier.get();
    int titleId = descriptor.title().id();
    Manifest cached = cache.findManifest(titleId);
    if (cached != null && descriptor.matchesManifest(cached)) {
      return cached;
    }
    var fetcher =
        new ManifestFetcher(
            eventLoop, downloader::startDownload, descriptorSupplier, renewalRequester);
    CompletableFuture<Manifest> fetch = fetcher.fetchManifest();
    runningFetches.put(fetcher, fetch);
    var unused = denial.thenRun(() -> fetch.completeExceptionally(new ClosedChannelException()));
    try {
      if (areFetchesAborted) {
        throw new ClosedChannelException();
      }
      // The fetcher times out by itself, unless bytes keep arriving.
      Futures.awaitResult(fetch, Duration.ofMillis(Long.MAX_VALUE));
    } finally {
      fetch.cancel(true);
      runningFetches.remove(fetcher);
    }
    return Futures.awaitResult(
        fetch.thenComposeAsync(
            manifest -> cacheWriter.replaceManifest(titleId, manifest), eventLoop),
        Duration.ofMinutes(1));
  }

  /** Makes running and later downloads of {@link #loadManifest} throw. */
  void abortFetches() {
    areFetchesAborted = true;
    runningFetches
        .values()
        .forEach(fetch -> fetch.completeExceptionally(new ClosedChannelException()));
  }
}
