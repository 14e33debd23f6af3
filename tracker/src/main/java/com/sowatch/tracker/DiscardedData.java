package com.sowatch.tracker;

import com.sowatch.replication.storage.DurableFiles;
import com.sowatch.tracker.control.ControlBackup;
import com.sowatch.tracker.control.DiscardedFoundings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Moves a tracker's data into {@code discarded-UUID}: all of it, even across a crash. */
final class DiscardedData {
  private static final String PENDING_NAME = "discarded.tmp";
  private static final String NAME_PREFIX = "discarded-";

  private DiscardedData() {}

  static List<Path> listDirectories(Path dataDirectory) throws IOException {
    try (var paths = Files.list(dataDirectory)) {
      return paths.filter(path -> path.getFileName().toString().startsWith(NAME_PREFIX)).toList();
    }
  }

  /** Returns the founding for which the data was discarded, unless the tracker has joined it. */
  static @Nullable String findPendingFoundingId(Path dataDirectory) throws IOException {
    List<Path> directories =
        Files.isDirectory(dataDirectory) ? listDirectories(dataDirectory) : List.of();
    if (directories.isEmpty()
        || ControlBackup.readLayout(dataDirectory.resolve(ControlBackup.FILE_NAME)) != null) {
      return null;
    }
    return DiscardedFoundings.readTargetId(
        Collections.max(
            directories, Comparator.comparingLong(path -> path.toFile().lastModified())));
  }

  static void discardData(Path dataDirectory) throws IOException {
    DurableFiles.createDirectories(dataDirectory.resolve(PENDING_NAME));
    finishDiscard(dataDirectory);
  }

  /** Completes an interrupted {@link #discardData}, if there is one. */
  static void finishDiscard(Path dataDirectory) throws IOException {
    Path pendingDirectory = dataDirectory.resolve(PENDING_NAME);
    if (!Files.isDirectory(pendingDirectory)) {
      return;
    }
    for (String name : List.of("replication", ControlBackup.FILE_NAME, "maps")) {
      if (Files.exists(dataDirectory.resolve(name))) {
        DurableFiles.move(dataDirectory.resolve(name), pendingDirectory.resolve(name));
      }
    }
    DurableFiles.move(pendingDirectory, dataDirectory.resolve(NAME_PREFIX + UUID.randomUUID()));
  }
}
