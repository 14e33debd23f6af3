package com.sowatch.tracker.control;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.sowatch.admin.DivergedTitle;
import com.sowatch.admin.DivergenceReport;
import com.sowatch.admin.DivergenceSelection;
import com.sowatch.admin.ReportState;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleNames;
import com.sowatch.admin.TitleRecord;
import com.sowatch.http.HttpError;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.io.Json;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The writes that followers have and the catalogue lacks, as after a restore or a rollback. They
 * are stored beside the catalogue, and enter it only when the operator imports them. Thread-safe.
 */
public final class Divergence {
  private static final Logger LOG = LoggerFactory.getLogger(Divergence.class);
  private static final String SUBJECT = "divergence";

  /** The answer to the latest import or discard, for a repetition of its request. */
  private static final String RESOLUTION_KEY = "titles/resolution";

  /** By id, marks a lost title that release dc6fd203 renumbered, since its id had been reused. */
  static final String RENUMBERED_PREFIX = "titles/original-id/";

  /** The Unix time in ms at which a follower last reported new records in a large batch. */
  private static final String LARGE_REPORT_KEY = "titles/large-report-time";

  /** A follower with more records sends them within this time. */
  private static final Duration LARGE_REPORT_TIMEOUT = Duration.ofSeconds(20);

  private final ControlStore store;
  private final Catalogue catalogue;
  private final CatalogueIndex index;
  private final ReentrantLock reportLock = new ReentrantLock(true);

  /** The number of pending records, and the names and followers that they belong to. */
  public record Summary(int recordCount, List<String> names, List<String> followerIds) {}

  public Divergence(ControlStore store) {
    this.store = store;
    catalogue = new Catalogue(store);
    index = store.getCatalogueIndex();
  }

  /** Reads the local copy. */
  public Summary getSummary() {
    List<DivergedRecord> pending = index.listPendingRecords();
    return new Summary(
        pending.size(),
        pending.stream().map(DivergedRecord::getName).distinct().toList(),
        pending.stream().flatMap(each -> each.followerIds().stream()).distinct().sorted().toList());
  }

  /**
   * Returns, by name, the followers that have reported the withdrawal or deletion of a title that
   * the trackers offer, if no other follower enforces it. Reads the local copy.
   */
  public SetMultimap<String, String> findReportedWithdrawals() {
    return collectReportedWithdrawals(DivergedRecord::followerIds);
  }

  /**
   * As {@link #findReportedWithdrawals}, for the records, which name only their first reporters.
   */
  public SetMultimap<String, TitleRecord> findReportedRecords() {
    return collectReportedWithdrawals(lost -> List.of(lost.signed().record()));
  }

  private <T> SetMultimap<String, T> collectReportedWithdrawals(
      Function<DivergedRecord, List<T>> selector) {
    SetMultimap<String, T> valuesByName = HashMultimap.create();
    for (DivergedRecord lost : index.listPendingRecords()) {
      TitleRecord record = lost.signed().record();
      String name = record.isAvailable() ? null : findOwnName(lost.getName());
      if (name != null
          && !index.getStoppedTitles().bindingSequences().containsKey(name)
          && index.listRecords(name).stream()
              .anyMatch(own ->
                  ImportPlan.withdrawsTitle(
                      record,
                      own,
                      index.listDivergedRecords(name).stream()
                          .filter(DivergedRecord::isPending)
                          .toList()))) {
        valuesByName.putAll(name, selector.apply(lost));
      }
    }
    return valuesByName;
  }

  /** Reads the local copy. */
  public ReportState getReportState() {
    String text = store.getValue(LARGE_REPORT_KEY);
    return new ReportState(
        text != null
            && Math.abs(System.currentTimeMillis() - Long.parseLong(text))
                < LARGE_REPORT_TIMEOUT.toMillis(),
        Sets.union(
                findReportedWithdrawals().keySet(),
                index.getStoppedTitles().bindingSequences().keySet())
            .immutableCopy());
  }

