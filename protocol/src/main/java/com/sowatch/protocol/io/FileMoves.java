package com.sowatch.protocol.io;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;

/** Renames that survive power loss. */
public final class FileMoves {
  private FileMoves() {}

  /** Atomically renames a file that has been synced, then syncs the directory of {@code target}. */
  public static void moveDurably(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    syncDirectory(Objects.requireNonNull(target.toAbsolutePath().getParent()));
  }

  public static void syncDirectory(Path path) throws IOException {
    try (FileChannel directory = FileChannel.open(path)) {
      directory.force(true);
    }
  }
}
