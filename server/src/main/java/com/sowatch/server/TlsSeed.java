package com.sowatch.server;

import com.google.common.util.concurrent.Uninterruptibles;
import com.sowatch.protocol.auth.AccessKeys;
import com.sowatch.protocol.auth.Credential;
import com.sowatch.protocol.auth.SecretFiles;
import com.sowatch.server.catalogue.StoredCopy;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The secret behind a server's TLS key. Descriptors pin that key, and without trackers nobody can
 * learn a new one, so it must outlast restarts, renewed credentials and rotated cluster keys.
 *
 * <p>A renewal may replace the whole state directory, so the content directory has a backup. That
 * is encrypted, since operators copy content between hosts. A marker file tells a replaced state
 * directory from one whose seed an operator has deleted in order to change the key.
 */
final class TlsSeed implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsSeed.class);
  private static final int SEED_BYTES = 32;

  private final Path seedFile;
  private final Path markerFile;

  /** Holds the seed if the state directory is not writable. */
  private final Path fallbackFile;

  private final Path backupFile;
  private final Supplier<AccessKeys> accessKeys;
  private final byte[] seed;
  private final boolean isInStateDirectory;
  private byte @Nullable [] storedBackup;

  /** Loads or creates the seed. */
  TlsSeed(
      Path stateDirectory,
      Path contentDirectory,
      Credential credential,
      Supplier<AccessKeys> accessKeys)
      throws IOException {
    long serverId = credential.token().peerId();
    seedFile = stateDirectory.resolve(".tls-seed-" + serverId);
    markerFile = stateDirectory.resolve(".server-" + serverId);
    fallbackFile = contentDirectory.resolve(".tls-seed-" + serverId);
    backupFile = contentDirectory.resolve(".tls-backup-" + serverId);
    this.accessKeys = accessKeys;
    seed = loadOrCreateSeed(credential);
    isInStateDirectory = Files.exists(seedFile);
    storeMissingFiles();
  }

  byte[] getSeed() {
    return seed.clone();
  }

  /** Restores the files of a replaced directory, and encrypts the backup under the active key. */
  synchronized void storeMissingFiles() {
    if (!isInStateDirectory) {
      return;
    }
    if (Files.notExists(markerFile) && (Files.exists(seedFile) || tryWriteBytes(seedFile, seed))) {
      tryWriteBytes(markerFile, new byte[0]);
    }
    byte[] backup = accessKeys.get().wrapSecret(seed);
    if ((!Arrays.equals(backup, storedBackup) || Files.notExists(backupFile))
        && tryWriteBytes(backupFile, backup)) {
      storedBackup = backup;
    }
  }

  /** Stores the files once more, on another thread in case a disk hangs. */
  @Override
  public void close() {
    Uninterruptibles.joinUninterruptibly(
        Thread.ofPlatform().name("seed-writer").daemon().start(this::storeMissingFiles),
        StoredCopy.FLUSH_TIMEOUT);
  }

  private byte[] loadOrCreateSeed(Credential credential) throws IOException {
    List<Path> files = List.of(seedFile, fallbackFile);
    for (Path file : files) {
      if (Files.exists(file)) {
        return SecretFiles.readSecret(file, TlsSeed::parseSeed);
      }
    }
    byte[] restored = Files.exists(markerFile) ? null : readBackup();
    if (restored != null) {
      tryWriteBytes(seedFile, restored);
      return restored;
    }
    // Random, so that no credential or cluster key yields it after its removal.
    byte[] created = new byte[SEED_BYTES];
    new SecureRandom().nextBytes(created);
    if (files.stream().anyMatch(file -> tryWriteBytes(file, created))) {
      return created;
    }
    LOGGER.warn("None of {} is writable, so the TLS key changes with the credential", files);
    return credential.sessionKey().deriveTlsSeed();
  }

  private byte @Nullable [] readBackup() {
    try {
      return Files.exists(backupFile)
          ? SecretFiles.readSecret(
              backupFile,
              text -> accessKeys.get().unwrapSecret(HexFormat.of().parseHex(text.strip())))
          : null;
    } catch (IOException e) {
      LOGGER.warn("Creating a new TLS key, since its backup is unusable: {}", e.getMessage());
      return null;
    }
  }

  private static boolean tryWriteBytes(Path file, byte[] bytes) {
    try {
      SecretFiles.writeSecret(file, HexFormat.of().formatHex(bytes));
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
