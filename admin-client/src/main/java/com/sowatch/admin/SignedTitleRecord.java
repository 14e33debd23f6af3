package com.sowatch.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A record with a tracker's MAC. Its bearer can return it to a restored catalogue, and cannot alter
 * it.
 *
 * @param history null if a tracker or a follower of an earlier release has handled the record
 */
public record SignedTitleRecord(
    TitleRecord record,
    String signature,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TitleHistory history) {
  /** The most records or registrations in one request, whose body is limited to 1 MiB. */
  public static final int MAX_BATCH_SIZE = 500;

  public SignedTitleRecord {
    if (record == null || signature == null) {
      throw new IllegalArgumentException("record and signature are required");
    }
  }

  public SignedTitleRecord(TitleRecord record, String signature) {
    this(record, signature, null);
  }

  /** Returns the form that trackers of earlier releases accept. */
  public SignedTitleRecord withoutHistory() {
    return new SignedTitleRecord(record, signature);
  }

  /** Returns {@link TitleHistory#publicationMs}, or 0 without a history. */
  public long getPublicationMs() {
    return history == null ? 0 : history.publicationMs();
  }
}
