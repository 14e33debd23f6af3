package com.sowatch.server.catalogue;

import com.sowatch.admin.SignedTitleRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The format of a follower's records on disk. */
public final class CatalogueFile {
  private static final String NAME_FORMAT = ".catalogue-%s.gz";

  /** The last two are absent from a copy that an earlier release wrote. */
  record Content(
      long revision,
      int keyId,
      List<SignedTitleRecord> records,
      @Nullable String clusterId,
      @Nullable List<InactiveRecord> inactiveRecords) {
    Content {
      Objects.requireNonNull(records, "records");
    }
  }

  /**
   * A record that the catalogue lacks or contradicts.
   *
   * @param clusterId of the cluster that issued it, if that is known
   * @param hasRemovedKey true if it was rejected after a key rotation; null means false
   * @param hold set if it is from a later epoch than the catalogue's
   */
  record InactiveRecord(
      @Nullable String clusterId,
      SignedTitleRecord signed,
      @Nullable Boolean hasRemovedKey,
      @Nullable Hold hold) {}

  /** A record is returned only from {@code minEpoch} on, and is dropped at the expiry. */
  record Hold(long minEpoch, long expiryEpochSecond) {}

  private CatalogueFile() {}

  public static Path resolvePath(Path contentDirectory, long serverId) {
    return contentDirectory.resolve(NAME_FORMAT.formatted(serverId));
  }

  /** Returns the record of the highest id that a server has stored in {@code contentDirectory}. */
  public static Optional<SignedTitleRecord> findHighestRecord(Path contentDirectory)
      throws IOException {
    Comparator<SignedTitleRecord> byId = Comparator.comparingInt(signed -> signed.record().getId());
    List<SignedTitleRecord> highestRecords = new ArrayList<>();
    try (var paths = Files.newDirectoryStream(contentDirectory, NAME_FORMAT.formatted("*"))) {
      for (Path path : paths) {
        Content content = createCopy(path).readContent();
        if (content != null) {
          content.records().stream().max(byId).ifPresent(highestRecords::add);
        }
      }
    }
    return highestRecords.stream().max(byId);
  }

  static StoredCopy<Content> createCopy(Path path) {
    return new StoredCopy<>(path, "sowatch-catalogue-copy/1", Content.class);
  }
}
