package com.sowatch.client;

import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.transfer.Downloader;
import com.sowatch.client.transfer.MetadataFetcher;
import com.sowatch.client.transfer.MetadataRequest;
import com.sowatch.client.transfer.OriginConnections;
import com.sowatch.client.transfer.SourceAddress;
import com.sowatch.protocol.ServerAddress;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleDescriptor;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Supplies verified manifests and parts of trees, for all of a viewer's titles. Thread-safe. */
@SuppressWarnings("UndefinedEquals") // runningFetches compares futures by identity.
final class MetadataProvider {
  /** A fetch times out by itself, unless bytes keep arriving. */
  static final Duration NO_TIMEOUT = Duration.ofMillis(Long.MAX_VALUE);

  final EventLoop eventLoop;
  final OriginConnections origins;
  private final Downloader downloader;
  private final PieceCache cache;
  private final CacheReader cacheReader;
  private final CacheWriter cacheWriter;
  private final Set<CompletableFuture<?>> runningFetches = ConcurrentHashMap.newKeySet();
  private final MetadataFetcher.Preference preference = new MetadataFetcher.Preference();
  private volatile boolean areFetchesAborted;

  MetadataProvider(
      EventLoop eventLoop,
      Downloader downloader,
      OriginConnections origins,
      PieceCache cache,
      CacheReader cacheReader,
      CacheWriter cacheWriter) {
    this.origins = origins;
    this.eventLoop = eventLoop;
    this.downloader = downloader;
    this.cache = cache;
    this.cacheReader = cacheReader;
    this.cacheWriter = cacheWriter;
  }

  /** Returns the descriptor's manifest from the cache, or fetches and stores it. It blocks. */
  Manifest loadManifest(TitleDescriptor descriptor) throws IOException {
    Manifest cached = findCachedManifest(descriptor);
    if (cached != null) {
      return cached;
    }
    CompletableFuture<Manifest> fetch =
        startFetch(MetadataRequest.forManifest(descriptor), () -> descriptor, () -> {}, () -> {});
    return Futures.awaitResult(
        storeManifest(descriptor, Futures.awaitResult(fetch, NO_TIMEOUT)), Duration.ofMinutes(1));
  }

  /** It blocks. */
  @Nullable Manifest findCachedManifest(TitleDescriptor descriptor) {
    Manifest cached = cacheReader.findManifest(descriptor.title().id());
    return cached != null && descriptor.matchesManifest(cached) ? cached : null;
  }

  /** It can be true without a cached manifest, if that file has been damaged since the start. */
  boolean isTitleCached(TitleDescriptor descriptor) {
    return descriptor.manifestDigest().equals(cache.findDigest(descriptor.title().id()));
  }

  CompletableFuture<Manifest> storeManifest(TitleDescriptor descriptor, Manifest manifest) {
    return CompletableFuture.completedFuture(manifest)
        .thenComposeAsync(
            ignored -> cacheWriter.replaceManifest(descriptor.title().id(), manifest), eventLoop);
  }

  /** See {@link MetadataFetcher}. Completing or cancelling the result ends the downloads. */
  <T> CompletableFuture<T> startFetch(
      MetadataRequest<T> request,
      Supplier<TitleDescriptor> descriptorSupplier,
      Runnable renewalRequester,
      Runnable refusalListener) {
    if (areFetchesAborted) {
      return CompletableFuture.failedFuture(new ClosedChannelException());
    }
    CompletableFuture<T> fetch =
        new MetadataFetcher<>(
                eventLoop,
                download -> {
                  if (OriginConnections.isForMetadataService(download)) {
                    origins.startMetadataDownload(download, descriptorSupplier.get());
                  } else {
                    downloader.startDownload(download);
                  }
                },
                request,
                preference,
                descriptorSupplier,
                renewalRequester,
                refusalListener)
            .startFetch();
    runningFetches.add(fetch);
    var unused = fetch.whenComplete((ignoredValue, ignoredError) -> runningFetches.remove(fetch));
    if (areFetchesAborted) {
      abortFetches();
    }
    return fetch;
  }

  /** Opens further connections to the server that delivered last. Call it on the event loop. */
  void openSpareConnections(int count) {
    ServerAddress server = preference.getServer();
    if (server != null) {
      downloader.openSpareConnections(
          new SourceAddress(server.endpoint(), server.keyFingerprint()), count);
    }
  }

  /** Makes running and later fetches fail. */
  void abortFetches() {
    areFetchesAborted = true;
    runningFetches.forEach(fetch -> fetch.completeExceptionally(new ClosedChannelException()));
  }
}
