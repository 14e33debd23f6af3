package com.sowatch.client.storage;

import com.sowatch.protocol.content.Manifest;
import com.sowatch.source.storage.FileIo;
import com.sowatch.source.storage.StoredPiece;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files of a viewer's cache: {@code TITLE_ID/manifest} and {@code TITLE_ID/PIECE}. Nothing is
 * synced, because every piece is hashed again at startup and when it is read. The find methods are
 * thread-safe and do not block; calls of the others must not overlap.
 */
public final class PieceCache {
  private static final Pattern INDEX_PATTERN = Pattern.compile("0|[1-9][0-9]{0,6}");

  /** One piece of one title. */
  public record PieceId(int titleId, int piece) {}

  private final Path directory;
  private final Map<Integer, Manifest> manifests = new ConcurrentHashMap<>();
  private final Set<PieceId> storedPieces = ConcurrentHashMap.newKeySet();

  public PieceCache(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
  }

  /** Verifies every file, deletes the unusable ones, and returns the rest, oldest first. */
  public List<PieceId> loadPieces() throws IOException {
    Map<PieceId, FileTime> modifiedTimes = new HashMap<>();
    for (int titleId : listIndexes(directory)) {
      loadTitle(titleId, modifiedTimes);
    }
    return modifiedTimes.entrySet().stream()
        .sorted(
            Map.Entry.<PieceId, FileTime>comparingByValue()
                .thenComparingInt(entry -> entry.getKey().piece()))
        .map(Map.Entry::getKey)
        .toList();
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
  public void storeManifest(int titleId, Manifest manifest) throws IOException {
    deleteTitle(titleId);
    Path file = Files.createDirectories(resolveTitle(titleId)).resolve("manifest");
    writeFile(file, manifest.getEncoding());
    manifests.put(titleId, manifest);
  }

  /** Stores bytes that the caller has verified. */
  public void storePiece(PieceId id, byte[] bytes) throws IOException {
    // A rename keeps the previous file intact for an upload that has it open.
    Path temporaryFile = resolveTitle(id.titleId()).resolve("incoming");
    writeFile(temporaryFile, ByteBuffer.wrap(bytes));
    Files.move(temporaryFile, resolvePiece(id), StandardCopyOption.ATOMIC_MOVE);
    storedPieces.add(id);
  }

  public void deletePiece(PieceId id) throws IOException {
    storedPieces.remove(id);
    Files.deleteIfExists(resolvePiece(id));
  }

  public void deleteAllTitles() throws IOException {
    for (int titleId : listIndexes(directory)) {
      deleteTitle(titleId);
    }
  }

  private void loadTitle(int titleId, Map<PieceId, FileTime> modifiedTimes) throws IOException {
    Manifest manifest;
    try {
      manifest = Manifest.decode(Files.readAllBytes(resolveTitle(titleId).resolve("manifest")));
    } catch (NoSuchFileException | IllegalArgumentException e) {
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
        modifiedTimes.put(id, Files.getLastModifiedTime(resolvePiece(id)));
        storedPieces.add(id);
      } else {
        deletePiece(id);
      }
    }
    if (intactPieces.isEmpty()) {
      deleteTitle(titleId);
    } else {
      manifests.put(titleId, manifest);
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

  private void deleteTitle(int titleId) throws IOException {
    manifests.remove(titleId);
    storedPieces.removeIf(id -> id.titleId() == titleId);
    if (Files.exists(resolveTitle(titleId))) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(resolveTitle(titleId))) {
        for (Path file : files) {
          Files.delete(file);
        }
      }
      Files.delete(resolveTitle(titleId));
    }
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

  private static List<Integer> listIndexes(Path parent) throws IOException {
    try (Stream<Path> entries = Files.list(parent)) {
      return entries
          .map(entry -> entry.getFileName().toString())
          .filter(INDEX_PATTERN.asMatchPredicate())
          .map(Integer::valueOf)
          .toList();
    }
  }
}
