package com.sowatch.tracker.control;

import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An atomic compare-and-set.
 *
 * @param expectedRevisions by key, the revision of its last write, or 0 if it was never written
 * @param writes by key, the new value, or null to delete it
 * @param startsEpoch makes every tracker replace its copy; see {@link ControlTable}
 * @param minEpoch if not null, the lowest number of that epoch
 */
record Transaction(
    Map<String, Long> expectedRevisions,
    Map<String, @Nullable String> writes,
    boolean startsEpoch,
    @Nullable Long minEpoch) {
  /** Written by each start of an epoch, so a transaction that reads it commits in no later one. */
  static final String EPOCH_KEY = "epoch";

  Transaction(Map<String, Long> expectedRevisions, Map<String, @Nullable String> writes) {
    this(expectedRevisions, writes, false, null);
  }

  Transaction withExpectedRevision(String key, long revision) {
    Map<String, Long> revisions = new HashMap<>(expectedRevisions);
    revisions.put(key, revision);
    return new Transaction(revisions, writes, startsEpoch, minEpoch);
  }

  static Transaction createEpochStart(long minEpoch) {
    return new Transaction(Map.of(), Collections.singletonMap(EPOCH_KEY, ""), true, minEpoch);
  }
}
