package com.sowatch.server.catalogue;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleNames;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRecord.State;
import com.sowatch.admin.WriteIds;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One record for each title that a follower knows, with the state that it enforces. Without a
 * divergence these are the trackers' records. With one, the titles of both histories play, unless
 * either history has stopped them. An id may then name several titles. Immutable.
 */
public final class EffectiveRecords {
  /** For each key, the trackers' records come first, and the discarded ones last. */
  private final ListMultimap<Integer, TitleRecord> recordsById = ArrayListMultimap.create(16, 1);

  private final ListMultimap<String, TitleRecord> recordsByName = ArrayListMultimap.create(16, 1);

  private final TitleNames names = new TitleNames();

  /** The titles whose record is not the trackers'. */
  private final Set<CatalogueEntry> divergedEntries = new HashSet<>();

  /** Those of them that the trackers lack. */
  private final Set<CatalogueEntry> lostEntries = new HashSet<>();

  /** For a title with origins, the record that has its latest ones. */
  private final Map<CatalogueEntry, SignedTitleRecord> originRecords = new HashMap<>();

  EffectiveRecords(
      List<SignedTitleRecord> followed,
      List<SignedTitleRecord> diverged,
      Set<CatalogueEntry> withdrawnEntries,
      Set<CatalogueEntry> discardedEntries) {
    Map<CatalogueEntry, TitleRecord> records = new LinkedHashMap<>();
    followed.forEach(signed -> records.put(signed.record().entry(), signed.record()));
    for (SignedTitleRecord signed : Iterables.concat(followed, diverged)) {
      if (signed.origins() != null) {
        originRecords.merge(
            signed.record().entry(),
            signed,
            (old, added) -> isLaterRecord(added, old) ? added : old);
      }
    }
    if (!diverged.isEmpty()) {
      addDivergedRecords(records, followed, diverged);
    }
    for (CatalogueEntry entry : withdrawnEntries) {
      // A server may have the file without the record. It must not count as the name's title.
      records.putIfAbsent(entry, new TitleRecord(entry, State.AVAILABLE, Long.MAX_VALUE, 0));
      withdrawTitle(records, entry);
    }
    for (CatalogueEntry entry : discardedEntries) {
      if (records.putIfAbsent(entry, new TitleRecord(entry, State.DELETED, 0, 0)) == null) {
        divergedEntries.add(entry);
      }
    }
    for (TitleRecord record : records.values()) {
      recordsById.put(record.getId(), record);
      recordsByName.put(record.entry().name(), record);
      names.addName(record.entry().name());
    }
  }

  /** Prefers the trackers' title of that id. */
  public @Nullable TitleRecord findRecord(int titleId) {
    return findRecord(titleId, _ -> true);
  }

  /** Returns the record of {@code entry}, or else of another title with its id. */
  public @Nullable TitleRecord findRecord(CatalogueEntry entry) {
    return findRecord(entry.title().id(), entry::equals);
  }

  /**
   * Returns the record of a file with this id and {@code digest}, or else of another title with the
   * id. If both histories have the content under different names, either can stop it.
   */
  public @Nullable TitleRecord findFileRecord(int titleId, @Nullable String digest) {
    TitleRecord found = findRecord(titleId, entry -> entry.manifestDigest().equals(digest));
    for (TitleRecord record : recordsById.get(titleId)) {
      if (record.state() == State.WITHDRAWN && record.entry().manifestDigest().equals(digest)) {
        return record;
      }
    }
    return found;
  }

  /** Returns the id's record whose entry is {@code preferred}, or else any other. */
  public @Nullable TitleRecord findRecord(int titleId, Predicate<CatalogueEntry> preferred) {
    List<TitleRecord> records = recordsById.get(titleId);
    for (TitleRecord record : records) {
      if (preferred.test(record.entry())) {
        return record;
      }
    }
    return records.isEmpty() ? null : records.getFirst();
  }

  /** Returns the record of the last title that had {@code name}, in any state. */
  public @Nullable TitleRecord findLatestRecord(String name) {
    List<TitleRecord> records = recordsByName.get(name);
    // If the trackers' title is still current, no lost write knew of it, so it is the later one.
    return records.stream()
        .filter(TitleRecord::isCurrent)
        .reduce((first, second) ->
            lostEntries.contains(first.entry()) && second.version() > first.version()
                ? second
                : first)
        .or(() -> records.stream().max(Comparator.comparingInt(TitleRecord::getId)))
        .orElse(null);
  }

  /** Returns the stored name that is equivalent to {@code name}, and has a title or that id. */
  public String resolveName(String name, @Nullable Integer titleId) {
    return names.resolveName(
        name,
        each ->
            recordsByName.get(each).stream()
                .anyMatch(
                    record -> titleId == null ? record.isCurrent() : record.getId() == titleId));
  }

  public List<TitleRecord> listRecords() {
    return List.copyOf(recordsById.values());
  }

