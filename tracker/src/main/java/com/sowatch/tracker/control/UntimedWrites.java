package com.sowatch.tracker.control;

import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.Json;
import com.sowatch.tracker.control.CatalogueEdit.Decision;
import com.sowatch.tracker.control.CatalogueEdit.Publication;
import java.util.List;
import java.util.stream.Stream;

/**
 * Trackers of earlier releases store no times of writes, so a restore would put theirs before a
 * name's timed ones. This gives each the earliest time that keeps the real order, which cannot
 * outrank a lost write. Not thread-safe.
 */
final class UntimedWrites {
  private static final int RECORDS_PER_STEP = 500;

  private final ControlStore store;
  private final CatalogueIndex index;
  private long checkedRevision;

  UntimedWrites(ControlStore store) {
    this.store = store;
    index = store.getCatalogueIndex();
  }

  /** Checks the next page of the catalogue's changes. */
  void assignTimes() throws InterruptedException {
    CatalogueIndex.Page page = index.readPage(checkedRevision, RECORDS_PER_STEP);
    List<String> names =
        page.changes().stream()
            .map(CatalogueIndex.Change::record)
            .filter(this::mayLackTime)
            .map(record -> record.entry().name())
            .toList();
    if (!names.isEmpty()) {
      new Catalogue(store)
          .runEdit(edit -> {
            names.forEach(name -> assignTimes(edit, name));
            return true;
          });
    }
    checkedRevision = page.endRevision();
  }

  private void assignTimes(CatalogueEdit edit, String name) {
    TitleRecord current = edit.findCurrentRecord(name);
    if (current == null) {
      return;
    }
    Publication publication = edit.decisions.findPublication(current);
    long claimMs =
        publication.claimMs() == 0
            ? findMinClaimMs(edit.decisions, current)
            : publication.claimMs();
    Decision latest = edit.decisions.findLatestDecision(name);
    boolean isTimed = current.version() > 0 && publication.claimMs() >= current.version();
    // A returned state binds only later publications. An earlier title's own record may still come.
    boolean isReversed =
        !isTimed
            && contradictsRecord(latest, current)
            && (Math.max(publication.timeMs(), claimMs) > latest.timeMs()
                || latest.equals(
                    edit.decisions.findDecision(CatalogueEdit.WITHDRAWAL_PREFIX, name)));
    if (isReversed) {
      long timeMs =
          Math.max(current.version(), Math.max(latest.timeMs(), publication.timeMs()) + 1);
      edit.writeValue(
          CatalogueEdit.WITHDRAWAL_PREFIX + name,
          Json.toText(new Decision(current.state(), timeMs)));
    }
    if (isReversed || claimMs != publication.claimMs()) {
      // A later time also makes followers fetch the record's history again.
      edit.writeValue(
          CatalogueEdit.PUBLICATION_PREFIX + current.getId(),
          Json.toText(
              new Publication(
                  Math.max(publication.timeMs() + 1, claimMs),
                  claimMs,
                  publication.retentionSeconds())));
    }
  }

  /**
   * Adds to a name's history the state that an earlier release has stored only in its {@code
   * records}. After a restore, a later publication inherits the history's state.
   */
  static void recordDecisions(CatalogueEdit edit, List<TitleRecord> records) {
    for (TitleRecord record : records) {
      if (DecisionReader.mayBeExpiry(record) || !edit.decisions.isDecidedByEarlierRelease(record)) {
        continue;
      }
      String name = record.entry().name();
      Decision withdrawal = edit.decisions.findDecision(CatalogueEdit.WITHDRAWAL_PREFIX, name);
      if (withdrawal.timeMs() > 0 && withdrawal.equals(edit.decisions.findLatestDecision(name))) {
        // assignTimes updates this key only while it is the latest.
        TitleRecord.State state =
            record.state() == TitleRecord.State.DELETED
                ? TitleRecord.State.AVAILABLE
                : record.state();
        edit.writeValue(
            CatalogueEdit.WITHDRAWAL_PREFIX + name,
            Json.toText(new Decision(state, record.version())));
      } else {
        edit.recordReturnedState(record);
      }
    }
  }

  private boolean mayLackTime(TitleRecord record) {
    String name = record.entry().name();
    String publication = store.getValue(CatalogueEdit.PUBLICATION_PREFIX + record.getId());
    return record.isCurrent()
        && (Stream.of(CatalogueEdit.WITHDRAWAL_PREFIX, CatalogueEdit.RETURNED_PREFIX)
                .map(prefix -> store.getValue(prefix + name))
                .anyMatch(text ->
                    text != null
                        && contradictsRecord(Json.MAPPER.readValue(text, Decision.class), record))
            || (DecisionReader.parsePublication(publication).claimMs() == 0
                && index.listRecords(name).size() > 1));
  }

  private static boolean contradictsRecord(Decision decision, TitleRecord current) {
    return decision.timeMs() > 0
        && decision.state() != TitleRecord.State.DELETED
        && decision.state() != current.state();
  }

  /** Returns 0 if {@code current} needs no claim to follow the name's other titles. */
  private long findMinClaimMs(DecisionReader decisions, TitleRecord current) {
    String name = current.entry().name();
    long latestMs = decisions.findDecision(CatalogueEdit.DELETION_PREFIX, name).timeMs();
    for (TitleRecord other : index.listRecords(name)) {
      if (other.getId() > current.getId()) {
        return 0;
      }
      latestMs = Math.max(latestMs, decisions.findPublication(other).claimMs());
    }
    boolean isReturned =
        current.version() > 0
            && decisions.findDecision(CatalogueEdit.RETURNED_PREFIX, name).timeMs() > latestMs;
    return latestMs == 0 || isReturned ? 0 : latestMs + 1;
  }
}
