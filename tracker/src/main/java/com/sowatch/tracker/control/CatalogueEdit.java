package com.sowatch.tracker.control;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import com.sowatch.protocol.Json;
import com.sowatch.protocol.Limits;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The catalogue within one attempt at a transaction. Reads see the attempt's own writes. */
final class CatalogueEdit {
  static final String NAME_PREFIX = "titles/name/";
  private static final String NEXT_ID_KEY = "titles/count";

  /** The control table's epoch in which the latest id was assigned. */
  private static final String EPOCH_KEY = "titles/epoch";

  /** For a title that turns out, after a restore, to have a successor under its name. */
  private static final Duration DEFAULT_RETENTION = Duration.ofDays(1);

  private final ControlStore.Draft draft;
  private final CatalogueIndex index;
  private final long epoch;
  private final Instant now = Instant.now();
  private final Map<String, @Nullable String> writes = new HashMap<>();
  private final Map<Integer, TitleRecord> writtenRecords = new HashMap<>();

  CatalogueEdit(ControlStore.Draft draft, CatalogueIndex index, long epoch) {
    this.draft = draft;
    this.index = index;
    this.epoch = epoch;
  }

  /** See {@link ControlStore.Draft#claimSubject}. */
  boolean claimName(WriteGuard guard, String name) {
    return draft.claimSubject(guard, "titles/" + name);
  }

  @Nullable TitleRecord findRecord(int titleId) {
    // The index is at least as new as these reads, and a newer one fails the transaction.
    readValue(NAME_PREFIX + titleId);
    readValue(CatalogueIndex.RECORD_PREFIX + titleId);
    TitleRecord written = writtenRecords.get(titleId);
    return written != null ? written : index.findRecord(titleId);
  }

  @Nullable TitleRecord findCurrentRecord(String name) {
    String text = readValue(CatalogueIndex.ENTRY_PREFIX + name);
    return text == null
        ? null
        : findRecord(Json.MAPPER.readValue(text, CatalogueEntry.class).title().id());
  }

  /** See {@link Catalogue#registerTitles}. */
  CatalogueEntry registerTitle(TitleRegistration registration, @Nullable Duration retention) {
    TitleRecord existing = findCurrentRecord(registration.name());
    if (existing != null
        && (retention == null
            || existing.entry().equals(registration.createEntry(existing.getId())))) {
      return existing.entry();
    }
    TitleRecord record = TitleRecord.fromEntry(registration.createEntry(allocateId()));
    if (existing != null) {
      markReplaced(existing, Objects.requireNonNull(retention));
    }
    putRecord(record);
    if (existing != null) {
      changeState(record, existing.state());
    }
    return record.entry();
  }

  void changeState(TitleRecord record, TitleRecord.State state) {
    if (record.state() != state && record.state() != TitleRecord.State.DELETED) {
      putRecord(
          new TitleRecord(
              record.entry(), state, record.deletionEpochSecond(), findNextVersion(record)));
    }
  }

  /** Adopts a record that a restore has lost. Returns false if its id names another title. */
  boolean mergeRecord(TitleRecord record) {
    TitleRecord known = findRecord(record.getId());
    if (known != null && !known.entry().equals(record.entry())) {
      return false;
    }
    if (known == null || record.isNewerThan(known)) {
      TitleRecord rival = record.isCurrent() ? findCurrentRecord(record.entry().name()) : null;
      if (rival != null && rival.getId() > record.getId()) {
        markReplaced(record, DEFAULT_RETENTION);
      } else {
        if (rival != null && rival.getId() < record.getId()) {
          markReplaced(rival, DEFAULT_RETENTION);
        }
        putRecord(record);
      }
    }
    return true;
  }

  private void markReplaced(TitleRecord record, Duration retention) {
    long deletionEpochSecond = now.plus(retention).getEpochSecond();
    putRecord(
        new TitleRecord(
            record.entry(), record.state(), deletionEpochSecond, findNextVersion(record)));
  }

  private long findNextVersion(TitleRecord record) {
    return Math.max(record.version() + 1, now.toEpochMilli());
  }

  private void putRecord(TitleRecord record) {
    int titleId = record.getId();
    String name = record.entry().name();
    TitleRecord current = findCurrentRecord(name);
    boolean isNamed = current != null && current.getId() == titleId;
    if (record.isCurrent() != isNamed) {
      writeValue(CatalogueIndex.ENTRY_PREFIX + name, isNamed ? null : Json.toText(record.entry()));
    }
    if (record.version() != 0) {
      writeValue(CatalogueIndex.RECORD_PREFIX + titleId, Json.toText(record));
    }
    if (readValue(NAME_PREFIX + titleId) == null) {
      writeValue(NAME_PREFIX + titleId, name);
      writeValue(NEXT_ID_KEY, Long.toString(Math.max(readNumber(NEXT_ID_KEY), titleId + 1)));
    }
    writtenRecords.put(titleId, record);
  }

  /**
   * A new epoch means a restore or a forced recovery, which may have lost ids that only viewers'
   * caches remember. The skipped range is random, since one backup can be restored twice.
   */
  private int allocateId() {
    int titleId = (int) readNumber(NEXT_ID_KEY);
    if (readNumber(EPOCH_KEY) != epoch) {
      int minGap = Math.max(0, Limits.MAX_TITLE_ID - titleId) / 16;
      titleId += minGap + ThreadLocalRandom.current().nextInt(minGap + 1);
      writeValue(EPOCH_KEY, Long.toString(epoch));
    }
    if (titleId > Limits.MAX_TITLE_ID) {
      throw new IllegalArgumentException(
          "the catalogue has used every title id up to " + Limits.MAX_TITLE_ID);
    }
    return titleId;
  }

  private long readNumber(String key) {
    return Long.parseLong(Objects.requireNonNullElse(readValue(key), "0"));
  }

  private @Nullable String readValue(String key) {
    return writes.containsKey(key) ? writes.get(key) : draft.getValue(key);
  }

  private void writeValue(String key, @Nullable String value) {
    writes.put(key, value);
    draft.putValue(key, value);
  }
}
