package com.sowatch.server;

import com.sowatch.admin.CatalogueEntry;
import com.sowatch.admin.TitleRecord;
import com.sowatch.server.catalogue.CatalogueFollower;
import com.sowatch.server.content.ContentDirectory;
import java.time.Duration;
import java.util.BitSet;
import java.util.Set;
import java.util.function.IntPredicate;

/** Selects the titles that a server reports: intact files whose digest the catalogue confirms. */
final class TitleReport {
  private final ContentDirectory content;
  private final CatalogueFollower catalogue;
  private volatile int titleCount;

  // Guarded by the caller of selectTitleIds.
  private BitSet previousIntactIds = new BitSet();

  TitleReport(ContentDirectory content, CatalogueFollower catalogue) {
    this.content = content;
    this.catalogue = catalogue;
  }

  BitSet selectTitleIds(IntPredicate isUnavailable) {
    BitSet intactIds = content.getIntactTitleIds();
    Set<CatalogueEntry> successors = catalogue.findSuccessors();
    var titleIds = new BitSet();
    for (int titleId : intactIds.stream().toArray()) {
      // Trackers list this server for their own title of that id, whatever has diverged.
      TitleRecord record = catalogue.getEffectiveRecords().findRecord(titleId);
      ContentDirectory.FileVersion file = content.findVersion(titleId);
      if (record != null && file != null && record.entry().manifestDigest().equals(file.digest())) {
        // A replaced title is deleted only while a successor is reported, even a withdrawn one.
        titleIds.set(titleId, !isUnavailable.test(titleId) || successors.contains(record.entry()));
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
}
