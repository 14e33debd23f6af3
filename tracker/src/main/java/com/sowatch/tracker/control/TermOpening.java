package com.sowatch.tracker.control;

import com.sowatch.replication.transport.FoundingGuard;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The log entries with which a control leader begins its term, before it accepts any write. If the
 * group has lost committed writes, they take back a tracker's copy and start a new epoch. No I/O.
 */
final class TermOpening {
  /** Random, and written once. */
  static final String FOUNDING_ID_KEY = "control/founding-id";

  static final String TERM_KEY = "control/term";
  private static final String RECOVERY_PREFIX = "control/recovery/";

  /** Present while a copy is being adopted, so that the next leader too starts that epoch. */
  private static final String PENDING_EPOCH_KEY = "control/pending-epoch";

  /**
   * A forced leader commits entries that no quorum had, under revisions that a later leader used
   * for other writes. So the term counts before the revision.
   */
  private static final Comparator<ControlTable> HISTORY_ORDER =
      Comparator.<ControlTable>comparingLong(table -> ControlTable.getEpoch(table.getRevision()))
          .thenComparingLong(table -> readNumber(table, TERM_KEY))
          .thenComparingLong(ControlTable::getRevision);

  private TermOpening() {}

  /** Returns null for an empty table. The first releases stored no id. */
  static @Nullable String findFoundingId(ControlTable table) {
    synchronized (table) {
      String id = table.getEntry(FOUNDING_ID_KEY).value();
      return id == null && table.getRevision() > 0 ? FoundingGuard.UNKNOWN_ID : id;
    }
  }

  /** Returns null if {@code page} lacks the id. */
  static @Nullable String findFoundingId(ControlTable.Page page) {
    return page.entries().stream()
        .filter(entry -> entry.key().equals(FOUNDING_ID_KEY))
        .findAny()
        .map(ControlTable.Entry::value)
        .orElse(null);
  }

  /** A table that is adopting a copy has entries of both, and must go on. */
  static boolean hasDiverged(ControlTable table, ControlTable copy) {
    return readNumber(table, PENDING_EPOCH_KEY) == 0
        && TermHistory.fromTable(table, copy.getRevision())
            .divergesFrom(TermHistory.fromTable(copy, table.getRevision()));
  }

  static boolean hasRecovery(ControlTable table, String recoveryId) {
    return table.getEntry(RECOVERY_PREFIX + recoveryId).value() != null;
  }

  /**
   * Returns the pages that give {@code table} the content of {@code copy}, or none unless that is
   * more recent. They leave the term and the revision, so an interrupted adoption can be repeated.
   */
  static List<ControlTable.Page> planAdoption(
      ControlTable table, ControlTable copy, int pageCharCount) {
    if (HISTORY_ORDER.compare(copy, table) <= 0) {
      return List.of();
    }
    String epoch = Long.toString(ControlTable.getEpoch(copy.getRevision()) + 1);
    List<ControlTable.Entry> changes = new ArrayList<>();
    changes.add(new ControlTable.Entry(PENDING_EPOCH_KEY, epoch, 1));
    table.readAll().entries().stream()
        .filter(entry -> copy.getEntry(entry.key()).revision() == 0)
        .map(entry -> new ControlTable.Entry(entry.key(), null, entry.revision()))
        .filter(TermOpening::isAdoptable)
        .forEach(changes::add);
    copy.readAll().entries().stream()
        .filter(entry -> isAdoptable(entry) && !entry.equals(table.getEntry(entry.key())))
        .forEach(changes::add);
    List<ControlTable.Page> pages = new ArrayList<>();
    int charCount = pageCharCount;
    for (ControlTable.Entry entry : changes) {
      if (charCount >= pageCharCount) {
        pages.add(
            new ControlTable.Page(new ArrayList<>(), table.getRevision(), table.getRevision()));
        charCount = 0;
      }
      pages.getLast().entries().add(entry);
      charCount += entry.key().length() + String.valueOf(entry.value()).length();
    }
    return pages;
  }

  /** Returns the pages that give an empty table the content and the revision of {@code copy}. */
  static List<ControlTable.Page> planContinuation(ControlTable copy, int pageCharCount) {
    List<ControlTable.Page> pages = new ArrayList<>(List.of(copy.readPage(0, pageCharCount)));
    while (!pages.getLast().isLast()) {
      pages.add(copy.readPage(pages.getLast().endRevision(), pageCharCount));
    }
    return pages;
  }

  /** Returns the transaction that follows the pages. It completes {@code recoveryId}, if given. */
  static Transaction createTransaction(ControlTable table, long term, @Nullable String recoveryId) {
    Map<String, @Nullable String> writes = new HashMap<>(TermHistory.planTerm(table));
    writes.put(TERM_KEY, Long.toString(term));
    if (table.getEntry(FOUNDING_ID_KEY).value() == null) {
      writes.put(FOUNDING_ID_KEY, UUID.randomUUID().toString());
    }
    long pendingEpoch = readNumber(table, PENDING_EPOCH_KEY);
    if (recoveryId == null && pendingEpoch == 0) {
      return new Transaction(Map.of(), writes);
    }
    if (recoveryId != null) {
      writes.put(RECOVERY_PREFIX + recoveryId, "");
    }
    writes.put(PENDING_EPOCH_KEY, null);
    writes.put(Transaction.EPOCH_KEY, "");
    // The layout's revision is the routing version, which must exceed every lost one.
    writes.put(ControlPlane.LAYOUT_KEY, table.getEntry(ControlPlane.LAYOUT_KEY).value());
    writes.putAll(RoutingVersion.planRecovery(table));
    return new Transaction(Map.of(), writes, true, pendingEpoch);
  }

  private static boolean isAdoptable(ControlTable.Entry entry) {
    return !entry.key().equals(TERM_KEY) && !entry.key().equals(PENDING_EPOCH_KEY);
  }

  private static long readNumber(ControlTable table, String key) {
    String value = table.getEntry(key).value();
    return value == null ? 0 : Long.parseLong(value);
  }
}
