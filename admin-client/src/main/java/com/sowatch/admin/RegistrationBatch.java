package com.sowatch.admin;

import com.sowatch.protocol.Arguments;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Titles that are registered in one transaction.
 *
 * @param replacedRetentionSeconds if set, a title with other content under a used name replaces the
 *     earlier one, which its viewers may go on watching for this long
 */
public record RegistrationBatch(
    List<TitleRegistration> titles, @Nullable Integer replacedRetentionSeconds) {
  public RegistrationBatch {
    if (titles == null || titles.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("titles must be an array of registrations");
    }
    Arguments.checkRange("the size of titles", titles.size(), 1, SignedTitleRecord.MAX_BATCH_SIZE);
    if (titles.stream().map(TitleRegistration::name).distinct().count() < titles.size()) {
      throw new IllegalArgumentException("titles has a name twice");
    }
    if (replacedRetentionSeconds != null) {
      Arguments.checkRange("replaced_retention_seconds", replacedRetentionSeconds, 0, 366 * 86_400);
    }
  }
}
