package com.sowatch.client.storage;

import com.sowatch.protocol.RetentionValue;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.io.Json;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.storage.FileIo;
import com.sowatch.source.storage.StoredPiece;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of a viewer's cache: {@code TITLE_ID/manifest}, {@code TITLE_ID/PIECE} and {@code
 * retention}. Nothing is synced, because every piece is hashed again at startup and when it is
 * read. Memory holds one hash for each piece, and no manifest. The find methods are thread-safe;
 * calls of the others must not overlap. Whatever cannot be read or deleted counts as absent.
 */
public final class PieceCache {
  private static final Pattern INDEX_PATTERN = Pattern.compile("0|[1-9][0-9]{0,6}");

  private static final Logger LOGGER = LoggerFactory.getLogger(PieceCache.class);

  /** The cache leaves the disk this many pieces of room, for those in transfer and other files. */
  private static final int RESERVED_PIECE_COUNT = 2;

  /** After a failed write, the cache does not grow for this long. */
  private static final int FAILURE_MEMORY_MS = 60_000;

  /** A smaller cache could not prefetch, so no failed write is taken to show a lower quota. */
  private static final int MIN_QUOTA_PIECE_COUNT = RESERVED_PIECE_COUNT + 8;

  /** One piece of one title. */
  public record PieceId(int titleId, int piece) {}

  /** An unreadable file costs only the values, which trackers send again. */
  private record RetentionFile(List<RetentionValue> values) {}

  private record PieceHash(int length, ByteBuffer hash) implements StoredPiece.HashSource {
    @Override
    public ByteBuffer readHash(FileChannel file, int piece) {
      return hash.duplicate();
    }
  }

  private record CachedTitle(
      String digest,
      int pieceBytes,
      long byteCount,
      int manifestBytes,
      Map<Integer, PieceHash> pieces) {
    CachedTitle(Manifest manifest) {
      this(
          manifest.getDigest(),
          manifest.getPieceBytes(),
          manifest.getByteCount(),
          manifest.getEncoding().remaining(),
          new ConcurrentHashMap<>());
    }

    long countStoredBytes() {
      PieceHash last = pieces.get((int) ((byteCount - 1) / pieceBytes));
      return (long) pieceBytes * pieces.size() - (last == null ? 0 : pieceBytes - last.length());
    }

    void addPiece(Manifest manifest, int piece) {
      // A slice would keep the whole manifest in memory.
      ByteBuffer hash = ByteBuffer.allocate(Manifest.HASH_BYTES).put(manifest.getPieceHash(piece));
      pieces.put(piece, new PieceHash(manifest.getPieceLength(piece), hash.flip()));
    }
  }

  private final Path directory;
  private final LongSupplier clockMs;

  /** The titles whose directory and manifest have been written. */
  private final Map<Integer, CachedTitle> titles = new ConcurrentHashMap<>();

  /** The paths whose deletion has failed. It is repeated after each successful write. */
  private final Set<Path> undeletedPaths = ConcurrentHashMap.newKeySet();

  /** What the cache held at a recent failed write, which a quota may have caused. */
  private long failedBytes = Long.MAX_VALUE;

  private long failedMs;

  /** How often failures have lowered the limit since a write last succeeded. */
  private int loweringCount;

  private @Nullable FileStore fileStore;
  private final LongAdder progressCount = new LongAdder();

  public PieceCache(Path directory) {
    this(directory, MonotonicClock::readMs);
  }

  public PieceCache(Path directory, LongSupplier clockMs) {
    this.directory = directory;
    this.clockMs = clockMs;
  }

