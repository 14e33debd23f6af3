package com.sowatch.client;

import com.sowatch.client.logic.PieceInventory;
import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.PieceCache.PieceId;
import com.sowatch.protocol.RetentionValue;
import com.sowatch.protocol.Title;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.net.LogThrottle;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a viewer's cache changes in order on the disk threads, and keeps the inventory in step with
 * the files and within the disk's space. Call it on the event loop.
 */
final class CacheWriter {
  /**
   * What became of a downloaded piece.
   *
   * @param lostPieces cached pieces whose files have vanished
   * @param diskBytes what the cache may occupy of its disk
   * @param lateResult the eventual result of a write that has timed out
   */
  record Result(
      boolean isVerified,
      boolean isStored,
      List<PieceId> lostPieces,
      long diskBytes,
      @Nullable CompletableFuture<Result> lateResult) {}

  private static final Logger LOGGER = LoggerFactory.getLogger(CacheWriter.class);
  private static final int LIMIT_STEP_DIVISOR = 64;

  /** No reader waits longer for one write, since the disk may hang. */
  static final int WRITE_TIMEOUT_MS = 3_000;

  private final PieceCache cache;
  private final Runnable stateRestorer;
  private final PieceInventory inventory;
  private final long cacheBytes;
  private final Executor diskExecutor;
  private final LogThrottle warningThrottle = new LogThrottle();

  /** The pieces that are being stored and are not yet in the inventory, with repeats. */
  private final List<PieceId> pendingPieces = new ArrayList<>();

