package com.sowatch.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.content.Manifest;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.content.TreeRoot;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Titles that are registered in one transaction.
 *
 * @param replacedRetentionSeconds if set, a title with other content under a used name replaces the
 *     earlier one, which its viewers may go on watching for this long
 * @param trees by manifest digest, for these titles or for earlier ones
 * @param origins by name, for these titles. They replace earlier ones, and need the stored manifest
 */
public record RegistrationBatch(
    List<TitleRegistration> titles,
    @Nullable Integer replacedRetentionSeconds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, TreeRoot> trees,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, TitleOrigins> origins) {
  public RegistrationBatch {
    if (titles == null || titles.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("titles must be an array of registrations");
    }
    trees = trees == null ? Map.of() : trees;
    if (trees.entrySet().stream()
        .anyMatch(tree -> !Manifest.isDigest(tree.getKey()) || tree.getValue() == null)) {
      throw new IllegalArgumentException("trees must map manifest digests to trees");
    }
    Arguments.checkRange("the size of trees", trees.size(), 0, SignedTitleRecord.MAX_BATCH_SIZE);
    Arguments.checkRange(
        "the size of titles",
        titles.size(),
        trees.isEmpty() ? 1 : 0,
        SignedTitleRecord.MAX_BATCH_SIZE);
    if (titles.stream().map(TitleRegistration::name).distinct().count() < titles.size()) {
      throw new IllegalArgumentException("titles has a name twice");
    }
    origins = origins == null ? Map.of() : origins;
    if (origins.values().stream().anyMatch(Objects::isNull)
        || !titles.stream().map(TitleRegistration::name).toList().containsAll(origins.keySet())) {
      throw new IllegalArgumentException("origins must map the names of titles to their origins");
    }
    if (replacedRetentionSeconds != null) {
      Arguments.checkRange("replaced_retention_seconds", replacedRetentionSeconds, 0, 366 * 86_400);
    }
  }

  public RegistrationBatch(
      List<TitleRegistration> titles, @Nullable Integer replacedRetentionSeconds) {
    this(titles, replacedRetentionSeconds, Map.of());
  }

  public RegistrationBatch(
      List<TitleRegistration> titles,
      @Nullable Integer replacedRetentionSeconds,
      Map<String, TreeRoot> trees) {
    this(titles, replacedRetentionSeconds, trees, Map.of());
  }
}
