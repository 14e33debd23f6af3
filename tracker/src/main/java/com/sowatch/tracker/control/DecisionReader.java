package com.sowatch.tracker.control;

import static com.sowatch.tracker.control.CatalogueEdit.DELETION_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.PUBLICATION_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.RECOVERY_EPOCH_KEY;
import static com.sowatch.tracker.control.CatalogueEdit.RETURNED_PREFIX;
import static com.sowatch.tracker.control.CatalogueEdit.WITHDRAWAL_PREFIX;

import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Json;
import com.sowatch.tracker.control.CatalogueEdit.Decision;
import com.sowatch.tracker.control.CatalogueEdit.Publication;
import java.time.Instant;
import java.util.Comparator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Orders operators' writes and returned records, by the times that an edit has stored. */
final class DecisionReader {
  /** Bounds what replacements and merges add to the time of a decision. */
  static final int MAX_VERSION_INCREMENT = 100;

  private final CatalogueEdit edit;
  private final CatalogueIndex index;
  private final long epoch;
  private final Instant now;

  DecisionReader(CatalogueEdit edit, CatalogueIndex index, long epoch, Instant now) {
    this.edit = edit;
    this.index = index;
    this.epoch = epoch;
    this.now = now;
  }

  Publication findPublication(TitleRecord record) {
    return parsePublication(edit.readValue(PUBLICATION_PREFIX + record.getId()));
  }

  static Publication parsePublication(@Nullable String text) {
    return text == null ? new Publication(0, 0, 0) : Json.MAPPER.readValue(text, Publication.class);
  }

  /** Returns the time of an operator's write. It rises for each name, whatever the clocks do. */
  long findNextTimeMs(String name) {
    long latestMs = findLatestDecision(name).timeMs();
    for (TitleRecord record : index.listRecords(name)) {
      if (record.isCurrent()) {
        latestMs = Math.max(latestMs, findPublication(record).timeMs());
      }
    }
    return Math.max(now.toEpochMilli(), latestMs + 1);
  }

  /** Returns whether only the record's version has the time of its name's latest write. */
  boolean isDecidedByEarlierRelease(TitleRecord record) {
    return record.version() - MAX_VERSION_INCREMENT
        > Math.max(
            findPublication(record).timeMs(), findLatestDecision(record.entry().name()).timeMs());
  }

  /** The expiry of a replaced title says nothing about its name. */
  static boolean mayBeExpiry(TitleRecord record) {
    return record.state() == TitleRecord.State.DELETED && record.deletionEpochSecond() != 0;
  }

  boolean hasLaterClaim(TitleRecord record) {
    return findPublication(record).claimMs() > findSupersedingTimeMs(record.entry().name());
  }

  boolean hasLaterClaim(TitleRecord record, TitleRecord rival) {
    return hasLaterClaim(record)
        && findPublication(record).claimMs() > findPublication(rival).claimMs();
  }

  /** Returns whether a deletion that the title's publisher did not know of has freed its name. */
  boolean followsLostDeletion(TitleRecord record) {
    String name = record.entry().name();
    return findDecision(RETURNED_PREFIX, name).state() == TitleRecord.State.DELETED
        || findDecision(DELETION_PREFIX, name).timeMs() > findPublication(record).claimMs();
  }

  /** A publication up to this time no longer decides anything. */
  long findSupersedingTimeMs(String name) {
    return Math.max(
        findDecision(RETURNED_PREFIX, name).timeMs(), findDecision(DELETION_PREFIX, name).timeMs());
  }

  /** Returns whether the title was lost when its name was deleted. No undo may revive it. */
  boolean precedesDeletion(TitleRecord record) {
    return !record.isCurrent() && findLaterDecision(DELETION_PREFIX, record) != null;
  }

  TitleRecord.@Nullable State findLaterDecision(String prefix, TitleRecord record) {
    String name = record.entry().name();
    Decision decision = findDecision(prefix, name);
    if (decision.timeMs() < findDecision(DELETION_PREFIX, name).timeMs()) {
      return null;
    }
    // A title outlasts a deletion only by a publication, whatever else has raised its version.
    long publicationMs = prefix.equals(DELETION_PREFIX) ? findPublication(record).timeMs() : 0;
    return decision.timeMs() > (publicationMs == 0 ? record.version() : publicationMs)
            && !(precedesRecovery(prefix + name) && isUntimedSuccessor(record))
        ? decision.state()
        : null;
  }

  Decision findLatestDecision(String name) {
    return Stream.of(WITHDRAWAL_PREFIX, DELETION_PREFIX, RETURNED_PREFIX)
        .map(prefix -> findDecision(prefix, name))
        .max(Comparator.comparingLong(Decision::timeMs))
        .orElseThrow();
  }

  /** Returns a decision of time 0 if there is none. */
  Decision findDecision(String prefix, String name) {
    String text = edit.readValue(prefix + name);
    return text == null
        ? new Decision(TitleRecord.State.AVAILABLE, 0)
        : Json.MAPPER.readValue(text, Decision.class);
  }

  long findRecoveryEpoch() {
    ControlTable.Entry entry = edit.getDraft().getEntry(RECOVERY_EPOCH_KEY);
    return entry.value() != null && ControlTable.getEpoch(entry.revision()) == epoch
        ? Long.parseLong(entry.value())
        : epoch;
  }

  /** Earlier releases give every new title the version 0. */
  private boolean isUntimedSuccessor(TitleRecord record) {
    return record.version() == 0
        && index.listRecords(record.entry().name()).stream()
            .allMatch(other -> other.getId() <= record.getId());
  }

  /** Without a time, a record counts as lost in the latest forced recovery. */
  private boolean precedesRecovery(String key) {
    return ControlTable.getEpoch(edit.getDraft().getEntry(key).revision()) < findRecoveryEpoch();
  }
}