  private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);

  /** The latest result of {@link #limitWait}. */
  private CompletableFuture<?> lastWait = lastTask;

  /** The latest write that has timed out. No piece is written until it ends. */
  private volatile CompletableFuture<?> overdueTask = lastTask;

  private long limitBytes;
  private long diskBytes = Long.MAX_VALUE;
  private int playedPieceBytes = 1;
  private int playedTitleId = -1;

  /** {@code stateRestorer} repairs the directory that holds the cache. */
  CacheWriter(
      PieceCache cache,
      Runnable stateRestorer,
      PieceInventory inventory,
      long cacheBytes,
      Executor diskExecutor) {
    this.stateRestorer = stateRestorer;
    this.cache = cache;
    this.inventory = inventory;
    this.cacheBytes = cacheBytes;
    limitBytes = cacheBytes;
    this.diskExecutor = diskExecutor;
  }

  /** Stores {@code bytes} if they are the piece. Then call {@link #endStore}. */
  CompletableFuture<Result> verifyAndStore(PieceId id, Manifest manifest, byte[] bytes) {
    pendingPieces.add(id);
    long knownDiskBytes = diskBytes;
    Function<@Nullable CompletableFuture<Result>, Result> verifier =
        lateResult ->
            new Result(
                manifest.matchesPiece(id.piece(), ByteBuffer.wrap(bytes)),
                false,
                List.of(),
                knownDiskBytes,
                lateResult);
    if (!overdueTask.isDone()) {
      return CompletableFuture.supplyAsync(() -> verifier.apply(null));
    }
    CompletableFuture<Result> task = submitStore(id, manifest, bytes);
    return limitWait(task, () -> verifier.apply(task.exceptionally(error -> verifier.apply(null))));
  }

  /**
   * Returns the result of {@code task}, or that of {@code fallback} if it fails or times out. The
   * timeout starts at the end of the previous write, since a queue does not show a hung disk.
   */
  private <T> CompletableFuture<T> limitWait(CompletableFuture<T> task, Supplier<T> fallback) {
    CompletableFuture<T> result =
        lastWait
            .handle((ignoredValue, ignoredError) -> overdueTask.isDone() ? WRITE_TIMEOUT_MS : 0)
            .thenCompose(timeoutMs -> task.copy().orTimeout(timeoutMs, TimeUnit.MILLISECONDS))
            .exceptionallyAsync(error -> {
              overdueTask = task;
              logWriteFailure(
                  task.isDone()
                      ? error.toString()
                      : "a write took over " + WRITE_TIMEOUT_MS + " ms");
              return fallback.get();
            });
    lastWait = result;
    return result;
  }

  private CompletableFuture<Result> submitStore(PieceId id, Manifest manifest, byte[] bytes) {
    return submitTask(() -> {
      boolean isVerified = manifest.matchesPiece(id.piece(), ByteBuffer.wrap(bytes));
      boolean isStored = false;
      List<PieceId> lostPieces = List.of();
      if (isVerified) {
        // Memory has room for prefetched pieces, and a cache of one piece has none.
        boolean hasSpace =
            cache.computeDiskBytes(manifest.getPieceBytes()) >= 2L * manifest.getPieceBytes();
        isStored = hasSpace && cache.tryStorePiece(id, manifest, bytes);
        if (!isStored) {
          stateRestorer.run();
          lostPieces = cache.removeMissingPieces();
          if (hasSpace) {
            isStored = repairAndStore(id, manifest, bytes);
          } else {
            logWriteFailure("the disk is nearly full");
          }
        }
      }
      return new Result(
          isVerified, isStored, lostPieces, cache.computeDiskBytes(manifest.getPieceBytes()), null);
    });
  }

  /** Call before the piece is added to the inventory. */
  void applyResult(Result result) {
    result.lostPieces().forEach(lost -> inventory.removePiece(lost.titleId(), lost.piece()));
    diskBytes = result.diskBytes();
    updateMaxSize();
  }

  /** The limit falls in steps, because an evicted title's manifest no longer counts. */
  private void updateMaxSize() {
    long targetBytes = computePieceLimitBytes();
    do {
      long stepBytes = Math.max(playedPieceBytes, (limitBytes - targetBytes) / LIMIT_STEP_DIVISOR);
      limitBytes = Math.max(targetBytes, limitBytes - stepBytes);
      inventory.setMaxSize(Math.min(limitBytes, diskBytes), playedPieceBytes);
      targetBytes = computePieceLimitBytes();
    } while (limitBytes > targetBytes);
  }

  /**
   * Manifests displace only whole pieces. That of the played title displaces none, because no
   * eviction could remove it.
   */
  private long computePieceLimitBytes() {
    long manifestBytes =
        cache.countManifestBytes(id -> id != playedTitleId && inventory.containsTitle(id));
    return cacheBytes - manifestBytes / playedPieceBytes * playedPieceBytes;
  }

  /** Keeps the file of a piece that is being stored until one more {@link #endStore}. */
  void extendStore(PieceId id) {
    pendingPieces.add(id);
  }

  void endStore(PieceId id) {
    pendingPieces.remove(id);
    deleteIfUnused(id);
  }

  /** Deletes the pieces that are being stored, since nothing will evict others for them. */
  void abandonStores() {
    List.copyOf(pendingPieces).forEach(this::endStore);
  }

  /** As {@link #prepareTitle}, for the title that is about to be played. */
  void preparePlayback(Title title, String manifestDigest) {
    prepareTitle(title.id(), manifestDigest, title.pieceBytes(), title.byteCount());
    playedPieceBytes = title.pieceBytes();
    playedTitleId = title.id();
    updateMaxSize();
  }

  void deleteIfUnused(PieceId id) {
    if (!pendingPieces.contains(id) && !inventory.containsPiece(id.titleId(), id.piece())) {
      var unused =
          submitTask(() -> {
            cache.deletePiece(id);
            return id;
          });
    }
  }

  void storeRetentionValues() {
    List<RetentionValue> values = inventory.listRetentionValues();
    var unused =
        submitTask(() -> {
          cache.storeRetentionValues(values);
          return values;
        });
  }

  /** Also deletes the earlier manifests that have got no piece. */
  CompletableFuture<Manifest> replaceManifest(int titleId, Manifest manifest) {
    prepareTitle(titleId, manifest);
    CompletableFuture<Manifest> task =
        submitTask(() -> {
          cache.deleteEmptyTitles();
          try {
            cache.storeManifest(titleId, manifest);
          } catch (IOException e) {
            LOGGER.debug("The manifest of title {} is written with its first piece", titleId, e);
          }
          return manifest;
        });
    return limitWait(task, () -> manifest);
  }

  /** Evicts other content that is cached under {@code titleId}. Call before storing a piece. */
  void prepareTitle(int titleId, Manifest manifest) {
    prepareTitle(titleId, manifest.getDigest(), manifest.getPieceBytes(), manifest.getByteCount());
  }

  private void prepareTitle(int titleId, String manifestDigest, int pieceBytes, long byteCount) {
    if (!manifestDigest.equals(cache.findDigest(titleId))) {
      inventory.evictTitles(id -> id == titleId);
    }
    inventory.setPieceSizes(titleId, pieceBytes, byteCount);
  }

  /** Waits for the queued changes. Call it off the event loop, after the last change. */
  void awaitTasks() {
    lastTask.handle((ignoredValue, ignoredError) -> true).join();
  }

  private boolean repairAndStore(PieceId id, Manifest manifest, byte[] bytes) {
    try {
      cache.storePiece(id, manifest, bytes);
      return true;
    } catch (IOException e) {
      logWriteFailure(e.toString());
      return false;
    }
  }

  private void logWriteFailure(String cause) {
    if (warningThrottle.tryAcquire()) {
      LOGGER.warn("Cannot write the cache; playing from memory: {}", cause);
    }
  }

  private <T> CompletableFuture<T> submitTask(Supplier<T> task) {
    CompletableFuture<T> result =
        lastTask.handleAsync((ignoredValue, ignoredError) -> task.get(), diskExecutor);
    lastTask = result;
    return result;
  }
}