  /** Stores the records that are new here, and returns the index of each that is pending. */
  public List<Integer> recordReport(DivergenceReport report, DocumentSigner signer)
      throws InterruptedException {
    List<DivergedRecord> records =
        report.records().stream()
            .map(each -> DivergedRecord.fromReport(each, StoredRecord.isAuthentic(each, signer)))
            .toList();
    // Of two consecutive batches of a follower, one is at least half full.
    boolean isLarge =
        2 * report.records().stream().mapToInt(SignedTitleRecord::computeWeight).sum()
            >= SignedTitleRecord.MAX_BATCH_SIZE;
    // All followers report at once, and other writes must wait for at most one of them.
    reportLock.lockInterruptibly();
    try {
      boolean wasDiverged = !index.listPendingRecords().isEmpty();
      List<Integer> pendingIndexes =
          catalogue.runEdit(edit -> {
            List<Integer> indexes = new ArrayList<>();
            for (int i = 0; i < records.size(); i++) {
              if (storeRecord(edit, records.get(i), report)) {
                indexes.add(i);
              }
            }
            if (isLarge
                && indexes.stream()
                    .anyMatch(each -> store.getValue(records.get(each).formatKey()) == null)) {
              edit.getDraft()
                  .putGuardValue(LARGE_REPORT_KEY, Long.toString(System.currentTimeMillis()));
            }
            return indexes;
          });
      if (!wasDiverged && !pendingIndexes.isEmpty()) {
        LOG.warn(
            "the catalogue has diverged: {} has writes that the trackers lack; see `sowatch"
                + " catalogue diff`",
            report.followerId());
      }
      return pendingIndexes;
    } finally {
      reportLock.unlock();
    }
  }

  /** Returns what an import would do, by name, and then the records that it would skip. */
  public List<DivergedTitle> listTitles() throws InterruptedException {
    return catalogue.runEdit(edit ->
        Stream.concat(
                groupByName(edit::isConfirmed).stream(),
                groupByName(each -> !edit.isConfirmed(each)).stream())
            .map(records -> createPlan(edit, records).describeTitle(true))
            .toList());
  }

  /**
   * Imports or discards the selected names, up to about {@link SignedTitleRecord#MAX_BATCH_SIZE}
   * records, and returns those names.
   */
  public List<DivergedTitle> resolveTitles(
      WriteGuard guard, DivergenceSelection requested, boolean isImport)
      throws InterruptedException {
    var selection =
        new DivergenceSelection(
            requested.names().stream().map(TitleNames::normalizeName).collect(Collectors.toSet()),
            requested.followerId());
    List<DivergedTitle> titles =
        catalogue.runEdit(edit ->
            edit.getDraft().claimSubject(guard, SUBJECT)
                ? resolveTitles(edit, guard, selection, isImport)
                : readResolution(edit, guard));
    titles.forEach(title ->
        LOG.info(
            "{} {}",
            isImport ? "imported" : "discarded",
            ConflictAdvice.maskUrls(title.toString())));
    return titles;
  }

  private List<DivergedTitle> resolveTitles(
      CatalogueEdit edit, WriteGuard guard, DivergenceSelection selection, boolean isImport) {
    ControlStore.Draft draft = edit.getDraft();
    List<DivergedTitle> titles = new ArrayList<>();
    int recordCount = 0;
    for (List<DivergedRecord> records :
        groupByName(each -> isSelected(edit, each, selection, isImport))) {
      for (DivergedRecord record : records) {
        // A late request must not decide about a later report.
        guard.checkData(draft, "the divergence", draft.getEntry(record.formatKey()).revision());
      }
      edit.claimName(guard, records.getFirst().getName());
      var plan = createPlan(edit, records);
      titles.add(plan.describeTitle(isImport));
      if (isImport) {
        plan.importRecords();
      } else {
        plan.discardRecords();
      }
      recordCount += records.stream().mapToInt(each -> each.signed().computeWeight()).sum();
      if (recordCount >= SignedTitleRecord.MAX_BATCH_SIZE) {
        break;
      }
    }
    edit.writeValue(CatalogueIndex.RESOLUTION_ID_KEY, guard.getRequestId());
    edit.writeValue(RESOLUTION_KEY, Json.toText(titles));
    return titles;
  }

