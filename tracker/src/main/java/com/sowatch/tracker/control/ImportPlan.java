package com.sowatch.tracker.control;

import static com.sowatch.admin.TitleRecord.State.DELETED;
import static com.sowatch.admin.TitleRecord.State.WITHDRAWN;

import com.sowatch.admin.DivergedTitle;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The decision about one name's diverged records. They are adopted whole if only their history has
 * written to the name since it forked. Otherwise the trackers' records stay, with the withdrawals
 * of both histories.
 */
final class ImportPlan {
  private final CatalogueEdit edit;
  private final String name;
  private final List<DivergedRecord> pending;

  /** The pending records that the catalogue does not include. */
  private final List<DivergedRecord> lost;

  /** Those of them that no other includes. */
  private final List<DivergedRecord> latest = new ArrayList<>();

  private final @Nullable String conflict;

  /** {@code name} is the trackers' spelling, which is equivalent to those in {@code pending}. */
  ImportPlan(CatalogueEdit edit, String name, List<DivergedRecord> pending) {
    this.edit = edit;
    this.pending = pending;
    this.name = name;
    lost = pending.stream().filter(record -> !isInCatalogue(record)).toList();
    for (DivergedRecord record : lost) {
      if (latest.stream().noneMatch(other -> other.covers(record))) {
        latest.removeIf(record::covers);
        latest.add(record);
      }
    }
    latest.sort(Comparator.comparing(each -> each.signed().record(), CatalogueEdit.SUCCESSION));
    conflict = findConflict();
  }

  /** Describes the records, and with {@code isImport} what an import leaves to the operator. */
  DivergedTitle describeTitle(boolean isImport) {
    boolean hasConflict = isImport && conflict != null;
    boolean isConfirmed = pending.stream().anyMatch(edit::isConfirmed);
    TitleRecord current = edit.findCurrentRecord(name);
    boolean staysWithdrawn = withdrawsName() || (current != null && !current.isAvailable());
    return new DivergedTitle(
        pending.getFirst().getName(),
        pending.stream().flatMap(each -> each.followerIds().stream()).distinct().sorted().toList(),
        latest.stream()
            .map(each ->
                ConflictAdvice.describeChange(
                        restoreOrigins(each), findOwnRecord(each.signed().record()))
                    + (isConfirmed ? "" : ConflictAdvice.UNCONFIRMED_NOTE))
            .toList(),
        hasConflict
            ? List.of(conflict + (staysWithdrawn ? "; the name is then withdrawn" : ""))
            : List.of(),
        isImport ? listCommands() : List.of(),
        withdrawsName() && DivergenceIndex.findBindingRecord(pending) == null
            ? ConflictAdvice.formatWithdrawal(name)
            : null);
  }

  private List<String> listCommands() {
    List<SignedTitleRecord> outcomes = streamOutcomes().map(this::restoreOrigins).toList();
    List<StoredRecord> titles = edit.listSuccession(name);
    return conflict == null
        ? ConflictAdvice.listRepairs(outcomes, titles)
        : ConflictAdvice.listCommands(outcomes, titles, withdrawsName());
  }

  void importRecords() {
    if (conflict == null) {
      latest.forEach(record -> adoptRecord(restoreOrigins(record)));
      pending.forEach(edit::removeDivergedRecord);
      TitleRecord current = edit.findCurrentRecord(name);
      if (current != null && !current.isAvailable()) {
        withdrawTitles(_ -> true);
      }
      for (DivergedRecord record : pending) {
        if (record.signed().isServed() && findOwnRecord(record.signed().record()) != null) {
          edit.markServed(record.getEntry().title().id());
        }
      }
      return;
    }
    if (withdrawsName()) {
      edit.changeState(name, WITHDRAWN);
    }
    withdrawTitles(own ->
        !own.isCurrent()
            && latest.stream()
                .map(each -> each.signed().record())
                .anyMatch(record -> record.entry().equals(own.entry()) && isStopped(record)));
    discardRecords();
  }

  private void withdrawTitles(Predicate<TitleRecord> filter) {
    edit.listSuccession(name).stream()
        .map(StoredRecord::record)
        .filter(own -> own.isAvailable() && filter.test(own))
        .forEach(own -> edit.changeState(own, WITHDRAWN));
  }

  void discardRecords() {
    for (DivergedRecord record : pending) {
      edit.putDivergedRecord(record.toRejected());
      // Caches order states by version, and may have the discarded one.
      StoredRecord own = findOwnRecord(record.signed().record());
      long version = record.signed().record().version();
      if (own != null && record.isAuthentic() && own.record().version() <= version) {
        edit.putRecord(own.record().withVersion(version + 1), own.writeIds());
      }
    }
  }

  private void adoptRecord(SignedTitleRecord signed) {
    TitleRecord record = signed.record();
    StoredRecord own = findOwnRecord(record);
    if (own != null && own.record().version() >= record.version()) {
      record = record.withVersion(own.record().version() + 1);
    }
    edit.putRecord(record, signed.writeIds(), signed.origins());
    // The report may be a drill's, whose discard the trackers have lost.
    if (!record.isCurrent()) {
      edit.writeValue(CatalogueEdit.KEPT_FILE_PREFIX + record.getId(), "");
    }
  }

