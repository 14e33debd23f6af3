package com.sowatch.tracker.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.WriteIds;
import com.sowatch.protocol.content.TitleOrigins;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A follower's record that the catalogue did not include.
 *
 * @param isAuthentic whether a key of the ring had signed it
 * @param followerIds the first followers that reported it
 * @param isPending false once the operator has decided against it. It is then kept, to resolve the
 *     reports of followers that return later
 * @param bindingSequence if it is a withdrawal that binds everyone while it is pending, the
 *     sequence of its first report; else 0
 */
record DivergedRecord(
    SignedTitleRecord signed,
    boolean isAuthentic,
    List<String> followerIds,
    boolean isPending,
    long bindingSequence) {
  static final String KEY_PREFIX = "titles/diverged/";
  private static final int MAX_FOLLOWER_COUNT = 8;

  static DivergedRecord fromReport(SignedTitleRecord signed, boolean isAuthentic) {
    return new DivergedRecord(signed.withKeepsFile(false), isAuthentic, List.of(), true, 0);
  }

  String formatKey() {
    TitleOrigins origins = signed.origins();
    String text =
        isAuthentic
            + (origins == null ? "" : SignedTitleRecord.computeDigest(origins))
            + StoredRecord.formatText(signed.record(), signed.writeIds());
    return KEY_PREFIX + Hashing.sha256().hashString(text, UTF_8).toString().substring(0, 32);
  }

  String getName() {
    return signed.record().entry().name();
  }

  CatalogueEntry getEntry() {
    return signed.record().entry();
  }

  /**
   * Returns whether its history has the latest of {@code writeIds}, which may be another title's.
   */
  boolean follows(List<String> writeIds) {
    return WriteIds.includesLast(signed.writeIds(), writeIds);
  }

  /** As above. Versions order it after a deletion that its write ids do not reach back to. */
  boolean follows(StoredRecord title) {
    return follows(title.writeIds())
        || (title.record().state() == TitleRecord.State.DELETED
            && signed.writeIds().size() == SignedTitleRecord.MAX_WRITE_ID_COUNT
            && Collections.disjoint(signed.writeIds(), title.writeIds())
            && signed.record().version() > title.record().version());
  }

  /**
   * Returns whether a decision about this record is also one about {@code other}. Versions order it
   * after a record from before write ids.
   */
  boolean covers(DivergedRecord other) {
    return (isAuthentic || !other.isAuthentic)
        && (signed.descendsFrom(other.signed)
            || (other.signed.writeIds().isEmpty()
                && !signed.writeIds().isEmpty()
                && signed.includes(other.signed)));
  }

  /**
   * Returns the latest authentic origins of this record's history among {@code records}, since a
   * follower of an earlier release drops them.
   */
  @Nullable TitleOrigins findOrigins(List<DivergedRecord> records) {
    return records.stream()
        .filter(each -> each.isAuthentic && each.signed.origins() != null && covers(each))
        .reduce((first, second) -> first.covers(second) ? first : second)
        .map(each -> each.signed.origins())
        .orElse(null);
  }

  DivergedRecord withReport(String followerId, boolean isServed) {
    List<String> ids =
        Stream.concat(followerIds.stream(), Stream.of(followerId))
            .distinct()
            .limit(MAX_FOLLOWER_COUNT)
            .toList();
    return new DivergedRecord(
        signed.withServed(signed.isServed() || isServed),
        isAuthentic,
        ids,
        isPending,
        bindingSequence);
  }

  DivergedRecord toRejected() {
    return new DivergedRecord(signed, isAuthentic, followerIds, false, 0);
  }

  DivergedRecord withBindingSequence(long sequence) {
    return new DivergedRecord(signed, isAuthentic, followerIds, isPending, sequence);
  }

  /** Returns whether the history of this record has made the title of {@code other} play again. */
  boolean endsWithdrawal(DivergedRecord other) {
    return isAuthentic
        && signed.record().isAvailable()
        && (other.signed.writeIds().isEmpty()
            ? signed.includes(other.signed)
            : follows(other.signed.writeIds()));
  }
}
