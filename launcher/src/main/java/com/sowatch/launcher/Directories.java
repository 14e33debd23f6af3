package com.sowatch.launcher;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Operations on whole directory trees. */
public final class Directories {
  private Directories() {}

  /** Deletes {@code directory} with its content, if it exists. */
  public static void deleteTree(Path directory) throws IOException {
    if (Files.exists(directory)) {
      for (Path path : listTree(directory).reversed()) {
        Files.delete(path);
      }
    }
  }

  /** Replaces {@code target} by a copy of {@code source}. */
  public static void copyTree(Path source, Path target) throws IOException {
    deleteTree(target);
    for (Path path : listTree(source)) {
      Files.copy(path, target.resolve(source.relativize(path)));
    }
  }

  static List<Path> listTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.toList();
    }
  }
}
