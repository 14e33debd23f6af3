package com.sowatch.server;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.server.catalogue.StoredCopy;
import com.sowatch.source.storage.FileStamp;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The secret behind a server's TLS key. Descriptors pin that key, and without trackers nobody can
 * learn a new one, so it must outlast restarts, renewed credentials and rotated cluster keys.
 */
final class TlsSeed implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsSeed.class);
  private static final int SEED_BYTES = 32;

  private final Path directory;
  private final Path file;
  private final byte[] seed;

  /** Of the directory that had the file, or null if the seed is stored elsewhere. */
  private @Nullable Object directoryKey;

  /** Keeps that directory's inode allocated, so that a replacement cannot get the same key. */
  private volatile @Nullable Closeable directoryHandle;

  TlsSeed(Path directory, Credential credential, byte[] seed) throws IOException {
    this.directory = directory;
    this.seed = seed;
    file = directory.resolve(formatFileName(credential));
    if (Files.exists(file)) {
      adoptDirectory(FileStamp.readStamp(directory).fileKey());
    }
  }

  /**
   * Stores the seed again if a renewal has replaced its directory. A file that was only deleted
   * stays so, since that is how an operator changes the key.
   */
  synchronized void followDirectory() throws IOException {
    if (directoryKey == null) {
      return;
    }
    Object currentKey = FileStamp.readStamp(directory).fileKey();
    if (!directoryKey.equals(currentKey)) {
      if (Files.notExists(file)) {
        SecretFiles.writeSecret(file, HexFormat.of().formatHex(seed));
      }
      adoptDirectory(currentKey);
    }
  }

  /** Follows the directory once more, on another thread in case its disk hangs. */
  @Override
  public void close() throws IOException {
    Runnable lastStep =
        () -> {
          try {
            followDirectory();
          } catch (IOException e) {
            LOGGER.error("Cannot store the TLS seed again: {}", e.toString());
          }
        };
    Uninterruptibles.joinUninterruptibly(
        Thread.ofPlatform().name("seed-writer").daemon().start(lastStep), StoredCopy.FLUSH_TIMEOUT);
    releaseDirectory();
  }

  private void releaseDirectory() throws IOException {
    Closeable handle = directoryHandle;
    if (handle != null) {
      handle.close();
    }
  }

  @SuppressWarnings("StreamResourceLeak") // The handle is closed by close().
  private void adoptDirectory(@Nullable Object key) throws IOException {
    releaseDirectory();
    directoryKey = key;
    try {
      directoryHandle = Files.newDirectoryStream(directory);
    } catch (AccessDeniedException e) {
      LOGGER.debug("Cannot open {}, so a replacement may go unnoticed", directory, e);
    }
  }

  /** Keeps the seed in the first of {@code directories} that is writable. */
  static byte[] loadOrCreate(List<Path> directories, Credential credential) throws IOException {
    String name = formatFileName(credential);
    for (Path directory : directories) {
      if (Files.exists(directory.resolve(name))) {
        return SecretFiles.readSecret(directory.resolve(name), TlsSeed::parseSeed);
      }
    }
    // Random, so that no credential or cluster key yields it after its removal.
    byte[] seed = new byte[SEED_BYTES];
    new SecureRandom().nextBytes(seed);
    if (directories.stream().anyMatch(directory -> tryWriteSeed(directory.resolve(name), seed))) {
      return seed;
    }
    LOGGER.warn("None of {} is writable, so the TLS key changes with the credential", directories);
    return credential.sessionKey().deriveTlsSeed();
  }

  private static String formatFileName(Credential credential) {
    return ".tls-seed-" + credential.token().peerId();
  }

  private static boolean tryWriteSeed(Path file, byte[] seed) {
    try {
      SecretFiles.writeSecret(file, HexFormat.of().formatHex(seed));
      return true;
    } catch (IOException e) {
      LOGGER.debug("Cannot write {}", file, e);
      return false;
    }
  }

  private static byte[] parseSeed(String text) {
    if (!text.strip().matches("\\p{XDigit}{" + 2 * SEED_BYTES + "}")) {
      throw new IllegalArgumentException(
          "expected 64 hexadecimal digits; delete the file to create a new TLS key");
    }
    return HexFormat.of().parseHex(text.strip());
  }
}
