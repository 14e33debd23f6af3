package com.sowatch.tracker.control;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.CataloguePosition;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleNames;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.content.TreeRoot;
import com.sowatch.protocol.io.Json;
import com.sowatch.tracker.heap.HeapBudget;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The registered titles. An id names one content forever; a name refers to its latest id. Servers
 * and account services follow its changes, and report a {@link Divergence} if it loses some.
 */
public final class Catalogue {
  /** By id, the epoch second in which a successor was first located. Its name never goes back. */
  public static final String SERVED_PREFIX = "titles/served/";

  /**
   * By manifest digest, a {@link TreeRoot}. It follows from the content, so it is right in every
   * history and is no part of a title's record.
   */
  private static final String TREE_PREFIX = "titles/tree/";

  /**
   * By id and manifest digest, the {@link TitleOrigins} of a title that is not deleted. They change
   * only with its {@link StoredRecord}.
   */
  static final String ORIGINS_PREFIX = "titles/origins/";

  private final ControlStore store;
  private final CatalogueIndex index;
  private final InstantSource clock;
  private final CatalogueLimit limit;

  public Catalogue(ControlStore store) {
    this(store, InstantSource.system());
  }

  Catalogue(ControlStore store, InstantSource clock) {
    this(store, clock, HeapBudget.PROCESS);
  }

  Catalogue(ControlStore store, InstantSource clock, HeapBudget budget) {
    limit = new CatalogueLimit(store, budget);
    this.store = store;
    this.clock = clock;
    index = store.getCatalogueIndex();
  }

  /**
   * Returns the entry under each registration's name: a new one, or one that existed before.
   *
   * @param retention if set, a differing title replaces the name's, which is deleted this much
   *     later. The new title inherits a withdrawal
   */
  public List<CatalogueEntry> registerTitles(
      WriteGuard guard, List<TitleRegistration> registrations, @Nullable Duration retention)
      throws InterruptedException {
    return registerTitles(guard, registrations, retention, Map.of(), Map.of());
  }

  /** Also stores {@code trees}, by manifest digest, and {@code origins}, by name. */
  public List<CatalogueEntry> registerTitles(
      WriteGuard guard,
      List<TitleRegistration> registrations,
      @Nullable Duration retention,
      Map<String, TreeRoot> trees,
      Map<String, TitleOrigins> origins)
      throws InterruptedException {
    return runEdit(edit -> {
      trees.forEach((digest, tree) -> {
        if (!Json.toText(tree).equals(edit.readValue(TREE_PREFIX + digest))) {
          // As a guard value, so that it never makes a repeated registration a conflict.
          edit.getDraft().putGuardValue(TREE_PREFIX + digest, Json.toText(tree));
        }
      });
      List<CatalogueEntry> entries = new ArrayList<>();
      Map<Integer, Integer> successorIds = new LinkedHashMap<>();
      TitleNames names = index.getNames();
      for (TitleRegistration requested : registrations) {
        names.addName(requested.name()); // A later one of this batch may be equivalent.
        TitleRegistration registration =
            requested.withName(
                names.resolveName(requested.name(), name -> edit.findCurrentRecord(name) != null));
        TitleRecord previous = edit.findCurrentRecord(registration.name());
        entries.add(
            registerTitle(edit, guard, registration, retention, origins.get(requested.name())));
        TitleRecord current = edit.findCurrentRecord(registration.name());
        if (previous != null && current != null && current.getId() != previous.getId()) {
          successorIds.put(previous.getId(), current.getId());
        }
      }
      if (entries.stream().anyMatch(entry -> index.findRecord(entry.title().id()) == null)) {
        limit.checkRoom();
      }
      SplitInheritor.inheritSplits(store, edit.getDraft(), successorIds);
      return entries;
    });
  }

  /** A refused registration claims nothing, or its repetition would count as committed. */
  private CatalogueEntry registerTitle(
      CatalogueEdit edit,
      WriteGuard guard,
      TitleRegistration registration,
      @Nullable Duration retention,
      @Nullable TitleOrigins origins) {
    String name = registration.name();
    if (edit.hasClaimedName(guard, name)) {
      return findRegisteredEntry(registration);
    }
    edit.checkNotDiverged();
    CatalogueEntry entry = edit.registerTitle(registration, retention, origins);
    if (entry.equals(registration.createEntry(entry.title().id()))) {
      edit.claimName(guard, name);
    }
    return entry;
  }

  /** The result of a request that has already committed, whatever became of the name since. */
  private CatalogueEntry findRegisteredEntry(TitleRegistration requested) {
    // The title may have been stored under an equivalent name, and deleted since.
    TitleRegistration registration =
        requested.withName(
            index
                .getNames()
                .resolveName(requested.name(), name -> !index.listRecords(name).isEmpty()));
    List<TitleRecord> records = index.listRecords(registration.name());
    return records.reversed().stream()
        .filter(record -> record.entry().equals(registration.createEntry(record.getId())))
        .findFirst()
        .orElseGet(records::getLast)
        .entry();
  }

