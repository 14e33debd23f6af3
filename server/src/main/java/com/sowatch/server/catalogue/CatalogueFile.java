package com.sowatch.server.catalogue;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.CataloguePosition;
import com.sowatch.admin.SignedTitleRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The format of a follower's records on disk. */
public final class CatalogueFile {
  private static final String NAME_FORMAT = ".catalogue-%s.gz";

  /**
   * Files of earlier releases lack some or all of the fields but {@code keyId} and {@code records}.
   *
   * @param keyId the key that signed all {@code records}
   * @param includesOrigins whether {@code records} have their origins, which 92c502a9 dropped
   * @param records the trackers' catalogue at {@code position}
   * @param withdrawnEntries the titles that the trackers have stopped without a record
   * @param discardedEntries the titles whose diverged records were not adopted, until a server has
   *     renamed their files
   */
  record Content(
      int keyId,
      @JsonSetter(nulls = Nulls.AS_EMPTY) boolean includesOrigins,
      List<SignedTitleRecord> records,
      @Nullable String clusterId,
      List<InactiveRecord> inactiveRecords,
      @Nullable CataloguePosition position,
      Set<CatalogueEntry> withdrawnEntries,
      Set<CatalogueEntry> discardedEntries) {
    static final Content EMPTY =
        new Content(0, false, List.of(), null, List.of(), null, Set.of(), Set.of());

    Content {
      Objects.requireNonNull(records, "records");
      inactiveRecords = Objects.requireNonNullElse(inactiveRecords, List.of());
      withdrawnEntries = Objects.requireNonNullElse(withdrawnEntries, Set.of());
      discardedEntries = Objects.requireNonNullElse(discardedEntries, Set.of());
    }
  }

  /**
   * A record that the trackers' catalogue does not include.
   *
   * @param clusterId of the cluster that issued it; null in a file of ec8b68cd
   */
  record InactiveRecord(@Nullable String clusterId, SignedTitleRecord signed) {
    boolean belongsTo(@Nullable String otherId) {
      return clusterId == null || clusterId.equals(otherId);
    }
  }

  private CatalogueFile() {}

  public static Path resolvePath(Path contentDirectory, long serverId) {
    return contentDirectory.resolve(NAME_FORMAT.formatted(serverId));
  }

  /**
   * Returns the followed and the diverged records of {@code clusterId} in a file of any release.
   * Throws {@link IllegalArgumentException} if the file has only another cluster's.
   */
  public static List<SignedTitleRecord> readRecords(Path file, String clusterId)
      throws IOException {
    Content content = createCopy(file).readOrThrow();
    boolean isOwn = content.clusterId() == null || content.clusterId().equals(clusterId);
    List<SignedTitleRecord> records = new ArrayList<>(isOwn ? content.records() : List.of());
    content.inactiveRecords().stream()
        .filter(inactive -> inactive.clusterId() == null ? isOwn : inactive.belongsTo(clusterId))
        .forEach(inactive -> records.add(inactive.signed()));
    if (!isOwn && records.isEmpty()) {
      throw new IllegalArgumentException(
          "%s is of cluster_id %s; expected %s".formatted(file, content.clusterId(), clusterId));
    }
    return records;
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
          Stream.concat(
                  content.records().stream(),
                  content.inactiveRecords().stream().map(InactiveRecord::signed))
              .max(byId)
              .ifPresent(highestRecords::add);
        }
      }
    }
    return highestRecords.stream().max(byId);
  }

  static StoredCopy<Content> createCopy(Path path) {
    return new StoredCopy<>(path, "sowatch-catalogue-copy/1", Content.class);
  }
}
