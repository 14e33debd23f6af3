package com.sowatch.tracker.control;

import com.sowatch.admin.TitleRecord;
import com.sowatch.admin.TitleRegistration;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives a returned title a new id if the catalogue has used its own for another since the loss. */
final class ReusedIds {
  /** By id, the id that the title had before the loss. Servers find its file under that. */
  static final String ORIGINAL_ID_PREFIX = "titles/original-id/";

  private ReusedIds() {}

  /** Returns {@code record} with its new id, or null if its name was reused too. */
  static @Nullable TitleRecord renumberRecord(CatalogueEdit edit, TitleRecord record) {
    var registration = TitleRegistration.fromEntry(record.entry());
    return findNewId(edit, registration, record.getId()) == null
            && isNameReused(edit, registration.name())
        ? null
        : assignNewId(edit, record);
  }

  /** Returns {@code record} with its new id, which is the same in every call. */
  static TitleRecord assignNewId(CatalogueEdit edit, TitleRecord record) {
    var registration = TitleRegistration.fromEntry(record.entry());
    Integer titleId = findNewId(edit, registration, record.getId());
    if (titleId == null) {
      titleId = edit.allocateId();
      edit.reserveIds(titleId); // Otherwise the merge would skip a block for each title.
      edit.writeValue(ORIGINAL_ID_PREFIX + titleId, Integer.toString(record.getId()));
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
   * title that was renumbered too, or that a returned history has replaced.
   */
  private static boolean isNameReused(CatalogueEdit edit, String name) {
    TitleRecord current = edit.findCurrentRecord(name);
    return current != null
        && edit.readValue(ORIGINAL_ID_PREFIX + current.getId()) == null
        && edit.readValue(CatalogueEdit.RETENTION_PREFIX + current.getId()) == null;
  }
}
