package com.sowatch.server.content;

import com.google.common.collect.Sets;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TreeRoot;
import com.sowatch.protocol.content.TreeWriter;
import com.sowatch.source.http.PieceStore.StoredTree;
import com.sowatch.source.runtime.MonotonicClock;
import com.sowatch.source.storage.FileStamp;
import com.sowatch.source.storage.StoredPiece;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The trees of a content directory. They follow from the title files, so a missing or damaged one
 * is rebuilt, and viewers use whole pieces meanwhile. A tree is checked when a viewer asks for it
 * or its title arrives, and not at startup, which would read 0.2% of the library. Thread-safe.
 */
public final class TreeStore {
  private static final Logger LOGGER = LoggerFactory.getLogger(TreeStore.class);

  /** An unchanged file is checked again after this long, and a failed build is repeated. */
  private static final int CHECK_INTERVAL_MS = 600_000;

  /** It marks the files of a server's builds, which no staging lock owns. */
  private static final String BUILD_PREFIX = ".tree-";

  /** {@code stamp} is null if there is no file. */
  private record Check(@Nullable FileStamp stamp, long expiryMs) {}

  private final Path directory;

  // By manifest digest.
  private final Map<String, TitleFile> pendingFiles = new ConcurrentHashMap<>();
  private final Map<String, Check> checks = new ConcurrentHashMap<>();

  private Set<Path> unusedPaths = Set.of();

  TreeStore(Path directory) {
    this.directory = directory;
  }

  /**
   * Hashes the entry's title file, and stores its tree. Temporary files start with {@code prefix}.
   */
  public static TreeRoot buildTree(Path directory, CatalogueEntry entry, String prefix)
      throws IOException {
    TitleFile file = TitleFile.readHeader(TitleFile.resolvePath(directory, entry.title().id()));
    return buildTree(directory, file, entry.manifestDigest(), prefix);
  }

  public static Path resolvePath(Path directory, String manifestDigest) {
    return StagedTree.resolvePath(directory, manifestDigest);
  }

  /** Returns the tree of {@code file}, whose manifest has {@code digest}, or null. It blocks. */
  @Nullable StoredTree findTree(TitleFile file, String digest) {
    Path path = StagedTree.resolvePath(directory, digest);
    FileStamp stamp = findStamp(path);
    Check check = checks.get(digest);
    if (check == null
        || !check.equals(new Check(stamp, check.expiryMs))
        || MonotonicClock.readMs() >= check.expiryMs) {
      requestCheck(file, digest);
    }
    return stamp == null || stamp.byteCount() <= StagedTree.CHECKSUM_BYTES
        ? null
        : new StoredTree(path, stamp.byteCount() - StagedTree.CHECKSUM_BYTES);
  }

  void requestCheck(TitleFile file, String digest) {
    if (TreeWriter.needsTree(file.layout().pieceBytes())) {
      pendingFiles.put(digest, file);
    }
  }

  /** Runs the requested checks, and rebuilds the trees that fail. Call from one thread. */
  public void repairTrees() {
    pendingFiles.forEach((digest, file) -> {
      Path path = StagedTree.resolvePath(directory, digest);
      try {
        if (!StagedTree.isIntact(path, digest)) {
          buildTree(directory, file, digest, BUILD_PREFIX);
          LOGGER.info("Built the block hashes of {}", file.path());
        }
      } catch (IOException e) {
        LOGGER.warn("Serving {} without block hashes: {}", file.path(), e.toString());
      }
      checks.put(digest, new Check(findStamp(path), MonotonicClock.readMs() + CHECK_INTERVAL_MS));
      pendingFiles.remove(digest);
    });
  }

  /**
   * Deletes the trees that had no title at the previous call either, since a publisher stores a
   * tree before its title. Also deletes the files of interrupted builds. Call from one thread.
   */
  void deleteUnusedTrees(Set<String> heldDigests) throws IOException {
    checks.keySet().retainAll(heldDigests);
    Set<Path> usedPaths =
        heldDigests.stream()
            .map(digest -> StagedTree.resolvePath(directory, digest))
            .collect(Collectors.toSet());
    long idleSinceMs = System.currentTimeMillis() - CHECK_INTERVAL_MS;
    Set<Path> paths = new HashSet<>();
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(
            directory, "{.%s.tree,%s*.staging}".formatted("[0-9a-f]".repeat(64), BUILD_PREFIX))) {
      for (Path path : files) {
        if (path.toString().endsWith(".tree")
            ? !usedPaths.contains(path)
            : path.toFile().lastModified() < idleSinceMs) {
          paths.add(path);
        }
      }
    }
    for (Path path : Sets.intersection(paths, unusedPaths)) {
      if (Files.isWritable(directory)) {
        Files.deleteIfExists(path);
      }
    }
    unusedPaths = paths;
  }

  private static TreeRoot buildTree(Path directory, TitleFile file, String digest, String prefix)
      throws IOException {
    Manifest manifest = file.readManifest();
    if (!manifest.getDigest().equals(digest)) {
      throw new IOException(file.path() + " holds other content than the catalogue's title");
    }
    try (var tree = new StagedTree(directory, prefix, file.layout(), manifest.findFileIndex())) {
      for (int piece = 0; piece < manifest.getPieceCount(); piece++) {
        // The hash comes from the verified manifest, in case the file is replaced meanwhile.
        var stored =
            new StoredPiece(manifest, piece, file.path(), file.locatePiece(piece).offset());
        tree.addPiece(piece, ByteBuffer.wrap(stored.readVerifiedBytes()));
      }
      TreeRoot root = tree.finishTree(digest);
      tree.commitTree(digest);
      return root;
    }
  }

  private static @Nullable FileStamp findStamp(Path path) {
    try {
      return FileStamp.readStamp(path);
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException e) {
      LOGGER.debug("Cannot read {}", path, e);
      return null;
    }
  }
}
