package com.sowatch.client.storage;

import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.SecretFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A viewer's durable state, locked for one instance: the files {@code format}, {@code credential}
 * and {@code map-version}, and the directory {@code cache}.
 */
public final class StateDirectory implements AutoCloseable {
  private static final String FORMAT = "sowatch-viewer-state/1";

  /** Closing any descriptor of a file drops the process's POSIX lock, so never open it twice. */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private final Path directory;
  private final FileChannel lockFile;

  private StateDirectory(Path directory, FileChannel lockFile) {
    this.directory = directory;
    this.lockFile = lockFile;
  }

  /** Opens a state directory, or makes one of a missing or empty directory. */
  public static StateDirectory open(Path path) throws IOException {
    Path directory = Files.createDirectories(path).toRealPath();
    String inUseMessage = "state directory " + directory + " is in use by another viewer";
    if (!LOCKED_DIRECTORIES.add(directory)) {
      throw new IOException(inUseMessage);
    }
    try {
      checkFormat(directory);
      FileChannel lockFile =
          FileChannel.open(
              directory.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      if (lockFile.tryLock() == null) {
        lockFile.close();
        throw new IOException(inUseMessage);
      }
      return new StateDirectory(directory, lockFile);
    } catch (IOException e) {
      LOCKED_DIRECTORIES.remove(directory);
      throw e;
    }
  }

  public Path getCacheDirectory() {
    return directory.resolve("cache");
  }

  public @Nullable Credential readCredential() throws IOException {
    Path file = directory.resolve("credential");
    return Files.exists(file) ? SecretFiles.readSecret(file, Credential::parse) : null;
  }

  public void writeCredential(Credential credential) throws IOException {
    SecretFiles.writeSecret(directory.resolve("credential"), credential.toText());
  }

  public long readMapVersion() throws IOException {
    Path file = directory.resolve("map-version");
    return Files.exists(file)
        ? SecretFiles.readSecret(file, text -> Long.parseLong(text.strip()))
        : 0;
  }

  /** The version is durable when this returns. */
  public void writeMapVersion(long mapVersion) throws IOException {
    SecretFiles.writeSecret(directory.resolve("map-version"), mapVersion + "\n");
  }

  @Override
  public void close() throws IOException {
    if (lockFile.isOpen()) {
      lockFile.close();
      LOCKED_DIRECTORIES.remove(directory);
    }
  }

  private static void checkFormat(Path directory) throws IOException {
    Path file = directory.resolve("format");
    if (!Files.exists(file)) {
      // The cache deletes files, so it must never adopt a directory that holds anything else.
      try (Stream<Path> entries = Files.list(directory)) {
        if (entries.anyMatch(entry -> !entry.getFileName().toString().startsWith("."))) {
          throw new IOException(directory + " is neither empty nor a viewer's state directory");
        }
      }
      SecretFiles.writeSecret(file, FORMAT + "\n");
    }
    String format = SecretFiles.readSecret(file, String::strip);
    if (!format.equals(FORMAT)) {
      throw new IOException(directory + " has the format " + format + "; expected " + FORMAT);
    }
  }
}
