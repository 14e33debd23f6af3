package com.sowatch.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The certificates that a command trusts. */
public final class TrustOptions {
  @Option(
      names = "--trust-file",
      paramLabel = "FILE",
      defaultValue = "${env:SOWATCH_TRUST_FILE}",
      description = "PEM certificates to trust. Default: SOWATCH_TRUST_FILE, or the JDK's.")
  @Nullable String file;

  /** Returns null for the JDK's certificates. An empty variable counts as unset. */
  public @Nullable Path getFile() {
    return file == null || file.isEmpty() ? null : Path.of(file);
  }
}
