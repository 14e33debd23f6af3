package com.sowatch.tracker.metadata;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import com.sowatch.admin.MetadataFile;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.io.FileMoves;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One tracker's {@link MetadataFile}s. A file is verified and synced before it has its name. */
public final class MetadataStore {
  public static final String DIRECTORY_NAME = "metadata";

  private static final Logger LOG = LoggerFactory.getLogger(MetadataStore.class);

  /** The tree of a title of 2 TB. */
  private static final long MAX_TREE_BYTES = 5L << 30;

  /** The logs share the disk, so this much stays free, or a tenth of a smaller disk. */
  private static final long RESERVED_BYTES = 4L << 30;

  private final Path directory;

  /** The directory is created with the first file, so that an empty tracker has no data. */
  public MetadataStore(Path directory) {
    this.directory = directory;
  }

  /** Throws status 400 for content that is not the file's, and 507 if the disk is nearly full. */
  void storeFile(MetadataFile file, InputStream content) throws IOException {
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
      FileMoves.syncDirectory(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
    }
    FileStore disk = Files.getFileStore(directory);
    long freeBytes = disk.getUsableSpace() - Math.min(RESERVED_BYTES, disk.getTotalSpace() / 10);
    long maxBytes =
        Math.min(freeBytes, file.isTree() ? MAX_TREE_BYTES : MetadataFile.MAX_MANIFEST_BYTES);
    // Only its owner can read a temporary file. It may contain a title's keys.
    Path partial = Files.createTempFile(directory, ".", ".tmp");
    try (FileChannel output = FileChannel.open(partial, StandardOpenOption.WRITE)) {
      if (maxBytes <= 0
          || ByteStreams.limit(content, maxBytes).transferTo(Channels.newOutputStream(output))
              == maxBytes) {
        throw maxBytes == freeBytes
            ? new HttpError(507, "the disk of " + directory + " is nearly full")
            : new HttpError(413, file.getName() + " exceeds " + maxBytes + " bytes");
      }
      if (!isIntact(file, MoreFiles.asByteSource(partial))) {
        throw new HttpError(400, "the content of " + file.getName() + " does not match its hash");
      }
      output.force(true);
      FileMoves.moveDurably(partial, resolvePath(file));
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  Path resolvePath(MetadataFile file) {
    return directory.resolve(file.getName());
  }

  /** Returns the verified file, or null. A damaged one is deleted, so that it is fetched again. */
  byte @Nullable [] readManifest(MetadataFile file) throws IOException {
    try {
      byte[] bytes = Files.readAllBytes(resolvePath(file));
      if (isIntact(file, ByteSource.wrap(bytes))) {
        return bytes;
      }
      LOG.warn("deleting {}, which is damaged", resolvePath(file));
      Files.deleteIfExists(resolvePath(file));
      return null;
    } catch (NoSuchFileException _) {
      return null;
    }
  }

  /** Includes the names of partial files. */
  Set<String> listNames() throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> path.getFileName().toString())
          .collect(Collectors.toCollection(HashSet::new));
    } catch (NoSuchFileException _) {
      return new HashSet<>();
    }
  }

  void deleteIfOlder(String name, Instant time) throws IOException {
    try {
      if (Files.getLastModifiedTime(directory.resolve(name)).toInstant().isBefore(time)) {
        Files.delete(directory.resolve(name));
      }
    } catch (NoSuchFileException e) {
      LOG.debug("{} has just been renamed", name, e);
    }
  }

  private static boolean isIntact(MetadataFile file, ByteSource content) throws IOException {
    if (file.isTree()) {
      long treeBytes = content.size() - Manifest.HASH_BYTES;
      return treeBytes > 0
          && Arrays.equals(
              content.slice(0, treeBytes).hash(Hashing.sha256()).asBytes(),
              content.slice(treeBytes, Manifest.HASH_BYTES).read());
    }
    try {
      var _ = file.decodeManifest(content.read());
      return true;
    } catch (IllegalArgumentException _) {
      return false;
    }
  }
}
