package com.sowatch.tracker.control;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.TitleState;
import com.sowatch.protocol.TitleStateLog;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.content.TitleOrigins;
import com.sowatch.protocol.io.Json;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A title's record on the trackers.
 *
 * @param writeIds see {@link SignedTitleRecord}
 * @param sequence of the transaction that last changed it; 0 before the migration
 * @param originsText the JSON of its {@link TitleOrigins}, which shares the table's memory
 */
record StoredRecord(
    TitleRecord record, List<String> writeIds, long sequence, @Nullable String originsText) {
  StoredRecord(TitleRecord record, List<String> writeIds, long sequence) {
    this(record, writeIds, sequence, null);
  }

  int getId() {
    return record.getId();
  }

  @Nullable TitleOrigins parseOrigins() {
    return originsText == null ? null : Json.MAPPER.readValue(originsText, TitleOrigins.class);
  }

  TitleStateLog.Entry toLogEntry() {
    return new TitleStateLog.Entry(
        sequence, new TitleState(getId(), record.version(), record.isAvailable()));
  }

  /** Returns the form in which records are compared. */
  SignedTitleRecord toUnsigned() {
    return new SignedTitleRecord(record, "", writeIds).withOrigins(parseOrigins());
  }

  SignedTitleRecord signRecord(DocumentSigner signer) {
    SignedTitleRecord unsigned = toUnsigned();
    String prefix = formatOriginsPrefix(unsigned);
    String signature = prefix + signer.signText(prefix + formatText(record, writeIds));
    return new SignedTitleRecord(record, signature, writeIds).withOrigins(unsigned.origins());
  }

  static boolean isAuthentic(SignedTitleRecord signed, DocumentSigner signer) {
    TitleOrigins origins = signed.origins();
    String prefix = formatOriginsPrefix(signed);
    return (origins == null
            || SignedTitleRecord.computeDigest(origins).equals(signed.findOriginsDigest()))
        && signed.signature().startsWith(prefix)
        && signer.isAuthentic(
            prefix + formatText(signed.record(), signed.writeIds()),
            signed.signature().substring(prefix.length()));
  }

  /** Precedes both the signed text and the MAC. */
  static String formatOriginsPrefix(SignedTitleRecord signed) {
    String digest = signed.findOriginsDigest();
    return digest == null ? "" : digest + ".";
  }

  /** Followers store signatures, so this form must never change. */
  static String formatText(TitleRecord record, List<String> writeIds) {
    CatalogueEntry entry = record.entry();
    return (writeIds.isEmpty() ? "" : "writes " + writeIds)
        + List.of(
            record.getId(),
            entry.title().byteCount(),
            entry.title().pieceBytes(),
            entry.title().pieceDurationMs(),
            record.state(),
            record.deletionEpochSecond(),
            record.version(),
            entry.manifestDigest(),
            entry.name());
  }
}
