package com.sowatch.replication.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Watermark} files of one data directory, in shared memory: that outlasts a process, but
 * not a reboot, and no backup of a disk includes it.
 *
 * <pre>
 * /dev/shm/sowatch-USER/lock               held while a process opens its directory
 * /dev/shm/sowatch-USER/ID.link            a symbolic link to the data directory
 * /dev/shm/sowatch-USER/ID/lock
 * /dev/shm/sowatch-USER/ID/GROUP.NODE.watermark
 * </pre>
 */
public final class WatermarkDirectory implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WatermarkDirectory.class);
  private static final Path USER_DIRECTORY =
      Path.of("/dev/shm", "sowatch-" + System.getProperty("user.name"));
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");
  private static final String LINK_SUFFIX = ".link";

  /** A paused process must not keep another from starting. */
  private static final Duration LOCK_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration LOCK_POLL_INTERVAL = Duration.ofMillis(2);

  /** The owner locks both bytes. Others test only the second, so that the first stays available. */
  private static final int OWNER_LOCK_OFFSET = 0;

  private static final int PROBED_LOCK_OFFSET = 1;

  /**
   * Closing any descriptor of a file drops the process's POSIX lock, so never open it twice.
   * Guarded by the class.
   */
  private static final Set<Path> LOCKED_DIRECTORIES = new HashSet<>();

  private final Path directory;

  /** Null if shared memory is unusable. */
  private final @Nullable FileChannel lockFile;

  private WatermarkDirectory(Path directory, @Nullable FileChannel lockFile) {
    this.directory = directory;
    this.lockFile = lockFile;
  }

  /** {@code dataDirectory} must be a real path. */
  public static Path getPath(Path dataDirectory) {
    return USER_DIRECTORY.resolve(
        UUID.nameUUIDFromBytes(dataDirectory.toString().getBytes(UTF_8)).toString());
  }

  /** Without usable shared memory, the result stores nothing, as if every start were a reboot. */
  static synchronized WatermarkDirectory open(Path dataDirectory) {
    Path directory = getPath(dataDirectory);
    FileChannel lockFile = null;
    try (FileChannel _ = lockUserDirectory()) {
      Path link = Path.of(directory + LINK_SUFFIX);
      if (!Files.isSymbolicLink(link)) {
        Files.createSymbolicLink(link, dataDirectory);
      }
      deleteOrphans();
      Files.createDirectories(directory);
      lockFile = FileChannel.open(directory.resolve("lock"), CREATE, WRITE);
      if (lockFile.tryLock(OWNER_LOCK_OFFSET, 1, false) == null) {
        throw new IOException("another process uses it");
      }
      lockFile.lock(PROBED_LOCK_OFFSET, 1, false);
      LOCKED_DIRECTORIES.add(directory);
      return new WatermarkDirectory(directory, lockFile);
    } catch (IOException | UnsupportedOperationException e) {
      IOUtils.closeQuietly(lockFile);
      LOGGER.warn(
          "Cannot use {}, so after a restart each replica waits for all voters: {}",
          directory,
          e.toString());
      return new WatermarkDirectory(directory, null);
    }
  }

  /** Another node may have used the same data directory's path since the last reboot. */
  Watermark openWatermark(String groupId, int nodeId) {
    return Watermark.open(
        lockFile == null ? null : directory.resolve(groupId + "." + nodeId + ".watermark"));
  }

  @Override
  public void close() {
    synchronized (WatermarkDirectory.class) {
      IOUtils.closeQuietly(lockFile);
      LOCKED_DIRECTORIES.remove(directory);
    }
  }

  /** Keeps another process from deleting, as an orphan, the directory that this one is opening. */
  private static FileChannel lockUserDirectory() throws IOException {
    createUserDirectory();
    FileChannel file = FileChannel.open(USER_DIRECTORY.resolve("lock"), CREATE, WRITE);
    try {
      long deadlineNs = System.nanoTime() + LOCK_TIMEOUT.toNanos();
      while (file.tryLock() == null) {
        if (System.nanoTime() - deadlineNs > 0) {
          throw new IOException("another process has locked it for " + LOCK_TIMEOUT);
        }
        LockSupport.parkNanos(LOCK_POLL_INTERVAL.toNanos());
      }
      return file;
    } catch (IOException e) {
      IOUtils.closeQuietly(file);
      throw e;
    }
  }

  /** Any user can create files in shared memory, and a forged watermark could lose entries. */
  private static void createUserDirectory() throws IOException {
    if (!Files.getFileStore(Path.of("/dev/shm")).type().equals("tmpfs")) {
      throw new IOException("/dev/shm is not a tmpfs");
    }
    Files.createDirectories(USER_DIRECTORY, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    PosixFileAttributes attributes =
        Files.readAttributes(USER_DIRECTORY, PosixFileAttributes.class, NOFOLLOW_LINKS);
    if (!attributes.permissions().equals(OWNER_ONLY)
        || !attributes.owner().equals(Files.getOwner(Path.of("/proc/self")))) {
      throw new IOException(USER_DIRECTORY + " must belong to this user, with mode 700");
    }
  }

  /** Deletes the files of data directories that no longer exist. */
  private static void deleteOrphans() throws IOException {
    try (DirectoryStream<Path> links =
        Files.newDirectoryStream(USER_DIRECTORY, "*" + LINK_SUFFIX)) {
      for (Path link : links) {
        Path directory = Path.of(link.toString().replace(LINK_SUFFIX, ""));
        if (!isLocked(directory) && Files.notExists(link)) {
          FileUtils.deleteQuietly(directory.toFile());
          Files.deleteIfExists(link);
        }
      }
    }
  }

  /** The data directory of a running process may be in another mount namespace, or hang. */
  private static boolean isLocked(Path directory) throws IOException {
    if (LOCKED_DIRECTORIES.contains(directory)) {
      return true;
    }
    try (FileChannel file = FileChannel.open(directory.resolve("lock"), WRITE)) {
      return file.tryLock(PROBED_LOCK_OFFSET, 1, false) == null;
    } catch (NoSuchFileException _) {
      return false;
    }
  }
}
