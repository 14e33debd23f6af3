package com.sowatch.tracker.control;

import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives a returned title a new id if the catalogue has used its own for another since the loss. */
final class ReusedIds {
  /**
   * By id, the title's first id, which further renumberings keep. Servers find its file by that.
   */
  static final String ORIGINAL_ID_PREFIX = "titles/original-id/";

  /** By id, the time in ms at which the title got that id. */
  static final String RENUMBERING_PREFIX = "titles/renumbering/";

  /** By id and name, marks that viewers may have opened the name under an id that was reused. */
  static final String FORMER_ID_PREFIX = "titles/former-id/";

  private ReusedIds() {}

  static String formatFormerIdKey(int titleId, String name) {
    return FORMER_ID_PREFIX + titleId + "/" + name;
  }

  /** Call for a returned record whose id names another title. */
  static void recordFormerId(CatalogueEdit edit, TitleRecord record) {
    String key = formatFormerIdKey(record.getId(), record.entry().name());
    if (edit.readValue(key) == null) {
      edit.writeValue(key, "");
    }
  }

  /** Returns {@code record} with its new id, or null if it must leave its name to another title. */
  static @Nullable TitleRecord renumberRecord(
      CatalogueEdit edit, TitleRecord record, int originalId, long claimMs) {
    var registration = TitleRegistration.fromEntry(record.entry());
    return findNewId(edit, registration, originalId) == null
            && isNameReused(edit, registration.name())
            && !BackupBounds.isInLostPeriod(edit, claimMs)
        ? null
        : assignNewId(edit, record, originalId);
  }

  /**
   * Returns whether another cluster has given {@code record} its id at {@code renumberingMs}. This
   * one has it under {@code originalId} then, although no restore has lost the renumbering.
   */
  static boolean isRenumberedElsewhere(
      CatalogueEdit edit, TitleRecord record, int originalId, long renumberingMs) {
    return findUnrenumberedRecord(edit, record, originalId) != null
        && !BackupBounds.isInLostPeriod(edit, renumberingMs);
  }

  /** Returns whether {@code record} must merge under {@code originalId} for a deletion to apply. */
  static boolean isDeletedUnderEitherId(CatalogueEdit edit, TitleRecord record, int originalId) {
    TitleRecord original = findUnrenumberedRecord(edit, record, originalId);
    return original != null
        && (original.state() == TitleRecord.State.DELETED
            || record.state() == TitleRecord.State.DELETED);
  }

  /** Returns the title of {@code record} if it has {@code originalId} here, and not its new id. */
  private static @Nullable TitleRecord findUnrenumberedRecord(
      CatalogueEdit edit, TitleRecord record, int originalId) {
    TitleRecord known = edit.findRecord(record.getId());
    TitleRecord original = edit.findRecord(originalId);
    var originalEntry = TitleRegistration.fromEntry(record.entry()).createEntry(originalId);
    return (known == null || !known.entry().equals(record.entry()))
            && original != null
            && original.entry().equals(originalEntry)
        ? original
        : null;
  }

  /** Returns {@code record} with its new id, which is the same in every call. */
  static TitleRecord assignNewId(CatalogueEdit edit, TitleRecord record, int originalId) {
    var registration = TitleRegistration.fromEntry(record.entry());
    Integer titleId = findNewId(edit, registration, originalId);
    if (titleId == null) {
      titleId = edit.allocateId();
      edit.reserveIds(titleId); // Otherwise the merge would skip a block for each title.
      edit.writeValue(ORIGINAL_ID_PREFIX + titleId, Integer.toString(originalId));
      edit.writeValue(
          RENUMBERING_PREFIX + titleId,
          Long.toString(edit.decisions.findNextTimeMs(registration.name())));
    }
    return new TitleRecord(
        registration.createEntry(titleId),
        record.state(),
        record.deletionEpochSecond(),
        record.version());
  }

  /** Returns the id that orders {@code record} among its name's titles. */
  static int findOriginalId(TitleRecord record, Function<String, @Nullable String> values) {
    String text = values.apply(ORIGINAL_ID_PREFIX + record.getId());
    return text == null ? record.getId() : Integer.parseInt(text);
  }

  static boolean hasHigherOriginalId(CatalogueEdit edit, TitleRecord record, TitleRecord other) {
    return findOriginalId(record, edit::readValue) > findOriginalId(other, edit::readValue)
        || findOriginalId(record, edit::readValue) == other.getId();
  }

  private static @Nullable Integer findNewId(
      CatalogueEdit edit, TitleRegistration registration, int originalId) {
    edit.readValue(CatalogueEdit.NEXT_ID_KEY); // A concurrent renumbering fails the transaction.
    return edit.listTitleIds(registration.name()).stream()
        .map(titleId -> Objects.requireNonNull(edit.findRecord(titleId)))
        .filter(record -> findOriginalId(record, edit::readValue) == originalId)
        .filter(record -> TitleRegistration.fromEntry(record.entry()).equals(registration))
        .map(TitleRecord::getId)
        .findFirst()
        .orElse(null);
  }

  /**
   * Two clusters with one key ring also have equal ids, so a renumbered title may replace only a
   * title that was renumbered too, that a returned history has replaced, or that is from a backup.
   */
  private static boolean isNameReused(CatalogueEdit edit, String name) {
    TitleRecord current = edit.findCurrentRecord(name);
    return current != null
        && edit.readValue(ORIGINAL_ID_PREFIX + current.getId()) == null
        && edit.readValue(CatalogueEdit.RETENTION_PREFIX + current.getId()) == null;
  }
}
