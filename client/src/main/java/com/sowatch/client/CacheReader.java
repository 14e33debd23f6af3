package com.sowatch.client;

import com.sowatch.client.logic.PieceInventory;
import com.sowatch.client.storage.PieceCache;
import com.sowatch.client.storage.PieceCache.PieceId;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.net.LogThrottle;
import com.sowatch.source.storage.StoredPiece;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a viewer's own cache. What a hung disk does not deliver counts as lost. Thread-safe. */
final class CacheReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(CacheReader.class);

  private final PieceCache cache;
  private final Path directory;
  private final DiskCalls disk;
  private final LogThrottle warningThrottle = new LogThrottle();

  CacheReader(PieceCache cache, Path directory) {
    this.cache = cache;
    this.directory = directory;
    disk = new DiskCalls(directory, CacheWriter.WRITE_TIMEOUT_MS);
  }

  /** Verifies the cache at a start, and adds its intact pieces to {@code inventory}. */
  void loadInventory(PieceInventory inventory, int timeoutMs) throws IOException {
    var startCalls = new DiskCalls(directory, timeoutMs);
    for (PieceId id : startCalls.runCall(cache::loadPieces, cache::getProgressCount)) {
      inventory.setPieceSizes(
          id.titleId(), cache.getPieceBytes(id.titleId()), cache.getByteCount(id.titleId()));
      inventory.addPieces(id.titleId(), id.piece(), id.piece() + 1);
    }
    startCalls.runCall(cache::loadRetentionValues).forEach(inventory::putRetentionValue);
  }

  /** Returns nothing after any failure, or an interrupt. */
  Optional<byte[]> readPiece(PieceId id, Manifest manifest) {
    var stored = new StoredPiece(manifest, id.piece(), cache.resolvePiece(id), 0);
    try {
      return Optional.of(disk.runCall(stored::readVerifiedBytes));
    } catch (IOException e) {
      if (!Thread.currentThread().isInterrupted() && warningThrottle.tryAcquire()) {
        LOGGER.warn("Fetching a cached piece again: {}", e.toString());
      }
      return Optional.empty();
    }
  }

  @Nullable Manifest findManifest(int titleId) {
    try {
      return disk.runCall(() -> Optional.ofNullable(cache.findManifest(titleId))).orElse(null);
    } catch (IOException e) {
      LOGGER.debug("Cannot read the manifest of title {}", titleId, e);
      return null;
    }
  }
}
