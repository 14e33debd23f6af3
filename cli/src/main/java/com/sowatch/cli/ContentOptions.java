package com.sowatch.cli;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option of the commands that write to a server's content directory. */
public final class ContentOptions {
  @Option(
      names = "--content-directory",
      paramLabel = "DIRECTORY",
      defaultValue = "${env:SOWATCH_CONTENT_DIRECTORY}",
      description = "A server's content directory. Default: SOWATCH_CONTENT_DIRECTORY.")
  @Nullable Path directory;

  public @Nullable Path findDirectory() {
    return directory;
  }

  public Path requireDirectory() {
    if (directory == null) {
      throw new IllegalArgumentException(
          "pass --content-directory or set SOWATCH_CONTENT_DIRECTORY");
    }
    return directory;
  }
}