  private SignedTitleRecord restoreOrigins(DivergedRecord record) {
    return record.signed().withOrigins(record.findOrigins(lost));
  }

  private boolean isInCatalogue(DivergedRecord record) {
    StoredRecord own = findOwnRecord(record.signed().record());
    return own != null && edit.includesRecord(own, record.signed());
  }

  private @Nullable String findConflict() {
    Map<Integer, TitleRecord> adopted = new HashMap<>();
    for (DivergedRecord diverged : latest) {
      TitleRecord record = diverged.signed().record();
      StoredRecord own = edit.findRecord(record.getId());
      if (!diverged.isAuthentic()) {
        return "no key of the key ring has signed the record of id " + record.getId();
      }
      if (own != null && !own.record().entry().equals(record.entry())) {
        return "the trackers have given id %d to \"%s\""
            .formatted(record.getId(), own.record().entry().name());
      }
      if (adopted.put(record.getId(), record) != null) {
        return "followers have different writes to id " + record.getId();
      }
      if (own != null && !isSuccessor(diverged.signed(), own)) {
        return "both histories have written to id " + record.getId();
      }
    }
    List<TitleRecord> outcomes = listOutcomes();
    boolean hasOneOutcome =
        outcomes.size() == 1 || outcomes.stream().noneMatch(TitleRecord::isCurrent);
    return hasOneOutcome && followsLastTitle(adopted) && hasValidSuccession(adopted)
        ? null
        : "more than one history has written to this name";
  }

  /**
   * Only the clocks order two records without write ids, which must not end a withdrawal. A record
   * with write ids was written after the upgrade, and so after one without.
   */
  private static boolean isSuccessor(SignedTitleRecord signed, StoredRecord own) {
    return own.writeIds().isEmpty()
        ? signed.record().isNewerThan(own.record())
            && (own.record().isAvailable()
                || !signed.record().isAvailable()
                || !signed.writeIds().isEmpty())
        : signed.descendsFrom(own.toUnsigned());
  }

  /** Each of an operator's writes changes the name's last title, so a new last one must know it. */
  private boolean followsLastTitle(Map<Integer, TitleRecord> adopted) {
    List<StoredRecord> titles = edit.listSuccession(name);
    if (titles.isEmpty()
        || listOutcomes().stream().allMatch(record -> edit.findRecord(record.getId()) != null)) {
      return true;
    }
    StoredRecord last = titles.getLast();
    return last.writeIds().isEmpty()
        ? !last.record().isCurrent() || adopted.containsKey(last.getId())
        : latest.stream().anyMatch(each -> each.follows(last));
  }

  /** A name has one current title, or only deleted ones. */
  private boolean hasValidSuccession(Map<Integer, TitleRecord> adopted) {
    Map<Integer, TitleRecord> records = new HashMap<>(adopted);
    edit.listSuccession(name).forEach(own -> records.putIfAbsent(own.getId(), own.record()));
    return records.values().stream().filter(TitleRecord::isCurrent).count() == 1
        || records.values().stream().allMatch(record -> record.state() == DELETED);
  }

  private List<TitleRecord> listOutcomes() {
    return streamOutcomes().map(each -> each.signed().record()).toList();
  }

  /** Returns the title that the name had last in each lost history. */
  private Stream<DivergedRecord> streamOutcomes() {
    return latest.stream()
        .filter(each -> each.signed().record().deletionEpochSecond() == 0)
        .filter(each -> pending.stream().noneMatch(other -> isLaterTitle(other, each)));
  }

  /** Returns whether one history has deleted {@code other}, and then published {@code record}. */
  private static boolean isLaterTitle(DivergedRecord record, DivergedRecord other) {
    List<String> writeIds = other.signed().writeIds();
    boolean isBeyondWriteIds =
        writeIds.isEmpty()
            || record.signed().writeIds().size() == SignedTitleRecord.MAX_WRITE_ID_COUNT;
    return other.signed().record().state() == DELETED
        && record.getEntry().title().id() > other.getEntry().title().id()
        && (record.follows(writeIds)
            || (isBeyondWriteIds
                && !Collections.disjoint(record.followerIds(), other.followerIds())));
  }

  private boolean withdrawsName() {
    TitleRecord current = edit.findCurrentRecord(name);
    return current != null
        && listOutcomes().stream().anyMatch(each -> withdrawsTitle(each, current, pending));
  }

  /**
   * A withdrawal stops its name. A deletion frees the name, and so stops only content that the
   * name's {@code pending} records have as deleted.
   */
  static boolean withdrawsTitle(TitleRecord lost, TitleRecord own, List<DivergedRecord> pending) {
    return own.isCurrent()
        && own.isAvailable()
        && isStopped(lost)
        && (lost.isCurrent()
            || pending.stream()
                .map(each -> each.signed().record())
                .anyMatch(each -> !each.isAvailable() && each.hasEqualContent(own)));
  }

  /** The expiry of a replaced title is no operator's decision. */
  private static boolean isStopped(TitleRecord record) {
    return record.state() == WITHDRAWN
        || (record.state() == DELETED && record.deletionEpochSecond() == 0);
  }

  private @Nullable StoredRecord findOwnRecord(TitleRecord record) {
    StoredRecord own = edit.findRecord(record.getId());
    return own != null && own.record().entry().equals(record.entry()) ? own : null;
  }
}
