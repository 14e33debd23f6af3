package com.sowatch.admin;

import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The operators' writes that led to a record, which order it against those of other histories.
 *
 * @param publicationMs the Unix time of the title's latest publication, or 0 if it is unknown
 * @param values opaque except to trackers
 * @param signature a tracker's MAC of the record and {@code values}
 */
public record TitleHistory(long publicationMs, Map<String, String> values, String signature) {
  public static final String RETURNED_DELETION_FIELD = "returned_deletion";
  public static final String ORIGINAL_ID_FIELD = "original_id";

  public TitleHistory {
    if (values == null || signature == null || values.values().stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("a history needs values and a signature");
    }
    values = Map.copyOf(values);
  }

  /** Returns the id that the title had until a catalogue lost and reused it, or null. */
  public @Nullable Integer findOriginalId() {
    String text = values.get(ORIGINAL_ID_FIELD);
    return text == null ? null : Integer.valueOf(text);
  }

  /** Returns whether the deletion came from a follower, and so possibly from another cluster. */
  public boolean hasReturnedDeletion() {
    return values.containsKey(RETURNED_DELETION_FIELD);
  }
}
