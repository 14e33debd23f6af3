package com.sowatch.tracker.metadata;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.ByteStreams;
import com.google.common.io.MoreFiles;
import com.sowatch.admin.MetadataFile;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.io.FileMoves;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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

  /** They stay until a good copy replaces them, since a read error may be temporary. */
  private final Set<MetadataFile> damagedFiles = ConcurrentHashMap.newKeySet();

  /** The directory is created with the first file, so that an empty tracker has no data. */
  public MetadataStore(Path directory) {
    this.directory = directory;
  }

  /** Throws status 400 for content that is not the file's, and 507 if the disk is nearly full. */
  void storeFile(MetadataFile file, InputStream content) throws IOException {
    if (!(file.isTree() ? writeFile(file, content) : writeManifest(file, content))) {
      throw new HttpError(400, "the content of " + file.getName() + " does not match its hash");
    }
    syncDirectory();
  }

  /** A registration sends the manifest again, which then needs neither a write nor space. */
  private boolean writeManifest(MetadataFile file, InputStream content) throws IOException {
    byte[] bytes = content.readNBytes(MetadataFile.MAX_MANIFEST_BYTES);
    if (verifyFile(file) && isIntact(file, ByteSource.wrap(bytes))) {
      Files.setLastModifiedTime(resolvePath(file), FileTime.from(Instant.now()));
      return true;
    }
    return writeFile(file, new ByteArrayInputStream(bytes));
  }

  /**
   * Returns false for content that is not the file's. The file is durable after the next {@link
   * #syncDirectory}.
   */
  boolean writeFile(MetadataFile file, InputStream content) throws IOException {
    long freeBytes = requireFreeBytes();
    long maxBytes =
        Math.min(freeBytes, file.isTree() ? MAX_TREE_BYTES : MetadataFile.MAX_MANIFEST_BYTES);
    // Only its owner can read a temporary file. It may contain a title's keys.
    Path partial = Files.createTempFile(directory, ".", ".tmp");
    try (FileChannel output = FileChannel.open(partial, StandardOpenOption.WRITE)) {
      if (ByteStreams.limit(content, maxBytes).transferTo(Channels.newOutputStream(output))
          == maxBytes) {
        throw maxBytes == freeBytes
            ? describeFullDisk()
            : new HttpError(413, file.getName() + " exceeds " + maxBytes + " bytes");
      }
      if (!isIntact(file, MoreFiles.asByteSource(partial))) {
        return false;
      }
      output.force(true);
      Files.move(partial, resolvePath(file), StandardCopyOption.ATOMIC_MOVE);
      damagedFiles.remove(file);
      return true;
    } finally {
      Files.deleteIfExists(partial);
    }
  }

  /** Returns the space for new files; status 507 if there is none. */
  long requireFreeBytes() throws IOException {
    if (!Files.isDirectory(directory)) {
      Files.createDirectories(directory);
      FileMoves.syncDirectory(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
    }
    // Unlike a FileStore, this does not parse the mount table.
    File disk = directory.toFile();
    long freeBytes = disk.getUsableSpace() - Math.min(RESERVED_BYTES, disk.getTotalSpace() / 10);
    if (freeBytes <= 0) {
      throw describeFullDisk();
    }
    return freeBytes;
  }

  private HttpError describeFullDisk() {
    return new HttpError(507, "the disk of " + directory + " is nearly full");
  }

  void syncDirectory() throws IOException {
    FileMoves.syncDirectory(directory);
  }

  Path resolvePath(MetadataFile file) {
    return directory.resolve(file.getName());
  }

  /** Returns the verified file, or null if it is absent or has the wrong content. */
  byte @Nullable [] readManifest(MetadataFile file) throws IOException {
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(resolvePath(file));
    } catch (NoSuchFileException _) {
      damagedFiles.remove(file);
      return null;
    } catch (IOException e) {
      markDamaged(file, e.toString());
      throw e;
    }
    return checkContent(file, ByteSource.wrap(bytes)) ? bytes : null;
  }

  /** Returns unverified bytes, or null if the tree is absent or known to be damaged. */
  byte @Nullable [] readTreeBytes(MetadataFile file, long offset, int length) throws IOException {
    try {
      return damagedFiles.contains(file)
          ? null
          : MoreFiles.asByteSource(resolvePath(file)).slice(offset, length).read();
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException e) {
      markDamaged(file, e.toString());
      throw e;
    }
  }

  /** Returns whether the file is intact. Otherwise it counts as missing, and so is copied again. */
  boolean verifyFile(MetadataFile file) {
    try {
      return file.isTree()
          ? checkContent(file, MoreFiles.asByteSource(resolvePath(file)))
          : readManifest(file) != null;
    } catch (NoSuchFileException _) {
      damagedFiles.remove(file);
      return false;
    } catch (IOException e) {
      markDamaged(file, e.toString());
      return false;
    }
  }

  boolean isDamaged(MetadataFile file) {
    return damagedFiles.contains(file);
  }

  private boolean checkContent(MetadataFile file, ByteSource content) throws IOException {
    if (!isIntact(file, content)) {
      markDamaged(file, "it does not match its hash");
      return false;
    }
    damagedFiles.remove(file);
    return true;
  }

  private void markDamaged(MetadataFile file, String cause) {
    // An interrupt also fails a read.
    if (!Thread.currentThread().isInterrupted() && damagedFiles.add(file)) {
      LOG.warn("{} is damaged: {}", resolvePath(file), cause);
    }
  }

  boolean containsName(String name) {
    return Files.exists(directory.resolve(name));
  }

  /** Includes the names of partial and damaged files. */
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

  static boolean isIntact(MetadataFile file, ByteSource content) throws IOException {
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
