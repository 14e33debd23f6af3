package com.sowatch.server.publishing;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Owns the staging files whose names start with its run's id. Those of a run that was killed have
 * an unlocked lock file, and the next run deletes them.
 */
final class StagingLock implements AutoCloseable {
  private static final String SUFFIX = ".staging-lock";

  /** Opening a locked file again would release this process's lock. */
  private static final Set<String> OWN_RUN_IDS = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final String runId = UUID.randomUUID().toString();
  private final FileChannel channel;

  StagingLock(Path directory) throws IOException {
    this.directory = Files.createDirectories(directory);
    deleteAbandonedFiles();
    OWN_RUN_IDS.add(runId);
    channel = FileChannel.open(directory.resolve(runId + SUFFIX), CREATE_NEW, WRITE);
    channel.lock();
    // An empty file belongs to a run that has yet to lock it.
    channel.write(ByteBuffer.allocate(1));
  }

  String getRunId() {
    return runId;
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      deleteFiles(runId);
    } finally {
      OWN_RUN_IDS.remove(runId);
    }
  }

  private void deleteAbandonedFiles() throws IOException {
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(directory, "????????-????-????-????-????????????" + SUFFIX)) {
      for (Path path : paths) {
        String otherId = path.getFileName().toString().replace(SUFFIX, "");
        if (!OWN_RUN_IDS.contains(otherId)) {
          deleteIfAbandoned(path, otherId);
        }
      }
    }
  }

  private void deleteIfAbandoned(Path lockFile, String otherId) throws IOException {
    try (FileChannel other = FileChannel.open(lockFile, WRITE)) {
      if (other.size() > 0 && other.tryLock() != null) {
        deleteFiles(otherId);
      }
    } catch (FileSystemException _) {
      // Its run has just ended, or belongs to another user.
    }
  }

  private void deleteFiles(String id) throws IOException {
    try (DirectoryStream<Path> paths =
        Files.newDirectoryStream(
            directory,
            path ->
                path.getFileName().toString().startsWith(id)
                    && path.toString().endsWith(".staging"))) {
      for (Path path : paths) {
        Files.deleteIfExists(path);
      }
    }
    Files.deleteIfExists(directory.resolve(id + SUFFIX));
  }
}
