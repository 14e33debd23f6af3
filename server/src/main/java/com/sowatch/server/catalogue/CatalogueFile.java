package com.sowatch.server.catalogue;

import com.sowatch.admin.SignedTitleRecord;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The format of a follower's records on disk. */
final class CatalogueFile {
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

  static StoredCopy<Content> createCopy(Path path) {
    return new StoredCopy<>(path, "sowatch-catalogue-copy/1", Content.class);
  }
}
