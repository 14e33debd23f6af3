package com.sowatch.cli.stored;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** The data that the releases stored. The README.md beside each archive lists its content. */
public final class ReleasedData {
  static final Path ARCHIVE = Path.of("src/test/resources/released-0.1/data.zip");
  static final Path SECOND_ARCHIVE = Path.of("src/test/resources/released-ec8b68cd/data.zip");
  static final Path THIRD_ARCHIVE = Path.of("src/test/resources/released-dc6fd203/data.zip");
  static final Path FOURTH_ARCHIVE = Path.of("src/test/resources/released-92c502a9/data.zip");

  private ReleasedData() {}

  public static void extractTo(Path directory) throws IOException {
    extractArchive(ARCHIVE, directory);
  }

  static void extractArchive(Path file, Path directory) throws IOException {
    try (FileSystem archive = FileSystems.newFileSystem(file);
        Stream<Path> entries = Files.walk(archive.getPath("/"))) {
      for (Path entry : entries.filter(Files::isRegularFile).toList()) {
        Path target = directory.resolve(entry.getRoot().relativize(entry).toString());
        Files.createDirectories(target.getParent());
        Files.copy(entry, target);
      }
    }
  }
}