  /** Returns the record with the title's latest origins, or null if it has none. */
  public @Nullable SignedTitleRecord findOriginRecord(CatalogueEntry entry) {
    return originRecords.get(entry);
  }

  /** Returns whether the title's state is not, or not only, from the trackers' history. */
  public boolean isDiverged(CatalogueEntry entry) {
    return divergedEntries.contains(entry);
  }

  private void addDivergedRecords(
      Map<CatalogueEntry, TitleRecord> records,
      List<SignedTitleRecord> followed,
      List<SignedTitleRecord> diverged) {
    ListMultimap<String, SignedTitleRecord> followedByName =
        Multimaps.index(followed, EffectiveRecords::normalizeName);
    Multimaps.index(diverged, EffectiveRecords::normalizeName)
        .asMap()
        .forEach((name, ownRecords) -> {
          List<SignedTitleRecord> others = followedByName.get(name);
          ownRecords.forEach(own -> addDivergedRecord(records, own, others));
          ownRecords.stream()
              .filter(own -> ownRecords.stream().anyMatch(other -> deletesForkedTitle(other, own)))
              .forEach(own -> withdrawTitle(records, own.record().entry()));
          List<SignedTitleRecord> all = ImmutableList.copyOf(Iterables.concat(ownRecords, others));
          // A withdrawal that a lost write has provably followed stops only its own title.
          if (ownRecords.stream().anyMatch(own -> withdrawsName(own.record()))
              || others.stream()
                  .anyMatch(other ->
                      withdrawsName(other.record())
                          && ownRecords.stream().noneMatch(own -> own.descendsFrom(other)))) {
            all.forEach(signed -> withdrawTitle(records, signed.record().entry()));
          }
        });
  }

  /** {@code others} are the trackers' records of the same name. */
  private void addDivergedRecord(
      Map<CatalogueEntry, TitleRecord> records,
      SignedTitleRecord own,
      List<SignedTitleRecord> others) {
    TitleRecord record = own.record();
    CatalogueEntry entry = record.entry();
    SignedTitleRecord same =
        others.stream()
            .filter(other -> other.record().entry().equals(entry))
            .findAny()
            .orElse(null);
    if (same == null) {
      lostEntries.add(entry);
    } else if (!isLaterRecord(own, same)) {
      // The trackers' later write of the title outranks its lost replacement.
      record = new TitleRecord(entry, record.state(), 0, record.version());
    }
    if (others.stream().anyMatch(other -> deletesLostTitle(other.record(), own.record()))) {
      record = record.withState(State.DELETED);
    }
    records.merge(entry, record, EffectiveRecords::combineRecords);
    divergedEntries.add(entry);
  }

  private void withdrawTitle(Map<CatalogueEntry, TitleRecord> records, CatalogueEntry entry) {
    TitleRecord record = records.get(entry);
    if (record != null && record.isAvailable()) {
      records.put(entry, record.withState(State.WITHDRAWN));
      divergedEntries.add(entry);
    }
  }

  /** Decides only what plays until an import, so versions may order distant records. */
  private static boolean isLaterRecord(SignedTitleRecord own, SignedTitleRecord other) {
    return own.includes(other)
        || (own.writeIds().size() == SignedTitleRecord.MAX_WRITE_ID_COUNT
            && Collections.disjoint(own.writeIds(), other.writeIds())
            && !other.record().isNewerThan(own.record()));
  }

  private static String normalizeName(SignedTitleRecord signed) {
    return TitleNames.normalizeName(signed.record().entry().name());
  }

  private static boolean withdrawsName(TitleRecord record) {
    return record.state() == State.WITHDRAWN && record.isCurrent();
  }

  /** An operator who deletes a name means all of its titles, also those that trackers have lost. */
  private static boolean deletesLostTitle(TitleRecord followed, TitleRecord diverged) {
    return followed.state() == State.DELETED
        && followed.deletionEpochSecond() == 0
        && followed.version() > diverged.version();
  }

  /**
   * Returns whether a second lost history has deleted the name since it forked from the title's.
   */
  private static boolean deletesForkedTitle(SignedTitleRecord deletion, SignedTitleRecord title) {
    return deletion.record().state() == State.DELETED
        && deletion.record().deletionEpochSecond() == 0
        && !Collections.disjoint(deletion.writeIds(), title.writeIds())
        && !WriteIds.includesLast(title.writeIds(), deletion.writeIds());
  }

  /** Takes the more restrictive state, and a replacement from either record of one title. */
  private static TitleRecord combineRecords(TitleRecord first, TitleRecord second) {
    return new TitleRecord(
        first.entry(),
        first.state().compareTo(second.state()) >= 0 ? first.state() : second.state(),
        Math.max(first.deletionEpochSecond(), second.deletionEpochSecond()),
        Math.max(first.version(), second.version()));
  }
}
