package com.sowatch.tracker.control;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.sowatch.admin.CataloguePoll;
import com.sowatch.admin.CataloguePosition;
import com.sowatch.admin.CatalogueUpdate;
import com.sowatch.protocol.auth.DocumentSigner;
import com.sowatch.protocol.io.Json;
import com.sowatch.replication.ReplicationException;
import com.sowatch.tracker.heap.HeapBudget;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** Selects and encodes the answers to followers' polls. Thread-safe. */
public final class CataloguePages {
  private static final int PAGE_RECORD_COUNT = 2_000;

  /** About 32 kB of records without origins. */
  private static final int MAX_SMALL_PAGE_RECORD_COUNT = 100;

  private static final int CACHE_ENTRY_OVERHEAD_BYTES = 160;

  private final ControlStore store;
  private final CatalogueIndex index;

  /**
   * All followers download the same records. The keys are compared by identity: every change of a
   * title, also of its served and kept-file marks, gives it a new instance.
   */
  private final Cache<StoredRecord, EncodedRecord> encodedRecords =
      CacheBuilder.newBuilder()
          .weakKeys()
          .maximumWeight(HeapBudget.PROCESS.getMaxRecordCacheBytes())
          .weigher((StoredRecord _, EncodedRecord each) -> each.estimateBytes())
          .build();

  /** {@code keyTag} identifies the key that has signed it. */
  private record EncodedRecord(int keyTag, String json) {
    int estimateBytes() {
      return CACHE_ENTRY_OVERHEAD_BYTES + json.length();
    }
  }

  /** A page that is not signed or encoded yet, which is most of its cost. */
  public static final class Selection {
    private final CatalogueIndex.Page page;
    private final boolean isSnapshot;
    private final boolean isCurrent;

    private Selection(CatalogueIndex.Page page, boolean isSnapshot, boolean isCurrent) {
      this.page = page;
      this.isSnapshot = isSnapshot;
      this.isCurrent = isCurrent;
    }

    public boolean isLast() {
      return page.isLast();
    }

    public boolean isLarge() {
      return !isLast()
          || page.records().size() + page.withdrawnEntries().size() > MAX_SMALL_PAGE_RECORD_COUNT;
    }
  }

  public CataloguePages(ControlStore store) {
    this.store = store;
    index = store.getCatalogueIndex();
  }

  /**
   * Only a copy that the control group has confirmed may say that the history lacks a position,
   * since any other may just be behind.
   */
  public Selection selectPage(CataloguePoll poll) throws InterruptedException {
    boolean isCurrent = store.isFollowingLeader();
    if (isCurrent) {
      store.getFeatureVersion().completeUpgrade();
    }
    CataloguePosition position = poll.position();
    CataloguePoll.Cursor cursor = poll.cursor();
    if (cursor == null && position != null) {
      cursor = new CataloguePoll.Cursor(position, position.sequence(), Integer.MAX_VALUE);
    }
    CatalogueIndex.Page page = cursor == null ? null : index.readPage(cursor, PAGE_RECORD_COUNT);
    if (page == null && isCurrent) {
      store.confirmCopy();
      page = cursor == null ? null : index.readPage(cursor, PAGE_RECORD_COUNT);
    }
    boolean isSnapshot = page == null;
    if (isSnapshot && poll.cursor() == null && (isCurrent || position == null)) {
      page = index.readPage(null, PAGE_RECORD_COUNT);
    }
    if (page == null) {
      throw new ReplicationException(CataloguePoll.UNKNOWN_POSITION);
    }
    return new Selection(page, isSnapshot, isCurrent);
  }

  /** Returns the JSON of a {@link CatalogueUpdate}. */
  public JsonNode encodePage(
      Selection selection, DocumentSigner signer, String clusterId, String samplePass) {
    CatalogueIndex.Page page = selection.page;
    StoredRecord last = page.isLast() ? null : page.records().getLast();
    ObjectNode update =
        Json.MAPPER.valueToTree(
            new CatalogueUpdate(
                List.of(),
                page.head(),
                selection.isSnapshot,
                selection.isCurrent,
                page.isDiverged(),
                page.resolutionId(),
                page.withdrawnEntries(),
                signer.getKeyId(),
                true,
                clusterId,
                samplePass,
                LostVersions.signVersions(store, signer, clusterId),
                last == null
                    ? null
                    : new CataloguePoll.Cursor(page.head(), last.sequence(), last.getId())));
    ArrayNode records = update.putArray("records");
    int keyTag = signer.signText("record cache").hashCode();
    for (StoredRecord record : page.records()) {
      EncodedRecord encoded = encodedRecords.getIfPresent(record);
      if (encoded == null || encoded.keyTag != keyTag) {
        encoded = new EncodedRecord(keyTag, encodeRecord(record, signer));
        encodedRecords.put(record, encoded);
      }
      records.addRawValue(new RawValue(encoded.json));
    }
    return update;
  }

  private String encodeRecord(StoredRecord record, DocumentSigner signer) {
    return Json.toText(
        record
            .signRecord(signer)
            .withServed(store.getValue(Catalogue.SERVED_PREFIX + record.getId()) != null)
            .withKeepsFile(
                store.getValue(CatalogueEdit.KEPT_FILE_PREFIX + record.getId()) != null));
  }
}
