package com.sowatch.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A record with a tracker's MAC, so that a follower can report it to a catalogue that has lost it,
 * and cannot alter it.
 *
 * @param writeIds the title's latest writes, oldest first; empty if only releases up to dc6fd203
 *     have written it
 */
public record SignedTitleRecord(
    TitleRecord record,
    String signature,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> writeIds,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable TitleHistory history) {
  /** The most records or registrations in one request, whose body is limited to 1 MiB. */
  public static final int MAX_BATCH_SIZE = 500;

  public static final int MAX_WRITE_ID_COUNT = 16;

  public SignedTitleRecord {
    writeIds = Objects.requireNonNullElse(writeIds, List.of());
    if (record == null || signature == null || writeIds.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("record and signature are required, and no null write id");
    }
  }

  public SignedTitleRecord(TitleRecord record, String signature, List<String> writeIds) {
    this(record, signature, writeIds, null);
  }

  public SignedTitleRecord(TitleRecord record, String signature, @Nullable TitleHistory history) {
    this(record, signature, List.of(), history);
  }

  public SignedTitleRecord(TitleRecord record, String signature) {
    this(record, signature, List.of(), null);
  }

  /** Returns whether this is {@code other} or a successor of it, so that it loses no write. */
  public boolean includes(SignedTitleRecord other) {
    if (!record.entry().equals(other.record.entry())) {
      return false;
    }
    // Only the versions order two records if the write ids do not reach back to the older one.
    boolean isBeyondWriteIds =
        other.writeIds.isEmpty()
            || (writeIds.size() >= MAX_WRITE_ID_COUNT
                && Collections.disjoint(writeIds, other.writeIds));
    return record.equals(other.record)
        || (isBeyondWriteIds
            ? !other.record.isNewerThan(record)
            : writeIds.contains(other.writeIds.getLast()));
  }

  public SignedTitleRecord withoutHistory() {
    return new SignedTitleRecord(record, signature);
  }

  public long getPublicationMs() {
    return history == null ? 0 : history.publicationMs();
  }
}
