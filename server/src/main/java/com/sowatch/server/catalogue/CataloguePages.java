package com.sowatch.server.catalogue;

import com.sowatch.admin.AdminClient;
import com.sowatch.admin.CatalogueChanges;
import com.sowatch.admin.SignedTitleRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the catalogue's changes. */
final class CataloguePages {
  /** A revision's high bits are its epoch, which is 0 until a restore or a forced recovery. */
  static final int EPOCH_SHIFT = 32;

  private CataloguePages() {}

  /** Returns all pages as one. */
  static CatalogueChanges fetchChanges(AdminClient admin, long afterRevision) throws IOException {
    CatalogueChanges first = admin.fetchCatalogueChanges(afterRevision);
    List<SignedTitleRecord> changed = new ArrayList<>(first.records());
    CatalogueChanges page = first;
    while (!page.isLast()) {
      page = admin.fetchCatalogueChanges(page.revision());
      if (page.isCurrent() != first.isCurrent()
          || page.keyId() != first.keyId()
          || !Objects.equals(page.clusterId(), first.clusterId())) {
        throw new IOException("the pages of the catalogue are from trackers that disagree");
      }
      changed.addAll(page.records());
    }
    return new CatalogueChanges(
        changed,
        page.revision(),
        true,
        page.checksum(),
        page.keyId(),
        page.isCurrent(),
        page.clusterId(),
        page.publicationChecksum(),
        page.samplePass(),
        page.versionTime());
  }

  static CatalogueChanges fetchCurrentCatalogue(AdminClient admin) throws IOException {
    CatalogueChanges all = fetchChanges(admin, 0);
    if (!all.isCurrent()) {
      admin.preferNextTracker();
      throw new IOException("the tracker has lost its leader");
    }
    return all;
  }

  /** Throws unless a current tracker continues the history of {@code afterRevision}. */
  static CatalogueChanges fetchInSameEpoch(
      AdminClient admin, long afterRevision, @Nullable String clusterId) throws IOException {
    CatalogueChanges changes = fetchChanges(admin, afterRevision);
    if (!changes.isCurrent()
        || changes.revision() >>> EPOCH_SHIFT != afterRevision >>> EPOCH_SHIFT
        || (changes.clusterId() != null && !changes.clusterId().equals(clusterId))) {
      throw new IOException("the tracker's leader or epoch changed during a return of records");
    }
    return changes;
  }

  static Map<Integer, SignedTitleRecord> indexRecords(CatalogueChanges changes) {
    Map<Integer, SignedTitleRecord> recordsById = new HashMap<>();
    changes.records().forEach(signed -> recordsById.put(signed.record().getId(), signed));
    return recordsById;
  }
}
