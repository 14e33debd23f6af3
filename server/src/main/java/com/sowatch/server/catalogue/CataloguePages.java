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

/** Reads the catalogue's changes. */
final class CataloguePages {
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

  static Map<Integer, SignedTitleRecord> indexRecords(CatalogueChanges changes) {
    Map<Integer, SignedTitleRecord> recordsById = new HashMap<>();
    changes.records().forEach(signed -> recordsById.put(signed.record().getId(), signed));
    return recordsById;
  }
}
