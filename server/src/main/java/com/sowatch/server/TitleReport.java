package com.sowatch.server;

import com.sowatch.admin.TitleRecord;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.content.ContentDirectory;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.Map;
import java.util.stream.Collectors;

/** Selects the titles that a server reports: intact files whose digest the catalogue confirms. */
final class TitleReport {
  private final ContentDirectory content;
  private final CatalogueFollower catalogue;
  private volatile int titleCount;

  // Owned by the scanning thread.
  private BitSet previousIntactIds = new BitSet();

  TitleReport(ContentDirectory content, CatalogueFollower catalogue) {
    this.content = content;
    this.catalogue = catalogue;
  }

  BitSet selectTitleIds() {
    BitSet intactIds = content.getIntactTitleIds();
    Map<String, Integer> expiredIds = findExpiredIds();
    var titleIds = new BitSet();
    for (int titleId : intactIds.stream().toArray()) {
      TitleRecord record = catalogue.findRecord(titleId);
      ContentDirectory.FileVersion file = content.findVersion(titleId);
      if (record != null && file != null && record.entry().manifestDigest().equals(file.digest())) {
        // A replaced title is deleted only while a successor is reported, even a withdrawn one.
        titleIds.set(
            titleId,
            record.isAvailable()
                || expiredIds.getOrDefault(record.entry().name(), titleId) < titleId);
      } else if (!previousIntactIds.get(titleId)) {
        catalogue.requestPoll(Duration.ZERO);
      }
    }
    previousIntactIds = intactIds;
    titleCount = titleIds.cardinality();
    return titleIds;
  }

  /** Returns the size of the latest selection. For any thread. */
  int getTitleCount() {
    return titleCount;
  }

  /** Returns, by name, the first replaced title whose retention has ended. */
  private Map<String, Integer> findExpiredIds() {
    long nowSecond = Instant.now().getEpochSecond();
    return catalogue.listRecords().stream()
        .filter(record ->
            record.state() == TitleRecord.State.WITHDRAWN
                && !record.isCurrent()
                && record.deletionEpochSecond() <= nowSecond)
        .collect(Collectors.toMap(record -> record.entry().name(), TitleRecord::getId, Math::min));
  }
}
