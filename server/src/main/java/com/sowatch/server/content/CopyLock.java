package com.sowatch.server.content;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sowatch.source.storage.FileStamp;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The exclusive right to a title's partial file, among servers that share a directory. It locks a
 * file of its own, because closing any descriptor of a file releases the process's locks on it.
 */
final class CopyLock implements AutoCloseable {
  private static final Set<Path> OPEN_PATHS = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel channel;

  private CopyLock(Path path, FileChannel channel) {
    this.path = path;
    this.channel = channel;
  }

  /** Returns null if another server holds the lock. */
  static @Nullable CopyLock tryAcquire(Path directory, int titleId) throws IOException {
    Path path = directory.toRealPath().resolve(titleId + ".partial-lock");
    if (!OPEN_PATHS.add(path)) {
      return null;
    }
    CopyLock lock = null;
    try {
      lock = tryLockFile(path);
    } catch (NoSuchFileException _) {
      // Its holder has just released it.
    } finally {
      if (lock == null) {
        OPEN_PATHS.remove(path);
      }
    }
    return lock;
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      Files.deleteIfExists(path);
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
      return isLocked ? new CopyLock(path, channel) : null;
    } finally {
      if (!isLocked) {
        channel.close();
      }
    }
  }
}