  /**
   * Changes the state of a name's title and of those that it replaced, and returns whether the name
   * has one. A deleted name may be deleted again. A withdrawal covers diverged titles too.
   */
  public boolean changeState(WriteGuard guard, String requestedName, TitleRecord.State state)
      throws InterruptedException {
    return runEdit(edit -> {
      String name =
          state == TitleRecord.State.DELETED
              ? resolveDeletedName(requestedName)
              : resolveName(requestedName);
      if (edit.hasClaimedName(guard, name)) {
        return true;
      }
      if (state != TitleRecord.State.WITHDRAWN) {
        edit.checkNotDiverged();
      }
      if (state == TitleRecord.State.WITHDRAWN && edit.findCurrentRecord(name) == null) {
        registerLostTitle(edit, name);
      }
      if (edit.findCurrentRecord(name) == null
          && (state != TitleRecord.State.DELETED || listRecords(name).isEmpty())) {
        return false;
      }
      edit.changeState(name, state);
      edit.claimName(guard, name);
      return true;
    });
  }

  /**
   * Gives a name that only followers have its title, so that its withdrawal is a write like any
   * other: every follower stores it, and reports it after a further loss.
   */
  private void registerLostTitle(CatalogueEdit edit, String name) {
    List<DivergedRecord> pending =
        index.listDivergedRecords(name).stream()
            .filter(each -> each.isPending() && each.getName().equals(name))
            .toList();
    pending.stream()
        .filter(each -> each.signed().record().isCurrent())
        .max(Comparator.comparingLong(each -> each.signed().record().version()))
        .ifPresent(lost -> {
          TitleOrigins origins = lost.findOrigins(pending);
          if (lost.isAuthentic() && edit.findRecord(lost.getEntry().title().id()) == null) {
            edit.putRecord(lost.signed().record(), lost.signed().writeIds(), origins);
          } else {
            edit.registerTitle(TitleRegistration.fromEntry(lost.getEntry()), null, origins);
          }
        });
  }

  /** Stores that a server has had these successors. Followers keep that with their records. */
  public void markServed(List<TitleRecord> records) throws InterruptedException {
    runEdit(edit -> {
      records.forEach(record -> edit.markServed(record.getId()));
      return true;
    });
  }

  public boolean isServed(int titleId) {
    return store.getValue(SERVED_PREFIX + titleId) != null;
  }

  /** Deletes replaced titles, unless they have changed or the catalogue has diverged. */
  public void deleteRecords(List<TitleRecord> records) throws InterruptedException {
    runEdit(edit -> {
      for (TitleRecord record : records) {
        if (index.listPendingRecords().isEmpty()
            && record.equals(index.findRecord(record.getId()))) {
          edit.changeState(record, TitleRecord.State.DELETED);
        }
      }
      return true;
    });
  }

  /** Returns 0 for a title whose replacement was imported, or is from an earlier release. */
  public long findRetentionSeconds(int titleId) {
    String text = store.getValue(CatalogueEdit.RETENTION_PREFIX + titleId);
    return text == null ? 0 : Long.parseLong(text);
  }

  /** Returns all titles that are replaced and not deleted yet, by id, from the local copy. */
  public List<TitleRecord> listAllReplacedRecords() {
    return index.listReplacedRecords();
  }

  /** Returns whether the local copy's history has {@code position} among its recent writes. */
  public boolean containsPosition(CataloguePosition position) {
    return index.containsPosition(position);
  }

  /** Returns, by name, the sequence that a follower needs to know of its withdrawal or deletion. */
  public Map<String, Long> getWithdrawalSequences() {
    return index.getWithdrawalSequences();
  }

  /** Keeps registrations from taking an id up to the record's. Returns whether it is authentic. */
  public boolean reserveIds(SignedTitleRecord signed, DocumentSigner signer)
      throws InterruptedException {
    return StoredRecord.isAuthentic(signed, signer)
        && runEdit(edit -> {
          edit.reserveLostIds(signed.record().getId());
          return true;
        });
  }

  /** Returns the ids that viewers may play, from the local copy. */
  public BitSet findAvailableIds() {
    var ids = new BitSet();
    index.listRecords().stream()
        .filter(TitleRecord::isAvailable)
        .forEach(record -> ids.set(record.getId()));
    return ids;
  }

  /** Returns the stored name that is equivalent to {@code name}, preferring one with a title. */
  public String resolveName(String name) {
    TitleNames names = index.getNames();
    for (Predicate<String> isInUse :
        List.<Predicate<String>>of(this::hasTitle, this::hasLostTitle)) {
      String resolved = names.resolveName(name, isInUse);
      if (isInUse.test(resolved)) {
        return resolved;
      }
    }
    return names.resolveName(name, each -> !listRecords(each).isEmpty());
  }

  /** An exact match wins, or a repeated deletion would go on to an equivalent name's title. */
  public String resolveDeletedName(String name) {
    return listRecords(name).isEmpty() ? resolveName(name) : name;
  }

  private boolean hasTitle(String name) {
    return store.getValue(CatalogueIndex.ENTRY_PREFIX + name) != null;
  }

