package com.sowatch.cli.tracker;

import com.sowatch.cli.OutputOptions;
import com.sowatch.http.TlsFiles;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.auth.KeyRing;
import com.sowatch.protocol.auth.SecretFiles;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Creates and rotates the cluster's secrets. It works on local files only. */
@Command(name = "keys", description = "Create and rotate the cluster's keys and TLS certificate.")
public final class KeysCommand {
  /** The key file that a subcommand works on. */
  static final class KeyFileOptions {
    @SuppressWarnings("NullAway.Init") // Set by picocli.
    @Option(
        names = "--key-file",
        required = true,
        paramLabel = "FILE",
        description = "The cluster's key ring.")
    Path file;

    @Mixin final OutputOptions output = new OutputOptions();

    KeyRing readKeys() throws IOException {
      return SecretFiles.readSecret(file, KeyRing::parse);
    }

    void writeKeys(KeyRing keyRing) throws IOException {
      SecretFiles.updateSecret(file, keyRing.toText());
      printKeys(keyRing);
    }

    void writeDerivedKeys(Path outputFile, Function<KeyRing, String> derivation)
        throws IOException {
      KeyRing keyRing = readKeys();
      checkDistinct(outputFile, file);
      SecretFiles.updateSecret(outputFile, derivation.apply(keyRing));
      printKeys(keyRing);
    }

    void printKeys(KeyRing keyRing) {
      output.printResult(
          new KeyIds(keyRing.getKeyIds(), keyRing.getActiveKeyId()),
          "%s has keys %s; key %d is active"
              .formatted(file, keyRing.getKeyIds(), keyRing.getActiveKeyId()));
    }
  }

  private record KeyIds(List<Integer> keyIds, int activeKeyId) {}

  @Command(name = "generate", description = "Create a key ring for a new cluster.")
  void generateKeys(@Mixin KeyFileOptions keys) throws IOException {
    checkAbsent(keys.file);
    keys.writeKeys(KeyRing.generate());
  }

  @Command(name = "list", description = "Print the ids of the keys.")
  void listKeys(@Mixin KeyFileOptions keys) throws IOException {
    keys.printKeys(keys.readKeys());
  }

  @Command(name = "add", description = "Rotation, step 1: add a key that is not active yet.")
  void addKey(@Mixin KeyFileOptions keys) throws IOException {
    keys.writeKeys(keys.readKeys().addKey());
  }

  @Command(name = "activate", description = "Rotation, step 2: issue credentials under a key.")
  void activateKey(
      @Parameters(paramLabel = "KEY_ID", description = "A key that every process has.") int keyId,
      @Mixin KeyFileOptions keys)
      throws IOException {
    keys.writeKeys(keys.readKeys().activateKey(keyId));
  }

  @Command(name = "remove", description = "Rotation, step 3: revoke a key and its credentials.")
  void removeKey(
      @Parameters(paramLabel = "KEY_ID", description = "An inactive key.") int keyId,
      @Mixin KeyFileOptions keys)
      throws IOException {
    keys.writeKeys(keys.readKeys().removeKey(keyId));
  }

  @Command(name = "access", description = "Derive the access keys, which servers get instead.")
  void writeAccessKeys(
      @Option(names = "--output", required = true, paramLabel = "FILE", description = "The target.")
          Path outputFile,
      @Mixin KeyFileOptions keys)
      throws IOException {
    keys.writeDerivedKeys(outputFile, keyRing -> keyRing.deriveAccessKeys().toText());
  }

  @Command(name = "account", description = "Derive the keys that the account service gets instead.")
  void writeAccountKeys(
      @Option(names = "--output", required = true, paramLabel = "FILE", description = "The target.")
          Path outputFile,
      @Mixin KeyFileOptions keys)
      throws IOException {
    keys.writeDerivedKeys(outputFile, keyRing -> keyRing.deriveAccountKeys().toText());
  }

  @Command(name = "certificate", description = "Create a self-signed TLS certificate and its key.")
  void generateCertificate(
      @Parameters(index = "0", paramLabel = "CERTIFICATE_FILE", description = "To be created.")
          Path certificateFile,
      @Parameters(index = "1", paramLabel = "TLS_KEY_FILE", description = "To be created.")
          Path keyFile,
      @Option(
              names = "--host",
              required = true,
              split = ",",
              paramLabel = "HOST",
              description = "Every name or IP address under which a listener is reached.")
          List<String> hosts,
      @Option(
              names = "--days",
              defaultValue = "825",
              paramLabel = "N",
              description = "Default: 825.")
          int dayCount)
      throws IOException {
    Arguments.checkRange("--days", dayCount, 1, 36_500);
    checkAbsent(certificateFile);
    checkAbsent(keyFile);
    try {
      new TlsFiles(certificateFile, keyFile).generateSelfSigned(hosts, Duration.ofDays(dayCount));
      if (Files.isSameFile(certificateFile, keyFile)) {
        throw new IllegalArgumentException("CERTIFICATE_FILE and TLS_KEY_FILE are both " + keyFile);
      }
    } catch (IOException | IllegalArgumentException e) {
      // A key without its certificate would only block the next attempt.
      Files.deleteIfExists(keyFile);
      throw e;
    }
  }

  /** Keeps a mistyped option from overwriting the key ring, which cannot be recreated. */
  static void checkDistinct(Path outputFile, Path keyFile) throws IOException {
    if (Files.exists(outputFile) && Files.isSameFile(outputFile, keyFile)) {
      throw new IllegalArgumentException("--output " + outputFile + " is the key file");
    }
  }

  private static void checkAbsent(Path file) throws IOException {
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
  }
}
