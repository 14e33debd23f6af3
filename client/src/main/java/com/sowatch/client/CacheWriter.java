package com.sowatch.client;

import com.sowatch.client.logic.PieceInventory;
import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.PieceCache.PieceId;
import com.sowatch.protocol.content.Manifest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a viewer's cache changes in order on the disk threads, and keeps the files in step with the
 * inventory. Call it on the event loop.
 */
final class CacheWriter {
  private static final Logger LOGGER = LoggerFactory.getLogger(CacheWriter.class);

  private final PieceCache cache;
  private final PieceInventory inventory;
  private final Executor diskExecutor;

  /** The pieces that are being stored and are not yet in the inventory, with repeats. */
  private final List<PieceId> pendingPieces = new ArrayList<>();

  private CompletableFuture<?> lastTask = CompletableFuture.completedFuture(null);

  CacheWriter(PieceCache cache, PieceInventory inventory, Executor diskExecutor) {
    this.cache = cache;
    this.inventory = inventory;
    this.diskExecutor = diskExecutor;
  }

  /**
   * Completes with whether {@code bytes} are the piece, once stored. Then call {@link #endStore}.
   */
  CompletableFuture<Boolean> verifyAndStore(PieceId id, Manifest manifest, byte[] bytes) {
    pendingPieces.add(id);
    return submitTask(() -> {
      boolean isVerified = manifest.matchesPiece(id.piece(), ByteBuffer.wrap(bytes));
      if (isVerified) {
        cache.storePiece(id, bytes);
      }
      return isVerified;
    });
  }

  void endStore(PieceId id) {
    pendingPieces.remove(id);
    deleteIfUnused(id);
  }

  void deleteIfUnused(PieceId id) {
    if (pendingPieces.contains(id) || inventory.containsPiece(id.titleId(), id.piece())) {
      return;
    }
    var unused =
        submitTask(() -> {
          try {
            cache.deletePiece(id);
          } catch (IOException e) {
            LOGGER.warn("Cannot delete {} from the cache: {}", id, e.toString());
          }
          return id;
        });
  }

  /** Forgets the pieces of other content that was cached under {@code titleId}. */
  CompletableFuture<Manifest> replaceManifest(int titleId, Manifest manifest) {
    Manifest previous = cache.findManifest(titleId);
    for (int piece = 0; previous != null && piece < previous.getPieceCount(); piece++) {
      inventory.removePiece(titleId, piece);
    }
    return submitTask(() -> {
      cache.storeManifest(titleId, manifest);
      return manifest;
    });
  }

  /** Waits for the queued changes. Call it off the event loop, after the last change. */
  void awaitTasks() {
    lastTask.handle((ignoredValue, ignoredError) -> true).join();
  }

  private <T> CompletableFuture<T> submitTask(Callable<T> task) {
    CompletableFuture<T> result =
        lastTask.handleAsync(
            (ignoredValue, ignoredError) -> {
              try {
                return task.call();
              } catch (Exception e) {
                throw new CompletionException(new IOException("cannot write the cache: " + e, e));
              }
            },
            diskExecutor);
    lastTask = result;
    return result;
  }
}
