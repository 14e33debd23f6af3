package com.sowatch.lab.launcher;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.random.RandomGenerator;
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

  /** Inverts one random byte in each file below {@code directory} with the given probability. */
  static void corruptTree(Path directory, double probability, RandomGenerator random)
      throws IOException {
    for (Path path : listTree(directory)) {
      if (Files.isRegularFile(path) && Files.size(path) > 0 && random.nextDouble() < probability) {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
          // Log-uniform, because a preallocated file is mostly unused.
          long offset = (long) Math.pow((double) file.length(), random.nextDouble()) - 1;
          file.seek(offset);
          int value = file.read();
          file.seek(offset);
          file.write(~value);
        }
      }
    }
  }

  private static List<Path> listTree(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.toList();
    }
  }
}
