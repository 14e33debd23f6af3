package com.sowatch.client.storage;

import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.protocol.io.FileMoves;
import com.sowatch.source.net.LogThrottle;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A viewer's durable state, locked for one instance. Damaged files are written again from memory. A
 * stored credential always comes with the highest map version served to its peer id: if that
 * version is lost or cannot be stored, the credential is dropped, and the next start is a new
 * viewer's. Thread-safe.
 */
public final class StateDirectory implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateDirectory.class);
  private static final String FORMAT = "sowatch-viewer-state/1";
  private static final int MAX_FILE_BYTES = 4_096;
  private static final Set<String> ENTRY_NAMES =
      Set.of(
          "format",
          "lock",
          "credential",
          "map-version",
          "map-version-copy",
          "cache",
          OfferLog.FILE_NAME);

  /** Closing any descriptor of a file drops the process's POSIX lock, so never open it twice. */
  private static final Set<Path> LOCKED_DIRECTORIES = ConcurrentHashMap.newKeySet();

  private static final class InUseException extends IOException {
    private static final long serialVersionUID = 1;

    InUseException(Path directory) {
      super("state directory " + directory + " is in use by another viewer");
    }
  }

  private final Path directory;
  private final LogThrottle warningThrottle = new LogThrottle();
  private final OfferLog offerLog;
  private @Nullable FileChannel lockFile;
  private @Nullable Object lockFileKey;
  private @Nullable Credential credential;
  private long mapVersion;

  /** Whether the next start could find {@link #credential}. */
  private boolean isCredentialStored;

  /** The stored peer id could not be read, so its files are left for a later start. */
  private boolean isIdentityUnreadable;

  private @Nullable IOException readFailure;
  private boolean isClosed;

  private StateDirectory(Path directory, OfferLog.Machine machine) {
    this.directory = directory;
    offerLog = new OfferLog(directory, machine);
  }

  /** Opens a state directory, or makes one of a missing or empty directory. */
  public static StateDirectory open(Path path) throws IOException {
    return open(path, OfferLog.Machine.readCurrent());
  }

  static StateDirectory open(Path path, OfferLog.Machine machine) throws IOException {
    Path directory = createDirectory(path);
    if (!LOCKED_DIRECTORIES.add(directory)) {
      throw new InUseException(directory);
    }
    try {
      var state = new StateDirectory(directory, machine);
      state.checkFormat();
      state.loadFiles();
      return state;
    } catch (IOException e) {
      LOCKED_DIRECTORIES.remove(directory);
      throw e;
    }
  }

  /**
   * Returns the real path. A full or failing disk is tolerated as for any later write, each of
   * which tries again. A path that is not permitted, or leads through a file, is the caller's
   * error.
   */
  private static Path createDirectory(Path path) throws IOException {
    try {
      return Files.createDirectories(path).toRealPath();
    } catch (AccessDeniedException | FileAlreadyExistsException e) {
      throw e;
    } catch (IOException e) {
      Path absolutePath = path.toAbsolutePath();
      Path ancestor = absolutePath;
      while (ancestor != null && !Files.exists(ancestor)) {
        ancestor = ancestor.getParent();
      }
      if (ancestor == null || !Files.isDirectory(ancestor)) {
        throw e;
      }
      return ancestor.toRealPath().resolve(ancestor.relativize(absolutePath));
    }
  }

  public Path getCacheDirectory() {
    return directory.resolve("cache");
  }

  public OfferLog getOfferLog() {
    return offerLog;
  }

  public synchronized @Nullable Credential readCredential() {
    return credential;
  }

  /** A failure is logged; it costs the peer id at the next start, at most. */
  public synchronized void writeCredential(Credential newCredential) {
    credential = newCredential;
    restoreFiles();
  }

  public synchronized long readMapVersion() {
    return mapVersion;
  }

  /** When this returns, no later start has this viewer's peer id and a lower version. */
  public synchronized void writeMapVersion(long newMapVersion) throws IOException {
    mapVersion = newMapVersion;
    try {
      writeFiles();
    } catch (IOException e) {
      if (isCredentialStored && e instanceof InUseException) {
        throw e;
      }
      if (isCredentialStored) {
        deleteCredential();
      }
      logFailure(e);
    }
  }

  /** Writes the files that are missing or damaged. A failure is logged. */
  public synchronized void restoreFiles() {
    try {
      writeFiles();
    } catch (IOException e) {
      logFailure(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (isClosed) {
      return;
    }
    offerLog.close();
    // A directory that the user has deleted stays deleted.
    if (Files.exists(directory)) {
      restoreFiles();
    }
    isClosed = true;
    try {
      releaseLock();
    } finally {
      LOCKED_DIRECTORIES.remove(directory);
    }
  }

  private void checkFormat() throws IOException {
    String format = Objects.requireNonNullElse(readText("format"), "").strip();
    if (format.equals(FORMAT) || !Files.exists(directory)) {
      return;
    }
    if (format.matches("sowatch-viewer-state/[0-9]+")) {
      throw new IOException(directory + " has the format " + format + "; expected " + FORMAT);
    }
    // The cache deletes files, so it must never adopt a directory that holds anything else.
    try (Stream<Path> entries = Files.list(directory)) {
      List<String> names =
          entries
              .map(entry -> entry.getFileName().toString())
              .filter(name -> !name.startsWith(".") && !name.equals("lost+found"))
              .toList();
      boolean hasOwnFile = names.contains("lock") || names.contains("map-version-copy");
      if (!names.isEmpty() && !(hasOwnFile && ENTRY_NAMES.containsAll(names))) {
        throw new IOException(directory + " is neither empty nor a viewer's state directory");
      }
    }
  }

  private synchronized void loadFiles() throws IOException {
    try {
      acquireLock();
    } catch (InUseException e) {
      throw e;
    } catch (IOException e) {
      LOGGER.debug("The lock file cannot be written", e); // Nor can any other, as reported below.
    }
    readFailure = null;
    long storedVersion = Math.max(readPlainVersion(), readCopiedVersion());
    mapVersion = Math.max(0, storedVersion);
    if (storedVersion >= 0) {
      readFailure = null;
      credential = parseCredential(readText("credential"));
    }
    if (readFailure != null) {
      LOGGER.warn(
          "Using a temporary peer id; cannot read the stored one: {}", readFailure.toString());
      isIdentityUnreadable = true;
      mapVersion = 0;
      return;
    }
    try {
      acquireLock();
      if (credential == null && Files.exists(directory.resolve("credential"))) {
        LOGGER.warn("Starting with a new peer id, because {} is damaged", directory);
        deleteCredential();
      }
      if (credential == null) {
        // The version bound the lost peer id. The next id may be of a cluster with a lower one.
        mapVersion = 0;
      }
      // Written even if intact, to learn now whether later versions can be stored.
      SecretFiles.writeSecret(prepareFile("map-version-copy"), formatCopy(mapVersion));
      writeFiles();
    } catch (IOException e) {
      credential = null;
      isCredentialStored = false;
      logFailure(e);
    }
  }

  private void writeFiles() throws IOException {
    if (isClosed) {
      throw new IOException("state directory " + directory + " is closed");
    }
    acquireLock();
    writeText("format", FORMAT + "\n");
    if (isIdentityUnreadable) {
      return;
    }
    writeText("map-version-copy", formatCopy(mapVersion));
    if (mapVersion > 0 || Files.exists(directory.resolve("map-version"))) {
      writeText("map-version", mapVersion + "\n");
    }
    if (credential != null) {
      isCredentialStored = true;
      writeText("credential", credential.toText());
    }
  }

  /** Does nothing while the locked file is still the directory's. */
  private void acquireLock() throws IOException {
    Path file = directory.resolve("lock");
    if (lockFile != null && Files.exists(file) && Objects.equals(lockFileKey, readKey(file))) {
      return;
    }
    releaseLock();
    Files.createDirectories(directory);
    lockFile =
        FileChannel.open(prepareFile("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    lockFileKey = readKey(file);
    if (lockFile.tryLock() == null) {
      releaseLock();
      throw new InUseException(directory);
    }
  }

  private void releaseLock() throws IOException {
    FileChannel locked = lockFile;
    lockFile = null;
    if (locked != null) {
      locked.close();
    }
  }

  private static @Nullable Object readKey(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }

  private void deleteCredential() throws IOException {
    if (Files.deleteIfExists(prepareFile("credential"))) {
      FileMoves.syncDirectory(directory);
    }
    isCredentialStored = false;
  }

  /** Returns -1 if the file is damaged. Without its line end, it may have lost digits. */
  private long readPlainVersion() {
    String text = readText("map-version");
    return text != null && text.matches("[0-9]{1,18}\r?\n") ? Long.parseLong(text.strip()) : -1;
  }

  /** Returns -1 if the file is damaged. */
  private long readCopiedVersion() {
    String text = readText("map-version-copy");
    if (text == null || !text.matches("[0-9]{1,18} [0-9a-f]{8}\n")) {
      return -1;
    }
    long version = Long.parseLong(text.substring(0, text.indexOf(' ')));
    return text.equals(formatCopy(version)) ? version : -1;
  }

  private static String formatCopy(long version) {
    var checksum = new CRC32();
    checksum.update(Long.toString(version).getBytes(StandardCharsets.US_ASCII));
    return version + " " + String.format("%08x", checksum.getValue()) + "\n";
  }

  private static @Nullable Credential parseCredential(@Nullable String text) {
    try {
      return text == null ? null : Credential.parse(text);
    } catch (IllegalArgumentException e) {
      return null;
    }
  }

  /** Returns null if the file is missing or damaged, or after setting {@link #readFailure}. */
  private @Nullable String readText(String name) {
    Path file = directory.resolve(name);
    try {
      BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
      return attributes.isRegularFile() && attributes.size() <= MAX_FILE_BYTES
          ? SecretFiles.readSecret(file, text -> text)
          : null;
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException e) {
      readFailure = e;
      return null;
    }
  }

  private void writeText(String name, String text) throws IOException {
    if (!text.equals(readText(name))) {
      SecretFiles.writeSecret(prepareFile(name), text);
    }
  }

  private Path prepareFile(String name) throws IOException {
    return StatePaths.prepareFile(directory.resolve(name));
  }

  private void logFailure(IOException failure) {
    if (warningThrottle.tryAcquire()) {
      LOGGER.warn("Cannot write the state directory; playback goes on: {}", failure.toString());
    }
  }
}
