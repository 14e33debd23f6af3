package com.sowatch.server;

import java.nio.file.Path;

/** Where a process keeps what it needs to restart without trackers. */
public final class StateDirectory {
  private StateDirectory() {}

  /**
   * Returns systemd's first {@code STATE_DIRECTORY}, or else the directory of {@code secretFile}.
   */
  public static Path resolvePath(Path secretFile) {
    String directories = System.getenv().getOrDefault("STATE_DIRECTORY", "");
    return directories.isEmpty()
        ? secretFile.toAbsolutePath().resolveSibling("")
        : Path.of(directories.split(":", 2)[0]);
  }
}
