package com.sowatch.server.catalogue;

import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Compares records with another catalogue's, which are given by id. */
final class RecordConflicts {
  private RecordConflicts() {}

  /** Returns whether the record's id names another title in {@code others}. */
  static boolean isConflict(SignedTitleRecord signed, Map<Integer, SignedTitleRecord> others) {
    SignedTitleRecord other = others.get(signed.record().getId());
    return other != null && !other.record().entry().equals(signed.record().entry());
  }

  /** Returns whether each record of {@code batch} with one of {@code titleIds} is a conflict. */
  static boolean areAllConflicts(
      Set<Integer> titleIds,
      List<SignedTitleRecord> batch,
      Map<Integer, SignedTitleRecord> others) {
    return batch.stream()
        .filter(signed -> titleIds.contains(signed.record().getId()))
        .allMatch(signed -> isConflict(signed, others));
  }

  /** Includes a renumbered title's first id, without which trackers cannot judge the new one. */
  static boolean hasAnyId(SignedTitleRecord signed, Set<Integer> titleIds) {
    Integer originalId = signed.history() == null ? null : signed.history().findOriginalId();
    return titleIds.contains(signed.record().getId())
        || (originalId != null && titleIds.contains(originalId));
  }

  static String describeRejection(TitleRecord record) {
    return ("The trackers reject the record of title %d (\"%s\", %s), since its key is not in their"
            + " key ring, its id is in use or it is another cluster's; if it is this cluster's,"
            + " repeat its last publication, withdrawal or deletion")
        .formatted(record.getId(), record.entry().name(), record.state());
  }

  /** Returns whether {@code rejected} is a deletion that precedes {@code latest}. */
  static boolean supersedesDeletion(TitleRecord latest, TitleRecord rejected) {
    return rejected.state() == TitleRecord.State.DELETED
        && latest.entry().equals(rejected.entry())
        && latest.version() > rejected.version();
  }

  /**
   * Returns the {@code known} records that {@code changes} overwrite although they disagree on the
   * title's replacement or its publication. After a loss, they may be all that has those, its state
   * or its retention.
   */
  static List<SignedTitleRecord> listOverwritten(
      List<SignedTitleRecord> changes, Map<Integer, SignedTitleRecord> known) {
    List<SignedTitleRecord> overwritten = new ArrayList<>();
    for (SignedTitleRecord change : changes) {
      TitleRecord record = change.record();
      SignedTitleRecord own = known.get(record.getId());
      if (own != null && hasLaterPublication(own, change)) {
        overwritten.add(own);
      } else if (own != null
          && own.record().version() > 0
          && (record.state() == TitleRecord.State.DELETED || record.isCurrent())
          && record.isNewerThan(own.record())
          && (record.deletionEpochSecond() != own.record().deletionEpochSecond()
              || record.version() < own.record().version())) {
        overwritten.add(own);
      }
    }
    return overwritten;
  }

  static boolean isSuperseded(
      CatalogueFile.InactiveRecord inactive, Map<Integer, SignedTitleRecord> others) {
    TitleRecord record = inactive.signed().record();
    SignedTitleRecord known = others.get(record.getId());
    return known != null
        && known.record().entry().equals(record.entry())
        && (inactive.hold() == null || !hasLaterPublication(inactive.signed(), known))
        && (!record.isNewerThan(known.record())
            || (Objects.equals(inactive.hasRemovedKey(), true)
                && known.record().version() > record.version()));
  }

  static boolean hasLaterPublication(SignedTitleRecord signed, SignedTitleRecord other) {
    return other.history() != null
        && signed.getPublicationMs() > other.getPublicationMs()
        && signed.record().entry().equals(other.record().entry());
  }

  /**
   * Returns whether {@code change} overwrites a withdrawal, or only a history, that must be
   * returned first.
   */
  static boolean erasesWithdrawal(SignedTitleRecord change, Map<Integer, SignedTitleRecord> known) {
    return listOverwritten(List.of(change), known).stream()
        .anyMatch(own -> !own.record().isAvailable() || own.record().equals(change.record()));
  }

  /** Returns the records that would delete or replace a title of {@code others}. */
  static List<SignedTitleRecord> listDestructive(
      Collection<SignedTitleRecord> records, Map<Integer, SignedTitleRecord> others) {
    Set<String> usedNames =
        others.values().stream()
            .map(SignedTitleRecord::record)
            .filter(TitleRecord::isCurrent)
            .map(record -> record.entry().name())
            .collect(Collectors.toSet());
    return records.stream()
        .filter(signed -> {
          TitleRecord record = signed.record();
          SignedTitleRecord other = others.get(record.getId());
          return other == null
              ? usedNames.contains(record.entry().name())
              : record.isCurrent()
                  ? !other.record().isCurrent() && hasLaterPublication(signed, other)
                  : !other.record().equals(record);
        })
        .toList();
  }

  /**
   * Returns the ids that the catalogue lacks and that have named several titles. A backup may have
   * either, and returning the other one would make its restore fail.
   */
  static Set<Integer> findAmbiguousIds(
      Map<Integer, SignedTitleRecord> records,
      List<SignedTitleRecord> inactiveRecords,
      Map<Integer, SignedTitleRecord> remote) {
    Map<Integer, SignedTitleRecord> known = new HashMap<>(records);
    Set<Integer> titleIds = new HashSet<>();
    for (SignedTitleRecord signed : inactiveRecords) {
      if (isConflict(signed, known) && !remote.containsKey(signed.record().getId())) {
        titleIds.add(signed.record().getId());
      }
      known.putIfAbsent(signed.record().getId(), signed);
    }
    return titleIds;
  }
}
