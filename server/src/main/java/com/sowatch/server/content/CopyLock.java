package com.sowatch.server.content;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sowatch.source.storage.FileStamp;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The exclusive right to a title's partial file, among servers that share a directory. It locks a
 * file of its own, because closing any descriptor of a file releases the process's locks on it.
 */
final class CopyLock implements AutoCloseable {
  private static final Set<Path> OPEN_PATHS = ConcurrentHashMap.newKeySet();

  /** A holder that has not renewed its lock for this long is paused or hung, and loses it. */
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(2);

  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(5);

  private final Path path;
  private final FileChannel channel;
  private final @Nullable Object fileKey;

  private CopyLock(Path path, FileChannel channel, @Nullable Object fileKey) {
    this.fileKey = fileKey;
    this.path = path;
    this.channel = channel;
  }

  /** Returns null if another server holds the lock. */
  static @Nullable CopyLock tryAcquire(Path directory, int titleId) throws IOException {
    return tryAcquire(directory, titleId, Instant.now());
  }

  static @Nullable CopyLock tryAcquire(Path directory, int titleId, Instant now)
      throws IOException {
    Path path = directory.toRealPath().resolve(titleId + ".partial-lock");
    if (!OPEN_PATHS.add(path)) {
      return null;
    }
    CopyLock lock = null;
    try {
      lock = tryLockFile(path);
      if (lock == null && isIdle(path, now)) {
        // If the holder resumes, it writes only to unlinked files.
        Files.deleteIfExists(resolvePartialPath(directory, titleId));
        Files.delete(path);
      }
    } catch (NoSuchFileException _) {
      // Its holder has just released it.
    } finally {
      if (lock == null) {
        OPEN_PATHS.remove(path);
      }
    }
    return lock;
  }

  /** A file server's clock may be behind {@code now}, so a new file's time must agree. */
  private static boolean isIdle(Path path, Instant now) throws IOException {
    Instant deadline = Files.getLastModifiedTime(path).toInstant().plus(MAX_IDLE_TIME);
    if (now.isBefore(deadline)) {
      return false;
    }
    Path probe = Files.createFile(path.resolveSibling("." + UUID.randomUUID() + ".tmp"));
    try {
      return deadline.isBefore(Files.getLastModifiedTime(probe).toInstant());
    } finally {
      Files.deleteIfExists(probe);
    }
  }

  static Path resolvePartialPath(Path directory, int titleId) {
    return directory.resolve(titleId + ".partial");
  }

  /** Throws if another server has revoked the lock. */
  void renewLock() throws IOException {
    touchFile(channel);
    if (!isHeld()) {
      throw new IOException("another server has taken over " + path);
    }
  }

  /**
   * Renews the lock until the result is run. For a download, which has its own timeouts and can
   * take longer than {@link #MAX_IDLE_TIME}.
   */
  Runnable startRenewals() {
    var end = new CountDownLatch(1);
    Thread.startVirtualThread(() -> {
      try {
        while (!end.await(RENEWAL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
          touchFile(channel);
        }
      } catch (IOException | InterruptedException _) {
        // The lock has been closed.
      }
    });
    return end::countDown;
  }

  private boolean isHeld() throws IOException {
    return Files.exists(path) && Objects.equals(fileKey, FileStamp.readStamp(path).fileKey());
  }

  /** Setting the time by path would open and close the file. */
  private static void touchFile(FileChannel channel) throws IOException {
    try {
      channel.write(ByteBuffer.allocate(1), 0);
    } catch (ClosedChannelException e) {
      throw e;
    } catch (IOException _) {
      // On a full disk, the lock is needed to delete a partial file.
    }
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      if (isHeld()) {
        Files.deleteIfExists(path);
      }
    } finally {
      OPEN_PATHS.remove(path);
    }
  }

  private static @Nullable CopyLock tryLockFile(Path path) throws IOException {
    FileChannel.open(path, CREATE, WRITE).close();
    FileStamp stamp = FileStamp.readStamp(path);
    FileChannel channel = FileChannel.open(path, WRITE);
    boolean isLocked = false;
    try {
      // The previous holder may have deleted the file after it was opened here.
      isLocked = channel.tryLock() != null && stamp.equals(FileStamp.readStamp(path));
      if (!isLocked) {
        return null;
      }
      touchFile(channel);
      return new CopyLock(path, channel, stamp.fileKey());
    } catch (OverlappingFileLockException _) {
      return null;
    } finally {
      if (!isLocked) {
        channel.close();
      }
    }
  }
}
