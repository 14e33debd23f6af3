package com.sowatch.tracker.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import java.util.List;
import java.util.stream.Stream;

/**
 * A follower's record that the catalogue did not include.
 *
 * @param isAuthentic whether a key of the ring had signed it
 * @param followerIds the first followers that reported it
 * @param withdrawalSequence of the operator's withdrawal of its name since the report, or 0
 * @param isPending false once the operator has decided against it. It is then kept, to resolve the
 *     reports of followers that return later
 */
record DivergedRecord(
    SignedTitleRecord signed,
    boolean isAuthentic,
    List<String> followerIds,
    long withdrawalSequence,
    boolean isPending) {
  static final String KEY_PREFIX = "titles/diverged/";
  private static final int MAX_FOLLOWER_COUNT = 8;

  static DivergedRecord fromReport(SignedTitleRecord signed, boolean isAuthentic) {
    return new DivergedRecord(signed, isAuthentic, List.of(), 0, true);
  }

  String formatKey() {
    String text = isAuthentic + StoredRecord.formatText(signed.record(), signed.writeIds());
    return KEY_PREFIX + Hashing.sha256().hashString(text, UTF_8).toString().substring(0, 32);
  }

  String getName() {
    return signed.record().entry().name();
  }

  /** Returns the record, with the operator's withdrawal if there is one. */
  TitleRecord getEffectiveRecord() {
    TitleRecord record = signed.record();
    return withdrawalSequence > 0 && record.isAvailable()
        ? record.withState(TitleRecord.State.WITHDRAWN)
        : record;
  }

  /** Returns whether a decision about this record is also one about {@code other}. */
  boolean covers(DivergedRecord other) {
    return (isAuthentic || !other.isAuthentic) && signed.descendsFrom(other.signed);
  }

  DivergedRecord withFollower(String followerId) {
    List<String> ids =
        Stream.concat(followerIds.stream(), Stream.of(followerId))
            .distinct()
            .limit(MAX_FOLLOWER_COUNT)
            .toList();
    return new DivergedRecord(signed, isAuthentic, ids, withdrawalSequence, isPending);
  }

  DivergedRecord withWithdrawal(long sequence) {
    return new DivergedRecord(signed, isAuthentic, followerIds, sequence, isPending);
  }

  DivergedRecord toRejected() {
    return new DivergedRecord(signed, isAuthentic, followerIds, withdrawalSequence, false);
  }
}