  /** Verifies every file, deletes the damaged ones, and returns the intact ones, oldest first. */
  public List<PieceId> loadPieces() throws InterruptedIOException {
    restrictAccess();
    Map<PieceId, Long> modifiedTimes = new HashMap<>();
    for (int titleId : listIndexes(directory)) {
      loadTitle(titleId, modifiedTimes);
      if (Thread.currentThread().isInterrupted()) {
        throw new InterruptedIOException("interrupted while verifying the cache in " + directory);
      }
    }
    return modifiedTimes.entrySet().stream()
        .sorted(
            Map.Entry.<PieceId, Long>comparingByValue()
                .thenComparingInt(entry -> entry.getKey().piece()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Rises with each verified piece and each deletion. Thread-safe. */
  public long getProgressCount() {
    return progressCount.sum();
  }

  /** Returns the stored values of the titles that {@link #loadPieces} found. */
  public List<RetentionValue> loadRetentionValues() {
    try (InputStream input = Files.newInputStream(resolveRetention())) {
      return Json.MAPPER.readValue(input, RetentionFile.class).values().stream()
          .filter(value -> titles.containsKey(value.titleId()))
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

  /** Reads the title's manifest from the disk. */
  public @Nullable Manifest findManifest(int titleId) {
    try {
      return readManifest(titleId);
    } catch (IOException e) {
      return null;
    }
  }

  /** Returns the digest of the manifest under which the title's pieces are stored. */
  public @Nullable String findDigest(int titleId) {
    CachedTitle title = titles.get(titleId);
    return title == null ? null : title.digest();
  }

  public @Nullable StoredPiece findPiece(int titleId, int piece) {
    CachedTitle title = titles.get(titleId);
    PieceHash hash = title == null ? null : title.pieces().get(piece);
    return hash == null
        ? null
        : new StoredPiece(piece, hash.length(), resolvePiece(new PieceId(titleId, piece)), 0, hash);
  }

  /** Returns the piece size of a title that has stored pieces. */
  public int getPieceBytes(int titleId) {
    return Objects.requireNonNull(titles.get(titleId)).pieceBytes();
  }

  /** Returns the length of a title that has stored pieces. */
  public long getByteCount(int titleId) {
    return Objects.requireNonNull(titles.get(titleId)).byteCount();
  }

  public long countManifestBytes(IntPredicate isTitleCounted) {
    return titles.entrySet().stream()
        .filter(entry -> isTitleCounted.test(entry.getKey()))
        .mapToLong(entry -> entry.getValue().manifestBytes())
        .sum();
  }

  /** Writes the manifest unless it is intact, and deletes other content that has the title's id. */
  public void storeManifest(int titleId, Manifest manifest) throws IOException {
    if (titles.containsKey(titleId) && !manifest.getDigest().equals(findDigest(titleId))) {
      deleteTitle(titleId);
    }
    StatePaths.prepareDirectory(directory);
    restrictAccess();
    Path file = StatePaths.prepareDirectory(resolveTitle(titleId)).resolve("manifest");
    // Rewriting an intact manifest on a full disk would lose it, and the title's pieces with it.
    Manifest stored = findManifest(titleId);
    if (stored == null || !stored.getEncoding().equals(manifest.getEncoding())) {
      writeFile(StatePaths.prepareFile(file), manifest.getEncoding());
    }
    undeletedPaths.remove(resolveTitle(titleId));
    titles.computeIfAbsent(titleId, ignored -> new CachedTitle(manifest));
  }

  /** Stores bytes that the caller has verified. Returns false if that needs a repair. */
  public boolean tryStorePiece(PieceId id, Manifest manifest, byte[] bytes) {
    try {
      if (manifest.getDigest().equals(findDigest(id.titleId()))) {
        writePiece(id, manifest, bytes);
        return true;
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot store {}", id, e);
    }
    return false;
  }

  /** Stores a piece under the manifest that {@link #storeManifest} has written. */
  public void storePiece(PieceId id, byte[] bytes) throws IOException {
    writePiece(id, Objects.requireNonNull(readManifest(id.titleId())), bytes);
  }

  /** As {@link #tryStorePiece}, after creating or repairing the title's directory and manifest. */
  public void storePiece(PieceId id, Manifest manifest, byte[] bytes) throws IOException {
    try {
      storeManifest(id.titleId(), manifest);
      StatePaths.prepareFile(resolvePiece(id));
      writePiece(id, manifest, bytes);
    } catch (IOException e) {
      // The cause may not be a lack of space, so further failures must not each evict more.
      // Each lowering frees two inodes, and a title's first piece needs three.
      CachedTitle title = titles.get(id.titleId());
      int maxLoweringCount = title == null || title.pieces().isEmpty() ? 2 : 1;
      if (loweringCount < maxLoweringCount && getFailureLimitBytes() == Long.MAX_VALUE) {
        loweringCount++;
        failedBytes =
            Math.max(countStoredBytes(), (long) MIN_QUOTA_PIECE_COUNT * manifest.getPieceBytes());
        failedMs = clockMs.getAsLong();
      }
      deleteTree(resolveIncoming(id));
      throw e;
    }
  }

  /** Forgets and returns the pieces whose files have vanished. */
  public List<PieceId> removeMissingPieces() {
    List<PieceId> missingPieces = new ArrayList<>();
    titles.forEach((titleId, title) -> {
      for (int piece : List.copyOf(title.pieces().keySet())) {
        var id = new PieceId(titleId, piece);
        if (!Files.isRegularFile(resolvePiece(id))) {
          title.pieces().remove(piece);
          missingPieces.add(id);
        }
      }
    });
    return missingPieces;
  }

  /**
   * Returns how much the cache may hold, as far as its disk is concerned, while it stores pieces of
   * {@code pieceBytes}.
   */
  public long computeDiskBytes(int pieceBytes) {
    long reservedBytes =
        RESERVED_PIECE_COUNT
            * titles.values().stream()
                .mapToLong(CachedTitle::pieceBytes)
                .reduce(pieceBytes, Math::max);
    long limitBytes = getFailureLimitBytes();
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

  private long getFailureLimitBytes() {
    return clockMs.getAsLong() - failedMs < FAILURE_MEMORY_MS ? failedBytes : Long.MAX_VALUE;
  }

  /** A title's last piece takes the manifest with it. */
  public void deletePiece(PieceId id) {
    deleteTree(resolvePiece(id));
    CachedTitle title = titles.get(id.titleId());
    if (title != null) {
      title.pieces().remove(id.piece());
      if (title.pieces().isEmpty()) {
        deleteTitle(id.titleId());
      }
    }
  }

  public void deleteEmptyTitles() {
    titles.forEach((titleId, title) -> {
      if (title.pieces().isEmpty()) {
        deleteTitle(titleId);
      }
    });
  }

  public void deleteAllTitles() {
    listIndexes(directory).forEach(this::deleteTitle);
  }

  /** Manifests contain AES keys. A file system with fixed modes, such as FAT, may refuse. */
  private void restrictAccess() {
    try {
      StatePaths.restrictToOwner(directory);
    } catch (IOException e) {
      LOGGER.debug("Cannot restrict {} to its owner", directory, e);
    }
  }

  private long countStoredBytes() {
    return titles.values().stream().mapToLong(CachedTitle::countStoredBytes).sum();
  }

  /** Returns null if the manifest is missing or damaged. */
  private @Nullable Manifest readManifest(int titleId) throws IOException {
    try {
      return Manifest.decode(Files.readAllBytes(resolveTitle(titleId).resolve("manifest")));
    } catch (NoSuchFileException | IllegalArgumentException e) {
      return null;
    }
  }

  /** A rename keeps the previous file intact for an upload that has it open. */
  private void writePiece(PieceId id, Manifest manifest, byte[] bytes) throws IOException {
    writeFile(StatePaths.prepareFile(resolveIncoming(id)), ByteBuffer.wrap(bytes));
    Files.move(
        resolveIncoming(id),
        resolvePiece(id),
        StandardCopyOption.ATOMIC_MOVE,
        StandardCopyOption.REPLACE_EXISTING);
    Objects.requireNonNull(titles.get(id.titleId())).addPiece(manifest, id.piece());
    loweringCount = 0;
    undeletedPaths.remove(resolvePiece(id));
    undeletedPaths.forEach(this::deleteTree);
  }

  /** A file that cannot be read now may be intact, so it stays for the next start. */
  private void loadTitle(int titleId, Map<PieceId, Long> modifiedTimes) {
    Manifest manifest;
    try {
      manifest = readManifest(titleId);
    } catch (IOException e) {
      LOGGER.debug("Cannot read the manifest of title {}", titleId, e);
      return;
    }
    if (manifest == null) {
      deleteTitle(titleId);
      return;
    }
    var title = new CachedTitle(manifest);
    Thread caller = Thread.currentThread();
    listIndexes(resolveTitle(titleId)).parallelStream()
        .filter(
            piece -> !caller.isInterrupted() && verifyPiece(manifest, new PieceId(titleId, piece)))
        .forEach(piece -> title.addPiece(manifest, piece));
    for (int piece : title.pieces().keySet()) {
      var id = new PieceId(titleId, piece);
      modifiedTimes.put(id, readModifiedMs(id));
    }
    if (!title.pieces().isEmpty()) {
      titles.put(titleId, title);
    } else if (hasNoPieceFile(titleId)) {
      deleteTitle(titleId);
    }
  }

  private boolean hasNoPieceFile(int titleId) {
    try {
      return readIndexes(resolveTitle(titleId)).isEmpty();
    } catch (IOException | UncheckedIOException e) {
      return false;
    }
  }

  private long readModifiedMs(PieceId id) {
    try {
      return Files.getLastModifiedTime(resolvePiece(id)).toMillis();
    } catch (IOException e) {
      return 0;
    }
  }

  /** Returns whether the piece is intact, and deletes it if it is damaged. */
  private boolean verifyPiece(Manifest manifest, PieceId id) {
    progressCount.increment();
    try {
      new StoredPiece(manifest, id.piece(), resolvePiece(id), 0).readVerifiedBytes();
      return true;
    } catch (StoredPiece.DamagedException | IllegalArgumentException e) {
      deleteTree(resolvePiece(id));
    } catch (IOException e) {
      LOGGER.debug("Cannot read {}", id, e);
    }
    return false;
  }

  private void deleteTitle(int titleId) {
    titles.remove(titleId);
    deleteTree(resolveTitle(titleId));
  }

  private void deleteTree(Path path) {
    progressCount.increment();
    try {
      StatePaths.deleteTree(path);
      undeletedPaths.remove(path);
    } catch (IOException e) {
      undeletedPaths.add(path);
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
    try {
      return readIndexes(parent);
    } catch (IOException | UncheckedIOException e) {
      return List.of();
    }
  }

  private static List<Integer> readIndexes(Path parent) throws IOException {
    try (Stream<Path> entries = Files.list(parent)) {
      return entries
          .map(entry -> entry.getFileName().toString())
          .filter(INDEX_PATTERN.asMatchPredicate())
          .map(Integer::valueOf)
          .toList();
    }
  }
}
