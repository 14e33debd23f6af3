package com.sowatch.admin;

import com.sowatch.protocol.Arguments;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/** Records of a follower that the catalogue does not include. */
public record DivergenceReport(String followerId, List<SignedTitleRecord> records) {
  public DivergenceReport {
    CataloguePoll.checkFollowerId(followerId);
    if (records == null || records.stream().anyMatch(Objects::isNull)) {
      throw new IllegalArgumentException("records must be an array of signed records");
    }
    Arguments.checkRange(
        "the size of records", records.size(), 1, SignedTitleRecord.MAX_BATCH_SIZE);
  }

  /** Keeps a name's records in one batch if they fit, since an import judges them together. */
  public static List<List<SignedTitleRecord>> partitionRecords(List<SignedTitleRecord> records) {
    Map<String, List<SignedTitleRecord>> recordsByName =
        records.stream().collect(Collectors.groupingBy(signed -> signed.record().entry().name()));
    List<List<SignedTitleRecord>> batches = new ArrayList<>();
    int freeWeight = 0;
    for (List<SignedTitleRecord> nameRecords : recordsByName.values()) {
      if (nameRecords.stream().mapToInt(SignedTitleRecord::computeWeight).sum() > freeWeight) {
        freeWeight = 0;
      }
      for (SignedTitleRecord signed : nameRecords) {
        int weight = signed.computeWeight();
        if (weight > freeWeight) {
          batches.add(new ArrayList<>());
          freeWeight = SignedTitleRecord.MAX_BATCH_SIZE;
        }
        batches.getLast().add(signed);
        freeWeight -= weight;
      }
    }
    return batches;
  }
}
