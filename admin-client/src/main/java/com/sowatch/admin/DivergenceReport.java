package com.sowatch.admin;

import com.sowatch.protocol.Arguments;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Records of a follower that the catalogue does not include.
 *
 * @param withdrawnNames the {@link CatalogueUpdate#withdrawnNames} that the follower has received
 */
public record DivergenceReport(
    String followerId, List<SignedTitleRecord> records, Set<String> withdrawnNames) {
  public DivergenceReport {
    CataloguePoll.checkFollowerId(followerId);
    if (records == null || records.stream().anyMatch(Objects::isNull) || withdrawnNames == null) {
      throw new IllegalArgumentException("records and withdrawn_names must be arrays");
    }
    Arguments.checkRange(
        "the size of records", records.size(), 1, SignedTitleRecord.MAX_BATCH_SIZE);
  }
}
