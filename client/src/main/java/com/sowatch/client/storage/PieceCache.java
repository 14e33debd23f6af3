package com.sowatch.client.storage;

import com.sowatch.protocol.Json;
import com.sowatch.protocol.RetentionValue;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.storage.FileIo;
import com.sowatch.source.storage.StoredPiece;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a viewer's cache: {@code TITLE_ID/manifest}, {@code TITLE_ID/PIECE} and {@code
 * retention}. Nothing is synced, because every piece is hashed again at startup and when it is
 * read. The find methods are thread-safe and do not block; calls of the others must not overlap.
 * Whatever cannot be read or deleted counts as absent.
 */
public final class PieceCache {
  private static final Pattern INDEX_PATTERN = Pattern.compile("0|[1-9][0-9]{0,6}");

  private static final Logger LOGGER = LoggerFactory.getLogger(PieceCache.class);

  /** The cache leaves the disk this many pieces of room, for those in transfer and other files. */
  private static final int RESERVED_PIECE_COUNT = 2;

  /** After a failed write, the cache does not grow for this long. */
  private static final int FAILURE_MEMORY_MS = 60_000;

  /** One piece of one title. */
  public record PieceId(int titleId, int piece) {}

  /** An unreadable file costs only the values, which trackers send again. */
  private record RetentionFile(List<RetentionValue> values) {}

  private final Path directory;
  private final Map<Integer, Manifest> manifests = new ConcurrentHashMap<>();
  private final Set<PieceId> storedPieces = ConcurrentHashMap.newKeySet();

  /** The titles whose directory and manifest have been written. */
  private final Set<Integer> writtenTitleIds = new HashSet<>();

  /** What the cache held at the latest failed write, which a quota may have caused. */
  private long failedBytes = Long.MAX_VALUE;

  private long failedMs;
  private @Nullable FileStore fileStore;

  public PieceCache(Path directory) {
    this.directory = directory;
  }

