package com.sowatch.tracker.map;

import com.google.common.primitives.Longs;
import com.sowatch.tracker.control.ControlBackup;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The maps and subscriptions of a backup. */
public final class MapBackup {
  public static final String DIRECTORY_NAME = "maps";

  final MapVersion version;
  final Map<String, String> subscriptionValues;
  private final long headVersion;

  /**
   * Throws {@link IOException} unless {@code directory} yields the version that {@code table} names
   * or is an intact copy from before that version.
   */
  public MapBackup(Path directory, ControlBackup table) throws IOException {
    String head = table.getValues(MapPublisher.HEAD_KEY).get(MapPublisher.HEAD_KEY);
    version = recoverVersion(new MapStore(directory), head);
    headVersion = VersionInfo.parseVersion(head);
    if (version.getVersion() < headVersion && !isLastVersionOf(directory)) {
      throw new IOException("map version " + headVersion + " is missing or damaged");
    }
    subscriptionValues = table.getValues(Subscriptions.SUBSCRIPTION_PREFIX);
  }

  /** The tracker may have stopped between the commit of {@code head} and its activation. */
  private static MapVersion recoverVersion(MapStore store, @Nullable String head)
      throws IOException {
    MapVersion latest = store.recoverLatestVersion();
    MapFile staged = head == null ? null : store.findStagedFile(head);
    if (staged == null || !staged.isApplicableTo(latest.info())) {
      return latest;
    }
    store.commitFile(staged);
    return store.recoverLatestVersion();
  }

  private boolean isLastVersionOf(Path directory) throws IOException {
    try (Stream<Path> paths = Files.list(directory)) {
      return paths
          .map(path -> Longs.tryParse(path.getFileName().toString().split("\\.", 2)[0]))
          .filter(Objects::nonNull)
          .max(Long::compare)
          .equals(Optional.of(getVersion()));
    }
  }

  /** Returns the version that the table names if the backup lacks it, else 0. */
  long getMissingVersion() {
    return headVersion > getVersion() ? headVersion : 0;
  }

  long getVersion() {
    return version.getVersion();
  }
}
