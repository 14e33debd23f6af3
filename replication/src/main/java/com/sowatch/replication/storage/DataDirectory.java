package com.sowatch.replication.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.IOUtils;
import org.apache.commons.lang3.StringUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's locked directory. The format version in {@code identity} covers every file under it.
 *
 * <pre>
 * identity               format version, cluster id and node id
 * identity.copy          the same, from which a damaged identity is repaired
 * write-ahead-0, -1      see {@link WriteAheadLog}
 * groups/ID/             see {@link ReplicaStorage}
 * groups/ID.discarded    marks that this node once deleted or set aside data of the group
 * groups/ID.corrupt/     the latest data that failed verification, kept for inspection
 * unidentified-N/        what the directory had when both identity files were damaged
 * </pre>
 */
public final class DataDirectory implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final int FORMAT_VERSION = 1;
  private static final String UNIDENTIFIED_PREFIX = "unidentified-";
  private static final int WRITE_AHEAD_FILE_BYTES = 8 << 20;

  /** Closing any descriptor of a file drops the process's POSIX lock, so never open it twice. */
  private static final Set<Path> LOCKED_ROOTS = ConcurrentHashMap.newKeySet();

  private final Path root;
  private final int nodeId;
  private final Path groupsDirectory;
  private final FileChannel lockFile;
  private final WriteAheadLog writeAheadLog;
  private final WatermarkDirectory watermarks;

  private DataDirectory(Path root, int nodeId, FileChannel lockFile) {
    this.root = root;
    this.nodeId = nodeId;
    this.groupsDirectory = root.resolve("groups");
    this.lockFile = lockFile;
    this.writeAheadLog = new WriteAheadLog(root, WRITE_AHEAD_FILE_BYTES);
    this.watermarks = WatermarkDirectory.open(root);
  }

  /** Creates or locks {@code path}, and refuses one of another format, cluster or node. */
  public static DataDirectory open(Path path, String clusterId, int nodeId) throws IOException {
    DurableFiles.createDirectories(path);
    Path root = path.toRealPath();
    if (!LOCKED_ROOTS.add(root)) {
      throw new IOException("data directory " + root + " is in use by this process");
    }
    FileChannel lockFile = null;
    try {
      lockFile = FileChannel.open(root.resolve("lock"), CREATE, WRITE);
      if (lockFile.tryLock() == null) {
        throw new IOException("data directory " + root + " is in use by another process");
      }
      var directory = new DataDirectory(root, nodeId, lockFile);
      try {
        directory.bindIdentity(
            "format " + FORMAT_VERSION + ", cluster " + clusterId + ", node " + nodeId);
      } catch (IOException e) {
        directory.watermarks.close();
        throw e;
      }
      return directory;
    } catch (IOException e) {
      IOUtils.closeQuietly(lockFile);
      LOCKED_ROOTS.remove(root);
      throw e;
    }
  }

  /** Opens and verifies a replica's files. Corrupt ones are set aside, and it starts empty. */
  public ReplicaStorage openReplica(String groupId, long segmentBytes) throws IOException {
    try {
      return openStorage(groupId, segmentBytes);
    } catch (CorruptDataException e) {
      LOGGER.error(
          "Group {}: {}. Moving its data to {} and recovering from the other members.",
          groupId,
          e.getMessage(),
          getCorruptDirectory(groupId));
      setDataAside(groupId);
      return openStorage(groupId, segmentBytes);
    }
  }

  /** Returns whether the group is known to have existed, so that it must not be created again. */
  public boolean hasDiscardedData(String groupId) {
    return Files.exists(getDiscardMarker(groupId));
  }

  /** Includes the groups whose data was deleted or set aside. */
  public Set<String> listGroupIds() {
    try (Stream<Path> paths = Files.list(groupsDirectory)) {
      return paths
          .map(path -> StringUtils.substringBefore(path.getFileName().toString(), '.'))
          .collect(Collectors.toSet());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deletes the files of a stopped replica. */
  public void deleteReplica(String groupId) throws IOException {
    if (Files.exists(groupsDirectory.resolve(groupId))) {
      setDataAside(groupId); // Atomic, unlike a recursive deletion.
    }
    FileUtils.deleteDirectory(getCorruptDirectory(groupId).toFile());
  }

  @Override
  public void close() throws IOException {
    writeAheadLog.close();
    watermarks.close();
    lockFile.close();
    LOCKED_ROOTS.remove(root);
  }

  private ReplicaStorage openStorage(String groupId, long segmentBytes) throws IOException {
    Watermark watermark = watermarks.openWatermark(groupId, nodeId);
    try {
      return ReplicaStorage.open(
          groupsDirectory.resolve(groupId), writeAheadLog, watermark, segmentBytes);
    } catch (IOException e) {
      watermark.close();
      throw e;
    }
  }

  private void setDataAside(String groupId) throws IOException {
    DurableFiles.writeAtomically(getDiscardMarker(groupId), new byte[0]);
    FileUtils.deleteDirectory(getCorruptDirectory(groupId).toFile());
    DurableFiles.move(groupsDirectory.resolve(groupId), getCorruptDirectory(groupId));
  }

  private Path getDiscardMarker(String groupId) {
    return groupsDirectory.resolve(groupId + ".discarded");
  }

  private Path getCorruptDirectory(String groupId) {
    return groupsDirectory.resolve(groupId + ".corrupt");
  }

  private static boolean isUnidentifiable(Path file) throws IOException {
    return Files.exists(file)
        && !Files.readString(file, ISO_8859_1).matches("(?s)format [0-9]+,.*");
  }

  /** The files may be another cluster's, so they are neither used nor deleted. */
  private void setDirectoryAside() throws IOException {
    Path target = Files.createTempDirectory(root, UNIDENTIFIED_PREFIX);
    LOGGER.error(
        "Both identity files are damaged. Moving the data to {} and recovering from the other"
            + " members.",
        target);
    try (Stream<Path> paths = Files.list(root)) {
      // The identity is last, so that the next start completes an interrupted move.
      for (Path path : paths.toList()) {
        String name = path.getFileName().toString();
        if (name.equals("groups") || name.startsWith("write-ahead-")) {
          DurableFiles.move(path, target.resolve(name));
        }
      }
    }
    DurableFiles.move(root.resolve("identity"), target.resolve("identity"));
  }

  private void bindIdentity(String expected) throws IOException {
    Path file = root.resolve("identity");
    Path copy = root.resolve("identity.copy");
    byte[] content = (expected + "\n").getBytes(ISO_8859_1);
    if (isUnidentifiable(file) && isUnidentifiable(copy)) {
      setDirectoryAside();
    }
    boolean isCopyIntact = Files.exists(copy) && Arrays.equals(Files.readAllBytes(copy), content);
    if (!Files.exists(file)) {
      if (Files.exists(groupsDirectory)) {
        throw new IOException("data directory " + root + " has groups but no identity file");
      }
      DurableFiles.writeAtomically(file, content);
    }
    String actual = Files.readString(file, ISO_8859_1).strip();
    boolean isOtherFormat = actual.matches("format (?!" + FORMAT_VERSION + ",)[0-9]+,.*");
    if (!actual.equals(expected) && isCopyIntact && !isOtherFormat) {
      LOGGER.error("{} is damaged. Restoring it from {}.", file, copy);
      DurableFiles.writeAtomically(file, content);
    } else if (!actual.equals(expected)) {
      throw new IOException(
          "data directory %s is for \"%s\", expected \"%s\""
              .formatted(
                  root, StringUtils.truncate(actual, 200).replaceAll("[^ -~]", "?"), expected));
    }
    if (!isCopyIntact) {
      DurableFiles.writeAtomically(copy, content);
    }
    DurableFiles.createDirectories(groupsDirectory);
  }
}