  /** Verifies every file, deletes the unusable ones, and returns the rest, oldest first. */
  public List<PieceId> loadPieces() {
    Map<PieceId, Long> modifiedTimes = new HashMap<>();
    for (int titleId : listIndexes(directory)) {
      loadTitle(titleId, modifiedTimes);
    }
    return modifiedTimes.entrySet().stream()
        .sorted(
            Map.Entry.<PieceId, Long>comparingByValue()
                .thenComparingInt(entry -> entry.getKey().piece()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the stored values of the titles that {@link #loadPieces} found. */
  public List<RetentionValue> loadRetentionValues() {
    try (InputStream input = Files.newInputStream(resolveRetention())) {
      return Json.MAPPER.readValue(input, RetentionFile.class).values().stream()
          .filter(value -> manifests.containsKey(value.titleId()))
          .toList();
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("Starting without retention values", e);
      return List.of();
    }
  }

  public void storeRetentionValues(List<RetentionValue> values) {
    try {
      writeFile(
          StatePaths.prepareFile(resolveRetention()),
          ByteBuffer.wrap(Json.toBytes(new RetentionFile(values))));
    } catch (IOException e) {
      LOGGER.debug("Cannot store the retention values", e);
    }
  }

  public @Nullable Manifest findManifest(int titleId) {
    return manifests.get(titleId);
  }

  public @Nullable StoredPiece findPiece(int titleId, int piece) {
    Manifest manifest = manifests.get(titleId);
    PieceId id = new PieceId(titleId, piece);
    return manifest != null && storedPieces.contains(id)
        ? new StoredPiece(manifest, piece, resolvePiece(id), 0)
        : null;
  }

  public int findMaxPieceBytes() {
    return manifests.values().stream().mapToInt(Manifest::getPieceBytes).max().orElse(1);
  }

  /** Starts a title afresh, without the pieces that were stored under its id. */
  public void storeManifest(int titleId, Manifest manifest) {
    deleteTitle(titleId);
    manifests.put(titleId, manifest);
    try {
      writeManifest(titleId, manifest);
    } catch (IOException e) {
      LOGGER.debug("The manifest of title {} is written with its first piece", titleId, e);
    }
  }

  /** Stores bytes that the caller has verified. Returns false if that needs a repair. */
  public boolean tryStorePiece(PieceId id, byte[] bytes) {
    try {
      if (writtenTitleIds.contains(id.titleId())) {
        writePiece(id, bytes);
        return true;
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot store {}", id, e);
    }
    return false;
  }

  /** As {@link #tryStorePiece}, after repairing the title's directory and manifest. */
  public void storePiece(PieceId id, byte[] bytes) throws IOException {
    try {
      writeManifest(id.titleId(), Objects.requireNonNull(manifests.get(id.titleId())));
      StatePaths.prepareFile(resolvePiece(id));
      writePiece(id, bytes);
    } catch (IOException e) {
      failedBytes = countStoredBytes();
      failedMs = MonotonicClock.readMs();
      deleteTree(resolveIncoming(id));
      throw e;
    }
  }

  /** Forgets and returns the pieces whose files have vanished. */
  public List<PieceId> removeMissingPieces() {
    List<PieceId> missingPieces =
        storedPieces.stream().filter(id -> !Files.isRegularFile(resolvePiece(id))).toList();
    missingPieces.forEach(storedPieces::remove);
    return missingPieces;
  }

  /** Returns how much the cache may hold, as far as its disk is concerned. */
  public long computeDiskBytes() {
    long reservedBytes = (long) RESERVED_PIECE_COUNT * findMaxPieceBytes();
    long limitBytes =
        MonotonicClock.readMs() - failedMs < FAILURE_MEMORY_MS ? failedBytes : Long.MAX_VALUE;
    try {
      fileStore = fileStore == null ? Files.getFileStore(directory) : fileStore;
      // A file system that does not report its size gives 0.
      if (fileStore.getTotalSpace() > 0) {
        long usableBytes = Math.min(fileStore.getUsableSpace(), Long.MAX_VALUE / 2);
        limitBytes = Math.min(limitBytes, countStoredBytes() + usableBytes);
      }
    } catch (IOException e) {
      fileStore = null;
    }
    return limitBytes - reservedBytes;
  }

  public void deletePiece(PieceId id) {
    storedPieces.remove(id);
    deleteTree(resolvePiece(id));
  }

  public void deleteAllTitles() {
    listIndexes(directory).forEach(this::deleteTitle);
  }

  /** Counts every piece at the largest size, as the inventory's capacity does. */
  private long countStoredBytes() {
    return (long) storedPieces.size() * findMaxPieceBytes();
  }

  private void writeManifest(int titleId, Manifest manifest) throws IOException {
    writtenTitleIds.remove(titleId);
    StatePaths.prepareDirectory(directory);
    Path file = StatePaths.prepareDirectory(resolveTitle(titleId)).resolve("manifest");
    // Rewriting an intact manifest on a full disk would lose it, and the title's pieces with it.
    Manifest stored = readManifest(titleId);
    if (stored == null || !stored.getEncoding().equals(manifest.getEncoding())) {
      writeFile(StatePaths.prepareFile(file), manifest.getEncoding());
    }
    writtenTitleIds.add(titleId);
  }

  private @Nullable Manifest readManifest(int titleId) {
    try {
      return Manifest.decode(Files.readAllBytes(resolveTitle(titleId).resolve("manifest")));
    } catch (IOException | IllegalArgumentException e) {
      return null;
    }
  }

  /** A rename keeps the previous file intact for an upload that has it open. */
  private void writePiece(PieceId id, byte[] bytes) throws IOException {
    writeFile(StatePaths.prepareFile(resolveIncoming(id)), ByteBuffer.wrap(bytes));
    Files.move(resolveIncoming(id), resolvePiece(id), StandardCopyOption.ATOMIC_MOVE);
    storedPieces.add(id);
  }

  private void loadTitle(int titleId, Map<PieceId, Long> modifiedTimes) {
    Manifest manifest = readManifest(titleId);
    if (manifest == null) {
      deleteTitle(titleId);
      return;
    }
    List<PieceId> pieces =
        listIndexes(resolveTitle(titleId)).stream()
            .map(piece -> new PieceId(titleId, piece))
            .toList();
    Set<PieceId> intactPieces =
        pieces.parallelStream().filter(id -> isIntact(manifest, id)).collect(Collectors.toSet());
    for (PieceId id : pieces) {
      if (intactPieces.contains(id)) {
        modifiedTimes.put(id, readModifiedMs(id));
        storedPieces.add(id);
      } else {
        deletePiece(id);
      }
    }
    if (intactPieces.isEmpty()) {
      deleteTitle(titleId);
    } else {
      manifests.put(titleId, manifest);
      writtenTitleIds.add(titleId);
    }
  }

  private long readModifiedMs(PieceId id) {
    try {
      return Files.getLastModifiedTime(resolvePiece(id)).toMillis();
    } catch (IOException e) {
      return 0;
    }
  }

  private boolean isIntact(Manifest manifest, PieceId id) {
    try {
      new StoredPiece(manifest, id.piece(), resolvePiece(id), 0).readVerifiedBytes();
      return true;
    } catch (IOException | IllegalArgumentException e) {
      return false;
    }
  }

  private void deleteTitle(int titleId) {
    manifests.remove(titleId);
    writtenTitleIds.remove(titleId);
    storedPieces.removeIf(id -> id.titleId() == titleId);
    deleteTree(resolveTitle(titleId));
  }

  private static void deleteTree(Path path) {
    try {
      StatePaths.deleteTree(path);
    } catch (IOException e) {
      LOGGER.debug("Cannot delete {}", path, e);
    }
  }

  private Path resolveRetention() {
    return directory.resolve("retention");
  }

  private Path resolveIncoming(PieceId id) {
    return resolveTitle(id.titleId()).resolve("incoming");
  }

  private Path resolveTitle(int titleId) {
    return directory.resolve(Integer.toString(titleId));
  }

  public Path resolvePiece(PieceId id) {
    return resolveTitle(id.titleId()).resolve(Integer.toString(id.piece()));
  }

  private static void writeFile(Path path, ByteBuffer bytes) throws IOException {
    try (FileChannel file =
        FileChannel.open(
            path,
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE,
            StandardOpenOption.TRUNCATE_EXISTING)) {
      FileIo.writeFully(file, 0, bytes);
    }
  }

  private static List<Integer> listIndexes(Path parent) {
    try (Stream<Path> entries = Files.list(parent)) {
      return entries
          .map(entry -> entry.getFileName().toString())
          .filter(INDEX_PATTERN.asMatchPredicate())
          .map(Integer::valueOf)
          .toList();
    } catch (IOException | UncheckedIOException e) {
      return List.of();
    }
  }
}
