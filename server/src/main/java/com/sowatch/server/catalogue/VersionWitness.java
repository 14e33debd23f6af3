package com.sowatch.server.catalogue;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.ReachedVersions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps the latest {@link ReachedVersions}, and returns lost ones to trackers. Not thread-safe. */
final class VersionWitness {
  private static final Logger LOGGER = LoggerFactory.getLogger(VersionWitness.class);

  private final AdminClient admin;
  private final @Nullable StoredCopy<ReachedVersions> file;
  private @Nullable ReachedVersions latest;

  /** The versions are stored beside {@code catalogueFile}, which changes far less often. */
  VersionWitness(AdminClient admin, @Nullable Path catalogueFile) {
    this.admin = admin;
    file =
        catalogueFile == null
            ? null
            : new StoredCopy<>(
                catalogueFile.resolveSibling(catalogueFile.getFileName() + ".versions"),
                "sowatch-reached-versions/1",
                ReachedVersions.class);
    latest = file == null ? null : file.readContent();
  }

  /** Keeps versions that exceed {@code received} until trackers have raised theirs. */
  void mergeVersions(ReachedVersions received) {
    var current =
        new ReachedVersions(received.mapVersion(), received.routingVersion(), received.signature());
    try {
      if (current.equals(latest)
          || (latest != null && latest.exceeds(current) && returnVersions(latest))) {
        return;
      }
    } catch (IOException e) {
      LOGGER.debug("Cannot return the versions until the next poll", e);
      return;
    }
    latest = current;
    if (file != null) {
      file.setPendingContent(current);
    }
  }

  void saveVersions(Consumer<StoredCopy<?>> flush) {
    if (file != null) {
      flush.accept(file);
    }
  }

  /** Returns false if the trackers refuse them for good. */
  private boolean returnVersions(ReachedVersions versions) throws IOException {
    return admin.sendUnguardedJson("POST", "/v1/catalogue/versions", versions, Boolean.class);
  }
}