  private static List<DivergedTitle> readResolution(CatalogueEdit edit, WriteGuard guard) {
    if (!guard.getRequestId().equals(edit.readValue(CatalogueIndex.RESOLUTION_ID_KEY))) {
      throw new UncheckedIOException(
          new HttpError(
              409,
              "this request has taken effect, and another has followed it; its result is in the"
                  + " trackers' logs"));
    }
    return List.of(
        Json.MAPPER.readValue(
            Objects.requireNonNull(edit.readValue(RESOLUTION_KEY)), DivergedTitle[].class));
  }

  private ImportPlan createPlan(CatalogueEdit edit, List<DivergedRecord> records) {
    String name = records.getFirst().getName();
    return new ImportPlan(edit, Objects.requireNonNullElse(findOwnName(name), name), records);
  }

  /** Returns the spelling under which the catalogue has a current title of {@code name}, if any. */
  private @Nullable String findOwnName(String name) {
    return Stream.concat(Stream.of(name), index.getNames().streamEquivalentNames(name))
        .filter(each -> index.listRecords(each).stream().anyMatch(TitleRecord::isCurrent))
        .findFirst()
        .orElse(null);
  }

  /**
   * A discard for one follower spares what another has reported too. An import for all skips an
   * unconfirmed record, since the disks may have been rolled back to before its discard.
   */
  private static boolean isSelected(
      CatalogueEdit edit, DivergedRecord record, DivergenceSelection selection, boolean isImport) {
    String followerId = selection.followerId();
    return (selection.names().isEmpty()
            || selection.names().contains(TitleNames.normalizeName(record.getName())))
        && (followerId == null
            ? !isImport || edit.isConfirmed(record)
            : (record.followerIds().contains(followerId)
                && (isImport || record.followerIds().size() == 1)));
  }

  private Collection<List<DivergedRecord>> groupByName(Predicate<DivergedRecord> filter) {
    return index.listPendingRecords().stream()
        .filter(filter)
        .collect(
            Collectors.groupingBy(
                each -> TitleNames.normalizeName(each.getName()),
                TreeMap::new,
                Collectors.toList()))
        .values();
  }

  /** Returns whether {@code reported} is pending. */
  private boolean storeRecord(
      CatalogueEdit edit, DivergedRecord reported, DivergenceReport report) {
    String name = reported.getName();
    List<DivergedRecord> known = index.listDivergedRecords(name);
    String key = reported.formatKey();
    DivergedRecord stored =
        known.stream().filter(each -> each.formatKey().equals(key)).findAny().orElse(null);
    if (stored == null
        ? isInCatalogue(edit, reported.signed())
            || known.stream().anyMatch(each -> !each.isPending() && each.covers(reported))
        : !stored.isPending()) {
      return false;
    }
    DivergedRecord updated =
        (stored == null ? edit.bindWithdrawal(reported) : stored)
            .withReport(report.followerId(), reported.signed().isServed());
    if (!updated.equals(stored) || !edit.isConfirmed(updated)) {
      edit.putDivergedRecord(updated);
      if (updated.isAuthentic()) {
        edit.reserveLostIds(updated.signed().record().getId());
      }
    }
    return true;
  }

  /** A follower may have missed a renumbering, and have the title under its former id. */
  private static boolean isInCatalogue(CatalogueEdit edit, SignedTitleRecord signed) {
    TitleRecord record = signed.record();
    return edit.listSuccession(record.entry().name()).stream()
        .anyMatch(own ->
            (own.getId() == record.getId() || !signed.writeIds().isEmpty())
                ? edit.includesRecord(own, signed)
                : (edit.readValue(RENUMBERED_PREFIX + own.getId()) != null
                    && record.hasEqualContent(own.record())
                    && !record.isNewerThan(own.record())));
  }
}
