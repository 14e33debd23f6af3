package com.sowatch.admin;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.sowatch.protocol.Arguments;
import com.sowatch.protocol.content.Manifest;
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
 */
public record RegistrationBatch(
    List<TitleRegistration> titles,
    @Nullable Integer replacedRetentionSeconds,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, TreeRoot> trees) {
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
    if (replacedRetentionSeconds != null) {
      Arguments.checkRange("replaced_retention_seconds", replacedRetentionSeconds, 0, 366 * 86_400);
    }
  }

  public RegistrationBatch(
      List<TitleRegistration> titles, @Nullable Integer replacedRetentionSeconds) {
    this(titles, replacedRetentionSeconds, Map.of());
  }
}
