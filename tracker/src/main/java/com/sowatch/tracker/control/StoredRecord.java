package com.sowatch.tracker.control;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.auth.DocumentSigner;
import java.util.List;

/**
 * A title's record on the trackers.
 *
 * @param writeIds see {@link SignedTitleRecord}
 * @param sequence of the transaction that last changed it; 0 before the migration
 */
record StoredRecord(TitleRecord record, List<String> writeIds, long sequence) {
  int getId() {
    return record.getId();
  }

  /** Returns the form in which records are compared. */
  SignedTitleRecord toUnsigned() {
    return new SignedTitleRecord(record, "", writeIds);
  }

  SignedTitleRecord signRecord(DocumentSigner signer) {
    return new SignedTitleRecord(record, signer.signText(formatText(record, writeIds)), writeIds);
  }

  static boolean isAuthentic(SignedTitleRecord signed, DocumentSigner signer) {
    return signer.isAuthentic(formatText(signed.record(), signed.writeIds()), signed.signature());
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
