package com.sowatch.tracker.control;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.SignedTitleRecord;
import com.sowatch.admin.TitleRecord;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.io.Json;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A page of the records that have changed after a table revision, for the servers and account
 * services of release dc6fd203, which poll until their turn in an upgrade.
 *
 * @param revision where the next page starts
 * @param checksum unused, like {@code keyId}
 * @param isCurrent always false, so that such a follower takes the records, but neither returns its
 *     own nor deletes a file
 */
public record PreviousReleasePoll(
    List<Item> records,
    long revision,
    boolean isLast,
    int checksum,
    int keyId,
    boolean isCurrent,
    String clusterId) {
  private static final int PAGE_CHAR_COUNT = 256 << 10;

  /** The fields of a {@link SignedTitleRecord} that such a follower stores. */
  public record Item(TitleRecord record, String signature) {}

  public static PreviousReleasePoll readPage(
      ControlStore store, long afterRevision, DocumentSigner signer, String clusterId) {
    ControlTable.Page page = store.getCopy().readPage(afterRevision, PAGE_CHAR_COUNT);
    List<Item> records =
        page.entries().stream()
            .flatMap(PreviousReleasePoll::parseTitleId)
            .distinct()
            .map(store.getCatalogueIndex()::findStoredRecord)
            .filter(Objects::nonNull)
            .map(
                stored -> new Item(stored.record(), stored.signRecord(signer).formatWithWriteIds()))
            .toList();
    return new PreviousReleasePoll(
        records, page.endRevision(), page.isLast(), 0, signer.getKeyId(), false, clusterId);
  }

  private static Stream<Integer> parseTitleId(ControlTable.Entry entry) {
    if (entry.value() != null && entry.key().startsWith(CatalogueIndex.ENTRY_PREFIX)) {
      return Stream.of(Json.MAPPER.readValue(entry.value(), CatalogueEntry.class).title().id());
    }
    return entry.key().startsWith(CatalogueIndex.RECORD_PREFIX)
        ? Stream.of(Integer.valueOf(entry.key().substring(CatalogueIndex.RECORD_PREFIX.length())))
        : Stream.empty();
  }
}