  private boolean hasLostTitle(String name) {
    return index.listDivergedRecords(name).stream()
        .anyMatch(each -> each.isPending() && each.getName().equals(name));
  }

  /** Returns a title's entry or null. Only a miss needs the control group. */
  public @Nullable CatalogueEntry findTitle(String name) throws InterruptedException {
    if (store.getValue(CatalogueIndex.ENTRY_PREFIX + resolveName(name)) == null) {
      store.confirmCopy();
    }
    String text = store.getValue(CatalogueIndex.ENTRY_PREFIX + resolveName(name));
    return text == null ? null : Json.MAPPER.readValue(text, CatalogueEntry.class);
  }

  /** As {@link #findTitle}, by id. */
  public @Nullable TitleRecord findRecord(int titleId) throws InterruptedException {
    if (index.findRecord(titleId) == null) {
      store.confirmCopy();
    }
    return index.findRecord(titleId);
  }

  /** Returns a title that only followers have had. Its viewers ask for it by name and id. */
  public @Nullable TitleRecord findDivergedRecord(String name, int titleId) {
    Set<CatalogueEntry> stoppedEntries = index.getStoppedTitles().entries();
    return index.listDivergedRecords(name).stream()
        .filter(each -> each.isPending() || stoppedEntries.contains(each.getEntry()))
        .map(each -> each.signed().record())
        .filter(record -> record.getId() == titleId)
        .map(this::applyDivergence)
        .max(Comparator.comparingLong(TitleRecord::version))
        .orElse(null);
  }

  public @Nullable TreeRoot findTree(CatalogueEntry entry) {
    String text = store.getValue(TREE_PREFIX + entry.manifestDigest());
    return text == null ? null : Json.MAPPER.readValue(text, TreeRoot.class);
  }

  public @Nullable TitleOrigins findOrigins(CatalogueEntry entry) {
    StoredRecord stored = index.findStoredRecord(entry.title().id());
    return stored != null && stored.record().entry().equals(entry) ? stored.parseOrigins() : null;
  }

  /** Returns by id the manifest digests of the titles that have origins, from the local copy. */
  public Map<Integer, String> listOriginDigests() {
    return parseOriginDigests(store::getValues);
  }

  /** {@code readValues} returns a control table's values under a prefix. */
  static Map<Integer, String> parseOriginDigests(Function<String, Map<String, String>> readValues) {
    Map<Integer, String> digests = new HashMap<>();
    for (String key : readValues.apply(ORIGINS_PREFIX).keySet()) {
      int slash = key.lastIndexOf('/');
      digests.put(
          Integer.parseInt(key, ORIGINS_PREFIX.length(), slash, 10), key.substring(slash + 1));
    }
    return digests;
  }

  static String formatOriginsKey(CatalogueEntry entry) {
    return ORIGINS_PREFIX + entry.title().id() + "/" + entry.manifestDigest();
  }

  /** Returns {@code record}, as withdrawn if the divergence stops its title. */
  public TitleRecord applyDivergence(TitleRecord record) {
    return record.isAvailable() && index.getStoppedTitles().entries().contains(record.entry())
        ? record.withState(TitleRecord.State.WITHDRAWN)
        : record;
  }

  public @Nullable String findName(int titleId) {
    return store.getValue(CatalogueEdit.NAME_PREFIX + titleId);
  }

  /** Returns the record of every id, by name and then by id. */
  public List<TitleRecord> listRecords() {
    return index.listRecords().stream()
        .sorted(
            Comparator.comparing((TitleRecord record) -> record.entry().name())
                .thenComparingInt(TitleRecord::getId))
        .toList();
  }

  /** Returns the record of every id that {@code name} has had, by id. */
  public List<TitleRecord> listRecords(String name) {
    return index.listRecords(name);
  }

  /** Returns a name's titles in the order in which they had it. */
  public List<TitleRecord> listSuccession(String name) {
    return index.listRecords(name).stream().sorted(CatalogueEdit.SUCCESSION).toList();
  }

  public Set<Integer> findWithdrawnIds() {
    return index.listRecords().stream()
        .filter(record -> record.state() == TitleRecord.State.WITHDRAWN)
        .map(TitleRecord::getId)
        .collect(Collectors.toSet());
  }

  /** Returns whether this tracker learnt of an undone withdrawal less than {@code age} ago. */
  public boolean hasRecentUndo(int titleId, Duration age) {
    Long undoNs = index.findUndoTimeNs(titleId);
    return undoNs != null && System.nanoTime() - undoNs < age.toNanos();
  }

  /** Returns the withdrawn and the deleted ids. */
  public Set<Integer> getUnavailableIds() {
    return index.getUnavailableIds();
  }

  <T> T runEdit(Function<CatalogueEdit, T> body) throws InterruptedException {
    store.getFeatureVersion().completeUpgrade();
    return runUncheckedEdit(body);
  }

  /** Like {@link #runEdit}, also before the migration. */
  <T> T runUncheckedEdit(Function<CatalogueEdit, T> body) throws InterruptedException {
    return store.runTransaction(
        draft -> body.apply(new CatalogueEdit(draft, index, store.getCopy(), clock.instant())));
  }
}
