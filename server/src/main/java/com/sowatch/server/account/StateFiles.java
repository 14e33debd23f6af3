package com.sowatch.server.account;

import com.sowatch.protocol.Endpoint;
import com.sowatch.server.StateDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The paths of an account service's stored state. A service that can neither write nor read any has
 * no title after a restart, so it confirms withdrawals and revocations from memory.
 */
final class StateFiles {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateFiles.class);

  private final Path directory;
  private final String suffix;
  private final boolean isEnabled;

  /** {@code listenAddress} tells services on one host apart. With port 0, a restart has another. */
  StateFiles(Path directory, Endpoint listenAddress) {
    this.directory = directory;
    suffix = listenAddress.toString().replaceAll("[^\\w.]", "-");
    boolean isUsable =
        Files.isWritable(directory)
            || Stream.of("catalogue", "locations", "jwks")
                .map(this::resolvePath)
                .anyMatch(Files::exists);
    if (!isUsable) {
      LOGGER.warn(
          "Cannot write {}, so a restart forgets all state until a tracker answers", directory);
    }
    isEnabled = isUsable && listenAddress.port() != 0;
  }

  static StateFiles fromConfig(AccountConfig config) {
    return new StateFiles(
        StateDirectory.resolvePath(Objects.requireNonNull(config.accountKeysFile())),
        config.listenAddress());
  }

  /** Returns null if this service stores nothing. */
  @Nullable Path findPath(String kind) {
    return isEnabled ? resolvePath(kind) : null;
  }

  private Path resolvePath(String kind) {
    return directory.resolve(".%s-%s.gz".formatted(kind, suffix));
  }
}
