package com.sowatch.tracker.control;

import com.sowatch.admin.CatalogueChanges;
import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.protocol.Json;
import com.sowatch.protocol.auth.DocumentSigner;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The registered titles. An id names one content forever; a name refers to its latest id. Servers
 * and account services keep signed records, and return those that a restore has lost.
 */
public final class Catalogue {
  private static final Logger LOG = LoggerFactory.getLogger(Catalogue.class);
  private static final int PAGE_RECORD_COUNT = 2_000;

  private final ControlStore store;
  private final CatalogueIndex index;

  public Catalogue(ControlStore store) {
    this.store = store;
    index = store.getCatalogueIndex();
  }

  /**
   * Returns the entry under each registration's name: a new one, or one that existed before.
   *
   * @param retention if set, a differing title replaces the name's, which is deleted this much
   *     later. The new title inherits a withdrawal
   */
  public List<CatalogueEntry> registerTitles(
      List<TitleRegistration> registrations, @Nullable Duration retention)
      throws InterruptedException {
    return runEdit(
        edit -> registrations.stream().map(each -> edit.registerTitle(each, retention)).toList());
  }

  /** Changes the state of a name's title and of those that it replaced. Returns their records. */
  public List<TitleRecord> changeState(String name, TitleRecord.State state)
      throws InterruptedException {
    runEdit(edit -> {
      TitleRecord current = edit.findCurrentRecord(name);
      for (TitleRecord replaced : listReplacedRecords(name)) {
        changeState(edit, replaced.getId(), state);
      }
      if (current != null) {
        edit.changeState(current, state);
      }
      return true;
    });
    return index.listRecords().stream().filter(each -> each.entry().name().equals(name)).toList();
  }

  /** Deletes the replaced titles whose retention has ended. Only the control leader acts. */
  public void deleteExpiredTitles() throws InterruptedException {
    long nowSecond = Instant.now().getEpochSecond();
    List<TitleRecord> expired =
        index.listReplacedRecords().stream()
            .filter(record -> record.deletionEpochSecond() <= nowSecond)
            .limit(SignedTitleRecord.MAX_BATCH_SIZE)
            .toList();
    if (!expired.isEmpty() && store.isLeader()) {
      runEdit(edit -> {
        expired.forEach(record -> changeState(edit, record.getId(), TitleRecord.State.DELETED));
        return true;
      });
    }
  }

  public CatalogueChanges readChanges(long afterRevision, DocumentSigner signer) {
    boolean isCurrent = store.isFollowingLeader();
    CatalogueIndex.Page page = index.readPage(afterRevision, PAGE_RECORD_COUNT);
    List<SignedTitleRecord> records =
        page.records().stream()
            .map(record -> new SignedTitleRecord(record, signer.signText(formatSignedText(record))))
            .toList();
    return new CatalogueChanges(
        records, page.endRevision(), page.isLast(), page.checksum(), signer.getKeyId(), isCurrent);
  }

  /** Adopts the records that are new here. Returns the ids of forged and conflicting ones. */
  public List<Integer> mergeRecords(List<SignedTitleRecord> records, DocumentSigner signer)
      throws InterruptedException {
    List<Integer> rejectedIds =
        runEdit(edit -> {
          List<Integer> ids = new ArrayList<>();
          for (SignedTitleRecord signed : records) {
            if (!signer.isAuthentic(formatSignedText(signed.record()), signed.signature())
                || !edit.mergeRecord(signed.record())) {
              ids.add(signed.record().getId());
            }
          }
          return ids;
        });
    LOG.info(
        "{} lost title records were returned; {} of them were rejected",
        records.size(),
        rejectedIds.size());
    return rejectedIds;
  }

  /** Adopts a backup's records, except where this catalogue has a later one. */
  void restoreRecords(List<TitleRecord> records) throws InterruptedException {
    runEdit(edit -> {
      records.forEach(edit::mergeRecord);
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

  /** Returns a title's entry or null. A miss asks the leader, since the title may be new. */
  public @Nullable CatalogueEntry findTitle(String name) throws InterruptedException {
    if (store.getValue(CatalogueIndex.ENTRY_PREFIX + name) == null) {
      store.refreshCopy();
    }
    String text = store.getValue(CatalogueIndex.ENTRY_PREFIX + name);
    return text == null ? null : Json.MAPPER.readValue(text, CatalogueEntry.class);
  }

  /** As {@link #findTitle}, by id. */
  public @Nullable TitleRecord findRecord(int titleId) throws InterruptedException {
    if (index.findRecord(titleId) == null) {
      store.refreshCopy();
    }
    return index.findRecord(titleId);
  }

  public @Nullable String findName(int titleId) {
    return store.getValue(CatalogueEdit.NAME_PREFIX + titleId);
  }

  /** Returns the record of every id, by name and then by id. */
  public List<TitleRecord> listRecords() throws InterruptedException {
    store.refreshCopy();
    return index.listRecords().stream()
        .sorted(
            Comparator.comparing((TitleRecord record) -> record.entry().name())
                .thenComparingInt(TitleRecord::getId))
        .toList();
  }

  /** Returns the earlier titles of a name that are not deleted yet, by id. */
  public List<TitleRecord> listReplacedRecords(String name) {
    return index.listReplacedRecords().stream()
        .filter(record -> record.entry().name().equals(name))
        .toList();
  }

  public Set<Integer> findWithdrawnIds() {
    return index.listRecords().stream()
        .filter(record -> record.state() == TitleRecord.State.WITHDRAWN)
        .map(TitleRecord::getId)
        .collect(Collectors.toSet());
  }

  /** Returns the withdrawn and the deleted ids. */
  public Set<Integer> getUnavailableIds() {
    return index.getUnavailableIds();
  }

  private static void changeState(CatalogueEdit edit, int titleId, TitleRecord.State state) {
    TitleRecord record = edit.findRecord(titleId);
    if (record != null) {
      edit.changeState(record, state);
    }
  }

  /** Signatures are stored, so this form must never change. */
  private static String formatSignedText(TitleRecord record) {
    CatalogueEntry entry = record.entry();
    return List.of(
            record.getId(),
            entry.title().byteCount(),
            entry.title().pieceBytes(),
            entry.title().pieceDurationMs(),
            record.state(),
            record.deletionEpochSecond(),
            record.version(),
            entry.manifestDigest(),
            entry.name())
        .toString();
  }

  private <T> T runEdit(Function<CatalogueEdit, T> body) throws InterruptedException {
    return store.runTransaction(draft ->
        body.apply(
            new CatalogueEdit(draft, index, ControlTable.getEpoch(store.getCopy().getRevision()))));
  }
}
